//! Cuts an area's sets to its enrolment.

use std::sync::Arc;

use agent::Confine;
use ledger::Limits;

use crate::search::Case;

impl Confine for Case {
    /// Its outer limits stay, so that the whole summary can be proved again from the files alone.
    fn within(&self, limits: Limits) -> Self {
        let mut case = self.clone();
        let own = &mut Arc::make_mut(&mut case.day).exchange;
        for (axis, [least, most]) in [limits.p_mw, limits.q_mvar].into_iter().enumerate() {
            let [low, high] = own.ranges[axis];
            // Ranges that don't meet leave no set, as the registry's refusal will say.
            if (low < least || high > most) && low.max(least) < high.min(most) {
                own.ranges[axis] = [low.max(least), high.min(most)];
                own.sources[axis] = "the enrolment".into();
            }
        }
        case
    }

    fn reach_mva(&self) -> f64 {
        self.day.most_exchange_mva()
    }
}
