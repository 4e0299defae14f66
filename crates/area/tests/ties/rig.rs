//! A live area `a` and a real replica, joined by a line on which answers can be held up.
//!
//! The area has a load of 0.5 MW and a battery of 1 MW. Tie `t` has a load of 2 MW behind it, which
//! `a` feeds at first and `b` can take over.

use std::cell::Cell;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use agent::Tie;
use bytes::Bytes;
use disk::SimulatedDisk;
use documents::{MARKER, Name, Revision};
use futures::future::BoxFuture;
use grid::{AreaFiles, PERIOD};
use jiff::{SignedDuration, Timestamp, TimestampRound, Unit};
use ledger::{AddTie, AreaView, Begin, Declare, Enrol, Fallback, Report, Settings, Standing};
use protocol::calls::{Call, Form, Message, Upload, Watch};
use protocol::{Caller, Client, Connection, Credentials, Error, Handler, Member, Transport};
use registry::api::Service;
use registry::{Lanes, Replica, Surroundings, Tuning};
use station::{Config, Status, status_path};
use summary::{Costs, Header, Part, Schedule};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9;
  3 1 2 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360; 2 3 0.001 0.001 0 9 0 0 0 0 1 -360 360];";
const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
shed,2,battery,1,0.5,,2,0.5,,,";
const ADDRESS: &str = "replica";
const PERIODS: usize = 2;
/// Only so that a broken test ends.
const STUCK: Duration = Duration::from_mins(5);

thread_local! {
    static LAG: Cell<SignedDuration> = const { Cell::new(SignedDuration::ZERO) };
    /// When the first cycle starts.
    static NOON: Cell<Timestamp> = Cell::new("2027-06-01T12:00:00Z".parse().unwrap());
}

/// Makes the cycles live, by a registry's clock that is `lag` behind the machine's. The first period
/// has over 7 minutes to run.
pub fn go_live(lag: SignedDuration) {
    let quarter = TimestampRound::new().smallest(Unit::Minute).increment(15);
    NOON.set((Timestamp::now() - lag).round(quarter).unwrap());
    LAG.set(lag);
}

pub fn before_noon(minutes: i64) -> Timestamp {
    NOON.get() - SignedDuration::from_mins(minutes)
}

/// What the area's line does to its watches, and what it has carried.
#[derive(Default)]
pub struct Traffic {
    /// Answers to watches wait on the line.
    pub holding: bool,
    /// The view in each such answer.
    pub held: Vec<AreaView>,
    /// The cycle in the last answer to a watch that got through.
    pub cycle_seen: u64,
    /// No call gets through.
    pub is_cut: bool,
    /// Answers to reports wait on the line.
    pub holding_reports: bool,
    /// Summaries are lost on the line.
    pub losing_summaries: bool,
    pub has_lost_summary: bool,
    /// How long a declaration takes to arrive.
    pub declaration_lag: Duration,
    /// The method of each call that has been answered or refused.
    pub answered: Vec<&'static str>,
}

struct Line {
    caller: Caller,
    service: Arc<OnceLock<Service>>,
    traffic: watch::Sender<Traffic>,
}

impl Transport for Line {
    fn call<'a>(
        &'a self,
        _: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move {
            self.traffic
                .subscribe()
                .wait_for(|it| !it.is_cut)
                .await
                .ok();
            if method == Declare::METHOD {
                let lag = self.traffic.borrow().declaration_lag;
                tokio::time::sleep(lag).await;
            }
            if method == Upload::METHOD && self.traffic.borrow().losing_summaries {
                self.traffic.send_modify(|it| it.has_lost_summary = true);
                return std::future::pending().await;
            }
            let service = self.service.get().expect("one replica calls no other");
            let answer = service.handle(&self.caller, method, request).await;
            if let (Watch::METHOD, Ok(view), true) = (method, &answer, self.is_holding()) {
                let view = AreaView::decode(view.clone())?;
                self.traffic.send_modify(|it| it.held.push(view));
                let mut traffic = self.traffic.subscribe();
                traffic.wait_for(|it| it.held.is_empty()).await.ok();
            }
            if let (Watch::METHOD, Ok(view)) = (method, &answer) {
                let cycle = AreaView::decode(view.clone())?.cycle.number;
                self.traffic.send_modify(|it| it.cycle_seen = cycle);
            }
            if method == Report::METHOD {
                let mut traffic = self.traffic.subscribe();
                traffic.wait_for(|it| !it.holding_reports).await.ok();
            }
            self.traffic.send_modify(|it| it.answered.push(method));
            answer
        })
    }
}

