//! Connects an operator's areas to its control room, by IEC 60870-5-104.
//!
//! Only what a controlled station sends has quality flags. So the gateway is the controlled station for the
//! areas' outputs, and the controlling station for their inputs:
//!
//! ```text
//! masters <- outstation <- image <- view <- copies <- each copy of each area
//! sources -> poller     -> gauge -> courier        -> its active copy
//! ```

mod attendance;
mod config;
mod copies;
mod courier;
mod former;
mod gauge;
mod hub;
mod image;
mod memory;
mod outstation;
mod points;
mod poller;
mod routes;
mod setup;
mod sites;
mod tasks;
#[cfg(test)]
mod tests;
mod tls;
mod view;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use disk::{Claim, RealDisk};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use config::Config;
use copies::Copies;
use hub::{Hub, Shared};
use memory::Memory;
pub use points::Extra;
use routes::Route;
use setup::Setup;
pub use setup::{check, draft};
use tasks::areas;

/// How soon the masters hear that a period has ended, or an answer has lapsed.
const TICK: Duration = Duration::from_millis(20);

/// Runs the gateway. It returns only if it can't start, or has crashed.
pub fn run(config: Config) -> Result<()> {
    let setup = Setup::read(&config)?;
    // One area's changed files must not cut the others off from the control room.
    for problem in setup.problems.iter().flat_map(|it| it.lines()) {
        tracing::error!("{problem}");
    }
    let _claim = Claim::take([&config.state], "a gateway")?;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().build()?.block_on(async {
        start(config.into(), setup).await?.join_next().await;
        bail!("one of its tasks has crashed")
    })
}

async fn start(config: Arc<Config>, setup: Setup) -> Result<JoinSet<Infallible>> {
    let Setup {
        points,
        routes,
        pool,
        tls,
        ..
    } = setup;
    let disk = RealDisk::open(&config.state);
    let disk = Arc::new(disk.with_context(|| config.state.display().to_string())?);
    let (highest, clock) = (
        areas::load_highest(&*disk),
        (Instant::now(), protocol::clock::now()),
    );
    let copies = |id: &str| {
        let count = routes.get(id).map_or(0, |it| it.copies());
        Copies::new(count, highest.get(id).copied().unwrap_or(0), clock)
    };
    let (name, points_file) = (place_of(&config.state)?, place_of(&config.points)?);
    let hub = Hub::share(&config, [&name, &points_file], &points, copies, clock)?;
    former::drop_deleted_points(&mut hub.lock(), &*disk, &name);

    let address = config.address();
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("can't listen on {address}"))?;
    let acceptor = tls.clone().filter(|_| config.listens_with_tls());
    tracing::info!(address = %listener.local_addr()?, tls = acceptor.is_some(), "listening");
    if let Some(address) = config.metrics {
        tasks::health::serve(hub.clone(), address).await?;
    }

    let mut tasks = attend_areas(&hub, &routes);
    for (number, area) in hub.lock().areas.iter_mut().enumerate() {
        let memory = Memory::load(&*disk, &area.id);
        area.courier.recall(&memory, Instant::now());
        tasks.spawn(areas::keep_memory(
            hub.clone(),
            number,
            disk.clone(),
            memory,
        ));
    }
    if let Some((pool, folder)) = pool {
        tasks.spawn(async move { pool.follow(&folder).await });
    }
    tasks.spawn(areas::keep_highest(hub.clone(), disk, highest));
    tasks.spawn(tasks::masters::serve(
        hub.clone(),
        config.clone(),
        listener,
        acceptor,
    ));
    let inputs = points.used().filter(|it| it.signal.is_input());
    let stations = BTreeSet::from_iter(inputs.map(|it| it.station));
    for (place, source) in config.sources.iter().cloned().enumerate() {
        let own = stations
            .iter()
            .copied()
            .filter(|it| config.source_of(*it) == Some(place));
        let (own, hub, config) = (own.collect(), hub.clone(), config.clone());
        tasks.spawn(tasks::sources::poll(hub, config, source, own, tls.clone()));
    }
    tasks.spawn(async move {
        loop {
            tokio::time::sleep(TICK).await;
            hub.lock().image(Instant::now());
        }
    });
    Ok(tasks)
}

/// With its machine's name. No two gateways on one machine share a state folder, so that names a gateway.
fn place_of(path: &Path) -> Result<String> {
    let machine = std::fs::read_to_string("/proc/sys/kernel/hostname");
    let machine = machine.context("this machine's name")?;
    Ok(format!(
        "{}:{}",
        machine.trim(),
        path.canonicalize()?.display()
    ))
}

fn attend_areas(hub: &Shared, routes: &BTreeMap<String, Arc<Route>>) -> JoinSet<Infallible> {
    let mut tasks = JoinSet::new();
    for (number, area) in hub.lock().areas.iter().enumerate() {
        if let Some(route) = routes.get(&area.id) {
            for copy in 0..route.copies() {
                tasks.spawn(areas::watch(hub.clone(), number, route.clone(), copy));
            }
            tasks.spawn(areas::deliver(hub.clone(), number, route.clone()));
        }
    }
    tasks
}
