//! From a schedule, and the newest input, to what the devices can be told.

use std::cell::LazyCell;
use std::sync::Arc;

use certificate::{ALLOWED_MISS, Dispatch, Failure};
use dispatcher::Carried;
use grid::{Complex, Day, Store};

use super::first::{self, First, Grade};
use super::gain::{self, Gains};
use super::orders::{Duty, Orders, Schedule};
use super::outputs::Output;
use super::study::Case;
use crate::Alarm;

/// Ends an alarm whose period has `unscheduled` outputs.
pub const SAFEST_STAND: &str = ". The safest outputs stand in their place";

/// What the devices are told, for one state of the input.
#[derive(Clone)]
pub struct Aim {
    /// `None` while there are no setpoints, or no answer for the input.
    pub case: Option<Case>,
    pub first: Option<First>,
    pub output: Arc<Output>,
    /// How far each store moves in a whole period of the first outputs.
    pub gains: Gains,
    /// The first period that can't be carried.
    pub shortfall: Option<Alarm>,
    /// Whether it only stands in until there is an answer.
    pub is_stopgap: bool,
}

/// What a search found: the first period's outputs, any later ones, and why they end.
#[derive(Default)]
pub struct Found {
    pub first: Option<First>,
    pub later: Vec<Vec<Complex>>,
    pub failure: Option<Failure>,
}

impl Found {
    /// For a schedule that has failed. Only a first period that can't be carried calls for an alarm.
    pub fn failed(first: Option<First>, failure: Option<Failure>) -> Self {
        Self {
            first: first.map(First::unscheduled),
            later: Vec::new(),
            failure: failure.filter(|it| it.period == 0),
        }
    }
}

impl Aim {
    pub fn hold(orders: &Orders, shortfall: Option<Alarm>) -> Self {
        Self {
            case: None,
            first: None,
            output: Output::hold(orders.cycle, orders.start).into(),
            gains: Gains::new(),
            shortfall,
            is_stopgap: false,
        }
    }

    pub fn stopgap(orders: &Orders, cause: &str) -> Self {
        let had_passed = orders.duty().is_none_or(|it| it == Duty::Follow);
        let alarm = had_passed.then(|| orders.alarm(cause));
        Self {
            is_stopgap: true,
            ..Self::hold(orders, alarm)
        }
    }

    pub fn new(orders: &Orders, case: Case, found: Found) -> Self {
        let (
            day,
            Found {
                first,
                later,
                failure,
            },
        ) = (&*case.day, found);
        let mut aim = Self::hold(orders, failure.map(|it| Alarm::of(orders.cycle, day, &it)));
        if let (Some(Schedule { delivery, .. }), Some(first)) = (&orders.schedule, &first) {
            aim.gains = gain::of_first(day, first);
            let mut output = Output::giving(orders.cycle, (day, &case.idle), first, later);
            if first.grade == Grade::Scheduled {
                output.name(delivery);
            }
            aim.output = output.into();
        }
        Self {
            case: Some(case),
            first,
            ..aim
        }
    }

    pub fn answers(&self, case: &Case) -> bool {
        self.case.as_ref().is_some_and(|own| own.is_same(case))
    }

    /// Its first outputs, if they are for the devices of `case`.
    pub fn first_for(&self, case: &Case) -> Option<&First> {
        let (own, other) = (self.case.as_ref()?, case);
        let ids = |case: &Case| Vec::from_iter(case.day.devices.iter().map(|it| it.id.clone()));
        (self.first.as_ref()).filter(|_| ids(own) == ids(other) && own.idle == other.idle)
    }
}

/// The first period of what a proof carried, apart from the others.
pub fn split(
    Carried {
        mut outputs,
        ends,
        failure,
    }: Carried,
) -> (Option<Dispatch>, Found) {
    let first = (!outputs.is_empty()).then(|| Dispatch {
        middle: outputs.remove(0),
        ends,
    });
    (
        first,
        Found {
            first: None,
            later: outputs,
            failure,
        },
    )
}

