//! Asks every replica how it is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;

use crate::calls::{ListReleases, Ping};
use crate::{Client, Error, Health};

/// Each known replica's address, with its answer.
#[derive(Clone, Debug)]
pub struct Survey(pub Vec<(String, Result<Health, Error>)>);

impl Client {
    /// Pings every replica once, waiting at most `limit`.
    ///
    /// A replica counts a scheduler as alive for 1.5 s after its ping, so a scheduler's heartbeat
    /// is a survey about twice a second.
    pub async fn survey(&self, limit: Duration) -> Survey {
        let pings = self.addresses().into_iter().map(|at| self.ping(at, limit));
        Survey(join_all(pings).await)
    }

    /// By release, the replicas that run it, and the identities that have lately called any replica with it.
    pub async fn releases(
        &self,
        survey: &Survey,
        limit: Duration,
    ) -> BTreeMap<String, BTreeSet<String>> {
        let client = self.giving_up_after(limit);
        let reached = survey.0.iter().filter(|it| it.1.is_ok());
        let answers = join_all(reached.map(|it| client.call_at(&it.0, ListReleases {}))).await;
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for health in survey.0.iter().filter_map(|it| it.1.as_ref().ok()) {
            let release = Some(&*health.release).filter(|it| !it.is_empty());
            let running = all.entry(release.unwrap_or("0.5.0 or earlier").into());
            running
                .or_default()
                .insert(format!("replica {}", health.id));
        }
        for it in answers.into_iter().flatten().flat_map(|it| it.callers) {
            all.entry(it.release).or_default().insert(it.identity);
        }
        all
    }

    /// A ping of each member, for a caller that may not need every answer.
    pub fn pings(
        &self,
        limit: Duration,
    ) -> impl Iterator<Item = impl Future<Output = (String, Result<Health, Error>)>> {
        (self.members().into_iter()).map(move |at| self.ping(at, limit))
    }

    async fn ping(&self, address: String, limit: Duration) -> (String, Result<Health, Error>) {
        let health = self.giving_up_after(limit).call_at(&address, Ping {}).await;
        (address, health)
    }
}

impl Survey {
    /// The leader's replica ID.
    pub fn leader(&self) -> Option<u64> {
        self.best()?.leader
    }

    /// Whether the cluster has no such member. A removed replica that still runs may not know.
    pub fn excludes(&self, id: u64) -> bool {
        (self.best()).is_some_and(|best| best.members.iter().all(|it| it.id != id))
    }

    /// By one replica's word, so that all who ask agree.
    pub fn active_scheduler(&self) -> Option<&String> {
        self.best()?.schedulers.first()
    }

    /// The live schedulers. One that is cut off from the leader publishes through another replica.
    pub fn schedulers(&self) -> Vec<String> {
        self.joined(|it| &it.schedulers)
    }

    pub fn scheduler_alarms(&self) -> Vec<String> {
        self.joined(|it| &it.scheduler_alarms)
    }

    /// What any serving member lists, with the best one's first.
    fn joined(&self, list: impl Fn(&Health) -> &Vec<String>) -> Vec<String> {
        let answers = self.0.iter().filter_map(|(_, health)| health.as_ref().ok());
        let serving = answers.filter(|it| it.serving && !self.excludes(it.id));
        let (all, mut seen) = (self.best().into_iter().chain(serving), BTreeSet::new());
        all.flat_map(list)
            .filter(|it| seen.insert(*it))
            .cloned()
            .collect()
    }

    /// What is wrong with the stores of history, each with the replicas that say so.
    pub fn store_alarms(&self) -> Vec<String> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for health in self.0.iter().filter_map(|(_, health)| health.as_ref().ok()) {
            for alarm in &health.store_alarms {
                all.entry(alarm).or_default().push(health.id.to_string());
            }
        }
        let line =
            |(alarm, ids): (_, Vec<_>)| format!("History, at replica {}: {alarm}", ids.join(", "));
        all.into_iter().map(line).collect()
    }

    /// By identity, the ends of the certificates in use that are near.
    pub fn certificates_ending(&self) -> BTreeMap<&String, &Timestamp> {
        let answers = self.0.iter().filter_map(|(_, health)| health.as_ref().ok());
        answers.flat_map(|it| &it.certificates_ending).collect()
    }

    /// The serving replica that knows most: the newest term, and in it the leader itself.
    pub fn best(&self) -> Option<&Health> {
        let answers = self.0.iter().filter_map(|(_, health)| health.as_ref().ok());
        answers
            .filter(|health| health.serving)
            .max_by_key(|health| (health.term, health.leader == Some(health.id)))
    }
}
