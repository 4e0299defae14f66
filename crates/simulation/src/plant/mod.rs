//! A run in which one area is the whole shipping station, with its numerics, and a plant obeys its files.
//!
//! Each round skips up to three minutes, plays one change of input and one fault, and gives the station
//! the 3 s that it promises. The plant then judges every period that has outputs.

mod deliveries;
mod feeder;
mod host;
mod hung;
mod moves;
mod pair;
mod returns;
mod rough;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use documents::{Name, Revision};
use grid::Complex;
use jiff::SignedDuration;
use protocol::calls::Span;
use rand::Rng;

pub use deliveries::simulate_documents;
use feeder::{Feeder, start_of};
pub use host::Host;
pub use moves::{
    Withheld, simulate_lack, simulate_moves, simulate_stale_return, simulate_stranded_document,
};

use crate::world::{AREAS, replica_name};
use crate::{Loss, Verdict, World};

/// It has no tie, but in a rough run.
const AREA: &str = "a4";
/// Its machines. Only a pool has the third.
const COPIES: [&str; 3] = [AREA, "a4@2", "a4@3"];
const REPLICAS: u64 = 3;
const ROUNDS: usize = 36;
const PROMISED: Duration = Duration::from_secs(3);
/// How often the plant reads the files.
const LOOK: Duration = Duration::from_millis(100);
const FOLLOWED: [&str; 3] = ["running.csv", "now.csv", "incarnation"];

struct Run {
    world: World,
    hosts: Vec<Host>,
    /// The copy that has named each incarnation.
    writers: BTreeMap<u64, usize>,
    /// A registry that has been restored gives the same incarnations again.
    is_registry_restored: bool,
    feeder: Feeder,
    /// How long before its period a gate closes, and the first period of the open cycle.
    lead: SignedDuration,
    open: i32,
    /// No gate closes before this.
    gates_from: jiff::Timestamp,
    /// The outputs that a rollback brings back, besides the disk.
    snapshots: [[Option<Vec<u8>>; 3]; 2],
    /// The last that any document was given.
    revision: Cell<u64>,
    /// By cycle, each exchange that scheduled outputs were seen to make.
    made: BTreeMap<u64, Vec<Complex>>,
}

/// Also gives how many cycles had scheduled outputs.
pub fn simulate_plant(seed: u64) -> (Verdict, usize) {
    play(seed, 1, Faults::Plain)
}

/// The same with a standby. Faults strike either machine, or the link between them.
pub fn simulate_pair(seed: u64) -> (Verdict, usize) {
    play(seed, 2, Faults::Plain)
}

/// Either of those with a charger, a tie and a curve, and with outputs that can't be written and gates
/// that are missed.
pub fn simulate_rough(seed: u64, copies: usize) -> (Verdict, usize) {
    play(seed, copies, Faults::Rough)
}

/// A rough run in which disks hang too.
pub fn simulate_hung(seed: u64, copies: usize) -> (Verdict, usize) {
    play(seed, copies, Faults::Hung)
}

/// Each has all of the one before.
#[derive(PartialEq, PartialOrd)]
enum Faults {
    Plain,
    Rough,
    Hung,
}

fn play(seed: u64, copies: usize, faults: Faults) -> (Verdict, usize) {
    let is_rough = faults >= Faults::Rough;
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let mut run = Run::new(seed, copies, folder.path());
    if is_rough {
        run.add_equipment();
    }
    if let Err(failure) = run.world.begin() {
        return (Verdict::failed(failure), 0);
    }
    // They would only make the run slower.
    let others = AREAS.iter().filter(|it| **it != AREA);
    others.for_each(|it| run.world.kill(it, Loss::Process));
    if is_rough {
        run.enrol_tie();
    }
    for _ in 0..ROUNDS {
        run.skip();
        run.change_input();
        if is_rough {
            run.play_rough();
        }
        if faults == Faults::Hung {
            run.hang_disk();
        }
        run.play_fault();
        run.watch(PROMISED);
        run.judge();
    }
    if is_rough {
        run.take_section_back();
    }
    if copies > 1 {
        run.check_takeover();
        run.check_inputs();
    }
    run.finish()
}

fn put_back(files: &[std::path::PathBuf], contents: [Option<Vec<u8>>; 3]) {
    for (file, bytes) in files.iter().zip(contents) {
        _ = bytes.map_or_else(|| fs::remove_file(file), |it| fs::write(file, it));
    }
}

