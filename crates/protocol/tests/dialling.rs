//! Names, their addresses, and the trunk between replicas, over loopback.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::MAX_MESSAGE_BYTES;
use flexgate_protocol::pki::Authority;
use flexgate_protocol::{
    Admission, Caller, Credentials, Error, Grpc, Handler, Resolver, Transport, Trunk, serve,
};
use futures::future::{BoxFuture, join_all};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const NAME: &str = "replica.test:7000";
const LONG: Duration = Duration::from_secs(60);

/// Echoes a request. It holds one permit for as long as it sits on a call to `/hang`.
struct Echo(Arc<Semaphore>);

impl Handler for Echo {
    fn admit(&self, _: &Caller, method: &str) -> Result<Admission, Error> {
        match method {
            "/denied" => Err(Error::Denied("no".into())),
            _ => Ok(Admission::up_to(usize::MAX)),
        }
    }

    fn handle<'a>(
        &'a self,
        _: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            if method == "/hang" {
                let _held = self.0.acquire().await;
                pending::<()>().await;
            }
            Ok(request)
        })
    }
}

struct Site {
    folder: TempDir,
    authority: Authority,
    address: SocketAddr,
    idle: Arc<Semaphore>,
}

impl Site {
    async fn new() -> Self {
        let (folder, listener) = (TempDir::new().unwrap(), bind().await);
        let site = Self {
            authority: Authority::create(&folder.path().join("ca")).unwrap(),
            folder,
            address: listener.local_addr().unwrap(),
            idle: Arc::new(Semaphore::new(1)),
        };
        let (keys, echo) = (site.keys("replica:1"), Arc::new(Echo(site.idle.clone())));
        tokio::spawn(async move { serve(listener, &keys, echo).await });
        site
    }

    fn keys(&self, identity: &str) -> Credentials {
        let folder = self.folder.path().join(identity);
        let keys = self.authority.issue(&identity.parse().unwrap(), &folder);
        keys.unwrap()
    }

    fn client(&self, resolver: Resolver) -> Grpc {
        let grpc = Grpc::new(&self.keys("area:a"), LONG).unwrap();
        grpc.resolving(resolver)
    }

    fn trunk(&self, silence: Duration) -> Trunk {
        Trunk::new(&self.keys("replica:2"), silence).unwrap()
    }
}

async fn bind() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

async fn echo(line: &impl Transport, address: &str, bytes: usize) -> Result<usize, Error> {
    let reply = line.call(address, "/echo", vec![7; bytes].into()).await?;
    assert!(reply.iter().all(|&byte| byte == 7));
    Ok(reply.len())
}

#[tokio::test]
async fn every_address_of_a_name_is_tried() {
    let site = Site::new().await;
    // These never answer, and the closed one refuses.
    let silent = [bind().await, bind().await];
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let [first, third] = silent.each_ref().map(|it| it.local_addr().unwrap());
    let addresses = vec![first, closed.local_addr().unwrap(), third, site.address];
    let client = site.client(Arc::new(move |_| Ok(addresses.clone())));
    assert_eq!(echo(&client, NAME, 3).await, Ok(3));
}

#[test]
fn look_ups_that_hang_take_one_thread_a_name_and_none_from_the_disks() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let (site, asked) = (Site::new().await, Arc::new(AtomicUsize::new(0)));
        let (release, hung) = mpsc::channel::<()>();
        let (count, hung, address) = (asked.clone(), Mutex::new(hung), site.address);
        let client = site.client(Arc::new(move |_| {
            count.fetch_add(1, SeqCst);
            _ = hung.lock().unwrap().recv();
            Ok(vec![address])
        }));
        // Each call dials five times before it fails.
        let failures = join_all(["a.test:1", "b.test:1"].map(|name| echo(&client, name, 0))).await;
        assert!(
            failures
                .iter()
                .all(|it| matches!(it, Err(Error::Unavailable(_))))
        );
        assert_eq!(asked.load(SeqCst), 2);
        let disk_work = timeout(LONG, tokio::task::spawn_blocking(|| ()));
        assert!(disk_work.await.is_ok());
        drop(release);
        assert_eq!(echo(&client, "a.test:1", 3).await, Ok(3));
    });
}

