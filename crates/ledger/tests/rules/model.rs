//! Model-checks the ledger itself, with two neighbours, one tie and two cycles.
//!
//! Any command of a fixed pool may arrive at any time, any number of times, which covers every
//! delay, duplicate and reordering. A witness sees only commands and their outcomes, as a client
//! does, and judges each accepted one against the promises.

use std::hash::{Hash, Hasher};

use crate::commands::*;
use flexgate_ledger::*;
use stateright::{Checker, Model, Property};

const AREAS: [&str; 2] = ["a", "b"];
const BASE_MW: [f64; 2] = [10.0, 20.0];
const SECTION_MW: f64 = 1.0;

/// What the acknowledgements so far imply.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Witness {
    /// Each area's highest version, and the feeder that it assumed.
    highest: [(u64, usize); 2],
    /// Whether that version is current, now and when the gate closed.
    current: [bool; 2],
    current_at_gate: [bool; 2],
    /// The incarnation and counter of each area's last withdrawal or submit.
    last_write: [(u64, u64); 2],
    feeder: usize,
    closed: bool,
    ended: u64,
    refreezes: u32,
    owed: bool,
    broken: Option<&'static str>,
    named_both_after_a_switch: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct State(Ledger, Witness);

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // No rule reads the counts of events, and they would tell apart a great many equal states.
        let mut ledger = serde_json::to_value(&self.0).unwrap();
        (ledger["revision"], ledger["cycle_revision"]) = Default::default();
        for area in AREAS {
            ledger["areas"][area]["revision"].take();
        }
        (ledger, &self.1).hash(hasher);
    }
}

fn index(area: &str) -> usize {
    AREAS.iter().position(|&it| it == area).unwrap()
}

impl Witness {
    fn expect(&mut self, holds: bool, promise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(promise));
    }

    fn write(&mut self, stamp: &Stamp) -> usize {
        let (area, write) = (index(&stamp.area), (stamp.incarnation, stamp.counter));
        self.expect(write > self.last_write[area], "writes apply in order");
        self.last_write[area] = write;
        area
    }

    /// `before` is the ledger that accepted the command.
    fn accepted(&mut self, command: &Command, before: &Ledger) {
        match command {
            Command::Start(start) => {
                self.current[index(&start.area)] = false;
                self.last_write[index(&start.area)] = (start.previous + 1, 0);
            }
            Command::Withdraw(withdraw) => self.current[self.write(&withdraw.stamp)] = false,
            Command::Submit(Submit { stamp, version, .. }, _) => {
                let area = self.write(stamp);
                self.expect(
                    version.number > self.highest[area].0,
                    "1: versions increase",
                );
                self.highest[area] = (version.number, index(&version.ties["t"]));
                self.current[area] = version.cycle == self.ended + 1;
            }
            Command::Switch(_, switch) => {
                (self.feeder, self.current) = (index(&switch.feeder), [false; 2]);
            }
            Command::Close(..) => (self.closed, self.current_at_gate) = (true, self.current),
            Command::Publish(publish, ..) => {
                self.published(publish, before.frozen(publish.cycle).unwrap());
                self.owed |= publish.cycle == 1;
                self.end(publish.cycle);
            }
            Command::Skip(skip) => self.end(skip.cycle),
            Command::Report(report) => {
                // Revision 1 is the tie as it was added, fed by `a`.
                let feeder = usize::from(report.ties_revision == 2);
                self.expect(feeder == self.feeder, "5: verified under the ties in force");
                self.expect(self.owed, "5: one result a schedule");
                self.owed = false;
            }
            Command::Refreeze(_) => {}
            _ => unreachable!("it is not in the pool"),
        }
    }

    fn published(&mut self, publish: &Publish, frozen: &Frozen) {
        let feeders = AREAS.map(|area| index(&frozen.areas[area].ties["t"]));
        self.expect(feeders[0] == feeders[1], "6: one state of a tie");
        let last_chance =
            self.refreezes >= MAX_REFREEZES && publish.versions.values().all(Option::is_none);
        self.expect(
            last_chance || feeders[0] == self.feeder,
            "late switches count",
        );
        for (area, id) in AREAS.into_iter().enumerate() {
            let feeds = f64::from(feeders[0] == area);
            let fallback = frozen.areas[id].fallback[0];
            self.expect(
                fallback == BASE_MW[area] + feeds * SECTION_MW,
                "sections count once",
            );
            let Some(version) = publish.versions[id] else {
                let usable = frozen.areas[id].basis.version().is_some();
                self.expect(usable || !self.current[area], "fallback doesn't spread");
                continue;
            };
            self.expect(version == self.highest[area].0, "2: unsuperseded");
            self.expect(self.current_at_gate[area], "3: current at the gate");
            self.expect(self.highest[area].1 == feeders[0], "6: one state of a tie");
            self.expect(self.current[area], "late withdrawals count");
        }
        let both = publish.versions.values().all(Option::is_some);
        self.named_both_after_a_switch |= both && self.feeder == 1;
    }

    fn end(&mut self, cycle: u64) {
        self.expect(self.closed && cycle == self.ended + 1, "4: one end a cycle");
        (self.ended, self.closed, self.refreezes) = (cycle, false, 0);
        (self.current, self.current_at_gate) = ([false; 2], [false; 2]);
    }
}

