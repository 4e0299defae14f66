//! Chooses the periods in which plants are held to the power that forecast error can't take away.
//!
//! That costs the top of their range. But the room for their whole shortfall can be more than a
//! network has, and if any dispatch survives the error, then so does a firm one.

use certificate::Checker;
use certificate::physics::Prover;
use grid::{Day, Flexible, narrow};
use num_complex::Complex32;
use tracer::{Goal, Status, Task};

use crate::across::{Across, Traced};
use crate::centres::{self, LEAST_SLACK};
use crate::model::{Model, firmly};
use crate::progress::Meter;
use crate::{Error, WarmStart};

/// A centre with this much slack carries a set that is worth the plants' whole range.
const ENOUGH_SLACK: f64 = 0.04;

/// Holds a period firm if the room for its shortfall takes most of what little its centre has, or
/// more export than the top of the plants' range gives.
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
    let (mut open, mut kept) = (Vec::new(), Vec::new());
    for period in 0..day.periods {
        match warm.proven(checker, period).map(|it| it.is_firm()) {
            Some(true) => kept.push(period),
            Some(false) => {}
            None => open.push(period),
        }
    }
    hold(checker, model, &kept, true);
    open.retain(|&period| may_lack(day, period));
    if open.is_empty() {
        return Ok(());
    }
    let mut plans = vec![Vec::new(); day.periods];
    for &period in &open {
        plans[period].extend(day.stores.iter().map(|it| it.plan[period]));
    }
    let congested = congested(checker, &mut Across::new(model, meter), &open, &plans)?;
    hold(checker, model, &congested, true);
    open.retain(|period| !congested.contains(period));
    let slacks = |checker: &Checker, model: &Model, periods: &[usize]| {
        let found = centres::held(
            checker,
            &mut Across::new(model, meter),
            periods,
            &plans,
            &[],
        );
        found.map(|centres| Vec::from_iter(centres.iter().map(Traced::slack)))
    };
    let unheld = slacks(checker, model, &open)?;
    let (tight, unheld): (Vec<usize>, Vec<f64>) = (open.into_iter().zip(unheld))
        .filter(|it| it.1 < ENOUGH_SLACK)
        .unzip();
    hold(checker, model, &tight, true);
    let held = slacks(checker, model, &tight)?;
    let in_vain = (tight.into_iter().zip(unheld).zip(held))
        .filter(|&((_, unheld), held)| held < unheld + unheld.max(LEAST_SLACK));
    hold(
        checker,
        model,
        &Vec::from_iter(in_vain.map(|it| it.0.0)),
        false,
    );
    Ok(())
}

/// Those of `periods` that export more with their plants held firm, while the stores keep their `plans`.
fn congested(
    checker: &Checker,
    across: &mut Across,
    periods: &[usize],
    plans: &[Vec<f64>],
) -> Result<Vec<usize>, Error> {
    let powers = centres::fixed_powers(periods, plans);
    let copies = periods.iter().map(|&period| firmly(checker, period));
    let numbers = Vec::from_iter(periods.iter().copied().chain(copies));
    let exports = across.trace(&numbers, |number| Task {
        store_power: &powers[number % powers.len()],
        one_dispatch: true,
        hasty: true,
        ..Task::new(number, Goal::Support([-1.0, 0.0]))
    })?;
    let (whole, firm) = exports.split_at(periods.len());
    let mut gains = whole.iter().zip(firm).map(|(whole, firm)| {
        firm.witness.status != Status::Infeasible
            && firm.witness.exchange[0] < whole.witness.exchange[0]
    });
    let mut prover = None;
    let mut is_carried = |period: usize| {
        let figures = checker.figures(period);
        let mut plan = |_, _, outputs: &mut [Complex32]| {
            (outputs.iter_mut().zip(&figures.plan)).for_each(|(own, &plan)| *own = narrow(plan));
        };
        let prover = prover.get_or_insert_with(|| Prover::new(checker.model()));
        checker.planned(period).is_feasible
            && prover.prove(&figures, &mut plan, &[[0]], &[]).is_ok()
    };
    let mut periods = periods.to_vec();
    periods.retain(|&period| gains.next() == Some(true) && !is_carried(period));
    Ok(periods)
}

/// The last resort, since a centre's slack doesn't tell whether a whole set has room.
pub fn hold_all(checker: &mut Checker, model: &mut Model) {
    hold(
        checker,
        model,
        &Vec::from_iter(0..checker.day().periods),
        true,
    );
}

/// Whether a day that was refused like this might not be with every period firm.
pub fn could_mend(checker: &Checker, refusal: &Error) -> bool {
    let day = checker.day();
    let would_change = |period| !checker.is_firm(period) && may_lack(day, period);
    match refusal {
        Error::Cancelled => false,
        Error::Infeasible {
            periods,
            is_beyond_stores: true,
            ..
        } => periods.all.iter().copied().all(would_change),
        Error::TooRigid { period, .. } if day.stores.is_empty() => would_change(period.worst),
        _ => (0..day.periods).any(would_change),
    }
}

pub fn may_lack(day: &Day, period: usize) -> bool {
    let is_lit = |(index, device): (usize, &Flexible)| {
        device.kind.is_weather() && day.firm_power(period, index) < day.available(period, index)
    };
    day.devices.iter().enumerate().any(is_lit)
}

fn hold(checker: &mut Checker, model: &mut Model, periods: &[usize], is_firm: bool) {
    for &period in periods {
        checker.hold_firm(period, is_firm);
    }
    model.leave(checker, periods, 1.0);
}
