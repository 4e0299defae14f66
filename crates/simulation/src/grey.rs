//! Plays faults that leave a machine up: thin links, starved processes, floods and slow readers.
//!
//! They first fall among all the other faults, where only the promises must hold. Then they come by
//! themselves, with a healthy majority, and every gate must be timely.

use std::time::Duration;

use drill::Rogue;
use protocol::Role;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::bad_input::{ROGUE, set_rogue};
use crate::{Limp, World};

const OTHERS: [&str; 3] = ["a1", "a2", "a3"];
const GREEDS: [Option<Rogue>; 4] = [
    None,
    Some(Rogue::Flood),
    Some(Rogue::Search),
    Some(Rogue::Hoard),
];
/// A hoarder's own link, in bytes a second.
const SLOW_READER: Limp = Limp::Thin(20e3);
const TIMELY_ROUNDS: usize = 4;
/// The areas' new input comes this long before the gate.
const LEAD: Duration = Duration::from_secs(3);
/// An undisturbed gate has its results within a second, and a fault may add two.
const TIMELY: Duration = Duration::from_secs(3);
/// For the last fault to be forgotten.
const REST: Duration = Duration::from_secs(6);

/// May begin or end something.
pub fn play(world: &mut World) {
    match world.random.random_range(0..50) {
        0 | 1 => limp(world),
        2 => flood(world),
        3 => heal(world),
        _ => {}
    }
}

/// Call it once the other faults have healed.
pub fn demand_timely_gates(world: &mut World) {
    world.network.lock().max_latency = Duration::from_millis(5);
    for _ in 0..TIMELY_ROUNDS {
        heal(world);
        let recovered = world.run_cycle().and_then(|()| world.run_cycle());
        world.failures.extend(recovered.err());
        world.run_for(REST);
        limp(world);
        flood(world);
        let played = format!("{:?}, {:?}", world.limps, world.sites[ROGUE].plant().rogue);
        // The fault may be old by the gate, or may not have been noticed yet.
        let age = LEAD.mul_f64(world.random.random());
        world.run_for(age);
        let timely = world.timely_gate(&OTHERS, LEAD, TIMELY);
        (world.failures).extend(timely.err().map(|why| format!("with {played}, {why}")));
    }
    heal(world);
}

fn limp(world: &mut World) {
    let (leader, luck) = (world.leader(), world.random.random_range(0..4));
    let role = [Role::Scheduler, Role::Replica][luck.min(1)];
    let running = (world.machines.iter()).filter(|(_, it)| it.role == role && it.running.is_some());
    let any = running.choose(&mut world.random).map(|it| it.0.clone());
    let limp = match world.random.random() {
        true => Limp::Thin(world.random.random_range(30e3..1.25e6)),
        false => Limp::Starved(world.random.random_range(15..50)),
    };
    if let Some(target) = leader.filter(|_| luck == 1).or(any) {
        tracing::info!(now = ?world.now(), ?limp, target, "playing");
        world.set_limp(&target, Some(limp));
    }
}

fn flood(world: &mut World) {
    let rogue = *GREEDS.choose(&mut world.random).expect("there are some");
    world.set_limp(ROGUE, (rogue == Some(Rogue::Hoard)).then_some(SLOW_READER));
    set_rogue(world, rogue);
}

pub fn heal(world: &mut World) {
    for name in Vec::from_iter(world.limps.keys().cloned()) {
        world.set_limp(&name, None);
    }
    set_rogue(world, None);
}

impl World {
    /// Gives these areas new input, and closes the gate `lead` later. None may fall back, and their results
    /// must be in within `limit`.
    pub fn timely_gate(
        &mut self,
        areas: &'static [&str],
        lead: Duration,
        limit: Duration,
    ) -> Result<(), String> {
        for area in areas {
            self.sites[*area].change_weather(false, Duration::from_millis(100));
        }
        // As a scheduler's would have, it finds its replica beforehand.
        let admin = self.admin();
        let gate = async move {
            let mut overview = admin.overview().await?;
            let cycle = overview.cycle.number;
            _ = tokio::time::timeout(lead, admin.watch_gate(&overview)).await;
            let began = tokio::time::Instant::now();
            let frozen = admin.close(cycle).await?;
            let owes = |it: &ledger::AreaStatus| areas.contains(&&*it.area) && it.results_owed > 0;
            while overview.cycle.number == cycle || overview.areas.iter().any(owes) {
                overview = admin.watch_fleet(overview.revision).await?;
            }
            Ok::<_, protocol::Error>((frozen, began.elapsed()))
        };
        let done = self
            .call(lead + 10 * limit, gate)
            .ok_or("the gate never ended")?;
        let (frozen, took) = done.map_err(|error| error.to_string())?;
        let fell_back = |area: &&&str| frozen.areas[**area].basis.reason().is_some();
        match areas.iter().find(fell_back) {
            Some(area) => Err(format!("{area} fell back")),
            None if took > limit => Err(format!("the results took {took:?}")),
            None => Ok(()),
        }
    }
}