#[tokio::test]
async fn the_last_answer_stands_in_for_a_name_server_that_hangs() {
    let (site, listener) = (Site::new().await, bind().await);
    let (_release, hung) = mpsc::channel::<()>();
    let (hung, asked) = (Mutex::new(hung), AtomicUsize::new(0));
    let address = listener.local_addr().unwrap();
    let client = site.client(Arc::new(move |_| {
        if asked.fetch_add(1, SeqCst) > 0 {
            _ = hung.lock().unwrap().recv();
        }
        Ok(vec![address])
    }));
    let hang_up = async { drop(listener.accept().await) };
    assert!(tokio::join!(echo(&client, NAME, 3), hang_up).0.is_err());
    sleep(Duration::from_millis(1100)).await;
    tokio::spawn(relay(listener, site.address, usize::MAX, Duration::ZERO));
    assert_eq!(echo(&client, NAME, 3).await, Ok(3));
}

#[tokio::test]
async fn a_known_address_outlasts_a_restart_while_the_name_server_is_dead() {
    let site = Site::new().await;
    let address = site.address;
    let before = site.client(Arc::new(move |_| Ok(vec![address])));
    assert_eq!(echo(&before, NAME, 3).await, Ok(3));
    let restart = || site.client(Arc::new(|_| Err(std::io::Error::other("no name server"))));
    // The address is saved in the background.
    let reached = async {
        while echo(&restart(), NAME, 3).await != Ok(3) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(LONG, reached).await.unwrap();
    assert!(echo(&restart(), "other.test:1", 3).await.is_err());
}

/// Passes on the first `limit` bytes from each caller, with a pause after each 16 kB.
async fn relay(listener: TcpListener, to: SocketAddr, limit: usize, pause: Duration) {
    while let Ok((near, _)) = listener.accept().await {
        let (mut from_near, mut to_near) = near.into_split();
        let (mut from_far, mut to_far) = TcpStream::connect(to).await.unwrap().into_split();
        tokio::spawn(async move { copy(&mut from_far, &mut to_near).await });
        tokio::spawn(async move {
            let (mut buffer, mut passed) = (vec![0; 16 << 10], 0);
            while passed < limit
                && let Ok(count @ 1..) = from_near.read(&mut buffer).await
            {
                _ = to_far.write_all(&buffer[..count]).await;
                passed += count;
                sleep(pause).await;
            }
            pending::<()>().await;
        });
    }
}

#[tokio::test]
async fn a_trunk_carries_more_than_a_client_may_send_and_only_for_replicas() {
    let site = Site::new().await;
    let (trunk, address) = (site.trunk(LONG), site.address.to_string());
    let sizes = [MAX_MESSAGE_BYTES + 1, 0, 1, 70_000];
    let replies = join_all(sizes.map(|bytes| echo(&trunk, &address, bytes))).await;
    assert_eq!(replies, sizes.map(Ok));

    let denied = trunk.call(&address, "/denied", vec![0; 100_000].into());
    assert_eq!(denied.await, Err(Error::Denied("no".into())));
    assert_eq!(echo(&trunk, &address, 3).await, Ok(3));
    let area = Trunk::new(&site.keys("area:a"), LONG).unwrap();
    assert!(echo(&area, &address, 3).await.is_err());
}

#[tokio::test]
async fn a_trunk_outlasts_a_slow_message_but_not_a_silent_link() {
    let site = Site::new().await;
    let trunk = site.trunk(Duration::from_secs(1));
    for (limit, arrives) in [(usize::MAX, true), (100_000, false)] {
        let listener = bind().await;
        let address = listener.local_addr().unwrap().to_string();
        // The message takes over three times as long as the silence that is allowed.
        tokio::spawn(relay(
            listener,
            site.address,
            limit,
            Duration::from_millis(25),
        ));
        let reply = timeout(LONG, echo(&trunk, &address, 2 << 20)).await;
        assert_eq!(reply.unwrap().is_ok(), arrives);
    }
}

#[tokio::test]
async fn a_call_that_is_dropped_ends_at_the_far_end_too() {
    let site = Site::new().await;
    let (trunk, address) = (site.trunk(LONG), site.address.to_string());
    let begun = async {
        while site.idle.available_permits() > 0 {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = trunk.call(&address, "/hang", Bytes::new()) => panic!("it was answered"),
        () = begun => {}
    }
    assert!(timeout(LONG / 2, site.idle.acquire()).await.is_ok());
}
