//! Brings a replica's log up to date when no leader can.
//!
//! After some cuts, the only replica in touch with a majority has a worse log than they do. They
//! won't vote for it, and none of them can win. So it copies the best of their logs, as a start does.

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::time::sleep;

use crate::consensus::{Node, PROBE_EVERY};
use crate::payloads::Fetcher;
use crate::peers::Peers;
use crate::recovery::CopyLog;
use crate::rule::ReplicaId;

/// How often it must find itself stranded with the same log, which takes far longer than a replica
/// that can win waits to stand. Not in a row, since a leader with no majority is heard now and then.
const LOOKS: u32 = 4;

/// Runs for ever.
pub async fn catch_up_when_stranded(node: Arc<Node>, peers: Arc<Peers>, fetcher: Arc<Fetcher>) {
    let (mut last, mut looks) = (None, 0);
    loop {
        sleep(PROBE_EVERY).await;
        let Some(source) = node.stranded_behind() else {
            continue;
        };
        if node.log.last() != last {
            (last, looks) = (node.log.last(), 0);
        }
        looks += 1;
        if looks % LOOKS == 0 {
            match copy(&node, &peers, &fetcher, source).await {
                Ok(()) => tracing::info!(source, "copied a log, since no leader can be elected"),
                Err(error) => tracing::warn!(source, "can't copy a better log: {error:#}"),
            }
        }
    }
}

async fn copy(node: &Node, peers: &Peers, fetcher: &Fetcher, source: ReplicaId) -> Result<()> {
    let call = CopyLog::of(peers, source).await?;
    let image = peers.call_under(peers.fingerprint(), source, call).await?;
    if image.snapshot.is_some() {
        let held = image.replay()?.held()?;
        let fetched = fetcher.fetch_archive(&held, &image.voters()).await;
        fetched.context("part of the archive is out of reach")?;
    }
    node.take_log(image).await
}
