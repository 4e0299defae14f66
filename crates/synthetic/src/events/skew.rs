//! A drill in which ties switch around the gate, while their neighbours lag.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::Script;
use crate::{Fleet, Tie, stream};

const STREAM: u64 = 4;
const ROUND_S: f64 = 3.0;
const GATE_S: f64 = 1.5;

/// Every cycle but the last has an unannounced gate. The last has a `ready` one, after healing.
pub fn skew(fleet: &Fleet) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    let mut start_s = 0.0;
    for _ in 1..fleet.options.cycles {
        let (gate_s, end_s) = (start_s + GATE_S, start_s + ROUND_S);
        let count = fleet.ties.len().div_ceil(3);
        for tie in fleet.ties.choose_multiple(random, count) {
            let neighbour = &fleet.areas[tie.areas[random.random_range(0..2)]].id;
            match ["slow", "pause", "cut", ""][random.random_range(0..4)] {
                "" => {}
                "slow" => {
                    script.event(start_s, "slow", neighbour, "20");
                    script.event(end_s, "slow", neighbour, "1");
                }
                fault => script.fault(start_s, fault, neighbour, random.random_range(1.0..ROUND_S)),
            }
            switch_near(&mut script, gate_s, fleet, tie, random);
        }
        script.event(gate_s, "gate", "", "");
        script.heal(end_s);
        start_s = end_s;
    }
    script.ready_gate(start_s);
    script
}

/// Switches a tie well before, just before, at or just after the gate. Sometimes it flaps.
pub(super) fn switch_near(
    script: &mut Script,
    gate_s: f64,
    fleet: &Fleet,
    tie: &Tie,
    random: &mut impl Rng,
) {
    const OFFSETS_S: [f64; 7] = [-1.0, -0.2, -0.02, 0.0, 0.002, 0.02, 0.2];
    let first_s = (gate_s + OFFSETS_S[random.random_range(0..OFFSETS_S.len())]).max(0.0);
    let flaps = if random.random_bool(0.3) { 4 } else { 1 };
    let first_end = random.random_range(0..2);
    for flap in 0..flaps {
        let feeder = &fleet.areas[tie.areas[(first_end + flap) % 2]].id;
        script.event(first_s + 0.03 * flap as f64, "switch", &tie.id, feeder);
    }
}