/// Each area can lose its summary once.
const MOST_REFREEZES: u32 = MAX_REFREEZES + AREAS.len() as u32;

struct Pool(Vec<Command>);

impl Pool {
    fn new() -> Self {
        let stamp = |area: &str, incarnation, counter| Stamp {
            area: area.into(),
            incarnation,
            counter,
        };
        let submit = |stamp, number, cycle, feeder: &str| {
            let version = version(number, cycle, [("t".into(), feeder.into())].into());
            submit(stamp, version)
        };
        let switch = |revision, feeder: &str| {
            Command::Switch(
                Some(feeder.into()),
                Switch {
                    tie: "t".into(),
                    feeder: feeder.into(),
                    at: None,
                    revision,
                    token: revision,
                },
            )
        };
        let mut pool = vec![
            submit(stamp("a", 1, 1), 1, 1, "a"),
            Command::Withdraw(Withdraw {
                stamp: stamp("a", 1, 2),
                uncertified: false,
                cause: String::new(),
            }),
            submit(stamp("a", 1, 3), 2, 1, "b"),
            start("a", 1),
            // After a wipe it tries a number that it may have used.
            submit(stamp("a", 2, 1), 2, 2, "b"),
            submit(stamp("b", 1, 1), 1, 1, "a"),
            submit(stamp("b", 1, 2), 2, 1, "b"),
            switch(0, "b"),
            switch(1, "a"),
            report("b", 1, 1, 1, Verdict::Passed),
            report("b", 1, 1, 1, Verdict::Failed),
            report("b", 1, 1, 2, Verdict::Failed),
            report("b", 1, 1, 3, Verdict::Passed),
            Command::Skip(Skip {
                cycle: 1,
                advance: 1,
                cause: String::new(),
            }),
        ];
        pool.push(Command::Refreeze(Refreeze {
            cycle: 1,
            lull_ms: 1000,
        }));
        let versions = [None, Some(1), Some(2)];
        for cycle in 1..=2 {
            pool.push(Command::Close(Close { cycle }, 0));
            for refreezes in 0..=MOST_REFREEZES + 1 {
                for (a, b) in versions.iter().flat_map(|&a| versions.map(|b| (a, b))) {
                    let name = format!("{cycle} {a:?} {b:?}");
                    pool.push(publish(&name, cycle, refreezes, [("a", a), ("b", b)]));
                }
            }
        }
        Self(pool)
    }

