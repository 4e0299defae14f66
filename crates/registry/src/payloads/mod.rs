//! Summaries and schedules, which are content-addressed and stay out of the log.

mod local;
mod repair;
mod spread;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use summary::Digest;
use tokio::time::timeout;

pub use local::{LocalPayloads, PAYLOAD_FOLDER, Purpose, payload_path, read};
pub use repair::Repair;

use crate::peers::{Peers, Request, Response};
use crate::recovery::rule::ReplicaId;
use spread::Traffic;

/// How long one replica is given to supply a payload before the next is asked as well.
const FETCH_PATIENCE: Duration = Duration::from_millis(100);

pub struct Payloads {
    pub local: LocalPayloads,
    me: ReplicaId,
    peers: Arc<Peers>,
    traffic: Traffic,
}

impl Payloads {
    pub fn new(
        me: ReplicaId,
        local: LocalPayloads,
        peers: Arc<Peers>,
        spreading_bytes: usize,
    ) -> Self {
        Self {
            local,
            me,
            peers,
            traffic: Traffic::new(spreading_bytes),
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
