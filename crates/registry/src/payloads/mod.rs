//! Summaries and schedules, which are content-addressed and stay out of the log.

mod local;
mod repair;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use summary::Digest;
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub use local::{LocalPayloads, PAYLOAD_FOLDER, Purpose, payload_path, read};
pub use repair::Repair;

use crate::peers::{Peers, Request, Response};
use crate::recovery::rule::{ReplicaId, is_majority};

/// How many bytes may still be on their way to slow replicas after a majority has them.
const BACKLOG_BYTES: usize = 64 << 20;
/// How many uploads a replica works on at once. The rest wait their turn.
const UPLOADS: usize = 32;
/// How long one replica is given to supply a payload before the next is asked as well.
const FETCH_PATIENCE: Duration = Duration::from_millis(100);

pub struct Payloads {
    pub local: LocalPayloads,
    me: ReplicaId,
    peers: Arc<Peers>,
    uploads: Semaphore,
    backlog: Arc<Semaphore>,
}

impl Payloads {
    pub fn new(me: ReplicaId, local: LocalPayloads, peers: Arc<Peers>) -> Self {
        Self {
            local,
            me,
            peers,
            uploads: Semaphore::new(UPLOADS),
            backlog: Arc::new(Semaphore::new(BACKLOG_BYTES)),
        }
    }

    /// Sends a payload to every voter, and returns once a majority has synced it.
    pub async fn spread(
        self: &Arc<Self>,
        voters: &[BTreeSet<ReplicaId>],
        bytes: Bytes,
        purpose: Purpose,
    ) -> io::Result<Digest> {
        let _turn = match purpose {
            Purpose::Summary => self.uploads.acquire().await.ok(),
            Purpose::Schedule => None,
        };
        let everyone: BTreeSet<_> = voters.iter().flatten().copied().collect();
        let copy = |id| {
            self.clone()
                .put_on(id, bytes.clone(), purpose)
                .map(move |it| (id, it))
        };
        let mut copies: FuturesUnordered<_> = everyone.into_iter().map(copy).collect();
        let mut holders = BTreeSet::new();
        let mut failures = Vec::new();
        while let Some((id, copied)) = copies.next().await {
            match copied {
                Err(error) => failures.push(format!("replica {id}: {error}")),
                Ok(digest) => {
                    holders.insert(id);
                    if is_majority(voters, |id| holders.contains(&id)) {
                        self.finish_later(copies.count(), bytes.len());
                        return Ok(digest);
                    }
                }
            }
        }
        let failures = failures.join("; ");
        Err(io::Error::other(format!(
            "no majority saved the payload ({failures})"
        )))
    }

    /// Lets the remaining copies go on if there is room. If not, repair makes them later.
    fn finish_later(&self, copies: impl Future<Output = usize> + Send + 'static, bytes: usize) {
        if let Ok(room) = self.backlog.clone().try_acquire_many_owned(bytes as u32) {
            tokio::spawn(copies.map(|_| drop(room)));
        }
    }

    async fn put_on(
        self: Arc<Self>,
        id: ReplicaId,
        bytes: Bytes,
        purpose: Purpose,
    ) -> io::Result<Digest> {
        if id == self.me {
            return self.local.put(bytes, purpose).await;
        }
        match self.peers.call(id, Request::Store(purpose, bytes)).await? {
            Response::Stored(digest) => Ok(digest),
            other => Err(other.unexpected()),
        }
    }

    /// A payload's bytes. One that is missing or damaged here is fetched, and saved again.
    pub async fn get(&self, digest: Digest) -> io::Result<Bytes> {
        if let Ok(Some(bytes)) = self.local.get(digest).await {
            return Ok(bytes);
        }
        let bytes = self.fetch(digest).await?;
        if let Err(error) = self.local.put(bytes.clone(), Purpose::Summary).await {
            tracing::warn!(%digest, %error, "a fetched payload could not be saved");
        }
        Ok(bytes)
    }

    /// Asks the other replicas in turn, starting from one that depends on the payload.
    async fn fetch(&self, digest: Digest) -> io::Result<Bytes> {
        let mut others = self.peers.others();
        let first = usize::from(digest.0[0]) % others.len().max(1);
        others.rotate_left(first);
        others.sort_by_key(|&id| !self.peers.is_in_touch(id));
        let mut others = others.into_iter();
        let mut calls = FuturesUnordered::new();
        loop {
            calls.extend(
                others
                    .next()
                    .map(|id| self.peers.call(id, Request::Fetch(digest))),
            );
            match timeout(FETCH_PATIENCE, calls.next()).await {
                Ok(Some(Ok(Response::Payload(Some(bytes))))) if Digest::of(&bytes) == digest => {
                    return Ok(bytes);
                }
                Ok(None) => {
                    let message = format!("no replica within reach has payload {digest}");
                    return Err(io::Error::new(io::ErrorKind::NotFound, message));
                }
                _ => {}
            }
        }
    }
}
