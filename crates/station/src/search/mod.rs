//! From a schedule, and the newest input, to what the devices can be told. All of it is pure, and slow.

mod case;
mod cheap;
mod confine;
pub mod first;
pub mod plain;
mod promise;
mod rehearsal;
mod rest;
mod tilt;
mod verify;

use std::cell::LazyCell;
use std::sync::{Arc, Weak};

use certificate::{ALLOWED_MISS, Dispatch, Failure, Judge};
use dispatcher::{Carried, Pause};
use grid::{Complex, Day, Store};

pub use case::Case;
pub(crate) use case::rest_batteries;
use cheap::Cheap;
pub use first::First;
use first::{Grade, Unheld};
pub use promise::Promise;
pub use rehearsal::Rehearsal;
pub use rest::Rest;
pub use verify::{Checked, Passed, verify};

use super::outputs::{Output, PeriodRows};
use super::record::{Duty, Orders};
use crate::Alarm;

/// Ends an alarm whose period has `unscheduled` outputs.
const SAFEST_STAND: &str = ". The safest outputs stand in their place";
const RESTATED: &str =
    "a device's figures have changed, and profiles.csv has no row for that period";

/// What the devices are told, for one state of the input.
#[derive(Clone)]
pub struct Decision {
    /// `None` if it doesn't rest on the input.
    pub case: Option<Case>,
    pub first: Option<First>,
    pub output: Arc<Output>,
    /// The first period that can't be carried.
    pub shortfall: Option<Alarm>,
    /// Whether later periods have yet to be tried.
    pub is_partial: bool,
    /// Whether its later periods are safe, but have yet to be made cheap.
    pub is_rough: bool,
}

/// What a search found: the first period's outputs, any later ones, and why they end.
#[derive(Default)]
struct Found {
    first: Option<First>,
    later: Vec<Vec<Complex>>,
    failure: Option<Failure>,
}

impl Found {
    /// For a period with no pass. Only a first period that can't be carried calls for an alarm.
    fn failed(first: Option<First>, failure: Option<Failure>) -> Self {
        Self {
            first: first.map(First::unscheduled),
            later: Vec::new(),
            failure: failure.filter(|it| it.period == 0),
        }
    }

    fn end_after_first(&mut self, cause: &str) {
        self.later.clear();
        self.failure = Some(Failure {
            period: 1,
            limit: cause.into(),
            shortfall_mw: 0.0,
        });
    }
}

impl Decision {
    pub fn hold(orders: &Orders, shortfall: Option<Alarm>) -> Self {
        Self {
            case: None,
            first: None,
            output: Output::hold(orders.cycle, orders.start).into(),
            shortfall,
            is_partial: false,
            is_rough: false,
        }
    }

    /// It only stands in until there is an answer.
    pub fn stopgap(orders: &Orders, alarm: Option<Alarm>) -> Self {
        let mut hold = Self::hold(orders, alarm);
        Arc::make_mut(&mut hold.output).gains = None;
        hold
    }

    pub fn is_stopgap(&self) -> bool {
        self.output.gains.is_none()
    }

    fn new(orders: &Orders, case: Case, found: Found) -> Self {
        let alarm = found
            .failure
            .map(|it| Alarm::of(orders.cycle, &case.day, &it));
        let mut decision = Self::hold(orders, alarm);
        if let (Some(schedule), Some(first)) = (&orders.schedule, &found.first) {
            let mut output =
                Output::giving(orders.cycle, (&case.day, &case.idle), first, found.later);
            if first.grade == Grade::Scheduled {
                output.name(schedule);
            }
            decision.output = output.into();
        }
        (decision.case, decision.first) = (Some(case), found.first);
        decision
    }

    /// Whether a search for its own input would leave its later periods as they are.
    pub fn is_final(&self) -> bool {
        !self.is_partial && !self.is_rough
    }

    pub fn answers(&self, case: &Case) -> bool {
        self.case.as_ref().is_some_and(|own| own.is_same(case))
    }

    /// Its first outputs, if they are for the devices of `case`.
    pub fn first_for(&self, case: &Case) -> Option<&First> {
        let own = self.case.as_ref()?;
        let [ids, others] = [own, case].map(|it| it.day.devices.iter().map(|it| &it.id));
        (self.first.as_ref()).filter(|_| ids.eq(others) && own.idle == case.idle)
    }
}

/// The first period of what a proof carried.
fn blend_of(carried: &Carried) -> Option<Dispatch> {
    Some(Dispatch {
        middle: carried.outputs.first()?.clone(),
        ends: carried.ends.clone(),
    })
}

/// A limit that the devices break if they are told nothing, and the forecast comes true.
fn breach_on_plan(day: &Day) -> Option<Failure> {
    let mut outputs = day.period(0).plan;
    for (output, device) in outputs.iter_mut().zip(&day.devices) {
        if device.kind == grid::Kind::Battery {
            output.re = 0.0_f64.clamp(device.p_min, device.p_max);
        }
    }
    // A battery that idles may miss its end charge, which harms no equipment.
    let day = first::pinned(&day.first_period(), &outputs);
    Judge::on_forecast(&day).keeps(&outputs.into()).err()
}

