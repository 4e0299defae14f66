//! A draft's verification, kept in case the schedule turns out to be the same.

use std::sync::Arc;

use dispatcher::Pause;

use super::verify::judge;
use super::{Checked, Decision, Rest};
use crate::record::Orders;

/// A pass. Nothing may follow it until it is [confirmed](Self::confirm).
pub struct Rehearsal {
    draft: Orders,
    decision: Decision,
}

impl Rehearsal {
    /// `None` if the draft fails, or if its verdict can't last.
    pub fn new(rest: &Rest, draft: Orders, pause: Pause) -> Option<Self> {
        let (Some((draft, Some(decision))), None) = judge(rest, draft, pause) else {
            return None;
        };
        rest.is_lasting().then_some(Self { draft, decision })
    }

    /// What [`verify`](super::verify) would give, if the `orders` have the draft's setpoints and proof, and the input is the same.
    pub fn confirm(self, rest: &Rest, orders: &Orders) -> Option<Checked> {
        let Self {
            draft,
            mut decision,
        } = self;
        let (drafted, schedule) = (draft.schedule.as_ref()?, orders.schedule.as_ref()?);
        let is_same = (draft.cycle, draft.start) == (orders.cycle, orders.start)
            && (&drafted.setpoints, &drafted.index) == (&schedule.setpoints, &schedule.index)
            && rest.is_lasting()
            && decision.answers(&rest.case);
        is_same.then(|| {
            Arc::make_mut(&mut decision.output).name(schedule);
            decision.case = Some(rest.case.clone());
            (orders.clone(), Some(decision))
        })
    }
}
