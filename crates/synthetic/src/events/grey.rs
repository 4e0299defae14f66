//! A drill of servers that limp and areas that are greedy, none of which may delay a gate.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand::seq::index::sample;

use super::Script;
use super::faults::Round;
use crate::{Fleet, stream};

const STREAM: u64 = 7;
const ROUND_S: f64 = 4.0;
const UNTIL_HEALED_S: f64 = 600.0;
const LIMPS: [&str; 2] = ["thin", "starve"];
const GREEDS: [&str; 3] = ["flood", "search", "hoard"];

/// Each cycle has a storm. The first has no fault, and sets the standard for the timely gates after it. In
/// each of those, one server limps and some areas are greedy. The last but one adds the ordinary faults, so
/// its gate need not be timely. The last has a `ready` gate.
pub fn grey(fleet: &Fleet, replicas: usize) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    let (mut start_s, cycles) = (0.0, fleet.options.cycles);
    for cycle in 1..cycles {
        let mut round = Round {
            script: &mut script,
            random,
            fleet,
            replicas,
            start_s,
            gate_s: start_s + 2.5,
        };
        if cycle > 1 {
            limp_and_flood(&mut round);
        }
        if cycle > 2 && cycle + 1 == cycles {
            round.load();
            round.strike_servers();
        } else {
            round.storm();
            round.script.event(round.gate_s, "gate", "", "timely");
            round.script.event(round.gate_s, "wait", "", "published");
        }
        start_s += ROUND_S;
        script.event(start_s, "heal", "", "");
        script.heal(start_s);
    }
    script.ready_gate(start_s);
    script
}

fn limp_and_flood(round: &mut Round) {
    let (areas, random) = (&round.fleet.areas, &mut *round.random);
    let replica = format!("registry-{}", random.random_range(1..=round.replicas));
    let servers = ["leader", &replica, "active-scheduler"];
    let greedy = sample(random, areas.len(), areas.len().div_ceil(20));
    let mut targets = vec![(&LIMPS[..], servers[random.random_range(0..servers.len())])];
    targets.extend(greedy.iter().map(|area| (&GREEDS[..], &*areas[area].id)));
    for (events, target) in targets {
        let at_s = round.start_s + random.random_range(0.0..2.0);
        let event = events.choose(random).expect("there are some");
        round.script.fault(at_s, event, target, UNTIL_HEALED_S);
    }
}
