//! A very large fleet leaves its replicas room, and the gate's callers never give way to it.

use std::future::pending;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, Done, Heartbeat, Message, Ping, Receive, Watch};
use flexgate_protocol::pki::Authority;
use flexgate_protocol::{
    Admission, Caller, Client, Credentials, Error, Grpc, Handler, Health, Transport, serve_beside,
};
use futures::future::BoxFuture;
use ledger::{Claim, Start};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};

const SOLVE: Duration = Duration::from_secs(90);

/// Five replicas during a long solve, on tokio's paused clock.
struct Replicas {
    ping_gap_ms: u32,
    /// From when the replica that was called first is silent.
    silent_after: Duration,
    began: Instant,
    heard: Mutex<Vec<(&'static str, String, Duration)>>,
}

impl Transport for Replicas {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let mut heard = self.heard.lock().unwrap();
        heard.push((method, address.into(), self.began.elapsed()));
        let is_silent = heard[0].1 == address && self.began.elapsed() > self.silent_after;
        Box::pin(async move {
            match method {
                _ if is_silent => pending().await,
                Watch::METHOD => pending().await,
                Claim::METHOD => Ok(Done {}.encode()),
                Receive::METHOD => {
                    sleep(Duration::from_secs(20)).await;
                    Err(Error::still_running(1))
                }
                _ => {
                    sleep(Duration::from_millis(30)).await;
                    let health = Health {
                        serving: true,
                        ping_gap_ms: self.ping_gap_ms,
                        ..Health::default()
                    };
                    Ok(health.encode())
                }
            }
        })
    }
}

impl Replicas {
    fn asking(ping_gap_ms: u32) -> Self {
        Self {
            ping_gap_ms,
            silent_after: Duration::MAX,
            began: Instant::now(),
            heard: Mutex::default(),
        }
    }

    /// What one area sends while it waits for its schedule: each call, where it went and when.
    async fn hear_an_area(self) -> Vec<(&'static str, String, Duration)> {
        let replicas = Arc::new(self);
        let addresses = (1..=5).map(|id| format!("replica-{id}")).collect();
        let client = Client::new(replicas.clone(), addresses, None, 1);
        let claim = Claim {
            start: Start {
                area: "a".into(),
                previous: 0,
                token: 1,
            },
            succeeds: Vec::new(),
            keeps: None,
        };
        let session = client.claim(&claim).await.unwrap();
        let wait = async { tokio::join!(session.keep_claim(), client.await_delivery("a", 1)) };
        _ = timeout(SOLVE, wait).await;
        std::mem::take(&mut replicas.heard.lock().unwrap())
    }

    async fn count(self, method: &str) -> usize {
        let heard = self.hear_an_area().await;
        heard.iter().filter(|it| it.0 == method).count()
    }
}

#[tokio::test(start_paused = true)]
async fn an_area_of_a_very_large_fleet_waits_for_its_schedule_with_no_pings() {
    assert_eq!(Replicas::asking(2000).count(Ping::METHOD).await, 0);
    assert!(Replicas::asking(2000).count(Heartbeat::METHOD).await >= 45);
    assert!(Replicas::asking(0).count(Ping::METHOD).await > 100);
}

#[tokio::test(start_paused = true)]
async fn an_area_keeps_to_one_replica_however_long_the_solve_takes() {
    let heard = Replicas::asking(0).hear_an_area().await;
    assert_eq!(heard.iter().filter(|it| it.0 == Receive::METHOD).count(), 5);
    assert!(heard.iter().all(|it| it.1 == heard[0].1));
}

#[tokio::test(start_paused = true)]
async fn an_area_of_a_very_large_fleet_still_leaves_a_silent_replica() {
    let silent_after = Duration::from_secs(9);
    let replicas = Replicas {
        silent_after,
        ..Replicas::asking(2000)
    };
    let heard = replicas.hear_an_area().await;
    let has_moved = |it: &&(_, String, _)| it.0 == Receive::METHOD && it.1 != heard[0].1;
    let took = heard.iter().find(has_moved).unwrap().2 - silent_after;
    assert!(took < Duration::from_millis(6500), "{took:?}");
}