pub struct Search {
    pub orders: Arc<Orders>,
    pub rest: Rest,
    /// Whether to go on past the first period.
    pub is_whole: bool,
    /// These stay whenever they are right. If they `must_stay`, so do their plain outputs.
    pub standing: Option<First>,
    pub must_stay: bool,
    /// What an earlier process left, which counts as standing if nothing else does.
    pub inherited: Option<Arc<PeriodRows>>,
    /// The [rough](Decision::is_rough) outputs for this same input, which start with the standing ones.
    pub rough: Option<Arc<Output>>,
    /// A search for the whole day ends once nothing holds this.
    pub wanted: Weak<()>,
}

impl Search {
    /// Whether it may have to mend a large area's whole day, which takes as long as a summary.
    pub fn is_dear(&self) -> bool {
        self.is_whole && self.rough.is_none() && cheap::is_large(&self.rest.case.day)
    }

    /// If the proof can't carry the first period, `warn` hears why before the slow search for other outputs.
    /// What it finds for the later periods means nothing once the `pause` has ended it.
    pub fn run(mut self, pause: Pause, warn: impl FnOnce(Alarm)) -> Decision {
        let (orders, day) = (self.orders.clone(), self.rest.day(None));
        self.standing = self.standing.or_else(|| self.inherited.as_ref()?.on(&day));
        let mut found = match &orders.schedule {
            Some(schedule) => {
                let memory = Some(&*self.rest.memory).filter(|_| self.is_whole);
                let cheap = Cheap::for_outputs(schedule, pause, memory);
                let warn = |it: &Failure| warn(Alarm::of(orders.cycle, &day, it));
                (self.refine(&day, cheap)).unwrap_or_else(|| self.carry(&day, cheap, warn))
            }
            None => {
                let mut breach = breach_on_plan(&day);
                breach
                    .iter_mut()
                    .for_each(|it| it.limit += ", with every device left to its plan");
                Found::failed(None, breach)
            }
        };
        if let (None, Some(failure)) = (&found.first, &mut found.failure) {
            found.first = self.last_resort(&day);
            if found.first.is_some() {
                failure.limit +=
                    &format!(", unless the stores hold what was recorded{SAFEST_STAND}");
            }
        }
        if let Some(restated) = self.rest.restated() {
            self.doubt_figures(&mut found, &day, &restated.day(None));
        }
        let is_partial = !self.is_whole && orders.has_later_periods() && found.failure.is_none();
        Decision {
            is_partial,
            ..Decision::new(&orders, self.rest.case, found)
        }
    }

    /// The stores' intervals allow no outputs, but those that stood may be known to be safe still.
    fn last_resort(&self, day: &Day) -> Option<First> {
        let recorded = self.rest.as_if_following(None)?.day(None);
        let standing = self
            .standing
            .clone()
            .or_else(|| self.inherited.as_ref()?.on(&recorded))?;
        breach_on_plan(day)?;
        let standing = standing.unscheduled().with_plain(&recorded, true);
        let own = self.rest.as_if_following(Some(&standing.gains(day)))?;
        standing.is_safe(&own.day(None)).then_some(standing)
    }

    /// Makes the later periods of rough outputs cheap.
    fn refine(&self, day: &Day, cheap: Cheap) -> Option<Found> {
        let (rough, first) = (
            self.rough.as_ref().filter(|_| self.is_whole)?,
            self.standing.clone()?,
        );
        let later = rough.outputs[1..].iter().map(|row| {
            let own = row.iter().take(day.devices.len());
            own.map(|it| it / day.network.base_mva).collect()
        });
        let rough = Vec::from_iter([first.dispatch.middle.clone()].into_iter().chain(later));
        let later = cheap.after(day, &first, &rough);
        Some(Found {
            first: Some(first),
            later: later.unwrap_or_else(|| rough[1..].to_vec()),
            failure: None,
        })
    }

    fn carry(&self, day: &Day, cheap: Cheap, warn: impl FnOnce(&Failure)) -> Found {
        let Cheap {
            schedule, pause, ..
        } = cheap;
        let carried = schedule
            .evidence
            .as_ref()
            .map(|evidence| match self.is_whole {
                true => dispatcher::verify_at_leisure(
                    day,
                    evidence,
                    &schedule.setpoints,
                    &self.rest.memory,
                    pause,
                ),
                false => dispatcher::verify_first(day, evidence, &schedule.setpoints),
            });
        if pause().is_break() {
            return Found::default();
        }
        if schedule.duty == Duty::Watch && breach_on_plan(day).is_none() {
            let without_proof = || Some(*Promise::new(day, schedule).hold(None).err()?.failure);
            return Found::failed(None, carried.map_or_else(without_proof, |it| it.failure));
        }
        let carried = carried.unwrap_or_default();
        if let Some(failure) = carried.failure.as_ref().filter(|it| it.period == 0) {
            warn(failure);
        }
        let mut found = self.first_period(day, cheap, carried);
        found.first = found.first.map(|it| it.with_plain(day, self.must_stay));
        match schedule.duty {
            Duty::Follow => found,
            _ => Found::failed(found.first, found.failure),
        }
    }

