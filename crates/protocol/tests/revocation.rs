//! Clients and revoked replicas, over loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use flexgate_protocol::calls::{Call, ListRevocations, Message, Ping, Revocations};
use flexgate_protocol::pki::{self, Authority};
use flexgate_protocol::{
    Admission, Caller, Client, Connection, Credentials, Error, Grpc, Handler, Health, Revoked,
    Transport, serve,
};
use futures::future::BoxFuture;
use tempfile::TempDir;
use tokio::net::TcpListener;

/// Hands out its notices, and answers any other call as a ping.
#[derive(Default)]
struct Replica {
    notices: std::sync::Mutex<Vec<String>>,
    pings: AtomicUsize,
}

impl Handler for Replica {
    fn admit(&self, _: &Caller, _: &str) -> Result<Admission, Error> {
        Ok(Admission::up_to(1000))
    }

    fn handle<'a>(
        &'a self,
        _: &Caller,
        method: &str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let reply = if method == ListRevocations::METHOD {
            let notices = self.notices.lock().unwrap().clone();
            let health = None;
            Revocations { notices, health }.encode()
        } else {
            self.pings.fetch_add(1, Relaxed);
            Health::default().encode()
        };
        Box::pin(async { Ok(reply) })
    }
}

struct Cluster {
    folder: TempDir,
    authority: Authority,
    replicas: Vec<(String, Credentials, Arc<Replica>)>,
}

impl Cluster {
    async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::create(&folder.path().join("ca")).unwrap();
        let mut cluster = Self {
            folder,
            authority,
            replicas: Vec::new(),
        };
        for id in 1..=3 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let (keys, replica) = (cluster.issue(&format!("replica:{id}")), Arc::default());
            cluster
                .replicas
                .push((address, keys.clone(), Arc::clone(&replica)));
            tokio::spawn(async move { serve(listener, &keys, replica).await });
        }
        cluster
    }

    fn issue(&self, identity: &str) -> Credentials {
        let folder = self.folder.path().join(identity);
        self.authority
            .issue(&identity.parse().unwrap(), &folder)
            .unwrap()
    }

    fn client(&self) -> Client {
        let connection = Connection {
            replicas: self.replicas.iter().map(|it| it.0.clone()).collect(),
            identity: self.issue("area:a"),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        Client::connect(&connection).unwrap()
    }

    /// Only the other replicas tell of it.
    fn revoke_first(&self, authority: &Authority) {
        let holder = self.replicas[0].1.holder().unwrap();
        let notice = authority.revocation(&holder, String::new()).unwrap().notice;
        for (.., replica) in &self.replicas[1..] {
            replica.notices.lock().unwrap().extend(notice.clone());
        }
    }

    async fn trusts_first(&self, client: &Client) -> bool {
        match client.call_at(&self.replicas[0].0, Ping {}).await {
            Err(error) if error.to_string().contains("revoked") => false,
            answer => answer.map(|_| true).unwrap(),
        }
    }
}

#[tokio::test]
async fn a_new_client_sends_nothing_to_a_revoked_replica_until_it_has_a_new_certificate() {
    let cluster = Cluster::new().await;
    cluster.revoke_first(&cluster.authority);
    let client = cluster.client();
    assert!(!cluster.trusts_first(&client).await);
    client.call(Ping {}).await.unwrap();
    assert_eq!(cluster.replicas[0].2.pings.load(Relaxed), 0);

    cluster.issue("replica:1");
    assert!(cluster.trusts_first(&client).await);
}

#[tokio::test]
async fn a_running_client_learns_of_a_revocation_from_the_one_replica_that_tells() {
    // Each client has its own order of the replicas.
    for _ in 0..8 {
        learn_within_half_a_minute().await;
    }
}