impl Line {
    fn is_holding(&self) -> bool {
        self.traffic.borrow().holding
    }
}

pub struct Rig {
    folder: TempDir,
    service: Arc<OnceLock<Service>>,
    pub traffic: watch::Sender<Traffic>,
    area: Option<JoinHandle<()>>,
    state: &'static str,
}

impl Rig {
    /// Returns once the area has saved a summary, and declared its reading of 2.6 MW.
    pub async fn start() -> Self {
        let mut rig = Self {
            area: None,
            state: "state",
            folder: tempfile::tempdir().unwrap(),
            service: Arc::default(),
            traffic: watch::Sender::default(),
        };
        rig.start_replica().await;
        rig.enrol().await;
        rig.write_inputs();
        rig.run_area();
        rig.view_once(|view| {
            view.status.metered_at == before_noon(10) && view.status.last_version.is_some()
        })
        .await;
        rig
    }

    fn line(&self, identity: &str, traffic: watch::Sender<Traffic>) -> Arc<Line> {
        Arc::new(Line {
            caller: Caller::simulated(identity.parse().unwrap()),
            service: self.service.clone(),
            traffic,
        })
    }

    fn client_on(line: Arc<Line>) -> Client {
        let seed = Timestamp::now().as_nanosecond() as u64;
        Client::new(line, vec![ADDRESS.into()], None, seed)
    }

    /// Nothing holds its calls up.
    pub fn client(&self, identity: &str) -> Client {
        Self::client_on(self.line(identity, watch::Sender::default()))
    }

    async fn start_replica(&self) {
        let (line, lag) = (self.line("replica:1", watch::Sender::default()), LAG.get());
        let opened = Replica::open(Surroundings {
            memory: None,
            id: 1,
            addresses: [(1, ADDRESS.into())].into(),
            disk: Arc::new(SimulatedDisk::new(1)),
            keys: Arc::new(SimulatedDisk::new(2)),
            lanes: Lanes::shared(line),
            clock: Box::new(move || Timestamp::now() - lag),
            revoked: Default::default(),
            boot: 1,
            tuning: Tuning::default(),
            retention: None,
        });
        let (replica, running) = opened.await.unwrap();
        self.service.get_or_init(|| Service::new(replica));
        tokio::spawn(running);
    }

    async fn enrol(&self) {
        let admin = self.client("admin:admin");
        let address = ADDRESS.into();
        let members = vec![Member { id: 1, address }];
        admin.call(Form { members }).await.unwrap();
        let settings = Settings {
            periods: PERIODS as u32,
            ..Settings::default()
        };
        let start = before_noon(0);
        admin.call(Begin { start, settings }).await.unwrap();
        for area in ["a", "b"] {
            let enrol = Enrol {
                area: area.into(),
                operator: "o".into(),
                terms: Default::default(),
                fallback: Fallback::default(),
            };
            admin.call(enrol).await.unwrap();
        }
        let [tie, feeder, neighbour] = ["t", "a", "b"].map(String::from);
        let add = AddTie {
            tie,
            feeder,
            neighbour,
        };
        admin.call(add).await.unwrap();
        // On fallback, its setpoint is its meter's reading, so no optimiser is needed.
        let hold = ledger::SetStanding {
            area: "a".into(),
            standing: Standing::Held,
            note: String::new(),
        };
        admin.call(hold).await.unwrap();
    }

