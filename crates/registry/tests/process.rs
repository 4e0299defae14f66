//! A replica on a real disk and real sockets: its config, its folder and its health endpoint.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::time::Duration;

use flexgate_registry::{Config, Image, LOG_FILE, Peer, State, run};
use ledger::{Event, EventKind, Record};
use protocol::calls::{Form, MAX_MESSAGE_BYTES};
use protocol::pki::Authority;
use protocol::{Client, Connection, Member};
use tokio::net::TcpSocket;

fn config(folder: &Path) -> (Config, Authority) {
    let authority = Authority::create(&folder.join("authority")).unwrap();
    (replica(&authority, folder, 1), authority)
}

fn replica(authority: &Authority, folder: &Path, id: u64) -> Config {
    let keys = folder.join(format!("keys-{id}"));
    let identity = authority.issue(&format!("replica:{id}").parse().unwrap(), &keys);
    // Bound for good but not listening, these keep their ports for the replica.
    let held = Box::leak(Box::new([(); 2].map(|()| TcpSocket::new_v4().unwrap())));
    let [listen, metrics] = held.each_ref().map(|socket| {
        socket.set_reuseaddr(true).unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket.local_addr().unwrap()
    });
    Config {
        id,
        listen,
        state: folder.join(format!("state-{id}")),
        metrics: Some(metrics),
        reserve_mb: Some(1),
        payloads_given_up: None,
        history: None,
        identity: identity.unwrap(),
        replicas: Vec::new(),
    }
}

fn refusal(config: Config) -> String {
    format!("{:#}", run(config).unwrap_err())
}

/// Asks until the answer holds `expected`.
fn wait_for(address: SocketAddr, path: &str, expected: &str) {
    let get = || {
        let (mut socket, mut answer) = (TcpStream::connect(address)?, String::new());
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
        socket.read_to_string(&mut answer).map(|_| answer)
    };
    let answers = (0..1200).map(|_| get().unwrap_or_default());
    let mut answers = answers.inspect(|_| std::thread::sleep(Duration::from_millis(50)));
    assert!(answers.any(|it| it.contains(expected)), "{:?}", get());
}

#[tokio::test]
async fn a_replica_is_healthy_only_once_formed_and_keeps_its_folder_to_itself() {
    let folder = tempfile::tempdir().unwrap();
    let (config, authority) = config(folder.path());
    let (own, metrics) = (config.clone(), config.metrics.unwrap());
    std::thread::spawn(|| run(own));
    wait_for(metrics, "/health", "recovering");
    wait_for(metrics, "/metrics", "flexgate_registry_serving 0");

    let address = config.listen.to_string();
    let identity = authority.issue(&"admin:a".parse().unwrap(), &folder.path().join("admin"));
    let admin = Client::connect(&Connection {
        replicas: vec![address.clone()],
        identity: identity.unwrap(),
        history: None,
        sync_history: false,
        rehearsal: false,
    });
    let admin = admin.unwrap();
    let member = |id| Member {
        id,
        address: address.clone(),
    };
    let members = vec![member(1), member(2)];
    let unlisted = admin.call_at(&address, Form { members }).await.unwrap_err();
    assert!(
        unlisted.to_string().contains("config lacks 2"),
        "{unlisted}"
    );
    let members = vec![member(1)];
    let obstacle = config.identity.0.join("landmark");
    std::fs::create_dir(&obstacle).unwrap();
    admin.call(Form { members }).await.unwrap();
    wait_for(metrics, "/health", "can't write `landmark`");
    std::fs::remove_dir(obstacle).unwrap();
    wait_for(metrics, "/health", "200 OK");
    wait_for(metrics, "/metrics", "flexgate_registry_leading 1");

    let twin = std::thread::spawn(|| refusal(config)).join().unwrap();
    assert!(twin.contains("another replica is using"), "{twin}");
}

#[test]
fn an_empty_replica_recovers_a_log_larger_than_any_message_of_a_client() {
    let folder = tempfile::tempdir().unwrap();
    let (mut full, authority) = config(folder.path());
    let mut empty = replica(&authority, folder.path(), 2);
    let members = [&full, &empty].map(|it| (it.id, it.listen.to_string()));
    full.replicas = (members.clone().map(|(id, address)| Peer { id, address })).into();
    empty.replicas = full.replicas.clone();

    let mut state = State::default();
    let event = Record::Event(Event {
        revision: 0,
        at: jiff::Timestamp::UNIX_EPOCH,
        cycle: 0,
        area: None,
        kind: EventKind::Enrolled,
        detail: "x".repeat(MAX_MESSAGE_BYTES + 1),
    });
    state.archive.push(event, usize::MAX).unwrap();
    let image = Image::founding(members.into()).unwrap().with_state(&state);
    let disk = disk::RealDisk::open(&full.state).unwrap();
    image.unwrap().save(&disk).unwrap();

    let (metrics, log) = (empty.metrics.unwrap(), empty.state.join(LOG_FILE));
    for config in [full, empty] {
        std::thread::spawn(|| run(config));
    }
    wait_for(metrics, "/health", "200 OK");
    assert!(log.metadata().unwrap().len() > MAX_MESSAGE_BYTES as u64);
}

#[test]
fn a_replica_listed_twice_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let (mut config, _) = config(folder.path());
    let address = config.listen.to_string();
    config.replicas = vec![Peer { id: 1, address }; 2];
    assert_eq!(refusal(config), "replicas: 1 is listed twice");
}

#[test]
fn a_backup_is_refused_as_a_state_folder() {
    let folder = tempfile::tempdir().unwrap();
    let (config, _) = config(folder.path());
    let state = folder.path().join("live");
    let image = Image::founding([(1, config.listen.to_string())].into()).unwrap();
    image.save(&disk::RealDisk::open(&state).unwrap()).unwrap();
    flexgate_registry::back_up(&state, &config.state, false).unwrap();
    // A replica that got past the folder would fail on its port, and not run for ever.
    let _taken = std::net::TcpListener::bind(config.listen).unwrap();
    assert!(refusal(config).contains("is a backup"));
}

#[test]
fn a_log_of_another_version_is_refused_and_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let (config, _) = config(folder.path());
    let format = disk::Format {
        name: "registry log",
        version: 999,
    };
    let (log, bytes) = (config.state.join(LOG_FILE), format.encode(&()).unwrap());
    std::fs::create_dir(&config.state).unwrap();
    std::fs::write(&log, &bytes).unwrap();
    assert!(refusal(config).contains("version 999"));
    assert_eq!(std::fs::read(log).unwrap(), bytes);
}
