//! A copy that has been displaced may have the only proof of a summary that was scheduled meanwhile. So a
//! waiting copy archives too, and the active one then takes what its own archive lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use agent::Site;
use anyhow::{Context, Result};
use proofs::store::{Store, parse_name};
use protocol::{Client, Error};
use summary::{Basis, Digest};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::messages::Request;
use super::{Pair, Role};
use crate::runner::{StationRunner, lock};

/// An old schedule may be in a store that is down.
const PATIENCE: Duration = Duration::from_secs(15);
const TRY_AGAIN: Duration = Duration::from_secs(2);

/// Whether a schedule has named each proof's summary. One that a schedule may yet name is left out.
type Fates = BTreeMap<String, bool>;

fn names(basis: &Basis, summary: Digest) -> bool {
    matches!(basis, Basis::Summary { digest, .. } if *digest == summary)
}

impl StationRunner {
    pub(in crate::runner) async fn keep_proofs_settled(
        self: &Arc<Self>,
        client: &Client,
    ) -> Infallible {
        (self.pair.iter()).for_each(|it| _ = it.client.set(client.clone()));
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
        let fates = match pair.is_refused() {
            true => pair.call(Request::Fates(open.clone())).await?,
            false => self.fates(client, open.clone()).await?,
        };
        let (store, mut outcome) = (
            Store::new(self.around.disk.clone()),
            Ok(fates.len() == open.len()),
        );
        for (name, is_named) in fates.into_iter().filter(|it| open.contains(&it.0)) {
            let (cycle, summary) = parse_name(&name).expect("it is a proof's");
            let archive = async {
                if is_named && let Some(proof) = store.read_proof(cycle, summary).await? {
                    self.archive(cycle, proof.clone()).await?;
                    let name = proofs::archive::name_of(cycle);
                    (self.blocking(move |it| it.check_archived(&name, &proof))).await?;
                }
                anyhow::Ok(())
            };
            match archive.await {
                Ok(()) => _ = lock(&pair.settled).insert(name),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    pub(super) async fn tell_fates(&self, pair: &Pair, proofs: BTreeSet<String>) -> Result<Fates> {
        let client = pair.client.get().context("it has just started")?;
        timeout(PATIENCE, self.fates(client, proofs)).await?
    }

    async fn fates(&self, client: &Client, proofs: BTreeSet<String>) -> Result<Fates> {
        let (view, mut fates) = (client.view(&self.area).await?, Fates::new());
        let deadline = Instant::now() + PATIENCE / 2;
        // The latest first, since an old schedule may be out of reach.
        for name in proofs.into_iter().rev() {
            let (cycle, summary) = parse_name(&name).context("it is no proof's name")?;
            if cycle < view.cycle.number {
                match timeout_at(deadline, client.receive(&self.area, cycle)).await {
                    Ok(Ok(delivery)) => {
                        _ = fates.insert(name, names(&delivery.part.basis, summary))
                    }
                    Ok(Err(Error::NotFound(_))) => _ = fates.insert(name, false),
                    Ok(Err(error)) => tracing::debug!(cycle, "its schedule can't be read: {error}"),
                    Err(_) => break,
                }
            } else if view.cycle.closed_at.is_none() && !names(&view.status.basis, summary) {
                fates.insert(name, false);
            }
        }
        Ok(fates)
    }
}
