//! Certificates and the gRPC transport, over loopback.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::Method;
use flexgate_protocol::pki::{self, Authority};
use flexgate_protocol::{
    Admission, Caller, Credentials, Error, Grpc, Handler, Identity, Transport, serve,
};
use futures::FutureExt;
use futures::future::BoxFuture;
use jiff::Timestamp;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Answers with the caller's identity and serial number, and refuses any request but an empty one.
struct Mirror;

impl Handler for Mirror {
    fn admit(&self, _: &Caller, _: &str) -> Result<Admission, Error> {
        Ok(Admission::up_to(1000))
    }

    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        _: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            match request.is_empty() {
                true => Ok(name(caller).into()),
                false => Err(ledger::Rule::Ties.refuse("nein, ü").into()),
            }
        })
    }
}

fn name(caller: &Caller) -> String {
    format!("{} {}", caller.identity, caller.serial)
}

struct Site {
    folder: TempDir,
    authority: Authority,
}

impl Site {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::create(&folder.path().join("ca")).unwrap();
        Self { folder, authority }
    }

    fn issue(&self, identity: &str) -> Credentials {
        let folder = self.folder.path().join(identity);
        self.authority.issue(&who(identity), &folder).unwrap()
    }

    /// The three steps, as a company and the administrator take them.
    fn renew(&self, keys: &Credentials, identity: &str) -> anyhow::Result<Caller> {
        let request = pki::request(keys, &who(identity))?;
        pki::accept(
            keys,
            &self
                .authority
                .sign(&request, &who(identity), pki::DAY * 30)?,
        )
    }
}

fn who(identity: &str) -> Identity {
    identity.parse().unwrap()
}

async fn listen(keys: Credentials) -> String {
    listen_with(keys, Mirror).await
}

async fn listen_with(keys: Credentials, handler: impl Handler) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { serve(listener, &keys, Arc::new(handler)).await });
    address
}

fn dial(keys: &Credentials) -> Grpc {
    Grpc::new(keys, Duration::from_secs(60)).unwrap()
}

async fn ask(grpc: &Grpc, address: &str, bytes: usize) -> Result<Bytes, Error> {
    grpc.call(address, "/test/Ask", vec![0; bytes].into()).await
}

/// Gives out turns one at a time, and takes a request of any size.
struct Turnstile(Arc<Semaphore>);

impl Handler for Turnstile {
    fn admit(&self, _: &Caller, _: &str) -> Result<Admission, Error> {
        let turn = self.0.clone().acquire_owned();
        Ok(Admission {
            turn: Some(Box::new(|_| turn.map(|it| Ok(Box::new(it) as _)).boxed())),
            ..Admission::up_to(usize::MAX)
        })
    }

    fn handle<'a>(
        &'a self,
        _: &Caller,
        _: &str,
        body: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        async move { Ok(body.len().to_string().into()) }.boxed()
    }
}

#[tokio::test]
async fn an_upload_waits_for_its_turn_and_a_stalled_one_gives_it_up() {
    let (site, turns) = (Site::new(), Arc::new(Semaphore::new(0)));
    let address = listen_with(site.issue("replica:1"), Turnstile(turns.clone())).await;
    let (relay, keys) = (stalling_relay(address.clone()).await, site.issue("area:a"));
    let stalled = tokio::spawn(async move { ask(&dial(&keys), &relay, 1 << 20).await });
    let grpc = dial(&site.issue("area:b"));
    let early = timeout(Duration::from_millis(500), ask(&grpc, &address, 1 << 20));
    assert!(early.await.is_err());

    turns.add_permits(1);
    assert_eq!(ask(&grpc, &address, 1 << 20).await.unwrap(), "1048576");
    assert!(!stalled.is_finished());
}

