//! A drill of random bad input, together with faults.

use rand::Rng;
use rand::seq::index::sample;

use super::Script;
use super::faults::Round;
use crate::{Fleet, stream};

const STREAM: u64 = 6;
const ROUND_S: f64 = 5.0;
/// Bad input lasts until its round heals it, or else for a moment.
const UNTIL_HEALED_S: f64 = 600.0;
const MISTAKES: [&str; 8] = [
    "future-meter",
    "future-charge",
    "future-files",
    "meter-in-kw",
    "no-charge",
    "half-written",
    "flood",
    "absurd",
];

/// Every cycle but the last has bad input. In odd ones the servers have faults too, and every other
/// area must be under a summary. In even ones anything may fail. The last has a `ready` gate.
pub fn bad_input(fleet: &Fleet, replicas: usize) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    let mut start_s = 0.0;
    for cycle in 1..fleet.options.cycles {
        let gate_s = start_s + random.random_range(2.0..2.5);
        let mut round = Round {
            script: &mut script,
            random,
            fleet,
            replicas,
            start_s,
            gate_s,
        };
        round.strike_servers();
        if cycle % 2 == 1 {
            round.storm();
            round.script.event(gate_s, "gate", "", "unharmed");
            round.script.event(gate_s + 0.7, "wait", "", "published");
        } else {
            round.load();
            round.cut_power();
            round.strike_areas();
        }
        let reporters = misreport(&mut round);
        mislead(&mut round, &reporters);
        // Forecasts change under the outputs in force.
        script.storm(gate_s + 0.8, 0.5, fleet, random);
        start_s += ROUND_S;
        script.event(start_s, "heal", "", "");
        for tie in fleet
            .ties
            .iter()
            .filter(|tie| reporters.contains(&tie.areas[0]))
        {
            script.event(start_s, "switch", &tie.id, &fleet.areas[tie.areas[0]].id);
        }
        script.heal(start_s);
    }
    script.ready_gate(start_s);
    script
}

/// A neighbour's clock is fast, or its news is late. Returns the tie's two areas.
fn misreport(round: &mut Round) -> Vec<usize> {
    let (fleet, random) = (round.fleet, &mut *round.random);
    if fleet.ties.is_empty() || random.random_bool(0.3) {
        return Vec::new();
    }
    let tie = &fleet.ties[random.random_range(0..fleet.ties.len())];
    let first = random.random_range(0..2);
    let [one, other] = [first, 1 - first].map(|end| &fleet.areas[tie.areas[end]].id);
    let offsets_s = [[180, 0], [0, -60], [0, 0]][random.random_range(0..3)];
    let at_s = round.start_s + random.random_range(0.0..1.0);
    for ((reporter, feeder), offset_s) in [(one, other), (other, one)].into_iter().zip(offsets_s) {
        let (target, value) = (
            format!("{}/{reporter}", tie.id),
            format!("{feeder}/{offset_s}"),
        );
        round.script.event(at_s, "report", &target, &value);
    }
    tie.areas.into()
}

/// A gate waits for reports, so the areas that make them are spared.
fn mislead(round: &mut Round, spared: &[usize]) {
    let (areas, random) = (&round.fleet.areas, &mut *round.random);
    for area in sample(random, areas.len(), 2.max(areas.len() / 4).min(areas.len())) {
        let mistake = MISTAKES[random.random_range(0..MISTAKES.len())];
        let at_s = round.start_s + random.random_range(0.0..1.9);
        let lasts_s = match random.random_bool(0.7) {
            true => UNTIL_HEALED_S,
            false => random.random_range(0.0..3.0),
        };
        if !spared.contains(&area) {
            round.script.fault(at_s, mistake, &areas[area].id, lasts_s);
        }
    }
}
