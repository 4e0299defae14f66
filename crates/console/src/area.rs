//! One area: its sets, versions, results and timeline.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use ledger::{AreaView, Version};
use protocol::{Error, Span};
use serde::Deserialize;
use serde_json::json;
use summary::Summary;

use crate::now::Condition;
use crate::{Answer, Console};

const LISTED: Span = Span::newest(20);

#[derive(Deserialize)]
pub struct Selection {
    id: String,
    /// Default: the version that the last schedule named, or else the newest.
    version: Option<u64>,
    #[serde(default)]
    period: usize,
}

/// A summary, with the setpoints of the schedule that named it, if one did.
struct Shown {
    version: Version,
    summary: Summary,
    setpoints: Vec<Vec<f64>>,
}

pub async fn show(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    let (client, id) = (&console.client, asked.id.as_str());
    let (view, versions, reports, timeline) = tokio::try_join!(
        client.view(id),
        client.versions(id, LISTED),
        client.reports(Some(id), LISTED),
        client.timeline(Some(id), Span::newest(40)),
    )?;
    let shown = select(&console, &view, &versions, asked.version).await?;
    let draw = |shown: Shown| {
        let (summary, setpoints) = (&shown.summary, &shown.setpoints);
        json!({
            "version": shown.version,
            "scheduled": !setpoints.is_empty(),
            "day": plot::day(summary, setpoints).to_string(),
            "energy": plot::energy(summary, setpoints).to_string(),
        })
    };
    Ok(Json(json!({
        "status": view.status,
        "condition": Condition::of(view.status.basis, view.cycle.closed_at.is_some()),
        "reason": view.status.basis.reason().map(|reason| reason.to_string()),
        "shown": tokio::task::block_in_place(|| shown.map(draw)),
        "versions": versions,
        "reports": reports,
        "timeline": timeline,
    })))
}

pub async fn period(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    let (client, id) = (&console.client, asked.id.as_str());
    let (view, versions) = tokio::try_join!(client.view(id), client.versions(id, LISTED))?;
    let shown = select(&console, &view, &versions, asked.version).await?;
    let shown = shown.filter(|shown| asked.period < shown.summary.periods.len());
    let shown = shown.ok_or_else(|| Error::NotFound("there is no such period".into()))?;
    let region = plot::region(&shown.summary, asked.period, &shown.setpoints);
    Ok(Json(json!({"region": region.to_string()})))
}

async fn select(
    console: &Console,
    view: &AreaView,
    versions: &[Version],
    number: Option<u64>,
) -> Result<Option<Shown>, Error> {
    let ended = |version: &&Version| version.cycle < view.cycle.number;
    let version = match number {
        Some(number) => versions.iter().find(|version| version.number == number),
        None => versions.iter().rfind(ended).or(versions.last()),
    };
    let Some(version) = version else {
        return Ok(None);
    };
    let mut setpoints = Vec::new();
    if ended(&version) {
        match console
            .client
            .receive(&view.status.area, version.cycle)
            .await
        {
            Ok(it) if it.part.basis.version() == Some(version.number) => {
                setpoints = it.part.setpoints
            }
            Err(error) if error.is_transient() => return Err(error),
            // The cycle was skipped, or its schedule named another version.
            _ => {}
        }
    }
    Ok(Some(Shown {
        summary: console.summary(version.digest).await?,
        version: version.clone(),
        setpoints,
    }))
}
