//! The process: a replica on a real disk and real sockets.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use disk::RealDisk;
use jiff::Timestamp;
use protocol::{Revoked, Trunk};
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};

use crate::backup::{is_backup, note_stores};
use crate::clock::Clock;
use crate::peers::Lane;
use crate::{Config, Front, History, Lanes, Replica, Surroundings};

/// How long a connection to another replica may be silent before it is dialled again.
const CONTROL_SILENCE: Duration = Duration::from_secs(1);
const BULK_SILENCE: Duration = Duration::from_secs(3);
/// Every area may connect at once, as after a restart.
const BACKLOG: u32 = 4096;
/// More only add wake-ups, and contend for the memory map.
const MAX_THREADS: usize = 4;
/// More would mostly cost memory.
const DISK_THREADS: usize = crate::store::READS_AT_ONCE + 8;

/// Runs a replica until it fails, or is told to stop.
pub fn run(config: Config) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?
        .get()
        .clamp(2, MAX_THREADS);
    // One for each thread of a runtime, and one for this thread.
    crate::os::share_heaps(threads + 1);
    let runtime = |name| {
        (Builder::new_multi_thread().thread_name(name))
            .worker_threads(threads)
            .max_blocking_threads(DISK_THREADS)
            .enable_all()
            .build()
    };
    // A runtime takes its tasks in turn. On one, Raft's heartbeats and the gate's calls would wait
    // behind thousands of areas' calls, and each election would bring more of those.
    let (own, fleet) = (runtime("replica")?, runtime("fleet")?);
    own.block_on(serve(config, fleet.handle()))
}

async fn serve(config: Config, fleet: &Handle) -> anyhow::Result<()> {
    let addresses = config.addresses()?;
    let retention = config.history.as_ref().map(History::open);
    let retention = retention.transpose().context("history")?;
    let revoked = Revoked::default();
    let clock = Arc::new(OnceLock::<Arc<Clock>>::new());
    let lanes = Lanes::new(|lane| {
        let silence = match lane {
            Lane::Control | Lane::Dating => CONTROL_SILENCE,
            _ => BULK_SILENCE,
        };
        let date: fn(&Clock) -> Option<Timestamp> = match lane {
            Lane::Dating => |it| it.last_logged.get().copied(),
            _ => Clock::confirmed,
        };
        let (trunk, clock) = (Trunk::new(&config.identity, silence)?, clock.clone());
        let trunk = trunk
            .dating_by(move || date(clock.get()?))
            .on(Handle::current());
        anyhow::Ok(Arc::new(trunk.refusing(revoked.clone())) as _)
    })?;
    let disk = Arc::new(RealDisk::open(&config.state)?);
    let in_use = || format!("another replica is using {}", config.state.display());
    let _lock = disk.lock().with_context(in_use)?;
    ensure!(
        !is_backup(&*disk)?,
        "{} is a backup: fill a new state folder from it with `admin restore`",
        config.state.display()
    );
    let stores = config.history.as_ref().map_or(&[][..], |it| &it.stores);
    if let Err(error) = note_stores(&*disk, stores) {
        tracing::warn!("backups won't find the history's stores: {error:#}");
    }
    let listener =
        listen(&config, fleet).with_context(|| format!("can't listen on {}", config.listen))?;
    let memory = crate::memory::folder_for(&config.state).inspect_err(|error| {
        tracing::warn!(
            "it can't use /dev/shm, so its next start will wait as after a reboot: {error:#}"
        );
    });
    let (replica, running) = Replica::open(Surroundings {
        id: config.id,
        addresses,
        disk,
        keys: Arc::new(RealDisk::open(&config.identity.0)?),
        memory: memory.ok(),
        lanes,
        clock: Box::new(protocol::clock::now),
        revoked,
        boot: rand::random(),
        tuning: config.tuning(),
        retention,
    })
    .await?;
    replica.clock.keys.get_or_init(|| config.identity.clone());
    clock.get_or_init(|| replica.clock.clone());
    (replica.limping.processor_time).get_or_init(|| processor_time);
    let clients = crate::api::Service::new(replica.clone()).renewing_with(config.identity.clone());
    if let Some(address) = config.metrics {
        let given_up = config.payloads_given_up.unwrap_or(0);
        (replica.vitals)
            .serve_metrics(address, given_up, |it| clients.register_metrics(it))
            .await?;
    }
    let front = Arc::new(Front::new(replica.clone(), clients));
    let mut terminate = signal(SignalKind::terminate())?;
    let stop = async {
        terminate.recv().await;
        replica.hand_over().await;
    };
    tracing::info!(id = config.id, address = %config.listen, "listening");
    let (keys, urgent) = (config.identity.clone(), Some(Handle::current()));
    let serving =
        fleet.spawn(async move { protocol::serve_beside(listener, &keys, front, urgent).await });
    tokio::select! {
        // On this thread, each of its timers would wake two.
        error = tokio::spawn(running) => Err(anyhow!(error?).context("the replica has failed")),
        failed = serving => match failed?? {},
        () = stop => Ok(()),
    }
}

fn processor_time() -> Duration {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    used.try_into().unwrap_or_default()
}

fn listen(config: &Config, runtime: &Handle) -> std::io::Result<tokio::net::TcpListener> {
    let _entered = runtime.enter();
    let socket = if config.listen.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(config.listen)?;
    socket.listen(BACKLOG)
}