impl Run {
    fn new(seed: u64, copies: usize, folder: &std::path::Path) -> Self {
        let mut world = World::new(seed, REPLICAS);
        COPIES[1..copies].iter().for_each(|it| world.add_copy(it));
        let host = |copy: usize| {
            let (name, folder) = (COPIES[copy], folder.join(COPIES[copy]));
            fs::create_dir(&folder).expect("the folder is new");
            let registry = serde_json::json!({"replicas": [], "identity": folder.join("keys")});
            let registry = serde_json::from_value(registry).expect("it has the required keys");
            let mut config = station::Config::new(folder.join("input"), folder, registry);
            config.standby = (copies > 1).then(|| station::Standby {
                listen: name.into(),
                peer: if copies > 2 { "" } else { COPIES[1 - copy] }.into(),
            });
            let host = Host::new(name, config, world.network.clone(), seed + copy as u64);
            world.sites[name].plant().host = Some(host.clone());
            host
        };
        let hosts = Vec::from_iter((0..copies).map(host));
        let run = Self {
            feeder: Feeder {
                outputs: Some(hosts[0].outputs()),
                time: hosts[0].time(),
                mwh: [0.2; 2],
                loads: BTreeMap::new(),
                extras: None,
            },
            lead: SignedDuration::from_mins([5, 5, 20, 50][seed as usize % 4]),
            open: 0,
            gates_from: start_of(0),
            writers: BTreeMap::new(),
            is_registry_restored: false,
            snapshots: Default::default(),
            revision: Cell::new(0),
            made: BTreeMap::new(),
            world,
            hosts,
        };
        run.deliver("area.toml", feeder::SETTINGS);
        run.deliver("network.m", feeder::NETWORK);
        run.deliver("devices.csv", feeder::DEVICES);
        run.forecast(0);
        run.read();
        run
    }

    /// For its next start.
    fn configure(&mut self, copy: usize, change: impl FnOnce(&mut station::Config)) {
        self.hosts[copy] = self.hosts[copy].with(change);
        self.world.sites[COPIES[copy]].plant().host = Some(self.hosts[copy].clone());
    }

    fn deliver(&self, name: &str, text: &str) {
        let copies = (0..self.hosts.len()).filter(|it| !self.hosts[*it].machine().is_vacant);
        self.deliver_to(&Vec::from_iter(copies), name, text);
    }

    /// Until the area first starts, files have plain names.
    fn deliver_to(&self, copies: &[usize], file: &str, text: &str) {
        let name = (!self.world.now().is_zero()).then(|| self.next_name(file));
        for host in copies.iter().map(|it| &self.hosts[*it]) {
            let written = match &name {
                Some(name) => host.deliver(name, text),
                None => host.write(file, text),
            };
            written.expect("its folder has room");
        }
    }

    fn next_name(&self, file: &str) -> Name {
        self.revision.set(self.revision.get() + 1);
        Name::new(file, Revision::numbered(self.revision.get()))
    }

    fn forecast(&self, first: i32) {
        let row = |period| format!("\n{},{}", start_of(period), self.feeder.load(period));
        let rows = String::from_iter((first..30).map(row));
        self.deliver("profiles.csv", &format!("time,mill{rows}"));
    }

    fn read(&self) {
        let (time, [a, b]) = (self.feeder.time, self.feeder.mwh);
        let vans = self
            .feeder
            .extras
            .map(|it| format!("\n{time},vans,{}", it.ahead_mwh));
        let vans = vans.unwrap_or_default();
        self.deliver(
            "charge.csv",
            &format!("time,id,mwh\n{time},a,{a}\n{time},b,{b}{vans}"),
        );
        self.deliver("meter.csv", &format!("time,p_mw,q_mvar\n{time},1,0"));
    }

    fn skip_by(&mut self, skip: Duration) {
        (self.hosts.iter()).for_each(|it| it.machine().skipped += skip);
        let skipped = self.hosts[0]
            .machine()
            .skipped
            .try_into()
            .expect("it is hours");
        (1..=REPLICAS).for_each(|id| self.world.set_skew(&replica_name(id), skipped));
        // The station's timers know nothing of the skip, so it notices at its next tick.
        self.watch(Duration::from_millis(1200));
    }

    fn skip(&mut self) {
        let skip = Duration::from_secs(self.world.random.random_range(0..180));
        self.skip_by(skip);
        if self.feeder.time + self.lead >= start_of(self.open)
            && self.feeder.time >= self.gates_from
        {
            self.open += 1;
            self.world.close_gate();
        }
    }

    fn change_input(&mut self) {
        let (random, period) = (&mut self.world.random, self.feeder.period());
        match random.random_range(0..12) {
            0..5 => {
                let changed = period + random.random_range(0..5) / 2;
                let load = self.feeder.load(changed) + random.random_range(-0.9..1.2_f64).powi(3);
                self.feeder.loads.insert(changed, load.max(0.0));
                self.forecast(period);
            }
            5..8 => self.read(),
            8 => self.deliver("outages.csv", "id\nmisspelt"),
            _ => {}
        }
        if self.world.random.random_bool(0.5) {
            self.deliver("outages.csv", "id");
        }
    }

