//! The scheduler process.
//!
//! It closes gates by its [`Clock`], turns each frozen cycle into a schedule with the optimiser,
//! publishes it, and writes out the generation and flows behind it.

mod alarms;
mod clock;
mod config;
mod congestion;
mod cores;
mod deliveries;
pub mod desk;
mod drafts;
mod earlier;
mod enrolment;
mod fetching;
mod gate;
mod heartbeat;
mod inputs;
mod listings;
mod lookout;
mod memory;
mod metrics;
mod misses;
mod ordered;
mod outputs;
mod plan;
mod punctual;
mod reactive;
mod rehearsal;
mod sets;
mod solver;
mod spare_time;
mod stand_ins;
pub mod study;
mod supplies;
mod time;
mod unheeded;

use std::sync::Arc;

use anyhow::{Context, bail};
use protocol::Client;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use clock::Clock;
pub use config::Config;
pub use earlier::Earlier;
pub use inputs::{FILES, Inputs};
pub use listings::outputs_mw;
pub use memory::use_own_heap;
pub use outputs::{names as output_names, write as write_outputs};

use alarms::Alarms;
use deliveries::Deliveries;
use earlier::Recall;
use gate::Gate;
use heartbeat::Heartbeat;
use lookout::Lookout;
use metrics::Metrics;
use sets::Cache;
use solver::Solver;
use time::Time;

/// Runs until the process is stopped. It fails while starting, or if one of its tasks dies.
pub fn run(config: Config) -> anyhow::Result<()> {
    use_own_heap();
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(4).enable_all().build()?;
    let stopped = runtime.block_on(serve(config));
    runtime.shutdown_background();
    stopped
}

async fn serve(config: Config) -> anyhow::Result<()> {
    config.clock.iter().try_for_each(Clock::validate)?;
    let kept = config.folder.join(documents::KEPT);
    let own = [&config.state, &kept].into_iter().chain(&config.outputs);
    let _claim = disk::Claim::take(own, "a scheduler")?;
    let (client, time) = (Client::connect(&config.registry)?, Time::default());
    let opening = Deliveries::open(&config.folder, &config.state, client.clone(), time.clone());
    let (deliveries, alarms) = (Arc::new(opening.await?), Alarms::default());
    let name = config.registry.identity.holder()?.identity.name;
    // Summaries have connections of their own, or on a thin link the gate's calls would queue behind them.
    let fetcher = client.beside(&config.registry)?;
    let metrics = Metrics::default();
    let mut tasks = JoinSet::new();
    let (latest, ended) = watch::channel(Default::default());
    let freshness = outputs::Freshness::of(ended, client.clone());
    serve_locally(
        (&config, &freshness),
        &fetcher,
        &deliveries,
        &alarms,
        &metrics,
        &mut tasks,
    )
    .await?;
    let (carrier, raised) = (deliveries.clone(), alarms.clone());
    tasks.spawn(async move { match carrier.run(&raised).await {} });

    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = config.threads.unwrap_or(cores).max(1);
    let (sender, is_active) = watch::channel(false);
    let (eager, is_eager) = watch::channel(false);
    let cache = Cache::new(fetcher.clone(), threads)?;
    let (waits, fetches) = (config.standby_waits, cache.fetcher.clone());
    let is_behind = move || fetches.is_behind();
    tasks.spawn(cores::share(waits, is_active.clone(), eager, is_behind));
    let heartbeat = Heartbeat {
        name,
        is_active: sender,
        time: time.clone(),
        metrics: metrics.clone(),
        alarms: alarms.clone(),
    };
    tasks.spawn(fetching::keep_in_touch(fetcher));
    let beating = heartbeat.run(client.clone(), deliveries.clone());
    tasks.spawn(async move { _ = beating.await });
    let solver = Arc::new(Solver::new(
        deliveries.clone(),
        cache,
        Recall::new(client.clone(), deliveries.clone(), alarms.clone()),
        threads,
        config.clock.is_some(),
    ));
    let (rehearser, hearer, counts) = (solver.clone(), client.clone(), metrics.clone());
    tasks.spawn(async move { match rehearser.rehearsals.run(&hearer, &counts).await {} });
    let (news, standing) = watch::channel(None);
    let lookout = Lookout {
        standing: news,
        client: client.clone(),
        solver: solver.clone(),
        clock: config.clock.clone(),
        time: time.clone(),
        metrics: metrics.clone(),
        is_eager: is_eager.clone(),
    };
    tasks.spawn(async move {
        loop {
            let Err(error) = lookout.follow().await;
            tracing::error!("can't follow the fleet: {error:#}");
            tokio::time::sleep(gate::RETRY_PAUSE).await;
        }
    });
    if config.outputs.is_some() || config.metrics.is_some() {
        tokio::spawn(
            outputs::Keeper {
                freshness,
                folder: config.outputs,
                metrics: metrics.clone(),
                client: client.clone(),
                deliveries: deliveries.clone(),
                alarms: alarms.clone(),
                threads,
            }
            .run(),
        );
    }
    let gate = Gate {
        client,
        solver,
        clock: config.clock,
        time,
        latest,
        is_active,
        is_eager,
        standing,
        metrics,
        alarms,
    };
    // Going on without one of them would keep the standby from taking over.
    tokio::select! {
        never = gate.run() => match never {},
        _ = tasks.join_next() => bail!("one of its tasks has crashed"),
    }
}

async fn serve_locally(
    (config, freshness): (&Config, &outputs::Freshness),
    fetcher: &Client,
    deliveries: &Arc<Deliveries>,
    alarms: &Alarms,
    metrics: &Metrics,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<()> {
    if let Some(address) = config.listen {
        let token = documents::api::token(&config.state);
        let token =
            token.with_context(|| format!("can't keep a token in {}", config.state.display()))?;
        documents::api::keep_token(&config.state, &token);
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("can't listen on {address}"))?;
        let (inlet, routes) = (
            deliveries.inlet.clone(),
            outputs::routes(config.outputs.clone(), freshness.clone(), alarms.clone()),
        );
        tasks
            .spawn(async move { _ = documents::api::serve(listener, &token, inlet, routes).await });
    }
    if let Some(address) = config.metrics {
        let (deliveries, alarms, gauges) = (deliveries.clone(), alarms.clone(), metrics.clone());
        let health = move || {
            let all = alarms.all(&deliveries);
            gauges
                .inputs_refused
                .set(deliveries.refusals().len() as i64);
            let fault = all.into_iter().find(|it| it.is_fault);
            fault.map_or(Ok(()), |it| Err(it.text))
        };
        let mut registry = metrics.registry();
        fetcher.register_metrics(&mut registry);
        protocol::metrics::serve(address, registry, health).await?;
    }
    Ok(())
}
