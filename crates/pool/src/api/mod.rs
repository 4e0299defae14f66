//! The API that every machine serves for all areas, behind one token.

mod copy_outputs;
mod events;
mod inputs;
mod metrics;
mod packed;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use tokio::net::TcpListener;
use tokio::time::timeout;

pub use events::events_of_machine;
pub use metrics::start_metrics;

use crate::http::{self, Failure};
use crate::machine::Machine;
use crate::peers::Lane;
use crate::{Overview, View, routes};

/// How long an area that is at work gets to answer.
const PATIENCE: Duration = Duration::from_secs(10);

type Shared = State<Arc<Machine>>;

pub async fn start(machine: &Arc<Machine>, address: SocketAddr, token: &str) -> Result<()> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("can't listen on {address}"))?;
    let routes = Router::new()
        .route("/status", get(status))
        .route("/events", get(events::events))
        .route("/inputs", post(inputs::deliver_all))
        .route("/areas/{area}/inputs/{*name}", put(inputs::deliver_one))
        .route("/areas/{area}/{route}", get(read))
        .with_state(machine.clone());
    let routes = documents::api::guard(routes, token);
    tokio::spawn(protocol::web::serve(listener, routes));
    Ok(())
}

async fn status(State(machine): Shared) -> Json<Overview> {
    Json(Overview::of(&machine.view()))
}

/// Why nothing is known of an area, unless a machine that may have it has yet to be heard.
fn absence(view: &View, area: &str) -> Option<String> {
    let is_known = view.is_complete() && view.machines.keys().all(|it| view.is_up(it));
    let is_absent = view.copies(area).next().is_none() && !view.may_be_on_its_way(area);
    (is_known && is_absent).then(|| format!("the pool has no area {area}"))
}

/// Only the active copy answers. An older one's outputs must not stand in for it.
async fn read(
    State(machine): Shared,
    Path((area, route)): Path<(String, String)>,
) -> Result<Response, Failure> {
    let view = machine.view();
    if !["status", "schedule", "running", "events"].contains(&&*route) {
        return Ok(StatusCode::NOT_FOUND.into_response());
    } else if let Some(cause) = absence(&view, &area) {
        return Ok((StatusCode::NOT_FOUND, cause + "\n").into_response());
    }
    let (active, _) =
        (view.running(&area)).ok_or_else(|| anyhow!("no machine that is in reach runs {area}"))?;
    let lane = if route == "events" {
        Lane::Stream
    } else {
        Lane::Calls
    };
    let request = http::get(&routes::of_copy(&area, &format!("/{route}")));
    let response = timeout(PATIENCE, machine.peers.send(active, lane, request)).await;
    let response = response.with_context(|| format!("its copy on {active} doesn't answer"))??;
    if route != "events" {
        return Ok(response);
    }
    // Its reader connects again, and so finds the successor.
    let (mut views, active) = (machine.peers.view.subscribe(), active.to_owned());
    let moved = async move {
        _ = views
            .wait_for(|it| it.running(&area).is_none_or(|it| it.0 != active))
            .await
    };
    let until_moved =
        |body: axum::body::Body| futures::StreamExt::take_until(body.into_data_stream(), moved);
    Ok(response.map(|it| axum::body::Body::from_stream(until_moved(it))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_that_has_just_started_denies_no_area() {
        assert_eq!(absence(&View::default(), "a001"), None);
    }

    #[tokio::test(start_paused = true)]
    async fn an_area_is_not_denied_between_two_machines_reports() {
        let mut view = View::default();
        let copies = [("a001".into(), crate::Copy::default())].into();
        view.machines.entry("m1".into()).or_default().contact = Some(Ok(()));
        view.take_report(
            "m1",
            crate::Report {
                copies,
                ..Default::default()
            },
        );
        view.take_report("m1", Default::default());
        assert!(absence(&view, "a001").is_none() && absence(&view, "a002").is_some());
        tokio::time::advance(Duration::from_mins(1)).await;
        assert!(absence(&view, "a001").is_some());
    }
}
