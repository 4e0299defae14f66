//! The process: a replica on a real disk and real sockets.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use disk::RealDisk;
use futures::future::BoxFuture;
use protocol::calls::MAX_MESSAGE_BYTES;
use protocol::{Admission, Caller, Error, Grpc, Handler, Revoked, Role};
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};

use crate::peers::{self, Lanes};
use crate::{Config, Replica, Surroundings};

/// How long a connection to another replica may be silent before it is dialled again. A ping on the
/// bulk lane may have megabytes ahead of it.
const CONTROL_SILENCE: Duration = Duration::from_secs(1);
const BULK_SILENCE: Duration = Duration::from_secs(3);
/// Every area may connect at once, as after a restart.
const BACKLOG: u32 = 4096;
/// More only add wake-ups, and contend for the memory map.
const MAX_THREADS: usize = 4;
/// Each thread keeps some of the memory that it has freed, so more of them mostly cost memory.
const DISK_THREADS: usize = 32;

/// Runs a replica until it fails, or is told to stop.
pub fn run(config: Config) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?
        .get()
        .clamp(2, MAX_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime
        .worker_threads(threads)
        .max_blocking_threads(DISK_THREADS)
        .enable_all()
        .build()?
        .block_on(serve(config))
}

async fn serve(config: Config) -> anyhow::Result<()> {
    let addresses = config.addresses()?;
    let revoked = Revoked::default();
    let lane =
        |silence| Grpc::new(&config.identity, silence).map(|it| it.refusing(revoked.clone()));
    let lanes = Lanes {
        control: Arc::new(lane(CONTROL_SILENCE)?),
        bulk: Arc::new(lane(BULK_SILENCE)?),
    };
    let disk = Arc::new(RealDisk::open(&config.state)?);
    let in_use = || format!("another replica is using {}", config.state.display());
    let _lock = disk.lock().with_context(in_use)?;
    let listener = listen(&config).with_context(|| format!("can't listen on {}", config.listen))?;
    let (replica, running) = Replica::open(Surroundings {
        id: config.id,
        addresses,
        disk,
        lanes,
        clock: Box::new(protocol::clock::now),
        revoked,
        boot: rand::random(),
        tuning: config.tuning(),
    })
    .await?;
    if let Some(address) = config.metrics {
        replica.serve_metrics(address).await?;
    }
    let clients = crate::api::Service::new(replica.clone());
    let front = Arc::new(Front::new(replica.clone(), clients));
    let mut terminate = signal(SignalKind::terminate())?;
    let stop = async {
        terminate.recv().await;
        replica.hand_over().await;
    };
    tracing::info!(id = config.id, address = %config.listen, "listening");
    tokio::select! {
        error = running => Err(anyhow!(error).context("the replica has failed")),
        Err(error) = protocol::serve(listener, &config.identity, front) => Err(error),
        () = stop => Ok(()),
    }
}

fn listen(config: &Config) -> std::io::Result<tokio::net::TcpListener> {
    let socket = if config.listen.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(config.listen)?;
    socket.listen(BACKLOG)
}

/// Answers other replicas itself, and passes every other call to the client API.
pub struct Front<Clients> {
    replica: Replica,
    clients: Clients,
}

impl<Clients> Front<Clients> {
    pub fn new(replica: Replica, clients: Clients) -> Self {
        Self { replica, clients }
    }
}

impl<Clients: Handler> Handler for Front<Clients> {
    fn admit(&self, caller: &Caller, method: &str) -> Result<Admission, Error> {
        if method != peers::METHOD {
            return self.clients.admit(caller, method);
        }
        if caller.identity.role != Role::Replica {
            return Err(Error::Denied("only a replica replicates".into()));
        }
        if self.replica.revoked.contains(&caller.serial) {
            return Err(Error::Denied("the certificate is revoked".into()));
        }
        Ok(Admission::up_to(MAX_MESSAGE_BYTES))
    }

    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        if method != peers::METHOD {
            return self.clients.handle(caller, method, request);
        }
        Box::pin(async {
            self.replica
                .answer_peer(request)
                .await
                .map_err(Error::invalid)
        })
    }
}