    /// A schedule for what the lull froze is taken at once, whatever the areas send meanwhile.
    fn is_safe_in_a_lull(&self, State(ledger, witness): &State) -> bool {
        let (mut ledger, cycle, lull_ms) = (ledger.clone(), witness.ended + 1, 1000);
        if apply(&mut ledger, Command::Refreeze(Refreeze { cycle, lull_ms })).is_err() {
            return !witness.closed;
        }
        let schedule = schedule_for(ledger.frozen(cycle).unwrap());
        let ends = |it: &&Command| matches!(it, Command::Publish(..) | Command::Skip(_));
        for command in self.0.iter().filter(|it| !ends(it)) {
            _ = apply(&mut ledger, command.clone());
        }
        apply(&mut ledger, schedule).is_ok()
    }
}

fn start(area: &str, previous: u64) -> Command {
    Command::Start(Start {
        area: area.into(),
        previous,
        token: previous,
    })
}

impl Model for Pool {
    type State = State;
    type Action = usize;

    fn init_states(&self) -> Vec<State> {
        let mut ledger = begun(Settings::default());
        for (area, base) in AREAS.into_iter().zip(BASE_MW) {
            let fallback = fallback(base, [("t".into(), SECTION_MW)].into());
            apply(&mut ledger, enrol(area, fallback)).unwrap();
            apply(&mut ledger, start(area, 0)).unwrap();
        }
        let tie = AddTie {
            tie: "t".into(),
            feeder: "a".into(),
            neighbour: "b".into(),
        };
        apply(&mut ledger, Command::AddTie(tie, 0)).unwrap();
        vec![State(ledger, Witness::default())]
    }

    fn actions(&self, _: &State, actions: &mut Vec<usize>) {
        actions.extend(0..self.0.len());
    }

    fn next_state(&self, before: &State, action: usize) -> Option<State> {
        let State(mut ledger, mut witness) = before.clone();
        let command = &self.0[action];
        if apply(&mut ledger, command.clone()) == Ok(Reply::Done) {
            witness.accepted(command, &before.0);
        }
        witness.refreezes = ledger
            .frozen(witness.ended + 1)
            .map_or(0, |it| it.refreezes);
        Some(State(ledger, witness)).filter(|after| after != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the promises hold", |_, it| it.1.broken.is_none()),
            Property::<Self>::always("refreezes end", |_, it| it.1.refreezes <= MOST_REFREEZES),
            Property::<Self>::always("5: what is owed is listed", |_, State(ledger, witness)| {
                ledger.view("b").unwrap().owed.contains(&1) == witness.owed
            }),
            Property::<Self>::always("a closed cycle can be published", |_, it| can_publish(it)),
            Property::<Self>::always("nothing overtakes a schedule in a lull", |pool, it| {
                pool.is_safe_in_a_lull(it)
            }),
            // The checks above would mean little if these cases never arose.
            Property::<Self>::sometimes("both are named after a switch", |_, it| {
                it.1.named_both_after_a_switch
            }),
            Property::<Self>::sometimes("refreezes run out", |_, it| {
                it.1.refreezes == MAX_REFREEZES
            }),
            Property::<Self>::sometimes("both cycles end", |_, it| it.1.ended == 2),
        ]
    }
}

fn schedule_for(frozen: &Frozen) -> Command {
    let versions = AREAS.map(|area| (area, frozen.areas[area].basis.version()));
    publish("any", frozen.cycle.number, frozen.refreezes, versions)
}

/// With no further change, a scheduler that follows the frozen state needs two tries at most.
fn can_publish(State(ledger, witness): &State) -> bool {
    let (mut ledger, cycle) = (ledger.clone(), witness.ended + 1);
    let mut attempt = || {
        let schedule = schedule_for(ledger.frozen(cycle).unwrap());
        apply(&mut ledger, schedule).is_ok()
    };
    !witness.closed || attempt() || attempt()
}

#[test]
fn every_order_of_commands_keeps_the_promises() {
    let checker = Pool::new().checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}
