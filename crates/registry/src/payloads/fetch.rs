//! Finds a payload on this disk or another's, or else decides whether it can still turn up.
//!
//! An acknowledged payload was synced by a majority, and a replica that loses its copy fetches it
//! again before it runs. So if a running majority never had a payload, it was never acknowledged.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::{sleep, timeout};

use super::{Payloads, Purpose};
use crate::peers::{Request, Response};
use crate::recovery::rule::are_enough;

/// How long one replica is given to supply a payload before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(100);

/// What one replica has of a payload.
#[derive(Serialize, Deserialize)]
pub enum Holding {
    Intact(Bytes),
    Damaged,
    /// It has no file, but it is still recovering, so it may have had one.
    NotYet,
    Nothing,
}

#[derive(Debug, thiserror::Error)]
pub enum Missing {
    #[error("no replica within reach has payload {0}")]
    ForNow(Digest),
    #[error("the registry holds no payload {0}")]
    ForGood(Digest),
}

impl From<Missing> for io::Error {
    fn from(missing: Missing) -> Self {
        Self::other(missing)
    }
}

impl Payloads {
    /// The bytes of a payload that the log names. If they had to be fetched, they are saved here.
    pub async fn get(&self, digest: Digest) -> Result<Bytes, Missing> {
        self.find(digest, |_| true).await
    }

    /// The bytes of any payload. It may be an unused upload, so a copy is only repaired, not made.
    ///
    /// A gate may be waiting, so if this disk is slow the other replicas are asked as well.
    pub async fn look_up(&self, digest: Digest) -> Result<Bytes, Missing> {
        let elsewhere = sleep(PATIENCE).then(|()| self.fetch(digest, &Holding::NotYet));
        tokio::select! {
            biased;
            found = self.find(digest, |own| matches!(own, Holding::Damaged)) => found,
            Ok(bytes) = elsewhere => Ok(bytes),
        }
    }

    pub async fn holding(&self, digest: Digest) -> Holding {
        // Read first, since recovery may end while the disk is being searched.
        let recovered = self.recovered.load(Relaxed);
        match self.local.get(digest).await {
            Ok(Some(bytes)) => Holding::Intact(bytes),
            _ => match self.local.absent(vec![digest]).await.as_deref() {
                Ok([_]) if recovered => Holding::Nothing,
                Ok([_]) => Holding::NotYet,
                _ => Holding::Damaged,
            },
        }
    }

    async fn find(&self, digest: Digest, saves: fn(&Holding) -> bool) -> Result<Bytes, Missing> {
        let own = match self.holding(digest).await {
            Holding::Intact(bytes) => return Ok(bytes),
            own => own,
        };
        let bytes = self.fetch(digest, &own).await?;
        if saves(&own)
            && let Err(error) = self.local.put(bytes.clone(), Purpose::Summary).await
        {
            tracing::warn!(%digest, %error, "a fetched payload could not be saved");
        }
        Ok(bytes)
    }

    /// Asks the other replicas in turn, starting from one that depends on the payload.
    pub(super) async fn fetch(&self, digest: Digest, own: &Holding) -> Result<Bytes, Missing> {
        let mut others = self.peers.others();
        let first = usize::from(digest.0[0]) % others.len().max(1);
        others.rotate_left(first);
        others.sort_by_key(|&id| !self.peers.is_in_touch(id));
        let ask = async |id| (id, self.peers.call(id, Request::Fetch(digest)).await);
        let mut others = others.into_iter().map(ask);
        let mut calls = FuturesUnordered::new();
        let mut never_had = BTreeMap::from([(self.me, matches!(own, Holding::Nothing))]);
        loop {
            calls.extend(others.next());
            match timeout(PATIENCE, calls.next()).await {
                Ok(Some((id, Ok(Response::Payload(holding))))) => match holding {
                    Holding::Intact(bytes) if Digest::of(&bytes) == digest => return Ok(bytes),
                    _ => _ = never_had.insert(id, matches!(holding, Holding::Nothing)),
                },
                Ok(None) => break,
                _ => {}
            }
        }
        match are_enough(&self.log.voters(), |id| never_had.get(&id).copied()) {
            true => Err(Missing::ForGood(digest)),
            false => Err(Missing::ForNow(digest)),
        }
    }
}
