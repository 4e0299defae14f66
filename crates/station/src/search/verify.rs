//! Checking a schedule against the input as it is now.

use std::sync::Weak;

use agent::Rejection;
use certificate::{ALLOWED_MISS, Evidence, Failure, Judge};
use dispatcher::{Carried, NO_PAUSE, Pause};
use grid::{Complex, Day};
use ledger::Verdict;

use super::cheap::{Cheap, Later, is_large};
use super::first::{First, Grade, Unheld, pinned};
use super::{
    Decision, Found, Promise, RESTATED, Rest, SAFEST_STAND, Search, blend_of, breach_on_plan,
};
use crate::record::gain::{self, Gains};
use crate::record::{Duty, Orders};

/// Orders, with the outputs that their verification found, unless those need another search.
pub type Checked = (Orders, Option<Decision>);
type Outcome = (Option<Checked>, Option<Rejection>);

/// A schedule that has passed. No result depends on which outputs are cheapest, so it needn't wait for those.
pub enum Passed {
    Chosen(Box<Checked>),
    Unchosen(Box<(Rest, Orders, Carried)>),
}

impl Passed {
    pub fn choose_outputs(self) -> Checked {
        match self {
            Self::Chosen(checked) => *checked,
            Self::Unchosen(parts) => {
                let (rest, orders, carried) = *parts;
                let (checked, _) = verify_from(&rest, orders, Some(carried), NO_PAUSE);
                checked.expect("a pass has outputs")
            }
        }
    }
}

/// Why a schedule has not passed, with any orders that it leaves all the same.
pub type Rejected = Box<(Rejection, Option<Checked>)>;

/// Judges `orders` that would be followed if they passed.
///
/// The `pause` may end a search for other outputs than the proof's. The first period still gets its own then.
pub fn verify(rest: &Rest, orders: Orders, pause: Pause) -> Result<Passed, Rejected> {
    let schedule = orders.schedule.as_ref().expect("it was delivered");
    let (day, setpoints) = (&rest.case.day, &schedule.setpoints);
    let has_rows = || (rest.case.area.forecast.rows(orders.start, setpoints.len())).is_ok();
    let evidence = (schedule.evidence.as_ref()).filter(|_| rest.is_lasting() && has_rows());
    let carried =
        evidence.map(|it| dispatcher::verify_again(day, it, setpoints, &rest.memory, pause));
    // Whatever the search for cheaper ones finds, these are then granted in the end.
    let is_sure = |it: &Carried| {
        it.failure.is_none() && blend_of(it).is_some_and(|it| Judge::new(day).keeps(&it).is_ok())
    };
    let outcome = match carried {
        Some(it) if is_sure(&it) => return Ok(Passed::Unchosen((rest.clone(), orders, it).into())),
        Some(_) => verify_from(rest, orders, carried, pause),
        None => judge(rest, orders, pause),
    };
    match outcome {
        (checked, None) => Ok(Passed::Chosen(checked.expect("a pass has outputs").into())),
        (Some((orders, None)), Some(why)) if Rejection::is_given_up(&why.verification) => {
            let decision = search(rest, &orders, false).run(NO_PAUSE, |_| ());
            Err((why, Some((orders, Some(decision)))).into())
        }
        (checked, Some(why)) => Err((why, checked).into()),
    }
}

pub(super) fn judge(rest: &Rest, orders: Orders, pause: Pause) -> Outcome {
    match rest.restated() {
        None => verify_on(rest, orders, pause),
        Some(changed) => verify_either_way(rest, &changed, orders, pause),
    }
}

fn search(rest: &Rest, orders: &Orders, is_whole: bool) -> Search {
    Search {
        orders: orders.clone().into(),
        rest: rest.clone(),
        is_whole,
        standing: None,
        must_stay: false,
        inherited: None,
        rough: None,
        wanted: Weak::new(),
    }
}

/// Nothing says whether devices have really `changed`, or were only restated. A result must hold for both.
fn verify_either_way(rest: &Rest, changed: &Rest, orders: Orders, pause: Pause) -> Outcome {
    let unknown = (None, Some(Rejection::unverifiable(RESTATED)));
    let gave_up = |it: &Rejection| Rejection::is_given_up(&it.verification);
    match verify_on(changed, orders.clone(), pause) {
        (_, None) if let other @ (_, Some(_)) = verify_on(rest, orders.clone(), pause) => {
            match other {
                (Some((orders, _)), Some(why)) if gave_up(&why) => {
                    (Some((orders, None)), Some(why))
                }
                _ => unknown,
            }
        }
        (checked, None) => {
            let decision = search(rest, &orders, true).run(NO_PAUSE, |_| ());
            let is_safe = decision.shortfall.iter().all(|it| it.period > orders.start);
            let unused = checked.and_then(|it| it.1?.first);
            let is_carried =
                |(given, unused)| carries_on([rest, changed], &orders, [given, unused], pause);
            match is_safe
                && decision.output.schedule_id.is_some()
                && (decision.first.as_ref().zip(unused.as_ref())).is_some_and(is_carried)
            {
                true => (Some((orders, Some(decision))), None),
                false => unknown,
            }
        }
        (Some((orders, _)), Some(why)) if gave_up(&why) => (Some((orders, None)), Some(why)),
        (Some(_), Some(_)) => match verify_on(rest, orders, pause) {
            (Some((orders, _)), failed @ Some(_)) => (Some((orders, None)), failed),
            _ => unknown,
        },
        unverifiable => unverifiable,
    }
}

