//! Chooses the periods in which plants are held to the power that forecast error can't take away.
//!
//! That costs the top of their range. But the room for their whole shortfall can be more than a
//! network has, and if any dispatch survives the error, then so does a firm one.

use certificate::Checker;
use grid::{Day, Flexible};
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
    open.retain(|&period| may_lack(day, period));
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

/// The last resort, since a centre's slack doesn't tell whether a whole set has room.
pub fn hold_all(checker: &mut Checker, model: &mut Model) {
    (0..checker.day().periods).for_each(|period| hold(checker, model, period, true));
}

/// Whether a day that was refused like this might not be with every period firm.
pub fn could_mend(checker: &Checker, refusal: &Error) -> bool {
    let day = checker.day();
    *refusal != Error::Cancelled
        && (0..day.periods).any(|period| !checker.is_firm(period) && may_lack(day, period))
}

fn may_lack(day: &Day, period: usize) -> bool {
    let is_lit = |(index, device): (usize, &Flexible)| {
        device.kind.is_weather() && day.firm_power(period, index) < day.available(period, index)
    };
    day.devices.iter().enumerate().any(is_lit)
}

fn hold(checker: &mut Checker, model: &mut Model, period: usize, is_firm: bool) {
    checker.hold_firm(period, is_firm);
    reserves::leave(checker, model, [period], 1.0);
}
