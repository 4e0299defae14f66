//! Fetches summaries and prepares them for the optimiser, mostly before the gate closes.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use ledger::check_setpoints;
use optimiser::{AreaSet, Shape, TEAM, grouped};
use protocol::{Client, Error};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use summary::{Digest, Part, Summary};
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::fetching::Fetcher;
use crate::solver::digest;

/// Loads queue for the stock, so each is stopped as it gets there.
const STOP_EVERY: Duration = Duration::from_millis(10);
const TOO_LATE: &str = "it could not be fetched in time";

/// Each summary's set, or why it can't be used.
pub type Sets = HashMap<Digest, Result<Arc<AreaSet>, String>>;

/// How much to do with summaries now.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effort {
    Fetch,
    /// Prepares those that fill a team, since a team of one takes nearly as long.
    FullTeams,
    All,
}

#[derive(Clone)]
pub struct Cache {
    pub fetcher: Arc<Fetcher>,
    /// Held through a whole load, so that no summary is prepared twice.
    stock: Arc<Mutex<Stock>>,
    pool: Arc<ThreadPool>,
    /// Makes the present load do with what it has fetched.
    enough: Arc<Notify>,
}

type Held = OwnedMutexGuard<Stock>;

/// Summaries, by how far each has come.
#[derive(Default)]
struct Stock {
    fetched: HashMap<Digest, Result<Bytes, String>>,
    shaped: HashMap<Digest, Shape>,
    prepared: Sets,
}

impl Cache {
    pub fn new(client: Client, threads: usize) -> anyhow::Result<Self> {
        Ok(Self {
            fetcher: Fetcher::new(client).into(),
            stock: Arc::default(),
            enough: Arc::default(),
            pool: Arc::new(ThreadPoolBuilder::new().num_threads(threads).build()?),
        })
    }

    /// Prepares all of these. Those that haven't arrived when it is `too_late` are unusable, this time.
    pub async fn load_by(
        &self,
        digests: &[Digest],
        too_late: impl Future<Output = ()>,
        is_given_up: impl Fn() -> bool,
    ) -> anyhow::Result<Sets> {
        let mut too_late = pin!(too_late);
        let given_up = async || {
            while !is_given_up() {
                sleep(STOP_EVERY).await;
            }
        };
        loop {
            let mut load = pin!(self.load(digests.iter().copied(), Effort::All, given_up()));
            tokio::select! {
                biased;
                sets = &mut load => {
                    let sets = sets?;
                    if digests.iter().all(|it| sets.contains_key(it)) {
                        return Ok(sets);
                    }
                    ensure!(!is_given_up(), "the solve was given up");
                    // Another solve's time ran out, which stopped this load too.
                    continue;
                }
                () = &mut too_late => {}
            }
            let mut sets = loop {
                self.enough.notify_waiters();
                if let Ok(sets) = timeout(STOP_EVERY, &mut load).await {
                    break sets?;
                }
            };
            for &digest in digests {
                sets.entry(digest).or_insert_with(|| Err(TOO_LATE.into()));
            }
            return Ok(sets);
        }
    }

    /// Works on these summaries, and forgets all others. Returns those that are prepared.
    /// Once the list `is_outdated`, it waits for no more of them.
    pub async fn load(
        &self,
        digests: impl IntoIterator<Item = Digest>,
        effort: Effort,
        is_outdated: impl Future<Output = ()>,
    ) -> anyhow::Result<Sets> {
        let mut stock = self.stock.clone().lock_owned().await;
        let missing = stock.keep_only(digests.into_iter().collect());
        let (arrivals, mut arrived) = mpsc::unbounded_channel();
        let fetch = (self.fetcher).fetch(&missing, move |batch| _ = arrivals.send(batch));
        let fetch = async {
            tokio::select! {
                biased;
                fetched = fetch => fetched,
                () = self.enough.notified() => Ok(()),
                () = is_outdated => Ok(()),
            }
        };
        // A whole fleet's summaries take seconds to fetch, and as long to prepare.
        let prepare = async {
            let mut batches = Vec::new();
            while arrived.recv_many(&mut batches, usize::MAX).await > 0 {
                stock.fetched.extend(batches.drain(..).flatten());
                if !arrived.is_closed() {
                    stock = self.prepare(stock, effort.min(Effort::FullTeams)).await?;
                }
            }
            Ok(self.prepare(stock, effort).await?.prepared.clone())
        };
        let (fetched, prepared) = tokio::join!(fetch, prepare);
        fetched?;
        prepared
    }

    async fn prepare(&self, mut stock: Held, effort: Effort) -> anyhow::Result<Held> {
        let (sender, done) = oneshot::channel();
        self.pool.spawn(move || {
            stock.prepare(effort);
            _ = sender.send(stock);
        });
        Ok(done.await?)
    }

    /// Makes the registry's own check of each part. A summary that fails it is unusable from then on.
    pub async fn reject_misfits(&self, parts: &[Part]) -> Result<(), Error> {
        for part in parts {
            let Some(digest) = digest(part.basis) else {
                continue;
            };
            let payload = self.fetcher.client.fetch(&[digest]).await?.remove(0);
            if let Err(refusal) = check_setpoints(part, &payload) {
                let mut stock = self.stock.lock().await;
                stock.prepared.insert(digest, Err(refusal.detail));
            }
        }
        Ok(())
    }
}

