//! Dispatches that a local search has missed, taken from a summary made for the purpose.
//!
//! A set is convex, so a linear program finds whatever it holds. That costs a whole summary, so it
//! is the last thing to try before a refusal.

use certificate::{Certified, Checker, Dispatch};
use dispatcher::{Carried, complete, verify, verify_while};
use grid::{Complex, Day, ExchangeLimits};
use summary::Summary;
use tracer::{End, Status, Witness};

use crate::across::Traced;
use crate::centres::{self, Known};
use crate::interface::Interface;
use crate::progress::Meter;
use crate::reserves::SURE_SLACK;
use crate::{Error, Progress, Run, Settings, WarmStart};

/// The slack that a day seeks at the limits on the exchange, each tried until the set has it.
const AIMS: [f64; 5] = [0.04, 0.012, 0.004, 0.0015, 0.0007];

/// Outputs for the first period that make an exchange, or come as near as its set does.
pub fn dispatch_for(day: &Day, exchange: Complex) -> Option<Dispatch> {
    let day = day.first_period();
    let certified = certified(bounder::checker(&day).ok()?, &()).ok()?;
    let setpoints = complete(certified.summary(), &[[exchange.re, exchange.im]])?;
    let Carried { outputs, ends, .. } = verify_while(&day, certified.evidence(), &setpoints);
    let middle = outputs.into_iter().next()?;
    Some(Dispatch { middle, ends })
}

/// Days that keep the limits on the exchange, from the set that the area would have without those
/// limits. The first is the nearest to the plan, and the second lies deep in what they leave.
pub fn days_within_limits(checker: &Checker, meter: &Meter) -> Result<Vec<Vec<Known>>, Error> {
    let (day, interface) = (checker.day(), Interface::new(checker));
    if !(0..day.periods).any(|it| checker.may_near_exchange_limit(it)) {
        return Ok(Vec::new());
    }
    let mut free = day.clone();
    (free.exchange, free.outer_limits.exchange) = Default::default();
    let pulse = |_, _| match meter.pulse() {
        Ok(()) => std::ops::ControlFlow::Continue(()),
        Err(_) => std::ops::ControlFlow::Break(()),
    };
    let own = bounder::checker(&free).map(|it| it.appealing(checker.model().budget()));
    let Ok(Ok(certified)) = own.map(|it| certified(it, &pulse)) else {
        return meter.pulse().map(|()| Vec::new());
    };
    let plan = Vec::from_iter(certified.summary().periods.iter().map(|it| it.plan));
    let follow = |setpoints: Vec<Vec<f64>>| {
        let days = verify(day, certified.evidence(), &setpoints)
            .ok()?
            .into_iter()
            .enumerate();
        days.map(|(period, outputs)| known(checker, &interface, period, &outputs))
            .collect()
    };
    for aim in AIMS {
        meter.pulse()?;
        let summary = within(certified.summary(), |period| interface.aimed(period, aim));
        if let Some(nearest) = complete(&summary, &plan).and_then(follow) {
            let deep = deep(&summary, &plan).and_then(follow);
            return Ok([nearest].into_iter().chain(deep).collect());
        }
    }
    Ok(Vec::new())
}

/// The mean of the series that go furthest from the plan in four directions.
fn deep(summary: &Summary, plan: &[[f64; 2]]) -> Option<Vec<Vec<f64>>> {
    let diameters = summary
        .periods
        .iter()
        .map(|it| it.outer.slice(&[], 0.0).diameter());
    let reach = diameters.fold(0.0, f64::max);
    let towards = |[p, q]: [f64; 2]| {
        let moved = plan.iter().map(|it| [it[0] + reach * p, it[1] + reach * q]);
        complete(summary, &Vec::from_iter(moved))
    };
    let all = [[1.0, 0.0], [-1.0, 0.0], [0.0, 1.0], [0.0, -1.0]]
        .into_iter()
        .map(towards);
    let all: Vec<_> = all.collect::<Option<_>>()?;
    let mean =
        |period: usize, column: usize| all.iter().map(|it| it[period][column]).sum::<f64>() / 4.0;
    let setpoint = |period: usize| {
        (0..all[0][period].len())
            .map(|it| mean(period, it))
            .collect()
    };
    Some((0..plan.len()).map(setpoint).collect())
}

/// A dispatch as a period's centre, with the slack that it has.
fn known(
    checker: &Checker,
    interface: &Interface,
    period: usize,
    outputs: &[Complex],
) -> Option<Known> {
    let day = checker.day();
    let (made, _) = day.solve(&day.period(period), outputs, day.band[0])?;
    let (exchange, pairs) = (
        [made.re, made.im],
        outputs.iter().map(|it| [it.re as f32, it.im as f32]),
    );
    let ends = vec![End {
        outputs: pairs.collect(),
        exchange,
    }];
    let witness = Witness {
        status: Status::Unsettled,
        ends,
        exchange,
        slack: SURE_SLACK,
    };
    let mut held = Traced {
        witness,
        tightest: None,
    };
    centres::measure(checker, period, &mut held);
    interface.judge(period, &mut held);
    Some(Known {
        baseline: day.stores.iter().map(|it| outputs[it.device].re).collect(),
        held: held.into(),
        low: None,
        is_proved: false,
    })
}

/// It has no last resort of its own, since a search may want many.
fn certified<'a>(checker: Checker<'a>, progress: &'a dyn Progress) -> Result<Certified, Error> {
    let (meter, warm) = (
        Meter::new(progress, checker.day().periods),
        &mut WarmStart::default(),
    );
    Run::start(checker, meter.into(), warm)?.try_full(&Settings::default(), warm)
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
