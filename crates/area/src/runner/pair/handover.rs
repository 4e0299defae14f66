//! Moving an area to its standby on purpose, or because this copy can't do its work.
//!
//! The standby is given the active copy's token, so it need not wait for silence. The active copy works on
//! until the registry tells it, and so a handover that fails leaves the area as it was.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use agent::next_gate;
use anyhow::{Context, Result, bail, ensure};
use jiff::{SignedDuration, Timestamp};
use ledger::Cycle;
use protocol::Client;
use protocol::calls::Span;
use station::state::{State, TICK};
use station::status::MACHINE;
use summary::{Basis, Quality};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::messages::{CopyStatus, Remote, Request, Role};
use super::sharing::OTHERS;
use super::{Pair, RECENT};
use crate::runner::{StationRunner, lock};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// While a gate holds a handover up, its looks would only load the registry.
const LOOK_AT_GATE_EVERY: Duration = Duration::from_millis(500);
const RELIEVING: Duration = Duration::from_secs(10);
/// How long a copy is unfit before it gives way, and how long it then waits before it does so again.
const UNFIT_FOR: Duration = Duration::from_secs(5);
const REST: Duration = Duration::from_mins(1);
/// If the summary doesn't answer the successor's input, it needs this long before a gate to save another.
const CLEAR_OF_GATE: SignedDuration = SignedDuration::from_mins(1);
/// After this long, a handover stops waiting for a moment at which nothing is on its way to the standby.
pub const PRESSING_AFTER: Duration = Duration::from_secs(5);
/// So many summaries have been begun while it waits, by when the next would hardly fare better.
const MOST_BEGUN: u32 = 3;
/// How long after a copy was found ready its standby's claim may still come.
const GIVING_WAY: Duration = Duration::from_secs(10);

/// What a copy knows of the handovers that look at it.
#[derive(Default)]
pub struct Looks {
    last: Option<Instant>,
    /// When one last found that the standby lacked nothing.
    ready_at: Option<Instant>,
    /// How many summaries have been begun since they began, or since a gate last held them up.
    begun: u32,
}

impl Looks {
    pub fn is_under_way(&self) -> bool {
        self.last.is_some_and(|it| it.elapsed() < RECENT)
    }

    pub fn note_ready(&mut self) {
        self.ready_at = Some(Instant::now());
    }

    pub fn may_have_given_way(&self) -> bool {
        self.ready_at.is_some_and(|it| it.elapsed() < GIVING_WAY)
    }

    pub fn is_outrun(&self) -> bool {
        self.begun >= MOST_BEGUN
    }
}

/// Returns once the other copy runs the area, with outputs and with a summary if `own` had one that its
/// feed left standing. Says whether `own` was active.
pub async fn hand_over(area: &str, client: &Client, own: &Remote, limit: Duration) -> Result<bool> {
    pass(area, client, own, limit, false).await
}

/// Leaves the full summary to the other copy. It fails, rather than wait or risk the coarse one that stands.
pub async fn relieve(area: &str, client: &Client, own: &Remote) -> Result<()> {
    pass(area, client, own, RELIEVING, true).await.map(drop)
}

