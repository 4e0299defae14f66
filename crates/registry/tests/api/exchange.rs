//! A small exchange to test against: areas `a` and `b` of operator `north`, joined by tie `t`, and
//! `c` of operator `south`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use disk::SimulatedDisk;
use flexgate_registry::api::Service;
use flexgate_registry::{Front, Lanes, Replica, Surroundings, Tuning};
use jiff::Timestamp;
use ledger::{AddTie, Begin, Enrol, Fallback, Frozen, Settings, Terms, Verdict, Verification};
use protocol::calls::Form;
use protocol::pki::Authority;
use protocol::{Client, Connection, Credentials, Grpc, Member, Session, Submission};
use summary::{
    Costs, Facets, Header, JsonFormat, Link, PERIOD, Part, Period, Quality, Schedule, Summary,
};
use tempfile::TempDir;
use tokio::net::TcpListener;

pub const START: Timestamp = Timestamp::constant(1_798_761_600, 0);
pub const PERIODS: u32 = 2;

pub struct Exchange {
    folder: TempDir,
    authority: Authority,
    pub address: String,
    pub replica: Replica,
}

impl Exchange {
    pub async fn new() -> Self {
        let exchange = Self::unformed().await;
        exchange.found().await;
        exchange
    }

    pub async fn unformed() -> Self {
        let folder = TempDir::new().unwrap();
        let authority = Authority::create(&folder.path().join("ca")).unwrap();
        let identity = "replica:1".parse().unwrap();
        let keys = authority
            .issue(&identity, &folder.path().join("1"))
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let lane = Arc::new(Grpc::new(&keys, Duration::from_secs(60)).unwrap());
        let world = Surroundings {
            id: 1,
            addresses: [(1, address.clone())].into(),
            disk: Arc::new(SimulatedDisk::new(1)),
            keys: Arc::new(SimulatedDisk::new(2)),
            memory: None,
            lanes: Lanes::shared(lane),
            clock: Box::new(Timestamp::now),
            revoked: Default::default(),
            boot: 1,
            tuning: Tuning::default(),
            retention: None,
        };
        let (replica, running) = Replica::open(world).await.unwrap();
        let service = Service::new(replica.clone());
        let front = Arc::new(Front::new(replica.clone(), service));
        tokio::spawn(running);
        tokio::spawn(async move { protocol::serve(listener, &keys, front).await });
        Self {
            folder,
            authority,
            address,
            replica,
        }
    }

    pub async fn found(&self) {
        let admin = self.client("admin:admin");
        let address = self.address.clone();
        let members = vec![Member { id: 1, address }];
        admin.call(Form { members }).await.unwrap();
        let settings = Settings {
            periods: PERIODS,
            ..Settings::default()
        };
        let start = START;
        admin.call(Begin { start, settings }).await.unwrap();
        for (area, operator) in [("a", "north"), ("b", "north"), ("c", "south")] {
            let enrol = Enrol {
                area: area.into(),
                operator: operator.into(),
                terms: Terms::default(),
                fallback: Fallback {
                    base: [5.0, 1.0],
                    sections: [("t".into(), [2.0, 0.5])].into(),
                    metered_at: START,
                },
            };
            admin.call(enrol).await.unwrap();
        }
        let tie = AddTie {
            tie: "t".into(),
            feeder: "a".into(),
            neighbour: "b".into(),
        };
        admin.call(tie).await.unwrap();
    }

    /// Another service on the same replica, to call without sockets.
    pub fn service(&self) -> Service {
        Service::new(self.replica.clone())
    }

    /// A new certificate each time.
    pub fn keys(&self, identity: &str) -> Credentials {
        let folder = TempDir::new_in(&self.folder).unwrap().keep();
        (self.authority.issue(&identity.parse().unwrap(), &folder)).unwrap()
    }

    pub fn client(&self, identity: &str) -> Client {
        self.client_with(self.keys(identity))
    }

    pub fn client_with(&self, identity: Credentials) -> Client {
        let connection = Connection {
            replicas: vec![self.address.clone()],
            identity,
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        let client = Client::connect(&connection).unwrap();
        client.giving_up_after(Duration::from_secs(60))
    }

    /// Starts an area, and saves version 1 for cycle 1.
    pub async fn ready(&self, area: &str) -> (Client, Session) {
        let client = self.client(&format!("area:{area}"));
        let session = client.start(area).await.unwrap();
        session.submit(submission(area, 1)).await.unwrap();
        (client, session)
    }
}

/// P and Q up to 10 each, with P at most 15 over both periods.
pub fn submission(area: &str, version: u64) -> Submission {
    let period = |index| Period {
        start: START + PERIOD * index as i32,
        plan: [1.0, 1.0],
        columns: vec!["p_mw".into(), "q_mvar".into()],
        facets: Facets::from_values(2, vec![1.0, 0.0, 10.0, 0.0, 1.0, 10.0, -1.0, -1.0, 10.0]),
        outer: Facets::new(2),
        error_mva: f64::from(index),
        tolerance_mva: None,
        miss: None,
    };
    let summary = Summary {
        format: JsonFormat,
        area: area.into(),
        quality: Quality::Full,
        interface_voltage_pu: [1.0, 1.01],
        periods: (0..PERIODS).map(period).collect(),
        links: vec![Link {
            terms: vec![(0, 0, 1.0), (1, 0, 1.0)],
            max: 15.0,
        }],
    };
    let tie = (area != "c").then(|| ("t".into(), "a".into()));
    Submission {
        version,
        cycle: 1,
        ties: BTreeMap::from_iter(tie),
        terms: Terms::default(),
        payload: summary
            .encode_naming(summary::Digest::of(b"a stand-in"))
            .into(),
    }
}

/// A schedule that fits `frozen`, unless `change` spoils it.
pub fn schedule(frozen: &Frozen, change: impl FnOnce(&mut Vec<Part>)) -> Schedule {
    let parts = frozen.areas.iter().map(|(id, area)| {
        let setpoint = area.basis.version().map_or(area.fallback, |_| [7.0, 3.0]);
        Part {
            area: id.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints: vec![setpoint.to_vec(); PERIODS as usize],
        }
    });
    let mut parts = parts.collect();
    change(&mut parts);
    let header = Header {
        cycle: frozen.cycle.number,
        start: frozen.cycle.start,
        costs: Costs::default(),
        congested: Vec::new(),
    };
    Schedule::new(header, parts)
}

pub async fn close_and_publish(scheduler: &Client, cycle: u64) -> Schedule {
    let frozen = scheduler.close(cycle).await.unwrap();
    let schedule = schedule(&frozen, |_| {});
    scheduler.publish(&frozen, &schedule).await.unwrap();
    schedule
}

pub fn found(verdict: Verdict) -> Verification {
    Verification {
        verdict,
        detail: String::new(),
        nearest_safe: None,
    }
}

pub fn caller(identity: &str) -> protocol::Caller {
    protocol::Caller::simulated(identity.parse().unwrap())
}
