//! Follows the fleet while the gate is open. It prepares summaries as they are saved, has the day rehearsed
//! meanwhile, and begins the solve once what the gate will freeze is unlikely to change.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use ledger::{AreaStatus, Cycle, Frozen, FrozenArea, Standing};
use optimiser::TEAM;
use protocol::Client;
use summary::{Basis, Quality};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Clock;
use crate::inputs::InputReader;
use crate::metrics::Metrics;
use crate::rehearsal::{Rehearsals, View};
use crate::sets::Effort;
use crate::solver::{Solver, digest};
use crate::time::Time;

/// Between looks, for each area that is still to come, and at least and at most. Summaries are
/// cheapest to prepare many at a time, but the last few must not wait.
const PAUSE_AN_AREA: Duration = Duration::from_millis(2);
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];
/// A fetch that takes longer gives way to news of the fleet, or a thin link would hide newer summaries.
const SLOW_FETCH: Duration = Duration::from_secs(1);
/// With a clock, it solves in the last stretch before the gate. Any sooner, areas would still change.
/// That is this long, or this multiple of the last solve.
const LAST_STRETCH: (Duration, u32) = (Duration::from_secs(5), 2);
/// A slow day's solve also waits until no summary has come for this long, if any is awaited. Each would stop it,
/// while a rehearsal keeps its work.
const QUIET: Duration = Duration::from_secs(2);
/// A gate is near from so long before it.
const NEAR: Duration = Duration::from_secs(90);

pub struct Lookout {
    pub client: Client,
    pub solver: Arc<Solver>,
    pub clock: Option<Clock>,
    pub time: Time,
    pub metrics: Metrics,
    /// Whether it is active, or a standby with cores of its own.
    pub is_eager: watch::Receiver<bool>,
    /// Tells the gate's solve of late withdrawals.
    pub standing: watch::Sender<Option<Frozen>>,
}

