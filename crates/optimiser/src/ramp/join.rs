//! Brings a schedule within the ramps, with every area's exchange given.

use super::{Chain, Footing, Ramps};
use crate::day::{Candidate, Day};
use crate::network::{Dispatch, GridIterate};
use crate::{Haste, Hurry};

/// With guards it starts flat, with a barrier of so many MW at the dearest price, times the strictness.
const GUARDED_MW: f64 = 3e4;
/// After a jam it starts flat at this one.
const AFRESH_MW: f64 = 1e4;

/// Where a solve of the whole day starts.
pub struct Warm<'a> {
    pub periods: Vec<GridIterate<'a>>,
    /// If any can bind.
    pub ramps: Option<Ramps<'a>>,
    /// Whether its guards were fitted to an earlier schedule, and not to the plans.
    pub is_taught: bool,
    /// Whether the same start has ended with no proof, so that the steps must be more exact.
    pub is_exact: bool,
}

impl<'a> Warm<'a> {
    /// Where the solve of a day with the same equipment had got to.
    pub fn at(day: &'a Day<'a>, footing: &Footing) -> Self {
        let each = day.outlooks.iter().zip(footing);
        let mut periods = (day.crew).map(each, |(outlook, it)| day.model.resume(&it.grid, outlook));
        let mut ramps = day.slopes.can_bind.then(|| Ramps::new(day, &mut periods));
        if let Some(ramps) = &mut ramps {
            ramps.load(&mut periods, footing);
        }
        Self {
            periods,
            ramps,
            is_taught: true,
            is_exact: false,
        }
    }

    fn new(day: &'a Day<'a>, mut periods: Vec<GridIterate<'a>>, footing: Option<&Footing>) -> Self {
        let each = periods.iter_mut().zip(footing.into_iter().flatten());
        day.crew
            .map(each, |(period, foothold)| period.load(&foothold.grid));
        let mut ramps = day.slopes.can_bind.then(|| Ramps::new(day, &mut periods));
        if let Some((ramps, footing)) = ramps.as_mut().zip(footing) {
            ramps.load(&mut periods, footing);
        }
        Self {
            periods,
            ramps,
            is_taught: false,
            is_exact: false,
        }
    }
}

/// From starts whose periods were each solved alone.
pub fn join<'a>(
    day: &'a Day<'a>,
    apart: Candidate,
    periods: Vec<GridIterate<'a>>,
    haste: Hurry,
) -> (Candidate, Warm<'a>) {
    if !day.slopes.can_bind {
        return (apart, Warm::new(day, periods, None));
    }
    let periods = Some(periods).filter(|_| !day.joins_afresh());
    solve(day, &apart, periods, &|| apart.periods.clone(), haste)
}

/// From a flat start, with the areas as in `held`. The periods are solved `apart` only if that fails, or may be too late.
pub fn join_afresh<'a>(
    day: &'a Day<'a>,
    held: &Candidate,
    apart: &dyn Fn() -> Vec<Dispatch>,
    haste: Hurry,
) -> (Candidate, Warm<'a>) {
    solve(day, held, None, apart, haste)
}

fn solve<'a>(
    day: &'a Day<'a>,
    held: &Candidate,
    mut first: Option<Vec<GridIterate<'a>>>,
    apart: &dyn Fn() -> Vec<Dispatch>,
    haste: Hurry,
) -> (Candidate, Warm<'a>) {
    let charged = |periods| held.with_periods(day.slopes.charge(&day.model, periods));
    let mut best = first.as_ref().map(|_| charged(apart()));
    // A large grid's check needs the time after that.
    let last_call = if day.model.grid.is_large() {
        Haste::Spent
    } else {
        Haste::Overdue
    };
    let (mut periods, mut kept) = (Vec::new(), None);
    for mw in [GUARDED_MW, AFRESH_MW] {
        let may_give_up = first.is_some();
        periods.clear();
        periods = first.take().unwrap_or_else(|| {
            let barrier = mw * day.model.strictness * day.model.dearest_mwh;
            let problems = day.outlooks.iter().zip(day.exchanges_with(&held.moved));
            day.crew.map(problems, |(outlook, exchanges)| {
                GridIterate::new(&day.model, outlook, exchanges, barrier)
            })
        });
        let mut ramps = Ramps::new(day, &mut periods);
        let mut chain = Chain::new(&mut periods, &mut ramps);
        let (is_solved, warm) = chain.solve(may_give_up, || {
            if haste() == Haste::Utmost {
                best.get_or_insert_with(|| charged(apart()));
            }
            haste() < last_call
        });
        let found = charged(chain.dispatches());
        if !is_solved && haste() < Haste::Cancelled {
            best.get_or_insert_with(|| charged(apart()));
        }

        let is_better = best
            .as_ref()
            .is_none_or(|best| found.cost.is_finite() && found.is_better_than(best));
        if is_better {
            best = Some(found);
        }
        let is_last = is_solved || haste() >= last_call;
        if is_better || is_solved || kept.is_none() {
            kept = Some(warm);
        }
        if is_last && !is_solved && haste() < Haste::Cancelled {
            best = best.map(|it| it.within_ramps(day, haste));
        }
        if is_last {
            break;
        }
    }
    (
        best.expect("it has tried once"),
        Warm::new(day, periods, kept.as_ref()),
    )
}