async fn pass(
    area: &str,
    client: &Client,
    own: &Remote,
    limit: Duration,
    is_relief: bool,
) -> Result<bool> {
    let (deadline, mut had_summary) = (Instant::now() + limit, None);
    // Since when it has been clear of any gate, and whether one is known to be near.
    let (mut clear_since, mut is_at_gate) = (None::<(u64, Instant)>, false);
    // What the old copy alone had when it gave way. Its machine may be stopped once this has ended.
    let mut owed = None::<Vec<documents::Id>>;
    let mut advance = async |is_at_gate: &mut bool, had_summary: &mut Option<bool>| {
        let waited = clear_since.map_or(Duration::ZERO, |it| it.1.elapsed());
        let ours: CopyStatus = own
            .call(Request::Look((!*is_at_gate).then_some(waited)))
            .await
            .context("this machine's copy")?;
        let other = own.at(&ours.peer.context("it has no standby yet")?);
        let theirs = other.ask().await;
        let theirs = theirs.with_context(|| format!("the copy at {}", other.address))?;
        let view = client.view(area).await?;
        let token = |role| match role {
            Role::Active { incarnation, token } if incarnation == view.status.incarnation => {
                Some(token)
            }
            _ => None,
        };
        if token(theirs.role).is_some() {
            owed.take_if(|_| matches!(ours.role, Role::Active { .. }));
            let owed = owed.get_or_insert_with(|| ours.unshared.clone());
            if let Some(id) = owed.iter().find(|it| ours.unshared.contains(it)) {
                bail!("the other copy is active, but lacks {}", id.name);
            }
            let is_named = theirs.named == Some(view.status.incarnation);
            ensure!(
                is_named || view.last_ended.is_none(),
                "the other copy has yet to write outputs"
            );
            ensure!(
                theirs.saved_in.is_some() || *had_summary != Some(true),
                "the other copy is active, but has no summary: {}",
                theirs.trouble.as_deref().unwrap_or("it is at work")
            );
            return Ok(had_summary.is_some());
        }
        let token = token(ours.role).context("neither copy is active")?;
        ensure!(
            theirs.is_candidate,
            "the standby doesn't reach the registry"
        );
        let soon = ours.time + CLEAR_OF_GATE;
        let is_near = (foresee_gate(client, &view.cycle).await?).is_some_and(|it| it < soon);
        *is_at_gate = is_near || view.cycle.closed_at.is_some() || !view.owed.is_empty();
        // The standby must have that schedule's orders, whatever else is on its way.
        let is_after_gate =
            (clear_since.take_if(|it| *is_at_gate || it.0 != view.cycle.number)).is_some();
        if !*is_at_gate {
            clear_since.get_or_insert((view.cycle.number, Instant::now()));
        }
        if let Some(cause) = ours.lag.or(theirs
            .trouble
            .filter(|_| ours.trouble.is_none() || theirs.is_stopped && !ours.is_stopped))
        {
            bail!("the standby is not ready: {cause}");
        }
        ensure!(
            !*is_at_gate,
            "a gate is near, or its schedule has yet to be verified"
        );
        ensure!(!is_after_gate, "a cycle has just ended");
        let is_outrun = ours.is_outrun && waited >= PRESSING_AFTER;
        let has_summary = ours.saved_in == Some(view.cycle.number);
        ensure!(
            has_summary || is_outrun || ours.trouble.is_some(),
            "this machine's copy is at work on its summary"
        );
        let is_current =
            |it: &_| matches!(&view.status.basis, Basis::Summary { digest, .. } if digest == it);
        let keeps = ours.proved.filter(is_current);
        // It comes on record a moment after the registry has saved it.
        let is_on_record = keeps.is_some() || !has_summary || view.status.basis.reason().is_some();
        ensure!(
            is_on_record || waited >= PRESSING_AFTER,
            "this machine's copy has only just saved its summary"
        );
        ensure!(
            keeps.is_none() || keeps == theirs.proved || is_outrun,
            "the standby has yet to get the proof"
        );
        let keeps = keeps.filter(|it| theirs.proved == Some(*it));
        let is_coarse = matches!(
            view.status.basis,
            Basis::Summary {
                quality: Quality::Coarse,
                ..
            }
        );
        ensure!(
            !is_relief || is_coarse && keeps.is_some(),
            "it has no coarse summary to leave"
        );
        other
            .call::<()>(Request::GiveWay(vec![token], keeps))
            .await?;
        *had_summary = Some(has_summary && !is_outrun);
        bail!("the standby has yet to take over")
    };
    let mut cause = anyhow::anyhow!("a copy or the registry doesn't answer");
    while let Ok(outcome) = timeout_at(deadline, advance(&mut is_at_gate, &mut had_summary)).await {
        match outcome {
            Err(error) => cause = error,
            done => return done,
        }
        let pause = if is_at_gate {
            LOOK_AT_GATE_EVERY
        } else {
            LOOK_EVERY
        };
        let has_given_way = had_summary.is_some();
        if is_relief && !has_given_way || timeout_at(deadline, sleep(pause)).await.is_err() {
            break;
        }
    }
    Err(cause)
}

/// One gate may have been closed or dated early, so it takes the middle of what the last three foretell.
async fn foresee_gate(client: &Client, open: &Cycle) -> Result<Option<Timestamp>> {
    let span = Span {
        first_cycle: open.number.saturating_sub(3).max(1),
        ..Span::ALL
    };
    let ended = client.cycles(span).await?;
    let mut times = Vec::from_iter(
        ended
            .iter()
            .filter_map(|it| next_gate(&it.cycle, open.start)),
    );
    times.sort();
    Ok(times.get(times.len() / 2).copied())
}

impl StationRunner {
    fn is_out_of_reach(&self) -> bool {
        self.status.borrow().cannot_save(MACHINE)
    }

    /// The registry still hears a copy whose disk is full, which has missed an input, or which is out of reach.
    pub(super) async fn give_way_if_unfit(self: &Arc<Self>, pair: &Pair, token: u64) -> Infallible {
        let (mut status, mut since) = (self.status.subscribe(), None);
        loop {
            let cannot_save = |it| status.borrow_and_update().cannot_save(it);
            if !["proof", "inputs", OTHERS, MACHINE]
                .into_iter()
                .any(cannot_save)
                && !self.ask(State::is_unfit).await
            {
                since = None;
                _ = status
                    .wait_for(|it| it.fault.is_some() || !it.refused.is_empty())
                    .await;
            } else if since.get_or_insert_with(Instant::now).elapsed() >= UNFIT_FOR
                && (self.is_out_of_reach()
                    || lock(&pair.gave_way_at).is_none_or(|it| it.elapsed() > REST))
                && let Ok(Ok(())) =
                    timeout(UNFIT_FOR, pair.give_way(token, self.is_out_of_reach())).await
            {
                tracing::warn!("this copy can't do its work, so it gives way to the other");
                *lock(&pair.gave_way_at) = Some(Instant::now());
            }
            sleep(TICK / 2).await;
        }
    }
}

impl Pair {
    pub fn expect_handover(&self, is_at_gate: bool) {
        let looks = &mut *lock(&self.looks);
        let last = looks.last.replace(Instant::now());
        if is_at_gate || last.is_none_or(|it| it.elapsed() > GIVING_WAY) {
            looks.begun = 0;
        }
    }

    pub fn note_new_summary(&self) {
        let looks = &mut *lock(&self.looks);
        looks.begun = looks.begun.saturating_add(1);
    }

    /// A copy that is out of reach has failed, so whatever troubles the other, that is better off.
    async fn give_way(&self, token: u64, is_out_of_reach: bool) -> Result<()> {
        let other = self.ask().await?;
        let is_fit = other.trouble.is_none() && !self.lacks_update();
        ensure!(other.is_candidate && (is_fit || is_out_of_reach));
        self.call(Request::GiveWay(vec![token], None)).await
    }
}
