//! What an area offers the process that runs its machine. [`pool::routes`] describes each route.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{get, post};
use pool::http::{Failure, decode, encode};
use pool::routes;
use protocol::Client;
use station::Config;
use station::state::TICK;
use tokio::time::sleep;

use crate::runner::telecontrol::RequestServer;
use crate::runner::{Remote, StationRunner, hand_over};

/// The machine tries again, and meanwhile lets other areas move.
const HANDING_OVER: Duration = Duration::from_secs(20);
/// Lets a burst of changes pass.
const SETTLING: Duration = Duration::from_millis(50);

pub struct Own {
    pub area: String,
    pub config: Config,
    pub client: Client,
    pub station: Arc<StationRunner>,
    pub gateways: Arc<RequestServer>,
    /// This copy, as a handover calls it.
    pub remote: Option<Remote>,
}

type Shared = State<Arc<Own>>;

pub fn routes(own: Own) -> Router {
    Router::new()
        .route(routes::DELIVER, post(deliver))
        .route(routes::OUTPUTS, get(outputs))
        .route(routes::STANDBY, post(choose_standby))
        .route(routes::HAND_OVER, post(give_up))
        .route(routes::RECOVER, post(recover))
        .route(routes::GATEWAY, post(gateway))
        .route(routes::MODEL, get(model))
        .layer(DefaultBodyLimit::disable())
        .with_state(own.into())
}

async fn deliver(State(own): Shared, body: Bytes) -> Result<Bytes, Failure> {
    let files: routes::Files = decode(&body)?;
    let files = files.into_iter().map(|it| (it.0, it.1[..].into()));
    Ok(encode(&own.station.inlet().send(files.collect()).await))
}

async fn outputs(State(own): Shared) -> Body {
    let station = own.station.clone();
    pool::http::lines(move |lines| async move {
        let (mut writes, mut statuses) = (station.watch_outputs(), station.status.subscribe());
        let (mut last, mut has_vouched) = (None, false);
        loop {
            writes.mark_unchanged();
            // The files that a process finds at its start may be from before a restore.
            has_vouched |= statuses.borrow_and_update().incarnation.is_some();
            let outputs = station.outputs().await;
            let is_true = has_vouched || outputs.incarnation.is_none();
            let is_news = is_true && last.replace(outputs.clone()).as_ref() != Some(&outputs);
            lines.send(is_news.then_some(&outputs)).await;
            tokio::select! {
                _ = writes.changed() => {}
                _ = statuses.changed(), if !has_vouched => {}
                () = sleep(routes::BEAT) => {}
            }
        }
    })
}

async fn choose_standby(State(own): Shared, machine: String) -> Result<(), Failure> {
    Ok(own.station.choose_standby(&machine).await?)
}

async fn give_up(State(own): Shared) -> Result<(), Failure> {
    let remote = own.remote.as_ref();
    let remote = remote.ok_or_else(|| anyhow::anyhow!("it has no standby"))?;
    hand_over(&own.area, &own.client, remote, HANDING_OVER).await?;
    Ok(())
}

async fn recover(State(own): Shared) -> Result<(), Failure> {
    Ok(own.station.recover()?)
}

async fn gateway(State(own): Shared, request: Bytes) -> Bytes {
    own.gateways.answer(request).await
}

async fn model(State(own): Shared) -> Result<Bytes, Failure> {
    let folder = own.config.folder.clone();
    let files = tokio::task::spawn_blocking(move || station::inputs::read_files(&folder));
    let model = routes::Model {
        files: files.await??,
        ties: own.config.ties.clone(),
    };
    Ok(serde_json::to_vec(&model)?.into())
}

/// Writes a line to standard output whenever its standing changes.
pub async fn report(station: &StationRunner) -> Infallible {
    let (mut statuses, mut moves) = (station.status.subscribe(), station.watch_whereabouts());
    let mut last = None;
    loop {
        let standing = Some(station.standing());
        if standing != last {
            _ = std::io::stdout().write_all(&pool::http::line(standing.as_ref()));
            last = standing;
        }
        tokio::select! {
            _ = statuses.changed() => sleep(SETTLING).await,
            Ok(()) = moves.changed() => {}
            () = sleep(2 * TICK) => {}
        }
    }
}
