//! Fetches summaries and prepares them for the optimiser, mostly before the gate closes.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use optimiser::AreaSet;
use protocol::calls::MAX_FETCH;
use protocol::{Client, Error};
use rayon::{ThreadPool, ThreadPoolBuilder};
use summary::{Digest, Summary};
use tokio::sync::oneshot;

const BATCHES_AT_ONCE: usize = 24;

/// Each summary's set, or why it can't be used.
pub type Sets = HashMap<Digest, Result<Arc<AreaSet>, String>>;

#[derive(Clone)]
pub struct Cache {
    sets: Arc<Mutex<Sets>>,
    pool: Arc<ThreadPool>,
}

impl Cache {
    pub fn new(threads: usize) -> anyhow::Result<Self> {
        Ok(Self {
            sets: Arc::default(),
            pool: Arc::new(ThreadPoolBuilder::new().num_threads(threads).build()?),
        })
    }

    /// Prepares these summaries, and forgets all others. If it is dropped, the work done is kept.
    pub async fn load(&self, client: &Client, digests: HashSet<Digest>) -> anyhow::Result<Sets> {
        let missing: Vec<Digest> = {
            let mut sets = self.sets();
            sets.retain(|digest, _| digests.contains(digest));
            digests
                .into_iter()
                .filter(|digest| !sets.contains_key(digest))
                .collect()
        };
        let batches: Vec<_> = missing
            .chunks(MAX_FETCH)
            .map(|batch| self.load_batch(client, batch))
            .collect();
        stream::iter(batches)
            .buffer_unordered(BATCHES_AT_ONCE)
            .try_collect::<()>()
            .await?;
        Ok(self.sets().clone())
    }

    async fn load_batch(&self, client: &Client, batch: &[Digest]) -> anyhow::Result<()> {
        let payloads = match client.fetch(batch).await {
            Err(Error::NotFound(_)) => {
                // One lost payload must not take the others with it.
                let each = batch.chunks(1).map(|digest| client.fetch(digest));
                let each = join_all(each).await.into_iter();
                each.map(|fetched| fetched.map(|mut one| one.remove(0)))
                    .collect()
            }
            fetched => fetched?.into_iter().map(Ok).collect::<Vec<_>>(),
        };
        let fetched: Vec<_> = batch.iter().copied().zip(payloads).collect();
        let (cache, (sender, done)) = (self.clone(), oneshot::channel());
        self.pool.spawn(move || {
            let sets = prepare(fetched);
            cache.sets().extend(sets);
            sender.send(()).ok();
        });
        done.await?;
        Ok(())
    }

    fn sets(&self) -> MutexGuard<'_, Sets> {
        self.sets.lock().expect("no holder panics")
    }
}

fn prepare<P: AsRef<[u8]>>(fetched: Vec<(Digest, Result<P, Error>)>) -> Sets {
    let (mut sets, mut digests, mut summaries) = (Sets::new(), Vec::new(), Vec::new());
    let decode = |payload: Result<P, Error>| anyhow::Ok(Summary::decode(payload?.as_ref())?);
    for (digest, payload) in fetched {
        match decode(payload) {
            Ok(summary) => {
                digests.push(digest);
                summaries.push(summary);
            }
            Err(error) => {
                sets.insert(digest, Err(error.to_string()));
            }
        }
    }
    let prepared = AreaSet::prepare(&summaries).into_iter();
    let prepared = prepared.map(|set| set.map(Arc::new).map_err(|cause| cause.to_string()));
    sets.extend(digests.into_iter().zip(prepared));
    sets
}
