//! One real replica, a generated grid, and areas whose summaries the test saves by hand.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use documents::{Name, Revision};
use flexgate_scheduler::{Config, FILES};
use jiff::Timestamp;
use ledger::{Begin, Ended, Enrol, Fallback, Settings, Terms};
use protocol::calls::Form;
use protocol::pki::Authority;
use protocol::{Client, Connection, Member, Session, Span, Submission};
use summary::{PERIOD, Summary};
use synthetic::transmission::{self, Demand};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

pub const AREAS: [&str; 3] = ["a", "b", "c"];
pub const PERIODS: usize = 4;
pub const FALLBACK: [f64; 2] = [5.0, 1.0];
pub const START: Timestamp = Timestamp::constant(1_811_872_800, 0);

pub struct Rig {
    folder: TempDir,
    authority: Authority,
    address: SocketAddr,
    revision: AtomicU64,
}

impl Rig {
    /// The load forecast covers one cycle from [`START`].
    pub async fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::create(&folder.path().join("ca")).unwrap();
        let rig = Self {
            folder,
            authority,
            address: free_address(),
            revision: 1.into(),
        };
        let config = registry::Config {
            id: 1,
            listen: rig.address,
            state: rig.path("replica"),
            metrics: None,
            reserve_mb: Some(0),
            payloads_given_up: None,
            history: None,
            identity: rig.connection("replica:1").identity,
            replicas: Vec::new(),
        };
        std::thread::spawn(|| registry::run(config).unwrap());

        let admin = rig.client("admin:admin");
        let members = vec![Member {
            id: 1,
            address: rig.address.to_string(),
        }];
        admin.call(Form { members }).await.unwrap();
        let settings = Settings {
            periods: PERIODS as u32,
            ..Settings::default()
        };
        admin
            .call(Begin {
                start: START,
                settings,
            })
            .await
            .unwrap();
        for area in AREAS {
            let fallback = Fallback {
                base: FALLBACK,
                metered_at: START,
                ..Fallback::default()
            };
            let (area, operator) = (area.into(), "op".into());
            admin
                .call(Enrol {
                    area,
                    operator,
                    terms: Terms::default(),
                    fallback,
                })
                .await
                .unwrap();
        }

        let demands = AREAS.map(|area| Demand {
            area: area.into(),
            peak_mva: 20.0,
        });
        let times: Vec<_> = (0..PERIODS as i32)
            .map(|index| START + PERIOD * index)
            .collect();
        let files = transmission::generate(&demands, &times, 1);
        std::fs::write(rig.path("transmission.m"), files.case).unwrap();
        std::fs::write(rig.path("profiles.csv"), files.profiles).unwrap();
        std::fs::write(rig.path("interfaces.csv"), files.interfaces).unwrap();
        rig
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A scheduler's input folder. Unless a test has made it, it starts with the rig's own files.
    pub fn inputs(&self, scheduler: &str) -> PathBuf {
        self.path(&format!("{scheduler}-inputs"))
    }

    /// Writes a document in a scheduler's folder, and its marker.
    pub fn drop_in(&self, scheduler: &str, name: &str, text: &str) {
        let folder = self.inputs(scheduler);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join(name), text).unwrap();
        std::fs::write(folder.join(format!("{name}.ready")), "").unwrap();
    }

    pub async fn ack(&self, scheduler: &str, name: &str) -> String {
        self.text(&format!("{scheduler}-inputs/{name}.ack")).await
    }

    /// Replaces one of the rig's files, and delivers it to the scheduler `one` if that has started.
    pub fn deliver(&self, file: &str, text: &str) {
        std::fs::write(self.path(file), text).unwrap();
        if self.inputs("one").exists() {
            let revision = Revision::numbered(self.revision.fetch_add(1, Relaxed));
            self.drop_in("one", &Name::new(file, revision).to_string(), text);
        }
    }

    /// Runs a scheduler until the tests end. Its state and outputs are in a folder of its name.
    pub fn scheduler(&self, name: &str, adjust: impl FnOnce(&mut Config)) {
        if std::fs::create_dir(self.inputs(name)).is_ok() {
            for file in FILES.into_iter().filter(|it| self.path(it).exists()) {
                std::fs::copy(self.path(file), self.inputs(name).join(file)).unwrap();
            }
        }
        let mut config = Config::new(
            self.inputs(name),
            self.path(name),
            self.connection(&format!("scheduler:{name}")),
        );
        config.outputs = Some(self.path(name));
        adjust(&mut config);
        std::thread::spawn(|| flexgate_scheduler::run(config).unwrap());
    }

    pub fn client(&self, identity: &str) -> Client {
        let client = Client::connect(&self.connection(identity)).unwrap();
        client.giving_up_after(Duration::from_secs(60))
    }

    /// Saves a summary for the first cycle.
    pub async fn submit(&self, summary: &Summary) -> Session {
        let session = self
            .client(&format!("area:{}", summary.area))
            .start(&summary.area)
            .await
            .unwrap();
        self.submit_by(&session, summary).await;
        session
    }

    pub async fn submit_by(&self, session: &Session, summary: &Summary) {
        let submission = Submission {
            version: 1,
            cycle: 1,
            ties: Default::default(),
            terms: Terms {
                price_per_mwh: 10.0,
                ..Terms::default()
            },
            payload: summary
                .encode_naming(summary::Digest::of(b"a stand-in"))
                .into(),
        };
        session.submit(submission).await.unwrap();
    }

    pub async fn ended(&self, cycle: u64) -> Ended {
        let admin = self.client("admin:admin");
        eventually(async || {
            admin
                .cycles(Span::cycles(cycle, cycle))
                .await
                .unwrap()
                .pop()
        })
        .await
    }

    pub async fn text(&self, name: &str) -> String {
        eventually(async || std::fs::read_to_string(self.path(name)).ok()).await
    }

    fn connection(&self, identity: &str) -> Connection {
        let folder = TempDir::new_in(&self.folder).unwrap().keep();
        Connection {
            replicas: vec![self.address.to_string()],
            identity: self
                .authority
                .issue(&identity.parse().unwrap(), &folder)
                .unwrap(),
            history: None,
            sync_history: false,
            rehearsal: false,
        }
    }
}

pub fn stand_in(area: &str) -> Summary {
    synthetic::summaries::stand_in(area, 20.0, START, PERIODS, 1)
}

/// A socket stays bound to it without listening, so the kernel gives the port to nobody else.
pub fn free_address() -> SocketAddr {
    let socket = Box::leak(Box::new(TcpSocket::new_v4().unwrap()));
    socket.set_reuseaddr(true).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket.local_addr().unwrap()
}

/// The limit only stops a broken test from hanging.
pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    for _ in 0..6_000 {
        if let Some(found) = attempt().await {
            return found;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("it never happened");
}

/// Returns the whole response. `request` is a method and a path.
pub async fn http(address: SocketAddr, request: &str, token: &str, body: &str) -> String {
    let mut stream = eventually(async || tokio::net::TcpStream::connect(address).await.ok()).await;
    let head = format!(
        "{request} HTTP/1.0\r\nAuthorization: Bearer {}\r\nContent-Length: {}",
        token.trim(),
        body.len()
    );
    stream
        .write_all(format!("{head}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}
