//! One area: which summary to draw, and its versions, results and timeline.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ledger::{Event, EventKind, Version};
use protocol::{Client, Error, Span};
use serde::Deserialize;
use serde_json::json;
use summary::Part;

use crate::{Answer, Console, now};

const LISTED: Span = Span::newest(20);
const EVENTS_LISTED: usize = 40;

#[derive(Deserialize)]
pub struct Selection {
    id: String,
    /// Default: the one that the cycle's schedule named, or else the newest.
    version: Option<u64>,
    /// Default: the version's, or else the last to end.
    cycle: Option<u64>,
    /// The timeline ends before this revision, which is in the cycle `until`.
    before: Option<u64>,
    until: Option<u64>,
}

pub async fn show(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    let (client, id) = (&console.client, asked.id.as_str());
    let (view, versions, reports, (timeline, has_older)) = tokio::try_join!(
        client.view(id),
        client.versions(id, LISTED),
        client.reports(Some(id), LISTED),
        timeline(client, &asked),
    )?;
    let in_force = console.in_force(view.last_ended.as_ref()).await?;
    let chosen = match asked.version {
        Some(number) => Some(find(client, id, &versions, number, asked.cycle).await?),
        None => None,
    };
    let cycle =
        (chosen.as_ref().map(|it| it.cycle).or(asked.cycle)).unwrap_or(view.cycle.number - 1);
    let part = part(client, id, cycle).await?;
    let named = part.as_ref().and_then(|part| part.basis.version());
    let version = match (chosen, named) {
        (Some(chosen), _) => Some(chosen),
        (None, Some(number)) => Some(find(client, id, &versions, number, Some(cycle)).await?),
        (None, None) => versions.last().cloned(),
    };
    let fallback = part.as_ref().and_then(|part| {
        let reason = part.basis.reason()?.to_string();
        Some(json!({"cycle": cycle, "reason": reason, "exchange": part.setpoints[0]}))
    });
    let time = view.status.changed_at;
    Ok(Json(json!({
        "status": view.status,
        "troubles": view.status.troubles().collect::<Vec<_>>(),
        "state": now::area(&view.status, &view.cycle, in_force.as_deref(), time),
        "scheduled": named.is_some() && named == version.as_ref().map(|it| it.number),
        "version": version,
        "fallback": fallback,
        "versions": versions,
        "reports": reports,
        "timeline": timeline,
        "has_older": has_older,
    })))
}

/// `None` if the cycle is still open, was skipped, or came before the area's enrolment.
pub async fn part(client: &Client, id: &str, cycle: u64) -> Result<Option<Part>, Error> {
    match client.receive(id, cycle).await {
        Err(Error::NotFound(_)) => Ok(None),
        delivery => Ok(Some(delivery?.part)),
    }
}

async fn find(
    client: &Client,
    id: &str,
    newest: &[Version],
    number: u64,
    cycle: Option<u64>,
) -> Result<Version, Error> {
    let pick = |all: &[Version]| all.iter().rfind(|it| it.number == number).cloned();
    let span = cycle.map_or(Span::ALL, |cycle| Span::cycles(cycle, cycle));
    let found = match pick(newest) {
        None => pick(&client.versions(id, span).await?),
        found => found,
    };
    found.ok_or_else(|| Error::NotFound(format!("there is no version {number}")))
}

/// One page, and whether there are older events.
async fn timeline(client: &Client, asked: &Selection) -> Result<(Vec<Event>, bool), Error> {
    // Lists go by cycle, and a cycle has three events at least.
    let earlier = |until: u64| Span::cycles(until.saturating_sub(EVENTS_LISTED as u64 / 2), until);
    let span = (asked.until).map_or(Span::newest(EVENTS_LISTED as u32 + 1), earlier);
    let mut events = client.timeline(Some(&asked.id), span).await?;
    events.retain(|event| asked.before.is_none_or(|before| event.revision < before));
    let mut page = events.split_off(events.len().saturating_sub(EVENTS_LISTED));
    for event in page.iter_mut().filter(|it| it.kind == EventKind::Published) {
        // The page links to the schedule instead.
        let id = event.detail.rfind(' ').unwrap_or(event.detail.len());
        event.detail.truncate(id);
    }
    Ok((page, !events.is_empty()))
}
