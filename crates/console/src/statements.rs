//! Statements, and an area's meter against its setpoints.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use protocol::Error;
use protocol::calls::ReadStatement;
use serde::Deserialize;
use serde_json::json;
use statement::Times;
use summary::{Digest, PERIOD};

use crate::{Answer, Console, Failure};

/// A browser holds the whole file. This is a month of 380 areas, with room to spare.
const MOST_LINES: i64 = 1_500_000;
/// Long enough to wait for a viewer's allowance of calls.
const PATIENCE: Duration = Duration::from_secs(30);
/// The most that is kept of statements before the newest.
const KEPT_BYTES: usize = 256 << 20;
const PERIODS_DRAWN: i32 = 96;

#[derive(Deserialize)]
pub struct Selection {
    from: String,
    until: String,
    zone: String,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum File {
    Statement,
    Totals,
}

#[derive(Deserialize)]
pub struct Area {
    id: String,
}

/// The two files of each statement that was shown lately, newest first. A gate or a late reading changes what
/// the registry would say, and an export must have the figures on the screen.
#[derive(Default)]
pub struct Shown(Mutex<VecDeque<(Digest, [Bytes; 2])>>);

impl Shown {
    fn keep(&self, files: [Bytes; 2]) -> Digest {
        let id = Digest::of(&files[0]);
        let (mut all, mut bytes) = (self.0.lock().expect("no holder panics"), 0);
        all.retain(|(other, [lines, totals])| {
            bytes += lines.len() + totals.len();
            *other != id && bytes <= KEPT_BYTES
        });
        all.push_front((id, files));
        id
    }

    fn get(&self, id: Digest, file: File) -> Option<Bytes> {
        let all = self.0.lock().expect("no holder panics");
        Some(all.iter().find(|it| it.0 == id)?.1[file as usize].clone())
    }
}

fn refuse(error: String) -> Answer<Response> {
    Ok((StatusCode::BAD_REQUEST, Json(json!({"error": error}))).into_response())
}

/// The totals, and the ID by which to export the files.
pub async fn show(
    State(console): State<Arc<Console>>,
    Query(asked): Query<Selection>,
) -> Answer<Response> {
    let times = match Times::parse(&asked.from, &asked.until, &asked.zone) {
        Ok(times) => times,
        Err(error) => return refuse(format!("{error}.")),
    };
    let overview = console.client.overview().await?;
    let is_long = |since| {
        let span = (times.span.end.min(overview.cycle.start)).duration_since(since);
        span.as_secs() / PERIOD.as_secs() * overview.areas.len() as i64 > MOST_LINES
    };
    // The first page says when the accounts begin.
    let (since, until, area) = (times.span.start, times.span.end, None);
    let first = console.client.call(ReadStatement { since, until, area });
    if is_long(since) && is_long(first.await?.since) {
        return refuse(format!(
            "That is over {MOST_LINES} lines. Take a shorter span, or run flexgate statement."
        ));
    }
    let (client, [mut lines, mut sums]) =
        (console.client.giving_up_after(PATIENCE), [vec![], vec![]]);
    let written = statement::write(&client, &times, None, &mut lines).await;
    let (totals, covered) = written.map_err(failure)?;
    totals.write(&mut sums).map_err(Error::invalid)?;
    let rows = totals.rows().into_iter().map(|(operator, area, it)| {
        let counts = [it.periods, it.passed, it.missing];
        json!({"operator": operator, "area": area, "counts": counts, "payments": it.payments()})
    });
    let shown = json!({
        "id": console.statements.keep([lines, sums].map(Bytes::from)),
        "covered": ([covered.start, covered.end].map(|it| times.show(it))),
        "remark": times.remark(&covered),
        "rows": Vec::from_iter(rows),
    });
    Ok(Json(shown).into_response())
}

pub async fn export(
    State(console): State<Arc<Console>>,
    Path((id, file)): Path<(Digest, File)>,
) -> Answer<Response> {
    console.check_not_revoked().await?;
    match console.statements.get(id, file) {
        Some(csv) => Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response()),
        None => refuse("The console no longer has these figures. Press Show first.".into()),
    }
}

/// A chart each for P and Q, or none before the first cycle has ended.
pub async fn meter(State(console): State<Arc<Console>>, Query(Area { id }): Query<Area>) -> Answer {
    let (end, mut periods) = (console.client.view(&id).await?.cycle.start, Vec::new());
    let span = end - PERIOD * PERIODS_DRAWN..end;
    let read = statement::read(&console.client, span, Some(&id), |line| {
        periods.push((line.start, [line.plan, line.setpoint, line.metered]));
        Ok(())
    });
    read.await.map_err(failure)?;
    let draw = || plot::metered(&id, &periods).map(|it| it.draw().to_string());
    Ok(Json(json!((!periods.is_empty()).then(draw))))
}

fn failure(error: anyhow::Error) -> Failure {
    Failure(error.downcast().unwrap_or_else(Error::invalid))
}
