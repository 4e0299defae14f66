//! Fetches summaries and prepares them for the optimiser, mostly before the gate closes.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use optimiser::AreaSet;
use protocol::calls::MAX_FETCH;
use protocol::{Client, Error};
use rayon::{ThreadPool, ThreadPoolBuilder};
use summary::{Digest, Summary};
use tokio::sync::oneshot;

const BATCHES_AT_ONCE: usize = 8;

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
        let start = |(&digest, payload): (&Digest, Result<_, Error>)| {
            let (cache, (sender, done)) = (self.clone(), oneshot::channel());
            self.pool.spawn(move || {
                let set = payload.map_err(Into::into).and_then(prepare);
                cache
                    .sets()
                    .insert(digest, set.map_err(|error| error.to_string()));
                sender.send(()).ok();
            });
            done
        };
        try_join_all(batch.iter().zip(payloads).map(start)).await?;
        Ok(())
    }

    fn sets(&self) -> MutexGuard<'_, Sets> {
        self.sets.lock().expect("no holder panics")
    }
}

fn prepare(payload: impl AsRef<[u8]>) -> anyhow::Result<Arc<AreaSet>> {
    Ok(Arc::new(AreaSet::new(&Summary::decode(payload.as_ref())?)?))
}
