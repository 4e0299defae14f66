//! One area: which summary to draw, and its versions, results and timeline.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ledger::{AreaStatus, Event, EventKind, Report, Version};
use protocol::calls::{Events, ListEvents, ReadSetpoints};
use protocol::{Client, Error, Span};
use serde::Deserialize;
use serde_json::json;
use summary::Part;

use crate::{Answer, Console, now};

const LISTED: Span = Span::newest(20);
const EVENTS_LISTED: u32 = 40;

#[derive(Deserialize)]
pub struct Selection {
    id: String,
    /// Default: the one that the cycle's schedule named, or with no `cycle` the newest.
    version: Option<u64>,
    /// Default: the version's, or else the last to end.
    cycle: Option<u64>,
    /// The timeline ends before this revision, which is in the cycle `until`.
    before: Option<u64>,
    until: Option<u64>,
}

pub async fn show(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    let (client, id) = (&console.client, asked.id.as_str());
    let (view, versions, (timeline, has_older)) = tokio::try_join!(
        client.view(id),
        client.versions(id, LISTED),
        timeline(client, &asked),
    )?;
    let reports = results(client, &view.status).await?;
    let in_force = console.in_force(view.last_ended.as_ref()).await?;
    let chosen = match asked.version {
        Some(number) => Some(find(client, id, &versions, number, asked.cycle).await?),
        None => None,
    };
    let cycle = asked.cycle.or(chosen.as_ref().map(|it| it.cycle));
    let cycle = cycle.unwrap_or(view.cycle.number - 1);
    let part = part(client, id, cycle).await?;
    let named = part.as_ref().and_then(|part| part.basis.version());
    let version = match (chosen, named) {
        (Some(chosen), _) => Some(chosen),
        (None, Some(number)) => Some(find(client, id, &versions, number, Some(cycle)).await?),
        (None, None) if asked.cycle.is_some() => None,
        (None, None) => versions.last().cloned(),
    };
    // An earlier schedule may have used it. Its setpoints are superseded, so they are not drawn.
    let was_used = match &version {
        Some(it) if it.cycle != cycle => {
            let own = self::part(client, id, it.cycle).await?;
            own.and_then(|part| part.basis.version()) == Some(it.number)
        }
        Some(it) => named == Some(it.number),
        None => false,
    };
    let fallback = part.as_ref().and_then(|part| {
        let reason = part.basis.reason()?.to_string();
        Some(json!({"cycle": cycle, "reason": reason, "exchange": part.setpoints[0]}))
    });
    let time = view.status.changed_at;
    Ok(Json(json!({
        "cycle": cycle,
        "status": view.status,
        "troubles": view.status.troubles().collect::<Vec<_>>(),
        "state": now::area(&view.status, &view.cycle, view.last_ended.as_ref(), in_force.as_deref(), time),
        "scheduled": was_used && version.as_ref().is_some_and(|it| it.cycle == cycle),
        "was_used": was_used,
        "version": version,
        "fallback": fallback,
        "versions": versions,
        "reports": reports,
        "timeline": timeline,
        "has_older": has_older,
    })))
}

/// Those of the newest cycles, in order. They arrive in another after an outage.
async fn results(client: &Client, status: &AreaStatus) -> Result<Vec<Report>, Error> {
    let Some(last) = &status.last_report else {
        return Ok(Vec::new());
    };
    let first = last.cycle.saturating_sub(u64::from(LISTED.limit) - 1);
    let span = Span::cycles(first, last.cycle);
    let mut reports = client.reports(Some(&status.area), span).await?;
    reports.sort_by_key(|it| it.cycle);
    Ok(reports)
}

/// `None` if the cycle is still open, was skipped, or came before the area's enrolment.
pub async fn part(client: &Client, id: &str, cycle: u64) -> Result<Option<Part>, Error> {
    match client.receive(id, cycle).await {
        Err(Error::NotFound(_)) => Ok(None),
        delivery => {
            let mut part = delivery?.part;
            // A delivery has only the reasons that every release knows.
            if part.basis.reason().is_some() {
                let area = id.to_owned();
                part.basis = client.call(ReadSetpoints { area, cycle }).await?.basis;
            }
            Ok(Some(part))
        }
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
    let mut found = pick(newest);
    let anywhere = Span {
        before: Some(number.saturating_add(1)),
        ..Span::newest(1)
    };
    // It is usually of that cycle, where the search is short.
    let within = cycle.map(|cycle| Span {
        first_cycle: cycle,
        last_cycle: Some(cycle),
        ..anywhere
    });
    for span in within.into_iter().chain([anywhere]) {
        if found.is_none() {
            found = pick(&client.versions(id, span).await?);
        }
    }
    found.ok_or_else(|| Error::NotFound(format!("there is no version {number}")))
}

/// One page, and whether there are older events.
async fn timeline(client: &Client, asked: &Selection) -> Result<(Vec<Event>, bool), Error> {
    let span = Span {
        last_cycle: asked.until,
        before: asked.before,
        ..Span::newest(EVENTS_LISTED)
    };
    let area = Some(asked.id.clone());
    let Events { mut items, more } = client.call(ListEvents { span, area }).await?;
    for event in items
        .iter_mut()
        .filter(|it| it.kind == EventKind::Published)
    {
        // The page links to the schedule instead.
        let id = event.detail.rfind(' ').unwrap_or(event.detail.len());
        event.detail.truncate(id);
    }
    Ok((items, more))
}
