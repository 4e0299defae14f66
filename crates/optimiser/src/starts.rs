//! Looks for a dispatch with less violation from other starts, since one may be only a local optimum.

use crate::day::Day;
use crate::distant::Leads;
use crate::network::{GridIterate, Solved};
use crate::{Haste, Hurry};

/// The first barrier, in MW at the dearest price. It doesn't grow with the penalties, so each stricter
/// solve takes another path.
const BARRIER_MW: f64 = 3e4;
/// A period is worth starting from if it has less than this share of the penalty.
const BETTER_SHARE: f64 = 0.5;

/// Improves the periods that aren't lawful, for as long as there is time.
pub fn try_others<'a>(
    day: &'a Day,
    periods: &mut [Solved<'a>],
    leads: &Leads<'a>,
    warmth: f64,
    haste: Hurry,
) {
    let unlawful = periods.iter_mut().zip(day.outlooks);
    let unlawful = unlawful.filter(|(period, _)| !period.0.is_lawful());
    day.crew.map(unlawful, |(period, outlook)| {
        if haste() == Haste::None {
            day.model.start_afresh(outlook, BARRIER_MW, warmth, period);
        }
    });
    let start_each = |periods: &mut [Solved<'a>], starts: Vec<Option<GridIterate<'a>>>, until| {
        day.crew
            .map(periods.iter_mut().zip(starts), |(period, start)| {
                if let Some(start) = start.filter(|_| haste() < until) {
                    start.start_from(warmth, period);
                }
            });
    };
    start_each(periods, better_twins(day, periods), Haste::Some);
    if !leads.is_empty() {
        start_each(
            periods,
            nearest_leads(day, periods, leads),
            Haste::Cancelled,
        );
        start_each(periods, better_twins(day, periods), Haste::Some);
    }
}

/// For each period, the nearest that has far less violation.
fn better_twins<'a>(day: &Day, periods: &[Solved<'a>]) -> Vec<Option<GridIterate<'a>>> {
    let twin = |(period, (own, _)): (usize, &Solved)| {
        let most = BETTER_SHARE * own.penalty;
        let is_better = |(_, it): &(usize, &Solved)| it.0.is_balanced && it.0.penalty < most;
        nearest(day, period, periods.iter().enumerate().filter(is_better))
    };
    periods.iter().enumerate().map(twin).collect()
}

fn nearest_leads<'a>(
    day: &Day,
    periods: &[Solved],
    leads: &Leads<'a>,
) -> Vec<Option<GridIterate<'a>>> {
    let lead = |(period, (own, _)): (usize, &Solved)| {
        let leads = leads.iter().map(|(period, lead)| (*period, lead));
        nearest(day, period, leads.filter(|_| !own.is_lawful()))
    };
    periods.iter().enumerate().map(lead).collect()
}

/// Of these periods, the nearest in load that has the same equipment.
fn nearest<'s, 'a: 's>(
    day: &Day,
    period: usize,
    others: impl Iterator<Item = (usize, &'s Solved<'a>)>,
) -> Option<GridIterate<'a>> {
    let own = &day.outlooks[period];
    let twins = others.filter(|(other, _)| day.outlooks[*other].has_equipment_of(own));
    let distance = |other: usize| (day.outlooks[other].load - own.load).abs();
    let (_, (_, start)) = twins.min_by(|a, b| distance(a.0).total_cmp(&distance(b.0)))?;
    Some(start.clone())
}
