//! A copy that has been displaced may have the only proof of a summary that was scheduled meanwhile. So a
//! waiting copy archives too, and the active one then takes what its own archive lacks.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use agent::Site;
use anyhow::Result;
use proofs::store::{Store, parse_name};
use protocol::{Client, Error};
use summary::{Basis, Digest};
use tokio::time::{sleep, timeout};

use super::{Pair, Role};
use crate::runner::{StationRunner, lock};

/// An old schedule may be in a store that is down.
const PATIENCE: Duration = Duration::from_secs(15);
const TRY_AGAIN: Duration = Duration::from_secs(2);

fn names(basis: &Basis, summary: Digest) -> bool {
    matches!(basis, Basis::Summary { digest, .. } if *digest == summary)
}

impl StationRunner {
    pub(in crate::runner) async fn keep_proofs_settled(
        self: &Arc<Self>,
        client: &Client,
    ) -> Infallible {
        let (Some(pair), Some(_)) = (&self.pair, &self.config.archive) else {
            return pending().await;
        };
        let mut roles = pair.role.subscribe();
        loop {
            _ = roles
                .wait_for(|it| matches!(it, Role::Waiting { .. }))
                .await;
            tokio::select! {
                biased;
                _ = roles.wait_for(|it| matches!(it, Role::Active { .. })) => {}
                never = self.settle_while_waiting(pair, client) => return never,
            }
            lock(&pair.settled).clear();
        }
    }

    async fn settle_while_waiting(self: &Arc<Self>, pair: &Pair, client: &Client) -> Infallible {
        // The active copy archives those that it has sent, unless this one is to go.
        let mut is_for_all = false;
        loop {
            let settled = timeout(PATIENCE, self.settle(pair, client, is_for_all)).await;
            if let Ok(Err(error)) = &settled {
                tracing::debug!("some proofs have yet to be archived: {error:#}");
            }
            let pause = async {
                match settled {
                    Ok(Ok(true)) => pending().await,
                    _ => sleep(TRY_AGAIN).await,
                }
            };
            is_for_all = tokio::select! {
                biased;
                () = pair.settling_due.notified() => true,
                () = pause => false,
            };
        }
    }

    /// Returns whether none is left.
    async fn settle(
        self: &Arc<Self>,
        pair: &Pair,
        client: &Client,
        is_for_all: bool,
    ) -> Result<bool> {
        let mut open = self.blocking(StationRunner::saved_proofs).await?;
        open.retain(|it| !lock(&pair.settled).contains(it));
        open.retain(|it| is_for_all || !lock(&pair.stock).was_sent(it));
        if open.is_empty() {
            return Ok(true);
        }
        let (view, mut outcome) = (client.view(&self.area).await?, Ok(true));
        // The latest first, since an old schedule may be out of reach.
        for name in open.into_iter().rev() {
            let (cycle, summary) = parse_name(&name).expect("it is a proof's");
            if cycle < view.cycle.number {
                if let Err(error) = self.archive_if_named(client, cycle, summary).await {
                    outcome = Err(error);
                    continue;
                }
            } else if view.cycle.closed_at.is_some() || names(&view.status.basis, summary) {
                outcome = outcome.and(Ok(false));
                continue;
            }
            lock(&pair.settled).insert(name);
        }
        outcome
    }

    async fn archive_if_named(
        self: &Arc<Self>,
        client: &Client,
        cycle: u64,
        summary: Digest,
    ) -> Result<()> {
        let is_named = match client.receive(&self.area, cycle).await {
            Err(Error::NotFound(_)) => false,
            delivery => names(&delivery?.part.basis, summary),
        };
        let store = Store(self.around.disk.clone());
        if is_named && let Some(proof) = store.read_proof(cycle, summary).await? {
            self.archive(cycle, proof).await?;
        }
        Ok(())
    }
}
