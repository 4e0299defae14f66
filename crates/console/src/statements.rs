//! Statements, and an area's meter against its setpoints.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use protocol::Error;
use protocol::calls::ReadStatement;
use serde::Deserialize;
use serde_json::json;
use statement::Times;
use summary::PERIOD;

use crate::{Answer, Console, Failure};

/// A browser holds the whole file. This is a month of 380 areas, with room to spare.
const MOST_LINES: i64 = 1_500_000;
/// Long enough to wait for a viewer's allowance of calls.
const PATIENCE: Duration = Duration::from_secs(30);
const PERIODS_DRAWN: i32 = 96;

#[derive(Deserialize)]
pub struct Selection {
    from: String,
    until: String,
    zone: String,
    file: Option<File>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum File {
    Statement,
    Totals,
}

#[derive(Deserialize)]
pub struct Area {
    id: String,
}

/// The totals, or one of the two files.
pub async fn show(
    State(console): State<Arc<Console>>,
    Query(asked): Query<Selection>,
) -> Answer<Response> {
    let refuse = |error: String| {
        Ok((StatusCode::BAD_REQUEST, Json(json!({"error": error}))).into_response())
    };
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
    let (client, mut csv) = (console.client.giving_up_after(PATIENCE), Vec::new());
    let written = match asked.file {
        Some(File::Statement) => statement::write(&client, &times, None, &mut csv).await,
        _ => statement::write(&client, &times, None, std::io::sink()).await,
    };
    let (totals, covered) = written.map_err(failure)?;
    match asked.file {
        Some(File::Statement) => {}
        Some(File::Totals) => totals.write(&mut csv).map_err(Error::invalid)?,
        None => {
            let rows = totals.rows().into_iter().map(|(operator, area, it)| {
                let counts = [it.periods, it.passed, it.missing];
                json!({"operator": operator, "area": area, "counts": counts, "payments": it.payments()})
            });
            let ends = [covered.start, covered.end].map(|it| times.show(it));
            let remark = times.remark(&covered);
            let shown = json!({"covered": ends, "remark": remark, "rows": Vec::from_iter(rows)});
            return Ok(Json(shown).into_response());
        }
    }
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv).into_response())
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
