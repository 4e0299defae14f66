//! Looks inside the replicas for evidence about promise 7, which clients seldom see.

use disk::SimulatedDisk;
use promises::{Probe, Promise, Violation};
use registry::{Holding, Packs};
use summary::Digest;

use crate::World;

/// Those of the payloads that a replica's disk has no copy of, good or damaged.
pub fn absent(disk: &SimulatedDisk, mut digests: Vec<Digest>) -> Vec<Digest> {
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

    pub(crate) fn note_saved(&mut self) {
        let leader = self.leader();
        let leader = leader.and_then(|name| self.replica(&name));
        if let Some(now) = leader.and_then(|it| it.peek(|ledger| ledger.overview(|_| true))) {
            let versions = now.areas.into_iter().filter_map(|it| it.last_version);
            self.saved.extend(versions.map(|version| version.digest));
            let schedule = now.last_ended.and_then(|ended| ended.schedule);
            self.saved.extend(schedule.map(|it| it.payload));
        }
    }

    /// A replica that has just joined Raft must hold every payload saved before it started.
    pub(crate) fn check_joiners(&mut self) {
        for (name, machine) in &mut self.machines {
            let Some(running) = &mut machine.running else {
                continue;
            };
            if running.server.get().is_some_and(|(it, _)| it.has_joined()) {
                let owed = Vec::from_iter(std::mem::take(&mut running.owed));
                let mut lacking = absent(&machine.disk, owed).into_iter();
                self.early_votes
                    .extend(lacking.next().map(|digest| Violation {
                        promise: Promise::Recovery,
                        evidence: format!(
                            "{name} joined without {digest}, saved before it started"
                        ),
                    }));
            }
        }
    }
}
