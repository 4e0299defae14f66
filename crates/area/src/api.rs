//! An area's local API and its metrics.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::Context;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::sse::{Event, KeepAlive};
use axum::response::{IntoResponse, Sse};
use axum::routing::get;
use axum::{Json, Router};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::Client;
use station::outputs::HEADER;
use station::{Config, Status};
use tokio::net::TcpListener;
use tokio_stream::wrappers::WatchStream;
use tokio_stream::{Stream, StreamExt};

use crate::runner::StationRunner;

/// Starts the listeners that the config asks for. Gives all their routes, with no guard.
pub async fn start(
    config: &Config,
    client: &Client,
    station: &Arc<StationRunner>,
) -> anyhow::Result<Router> {
    let routes = Router::new()
        .route("/status", get(status))
        .route("/schedule", get(schedule))
        .route("/running", get(running))
        .route("/events", get(events))
        .with_state(station.clone());
    if let Some(address) = config.listen {
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("can't listen on {address}"))?;
        let token = documents::api::token(&config.state).context("can't keep the API's token")?;
        documents::api::keep_token(&config.state, &token);
        let (inlet, routes) = (station.inlet().clone(), routes.clone());
        tokio::spawn(async move { documents::api::serve(listener, &token, inlet, routes).await });
    }
    let metrics = metrics(client, station.clone());
    if let Some(address) = config.metrics {
        protocol::metrics::serve_routes(address, metrics.clone()).await?;
    }
    Ok(routes.merge(metrics))
}

async fn status(State(station): State<Arc<StationRunner>>) -> Json<Status> {
    Json(station.status.borrow().clone())
}

async fn schedule(State(station): State<Arc<StationRunner>>) -> impl IntoResponse {
    let latest = station.latest().await;
    let json = latest.ok_or((
        StatusCode::NOT_FOUND,
        "there are no outputs: no cycle has ended yet, or they can't be written\n",
    ));
    json.map(|json| ([(header::CONTENT_TYPE, "application/json")], json))
}

async fn running(State(station): State<Arc<StationRunner>>) -> impl IntoResponse {
    let csv = station.running().await;
    let csv = csv.ok_or((StatusCode::NOT_FOUND, "no earlier period has outputs\n"));
    csv.map(|csv| ([(header::CONTENT_TYPE, "text/csv")], csv))
}

/// Each version of `running.csv`. While there is none, its header stands for it.
pub(crate) fn running_versions(station: Arc<StationRunner>) -> impl Stream<Item = String> {
    let changes = WatchStream::new(station.running_changed.subscribe());
    let changes = changes.merge(WatchStream::new(station.instructed.subscribe()).map(drop));
    let read = move |()| {
        let station = station.clone();
        async move { station.running().await }
    };
    let mut last: Option<String> = None;
    changes.then(read).filter_map(move |csv| {
        let header = last.as_ref().and_then(|it| it.split_inclusive('\n').next());
        let csv = csv.unwrap_or_else(|| header.unwrap_or(HEADER).into());
        (Some(&csv) != last.as_ref()).then(|| last.insert(csv).clone())
    })
}

/// The newest schedule and status at once, then each new one.
async fn events(State(station): State<Arc<StationRunner>>) -> impl IntoResponse {
    let reader = station.clone();
    let latest = move |_| {
        let reader = reader.clone();
        async move { reader.latest().await }
    };
    let schedules = WatchStream::new(station.instructed.subscribe())
        .then(latest)
        .filter_map(|json| Some(Event::default().event("schedule").data(json?)));
    let statuses = WatchStream::new(station.status.subscribe())
        .filter_map(|status| Event::default().event("status").json_data(status).ok());
    let running = running_versions(station).map(|csv| Event::default().event("running").data(csv));
    let events = running
        .merge(schedules)
        .merge(statuses)
        .map(Ok::<_, Infallible>);
    Sse::new(events).keep_alive(KeepAlive::new().interval(pool::routes::BEAT))
}

type Measure = fn(&Status) -> f64;

const GAUGES: [(&str, &str, Measure); 5] = [
    (
        "incarnation",
        "The one that its outputs name while it is active, or 0",
        |status| status.incarnation.unwrap_or(0) as f64,
    ),
    (
        "saved_version",
        "The version saved for the present input, or 0",
        |status| {
            status
                .saved
                .as_ref()
                .map_or(0.0, |saved| saved.version as f64)
        },
    ),
    (
        "refused_inputs",
        "Input files that are not in force",
        |status| status.refused.len() as f64,
    ),
    (
        "warnings",
        "Things to look into, which the status lists",
        |status| status.warnings.len() as f64,
    ),
    (
        "shortfall_mw",
        "How far the schedule being followed falls short",
        |status| {
            status
                .alarm
                .as_ref()
                .map_or(0.0, |alarm| alarm.shortfall_mw)
        },
    ),
];

fn metrics(client: &Client, station: Arc<StationRunner>) -> Router {
    let mut registry = Registry::with_prefix("flexgate_area");
    client.register_metrics(&mut registry);
    let gauges = GAUGES.map(|(name, help, measure)| {
        let gauge = Gauge::<f64, AtomicU64>::default();
        registry.register(name, help, gauge.clone());
        (gauge, measure)
    });
    let (proved, help) = (station.solver.proved.clone(), "Periods proved, by cause");
    for cause in summariser::Cause::ALL {
        proved.get_or_create(&[("cause", cause.name())]).inc_by(0);
    }
    registry.register("periods_proved", help, proved);
    let health = move || {
        let status = station.status.borrow();
        for (gauge, measure) in &gauges {
            gauge.set(measure(&status));
        }
        status.trouble().map_or(Ok(()), Err)
    };
    protocol::metrics::routes(registry, health)
}
