//! A run in which one area is the whole shipping station, with its numerics, and a plant obeys its files.
//!
//! Each round skips up to three minutes, plays one change of input and one fault, and gives the station
//! the 3 s that it promises. The plant then judges every period that has outputs.

mod feeder;
mod host;

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use grid::Complex;
use jiff::SignedDuration;
use protocol::calls::Span;
use rand::Rng;

use feeder::{Feeder, start_of};
pub use host::Host;

use crate::world::{AREAS, replica_name};
use crate::{Loss, Verdict, World};

/// It has no tie.
const AREA: &str = "a4";
const REPLICAS: u64 = 3;
const ROUNDS: usize = 36;
const PROMISED: Duration = Duration::from_secs(3);
/// How often the plant reads the files.
const LOOK: Duration = Duration::from_millis(100);
const FOLLOWED: [&str; 2] = ["running.csv", "now.csv"];

struct Run {
    world: World,
    host: Host,
    feeder: Feeder,
    /// How long before its period a gate closes, and the first period of the open cycle.
    lead: SignedDuration,
    open: i32,
    /// What a rollback brings back, besides the disk: the inputs in force and the outputs.
    snapshot: (inbox::Files, [Option<Vec<u8>>; 2]),
    /// By cycle, each exchange that scheduled outputs were seen to make.
    made: BTreeMap<u64, Vec<Complex>>,
}

/// Also gives how many cycles had scheduled outputs.
pub fn simulate_plant(seed: u64) -> (Verdict, usize) {
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let mut run = Run::new(seed, folder.path());
    if let Err(failure) = run.world.begin() {
        return (Verdict::failed(failure), 0);
    }
    // They would only make the run slower.
    let others = AREAS.iter().filter(|it| **it != AREA);
    others.for_each(|it| run.world.kill(it, Loss::Process));
    for _ in 0..ROUNDS {
        run.skip();
        run.change_input();
        run.play_fault();
        run.watch(PROMISED);
        run.judge();
    }
    run.finish()
}

impl Run {
    fn new(seed: u64, folder: &std::path::Path) -> Self {
        let world = World::new(seed, REPLICAS);
        let registry = serde_json::json!({"replicas": [], "identity": folder.join("keys")});
        let registry = serde_json::from_value(registry).expect("it has the required keys");
        let config = area::Config::new(folder.join("input"), folder.into(), registry);
        let host = Host::new(config, world.network.clone());
        world.sites[AREA].plant().host = Some(host.clone());
        let run = Self {
            feeder: Feeder {
                outputs: folder.join("outputs"),
                time: host.time(),
                mwh: [0.2; 2],
                loads: BTreeMap::new(),
            },
            lead: SignedDuration::from_mins([5, 5, 20, 50][seed as usize % 4]),
            open: 0,
            snapshot: Default::default(),
            made: BTreeMap::new(),
            world,
            host,
        };
        run.host.deliver("area.toml", feeder::SETTINGS);
        run.host.deliver("network.m", feeder::NETWORK);
        run.host.deliver("devices.csv", feeder::DEVICES);
        run.forecast(0);
        run.read();
        run
    }

    fn forecast(&self, first: i32) {
        let row = |period| format!("\n{},{}", start_of(period), self.feeder.load(period));
        let rows = String::from_iter((first..30).map(row));
        self.host
            .deliver("profiles.csv", &format!("time,mill{rows}"));
    }

    fn read(&self) {
        let (time, [a, b]) = (self.feeder.time, self.feeder.mwh);
        (self.host).deliver(
            "charge.csv",
            &format!("time,id,mwh\n{time},a,{a}\n{time},b,{b}"),
        );
        (self.host).deliver("meter.csv", &format!("time,p_mw,q_mvar\n{time},1,0"));
    }

    fn skip(&mut self) {
        self.host.machine().skipped += Duration::from_secs(self.world.random.random_range(0..180));
        let skipped = self.host.machine().skipped.try_into().expect("it is hours");
        (1..=REPLICAS).for_each(|id| self.world.set_skew(&replica_name(id), skipped));
        // The station's timers know nothing of the skip, so it notices at its next tick.
        self.watch(Duration::from_millis(1200));
        if self.feeder.time + self.lead >= start_of(self.open) {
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
            8 => self.host.deliver("outages.csv", "id\nmisspelt"),
            _ => {}
        }
        if self.world.random.random_bool(0.5) {
            self.host.deliver("outages.csv", "id");
        }
    }

    fn play_fault(&mut self) {
        // It may come in the middle of a verification or a search.
        let pause = self.world.random.random_range(0..80);
        self.world
            .run_for(Duration::from_millis(pause * pause / 16));
        let files = FOLLOWED.map(|it| self.feeder.outputs.join(it));
        let (world, host) = (&mut self.world, &self.host);
        let mut outputs = None;
        match world.random.random_range(0..24) {
            0..2 => world.kill(AREA, Loss::Process),
            2 => {
                world.kill(AREA, Loss::Unsynced);
                outputs = world.random.random_bool(0.5).then_some([None, None]);
            }
            3..7 => {
                world.back_up(AREA);
                self.snapshot = (
                    host.machine().saved.clone(),
                    files.each_ref().map(|it| fs::read(it).ok()),
                );
            }
            7..9 => {
                world.kill(AREA, Loss::Rollback);
                host.machine().saved = self.snapshot.0.clone();
                outputs = Some(self.snapshot.1.clone());
            }
            9 => {
                world.kill(AREA, Loss::Wipe);
                host.machine().saved.clear();
            }
            10 => world.set_cut(AREA, true),
            11 => {
                let minutes = [-200, -10, 0, 10, 200][world.random.random_range(0..5)];
                host.machine().clock_error = SignedDuration::from_mins(minutes);
            }
            12 => world.disk(AREA).set_capacity(Some(0)),
            13 => {
                let replica = replica_name(world.random.random_range(1..=REPLICAS));
                world.kill(&replica, Loss::Unsynced);
                world.start(&replica);
            }
            _ => self.heal(),
        }
        for (file, bytes) in files.iter().zip(outputs.into_iter().flatten()) {
            _ = bytes.map_or_else(|| fs::remove_file(file), |it| fs::write(file, it));
        }
        self.world
            .disk(AREA)
            .set_max_latency(Duration::from_millis(8));
        if self.world.random.random_bool(0.7) {
            self.world.start(AREA);
        }
    }

    fn heal(&mut self) {
        self.world.set_cut(AREA, false);
        self.world.disk(AREA).set_capacity(None);
    }

    fn watch(&mut self, time: Duration) {
        self.feeder.run_until(self.host.time());
        for _ in 0..time.div_duration_f64(LOOK).round() as usize {
            self.world.run_for(LOOK);
            self.feeder.run_until(self.host.time());
        }
    }

    /// An area that is down promises nothing about input that has changed since.
    fn judge(&mut self) {
        if self.world.machines[AREA].running.is_none() {
            return;
        }
        for period in self.feeder.period()..self.open {
            let Some(told) = self.feeder.told(period) else {
                continue;
            };
            match self.feeder.judge(period, &told) {
                Ok(made) if told.is_scheduled => {
                    self.made.entry(period as u64 + 1).or_default().push(made)
                }
                Ok(_) => {}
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
        self.host.deliver("outages.csv", "id");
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
