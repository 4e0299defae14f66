//! Moving an area to its standby on purpose.
//!
//! The standby is given the active copy's token, so it need not wait for silence. The active copy works on
//! until the registry tells it, and so a handover that fails leaves the area as it was.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use jiff::SignedDuration;
use protocol::Client;
use tokio::time::{Instant, sleep, timeout_at};

use super::messages::{Remote, Request, Role};
use crate::agent::Setting;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A start withdraws the summary, so the successor needs this long before a gate to save another.
const CLEAR_OF_GATE: SignedDuration = SignedDuration::from_mins(1);

/// Returns once the other copy runs the area, with outputs and with a summary if `own` had one. Says
/// whether `own` was active.
pub async fn hand_over(area: &str, client: &Client, own: &Remote, limit: Duration) -> Result<bool> {
    let (deadline, mut had_summary) = (Instant::now() + limit, None);
    let mut advance = async || {
        let ours = own.ask().await.context("this machine's copy")?;
        let other = Remote {
            link: own.link.clone(),
            address: ours.peer,
        };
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
            let is_named = theirs.named == Some(view.status.incarnation);
            ensure!(
                is_named || view.last_ended.is_none(),
                "the other copy has yet to write outputs"
            );
            ensure!(
                theirs.has_summary || had_summary != Some(true),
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
        if let Some(cause) = ours
            .lag
            .or(theirs.trouble.filter(|_| ours.trouble.is_none()))
        {
            bail!("the standby is not ready: {cause}");
        }
        let soon = ours.time + CLEAR_OF_GATE;
        let is_near = Setting::of(&view).gate.is_some_and(|it| it < soon);
        ensure!(
            !is_near && view.cycle.closed_at.is_none() && view.owed.is_empty(),
            "a gate is near, or its schedule has yet to be verified"
        );
        other.call::<()>(Request::GiveWay(vec![token])).await?;
        had_summary = Some(ours.has_summary || ours.trouble.is_none());
        bail!("the standby has yet to take over")
    };
    let mut cause = anyhow::anyhow!("a copy or the registry doesn't answer");
    while let Ok(outcome) = timeout_at(deadline, advance()).await {
        match outcome {
            Err(error) => cause = error,
            done => return done,
        }
        if timeout_at(deadline, sleep(LOOK_EVERY)).await.is_err() {
            break;
        }
    }
    Err(cause)
}
