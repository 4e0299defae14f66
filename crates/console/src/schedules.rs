//! Past schedules, and their export.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::header::{CONTENT_TYPE, HeaderName};
use grid::table::{Cell, Writer};
use protocol::Span;
use serde::Deserialize;
use serde_json::json;
use summary::{PERIOD, Part, Schedule, Studied};

use crate::{Answer, Console};

const PAGE: u32 = 48;

#[derive(Deserialize)]
pub struct Page {
    until: Option<u64>,
}

pub async fn list(State(console): State<Arc<Console>>, Query(page): Query<Page>) -> Answer {
    let span = Span {
        last_cycle: page.until,
        ..Span::newest(PAGE)
    };
    Ok(Json(json!(console.client.cycles(span).await?)))
}

pub async fn show(State(console): State<Arc<Console>>, Path(cycle): Path<u64>) -> Answer {
    let span = Span {
        first_cycle: cycle,
        last_cycle: Some(cycle),
        ..Span::ALL
    };
    let client = &console.client;
    let (schedule, reports, mut ended) = tokio::try_join!(
        client.schedule(cycle),
        client.reports(None, span),
        client.cycles(span)
    )?;
    let results: BTreeMap<_, _> = reports
        .iter()
        .map(|it| (&it.area, &it.verification))
        .collect();
    // Only an operator is denied the findings, and other operators' areas.
    let own = match schedule.withholds_findings() {
        true => Some(client.overview().await?.areas),
        false => None,
    };
    let part = |part: &Part| {
        let is_others = (own.as_ref()).is_some_and(|it| it.iter().all(|it| it.area != part.area));
        json!({
            "area": part.area,
            "basis": part.basis,
            "reason": part.basis.reason().map(|reason| reason.to_string()),
            "first": part.setpoints[0][..2],
            "is_hidden": is_others && !results.contains_key(&part.area),
            "result": results.get(&part.area),
        })
    };
    let security = studied(&schedule);
    let outages = security.iter().flat_map(|it| &it.worst).map(|it| {
        json!({
            "contingency": it.contingency,
            "trouble": it.trouble.to_string(),
            "period": it.period,
            "unsecured_periods": it.unsecured_periods,
        })
    });
    let binding = schedule.findings().into_iter().flat_map(|it| &it.binding);
    let published = ended.pop().and_then(|it| it.schedule);
    Ok(Json(json!({
        "security": security.as_ref().map(Studied::to_string).unwrap_or_default(),
        "outages": Vec::from_iter(outages),
        "binding": Vec::from_iter(binding.map(|it| (it.to_string(), it.periods))),
        "id": schedule.id(),
        "inputs": published.as_ref().and_then(|it| it.inputs),
        "header": schedule.header(),
        "violations": alarms(&schedule, published.as_ref()),
        "findings": schedule.findings(),
        "periods": schedule.parts().first().map(|part| part.setpoints.len()),
        "parts": schedule.parts().iter().map(part).collect::<Vec<_>>(),
    })))
}

/// `None` if that is withheld from this console.
pub fn studied(schedule: &Schedule) -> Option<Studied> {
    let studied = schedule.findings().map(|it| it.security.clone());
    (!schedule.withholds_findings()).then(|| studied.unwrap_or_default())
}

/// Without the findings, only the registry's record has them all.
pub fn alarms(schedule: &Schedule, published: Option<&ledger::Published>) -> Vec<String> {
    let recorded = published.filter(|_| schedule.withholds_findings());
    recorded.map_or_else(|| schedule.alarms(), |it| it.alarms.clone())
}

pub async fn export(
    State(console): State<Arc<Console>>,
    Path(cycle): Path<u64>,
) -> Answer<([(HeaderName, &'static str); 1], Vec<u8>)> {
    let schedule = console.client.schedule(cycle).await?;
    let csv = to_csv(&schedule).map_err(protocol::Error::invalid)?;
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], csv))
}

fn to_csv(schedule: &Schedule) -> std::io::Result<Vec<u8>> {
    let header = [
        "area",
        "version",
        "fallback_reason",
        "time",
        "p_mw",
        "q_mvar",
    ];
    let mut csv = Writer::new(Vec::new(), &header)?;
    for part in schedule.parts() {
        let version = part
            .basis
            .version()
            .map_or(Cell::Text(""), |it| Cell::Number(it as f64));
        let reason = part
            .basis
            .reason()
            .map(|it| it.to_string())
            .unwrap_or_default();
        for (period, point) in part.setpoints.iter().enumerate() {
            csv.row([
                Cell::Foreign(&part.area),
                version,
                Cell::Text(&reason),
                Cell::Time(schedule.header().start + PERIOD * period as i32),
                Cell::Number(point[0]),
                Cell::Number(point[1]),
            ])?;
        }
    }
    csv.finish()
}