async fn learn_within_half_a_minute() {
    let cluster = Cluster::new().await;
    let client = cluster.client();
    assert!(cluster.trusts_first(&client).await);
    cluster.revoke_first(&cluster.authority);
    cluster.replicas[2].2.notices.lock().unwrap().clear();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(30)).await;
    tokio::time::resume();
    for _ in 0..100 {
        if !cluster.trusts_first(&client).await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("it never asked the replica that knows");
}

#[tokio::test]
async fn a_notice_for_a_whole_replica_covers_its_earlier_certificates_but_the_one_kept() {
    let cluster = Cluster::new().await;
    let issue = |identity| cluster.issue(identity).holder().unwrap();
    let (other, kept, stolen) = (issue("replica:2"), issue("replica:1"), issue("replica:1"));
    let order = ledger::RevokeAll {
        identity: "replica:1".into(),
        issued_before: stolen.issued + Duration::from_secs(1),
        keep: Some(kept.serial.clone()),
        keep_issued: None,
        note: String::new(),
        notice: None,
    };
    let sweep = ledger::Sweep {
        order: order.clone(),
        unaware_before: None,
    };
    let notice = cluster.authority.notice_of(&sweep).unwrap();
    let (revoked, notice) = (Revoked::default(), notice.unwrap());
    pki::read_notice(&cluster.replicas[1].1, &notice, &revoked).unwrap();
    let next = Caller {
        issued: order.issued_before,
        ..stolen.clone()
    };
    let verdicts = [other, kept, stolen, next].map(|it| revoked.contains(&it));
    assert_eq!(verdicts, [false, false, true, false]);

    for (.., replica) in &cluster.replicas[1..] {
        replica.notices.lock().unwrap().push(notice.clone());
    }
    assert!(!cluster.trusts_first(&cluster.client()).await);
}

#[tokio::test]
async fn a_sweep_covers_a_certificate_that_is_dated_ahead_unless_its_issuer_knew_of_it() {
    for keep in [None, Some("1")] {
        let cluster = Cluster::new().await;
        let issue = |hours| {
            let holder = cluster.issue("replica:1").holder().unwrap();
            let issued = holder.issued + Duration::from_hours(hours);
            Caller { issued, ..holder }
        };
        let (now, early, far) = (issue(0).issued, issue(1), issue(48));
        let order = ledger::RevokeAll {
            identity: "replica:1".into(),
            issued_before: now,
            keep: keep.map(Into::into),
            keep_issued: None,
            note: String::new(),
            notice: None,
        };
        let unaware_before = cluster.authority.note_revocation(&order).ok();
        let notice = cluster.authority.notice_of(&ledger::Sweep {
            order,
            unaware_before,
        });
        let revoked = Revoked::default();
        pki::read_notice(&cluster.replicas[1].1, &notice.unwrap().unwrap(), &revoked).unwrap();
        assert_eq!(
            [early, far, issue(1)].map(|it| revoked.contains(&it)),
            [true, true, false]
        );
    }
}

#[tokio::test]
async fn a_notice_that_the_authority_did_not_sign_is_ignored() {
    let (cluster, stranger) = (Cluster::new().await, Cluster::new().await);
    cluster.revoke_first(&stranger.authority);
    assert!(cluster.trusts_first(&cluster.client()).await);
    assert!(pki::read_notice(&cluster.replicas[0].1, "nonsense", &Revoked::default()).is_err());
}

#[tokio::test]
async fn an_open_connection_is_left_once_its_certificate_is_revoked() {
    let (cluster, revoked) = (Cluster::new().await, Revoked::default());
    let (address, keys, _) = &cluster.replicas[0];
    let grpc = Grpc::new(&cluster.replicas[1].1, Duration::from_secs(60)).unwrap();
    let grpc = grpc.refusing(revoked.clone());
    let ping = || grpc.call(address, Ping::METHOD, Bytes::new());
    ping().await.unwrap();
    revoked.insert(keys.holder().unwrap().serial, None);
    assert!(matches!(ping().await, Err(Error::Unavailable(why)) if why.contains("revoked")));
}
