//! The two stores that old history moves to: their faults, and what must be true of them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ledger::Horizon;
use objects::{Condition, SimulatedStore};
use promises::{Promise, Violation};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use registry::Retention;
use summary::Digest;

use crate::World;

const KEEP_CYCLES: u64 = 2;
const AUDIT_EVERY: Duration = Duration::from_secs(5);
const LIMIT: Duration = Duration::from_secs(120);
const CONDITIONS: [Condition; 5] = [
    Condition::Down,
    Condition::Hung,
    Condition::Full,
    Condition::Forgetful,
    Condition::Garbling,
];

pub(crate) struct Stores {
    both: [Arc<SimulatedStore>; 2],
    /// Whether each has been made to lose or damage what it held.
    is_harmed: [bool; 2],
    /// What each bundle held that either has ever had, by its key.
    shipped: RefCell<BTreeMap<String, Vec<Digest>>>,
    /// The moves that have been seen in a leader's ledger.
    checked: BTreeSet<Digest>,
    /// The cycle of each summary and schedule that was seen to be saved.
    pub cycles: BTreeMap<Digest, u64>,
}

impl Default for Stores {
    fn default() -> Self {
        Self {
            both: ["first", "second"].map(|name| SimulatedStore::new(name).into()),
            is_harmed: [false; 2],
            shipped: RefCell::default(),
            checked: BTreeSet::new(),
            cycles: BTreeMap::new(),
        }
    }
}

impl Stores {
    fn note_shipped(&self) {
        _ = [0, 1].map(|store| self.holdings(store));
    }

    /// What is in the bundles that a store has.
    fn holdings(&self, store: usize) -> BTreeSet<Digest> {
        let (mut shipped, mut all) = (self.shipped.borrow_mut(), BTreeSet::new());
        for (key, bytes) in self.both[store].objects().iter() {
            if key.starts_with("bundles/") {
                all.extend(
                    &*shipped
                        .entry(key.clone())
                        .or_insert_with(|| unbundle(bytes)),
                );
            }
        }
        all
    }

    /// A bundle that one of these moves' manifests names, and that the store doesn't have.
    fn lacked_bundle(&self, store: usize, moves: &[Digest]) -> Option<String> {
        self.note_shipped();
        let (shipped, objects) = (self.shipped.borrow(), self.both[store].objects());
        let is_moved = |key: &&String| {
            let name = key.rsplit('/').next().and_then(|it| it.parse().ok());
            let Digest(name) = name.expect("a bundle is named by its digest");
            (moves.iter())
                .filter_map(|it| objects.get(&format!("manifests/{it:.2}/{it}")))
                .any(|manifest| manifest.windows(name.len()).any(|it| it == name))
        };
        let mut lacked = shipped.keys().filter(|it| !objects.contains_key(*it));
        lacked.find(is_moved).cloned()
    }
}

/// It shares no code with the registry's reader, which goes by manifests.
fn unbundle(bundle: &Bytes) -> Vec<Digest> {
    const CHECKSUM_BYTES: usize = 16;
    let mut rest = bundle.clone();
    // The title is two frames.
    for _ in 0..2 {
        let length = rest.get_u32_le() as usize;
        rest.advance(CHECKSUM_BYTES + length);
    }
    let item = || {
        let digest = Digest(*rest.first_chunk()?);
        rest.advance(digest.0.len());
        let length = rest.get_u32_le();
        rest.advance(length as usize);
        Some(digest)
    };
    std::iter::from_fn(item).collect()
}

impl World {
    /// Gives every replica the two stores from its next start, and has it keep only two cycles.
    pub fn use_stores(&mut self) {
        let retention = Retention {
            stores: self.stores(),
            keep_cycles: KEEP_CYCLES,
            audit_every: AUDIT_EVERY,
        };
        (self.machines.values_mut()).for_each(|it| it.retention = Some(retention.clone()));
    }

    /// Edits what a replica's config says of stores, for its next start.
    pub fn retention(&mut self, name: &str) -> &mut Option<Retention> {
        &mut self.machine(name).retention
    }

    pub fn stores(&self) -> Vec<Arc<dyn objects::Store>> {
        vec![self.stores.both[0].clone(), self.stores.both[1].clone()]
    }

    pub fn store(&self, index: usize) -> &SimulatedStore {
        &self.stores.both[index]
    }

    /// A store whose objects are to be damaged.
    pub fn harm_store(&mut self, index: usize) -> &SimulatedStore {
        self.stores.is_harmed[index] = true;
        self.store(index)
    }

