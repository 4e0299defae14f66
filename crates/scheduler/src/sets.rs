//! Fetches summaries and prepares them for the optimiser, mostly before the gate closes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use optimiser::{AreaSet, Shape, grouped};
use protocol::calls::MAX_FETCH;
use protocol::{Client, Error};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use summary::{Digest, Summary};
use tokio::sync::{Mutex, oneshot};

const FETCHES_AT_ONCE: usize = 24;

/// Each summary's set, or why it can't be used.
pub type Sets = HashMap<Digest, Result<Arc<AreaSet>, String>>;

#[derive(Clone)]
pub struct Cache {
    client: Client,
    /// Held through a whole load, so that no summary is prepared twice.
    sets: Arc<Mutex<Sets>>,
    pool: Arc<ThreadPool>,
}

impl Cache {
    pub fn new(client: Client, threads: usize) -> anyhow::Result<Self> {
        Ok(Self {
            client,
            sets: Arc::default(),
            pool: Arc::new(ThreadPoolBuilder::new().num_threads(threads).build()?),
        })
    }

    /// Prepares these summaries, and forgets all others.
    pub async fn load(&self, digests: impl IntoIterator<Item = Digest>) -> anyhow::Result<Sets> {
        let digests: HashSet<_> = digests.into_iter().collect();
        let mut sets = self.sets.lock().await;
        sets.retain(|digest, _| digests.contains(digest));
        let missing: Vec<_> = digests
            .into_iter()
            .filter(|it| !sets.contains_key(it))
            .collect();
        let batches: Vec<_> = missing
            .chunks(MAX_FETCH)
            .map(|it| self.shapes(it))
            .collect();
        let found = stream::iter(batches).buffer_unordered(FETCHES_AT_ONCE);
        let mut shapes = Vec::new();
        for (digest, shape) in found.try_concat().await? {
            match shape {
                Ok(shape) => shapes.push((digest, shape)),
                Err(cause) => drop(sets.insert(digest, Err(format!("{cause:#}")))),
            }
        }
        let prepare = || {
            let groups = grouped(shapes, |it| &it.1).into_par_iter();
            groups.flat_map_iter(AreaSet::of_group).collect::<Vec<_>>()
        };
        for (digest, set) in self.compute(prepare).await? {
            sets.insert(digest, set.map(Arc::new).map_err(|cause| cause.to_string()));
        }
        Ok(sets.clone())
    }

    async fn shapes(
        &self,
        batch: &[Digest],
    ) -> anyhow::Result<Vec<(Digest, anyhow::Result<Shape>)>> {
        let payloads = match self.client.fetch(batch).await {
            Err(Error::NotFound(_)) => {
                // One lost payload must not take the others with it.
                let each = batch.chunks(1).map(|digest| self.client.fetch(digest));
                let each = join_all(each).await.into_iter();
                each.map(|fetched| fetched.map(|mut one| one.remove(0)))
                    .collect()
            }
            fetched => fetched?.into_iter().map(Ok).collect::<Vec<_>>(),
        };
        let digests = batch.to_vec();
        self.compute(move || {
            let payloads = payloads.into_par_iter();
            let shapes = payloads.map(|payload| Ok(Shape::new(&Summary::decode(&payload?)?)?));
            digests.into_par_iter().zip(shapes).collect()
        })
        .await
    }

    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (sender, done) = oneshot::channel();
        self.pool.spawn(move || drop(sender.send(work())));
        Ok(done.await?)
    }
}