    fn first_period(&self, day: &Day, cheap: Cheap, carried: Carried) -> Found {
        let promise = Promise::new(day, cheap.schedule);
        let exchange = promise.exchange;
        let (blend, known) = (blend_of(&carried), carried.outputs);
        let mut found = Found {
            first: None,
            later: known.iter().skip(1).cloned().collect(),
            failure: carried.failure,
        };
        let again = || promise.again(self.standing.as_ref()?);
        let of_blend = LazyCell::new(|| blend.clone().map(|it| promise.of_blend(it)));
        let stands = |own: &First| {
            self.standing
                .iter()
                .any(|it| own.excess_mva <= it.slack_mva())
        };
        let is_true = |own: &First| {
            own.keeps_claim() || !matches!(&*of_blend, Some(Ok(it)) if it.is_truer_than(own))
        };
        // The next summary rests on where these leave the stores, so they stay for as long as they are right.
        if let Some(blend) = &blend
            && let Some(first) = again().filter(|it| stands(it) || is_true(it))
        {
            let apart = |it: &Store| {
                (blend.middle[it.device].re - first.dispatch.middle[it.device].re).abs()
            };
            let apart = day.stores.iter().map(apart).sum::<f64>() * day.network.base_mva;
            if let Some(later) = cheap.after(day, &first, &known) {
                found.later = later;
            } else if self.is_whole && apart > ALLOWED_MISS {
                found.end_after_first("the first period leaves the stores elsewhere");
            }
            found.first = Some(first);
            return found;
        }
        let cheapest = blend.as_ref().and_then(|blend| match self.is_whole {
            true => cheap.day(day, &known),
            false => Some((cheap.first(day, &blend.middle)?, Vec::new())),
        });
        if let Some((first, later)) = cheapest.filter(|it| is_true(&it.0)) {
            (found.first, found.later) = (Some(first), later);
            return found;
        }
        let cause = match Option::clone(&of_blend) {
            Some(Ok(first)) => {
                found.later = cheap.after(day, &first, &known).unwrap_or(found.later);
                found.first = Some(first);
                return found;
            }
            Some(Err(cause)) => Some(cause),
            None => found.failure,
        };

        // The proof's own dispatches are not the only way to make an exchange.
        let (first, failure) = match again().map_or_else(|| promise.hold(blend.clone()), Ok) {
            Ok(first) => (Some(first), cause.map(|it| Failure { period: 1, ..it })),
            Err(Unheld { failure, safest }) => {
                let mut failure = cause.filter(|it| it.shortfall_mw > 0.0).unwrap_or(*failure);
                failure.period = 0;
                let safest = safest.map(|new| {
                    let is_as_good = |old: &&First| {
                        old.grade == new.grade
                            && old.miss(exchange) <= new.miss(exchange) + ALLOWED_MISS
                            && old.suits(day)
                    };
                    failure.limit += SAFEST_STAND;
                    self.standing
                        .as_ref()
                        .filter(is_as_good)
                        .cloned()
                        .unwrap_or(new)
                });
                (safest, Some(failure))
            }
        };
        Found {
            first,
            later: Vec::new(),
            failure,
        }
    }

    /// Nothing says whether devices were only restated, as on `day`, or have really changed. The outputs
    /// are for the former, and promise nothing unless they keep the limits on the `changed` day too.
    fn doubt_figures(&self, found: &mut Found, day: &Day, changed: &Day) {
        let has_failed = found.failure.as_ref().is_some_and(|it| it.period == 0);
        let breach = match &found.first {
            Some(first) => first.breach(changed),
            None => breach_on_plan(changed),
        };
        let Some(mut breach) = breach else {
            if found.first.is_some() && !has_failed {
                found.end_after_first(RESTATED);
            }
            return;
        };
        let is_safe = |it: &First| it.is_safe(day) && it.is_safe(changed);
        let for_change = || {
            let held = Promise::new(changed, self.orders.schedule.as_ref()?).hold(None);
            let held = held.map_or_else(|it| it.safest, Some)?;
            Some(held.with_plain(changed, false)).filter(is_safe)
        };
        let safe = self.standing.clone().filter(is_safe).or_else(for_change);
        breach.limit = format!("{RESTATED}, so it may break {}", breach.limit);
        breach.limit.extend(safe.as_ref().map(|_| SAFEST_STAND));
        let failure = found.failure.take().filter(|_| has_failed);
        *found = Found::failed(safe.or(found.first.take()), failure.or(Some(breach)));
    }
}
