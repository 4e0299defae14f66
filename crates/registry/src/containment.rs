//! Checks a schedule's setpoints against every facet and link of the summaries that it names.
//!
//! This stands between the gate and the schedule, and decodes the whole fleet's summaries. Every
//! replica has them and is idle just then, so each takes a share.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{pending, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::{Refusal, Target, check_setpoints};
use planted::Bug;
use protocol::Error;
use serde::{Deserialize, Serialize};
use summary::{Basis, Part};
use tokio::time::sleep;

use crate::consensus::Node;
use crate::payloads::Fetcher;
use crate::peers::{Peers, call};
use crate::rule::ReplicaId;

/// Enough that the threads never wait for a read to come back.
const CHECKS_AT_ONCE: usize = 32;
/// How long after its own share a replica starts on those that are still unanswered.
const PATIENCE: Duration = Duration::from_millis(50);

/// What some parts ask of their areas, if they lie in their sets.
pub type Finding = Result<Vec<Target>, Refusal>;

/// Asks a replica to check its share.
#[derive(Serialize, Deserialize)]
pub struct Check(pub Vec<Part>);
call!(Check -> Finding, Bulk, 10);

pub struct Containment {
    node: Arc<Node>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
}

impl Containment {
    pub fn new(node: Arc<Node>, peers: Arc<Peers>, fetcher: Arc<Fetcher>) -> Self {
        Self {
            node,
            peers,
            fetcher,
        }
    }

    pub async fn check_every_set(&self, parts: &[Part]) -> Result<Vec<Target>, Error> {
        if Bug::SetsUnchecked.is_planted() {
            return Ok(parts.iter().map(|it| Target::of(it, None)).collect());
        }
        let mut helpers: Vec<_> = self.node.membership()?.voter_ids().collect();
        helpers.retain(|&id| id != self.node.id && self.peers.is_in_touch(id));
        let mut shares = parts.chunks(parts.len().div_ceil(helpers.len() + 1).max(1));
        let here = async |share: &[Part]| Ok::<_, Error>(self.check_share(share.to_vec()).await??);
        let own = here(shares.next().unwrap_or_default()).shared();
        let others = shares.zip(helpers).map(|(share, helper)| {
            let own = own.clone();
            async move {
                let late = own.then(|_| sleep(PATIENCE)).then(|()| here(share));
                tokio::select! {
                    biased;
                    finding = self.delegate(helper, share) => Ok(finding?),
                    checked = late => checked,
                }
            }
        });
        let (others, own) = futures::try_join!(try_join_all(others), own.clone())?;
        Ok([own, others.concat()].concat())
    }

    /// Fails only if a summary can't be had.
    pub async fn check_share(&self, parts: Vec<Part>) -> Result<Finding, Error> {
        let checks = stream::iter(parts).map(|part| {
            let fetcher = self.fetcher.clone();
            tokio::spawn(async move {
                let Basis::Summary { digest, .. } = part.basis else {
                    return Ok(Target::of(&part, None));
                };
                Ok(check_setpoints(&part, &fetcher.look_up(digest).await?)?)
            })
        });
        let checked = checks
            .buffered(CHECKS_AT_ONCE)
            .map(|task| task.unwrap_or_else(|error| Err(Error::Unavailable(error.to_string()))));
        match checked.try_collect().await {
            Err(Error::Refused(refusal)) => Ok(Err(refusal)),
            checked => checked.map(Ok),
        }
    }

    /// Never returns if the other replica fails.
    async fn delegate(&self, to: ReplicaId, share: &[Part]) -> Finding {
        match self.peers.call(to, Check(share.to_vec())).await {
            Ok(finding) => finding,
            _ => pending().await,
        }
    }
}