/// A replica's port, whose fleet has a runtime of one thread.
struct Port {
    folder: TempDir,
    authority: Authority,
    address: String,
    handler: Arc<Waits>,
    fleet: Option<Runtime>,
}

/// `/block` holds its thread, and `/wait` only its call, until the test lets them go.
struct Waits {
    has_come: Notify,
    unblocked: Mutex<mpsc::Receiver<()>>,
    released: Semaphore,
}

impl Handler for Waits {
    fn admit(&self, _: &Caller, _: &str) -> Result<Admission, Error> {
        Ok(Admission::up_to(0))
    }

    fn handle<'a>(
        &'a self,
        _: &'a Caller,
        method: &'a str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            if method != "/ask" {
                self.has_come.notify_one();
            }
            match method {
                "/block" => _ = self.unblocked.lock().unwrap().recv(),
                "/wait" => _ = self.released.acquire().await,
                _ => {}
            }
            Ok(Bytes::new())
        })
    }
}

impl Port {
    async fn open(unblocked: mpsc::Receiver<()>) -> Self {
        let folder = TempDir::new().unwrap();
        let mut fleet = tokio::runtime::Builder::new_multi_thread();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let port = Self {
            authority: Authority::create(&folder.path().join("ca")).unwrap(),
            folder,
            address: listener.local_addr().unwrap().to_string(),
            handler: Arc::new(Waits {
                has_come: Notify::new(),
                unblocked: unblocked.into(),
                released: Semaphore::new(0),
            }),
            fleet: Some(fleet.worker_threads(1).enable_all().build().unwrap()),
        };
        let (keys, handler) = (port.keys("replica:1"), port.handler.clone());
        let urgent = Some(Handle::current());
        port.fleet.as_ref().unwrap().spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            serve_beside(listener, &keys, handler, urgent).await
        });
        port
    }

    fn keys(&self, identity: &str) -> Credentials {
        let folder = TempDir::new_in(&self.folder).unwrap().keep();
        (self.authority.issue(&identity.parse().unwrap(), &folder)).unwrap()
    }

    async fn connect(&self, identity: &str) -> Grpc {
        let grpc = Grpc::new(&self.keys(identity), Duration::from_secs(600)).unwrap();
        self.call(&grpc, "/ask").await.unwrap();
        grpc
    }

    async fn call(&self, grpc: &Grpc, method: &'static str) -> Result<Bytes, Error> {
        let call = grpc.call(&self.address, method, Bytes::new());
        timeout(Duration::from_secs(60), call).await.unwrap()
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.fleet.take().unwrap().shutdown_background();
    }
}

#[tokio::test]
async fn the_gates_callers_are_answered_while_the_fleet_has_every_thread() {
    let (unblock, unblocked) = mpsc::channel();
    let port = Port::open(unblocked).await;
    let mut urgent = Vec::new();
    for identity in ["replica:2", "scheduler:1", "admin:admin"] {
        urgent.push(port.connect(identity).await);
    }
    let area = port.connect("area:a").await;
    let meanwhile = async {
        port.handler.has_come.notified().await;
        for grpc in &urgent {
            port.call(grpc, "/ask").await.unwrap();
        }
        drop(unblock);
    };
    let (blocked, ()) = tokio::join!(port.call(&area, "/block"), meanwhile);
    blocked.unwrap();
}

#[tokio::test]
async fn a_scheduler_keeps_its_connections_when_areas_fill_the_replica() {
    // The port counts its places as it starts, and clients get half of the files.
    let (usual, current) = (getrlimit(Resource::Nofile), Some(200));
    setrlimit(Resource::Nofile, Rlimit { current, ..usual }).unwrap();
    let port = Port::open(mpsc::channel().1).await;
    let first = port.connect("scheduler:1").await;
    setrlimit(Resource::Nofile, usual).unwrap();
    let _second = port.connect("scheduler:1").await;
    let crowd = async {
        port.handler.has_come.notified().await;
        let mut areas = Vec::new();
        for area in 0..105 {
            areas.push(port.connect(&format!("area:a{area}")).await);
        }
        port.handler.released.close();
    };
    let (waited, ()) = tokio::join!(port.call(&first, "/wait"), crowd);
    waited.unwrap();
}
