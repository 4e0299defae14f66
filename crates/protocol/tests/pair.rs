//! Who may use the link between an area's two copies.

use bytes::Bytes;
use flexgate_protocol::pair::{LOCAL, Link, Listener};
use flexgate_protocol::pki::{self, Authority, Successor};
use flexgate_protocol::{Caller, Connection, Credentials, Transport};

fn link_of(keys: &Credentials, rehearsal: bool) -> Link {
    let registry = Connection {
        replicas: Vec::new(),
        identity: keys.clone(),
        history: None,
        sync_history: false,
        rehearsal,
    };
    Link::new(&registry).unwrap()
}

#[tokio::test]
async fn a_copy_of_any_name_is_reached_but_only_from_its_own_kind_of_cluster() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let keys = authority.issue(&"area:Süd".parse().unwrap(), &top.path().join("keys"));
    let keys = keys.unwrap();
    let [inner, outer] =
        ["inner", "outer"].map(|it| format!("{LOCAL}{}/{it}", top.path().display()));
    for is_rehearsal in [false, true] {
        let [own, other] = [is_rehearsal, !is_rehearsal].map(|it| link_of(&keys, it));
        let listener = Listener::bind(&inner).await.unwrap();
        let relay = Listener::bind(&outer).await.unwrap();
        let calls = async {
            own.call(&outer, "lane", Bytes::new()).await.unwrap();
            let refusal = other.call(&outer, "lane", Bytes::new()).await.unwrap_err();
            assert!(refusal.to_string().contains("rehearsal"), "{refusal}");
        };
        tokio::select! {
            never = own.serve(&listener, std::future::ready) => match never {},
            never = relay.relay(|it| (it == "Süd").then(|| inner.clone())) => match never {},
            () = calls => {}
        }
    }
}

#[tokio::test]
async fn only_a_holder_of_the_same_certificate_is_answered() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let link = |identity: &str, folder| {
        let keys = top.path().join(folder);
        authority.issue(&identity.parse().unwrap(), &keys).unwrap();
        link_of(&Credentials(keys), false)
    };
    let own = link("area:a", "own");
    let [inner, outer] =
        ["inner", "outer"].map(|it| format!("{LOCAL}{}/{it}", top.path().display()));
    let (listener, relay) = (
        Listener::bind(&inner).await.unwrap(),
        Listener::bind(&outer).await.unwrap(),
    );
    let calls = async {
        for length in [0, 1, 3 << 20] {
            let request = Bytes::from_iter((0..length).map(|it| (it % 251) as u8));
            assert!(own.call(&outer, "lane", request.clone()).await.unwrap() == request);
        }
        for other in [link("area:a", "replaced"), link("area:b", "neighbour")] {
            let refusal = other.call(&outer, "lane", Bytes::new()).await.unwrap_err();
            assert!(
                refusal.to_string().contains("different certificates"),
                "{refusal}"
            );
        }
    };
    tokio::select! {
        never = own.serve(&listener, std::future::ready) => match never {},
        never = relay.relay(|_| Some(inner.clone())) => match never {},
        () = calls => {}
    }
}

#[tokio::test]
async fn a_renewed_copy_is_answered_but_not_whoever_a_replica_calls_one() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let issue = |identity: &str, folder| {
        let keys = authority.issue(&identity.parse().unwrap(), &top.path().join(folder));
        keys.unwrap()
    };
    let (keys, replica) = (issue("area:a", "own"), issue("replica:1", "replica"));
    let (first, copy) = (keys.holder().unwrap(), issue("area:a", "copy"));
    std::fs::copy(keys.identity(), copy.identity()).unwrap();
    let renew =
        |caller: &Caller, request: &str| pki::renew(&replica, caller, request, first.expires);
    let successor = Successor::new(&copy).unwrap();
    let answer = renew(&first, &successor.request).unwrap().0;
    successor.install(&answer).unwrap();

    let thief = issue("area:a", "thief");
    let request = pki::request(&thief, &first.identity).unwrap();
    let key = std::fs::read_to_string(thief.0.join("requested.key")).unwrap();
    let forged = key + &renew(&first, &request).unwrap().0;
    for name in ["identity.pem", "first.pem"] {
        pki::write_private(&thief.0.join(name), forged.as_bytes()).unwrap();
    }

    let address = format!("{LOCAL}{}/socket", top.path().display());
    let (own, listener) = (
        link_of(&keys, false),
        Listener::bind(&address).await.unwrap(),
    );
    let is_answered = async |keys| {
        let link = link_of(keys, false);
        link.call(&address, "lane", Bytes::new()).await.is_ok()
    };
    tokio::select! {
        never = own.serve(&listener, std::future::ready) => match never {},
        both = async { [is_answered(&copy).await, is_answered(&thief).await] } => assert_eq!(both, [true, false]),
    }
}

#[tokio::test]
async fn a_first_key_lets_no_one_in_once_its_certificate_has_ended() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let (keys, area) = (
        Credentials(top.path().join("keys")),
        "area:a".parse().unwrap(),
    );
    let (request, life) = (
        pki::request(&keys, &area).unwrap(),
        std::time::Duration::from_secs(2),
    );
    pki::accept(&keys, &authority.sign(&request, &area, life).unwrap()).unwrap();
    let address = format!("{LOCAL}{}/socket", top.path().display());
    let (link, listener) = (
        link_of(&keys, false),
        Listener::bind(&address).await.unwrap(),
    );
    tokio::time::sleep(2 * life).await;
    tokio::select! {
        never = link.serve(&listener, std::future::ready) => match never {},
        reply = link.call(&address, "lane", Bytes::new()) => assert!(reply.unwrap_err().to_string().contains("expired")),
    }
}

#[tokio::test]
async fn a_connection_needs_the_machines_port_only_to_begin() {
    let top = tempfile::tempdir().unwrap();
    let authority = Authority::create(&top.path().join("ca")).unwrap();
    let keys = authority.issue(&"area:a".parse().unwrap(), &top.path().join("keys"));
    let own = link_of(&keys.unwrap(), false);
    let inner = format!("{LOCAL}{}/inner", top.path().display());
    let listener = Listener::bind(&inner).await.unwrap();
    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (outer, port) = (port.local_addr().unwrap().to_string(), Listener::Port(port));
    let calls = async {
        tokio::select! {
            never = port.relay(|_| Some(inner.clone())) => match never {},
            first = own.call(&outer, "lane", Bytes::new()) => drop(first.unwrap()),
        }
        drop(port);
        let large = Bytes::from(vec![7; 3 << 20]);
        assert!(own.call(&outer, "lane", large.clone()).await.unwrap() == large);
    };
    tokio::select! {
        never = own.serve(&listener, std::future::ready) => match never {},
        () = calls => {}
    }
}