#[tokio::test]
async fn a_connection_shows_its_progress_and_is_dropped_once_it_makes_none() {
    let site = Site::new();
    let turns = Arc::new(Semaphore::new(1));
    let address = listen_with(site.issue("replica:1"), Turnstile(turns)).await;
    let keys = site.issue("area:a");
    let grpc = dial(&keys);
    ask(&grpc, &address, 1 << 20).await.unwrap();
    let flow = grpc.flow(&address).unwrap();
    assert!(flow.delivered > 1 << 20 && flow.received > 0, "{flow:?}");

    let impatient = Grpc::new(&keys, Duration::from_millis(400)).unwrap();
    let relay = stalling_relay(address).await;
    let stalled = timeout(Duration::from_mins(1), ask(&impatient, &relay, 1 << 20));
    assert!(stalled.await.unwrap().unwrap_err().is_transient());
}

/// Passes on only the start of what its one client sends.
async fn stalling_relay(server: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (from_client, mut to_client) = listener.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(server).await?.into_split();
        let mut start = from_client.take(50_000);
        let sent = copy(&mut start, &mut to_server);
        tokio::try_join!(sent, copy(&mut from_server, &mut to_client))
    });
    address
}

#[tokio::test]
async fn a_running_client_picks_up_a_rotated_certificate() {
    let site = Site::new();
    let address = listen(site.issue("replica:1")).await;
    let keys = Credentials(site.folder.path().join("company"));
    let identity = "area:<b>Nørth, 1</b>";
    let first = site.renew(&keys, identity).unwrap();
    let grpc = dial(&keys);
    assert_eq!(ask(&grpc, &address, 0).await.unwrap(), name(&first));
    let second = site.renew(&keys, identity).unwrap();
    assert_ne!(first.serial, second.serial);
    assert_eq!(ask(&grpc, &address, 0).await.unwrap(), name(&second));

    fs::write(keys.identity(), "damaged").unwrap();
    assert_eq!(ask(&grpc, &address, 0).await.unwrap(), name(&second));
}

#[tokio::test]
async fn a_running_replica_picks_up_a_rotated_certificate() {
    let (old, new) = (Site::new(), Site::new());
    let keys = old.issue("replica:1");
    let address = listen(keys.clone()).await;
    ask(&dial(&old.issue("area:a")), &address, 0).await.unwrap();
    // A client shows which certificate the replica has only by trusting it or not.
    fs::remove_file(keys.authority()).unwrap();
    new.authority.issue(&who("replica:1"), &keys.0).unwrap();
    ask(&dial(&new.issue("area:a")), &address, 0).await.unwrap();
}

#[tokio::test]
async fn both_ends_must_have_the_authoritys_certificate() {
    let (site, stranger) = (Site::new(), Site::new());
    let address = listen(site.issue("replica:1")).await;
    let forged = stranger.issue("admin:admin");
    fs::copy(site.issue("area:a").authority(), forged.authority()).unwrap();
    assert!(ask(&dial(&forged), &address, 0).await.is_err());

    let grpc = dial(&site.issue("area:a"));
    for impostor in [stranger.issue("replica:1"), site.issue("area:b")] {
        let refusal = ask(&grpc, &listen(impostor).await, 0).await;
        assert!(matches!(refusal, Err(Error::Unavailable(why)) if why.contains("certificate")));
    }
}

/// A mirror whose agreed time can be set.
struct Dated(Arc<Mutex<Timestamp>>);

impl Handler for Dated {
    fn admit(&self, caller: &Caller, method: &str) -> Result<Admission, Error> {
        Mirror.admit(caller, method)
    }

    fn agreed_time(&self) -> Option<Timestamp> {
        Some(*self.0.lock().unwrap())
    }

    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Mirror.handle(caller, method, request)
    }
}

#[tokio::test]
async fn certificates_are_judged_by_the_agreed_time_and_not_by_the_machines() {
    let (site, agreed) = (Site::new(), Arc::new(Mutex::new(Timestamp::now())));
    let address = listen_with(site.issue("replica:1"), Dated(agreed.clone())).await;
    let (keys, far) = (
        site.issue("area:a"),
        Timestamp::now() + Duration::from_hours(24 * 4000),
    );
    let connected = dial(&keys);
    ask(&connected, &address, 0).await.unwrap();

    let refused = ask(&dial(&keys).dating_by(move || Some(far)), &address, 0).await;
    assert!(refused.unwrap_err().to_string().contains("expired"));

    *agreed.lock().unwrap() = far;
    let denied = ask(&connected, &address, 0).await;
    assert!(matches!(denied, Err(Error::Denied(_))), "{denied:?}");
    // A new connection gets no further than its handshake.
    assert!(
        ask(&dial(&keys), &address, 0)
            .await
            .unwrap_err()
            .is_transient()
    );
}

