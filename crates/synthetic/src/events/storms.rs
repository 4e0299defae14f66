//! Drills with no faults, which measure time.

use rand::Rng;
use rand::seq::index::sample;

use super::Script;
use crate::{Fleet, stream};

const STREAM: u64 = 2;

/// New weather for most areas at once, then one `ready` gate for each cycle.
pub fn storm(fleet: &Fleet) -> Script {
    let mut script = Script::default();
    script.storm(0.0, 0.0, fleet, &mut stream(fleet.options.seed, STREAM));
    for _ in 0..fleet.options.cycles {
        script.ready_gate(0.0);
    }
    script
}

/// A storm before every gate, each as soon as the last cycle's results are in.
pub fn day(fleet: &Fleet) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    for _ in 0..fleet.options.cycles {
        script.storm(0.0, 0.0, fleet, random);
        script.ready_gate(0.0);
        script.event(0.0, "wait", "", "results");
    }
    script
}

/// The largest tenth of the areas are ten times slower. A storm passes in a minute, and the gate
/// closes 15 s later.
pub fn stragglers(fleet: &Fleet) -> Script {
    let mut script = Script::default();
    let mut areas: Vec<_> = fleet.areas.iter().collect();
    areas.sort_by_key(|area| area.buses);
    for area in areas.iter().rev().take(areas.len().div_ceil(10)) {
        script.event(0.0, "slow", &area.id, "10");
    }
    script.storm(0.0, 60.0, fleet, &mut stream(fleet.options.seed, STREAM));
    script.event(75.0, "gate", "", "");
    script
}

/// One area in two is at least twice as slow, one in ten ten times, and so on up to 100 times.
/// The gate closes five seconds after a sudden storm.
pub fn heavy_tails(fleet: &Fleet) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    for area in &fleet.areas {
        let factor = 1.0 / random.random::<f64>().max(0.01);
        script.event(0.0, "slow", &area.id, &format!("{factor:.1}"));
    }
    script.storm(0.0, 0.0, fleet, random);
    script.event(5.0, "gate", "", "");
    script
}

/// The storm, while one area in twenty gets new weather five times a second for ten seconds.
pub fn churn(fleet: &Fleet) -> Script {
    let (mut script, random) = (Script::default(), &mut stream(fleet.options.seed, STREAM));
    script.storm(0.0, 0.0, fleet, random);
    for area in sample(random, fleet.areas.len(), fleet.areas.len().div_ceil(20)) {
        for update in 1..=50 {
            script.weather(f64::from(update) / 5.0, fleet, area);
        }
    }
    script.ready_gate(10.0);
    script
}