/// Whether the later periods can be carried with the `changed` figures, from where the `given` outputs leave
/// the stores. Those are for the old figures. The `unused` ones make the first setpoint with the new.
fn carries_on(
    [rest, changed]: [&Rest; 2],
    orders: &Orders,
    [given, unused]: [&First; 2],
    pause: Pause,
) -> bool {
    let schedule = orders.schedule.as_ref().expect("it was delivered");
    let Some(evidence) = &schedule.evidence else {
        return true;
    };
    let gains = |on: &Rest, first: &First| gain::of_outputs(&on.case.day, &first.dispatch.middle);
    let assumed = gains(changed, unused);
    let outputs = |day: &Day| {
        let carried = dispatcher::verify_within(day, evidence, &schedule.setpoints, pause);
        carried.failure.is_none().then_some(carried.outputs)
    };
    let known = outputs(&changed.day(None));
    // What a charger gains depends on its figures too.
    [rest, changed].into_iter().all(|truth| {
        let real = gains(truth, given);
        let mut day = Day::clone(&changed.day(Some(&real)));
        let base = day.network.base_mva;
        // A proof is followed from its first period, so that is made to end where the stores really will.
        for store in &mut day.stores {
            let id = &day.devices[store.device].id;
            let [real, assumed] = [&real, &assumed].map(|it| it.get(id).map_or(0.0, |it| it.mwh));
            store.energy += (real - assumed) / base;
        }
        let day = pinned(&day, &unused.dispatch.middle);
        (known.iter()).any(|it| {
            Cheap::for_result(schedule)
                .after(&day, unused, it)
                .is_some()
        }) || outputs(&day).is_some()
    })
}

fn verify_on(rest: &Rest, orders: Orders, pause: Pause) -> Outcome {
    verify_from(rest, orders, None, pause)
}

