//! Answers the other machines, gateways and this machine's commands.

use std::sync::Arc;

use anyhow::{Context, anyhow};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use futures::future::join_all;
use protocol::pki::KeyFiles;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Machine;
use crate::folders::read_config;
use crate::http::{self, Failure};
use crate::routes::{
    BEAT, COPIES, EVENTS, KEYS, MACHINES, ORDERS, PARCEL, RECOVER, REPORT, SPEED, SPEEDS, VIEW,
    of_copy,
};
use crate::{Order, Orders, Speed, api, parcel};

type Shared = State<Arc<Machine>>;

pub fn routes(machine: &Arc<Machine>) -> Router {
    Router::new()
        .route(&format!("{REPORT}/{{seen}}"), get(report))
        .route(&format!("{PARCEL}/{{area}}"), post(take_parcel))
        .route(&format!("{KEYS}/{{area}}"), post(take_keys))
        .route(&format!("{COPIES}/{{area}}/{{*route}}"), any(pass_on))
        .route(&format!("{MACHINES}/{{name}}/{{*route}}"), post(forward))
        .route(EVENTS, get(api::events_of_machine))
        .route(VIEW, get(view))
        .route(SPEED, post(measure))
        .route(SPEEDS, post(measure_all))
        .route(ORDERS, post(take_orders))
        .layer(DefaultBodyLimit::disable())
        .with_state(machine.clone())
}

async fn report(State(machine): Shared, Path(seen): Path<u64>) -> Bytes {
    let mut reports = machine.report.subscribe();
    let news = timeout(BEAT, reports.wait_for(|it| it.version != seen)).await;
    http::encode(&news.ok().and_then(Result::ok).as_deref())
}

async fn view(State(machine): Shared) -> Bytes {
    http::encode(&machine.view())
}

async fn measure(State(machine): Shared) -> Result<Bytes, Failure> {
    let speed = Some(spawn_blocking(Speed::measure).await?);
    machine.change_report(|it| std::mem::replace(&mut it.speed, speed) != speed);
    Ok(http::encode(&speed))
}

async fn measure_all(State(machine): Shared) -> Bytes {
    let ask = async |name: &str| {
        let reply = timeout(10 * BEAT, machine.peers.call(name, http::post(SPEED, ()))).await;
        Some((name.to_owned(), http::decode(&reply.ok()?.ok()?).ok()?))
    };
    let speeds = join_all(machine.view().at_work().map(ask)).await;
    let mut view = machine.view();
    for (name, speed) in speeds.into_iter().flatten() {
        (view.machines.entry(name)).and_modify(|it| Arc::make_mut(&mut it.report).speed = speed);
    }
    http::encode(&view)
}

async fn take_orders(State(machine): Shared, body: Bytes) -> Result<(), Failure> {
    let orders: Orders = http::decode(&body)?;
    machine.change_orders(|own| _ = own.merge(&orders));
    Ok(machine.save_orders().await?)
}

async fn take_parcel(
    State(machine): Shared,
    Path(area): Path<String>,
    body: Bytes,
) -> Result<(), Failure> {
    if area.starts_with('.')
        || area.contains('/')
        || *machine.view().orders.of_area(&area) == Order::Retire
    {
        return Err(anyhow!("{area} is retired, or is no area's name").into());
    }
    // It goes on if the caller hangs up, so that no two unpack one area at once.
    let unpack = async move {
        let is_first = machine.unpacking.lock().await.insert(area.clone());
        is_first.then_some(()).context("it is on its way already")?;
        let (folder, name) = (machine.folder.clone(), area.clone());
        let unpacked = spawn_blocking(move || parcel::unpack(&folder, &name, &body)).await;
        machine.unpacking.lock().await.remove(&area);
        machine.arrived.notify_one();
        unpacked?
    };
    Ok(tokio::spawn(unpack).await??)
}

async fn take_keys(
    State(machine): Shared,
    Path(area): Path<String>,
    body: Bytes,
) -> Result<(), Failure> {
    if !machine.view().is_refused(&machine.name, &area) {
        return Ok(());
    }
    let (keys, folder): (KeyFiles, _) = (http::decode(&body)?, machine.folder.join(area));
    let install = move || keys.install(&read_config(&folder)?.registry.identity);
    Ok(spawn_blocking(install).await??)
}

async fn forward(
    State(machine): Shared,
    Path((name, _)): Path<(String, String)>,
    uri: Uri,
    body: Bytes,
) -> Result<Bytes, Failure> {
    // The rest of the path stays encoded.
    let route = (uri.path()).strip_prefix(&crate::routes::of_machine(&name, ""));
    let request = http::post(route.unwrap_or_default(), body);
    Ok(machine.peers.call(&name, request).await?)
}

async fn pass_on(
    State(machine): Shared,
    Path((area, route)): Path<(String, String)>,
    request: Request,
) -> Result<Response, Failure> {
    let route = format!("/{route}");
    // A backup from before an area's first start looks like a new area's folder.
    if let Some(other) = machine.sent_to(&area).filter(|_| route == RECOVER) {
        let request = http::post(&of_copy(&area, RECOVER), ());
        return Ok(machine.peers.call(&other, request).await?.into_response());
    }
    let mut inner = http::get(&route);
    *inner.method_mut() = request.method().clone();
    *inner.body_mut() = request.into_body();
    let mut response = machine.send(&area, inner).await?;
    response.headers_mut().remove("transfer-encoding");
    Ok(response)
}
