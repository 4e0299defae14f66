//! The Prometheus and health endpoints that every role serves.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use axum::http::{StatusCode, header};
use axum::{Router, routing::get};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves `/metrics` and `/health` in the background, and returns the address that it bound.
///
/// `/health` answers 200, or 503 with the cause that `health` gives. `health` also runs before
/// each scrape, so it is the place to refresh gauges.
pub async fn serve(
    address: SocketAddr,
    registry: Registry,
    health: impl Fn() -> Result<(), String> + Send + Sync + 'static,
) -> anyhow::Result<SocketAddr> {
    serve_routes(address, routes(registry, health)).await
}

pub fn routes(
    registry: Registry,
    health: impl Fn() -> Result<(), String> + Send + Sync + 'static,
) -> Router {
    let (registry, health) = (Arc::new(registry), Arc::new(health));
    let refresh = health.clone();
    let metrics = move || async move {
        refresh().ok();
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string can't fail");
        ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
    };
    let health = move || async move {
        match health() {
            Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
            Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause + "\n"),
        }
    };
    Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
}

pub async fn serve_routes(address: SocketAddr, routes: Router) -> anyhow::Result<SocketAddr> {
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("can't serve metrics on {address}"))?;
    let bound = listener.local_addr()?;
    tokio::spawn(crate::web::serve(listener, routes));
    Ok(bound)
}