impl Lookout {
    pub async fn follow(&self) -> anyhow::Result<Infallible> {
        let mut seen = self.client.overview().await?;
        let (mut areas, mut to_come) = (BTreeMap::new(), BTreeSet::new());
        let (mut recalled, mut was_due) = (None, false);
        let mut quiet_from = Instant::now();
        let mut is_eager = self.is_eager.clone();
        let mut inputs = self.solver.deliveries.changes();
        loop {
            self.solver.cache.fetcher.note_sizes(&seen.areas);
            for status in std::mem::take(&mut seen.areas) {
                match status.is_awaited() || is_coarse(status.basis) {
                    true => to_come.insert(status.area.clone()),
                    false => to_come.remove(&status.area),
                };
                let basis = status.basis;
                let last = match status.standing {
                    Standing::Retired => areas.remove(&status.area),
                    _ => areas.insert(status.area.clone(), frozen(status)),
                };
                if last.is_none_or(|it| it.basis != basis) {
                    quiet_from = Instant::now() + QUIET;
                }
            }
            self.solver.deliveries.judge_by(InputReader {
                areas: Some(Arc::new(areas.keys().cloned().collect())),
                start: seen.cycle.start,
                periods: seen.cycle.periods as usize,
            });
            let awaited = to_come.len();
            let stretch = self.last_stretch(&seen.cycle).await;
            let is_open = seen.cycle.closed_at.is_none();
            let is_ripe = match self.clock {
                Some(_) => stretch.is_none(),
                None => awaited == 0 && *is_eager.borrow(),
            };
            let frozen = Frozen {
                cycle: seen.cycle.clone(),
                refreezes: 0,
                areas: areas.clone(),
            };
            (self.standing).send_replace((!is_open).then(|| frozen.clone()));
            let shared = self.solver.deliveries.shared();
            let is_slow = shared.inputs().is_ok_and(|it| it.is_slow_to_solve());
            let awaits_quiet = is_ripe && is_slow && awaited > 0 && Instant::now() < quiet_from;
            let may_solve = is_ripe && !awaits_quiet;
            if is_open {
                let time = may_solve.then(|| Clock::solve_time(self.clock.as_ref()));
                self.solver.expect(&frozen, time);
            }
            (self.metrics.solving_ahead)
                .set((is_open && may_solve && shared.inputs().is_ok()).into());
            let now = (seen.cycle.number, shared.version.version);
            if let Ok(inputs) = shared.inputs()
                && recalled.replace(now) != Some(now)
            {
                // The solve asks again, and reports any failure.
                let (recall, cycle) = (self.solver.recall.clone(), seen.cycle.clone());
                tokio::spawn(async move { recall.before(&cycle, &inputs).await.ok() });
            }
            // A coarse summary is left until then, because a full one usually replaces it.
            let bases = areas.values().map(|area| area.basis);
            let wanted = bases.filter(|basis| is_ripe || !is_open || !is_coarse(*basis));
            let wanted: Vec<_> = wanted.filter_map(digest).collect();
            let due = shared.inputs().ok().filter(|it| {
                is_open && *is_eager.borrow() && Rehearsals::is_due(it, areas.len(), awaited)
            });
            // A rehearsal should begin with every summary that has come.
            let was_due = std::mem::replace(&mut was_due, due.is_some());
            let is_first = due.is_some() && !was_due;
            let is_gate_near = self.is_gate_near(&seen.cycle).await;
            let effort = match (may_solve || !is_open, is_ripe || *is_eager.borrow()) {
                // The standby has time to prepare while it waits to hear that the other is gone.
                (false, false) => Effort::Fetch,
                (false, true) if awaited > TEAM && !is_first => Effort::FullTeams,
                _ => Effort::All,
            };
            let pause = sleep((PAUSE_AN_AREA * awaited as u32).clamp(PAUSES[0], PAUSES[1]));
            let mut news = None;
            let is_outdated = async {
                sleep(SLOW_FETCH).await;
                let changes = news.insert(self.client.watch_changes(seen.revision).await);
                // The gate's own load may be next.
                if let Ok(changes) = changes {
                    self.solver.cache.fetcher.note_sizes(&changes.areas);
                }
            };
            let load = async {
                let sets = self.solver.cache.load(wanted, effort, is_outdated).await?;
                self.solver.rehearsals.show(View {
                    inputs: due.filter(|_| !self.solver.has_begun(frozen.cycle.number)),
                    frozen,
                    sets,
                    to_come: to_come.clone(),
                    is_gate_near,
                });
                anyhow::Ok(())
            };
            tokio::join!(load, pause).0?;
            if let Some(news) = news {
                seen = news?;
                continue;
            }
            tokio::select! {
                changes = self.client.watch_changes(seen.revision) => seen = changes?,
                Ok(()) = is_eager.changed() => {}
                Ok(()) = inputs.changed() => {}
                () = sleep_until(quiet_from), if awaits_quiet => {}
                () = self.time.sleep_until(stretch.unwrap_or(Timestamp::MAX)) => {}
            }
        }
    }

    async fn is_gate_near(&self, cycle: &Cycle) -> bool {
        match &self.clock {
            Some(clock) => clock.closes(cycle) - NEAR <= self.time.now().await,
            None => true,
        }
    }

    /// When the last stretch begins, if that is still to come.
    async fn last_stretch(&self, cycle: &Cycle) -> Option<Timestamp> {
        let stretch = LAST_STRETCH.0.max(LAST_STRETCH.1 * self.solver.last_took());
        let begins = self.clock.as_ref()?.closes(cycle) - stretch;
        (self.time.now().await < begins).then_some(begins)
    }
}

/// The solve needs no ties.
fn frozen(status: AreaStatus) -> FrozenArea {
    FrozenArea {
        drift_mva: status.drift_mva,
        basis: status.basis,
        fallback: status.fallback,
        ties: BTreeMap::new(),
        terms: status.terms,
    }
}

fn is_coarse(basis: Basis) -> bool {
    matches!(basis, Basis::Summary { quality, .. } if quality == Quality::Coarse)
}