    fn play_fault(&mut self) {
        // It may come in the middle of a verification or a search.
        let pause = self.world.random.random_range(0..80);
        self.world
            .run_for(Duration::from_millis(pause * pause / 16));
        let (copy, faults) = match self.hosts.len() {
            1 => (0, 24),
            _ => (
                self.followed() ^ usize::from(self.world.random.random_bool(0.3)),
                32,
            ),
        };
        let (world, host, name) = (&mut self.world, &self.hosts[copy], COPIES[copy]);
        let files = FOLLOWED.map(|it| host.outputs().join(it));
        let mut outputs = None;
        match world.random.random_range(0..faults) {
            0..2 => world.kill(name, Loss::Process),
            2 => {
                world.kill(name, Loss::Unsynced);
                outputs = world.random.random_bool(0.5).then_some([None, None, None]);
            }
            3..7 => {
                world.back_up(name);
                self.snapshots[copy] = files.each_ref().map(|it| fs::read(it).ok());
            }
            7..9 => {
                world.kill(name, Loss::Rollback);
                outputs = Some(self.snapshots[copy].clone());
            }
            9 => self.wipe(copy),
            10 => world.set_cut(name, true),
            11 => {
                let minutes = [-200, -10, 0, 10, 200][world.random.random_range(0..5)];
                host.machine().clock_error = SignedDuration::from_mins(minutes);
            }
            12 => world.disk(name).set_capacity(Some(0)),
            13 => {
                let replica = replica_name(world.random.random_range(1..=REPLICAS));
                world.kill(&replica, Loss::Unsynced);
                world.start(&replica);
            }
            24 => world.set_paused(name, true),
            25 => world.set_cut(name, true),
            26 => world.cut_link(name, COPIES[1 - copy]),
            27 => (1..=REPLICAS).for_each(|id| world.cut_link(name, &replica_name(id))),
            28 => world.network.lock().mishaps = 0.02,
            29..31 => self.hand_over(copy),
            _ => self.heal(),
        }
        outputs.into_iter().for_each(|it| put_back(&files, it));
        self.world
            .disk(name)
            .set_max_latency(Duration::from_millis(8));
        if self.world.random.random_bool(0.7) {
            self.world.start(name);
        }
    }

    fn wipe(&mut self, copy: usize) {
        self.world.kill(COPIES[copy], Loss::Wipe);
        if self.hosts.len() > 1 {
            let outputs = self.hosts[copy].outputs();
            _ = [outputs.with_file_name("pages"), outputs].map(fs::remove_dir_all);
        }
    }

    fn heal(&mut self) {
        self.world.network.lock().mishaps = 0.0;
        for name in &COPIES[..self.hosts.len()] {
            self.world.set_cut(name, false);
            self.world.set_paused(name, false);
            self.world.disk(name).set_capacity(None);
        }
    }

    fn watch(&mut self, time: Duration) {
        self.feeder.run_until(self.hosts[0].time());
        for _ in 0..time.div_duration_f64(LOOK).round() as usize {
            self.world.run_for(LOOK);
            self.feeder.run_until(self.hosts[0].time());
            self.choose_copy();
        }
    }

    /// An area that is down promises nothing about input that has changed since.
    fn judge(&mut self) {
        let running = &self.world.machines[COPIES[self.followed()]].running;
        if running.as_ref().is_none_or(|it| it.paused) {
            return;
        }
        let warns =
            (self.status(self.followed())).is_some_and(|it| it.warnings.contains_key("band"));
        for period in self.feeder.period()..self.open {
            let Some(told) = self.feeder.told(period) else {
                continue;
            };
            let (outcome, load) = (self.feeder.judge(period, &told), self.feeder.load(period));
            tracing::info!(time = %self.feeder.time, period, load, mwh = ?self.feeder.mwh, ahead = self.feeder.extras.map(|it| it.ahead_mwh), ?told, ?outcome, "judged");
            match outcome {
                Ok(()) if told.is_scheduled => self
                    .made
                    .entry(period as u64 + 1)
                    .or_default()
                    .extend(self.feeder.made(period, warns)),
                Ok(()) => {}
                Err(cause) => {
                    (self.world.failures).push(format!("at {}, {cause}", self.feeder.time))
                }
            }
        }
    }

    /// Scheduled outputs must have had a saved pass, and have made its setpoint.
    fn finish(mut self) -> (Verdict, usize) {
        self.heal();
        self.feeder.loads.clear();
        self.forecast(0);
        self.read();
        self.deliver("outages.csv", "id");
        AREAS.iter().for_each(|it| self.world.start(it));

        let (admin, made) = (self.world.admin(), self.made.clone());
        let check = self.world.call(Duration::from_secs(30), async move {
            let (reports, mut failures) = (admin.reports(Some(AREA), Span::ALL).await?, Vec::new());
            for (cycle, made) in made {
                let setpoint = &admin.receive(AREA, cycle).await?.part.setpoints[0];
                let misses =
                    |it: &&Complex| (*it - Complex::new(setpoint[0], setpoint[1])).norm() > 3e-3;
                let miss = made.iter().find(misses);
                failures.extend(
                    miss.map(|it| format!("cycle {cycle} made {it}, and not {setpoint:?}")),
                );
                let verdict = reports
                    .iter()
                    .find(|it| it.cycle == cycle)
                    .map(|it| it.verification.verdict);
                if verdict != Some(ledger::Verdict::Passed) {
                    failures.push(format!("it followed cycle {cycle} with no saved pass"));
                }
            }
            Ok::<_, protocol::Error>(failures)
        });
        let failures = check.and_then(Result::ok);
        (self.world.failures).extend(failures.unwrap_or(vec!["the results can't be read".into()]));
        (self.world.finish(), self.made.len())
    }
}
