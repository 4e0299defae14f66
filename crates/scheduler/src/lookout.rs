//! Follows the fleet while the gate is open. It prepares summaries as they are saved, and begins
//! the solve once what the gate will freeze is unlikely to change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use ledger::{AreaStatus, Cycle, Frozen, FrozenArea, Standing};
use optimiser::TEAM;
use protocol::Client;
use summary::{Basis, FallbackReason, Quality};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::Clock;
use crate::metrics::Metrics;
use crate::sets::Effort;
use crate::solver::{Solver, digest};
use crate::time::Time;

/// Between looks, for each area that is still to come, and at least and at most. Summaries are
/// cheapest to prepare many at a time, but the last few must not wait.
const PAUSE_AN_AREA: Duration = Duration::from_millis(2);
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
/// With a clock, it solves in this last stretch before the gate. Any sooner, areas would still change.
const LAST_STRETCH: SignedDuration = SignedDuration::from_secs(5);

pub struct Lookout {
    pub client: Client,
    pub solver: Arc<Solver>,
    pub clock: Option<Clock>,
    pub time: Time,
    pub metrics: Metrics,
    pub is_active: watch::Receiver<bool>,
}

impl Lookout {
    pub async fn follow(&self) -> anyhow::Result<Infallible> {
        let mut seen = self.client.overview().await?;
        let mut areas = BTreeMap::new();
        let mut is_active = self.is_active.clone();
        loop {
            for status in std::mem::take(&mut seen.areas) {
                match status.standing {
                    Standing::Retired => areas.remove(&status.area),
                    _ => areas.insert(status.area.clone(), frozen(status)),
                };
            }
            let awaited = areas.values().filter(|it| is_awaited(it.basis)).count();
            let stretch = self.last_stretch(&seen.cycle).await;
            let is_open = seen.cycle.closed_at.is_none();
            let is_ripe = match self.clock {
                Some(_) => stretch.is_none(),
                None => awaited == 0 && *is_active.borrow(),
            };
            if is_open {
                let (cycle, areas) = (seen.cycle.clone(), areas.clone());
                let time = is_ripe.then(|| Clock::solve_time(self.clock.as_ref()));
                self.solver.expect(
                    Frozen {
                        cycle,
                        refreezes: 0,
                        areas,
                    },
                    time,
                )?;
            }
            self.metrics.solving_ahead.set((is_open && is_ripe).into());
            // A coarse summary is left until then, because a full one usually replaces it.
            let bases = areas.values().map(|area| area.basis);
            let wanted = bases.filter(|basis| is_ripe || !is_open || !is_awaited(*basis));
            let wanted: Vec<_> = wanted.filter_map(digest).collect();
            let effort = match (is_ripe || !is_open, *is_active.borrow()) {
                // The standby has time to prepare while it waits to hear that the other is gone.
                (false, false) => Effort::Fetch,
                (false, true) if awaited > TEAM => Effort::FullTeams,
                _ => Effort::All,
            };
            let pause = sleep((PAUSE_AN_AREA * awaited as u32).clamp(PAUSES[0], PAUSES[1]));
            tokio::join!(self.solver.cache.load(wanted, effort), pause).0?;
            tokio::select! {
                changes = self.client.watch_changes(seen.revision) => seen = changes?,
                Ok(()) = is_active.changed() => {}
                () = self.time.sleep_until(stretch.unwrap_or(Timestamp::MAX)) => {}
            }
        }
    }

    /// When the last stretch begins, if that is still to come.
    async fn last_stretch(&self, cycle: &Cycle) -> Option<Timestamp> {
        let begins = self.clock.as_ref()?.closes(cycle) - LAST_STRETCH;
        (self.time.now().await < begins).then_some(begins)
    }
}

/// The solve needs no ties.
fn frozen(status: AreaStatus) -> FrozenArea {
    FrozenArea {
        basis: status.basis,
        fallback: status.fallback,
        ties: BTreeMap::new(),
        terms: status.terms,
    }
}

/// Whether the area will probably save a summary before the gate.
fn is_awaited(basis: Basis) -> bool {
    match basis {
        Basis::Summary { quality, .. } => quality == Quality::Coarse,
        Basis::Fallback(reason) => {
            !matches!(reason, FallbackReason::Manual | FallbackReason::Revoked)
        }
    }
}
