//! Dispatches that a local search has missed, taken from a summary made for the purpose.
//!
//! A set is convex, so a linear program finds whatever it holds. That costs a whole summary, so it
//! is the last thing to try before a refusal.

use certificate::{Carried, Certified, Checker, Dispatch, complete, verify_while};
use grid::{Complex, Day, ExchangeLimits};
use summary::Summary;

use crate::interface::Interface;
use crate::progress::Meter;
use crate::{Error, Progress, Settings, WarmStart, summarise};

/// The slack that a day seeks at the limits on the exchange, each tried until the set has it.
const AIMS: [f64; 5] = [0.04, 0.012, 0.004, 0.0015, 0.0007];

/// Outputs for the first period that make an exchange, or come as near as its set does.
pub fn dispatch_for(day: &Day, exchange: Complex) -> Option<Dispatch> {
    let day = day.first_period();
    let certified = certified(&day, &()).ok()?;
    let setpoints = complete(certified.summary(), &[[exchange.re, exchange.im]])?;
    let Carried { outputs, ends, .. } = verify_while(&day, certified.evidence(), &setpoints);
    let middle = outputs.into_iter().next()?;
    Some(Dispatch { middle, ends })
}

/// For each period, the stores' outputs in a day that keeps the limits on the exchange. It is from
/// the set that the area would have without those limits.
pub fn stores_within_limits(
    checker: &Checker,
    meter: &Meter,
) -> Result<Option<Vec<Vec<f64>>>, Error> {
    let (day, interface) = (checker.day(), Interface::new(checker));
    if day.exchange.sides().next().is_none() || day.stores.is_empty() {
        return Ok(None);
    }
    let mut free = day.clone();
    (free.exchange, free.outer_limits.exchange) = Default::default();
    let pulse = |_, _| match meter.pulse() {
        Ok(()) => std::ops::ControlFlow::Continue(()),
        Err(_) => std::ops::ControlFlow::Break(()),
    };
    let Ok(certified) = certified(&free, &pulse) else {
        return meter.pulse().map(|()| None);
    };
    let plan = Vec::from_iter(certified.summary().periods.iter().map(|it| it.plan));
    for aim in AIMS {
        meter.pulse()?;
        let summary = within(certified.summary(), |period| interface.aimed(period, aim));
        let Some(setpoints) = complete(&summary, &plan) else {
            continue;
        };
        let carried = verify_while(day, certified.evidence(), &setpoints);
        if carried.failure.is_none() {
            let stores =
                |all: &Vec<Complex>| day.stores.iter().map(|it| all[it.device].re).collect();
            return Ok(Some(carried.outputs.iter().map(stores).collect()));
        }
    }
    Ok(None)
}

fn certified(day: &Day, progress: &dyn Progress) -> Result<Certified, Error> {
    summarise(
        day,
        &Settings::default(),
        &mut WarmStart::default(),
        progress,
    )
}

/// A set, cut down to each period's `limits`.
fn within(summary: &Summary, limits: impl Fn(usize) -> ExchangeLimits) -> Summary {
    let mut summary = summary.clone();
    for (index, period) in summary.periods.iter_mut().enumerate() {
        for (normal, bound) in limits(index).sides() {
            let mut row = vec![normal.re, normal.im];
            row.resize(period.columns.len(), 0.0);
            period.facets.push(&row, bound);
        }
    }
    summary
}
