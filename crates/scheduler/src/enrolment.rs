//! Holds what an area brings to the solve against its enrolment, so that its false figures cost only itself.
//!
//! The registry sees only a slice of each set. The rest shows in the set's known points, in the solve's steps, or in its setpoints.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use ledger::{FrozenArea, Limits};
use optimiser::{AreaSet, Haste, Hurry, Leads, Outcome};

const PAST_LIMITS: &str = "it reaches past its connection's limits";

/// No exchange that its connection allows is further from another, in P or in Q.
pub fn span_mva(area: &FrozenArea) -> f64 {
    let Limits { p_mw, q_mvar } = area.terms.limits.unwrap_or(Limits::UNSTATED);
    (p_mw[1] - p_mw[0]).max(q_mvar[1] - q_mvar[0])
}

/// A set that passes the limits only a little may well give setpoints within them, so it isn't dropped before they are known.
fn far_limits(area: &FrozenArea) -> Option<Limits> {
    let wider = |[least, most]: [f64; 2]| [least - span_mva(area), most + span_mva(area)];
    area.terms.limits.map(|it| Limits {
        p_mw: wider(it.p_mw),
        q_mvar: wider(it.q_mvar),
    })
}

fn are_within(limits: Option<Limits>, extremes: [[f64; 2]; 2]) -> bool {
    limits.is_none_or(|limits| extremes.iter().all(|it| limits.admit(it)))
}

/// Why a set may not enter a solve, if it may not.
pub fn flaw(area: &FrozenArea, set: &AreaSet) -> Option<&'static str> {
    let known = [set.extremes_on_plan(), set.extremes_at_start()];
    if !known.into_iter().all(|it| are_within(far_limits(area), it)) {
        return Some(PAST_LIMITS);
    }
    (set.largest_miss() > span_mva(area))
        .then_some("its miss or its tolerance is wider than its connection's limits")
}

/// Why the setpoints that a solve found in a set can't be published, if they can't.
pub fn fault(area: &FrozenArea, setpoints: &[Vec<f64>]) -> Option<&'static str> {
    if !area.admits(setpoints) {
        return Some(PAST_LIMITS);
    }
    AreaSet::is_endless(setpoints).then_some("one of its columns has no end")
}

/// Gives a solve up as soon as a step takes one of its areas far past its limits, which leaves the next solve its time.
pub fn watching<'a>(
    areas: impl Iterator<Item = &'a FrozenArea>,
    (leads, haste): (&Leads, Hurry),
    solve: impl FnOnce(&Leads, Hurry) -> Outcome,
) -> Outcome {
    let limits = Vec::from_iter(areas.map(far_limits));
    let strays = Arc::new((AtomicBool::new(false), Mutex::new(BTreeSet::new())));
    let found = strays.clone();
    let leads = leads.watched_by(Arc::new(move |area, extremes| {
        if !are_within(limits[area], extremes) {
            found.1.lock().expect("no holder panics").insert(area);
            found.0.store(true, Ordering::Relaxed);
        }
    }));
    let has_strays = || strays.0.load(Ordering::Relaxed);
    let outcome = solve(&leads, &|| {
        if has_strays() {
            Haste::Cancelled
        } else {
            haste()
        }
    });
    match has_strays() {
        true => outcome.spoilt_by(Vec::from_iter(
            strays.1.lock().expect("no holder panics").clone(),
        )),
        false => outcome,
    }
}
