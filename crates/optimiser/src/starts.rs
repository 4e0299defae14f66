//! Looks for a dispatch with less violation from other starts, since one may be only a local optimum.

use crate::day::Day;
use crate::network::Solved;

/// The first barrier, in MW at the dearest price. It doesn't grow with the penalties, so each stricter
/// solve takes another path.
const BARRIER_MW: f64 = 3e4;
/// A period is worth starting from if it has less than this share of the penalty.
const BETTER_SHARE: f64 = 0.5;

/// Improves the periods that aren't lawful, for as long as there is time.
pub fn try_others<'a>(
    day: &'a Day,
    periods: &mut [Solved<'a>],
    warmth: f64,
    should_stop: &dyn Fn() -> bool,
) {
    if should_stop() {
        return;
    }
    let unlawful = periods.iter_mut().zip(day.outlooks);
    let unlawful = unlawful.filter(|(period, _)| !period.0.is_lawful());
    day.crew.map(unlawful, |(period, outlook)| {
        day.model.start_afresh(outlook, BARRIER_MW, warmth, period)
    });
    if should_stop() {
        return;
    }
    let starts: Vec<_> = (0..periods.len())
        .map(|period| Some(periods[better_twin(day, periods, period)?].1.clone()))
        .collect();
    day.crew
        .map(periods.iter_mut().zip(starts), |(period, start)| {
            if let Some(start) = start {
                start.start_from(warmth, period);
            }
        });
}

/// The period nearest in load that has the same equipment, and far less violation.
fn better_twin(day: &Day, periods: &[Solved], period: usize) -> Option<usize> {
    let (own, most) = (
        &day.outlooks[period],
        BETTER_SHARE * periods[period].0.penalty,
    );
    let twins = (0..periods.len()).filter(|&other| {
        let found = &periods[other].0;
        found.is_balanced && found.penalty < most && day.outlooks[other].has_equipment_of(own)
    });
    let distance = |other: &usize| (day.outlooks[*other].load - own.load).abs();
    twins.min_by(|a, b| distance(a).total_cmp(&distance(b)))
}