#[tokio::test]
async fn a_replica_dials_whatever_its_clock_says_but_no_peer_whose_certificate_ends_first() {
    let (site, folder) = (Site::new(), TempDir::new().unwrap());
    let (brief, identity) = (Credentials(folder.path().into()), who("replica:1"));
    let request = pki::request(&brief, &identity).unwrap();
    let signed = site
        .authority
        .sign(&request, &identity, pki::DAY * 10)
        .unwrap();
    pki::accept(&brief, &signed).unwrap();
    let (address, keys) = (listen(brief).await, site.issue("replica:2"));
    let ask_in = async |keys, days: i64| {
        let time = Timestamp::now() + jiff::SignedDuration::from_hours(24 * days);
        ask(&dial(keys).dating_by(move || Some(time)), &address, 0).await
    };
    ask_in(&keys, -400).await.unwrap();
    ask_in(&keys, 400).await.unwrap();
    let refusal = ask_in(&keys, 20).await.unwrap_err().to_string();
    assert!(refusal.contains("expired"), "{refusal}");
    let elsewhere = Site::new();
    let foreign = elsewhere.issue("replica:2");
    let refusal = ask_in(&foreign, 400).await.unwrap_err().to_string();
    assert!(refusal.contains("invalid peer certificate"), "{refusal}");
}

#[tokio::test]
async fn failures_cross_the_wire_whole() {
    let site = Site::new();
    let address = listen(site.issue("replica:1")).await;
    let grpc = dial(&site.issue("area:a"));
    let refusal = ledger::Rule::Ties.refuse("nein, ü");
    assert_eq!(ask(&grpc, &address, 1000).await, Err(refusal.into()));
    let too_large = ask(&grpc, &address, 20_000_000).await;
    assert!(matches!(too_large, Err(Error::Invalid(_))), "{too_large:?}");
}

#[test]
fn only_the_requested_identity_and_key_are_certified() {
    let (site, stranger) = (Site::new(), Site::new());
    let keys = site.issue("area:a");
    let cause = |error: anyhow::Error| error.to_string();

    let greedy = pki::request(&keys, &who("admin:a")).unwrap();
    let refusal = site.authority.sign(&greedy, &who("area:a"), pki::DAY * 30);
    assert_eq!(
        cause(refusal.unwrap_err()),
        "it asks for admin:a, not area:a"
    );

    let older = pki::request(&keys, &who("area:a")).unwrap();
    let answer = site
        .authority
        .sign(&older, &who("area:a"), pki::DAY * 30)
        .unwrap();
    pki::request(&keys, &who("area:a")).unwrap();
    assert!(cause(pki::accept(&keys, &answer).unwrap_err()).contains("last request"));
    assert!(cause(stranger.renew(&keys, "area:a").unwrap_err()).contains("another authority"));
    assert!(Authority::create(&site.folder.path().join("ca")).is_err());
}

#[test]
fn an_answer_that_is_not_valid_now_replaces_no_working_key() {
    let site = Site::new();
    let keys = site.issue("area:a");
    let before = keys.holder().unwrap();
    let request = pki::request(&keys, &who("area:a")).unwrap();

    // The authority can't be made to sign for another time, so this signs with its key.
    let read = |name| fs::read_to_string(site.folder.path().join("ca").join(name)).unwrap();
    let key = rcgen::KeyPair::from_pem(&read("ca.key")).unwrap();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read("ca.pem"), key).unwrap();
    for (year, cause) in [
        (2020, "expired at 2021-01-01"),
        (2200, "valid only from 2200-01-01"),
    ] {
        let mut asked = rcgen::CertificateSigningRequestParams::from_pem(&request).unwrap();
        asked.params.not_before = rcgen::date_time_ymd(year, 1, 1);
        asked.params.not_after = rcgen::date_time_ymd(year + 1, 1, 1);
        let answer = asked.signed_by(&issuer).unwrap().pem() + &read("ca.pem");
        let refusal = pki::accept(&keys, &answer).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(keys.holder().unwrap().serial, before.serial);
    }
}

