//! One summary's charts, for one period.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use axum::Json;
use axum::extract::{Query, State};
use plot::Chart;
use protocol::Error;
use serde::Deserialize;
use serde_json::json;
use summary::{Basis, Digest, Summary};

use crate::{Answer, Console, area};

const CACHED: usize = 8;

#[derive(Deserialize)]
pub struct Selection {
    digest: Digest,
    /// The cycle whose schedule named it, if one did.
    scheduled: Option<u64>,
    period: usize,
}

type Key = (Digest, Option<u64>);

/// What every period shares.
struct Drawn {
    summary: Summary,
    setpoints: Vec<Vec<f64>>,
    day: Chart,
    energy: [Chart; 2],
}

/// The last few, so that moving between periods fetches nothing.
#[derive(Default)]
pub struct Cache(Mutex<VecDeque<(Key, Arc<Drawn>)>>);

pub async fn show(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    let drawn = drawn(&console, (asked.digest, asked.scheduled)).await?;
    let (summary, setpoints) = (&drawn.summary, &drawn.setpoints);
    let index = asked.period.min(summary.periods.len() - 1);
    let region = tokio::task::block_in_place(|| plot::region(summary, index, setpoints));
    let unless_empty = |it: &Chart| (!it.series.is_empty()).then(|| it.marking(index).to_string());
    let [shares, mwh] = drawn.energy.each_ref().map(unless_empty);
    Ok(Json(json!({
        "start": summary.periods[index].start,
        "plan": summary.periods[index].plan,
        "setpoint": setpoints.get(index),
        "region": region.to_string(),
        "day": drawn.day.marking(index).to_string(),
        "energy": shares,
        "stored": mwh,
    })))
}

async fn drawn(console: &Console, key @ (digest, scheduled): Key) -> Result<Arc<Drawn>, Error> {
    let recent = || console.charts.0.lock().expect("no holder panics");
    let known = (recent().iter().find(|(known, _)| *known == key)).map(|it| it.1.clone());
    if let Some(drawn) = known {
        return console.check_not_revoked().await.map(|()| drawn);
    }
    let summary = console.summary(digest).await?;
    let mut setpoints = Vec::new();
    if let Some(cycle) = scheduled {
        let names_it = |basis| matches!(basis, Basis::Summary { digest: it, .. } if it == digest);
        let part = area::part(&console.client, &summary.area, cycle).await?;
        let other = || Error::NotFound(format!("cycle {cycle} names another summary"));
        let part = part.filter(|part| names_it(part.basis));
        setpoints = part.ok_or_else(other)?.setpoints;
    }
    let drawn = Arc::new(tokio::task::block_in_place(|| Drawn {
        day: plot::day(&summary, &setpoints),
        energy: plot::energy(&summary, &setpoints),
        summary,
        setpoints,
    }));
    let mut recent = recent();
    recent.push_front((key, drawn.clone()));
    recent.truncate(CACHED);
    Ok(drawn)
}