/// With what the proof has `carried`, if that is known already.
fn verify_from(rest: &Rest, mut orders: Orders, carried: Option<Carried>, pause: Pause) -> Outcome {
    let (case, day) = (&rest.case, rest.day(None));
    let schedule = orders.schedule.as_mut().expect("it was delivered");
    let (evidence, setpoints) = (&schedule.evidence, &schedule.setpoints);
    let unverifiable = |why: &dyn ToString| (None, Some(Rejection::unverifiable(why.to_string())));
    if evidence.is_some()
        && let Err(short) = case.area.forecast.rows(orders.start, setpoints.len())
    {
        return unverifiable(&short);
    }

    let promise = Promise::new(&day, schedule);
    let exchange = promise.exchange;
    let describe = |failure: &Failure| {
        let (time, shortfall) = (day.time(failure.period), failure.shortfall_mw);
        let mut detail = match shortfall > 0.0 {
            true => format!("{failure} (from {time}, {shortfall:.3} MW short)"),
            false => format!("{failure} (from {time})"),
        };
        if !case.idle.is_empty() {
            detail += ", with a battery idle since its charge is unknown";
        }
        detail
    };
    // A search is local, so a schedule has failed only if a bound proves that. A fallback has no later
    // periods, and its search gives the nearest safe exchange.
    let reject = |found: &Failure| {
        let proved = evidence.as_ref().map_or(Some(found.clone()), |evidence| {
            let now = rest.day(Some(&Gains::default()));
            let left = 1.0 - rest.passed.unwrap_or(0.0);
            summariser::refute((&now, left), evidence, setpoints, found.period)
        });
        match proved {
            // The search can name the limit.
            Some(it) if it.period == found.period && found.shortfall_mw > 0.0 => {
                Rejection::new(Verdict::Failed, describe(found))
            }
            Some(it) if found.shortfall_mw > 0.0 => {
                let stop = format!(
                    "the search stopped in period {}, at {}",
                    found.period, found.limit
                );
                Rejection::new(Verdict::Failed, format!("{}; {stop}", describe(&it)))
            }
            Some(it) => Rejection::new(Verdict::Failed, describe(&it)),
            None => Rejection::given_up(&describe(found)),
        }
    };
    let (first, later) = match evidence {
        None => (promise.hold(None), Vec::new()),
        Some(evidence) => {
            let carry = || dispatcher::verify_again(&day, evidence, setpoints, &rest.memory, pause);
            let carried = carried.unwrap_or_else(carry);
            let (blend, cheap) = (blend_of(&carried), Cheap::for_result(schedule));
            let known = carried.outputs;
            match (blend, carried.failure) {
                (Some(blend), None) => {
                    let in_time = |first| in_time(rest, (evidence, setpoints), first, pause);
                    let with_later = |first: Result<First, Unheld>| {
                        let later =
                            (first.as_ref().ok()).and_then(|it| cheap.after(&day, it, &known));
                        (first, later.unwrap_or_else(|| known[1..].to_vec()))
                    };
                    let truer = |own: &First| {
                        let other =
                            (!own.keeps_claim()).then(|| promise.of_blend(blend.clone()))?;
                        in_time(other.ok().filter(|it| it.is_truer_than(own))?).ok()
                    };
                    let unheld = |failure: Failure| match promise.hold(Some(blend.clone())) {
                        // These leave the stores elsewhere than the later periods need them.
                        Ok(held) => Unheld {
                            failure: failure.into(),
                            safest: Some(held.unscheduled()),
                        },
                        Err(unheld) => unheld,
                    };
                    match cheapest(rest, &day, cheap, &known) {
                        Some((own, _)) if let Some(other) = truer(&own) => with_later(Ok(other)),
                        Some((first, later)) => (Ok(first), later),
                        None => {
                            let first = promise.of_blend(blend.clone()).map_err(unheld);
                            with_later(first.and_then(in_time))
                        }
                    }
                }
                (_, Some(failure)) if evidence.is_intact() => {
                    let rejection = reject(&failure);
                    let has_failed = rejection.verification.verdict == Verdict::Failed;
                    schedule.duty = if has_failed {
                        Duty::Watch
                    } else {
                        Duty::Approach
                    };
                    // A search that was cut short says nothing of the first period.
                    let is_sure = failure.period > 0 || pause().is_continue();
                    let found = Found::failed(None, Some(failure));
                    let needs_none = has_failed && is_sure && breach_on_plan(&day).is_none();
                    let decision = needs_none.then(|| Decision::new(&orders, case.clone(), found));
                    return (Some((orders, decision)), Some(rejection));
                }
                _ => return unverifiable(&"its private files are damaged"),
            }
        }
    };

    let is_rough = !later.is_empty() && is_large(&day);
    let (found, rejection) = match first {
        Ok(first) => {
            let found = Found {
                first: Some(first.with_plain(&day, false)),
                later,
                failure: None,
            };
            (found, None)
        }
        Err(Unheld {
            mut failure,
            safest,
        }) => {
            let mut rejection = reject(&failure);
            let safe = safest.as_ref().filter(|it| it.grade == Grade::Safest);
            let nearest = safe.filter(|_| evidence.is_none());
            rejection.verification.nearest_safe = nearest.map(|it| [it.made.re, it.made.im]);
            // If they make the exchange with room for the errors, only later periods fall short.
            let is_made = safe.is_some_and(|it| it.miss(exchange) <= ALLOWED_MISS);
            failure.limit.extend(safest.as_ref().map(|_| SAFEST_STAND));
            let first = safest.map(|it| it.with_plain(&day, false));
            (schedule.duty, schedule.evidence) = (Duty::Approach, None);
            schedule.index.clear();
            (
                Found::failed(first, (!is_made).then_some(*failure)),
                Some(rejection),
            )
        }
    };
    let decision = Decision {
        is_rough: is_rough && rejection.is_none(),
        ..Decision::new(&orders, case.clone(), found)
    };
    (Some((orders, Some(decision))), rejection)
}

/// The cheapest outputs for the whole day, if they carry it [in the time that is left](in_time) too.
fn cheapest(
    rest: &Rest,
    day: &Day,
    cheap: Cheap,
    known: &[Vec<Complex>],
) -> Option<(First, Later)> {
    let (first, later) = cheap.day(day, known)?;
    if rest.passed.is_none() || day.stores.is_empty() {
        return Some((first, later));
    }
    let gains = gain::of_outputs(&rest.case.day, &first.dispatch.middle);
    let later = cheap.after(&rest.day(Some(&gains)), &first, known)?;
    Some((first, later))
}

/// In a period that has begun, `first` moves the stores only for the time that is left. The later
/// periods must still be carried.
fn in_time(
    rest: &Rest,
    (evidence, setpoints): (&Evidence, &[Vec<f64>]),
    first: First,
    pause: Pause,
) -> Result<First, Unheld> {
    if rest.passed.is_none() {
        return Ok(first);
    }
    let gains = gain::of_outputs(&rest.case.day, &first.dispatch.middle);
    match dispatcher::verify_within(&rest.day(Some(&gains)), evidence, setpoints, pause).failure {
        None => Ok(first),
        Some(failure) => Err(Unheld {
            failure: failure.into(),
            safest: Some(first.unscheduled()),
        }),
    }
}