#[test]
fn a_folder_keeps_its_identity_and_its_authority() {
    let (site, stranger) = (Site::new(), Site::new());
    let keys = site.issue("area:a");
    let before = keys.holder().unwrap();
    let issued = site.authority.issue(&who("area:b"), &keys.0).map(drop);
    for refusal in [issued, site.renew(&keys, "area:b").map(drop)] {
        assert!(refusal.unwrap_err().to_string().contains("key of area:a"));
    }
    assert!(stranger.authority.issue(&who("area:a"), &keys.0).is_err());
    assert_eq!(keys.holder().unwrap(), before);
}

#[test]
fn root_leaves_keys_with_the_user_whose_folder_they_are_in() {
    const NOBODY: u32 = 65534;
    let site = Site::new();
    let home = site.folder.path().join("home");
    fs::create_dir(&home).unwrap();
    // Any other user can only keep the folder, and then the keys must be that user's.
    _ = chown(&home, Some(NOBODY), Some(NOBODY));
    let keys = (site.authority.issue(&who("area:a"), &home)).unwrap();
    site.renew(&keys, "area:a").unwrap();
    let owner = home.metadata().unwrap().uid();
    for path in [keys.identity(), keys.authority()] {
        assert_eq!(path.metadata().unwrap().uid(), owner, "{path:?}");
    }
}

#[tokio::test]
async fn a_new_certificate_that_fails_to_load_is_tried_again() {
    let site = Site::new();
    let address = listen(site.issue("replica:1")).await;
    let keys = site.issue("area:a");
    let (grpc, aside) = (dial(&keys), keys.0.join("aside"));
    let second = site.renew(&keys, "area:a").unwrap();
    fs::rename(keys.authority(), &aside).unwrap();
    assert_ne!(ask(&grpc, &address, 0).await.unwrap(), name(&second));
    fs::rename(&aside, keys.authority()).unwrap();
    assert_eq!(ask(&grpc, &address, 0).await.unwrap(), name(&second));
}

#[test]
fn keys_are_readable_by_their_owner_only() {
    let site = Site::new();
    let keys = site.issue("area:a");
    pki::request(&keys, &who("area:a")).unwrap();
    let ca = site.folder.path().join("ca/ca.key");
    for key in [keys.identity(), keys.0.join("requested.key"), ca] {
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::set_permissions(keys.identity(), fs::Permissions::from_mode(0o640)).unwrap();
    let refusal = Grpc::new(&keys, Duration::MAX).err().unwrap();
    assert!(format!("{refusal:#}").contains("chmod 600"));
}

#[test]
fn the_published_service_lists_exactly_our_calls() {
    let lines = include_str!("../proto/registry.proto").lines();
    let published = lines.filter_map(|line| Some(line.strip_prefix("  rpc ")?.split_once('(')?.0));
    let published: Vec<_> = published
        .map(|name| format!("/flexgate.v1.Registry/{name}"))
        .collect();
    let ours: Vec<_> = Method::ALL.iter().map(|method| method.path()).collect();
    assert_eq!(published, ours);
}

#[tokio::test]
async fn one_identity_cannot_take_up_every_connection() {
    let site = Site::new();
    let address = listen(site.issue("replica:1")).await;
    let keys = site.issue("area:a");
    let held: Vec<_> = (0..64).map(|_| dial(&keys)).collect();
    for grpc in &held {
        ask(grpc, &address, 0).await.unwrap();
    }
    let one_more = ask(&dial(&keys), &address, 0).await;
    assert!(one_more.unwrap_err().is_transient());
    ask(&dial(&site.issue("area:b")), &address, 0)
        .await
        .unwrap();
}
