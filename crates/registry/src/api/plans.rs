//! Holds each area's newest plan for the schedulers, in memory. No promise rests on one.

use std::collections::BTreeMap;
use std::time::Duration;

use ledger::Rule;
use protocol::Error;
use protocol::calls::{Done, Plan, Plans, WatchPlans};
use tokio::sync::watch;
use tokio::time::timeout;

use super::Visit;
use super::reads::MAX_WAIT;

#[derive(Default)]
pub struct Heard {
    /// By area, each with its place in the order of arrival.
    plans: BTreeMap<String, (u64, Plan)>,
    last: u64,
}

pub type Board = watch::Sender<Heard>;

impl Visit<'_> {
    pub async fn send_plan(self, plan: Plan) -> Result<Done, Error> {
        self.check_is(&plan.stamp.area)?;
        self.screen().await?;
        let cycle = self.peek(|ledger| Ok(ledger.cycle().cloned()))?;
        // This replica may be a cycle behind its caller.
        let cycle = cycle.filter(|it| (it.number..=it.number + 1).contains(&plan.cycle));
        let cycle = cycle.ok_or_else(|| Rule::Cycle.refuse("the plan is for another cycle"))?;
        let is_sound = plan.periods.as_flattened().iter().all(|it| it.is_finite());
        if !is_sound || plan.periods.len() != cycle.periods as usize {
            let periods = cycle.periods;
            return Err(Error::Invalid(format!(
                "a plan needs {periods} periods, and finite numbers"
            )));
        }
        let exchanges = plan.periods.iter().map(|it| it.map(f64::from));
        self.peek(|ledger| Ok(ledger.vet_plan(&plan.stamp.area, exchanges)?))?;
        // By the clock, so that a place from before a restart is below all those after it.
        let now = (self.replica.clock.own)().as_microsecond().max(0) as u64;
        self.service.plans.send_if_modified(|heard| {
            let known = heard.plans.get(&plan.stamp.area);
            let is_new = known.is_none_or(|it| plan.follows(&it.1));
            if is_new {
                heard.last = now.max(heard.last + 1);
                (heard.plans).insert(plan.stamp.area.clone(), (heard.last, plan));
            }
            is_new
        });
        Ok(Done {})
    }

    pub async fn watch_plans(self, call: WatchPlans) -> Result<Plans, Error> {
        let mut board = self.service.plans.subscribe();
        let limit = Duration::from_millis(call.wait_ms.into()).min(MAX_WAIT);
        _ = timeout(limit, board.wait_for(|it| it.last != call.after)).await;
        let cycle = self.peek(|ledger| Ok(ledger.cycle().map_or(0, |it| it.number)))?;
        let heard = board.borrow();
        let after = if call.after > heard.last {
            0
        } else {
            call.after
        };
        let new = (heard.plans.values()).filter(|it| it.0 > after && it.1.cycle >= cycle);
        Ok(Plans {
            plans: new.map(|it| it.1.clone()).collect(),
            last: heard.last,
        })
    }
}
