//! Callers that hold on to connections and replies, over loopback.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::pki::{Authority, SERVER_NAME};
use flexgate_protocol::{
    Admission, Caller, Credentials, Error, Grpc, Handler, Held, Line, Revoked, Transport, metrics,
    serve,
};
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const PATIENCE: Duration = Duration::from_mins(1);
const CALLS_AT_ONCE: usize = 4;

/// Answers with more than HTTP/2's first window.
struct Replica {
    calls: Arc<Semaphore>,
    revoked: Revoked,
    last_line: Arc<Mutex<Line>>,
}

impl Handler for Replica {
    fn has_revoked(&self, caller: &Caller) -> bool {
        self.revoked.contains(caller)
    }

    fn admit(&self, _: &Caller, _: &str) -> Result<Admission, Error> {
        let permit = self.calls.clone().try_acquire_owned();
        Ok(Admission {
            room: Some(Box::new(room_for)),
            permit: Some(permit.map_err(|_| Error::Unavailable("too many calls".into()))?),
            ..Admission::up_to(1000)
        })
    }

    fn handle<'a>(
        &'a self,
        caller: &Caller,
        _: &str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        *self.last_line.lock().unwrap() = caller.line.clone();
        async { Ok(vec![0; 1 << 20].into()) }.boxed()
    }
}

fn room_for(bytes: usize) -> Result<Held, Error> {
    match bytes {
        0..=500 => Ok(Box::new(())),
        _ => Err(Error::busy("uploads", Duration::from_millis(250))),
    }
}

struct Site {
    folder: TempDir,
    authority: Authority,
    address: String,
    revoked: Revoked,
    last_line: Arc<Mutex<Line>>,
}

impl Site {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let site = Self {
            authority: Authority::create(&folder.path().join("ca")).unwrap(),
            address: listener.local_addr().unwrap().to_string(),
            revoked: Revoked::default(),
            last_line: Arc::default(),
            folder,
        };
        let replica = Replica {
            calls: Arc::new(Semaphore::new(CALLS_AT_ONCE)),
            revoked: site.revoked.clone(),
            last_line: site.last_line.clone(),
        };
        let keys = site.issue("replica:1");
        tokio::spawn(async move { serve(listener, &keys, Arc::new(replica)).await });
        site
    }

    fn issue(&self, identity: &str) -> Credentials {
        let folder = TempDir::new_in(&self.folder).unwrap().keep();
        (self.authority.issue(&identity.parse().unwrap(), &folder)).unwrap()
    }

    async fn call(&self, grpc: &Grpc) -> Result<Bytes, Error> {
        grpc.call(&self.address, "/test/Ask", Bytes::new()).await
    }

    async fn until_answered(&self, grpc: &Grpc) {
        let answered = async {
            while self.call(grpc).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(PATIENCE, answered).await.unwrap();
    }

    async fn connect(&self, keys: &Credentials) -> TlsStream<TcpStream> {
        let mut roots = RootCertStore::empty();
        (roots.add(CertificateDer::from_pem_file(keys.authority()).unwrap())).unwrap();
        let chain = vec![CertificateDer::from_pem_file(keys.identity()).unwrap()];
        let key = PrivateKeyDer::from_pem_file(keys.identity()).unwrap();
        #[expect(deprecated, reason = "it is the provider that the program has")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let config = config.unwrap().with_root_certificates(roots);
        let config = Arc::new(config.with_client_auth_cert(chain, key).unwrap());
        let socket = TcpStream::connect(&self.address).await.unwrap();
        let stream = TlsConnector::from(config).connect(SERVER_NAME.try_into().unwrap(), socket);
        stream.await.unwrap()
    }
}

fn dial(keys: &Credentials) -> Grpc {
    Grpc::new(keys, PATIENCE).unwrap()
}

