//! The control room's web console.
//!
//! It stores nothing of its own. Every answer comes from the registry under the console's identity,
//! so it shows only what that identity may read.

mod alarms;
mod area;
mod charts;
mod day;
mod errors;
mod events;
mod health;
mod in_force;
mod now;
mod processes;
mod schedules;
mod statements;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use protocol::{Client, Connection};
use scheduler::Clock;
use serde::Deserialize;
use tokio::net::TcpListener;

/// Long enough to ride out an election. Past it, the page says that its data is old.
const PATIENCE: Duration = Duration::from_secs(3);
const POLICY: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";
pub const DEFAULT_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7480);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it keeps the login token.
    pub state: PathBuf,
    /// Default: [`DEFAULT_ADDRESS`].
    pub listen: Option<SocketAddr>,
    /// The address for Prometheus metrics and the health check.
    pub metrics: Option<SocketAddr>,
    /// The schedulers' `[clock]` table, for the countdown.
    #[serde(default)]
    pub clock: Clock,
    pub registry: Connection,
}

struct Console {
    client: Client,
    identity: String,
    clock: Clock,
    errors: errors::Errors,
    in_force: in_force::Cache,
    charts: charts::Cache,
    days: day::Cache,
    now: now::Cache,
    statements: statements::Shown,
}

/// Serves in the background, and returns the address to open, with the login token in it.
pub async fn start(config: &Config) -> anyhow::Result<String> {
    let address = config.listen.unwrap_or(DEFAULT_ADDRESS);
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("can't listen on {address}"))?;
    let token = documents::api::token(&config.state).context("can't keep the login token")?;
    let console = Console {
        client: Client::connect(&config.registry)?.giving_up_after(PATIENCE),
        identity: config.registry.identity.holder()?.identity.to_string(),
        clock: config.clock.clone(),
        errors: Default::default(),
        in_force: Default::default(),
        charts: Default::default(),
        days: Default::default(),
        now: Default::default(),
        statements: Default::default(),
    };
    tokio::spawn(console.client.clone().keep_in_touch());
    if let Some(address) = config.metrics {
        health::serve(console.client.clone(), address).await?;
    }
    let api = Router::new()
        .route("/api/now", get(now::show))
        .route("/api/area", get(area::show))
        .route("/api/area/charts", get(charts::show))
        .route("/api/area/meter", get(statements::meter))
        .route("/api/area/day", get(day::show_area))
        .route("/api/day", get(day::show))
        .route("/api/statement", get(statements::show))
        .route("/api/statement/{id}/{file}", get(statements::export))
        .route("/api/schedules", get(schedules::list))
        .route("/api/schedules/{cycle}", get(schedules::show))
        .route("/api/schedules/{cycle}/csv", get(schedules::export))
        .with_state(Arc::new(console));
    let router = assets()
        .merge(documents::api::guard(api, &token))
        .layer(axum::middleware::map_response(secure));
    // A browser never sends the part after `#`, so the token stays out of logs.
    let url = format!("http://{}/#token={token}", listener.local_addr()?);
    tokio::spawn(protocol::web::serve(listener, router));
    Ok(url)
}

fn assets() -> Router {
    macro_rules! asset {
        ($path:literal, $kind:literal) => {
            ($path, $kind, include_str!(concat!("../assets", $path)))
        };
    }
    let assets = [
        ("/", "text/html", include_str!("../assets/index.html")),
        asset!("/style.css", "text/css"),
        asset!("/app.js", "text/javascript"),
        asset!("/page.js", "text/javascript"),
        asset!("/now.js", "text/javascript"),
        asset!("/area.js", "text/javascript"),
        asset!("/day.js", "text/javascript"),
        asset!("/schedules.js", "text/javascript"),
        asset!("/statements.js", "text/javascript"),
    ];
    assets
        .into_iter()
        .fold(Router::new(), |router, (path, kind, body)| {
            let header = [(CONTENT_TYPE, format!("{kind}; charset=utf-8"))];
            router.route(path, get((header, body)))
        })
}

async fn secure(mut response: Response) -> Response {
    let headers = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
    response.headers_mut().extend(headers);
    response
}

/// A failed read, as the page gets it.
struct Failure(protocol::Error);

impl From<protocol::Error> for Failure {
    fn from(error: protocol::Error) -> Self {
        Self(error)
    }
}

impl Failure {
    /// In words for a control room. The cause goes to the log.
    fn explain(&self) -> (StatusCode, &'static str) {
        tracing::debug!(error = %self.0, "a read failed");
        match self.0 {
            protocol::Error::Denied(_) => (
                StatusCode::FORBIDDEN,
                "The console's certificate may not read this.",
            ),
            protocol::Error::NotFound(_) => {
                (StatusCode::NOT_FOUND, "The registry has no such record.")
            }
            _ if self.0.is_over_limit() => (
                StatusCode::SERVICE_UNAVAILABLE,
                "The console's certificate is over its limit of calls.",
            ),
            _ if self.0.is_transient() => (
                StatusCode::SERVICE_UNAVAILABLE,
                "The registry is not answering.",
            ),
            _ => (
                StatusCode::BAD_GATEWAY,
                "The registry's answer can't be used.",
            ),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let (status, error) = self.explain();
        (status, axum::Json(serde_json::json!({"error": error}))).into_response()
    }
}

type Answer<T = axum::Json<serde_json::Value>> = Result<T, Failure>;

impl Console {
    /// What a revoked console has kept is no longer its to show.
    async fn check_not_revoked(&self) -> Result<(), protocol::Error> {
        let client = self.client.giving_up_after(now::PING_LIMIT);
        match client.call(protocol::calls::Ping {}).await {
            Err(denied @ protocol::Error::Denied(_)) => Err(denied),
            _ => Ok(()),
        }
    }

    async fn summary(&self, digest: summary::Digest) -> Result<summary::Summary, protocol::Error> {
        let payloads = self.client.fetch(&[digest]).await?;
        summary::Summary::decode(&payloads[0]).map_err(protocol::Error::invalid)
    }
}
