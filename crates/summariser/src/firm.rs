//! Chooses the periods in which plants are held to the power that forecast error can't take away.
//!
//! That costs the top of their range. But the room for their whole shortfall can be more than a
//! network has, and if any dispatch survives the error, then so does a firm one.

use certificate::Checker;
use tracer::Model;

use crate::across::Across;
use crate::centres::{self, LEAST_SLACK};
use crate::progress::Meter;
use crate::{Error, WarmStart, reserves};

/// A centre with this much slack carries a set that is worth the plants' whole range.
const ENOUGH_SLACK: f64 = 0.04;

/// Holds a period firm if the room for its shortfall takes most of what little its centre has.
pub fn choose(
    checker: &mut Checker,
    model: &mut Model,
    meter: &Meter,
    warm: &WarmStart,
) -> Result<(), Error> {
    let day = checker.day();
    if day.forecast_error.solar == 0.0 {
        return Ok(());
    }
    let mut open = Vec::new();
    for period in 0..day.periods {
        match warm.proven(checker, period).map(|it| it.is_firm()) {
            Some(true) => hold(checker, model, period, true),
            Some(false) => {}
            None => open.push(period),
        }
    }
    open.retain(|&period| day.period(period).shortfall.iter().any(|&lack| lack > 0.0));
    let planned = |period: usize| Vec::from_iter(day.stores.iter().map(|it| it.plan[period]));
    let plans = Vec::from_iter((0..day.periods).map(planned));
    let slacks = |checker: &Checker, model: &Model, periods: &[usize]| {
        let found = centres::held(
            checker,
            &mut Across::new(model, meter),
            periods,
            &plans,
            &[],
        );
        let slack = |(mut centre, &period)| {
            centres::measure(checker, period, &mut centre);
            centre.slack()
        };
        found.map(|centres| Vec::from_iter(centres.into_iter().zip(periods).map(slack)))
    };
    let unheld = slacks(checker, model, &open)?;
    let (tight, unheld): (Vec<usize>, Vec<f64>) = (open.into_iter().zip(unheld))
        .filter(|it| it.1 < ENOUGH_SLACK)
        .unzip();
    for &period in &tight {
        hold(checker, model, period, true);
    }
    let held = slacks(checker, model, &tight)?;
    for ((period, unheld), held) in tight.into_iter().zip(unheld).zip(held) {
        if held < unheld + unheld.max(LEAST_SLACK) {
            hold(checker, model, period, false);
        }
    }
    Ok(())
}

fn hold(checker: &mut Checker, model: &mut Model, period: usize, is_firm: bool) {
    checker.hold_firm(period, is_firm);
    reserves::leave(checker, model, [period], 1.0);
}