/// Carries a schedule for as many periods as it can. Outputs that `stand` stay if none are better
/// or, if they `must_stay`, whenever they are right. If the proof can't carry the first period, `warn`
/// hears why before the slow search for other outputs.
pub fn carry(
    day: &Day,
    schedule: &Schedule,
    stand: Option<&First>,
    must_stay: bool,
    warn: impl FnOnce(&Failure),
) -> Found {
    let setpoints = &schedule.delivery.part.setpoints;
    let carried =
        (schedule.evidence.as_ref()).map(|it| dispatcher::verify_while(day, it, setpoints));
    if schedule.duty == Duty::Watch {
        let carried = carried.map(|it| it.failure);
        let without_proof = || search(day, schedule, Carried::default(), None, false).failure;
        return Found::failed(None, carried.unwrap_or_else(without_proof));
    }
    let carried = carried.unwrap_or_default();
    if let Some(failure) = carried.failure.as_ref().filter(|it| it.period == 0) {
        warn(failure);
    }
    let mut found = search(day, schedule, carried, stand, must_stay);
    found.first = found.first.map(|it| it.with_plain(day, must_stay));
    found
}

fn search(
    day: &Day,
    schedule: &Schedule,
    carried: Carried,
    stand: Option<&First>,
    must_stay: bool,
) -> Found {
    let setpoints = &schedule.delivery.part.setpoints;
    let exchange = [setpoints[0][0], setpoints[0][1]];
    let (blend, mut found) = split(carried);
    let again = || stand.and_then(|it| it.again(day, exchange));
    if let Some(blend) = blend.as_ref().filter(|_| must_stay)
        && let Some(first) = again()
    {
        let apart =
            |it: &Store| (blend.middle[it.device].re - first.dispatch.middle[it.device].re).abs();
        if day.stores.iter().map(apart).sum::<f64>() * day.network.base_mva > ALLOWED_MISS {
            found.later.clear();
            found.failure = Some(Failure {
                period: 1,
                limit: "the first period leaves the stores elsewhere".into(),
                shortfall_mw: 0.0,
            });
        }
        found.first = Some(first);
        return found;
    }
    let cause = match blend.clone().map(|it| First::of_blend(day, it, exchange)) {
        Some(Ok(first)) => {
            return Found {
                first: Some(first),
                ..found
            };
        }
        Some(Err(cause)) => Some(cause),
        None => found.failure.take(),
    };
    // The proof's own dispatches are not the only way to make an exchange.
    let (has_blend, has_passed) = (blend.is_some(), schedule.duty == Duty::Follow);
    let on_forecast = LazyCell::new(|| first::on_forecast(day, exchange).map(|it| it.exact));
    // A search with no room for error is far quicker, and the alarm waits for the answer.
    let is_lost = |_: &Failure| has_passed && !has_blend && *on_forecast == Some(false);
    let hold = || match cause
        .clone()
        .filter(|it| it.shortfall_mw > 0.0)
        .filter(is_lost)
    {
        Some(failure) => Err(first::Unheld {
            failure: failure.into(),
            safest: None,
        }),
        None => First::hold(day, exchange, blend),
    };
    let (first, failure) = match again().map_or_else(hold, Ok) {
        Ok(first) => (Some(first), cause.map(|it| Failure { period: 1, ..it })),
        Err(first::Unheld { failure, safest }) => {
            let mut failure = cause.filter(|it| it.shortfall_mw > 0.0).unwrap_or(*failure);
            failure.period = 0;
            // Outputs that only lack room for error are better replaced than withdrawn.
            let is_in_reach = || has_blend || *on_forecast == Some(true);
            let safest = safest.filter(|_| !has_passed || is_in_reach());
            let safest = safest.map(|new| {
                let is_as_good = |old: &&First| {
                    old.grade == new.grade
                        && old.miss(exchange) <= new.miss(exchange) + ALLOWED_MISS
                        && old.suits(day)
                };
                if schedule.duty != Duty::Watch {
                    failure.limit += SAFEST_STAND;
                }
                stand.filter(is_as_good).cloned().unwrap_or(new)
            });
            (safest, Some(failure))
        }
    };
    match has_passed {
        true => Found {
            first,
            later: Vec::new(),
            failure,
        },
        false => Found::failed(first, failure),
    }
}
