//! Hears areas' plans. Each is only at the replica that it was sent to, so every replica is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::reads::WAIT_MS;
use crate::Client;
use crate::calls::{Plan, Plans, WatchPlans};

/// So that a storm's plans come in a few answers.
const PAUSE: Duration = Duration::from_millis(50);
const PAUSE_AFTER_FAILING: Duration = Duration::from_secs(1);

pub struct PlanWatch {
    client: Client,
    asked: BTreeSet<String>,
    polls: FuturesUnordered<BoxFuture<'static, (String, Option<Plans>)>>,
    /// Each area's, with no periods.
    newest: BTreeMap<String, Plan>,
}

impl Client {
    pub fn watch_plans(&self) -> PlanWatch {
        PlanWatch {
            client: self.giving_up_after(Duration::from_millis(2 * u64::from(WAIT_MS))),
            asked: BTreeSet::new(),
            polls: FuturesUnordered::new(),
            newest: BTreeMap::new(),
        }
    }
}

impl PlanWatch {
    /// Waits for plans that are newer than those it has given. Dropping the future loses none.
    ///
    /// Their numbers are finite, but may be false. The caller checks their cycle and their length.
    pub async fn next(&mut self) -> Vec<Plan> {
        loop {
            let members = self.client.replicas.members();
            for address in &members {
                if self.asked.insert(address.clone()) {
                    self.ask(address.clone(), 0, Duration::ZERO);
                }
            }
            let Some((address, answer)) = self.polls.next().await else {
                sleep(PAUSE_AFTER_FAILING).await;
                continue;
            };
            match &answer {
                _ if !members.contains(&address) => _ = self.asked.remove(&address),
                Some(answer) => self.ask(address, answer.last, PAUSE),
                None => self.ask(address, 0, PAUSE_AFTER_FAILING),
            }
            let mut plans = answer.map_or(Vec::new(), |it| it.plans);
            plans.retain(|it| self.take(it));
            if !plans.is_empty() {
                return plans;
            }
        }
    }

    fn ask(&mut self, address: String, after: u64, pause: Duration) {
        let (client, wait_ms) = (self.client.clone(), WAIT_MS);
        let poll = async move {
            sleep(pause).await;
            let answer = client
                .call_at(&address, WatchPlans { after, wait_ms })
                .await;
            (address, answer.ok())
        };
        self.polls.push(poll.boxed());
    }

    fn take(&mut self, plan: &Plan) -> bool {
        let is_new = (self.newest.get(&plan.stamp.area)).is_none_or(|it| plan.follows(it));
        if is_new {
            let mark = Plan {
                periods: Vec::new(),
                ..plan.clone()
            };
            self.newest.insert(plan.stamp.area.clone(), mark);
        }
        is_new
    }
}