/// Prepares summaries that are at hand.
pub fn prepare(payloads: Vec<(Digest, Bytes)>) -> Sets {
    let mut stock = Stock::default();
    stock.fetched.extend(
        payloads
            .into_iter()
            .map(|(digest, bytes)| (digest, Ok(bytes))),
    );
    stock.prepare(Effort::All);
    stock.prepared
}

impl Stock {
    /// Returns those that it lacks.
    fn keep_only(&mut self, mut wanted: HashSet<Digest>) -> Vec<Digest> {
        self.fetched.retain(|digest, _| wanted.remove(digest));
        self.shaped.retain(|digest, _| wanted.remove(digest));
        self.prepared.retain(|digest, _| wanted.remove(digest));
        wanted.into_iter().collect()
    }

    fn prepare(&mut self, effort: Effort) {
        if effort == Effort::Fetch {
            return;
        }
        let shape = |(digest, payload): (Digest, Result<Bytes, String>)| {
            let shape = |payload: Bytes| anyhow::Ok(Shape::new(&Summary::decode(&payload)?)?);
            let shape = payload.and_then(|it| shape(it).map_err(|cause| format!("{cause:#}")));
            (digest, shape)
        };
        for (digest, shape) in self.fetched.par_drain().map(shape).collect::<Vec<_>>() {
            match shape {
                Ok(shape) => drop(self.shaped.insert(digest, shape)),
                Err(cause) => drop(self.prepared.insert(digest, Err(cause))),
            }
        }
        let groups = grouped(self.shaped.drain().collect(), |it| &it.1).into_iter();
        let (now, later): (Vec<_>, Vec<_>) =
            groups.partition(|group| effort == Effort::All || group.len() == TEAM);
        self.shaped.extend(later.into_iter().flatten());
        let sets = now.into_par_iter().flat_map_iter(AreaSet::of_group);
        let sets =
            sets.map(|(digest, set)| (digest, set.map(Arc::new).map_err(|it| it.to_string())));
        self.prepared.par_extend(sets);
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use futures::FutureExt;
    use futures::future::{BoxFuture, ready};
    use protocol::Transport;
    use protocol::calls::{Fetch, Message, Payloads};

    use super::*;

    /// Never answers a call for anything else.
    struct Holder(Bytes);

    impl Transport for Holder {
        fn call(&self, _: &str, _: &str, body: Bytes) -> BoxFuture<'_, Result<Bytes, Error>> {
            let payloads = vec![self.0.clone()];
            match Fetch::decode(body).is_ok_and(|it| it.digests == [Digest::of(&self.0)]) {
                true => ready(Ok(Payloads {
                    payloads,
                    bases: Vec::new(),
                }
                .encode()))
                .boxed(),
                false => pending().boxed(),
            }
        }
    }

    #[tokio::test]
    async fn a_late_load_does_with_what_has_come_though_another_holds_the_stock() {
        let start = "2027-06-01T18:00:00Z".parse().unwrap();
        let payload = Bytes::from(synthetic::summaries::stand_in("a", 20.0, start, 4, 1).encode());
        let digests = [Digest::of(&payload), Digest::of(b"slow")];
        let client = Client::new(Arc::new(Holder(payload)), vec!["1".into()], None, 1);
        let cache = Cache::new(client, 1).unwrap();
        cache
            .load([digests[0]], Effort::Fetch, pending())
            .await
            .unwrap();
        let mut patient = Box::pin(cache.load_by(&digests, pending(), || false));
        assert!(futures::poll!(&mut patient).is_pending());
        let sets = tokio::select! {
            _ = patient => panic!("it had time left"),
            sets = cache.load_by(&digests, ready(()), || false) => sets.unwrap(),
        };
        assert!(sets[&digests[0]].is_ok());
        assert_eq!(sets[&digests[1]].as_ref().err().unwrap(), TOO_LATE);
        assert!(!cache.stock.lock().await.prepared.contains_key(&digests[1]));
    }

    #[tokio::test]
    async fn a_solve_that_is_given_up_lets_go_of_the_stock() {
        let client = Client::new(Arc::new(Holder(Bytes::new())), vec!["1".into()], None, 1);
        let (cache, slow) = (Cache::new(client, 1).unwrap(), [Digest::of(b"slow")]);
        let load = timeout(
            Duration::from_mins(1),
            cache.load_by(&slow, pending(), || true),
        );
        assert!(load.await.unwrap().is_err());
    }

    #[test]
    fn summaries_wait_for_a_full_team_until_all_are_wanted() {
        let (start, mut stock) = ("2027-06-01T18:00:00Z".parse().unwrap(), Stock::default());
        for index in 0..TEAM + 2 {
            let summary = synthetic::summaries::stand_in(&format!("a{index}"), 20.0, start, 4, 1);
            let payload = Bytes::from(summary.encode());
            stock.fetched.insert(Digest::of(&payload), Ok(payload));
        }
        let wanted: HashSet<_> = stock.fetched.keys().copied().collect();
        let stages = [
            (Effort::Fetch, 0),
            (Effort::FullTeams, TEAM),
            (Effort::All, TEAM + 2),
        ];
        for (effort, prepared) in stages {
            stock.prepare(effort);
            assert_eq!(stock.prepared.values().flatten().count(), prepared);
            assert_eq!(stock.keep_only(wanted.clone()), []);
        }
    }
}
