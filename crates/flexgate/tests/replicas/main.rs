//! Replica processes on real disks: what a wiped one may do, and whom a revoked one may serve.

mod members;
mod privacy;
mod renewal;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use jiff::Timestamp;
use ledger::{Begin, Enrol, Settings};
use protocol::calls::{Form, ListRevocations, Ping};
use protocol::clock::OFFSET_FILE_VARIABLE;
use protocol::pki::Authority;
use protocol::{Client, Connection, Credentials, Health, Member, Span, Submission};
use summary::Digest;
use tempfile::TempDir;
use tokio::net::TcpSocket;

const LIMIT: Duration = Duration::from_secs(120);
/// More than any disk has, so that no payload can be saved.
const NO_ROOM_MB: u64 = 1 << 40;

const MACHINES: usize = 6;

struct Cluster {
    folder: TempDir,
    authority: Authority,
    members: Vec<Member>,
    running: [Option<Process>; MACHINES],
    /// Keeps other tests off the replicas' ports while they are down.
    ports: [TcpSocket; MACHINES],
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

impl Cluster {
    async fn formed() -> Self {
        Self::formed_of(3).await
    }

    async fn formed_of(founders: usize) -> Self {
        let folder = TempDir::new().unwrap();
        let ports = [(); MACHINES].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        });
        let addresses = ports
            .each_ref()
            .map(|it| it.local_addr().unwrap().to_string());
        let members = (1..)
            .zip(addresses)
            .map(|(id, address)| Member { id, address });
        let mut cluster = Self {
            authority: Authority::create(&folder.path().join("authority")).unwrap(),
            folder,
            members: members.take(founders).collect(),
            running: Default::default(),
            ports,
        };
        (0..founders).for_each(|index| cluster.start(index, 1));
        let (admin, members) = (cluster.client("admin:admin"), cluster.members.clone());
        admin.call(Form { members }).await.unwrap();
        let (start, settings) = (Timestamp::UNIX_EPOCH, Settings::default());
        admin.call(Begin { start, settings }).await.unwrap();
        cluster
    }

    fn keys(&self, identity: &str) -> Credentials {
        let folder = self.folder.path().join(identity);
        self.authority
            .issue(&identity.parse().unwrap(), &folder)
            .unwrap()
    }

    fn state(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("state-{index}"))
    }

    fn start(&mut self, index: usize, reserve_mb: u64) {
        self.running[index] = None;
        let Member { id, address } = &self.members[index];
        let peers = self.members.iter().cloned();
        let config = registry::Config {
            id: *id,
            listen: address.parse().unwrap(),
            state: self.state(index),
            metrics: None,
            reserve_mb: Some(reserve_mb),
            payloads_given_up: None,
            history: None,
            identity: self.keys(&format!("replica:{id}")),
            replicas: peers
                .map(|Member { id, address }| registry::Peer { id, address })
                .collect(),
        };
        let file = self.folder.path().join(format!("{id}.toml"));
        fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
        command
            .args(["registry", "--config"])
            .arg(file)
            .env(OFFSET_FILE_VARIABLE, self.folder.path().join("clock"))
            .stderr(Stdio::null());
        self.running[index] = Some(Process(command.spawn().unwrap()));
    }

    fn client(&self, identity: &str) -> Client {
        self.client_of(identity, &self.members)
    }

    fn client_of(&self, identity: &str, listed: &[Member]) -> Client {
        let connection = Connection {
            replicas: listed.iter().map(|it| it.address.clone()).collect(),
            identity: self.keys(identity),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        Client::connect(&connection).unwrap().giving_up_after(LIMIT)
    }

    /// What `admin revoke` complains of.
    fn revoke(&self, arguments: &str) -> String {
        let replicas: Vec<_> = self.members.iter().map(|it| &it.address).collect();
        let config = format!("[registry]\nreplicas = {replicas:?}\nidentity = \"admin:admin\"");
        fs::write(self.folder.path().join("flexgate.toml"), config).unwrap();
        let revoked = Command::new(env!("CARGO_BIN_EXE_flexgate"))
            .args("admin revoke --ca authority --note why --timeout 120".split(' '))
            .args(arguments.split(' '))
            .current_dir(&self.folder)
            .output();
        String::from_utf8(revoked.unwrap().stderr).unwrap()
    }

    async fn save_summaries(&self, count: u64) -> Vec<Digest> {
        self.enrol_a().await;
        let session = self.client("area:a").start("a").await.unwrap();
        let mut digests = Vec::new();
        for version in 1..=count {
            let summary =
                synthetic::summaries::stand_in("a", 10.0, Timestamp::UNIX_EPOCH, 96, version);
            let submission = Submission {
                version,
                cycle: 1,
                ties: Default::default(),
                terms: Default::default(),
                payload: summary.encode_naming(Digest::of(b"a stand-in")).into(),
            };
            digests.push(Digest::of(&submission.payload));
            session.submit(submission).await.unwrap();
        }
        digests
    }

    async fn enrol_a(&self) {
        let enrol = Enrol {
            area: "a".into(),
            operator: "operator".into(),
            terms: Default::default(),
            fallback: Default::default(),
        };
        self.client("admin:admin").call(enrol).await.unwrap();
    }

    async fn wait_for(&self, index: usize, holds: impl Fn(Health) -> bool) {
        let (admin, address) = (self.client("admin:admin"), &self.members[index].address);
        let poll = async {
            while !admin.call_at(address, Ping {}).await.is_ok_and(&holds) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(LIMIT, poll).await.unwrap();
    }

    /// Whether a read is answered in the time of several elections.
    async fn answers(&self) -> bool {
        let admin = self.client("admin:admin");
        admin
            .giving_up_after(Duration::from_secs(5))
            .overview()
            .await
            .is_ok()
    }
}

#[tokio::test]
async fn a_wiped_replica_neither_votes_nor_answers_until_its_payloads_are_back() {
    let mut cluster = Cluster::formed().await;
    let digests = cluster.save_summaries(20).await;
    cluster.running[0] = None;
    fs::remove_dir_all(cluster.state(0)).unwrap();
    cluster.start(0, NO_ROOM_MB);
    cluster.wait_for(0, |it| it.last_log_index > 20).await;
    // With its log but no vote, it can't make a majority with the one that is left.
    cluster.running[1] = None;
    assert!(!cluster.answers().await);

    cluster.start(1, 1);
    cluster.start(0, 1);
    cluster.wait_for(0, |it| it.serving).await;
    cluster.running[0] = None;
    let disk = disk::RealDisk::open(cluster.state(0)).unwrap();
    let packs = registry::Packs::read(&disk).unwrap();
    for digest in digests {
        let holding = packs.holding(&disk, digest);
        assert!(matches!(holding, registry::Holding::Intact(it) if Digest::of(&it) == digest));
    }
}

#[tokio::test]
async fn a_revoked_replica_counts_for_neither_clients_nor_other_replicas() {
    let mut cluster = Cluster::formed().await;
    let holder = Credentials(cluster.folder.path().join("replica:1"))
        .holder()
        .unwrap();
    let revoke = cluster
        .authority
        .revocation(&holder, "stolen".into())
        .unwrap();
    let admin = cluster.client("admin:admin");
    admin.call(revoke).await.unwrap();
    let poll = async {
        let address = &cluster.members[0].address;
        while cluster
            .client("viewer:v")
            .call_at(address, Ping {})
            .await
            .is_ok()
        {}
        // Each of the others must have applied it.
        for Member { address, .. } in &cluster.members[1..] {
            while admin
                .call_at(address, ListRevocations {})
                .await
                .unwrap()
                .notices
                .is_empty()
            {}
        }
    };
    tokio::time::timeout(LIMIT, poll).await.unwrap();
    admin.overview().await.unwrap();

    cluster.running[1] = None;
    assert!(!cluster.answers().await);
    cluster.keys("replica:1");
    admin.overview().await.unwrap();
}

#[tokio::test]
async fn a_rotation_is_not_ended_while_the_replica_shows_its_old_certificate() {
    let cluster = Cluster::formed().await;
    let folder = cluster.folder.path();
    let (identity, elsewhere) = ("replica:1".parse().unwrap(), folder.join("elsewhere"));
    cluster.authority.issue(&identity, &elsewhere).unwrap();
    let said = cluster.revoke("replica:1 --keep elsewhere/identity.pem");
    assert!(said.contains("still shows another certificate"), "{said}");
}

#[tokio::test]
async fn a_certificate_that_the_authority_has_no_record_of_is_revoked_or_kept() {
    let cluster = Cluster::formed().await;
    let folder = cluster.folder.path();
    let eve = cluster.client("admin:eve");
    eve.overview().await.unwrap();
    let identity = "admin:eve".parse().unwrap();
    let foreign = Authority::create(&folder.join("foreign")).unwrap();
    foreign.issue(&identity, &folder.join("forged")).unwrap();
    let issued = folder.join("authority/issued");
    fs::remove_dir_all(&issued).unwrap();
    fs::create_dir(issued).unwrap();

    let said = cluster.revoke("admin:eve --keep forged/identity.pem");
    assert!(said.contains("not signed by this authority"), "{said}");
    assert_eq!(
        cluster.revoke("admin:eve --keep admin:eve/identity.pem"),
        ""
    );
    eve.overview().await.unwrap();

    let said = cluster.revoke("admin:eve");
    assert!(said.contains("no record of admin:eve"), "{said}");
    let refusal = eve.overview().await.unwrap_err().to_string();
    assert!(refusal.contains("revoked"), "{refusal}");
}

#[tokio::test]
async fn keeping_a_revoked_certificate_revokes_no_other() {
    let cluster = Cluster::formed().await;
    let folder = cluster.folder.path();
    let authority = Authority::open(&folder.join("authority")).unwrap();
    let identity = "admin:eve".parse().unwrap();
    authority.issue(&identity, &folder.join("old")).unwrap();
    let eve = cluster.client("admin:eve");
    assert_eq!(
        cluster.revoke("admin:eve --keep admin:eve/identity.pem"),
        ""
    );
    let said = cluster.revoke("admin:eve --keep old/identity.pem");
    assert!(said.contains("revoked already"), "{said}");
    eve.overview().await.unwrap();
}

#[tokio::test]
async fn keeping_a_certificate_that_its_date_revoked_revokes_no_other() {
    let cluster = Cluster::formed().await;
    let folder = cluster.folder.path();
    let authority = Authority::open(&folder.join("authority")).unwrap();
    let identity = "admin:eve".parse().unwrap();
    let old = folder.join("old");
    authority.issue(&identity, &old).unwrap();
    let issued = protocol::Credentials(old).holder().unwrap().issued;
    let order = ledger::RevokeAll {
        identity: identity.to_string(),
        issued_before: issued + jiff::SignedDuration::from_secs(1),
        keep: None,
        keep_issued: None,
        note: String::new(),
        notice: None,
    };
    cluster.client("admin:admin").call(order).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let eve = cluster.client("admin:eve");
    let said = cluster.revoke("admin:eve --keep old/identity.pem");
    assert!(said.contains("revoked already"), "{said}");
    eve.overview().await.unwrap();
}

#[tokio::test]
async fn a_certificate_from_a_folder_that_missed_a_revocation_locks_no_one_out() {
    let cluster = Cluster::formed().await;
    let (eve, notes) = (
        cluster.client("admin:eve"),
        cluster.folder.path().join("authority/revoked"),
    );
    let keys = Credentials(cluster.folder.path().join("admin:eve"));
    let (first, end_rotation) = (keys.holder().unwrap(), || {
        cluster.revoke("admin:eve --keep admin:eve/identity.pem")
    });
    assert_eq!(end_rotation(), "");
    fs::remove_dir_all(notes).unwrap();
    (0..2).for_each(|_| drop(cluster.keys("admin:eve")));
    assert!(end_rotation().contains("didn't know of the last revocation"));
    eve.overview().await.unwrap();
    assert_eq!(keys.holder().unwrap(), first);

    assert_eq!(end_rotation(), "");
    let next = cluster.keys("admin:eve").holder().unwrap();
    assert_eq!(end_rotation(), "");
    eve.overview().await.unwrap();
    assert_eq!(keys.holder().unwrap(), next);
    assert_eq!(cluster.revoke("admin:eve"), "");
    assert!(
        eve.overview()
            .await
            .unwrap_err()
            .to_string()
            .contains("revoked")
    );
}

/// The registry finds that order invalid before it looks at the certificate to keep.
#[tokio::test]
async fn a_clock_that_is_far_ahead_of_the_registrys_revokes_nothing_in_a_rotation() {
    let mut cluster = Cluster::formed().await;
    let folder = cluster.folder.path();
    let identity = "admin:eve".parse().unwrap();
    (cluster.authority.issue(&identity, &folder.join("new"))).unwrap();
    fs::write(folder.join("clock"), "-3600").unwrap();
    cluster.running = Default::default();
    (0..3).for_each(|index| cluster.start(index, 1));
    let eve = cluster.client("admin:eve");
    let said = cluster.revoke("admin:eve --keep new/identity.pem");
    assert!(said.contains("the registry's time is"), "{said}");
    eve.overview().await.unwrap();
}

#[tokio::test]
async fn a_revoked_area_is_on_fallback_before_its_unrecorded_certificates_are_revoked() {
    let cluster = Cluster::formed().await;
    cluster.save_summaries(0).await;
    let admin = cluster.client("admin:admin");
    assert_eq!(cluster.revoke("area:a"), "");
    let events = admin.timeline(Some("a"), Span::cycles(0, 1)).await.unwrap();
    let [.., standing, rest] = &events[..] else {
        panic!("{events:?}");
    };
    assert_eq!(standing.area.as_deref(), Some("a"), "{events:?}");
    assert!(rest.detail.contains("every certificate"), "{events:?}");
}
