//! One copy of the area: the shipping judge and state machine, on a disk that saves at once.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use agent::Setting;
use documents::{Document, Holdings, Name, Revision};
use jiff::Timestamp;
use protocol::{Connection, Credentials};
use station::clock::{Answers, Now};
use station::inputs::{Current, First, Horizon, Judge, Review};
use station::record::{Entry, Record};
use station::state::{Command, Event, Job, Start, State};

use super::BREAKERS;

/// Breaker n is on branch n + 2, a spur.
const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9;
3 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9; 4 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9; 5 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360; 2 3 0.001 0.001 0 9 0 0 0 0 1 -360 360;
2 4 0.001 0.001 0 9 0 0 0 0 1 -360 360; 2 5 0.001 0.001 0 9 0 0 0 0 1 -360 360];";

pub fn origin() -> Timestamp {
    "2027-06-01T12:00:00Z".parse().unwrap()
}

pub fn setting(incarnation: u64) -> Setting {
    Setting {
        start: origin(),
        periods: 2,
        feeders: Default::default(),
        ties_revision: 0,
        ties: Default::default(),
        dispute: None,
        gate: None,
        is_live: false,
        reported: None,
        saved: None,
        incarnation,
    }
}

pub fn clocks(time: Timestamp) -> Now {
    Now {
        steady: time.as_duration().unsigned_abs(),
        wall: time,
        files: UNIX_EPOCH + time.as_duration().unsigned_abs(),
    }
}

fn first_files() -> First {
    let (start, period) = (origin(), grid::PERIOD);
    let forecast = format!("time\n{start}\n{}\n", start + period);
    let files = [
        (
            "area.toml",
            "id = 'a'\noperator = 'o'\nnetwork = 'network.m'",
        ),
        ("network.m", NETWORK),
        ("profiles.csv", &forecast),
    ];
    let document = |(file, text): (_, &str)| {
        Document::new(
            Name::new(file, Revision::FIRST),
            text.as_bytes(),
            clocks(start).files,
        )
    };
    First {
        documents: files.map(document).into(),
        ..First::default()
    }
}

fn review(judge: &mut Judge, lists: &[Document], time: Timestamp) -> Vec<Current> {
    judge.hear(Review {
        holdings: &Holdings::default(),
        first: &first_files(),
        unkept: lists,
        strays: &BTreeMap::new(),
        horizon: &Horizon::default(),
        now: clocks(time),
        is_complete: true,
        may_judge: true,
        is_metered: &|_, _| false,
    })
}

pub struct Process {
    pub state: State,
    judge: Judge,
    /// The entries that it has yet to ship, once its standby has had the whole record.
    pub unsent: Option<Vec<Entry>>,
}

impl Process {
    pub fn start(record: Record, lists: &[Document], time: Timestamp) -> Self {
        let registry = Connection {
            replicas: Vec::new(),
            identity: Credentials("unused".into()),
            history: None,
            sync_history: false,
            rehearsal: false,
        };
        let mut config = station::Config::new("folder".into(), "state".into(), registry);
        config.max_age.forecast_s = u32::MAX.into();
        let mut judge = Judge::new("a", &[]);
        let start = Start {
            record,
            is_behind: false,
            past: Default::default(),
            boot: String::new(),
            is_paired: true,
            told: BTreeMap::new(),
            withdrawal: None,
            timestamped: None,
            named: None,
            revisions: Vec::from_iter(review(&mut judge, lists, time).pop()),
        };
        let mut own = Self {
            state: State::new(&config, start, clocks(time)),
            judge,
            unsent: None,
        };
        own.step([Event::Time(Answers::of_nobody(clocks(time)))], time);
        own
    }

    pub fn step(&mut self, events: impl IntoIterator<Item = Event>, time: Timestamp) {
        for command in self.state.step(events, clocks(time)) {
            if let Command::Do(Job::Save(entries, _)) = command {
                (self.unsent.iter_mut()).for_each(|it| it.extend(entries.clone()));
                self.step([Event::Saved(Ok(()))], time);
            }
        }
    }

    pub fn judge(&mut self, lists: &[Document], time: Timestamp) {
        let states = review(&mut self.judge, lists, time);
        self.step(states.into_iter().map(Event::Inputs), time);
    }

    /// Whether each breaker is closed in the network that outputs would rest on, or why it holds.
    pub fn network(&self) -> Result<[bool; BREAKERS], String> {
        let case = self.state.case_to_follow(&setting(0), None)?;
        let branches = &case.conditions.branches;
        Ok(std::array::from_fn(|it| {
            branches.get(&(it + 2)) != Some(&false)
        }))
    }
}