/// Takes every place, with replies that it doesn't read.
async fn hoard(site: &Site, keys: &Credentials) -> Vec<http::Response<h2::RecvStream>> {
    let (mut calls, connection) = (h2::client::handshake(site.connect(keys).await).await).unwrap();
    tokio::spawn(connection);
    let mut unread = Vec::new();
    for _ in 0..CALLS_AT_ONCE {
        let request = http::Request::post("https://registry.flexgate/test/Ask").body(());
        let (reply, mut body) = calls.send_request(request.unwrap(), false).unwrap();
        body.send_data(vec![0; 5].into(), true).unwrap();
        unread.push(reply.await.unwrap());
    }
    let refused = site.call(&dial(keys)).await;
    assert!(matches!(refused, Err(Error::Unavailable(_))));
    unread
}

#[tokio::test]
async fn a_call_counts_until_its_reply_has_been_read() {
    let site = Site::new().await;
    let keys = site.issue("area:a");
    let mut unread = hoard(&site, &keys).await;
    unread.pop();
    site.until_answered(&dial(&keys)).await;
}

#[tokio::test]
async fn hanging_up_frees_what_unread_replies_hold() {
    let site = Site::new().await;
    let keys = site.issue("area:a");
    let _unread = hoard(&site, &keys).await;
    site.last_line.lock().unwrap().hang_up();
    site.until_answered(&dial(&keys)).await;
}

#[tokio::test]
async fn a_request_with_no_room_is_turned_away_before_it_is_sent() {
    let site = Site::new().await;
    let keys = site.issue("area:a");
    let (mut calls, connection) = (h2::client::handshake(site.connect(&keys).await).await).unwrap();
    tokio::spawn(connection);
    let request = http::Request::post("https://registry.flexgate/test/Ask").body(());
    let (reply, mut body) = calls.send_request(request.unwrap(), false).unwrap();
    for piece in [vec![0, 0], vec![0, 2], vec![0]] {
        body.send_data(piece.into(), false).unwrap();
    }
    let reply = timeout(PATIENCE, reply).await.unwrap().unwrap();
    assert_eq!(reply.headers()["grpc-retry-pushback-ms"], "250");

    let grpc = dial(&keys);
    let send = |bytes| grpc.call(&site.address, "/test/Ask", vec![0; bytes].into());
    assert!(send(500).await.is_ok());
    assert!(send(501).await.unwrap_err().retry_after().is_some());
    assert!(matches!(send(1001).await, Err(Error::Invalid(_))));
}

#[tokio::test]
async fn a_revoked_key_keeps_no_connection_from_its_replacement() {
    let site = Site::new().await;
    let stolen = site.issue("area:a");
    let held: Vec<_> = (0..64).map(|_| dial(&stolen)).collect();
    for grpc in &held {
        site.call(grpc).await.unwrap();
    }
    site.revoked.insert(stolen.holder().unwrap().serial, None);
    site.until_answered(&dial(&site.issue("area:a"))).await;

    let stolen = site.issue("area:b");
    site.revoked.insert(stolen.holder().unwrap().serial, None);
    let mut held = Vec::new();
    for _ in 0..70 {
        held.push(site.connect(&stolen).await);
    }
    site.call(&dial(&site.issue("area:b"))).await.unwrap();
}

#[tokio::test]
async fn idle_connections_to_a_web_port_give_way_to_new_ones() {
    let any = "127.0.0.1:0".parse().unwrap();
    let address = (metrics::serve(any, Default::default(), || Ok(())).await).unwrap();
    let mut idle = Vec::new();
    for _ in 0..129 {
        idle.push(TcpStream::connect(address).await.unwrap());
    }
    let closings = idle.iter_mut().map(|it| Box::pin(it.read_u8()));
    let (_, closed, _) = timeout(PATIENCE, select_all(closings)).await.unwrap();
    assert_eq!(closed, 0);

    let (mut asking, mut answer) = (TcpStream::connect(address).await.unwrap(), String::new());
    (asking.write_all(b"GET /health HTTP/1.0\r\n\r\n").await).unwrap();
    asking.read_to_string(&mut answer).await.unwrap();
    assert!(answer.ends_with("ok\n"), "{answer}");
}
