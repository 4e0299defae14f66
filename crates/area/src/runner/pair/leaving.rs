//! A copy that the registry doesn't name passes on what it holds, and then lets its machine remove it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use documents::Id;
use planted::Bug;
use proofs::archive;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::sleep;

use super::messages::{Origin, Request, Role};
use super::place::Place;
use super::{Pair, first};
use crate::runner::StationRunner;

const TRY_EVERY: Duration = Duration::from_secs(2);

/// What a leaving copy holds, besides its meter's readings.
#[derive(Clone, Serialize, Deserialize)]
pub struct Legacy {
    documents: Vec<Id>,
    proofs: BTreeSet<Digest>,
}

impl StationRunner {
    pub(super) async fn leave_when_unnamed(self: &Arc<Self>, pair: &Pair) -> Infallible {
        let Some(place) = &pair.place else {
            return pending().await;
        };
        let mut changes = place.whereabouts.subscribe();
        loop {
            while place.is_named() {
                _ = changes.changed().await;
            }
            sleep(TRY_EVERY).await;
            match self.leave(pair, place).await {
                Ok(_closed) => return pending().await,
                Err(error) => tracing::debug!("this copy stays for now: {error:#}"),
            }
        }
    }

    async fn leave(self: &Arc<Self>, pair: &Pair, place: &Place) -> Result<documents::Closed> {
        let (before, updates) = (place.now(), pair.updates_taken.load(SeqCst));
        let homes = before.homes.as_ref().context("it has no homes")?;
        ensure!(!place.is_named() && !before.is_recovering, "it may claim");
        ensure!(homes.standby.is_some(), "the area has no standby");
        if Bug::LeavesUnasked.is_planted() {
            place.change(|it| it.has_left = true);
        }
        let machines = Vec::from_iter(homes.machines());
        let (holdings, readings) = self.pass_on(pair, &machines).await?;
        // Nothing is awaited between these checks and their outcome.
        let closed = self.kept.close().await;
        pair.check_waiting()?;
        let is_same = self.kept.holdings() == holdings
            && self.meter_log.history().has_same_rows(&readings)
            && (place.now(), pair.updates_taken.load(SeqCst)) == (before, updates);
        ensure!(is_same, "it has been given more meanwhile");
        place.change(|it| it.has_left = true);
        Ok(closed)
    }

    /// Fails until that machine's copy has all that this standby holds. This one stays.
    pub(crate) async fn pass_all_to(self: &Arc<Self>, machine: &str) -> Result<()> {
        let pair = self.pooled()?.0;
        pair.check_waiting()?;
        self.pass_on(pair, &[machine]).await.map(drop)
    }

    /// Gives what those machines' copies are then known to have.
    async fn pass_on(
        self: &Arc<Self>,
        pair: &Pair,
        machines: &[&str],
    ) -> Result<(Arc<documents::Holdings>, agent::MeterHistory)> {
        self.share(pair).await?;
        let (holdings, readings) = (self.kept.holdings(), self.meter_log.history());
        let ids = holdings.documents().map(|it| it.id.clone());
        let mut legacy = Legacy {
            // The named copies' first files stand, whatever this one began with.
            documents: ids.filter(|it| !first::is_first(it)).collect(),
            proofs: self.blocking(StationRunner::archived).await?,
        };
        for machine in machines {
            legacy = pair.call_at(machine, Request::Relieve(legacy)).await?;
        }
        for machine in machines {
            (pair.call_at::<()>(machine, Request::Readings(readings.clone()))).await?;
        }
        Ok((holdings, readings))
    }

    /// It blocks.
    fn archived(&self) -> Result<BTreeSet<Digest>> {
        let Some(folder) = &self.config.archive else {
            return Ok(BTreeSet::new());
        };
        Ok(self.catalogue(folder)?.into_values().collect())
    }

    /// Fails unless this copy is named and has all of that. Gives what the other named copy must have.
    pub(super) async fn relieve(
        self: &Arc<Self>,
        origin: &Origin,
        legacy: Legacy,
    ) -> Result<Legacy> {
        let (pair, place) = self.pooled()?;
        let leaver = origin.machine.as_deref().context("it is in no pool")?;
        let check_unwanted = || {
            let own = place.now();
            let homes = own.homes.as_ref().context("it has no homes")?;
            let is_active = matches!(*pair.role.borrow(), Role::Active { .. });
            // A copy that has restarted can't know which note its last process had on the way.
            let is_sure = own.is_settled() && is_active == (homes.active == place.machine);
            let is_joining = own.joining.iter().any(|it| it.0 == leaver);
            ensure!(
                is_sure && own.homes == origin.homes && place.is_named() && !is_joining,
                "the area's machines are changing"
            );
            Ok(is_active)
        };
        let is_active = check_unwanted()?;
        let read = |station: &Self| {
            let pruned = station.config.archive.as_deref().map(archive::pruned);
            anyhow::Ok((station.archived()?, pruned.transpose()?.unwrap_or_default()))
        };
        let (own, stored) = self.blocking(read).await?;
        let has_proofs = (legacy.proofs.iter()).all(|it| own.contains(it) || stored.contains(it));
        if !has_proofs
            && is_active
            && let Ok(_names) = pair.names.try_lock()
        {
            for proof in self.compare_archives(pair, leaver).await? {
                self.collect(pair, leaver, proof).await?;
                pair.collected.notify_one();
                pair.archive.send_replace(());
            }
        }
        ensure!(has_proofs, "its archive lacks some proofs");
        let holdings = self.kept.holdings();
        let has_documents = legacy.documents.iter().all(|it| holdings.knows(it));
        ensure!(holdings.has_begun() && has_documents, "it lacks a document");
        check_unwanted()?;
        // That one may never get a document that has been replaced, or a proof that is in the store.
        let (spent, mut documents): (Vec<_>, _) =
            (legacy.documents.into_iter()).partition(|it| holdings.is_retired(it));
        let successors = spent.iter().flat_map(|it| holdings.of(&it.name.file));
        documents.extend(successors.map(|it| it.id.clone()));
        let proofs = &legacy.proofs - &stored;
        Ok(Legacy { documents, proofs })
    }
}
