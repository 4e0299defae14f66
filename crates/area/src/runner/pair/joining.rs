//! The active copy gives the area another standby.
//!
//! 1. It ships to the new machine in place of the old. Senders get 202 meanwhile, since that isn't named.
//! 2. Once that has the record, the documents, the readings and the proofs, the registry notes it.
//!
//! Until then the old standby may take over, and it has everything that got 200. The archive follows later.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use planted::Bug;
use pool::{Holding, Lack};
use station::state::State;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::manifest::Gap;
use super::messages::{CopyStatus, Request, Role};
use super::place::Place;
use super::{Counting, Pair};
use crate::runner::{StationRunner, lock};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long the new copy gets to start, and the registry to take the note.
const PATIENCE: Duration = Duration::from_secs(15);
const FILLING: Duration = Duration::from_mins(1);

/// Turns the link back to the named standby, however the attempt ends.
struct Invitation<'a>(&'a Place);

impl Drop for Invitation<'_> {
    fn drop(&mut self) {
        self.0.change(|it| it.joining = None);
    }
}

/// Repeats a step until it works, or else gives its last failure.
async fn keep_trying<F: Future<Output = Result<()>>>(
    limit: Duration,
    step: impl Fn() -> F,
) -> Result<()> {
    let (deadline, mut cause) = (Instant::now() + limit, anyhow!("it doesn't answer"));
    while let Ok(outcome) = timeout_at(deadline, step()).await {
        match outcome {
            Ok(()) => return Ok(()),
            Err(error) => cause = error,
        }
        if timeout_at(deadline, sleep(LOOK_EVERY)).await.is_err() {
            break;
        }
    }
    Err(cause)
}

impl StationRunner {
    /// Returns once the registry names that machine, which must run a copy. It is safe to repeat.
    pub async fn choose_standby(self: &Arc<Self>, machine: &str) -> Result<()> {
        let (pair, place) = self.pooled()?;
        ensure!(machine != place.machine, "{machine} runs the area");
        let _turn = (place.turn.try_lock().ok()).context("its standby is being changed")?;
        ensure!(
            !place.is_alone,
            "the pool had no other machine when it started"
        );
        let mut roles = pair.role.subscribe();
        let is_active = matches!(*roles.borrow(), Role::Active { .. });
        ensure!(is_active, "this copy is not active");
        tokio::select! {
            biased;
            _ = roles.changed() => Err(anyhow!("another copy has taken over")),
            outcome = self.invite(pair, place, machine) => outcome,
        }
    }

    async fn invite(self: &Arc<Self>, pair: &Pair, place: &Place, machine: &str) -> Result<()> {
        await_note(place).await?;
        if place.now().homes.is_some_and(|it| it.has(machine)) {
            return Ok(());
        }
        // An empty copy would seem to say that the old one has no switch. If none is named, the new one is
        // all that it can ask, and the pool prefers a machine that has a copy.
        let has_old = place.now().homes.is_some_and(|it| it.standby.is_some());
        let awaits = has_old && self.ask(State::awaits_other_copy).await;
        ensure!(!awaits, "it waits for its old standby's switches");
        let _invitation = Invitation(place);
        place.change(|it| it.joining = Some((machine.into(), false)));
        let is_waiting = || async {
            let theirs: CopyStatus = pair.call_at(machine, Request::Ask).await?;
            let is_waiting = matches!(theirs.role, Role::Waiting { .. });
            ensure!(is_waiting, "it doesn't reach the registry");
            Ok(())
        };
        let of_copy = || format!("the copy on {machine}");
        (keep_trying(PATIENCE, is_waiting).await).with_context(of_copy)?;
        place.change(|it| it.joining = Some((machine.into(), true)));
        *lock(&pair.shortfall) = Default::default();
        if !Bug::NamedBeforeFilled.is_planted() {
            (keep_trying(FILLING, || self.check_filled(pair)).await).with_context(of_copy)?;
        }
        let now = self.horizon.borrow().clock.time(self.now());
        place.name_standby(machine, now);
        await_note(place).await
    }

    /// The archive follows later, and a file that waits here is no more with the old standby.
    async fn check_filled(self: &Arc<Self>, pair: &Pair) -> Result<()> {
        let has_yet_to_come = |it: &Lack| {
            [Holding::Record, Holding::Proofs].contains(&it.of)
                && !lock(&pair.shortfall).has_arrived(it.of)
        };
        if let Some(lack) = (pair.lacks(Counting::After(Duration::ZERO))).find(has_yet_to_come) {
            bail!(lack.text);
        }
        let gaps = self.survey(pair).await?;
        let may_follow = |it: &Gap| [Holding::Proofs, Holding::Strays].contains(&it.of());
        if let Some(gap) = gaps.iter().find(|it| !may_follow(it)) {
            bail!("it {}", gap.as_lack().text);
        }
        pair.call(Request::Readings(self.meter_log.history())).await
    }
}

async fn await_note(place: &Place) -> Result<()> {
    let mut changes = place.whereabouts.subscribe();
    let noted = async { changes.wait_for(|it| it.is_settled()).await.is_ok() };
    let noted = timeout(PATIENCE, noted).await;
    ensure!(
        noted == Ok(true),
        "the registry has yet to note its machines"
    );
    Ok(())
}