    fn write_inputs(&self) {
        let times = (0..4).map(|period| format!("{}\n", before_noon(0) + PERIOD * period));
        let files = AreaFiles {
            settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'".into(),
            network: NETWORK.into(),
            devices: Some(DEVICES.into()),
            profiles: format!("time\n{}", String::from_iter(times)).into(),
        };
        let folder = self.folder.path();
        files.write(folder).unwrap();
        self.put(
            "charge.csv",
            format!("time,id,mwh\n{},shed,1", before_noon(10)),
        );
        self.meter(before_noon(10), 2.6);
    }

    pub async fn stop_area(&mut self) {
        let area = self.area.take().unwrap();
        area.abort();
        area.await.ok();
    }

    /// The next process has another, since the last one's threads may still be saving into its own.
    pub fn lose_state(&mut self) {
        self.state = "empty";
    }

    pub fn run_area(&mut self) {
        let tie = "t".into();
        self.run_area_with(vec![Tie {
            tie,
            branch: 2.into(),
        }]);
    }

    pub fn run_area_with(&mut self, ties: Vec<Tie>) {
        let folder = self.folder.path();
        let unused = Connection {
            replicas: Vec::new(),
            identity: Credentials("unused".into()),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        let mut config = Config::new(folder.into(), folder.join(self.state), unused);
        config.ties = ties;
        let client = Self::client_on(self.line("area:a", self.traffic.clone()));
        let serve = async move { flexgate_area::serve("a", &client, &config).await.unwrap() };
        self.area = Some(tokio::spawn(serve));
    }

    pub fn path(&self, name: &str) -> std::path::PathBuf {
        self.folder.path().join(name)
    }

    /// Delivers the next revision of a file, through the folder.
    pub fn put(&self, file: &str, text: String) {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        let name = Name::new(file, Revision::numbered(NEXT.fetch_add(1, Relaxed)));
        fs::write(self.path(&name.to_string()), text).unwrap();
        fs::write(self.path(&format!("{name}{MARKER}")), "").unwrap();
    }

    pub fn meter(&self, time: Timestamp, p_mw: f64) {
        self.put("meter.csv", format!("time,p_mw,q_mvar\n{time},{p_mw},0"));
    }

    /// `b` tells the registry who has fed the tie since `at`.
    pub async fn switch(&self, feeder: &str, at: Timestamp) {
        let b = self.client("area:b");
        b.switch("b", "t", feeder, Some(at)).await.unwrap();
    }

    /// Publishes the open cycle's schedule, with every area on its fallback.
    pub async fn publish_fallbacks(&self) {
        let scheduler = self.client("scheduler:1");
        let cycle = self.view_once(|_| true).await.cycle.number;
        let frozen = scheduler.close(cycle).await.unwrap();
        let parts = frozen.areas.iter().map(|(id, area)| Part {
            area: id.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints: vec![area.fallback.to_vec(); PERIODS],
        });
        let header = Header {
            cycle,
            start: frozen.cycle.start,
            costs: Costs::default(),
            congested: Vec::new(),
        };
        let schedule = Schedule::new(header, parts.collect());
        scheduler.publish(&frozen, &schedule).await.unwrap();
    }

    /// The first of the registry's views of the area that `holds` accepts.
    pub async fn view_once(&self, holds: impl Fn(&AreaView) -> bool) -> AreaView {
        let admin = self.client("admin:admin");
        let mut view = admin.view("a").await.unwrap();
        while !holds(&view) {
            view = soon(admin.watch("a", view.revision)).await.unwrap();
        }
        view
    }

    pub async fn traffic_once(&self, holds: impl FnMut(&Traffic) -> bool) {
        soon(self.traffic.subscribe().wait_for(holds))
            .await
            .unwrap();
    }

    pub async fn status_once(&self, holds: impl Fn(&Status) -> bool) -> Status {
        let path = status_path(&self.path(self.state));
        let read = || serde_json::from_slice(&fs::read(&path).ok()?).ok();
        soon(async {
            loop {
                match read().filter(&holds) {
                    Some(status) => return status,
                    None => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        })
        .await
    }
}

pub async fn until(holds: impl Fn() -> bool) {
    soon(async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(STUCK, future)
        .await
        .expect("it is stuck")
}
