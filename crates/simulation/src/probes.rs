//! Looks inside the replicas for evidence about promises 1 and 7, which clients seldom see.

use std::ops::Range;
use std::time::Duration;

use disk::{Disk, SimulatedDisk};
use promises::{Probe, Promise, Violation};
use registry::{Holding, Packs};
use summary::Digest;

use crate::World;
use crate::world::Machine;

/// How long a replica may say that it lacks nothing, after that has stopped being true.
const CLAIM_LAGS: Duration = Duration::from_millis(3100);
const CHECK_CLAIM_EVERY: Duration = Duration::from_secs(2);
const LAST_LOOK: Duration = Duration::from_millis(100);
/// A disk that is harmed this shortly before a payload is seen to be saved may have had a copy.
const SAVING_TAKES: Duration = Duration::from_secs(10);

/// Those of the payloads that would not be intact on a replica's disk after a power cut.
pub fn unsound(disk: &SimulatedDisk, mut digests: Vec<Digest>) -> Vec<Digest> {
    let disk = &disk.synced();
    let packs = Packs::read(disk).expect("a simulated disk can always be read");
    digests.retain(|&digest| !matches!(packs.holding(disk, digest), Holding::Intact(_)));
    digests
}

/// Those of the payloads that a replica's disk has no copy of, good or damaged.
fn absent(disk: &SimulatedDisk, mut digests: Vec<Digest>) -> Vec<Digest> {
    if !digests.is_empty() {
        let packs = Packs::read(disk).expect("a simulated disk can always be read");
        digests.retain(|&digest| packs.holding(disk, digest) == Holding::Nothing);
    }
    digests
}

impl World {
    pub(crate) fn probe(&mut self) {
        for (name, machine) in &self.machines {
            if let (Some(running), Some(health)) = (&machine.running, self.health(name)) {
                self.probes.push(Probe {
                    replica: name.clone(),
                    started_ns: running.started_ns,
                    answered_ns: self.network.lock().stamp_ns(),
                    serving: health.serving,
                    last_index: health.last_log_index,
                    committed_index: health.committed_index,
                });
            }
        }
    }

    /// Each newly acknowledged payload must be on enough voters' disks to outlast any allowed loss.
    pub(crate) fn note_saved(&mut self) {
        let Some(leader) = self.leader().and_then(|name| self.replica(&name)) else {
            return;
        };
        let Some(state) = leader.peek(|ledger| ledger.overview(|_| true)) else {
            return;
        };
        let versions = state.areas.into_iter().filter_map(|it| it.last_version);
        let schedule =
            (state.last_ended.iter()).flat_map(|it| Some((it.schedule.as_ref()?, it.cycle.number)));
        let schedule = schedule.flat_map(|(it, cycle)| {
            [&it.payload]
                .into_iter()
                .chain(&it.pieces)
                .map(move |it| (*it, cycle))
        });
        let cycles = Vec::from_iter((versions.map(|it| (it.digest, it.cycle))).chain(schedule));
        let inputs = leader.peek(|it| Vec::from_iter(it.inputs().digests().map(|it| it.1)));
        let digests = cycles.iter().map(|it| it.0).chain(inputs);
        let new: Vec<_> = digests.filter(|it| !self.saved.contains_key(it)).collect();
        if new.is_empty() {
            return;
        }
        let (voters, now) = (leader.voters().remove(0), self.now());
        self.stores.cycles.extend(cycles);
        let lacked_by = |&id: &u64| {
            // A twin takes the number over.
            let own = self.machines.values().rfind(|it| it.number == id);
            let machine = own.expect("a voter has a machine");
            let was_harmed = machine.harmed_at.is_some_and(|at| now < at + SAVING_TAKES);
            match was_harmed || machine.has_rot {
                true => Vec::new(),
                false => unsound(&machine.disk, new.clone()),
            }
        };
        let lacks: Vec<_> = voters.iter().flat_map(lacked_by).collect();
        for digest in new {
            let copies = voters.len() - lacks.iter().filter(|&&it| it == digest).count();
            if 2 * copies < voters.len() {
                self.on_disks.push(Violation {
                    promise: Promise::Saved,
                    evidence: format!("{digest} was saved on only {copies} of {voters:?}"),
                });
            }
            self.saved.insert(digest, now);
        }
    }

    /// A replica that says that it lacks nothing must hold all but the very latest payloads.
    pub(crate) fn check_claims(&mut self) {
        let now = self.now();
        for name in Vec::from_iter(self.machines.keys().cloned()) {
            let claims = (self.health(&name)).is_some_and(|it| it.payloads_missing == 0);
            let machine = self.machines.get_mut(&name).expect("it was just listed");
            let Some(running) = machine.running.as_mut().filter(|it| !it.paused) else {
                continue;
            };
            (running.claim_checked_at).take_if(|at| !claims || now > *at + CHECK_CLAIM_EVERY);
            let may_not_know = (machine.harmed_at).is_some_and(|at| now < at + CLAIM_LAGS);
            if !claims || may_not_know || machine.has_rot || running.claim_checked_at.is_some() {
                continue;
            }
            running.claim_checked_at = Some(now);
            let owed = self.saved.iter().filter(|(_, at)| now > **at + CLAIM_LAGS);
            let lacking = unsound(self.disk(&name), self.unshipped(owed.map(|it| *it.0)));
            self.on_disks
                .extend(lacking.first().map(|digest| Violation {
                    promise: Promise::Recovery,
                    evidence: format!(
                        "at {now:?}, {name} said that it lacked nothing, without {digest}"
                    ),
                }));
        }
    }

    /// Zeros part of a pack. A starting replica that already holds a payload there can't know.
    pub(crate) fn zero_unseen(&mut self, name: &str, pack: &str, span: Range<u64>) {
        self.rot(name);
        let Machine { disk, running, .. } = self.machine(name);
        // One that has yet to read its disk will find the zeros.
        let running = running.as_mut().filter(|it| it.server.get().is_some());
        let owed = Vec::from_iter(running.iter().flat_map(|it| it.owed.clone()));
        let before = absent(disk, owed.clone());
        _ = disk.erase(pack, span).and(disk.sync(pack));
        let after = absent(disk, owed);
        if let Some(running) = running {
            (running.owed).retain(|it| before.contains(it) || !after.contains(it));
        }
    }

    /// A replica that has just joined Raft must hold every payload saved before it started.
    pub(crate) fn check_joiners(&mut self) {
        let now = self.now();
        let mut gaps = Vec::new();
        for (name, machine) in &mut self.machines {
            let Some(running) = &mut machine.running else {
                continue;
            };
            if running.server.get().is_some_and(|(it, _)| it.has_joined()) {
                let owed = Vec::from_iter(std::mem::take(&mut running.owed));
                // A disk that is wiped after the replica's last look is one wiped just after it joined.
                if running.wiped_at.is_some_and(|at| now < at + LAST_LOOK) {
                    continue;
                }
                let lacking = absent(&machine.disk, owed);
                gaps.extend((!lacking.is_empty()).then(|| (name.clone(), lacking)));
            }
        }
        for (name, lacking) in gaps {
            let lacking = self.unshipped(lacking);
            self.on_disks
                .extend(lacking.first().map(|digest| Violation {
                    promise: Promise::Recovery,
                    evidence: format!(
                        "at {now:?}, {name} joined without {digest}, saved before it started"
                    ),
                }));
        }
    }
}
