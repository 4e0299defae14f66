//! A drill of random faults, which fall in the middle of a storm and around its gate.
//!
//! Any number of processes may be down or cut off together. Only damage to replicas' disks is
//! rationed, to a minority in each round, since no majority can outlive more.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::Script;
use super::skew::switch_near;
use crate::{Fleet, stream};

const STREAM: u64 = 5;
const DELIVERIES_STREAM: u64 = 50;
const ROUND_S: f64 = 4.0;
const STORM_S: f64 = 2.0;
const SERVER_FAULTS: usize = 4;

const OUTAGES: [&str; 8] = [
    "kill",
    "kill",
    "pause",
    "cut",
    "cut-in",
    "cut-out",
    "full-disk",
    "clock",
];
const DISK_LOSSES: [&str; 6] = ["wipe", "wipe", "rollback", "rollback", "tear", "corrupt"];

pub(super) struct Round<'a> {
    pub script: &'a mut Script,
    pub random: &'a mut ChaCha8Rng,
    pub fleet: &'a Fleet,
    pub replicas: usize,
    pub start_s: f64,
    pub gate_s: f64,
}

/// Every cycle but the last is a round of faults. The last has a `ready` gate, after healing.
pub fn faults(fleet: &Fleet, replicas: usize) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    let (mut start_s, mut deliveries) = (0.0, stream(fleet.options.seed, DELIVERIES_STREAM));
    for _ in 1..fleet.options.cycles {
        let mut round = Round {
            gate_s: start_s + random.random_range(1.0..STORM_S + 0.5),
            script: &mut script,
            random,
            fleet,
            replicas,
            start_s,
        };
        round.load();
        round.strike_servers();
        round.cut_power();
        round.strike_areas();
        let scheduler = format!("scheduler-{}", deliveries.random_range(1..=2));
        script.deliver_outages(start_s + deliveries.random_range(0.0..STORM_S), &scheduler);
        start_s += ROUND_S;
        script.heal(start_s);
    }
    script.ready_gate(start_s);
    script
}

impl Round<'_> {
    pub fn storm(&mut self) {
        (self.script).storm(self.start_s, STORM_S, self.fleet, self.random);
    }

    /// The storm, with switches and a gate.
    pub fn load(&mut self) {
        let fleet = self.fleet;
        self.storm();
        for tie in (fleet.ties).choose_multiple(self.random, fleet.ties.len().div_ceil(8)) {
            switch_near(self.script, self.gate_s, fleet, tie, self.random);
        }
        let gate = self.pick(&["", "", "", "ready"]);
        self.script.event(self.gate_s, "gate", "", gate);
    }

    pub fn strike_servers(&mut self) {
        for _ in 0..SERVER_FAULTS {
            let event = self.pick(&OUTAGES);
            let mut target = match self.random.random_range(0..4) {
                0 => self
                    .pick(&["active-scheduler", "scheduler-1", "scheduler-2"])
                    .into(),
                _ => self.replica(),
            };
            if event.starts_with("cut") && self.random.random_bool(0.4) {
                let other =
                    std::iter::repeat_with(|| self.replica()).find(|other| *other != target);
                target = format!("{target}/{}", other.unwrap_or_default());
            }
            self.strike(event, &target);
        }
        for _ in 0..self.random.random_range(0..=(self.replicas - 1) / 2) {
            let (event, target) = (self.pick(&DISK_LOSSES), self.replica());
            self.strike(event, &target);
        }
    }

    pub fn cut_power(&mut self) {
        if self.random.random_bool(0.15) {
            self.strike("kill", "*");
        }
    }

    pub fn strike_areas(&mut self) {
        let areas = &self.fleet.areas;
        for _ in 0..3 + areas.len() / 10 {
            let area = &areas[self.random.random_range(0..areas.len())].id;
            let event = match self.random.random_range(0..3) {
                0 => self.pick(&["wipe", "rollback", "tear"]),
                _ => self.pick(&OUTAGES),
            };
            self.strike(event, area);
        }
    }

    fn replica(&mut self) -> String {
        match self.random.random_bool(0.4) {
            true => "leader".into(),
            false => format!("registry-{}", self.random.random_range(1..=self.replicas)),
        }
    }

    /// Half of all faults begin between the gate's closing and the last results.
    fn strike(&mut self, event: &str, target: &str) {
        let at_s = match self.random.random_bool(0.5) {
            true => self.gate_s + 0.6 * self.random.random::<f64>().powi(2),
            false => self.start_s + self.random.random_range(0.0..STORM_S + 1.0),
        };
        let figure = match event {
            "clock" => self.random.random_range(-7200.0..7200.0),
            // Long enough for idle connections to be dropped.
            _ if self.random.random_bool(0.03) => self.random.random_range(6.0..10.0),
            _ => self.random.random_range(0.0..3.0),
        };
        match event {
            "corrupt" => self.script.event(at_s, event, target, ""),
            _ => self.script.fault(at_s, event, target, figure),
        }
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices[self.random.random_range(0..choices.len())]
    }
}
