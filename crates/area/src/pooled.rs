//! What an area offers the process that runs its machine. [`pool::routes`] describes each route.

use std::convert::Infallible;
use std::io::Write;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use agent::Site;
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::{get, post};
use disk::Lanes;
use idling::{Branch, rest};
use pool::http::{Failure, decode, encode};
use pool::routes;
use protocol::Client;
use station::Config;
use station::state::TICK;
use station::status::MACHINE;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::runner::telecontrol::RequestServer;
use crate::runner::{Remote, StationRunner, hand_over, relieve};

/// The machine tries again, and meanwhile lets other areas move.
const HANDING_OVER: Duration = Duration::from_secs(20);
/// Lets a burst of changes pass.
const SETTLING: Duration = Duration::from_millis(50);
/// A little over a [`routes::BEAT`], and how many such waits in a row mean that its machine has hung.
const MISSED_AFTER: Duration = Duration::from_millis(1250);
const MOST_MISSED: u64 = 4;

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
        .route(routes::NUMBER, post(number))
        .route(routes::DELIVER, post(deliver))
        .route(routes::OUTPUTS, get(outputs))
        .route(routes::STANDBY, post(choose_standby))
        .route(routes::HAND_OVER, post(give_up))
        .route(routes::RELIEVE, post(seek_relief))
        .route(routes::PASS_ON, post(pass_on))
        .route(routes::RECOVER, post(recover))
        .route(routes::GATEWAY, post(gateway))
        .route(routes::MODEL, get(model))
        .layer(DefaultBodyLimit::disable())
        .with_state(own.into())
}

async fn number(State(own): Shared, body: Bytes) -> Result<Bytes, Failure> {
    let names: Vec<String> = decode(&body)?;
    Ok(encode(&own.station.inlet().number(&names).await))
}

async fn deliver(State(own): Shared, body: Bytes) -> Result<Bytes, Failure> {
    let (delivery, inlet): (routes::Delivery, _) = (decode(&body)?, own.station.inlet());
    let litter = |name: &str| inlet.as_litter(name).filter(|_| delivery.is_packed);
    let litter = Vec::from_iter(delivery.files.iter().map(|it| litter(&it.0)));
    let meant = delivery
        .files
        .iter()
        .zip(&litter)
        .filter(|it| it.1.is_none());
    let meant = meant.map(|((name, bytes), _)| (name.clone(), bytes[..].into()));
    let answers = inlet.send_as(meant.collect(), &delivery.numbers).await;
    let mut answers = answers.into_iter();
    let answer = |((name, _), litter): (&(String, _), _)| match litter {
        None => answers.next(),
        // It costs the others nothing, but its sender may have meant it.
        Some(refusal) => [".csv", ".toml"]
            .iter()
            .any(|it| name.ends_with(it))
            .then_some(refusal),
    };
    let answers = Vec::from_iter(delivery.files.iter().zip(litter).map(answer));
    Ok(encode(&answers))
}

async fn outputs(State(own): Shared) -> Body {
    let station = own.station.clone();
    pool::http::lines(move |lines| async move {
        let (mut writes, mut statuses) = (station.watch_outputs(), station.status.subscribe());
        let (mut last, mut has_vouched) = (None, false);
        loop {
            writes.mark_unchanged();
            has_vouched |= statuses.borrow_and_update().incarnation.is_some();
            let outputs = station.outputs(has_vouched).await;
            let is_news = last.replace(outputs.clone()).as_ref() != Some(&outputs);
            lines.send(is_news.then_some(&outputs)).await;
            tokio::select! {
                _ = writes.changed() => {}
                _ = statuses.changed(), if !has_vouched => {}
                () = rest(routes::BEAT) => {}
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

async fn seek_relief(State(own): Shared) -> Result<(), Failure> {
    let remote = own.remote.as_ref();
    let remote = remote.ok_or_else(|| anyhow::anyhow!("it has no standby"))?;
    Ok(relieve(&own.area, &own.client, remote).await?)
}

async fn pass_on(State(own): Shared, machine: String) -> Result<(), Failure> {
    Ok(own.station.pass_all_to(&machine).await?)
}

async fn recover(State(own): Shared) -> Result<(), Failure> {
    Ok(own.station.recover()?)
}

async fn gateway(State(own): Shared, request: Bytes) -> Bytes {
    own.gateways.answer(request).await
}

async fn model(State(own): Shared) -> Result<Bytes, Failure> {
    static READS: Lanes = Lanes::new(4);
    let folder = own.config.folder.clone();
    let files = READS.run(move || station::inputs::read_files(&folder));
    let model = routes::Model {
        files: files.await?,
        ties: own.config.ties.clone(),
    };
    Ok(serde_json::to_vec(&model)?.into())
}

/// Tells its machine how it stands, and listens for that to be there.
pub async fn keep_in_touch(station: &StationRunner) -> Infallible {
    tokio::select! {
        never = report(station).if_woken() => never,
        never = watch_machine(station).if_woken() => never,
    }
}

/// Feeds, gateways, readers and the standby all come through the machine's process, but the registry hears this one
/// directly. So only this one can tell that it is out of reach.
async fn watch_machine(station: &StationRunner) -> Infallible {
    let input = std::io::stdin().as_fd().try_clone_to_owned();
    let Ok(mut beats) = input.and_then(pipe::Receiver::from_owned_fd) else {
        return std::future::pending().await;
    };
    // It counts waits and not time, so a pause of the whole machine counts once.
    let mut missed = 0;
    loop {
        match timeout(MISSED_AFTER, beats.read(&mut [0; 256])).await {
            Ok(Ok(1..)) => missed = 0,
            Ok(_) => return std::future::pending().await,
            Err(_) => missed += 1,
        }
        let cause = || "its machine's `flexgate areas` has hung, so nothing can reach it".into();
        station.fault(MACHINE, (missed >= MOST_MISSED).then(cause));
    }
}

/// Writes a line to standard output whenever its standing changes.
async fn report(station: &StationRunner) -> Infallible {
    let (mut statuses, mut moves) = (station.status.subscribe(), station.watch_whereabouts());
    let mut last = None;
    loop {
        let standing = Some(station.standing());
        if standing != last {
            // The pipe fills if its machine hangs.
            let line = pool::http::line(standing.as_ref());
            _ = spawn_blocking(move || std::io::stdout().write_all(&line)).await;
            last = standing;
        }
        tokio::select! {
            _ = statuses.changed() => sleep(SETTLING).await,
            Ok(()) = moves.changed() => {}
            () = rest(2 * TICK) => {}
        }
    }
}