    /// As the leader has it.
    pub fn horizon(&self) -> Option<Horizon> {
        Some((self.replica(&self.leader()?)?).peek(|it| it.horizon().clone()))
    }

    /// Those of the payloads that have gone to no store, so that every replica must hold them.
    pub(crate) fn unshipped(&self, all: impl IntoIterator<Item = Digest>) -> Vec<Digest> {
        self.stores.note_shipped();
        let shipped = self.stores.shipped.borrow();
        let shipped = BTreeSet::from_iter(shipped.values().flatten());
        all.into_iter().filter(|it| !shipped.contains(it)).collect()
    }

    /// Once a horizon is in the log, each store must have all before it, and nothing recent.
    pub(crate) fn check_horizon(&mut self) {
        let Some(leader) = self.leader().and_then(|name| self.replica(&name)) else {
            return;
        };
        let (horizon, present) = leader.peek(|it| (it.horizon().clone(), it.cycle().cloned()));
        if !(horizon.moves.last()).is_some_and(|&last| self.stores.checked.insert(last)) {
            return;
        }
        for store in [0, 1] {
            // A move may take pages without passing a whole cycle.
            let lacked = self.stores.lacked_bundle(store, &horizon.moves);
            if let Some(key) = lacked.filter(|_| !self.stores.is_harmed[store]) {
                self.on_disks.push(Violation {
                    promise: Promise::Saved,
                    evidence: format!("{key} has moved, but store {store} lacks it"),
                });
            }
            let held = self.stores.holdings(store);
            let is_wrong = |&(digest, &cycle): &(&Digest, &u64)| match held.contains(digest) {
                true => present
                    .as_ref()
                    .is_some_and(|it| cycle + KEEP_CYCLES >= it.number),
                false => cycle < horizon.extent.cycle,
            };
            let wrong = self.stores.cycles.iter().find(is_wrong);
            if let Some((digest, cycle)) = wrong.filter(|_| !self.stores.is_harmed[store]) {
                let horizon = horizon.extent.cycle;
                self.on_disks.push(Violation {
                    promise: Promise::Saved,
                    evidence: format!("at horizon {horizon}, store {store} is wrong about {digest} of cycle {cycle}"),
                });
            }
        }
    }

    /// May make either store unwell or well. Only the first loses what it has taken.
    pub(crate) fn trouble_stores(&mut self) {
        self.stores.note_shipped();
        let [first, second] = &self.stores.both;
        let (random, mut objects) = (&mut self.random, first.objects());
        let either = if random.random() { first } else { second };
        let victim = objects.keys().choose(random).cloned().unwrap_or_default();
        let luck = random.random_range(0..400);
        match luck {
            0 => objects.clear(),
            1..4 => _ = objects.remove(&victim),
            4..7 => {
                _ = objects
                    .entry(victim)
                    .and_modify(|it| it.truncate(it.len() / 2))
            }
            7..13 => either.set_condition(*CONDITIONS.choose(random).expect("there are some")),
            13..70 => either.set_condition(Condition::Well),
            _ => {}
        }
        self.stores.is_harmed[0] |= luck < 7;
    }

    /// Once the audit has been round, the first store must serve the whole history by itself.
    pub(crate) fn leave_only_the_mended_store(&mut self) {
        (self.stores.both.iter()).for_each(|it| it.set_condition(Condition::Well));
        let outcome = self.run_cycle().and_then(|()| self.let_history_move());
        let outcome = outcome.and_then(|()| self.let_the_audit_go_round());
        self.failures.extend(outcome.err());
        self.store(1).set_condition(Condition::Down);
    }

    /// Waits until all that is due has moved.
    pub fn let_history_move(&mut self) -> Result<(), String> {
        let is_moved = |world: &World| {
            let leader = world.replica(&world.leader()?)?;
            leader.has_moved_all_that_is_due().then_some(())
        };
        let moved = self.run_until(LIMIT, is_moved);
        moved.ok_or_else(|| "history was not moved in time".into())
    }

    pub fn let_the_audit_go_round(&mut self) -> Result<(), String> {
        // The first two changes may be of steps that began earlier.
        let mut steps = Vec::new();
        let is_round = |world: &World| {
            let horizon = world.horizon()?;
            steps.push(horizon.audit);
            steps.dedup();
            let seen = BTreeSet::from_iter(steps.iter().skip(2).map(|it| it.next));
            (seen.len() >= horizon.moves.len()).then_some(())
        };
        let audited = self.run_until(LIMIT, is_round);
        audited.ok_or_else(|| "the stores were not audited in time".into())
    }
}
