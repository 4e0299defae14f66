//! A copy that the registry doesn't name passes on what it holds, and then lets its machine remove it.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use agent::MeterHistory;
use anyhow::{Context, Result, ensure};
use documents::Holdings;
use planted::Bug;
use pool::Lack;
use station::state::Event;
use tokio::time::sleep;

use super::Pair;
use super::manifest::{Gap, Manifest};
use super::messages::{Origin, Request, Role};
use super::place::Place;
use crate::runner::{StationRunner, lock};

const TRY_EVERY: Duration = Duration::from_secs(2);

/// What the next named copy must have, or else one thing that this one lacks.
pub type Relief = Result<Manifest, Gap>;

impl StationRunner {
    pub(super) async fn leave_when_unnamed(self: &Arc<Self>, pair: &Pair) -> Infallible {
        let Some(place) = &pair.place else {
            return pending().await;
        };
        let mut changes = place.whereabouts.subscribe();
        loop {
            while place.is_named() {
                lock(&pair.stays_for).take();
                _ = changes.changed().await;
            }
            pair.settling_due.notify_one();
            sleep(TRY_EVERY).await;
            match self.leave(pair, place).await {
                Ok(_closed) => return pending().await,
                Err(error) => {
                    tracing::debug!("this copy stays for now: {error:#}");
                    *lock(&pair.stays_for) = error.downcast().ok();
                }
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
        pair.settling_due.notify_one();
        self.pass_on(pair, &[machine]).await.map(drop)
    }

    /// Gives what those machines' copies are then known to have.
    async fn pass_on(
        self: &Arc<Self>,
        pair: &Pair,
        machines: &[&str],
    ) -> Result<(Arc<Holdings>, MeterHistory)> {
        let is_early = self.inlet().has_undecided().await;
        ensure!(!is_early, "a file in its input folder has no marker yet");
        self.share(pair).await?;
        // The others would ask the machine that has its name for what only this one has.
        let is_replaced = pair.place.iter().any(Place::is_replaced);
        ensure!(!is_replaced, "another machine has its name");
        let (holdings, readings) = (self.kept.holdings(), self.meter_log.history());
        let (own, held) = (self.pair.clone().context("it has none")?, holdings.clone());
        let mut legacy = self.blocking(move |it| it.legacy(&own, &held)).await?;
        for machine in machines {
            let relief: Relief = pair.call_at(machine, Request::Relieve(legacy)).await?;
            legacy = relief.map_err(|gap| {
                let lack = gap.as_lack();
                let text = match gap {
                    Gap::Proof(name) => format!(
                        "the registry has yet to say whether a schedule named the proof {name}"
                    ),
                    _ => format!("the copy at {machine} {}", lack.text),
                };
                Lack { text, ..lack }
            })?;
        }
        for machine in machines {
            (pair.call_at::<()>(machine, Request::Readings(readings.clone()))).await?;
        }
        Ok((holdings, readings))
    }

    /// Fails unless this copy is named.
    pub(super) async fn relieve(
        self: &Arc<Self>,
        origin: &Origin,
        mut legacy: Manifest,
    ) -> Result<Relief> {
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
            Ok((is_active, homes.number))
        };
        let (is_active, homes) = check_unwanted()?;
        if let Some(points) = legacy.points.clone().filter(|_| is_active) {
            self.post.send(Event::OthersPoints(points));
        }
        let theirs = legacy.clone();
        let read = move |it: &Self| anyhow::Ok((it.gaps_in(&theirs)?, it.pruned()?));
        let (gaps, stored) = self.blocking(read).await?;
        if gaps.iter().any(|it| matches!(it, Gap::Archived(_)))
            && is_active
            && let Ok(_names) = pair.names.try_lock()
        {
            for proof in self.compare_archives(pair, leaver).await? {
                self.collect(pair, leaver, proof).await?;
                pair.collected.notify_one();
                pair.archive.send_replace(());
            }
        }
        if let Some(gap) = gaps.into_iter().next() {
            return Ok(Err(gap));
        }
        (self.mend_from(pair, (leaver, homes), &legacy.archive)).await?;
        let holdings = self.kept.holdings();
        ensure!(holdings.has_begun(), "it has yet to be filled");
        check_unwanted()?;
        // That one may never get a document that has been replaced, or a proof that is in the store.
        let spent = (legacy.documents).extract_if(.., |id, _| holdings.is_retired(id));
        let spent = Vec::from_iter(spent.map(|it| it.0.name.file));
        let successors = spent.iter().flat_map(|it| holdings.of(it));
        (legacy.documents).extend(successors.map(|it| (it.id.clone(), false)));
        legacy.archive = &legacy.archive - &stored;
        Ok(Ok(legacy))
    }
}
