//! A run in which senders deliver numbered documents to a real station and its standby, in any order
//! and by either way, while machines, disks, links and the registry fail.
//!
//! [`audit`] holds what the senders were told against what the disks and the active copy have.

mod audit;
mod senders;

use std::time::Duration;

use disk::{Disk, SimulatedDisk};
use jiff::SignedDuration;
use rand::Rng;

use super::pair::TAKEOVER;
use super::{AREA, COPIES, REPLICAS, Run};
use crate::world::{AREAS, replica_name};
use crate::{Loss, Verdict};

const ROUNDS: usize = 40;

struct Deliveries {
    run: Run,
    senders: senders::Senders,
    audit: audit::Audit,
    /// Of each copy's input folder, and of the registry.
    folders: [SimulatedDisk; 2],
    registry: Option<SimulatedDisk>,
    /// Such a copy can't tell that it had yet to begin, so it asks for its plain files to be removed.
    has_lost_index: [bool; 2],
}

/// Every fourth seed has one copy alone. Also gives how many documents got 200 while faults were played.
pub fn simulate_documents(seed: u64) -> (Verdict, usize) {
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let copies = if seed % 4 == 3 { 1 } else { 2 };
    let mut run = Run::new(seed / 4 + seed, copies, folder.path());
    run.deliver("devices.csv", &senders::devices(true));
    let folders = [0, copies - 1].map(|it| run.hosts[it].folder().after_power_cut());
    if copies > 1 && seed % 8 < 4 {
        run.hosts[1].machine().folder = SimulatedDisk::new(seed).into();
    }
    if let Err(failure) = run.world.begin() {
        return (Verdict::failed(failure), 0);
    }
    // They would only make the run slower.
    let others = AREAS
        .iter()
        .chain(&["scheduler-2"])
        .filter(|it| **it != AREA);
    others.for_each(|it| run.world.kill(it, Loss::Process));
    let mut own = Deliveries {
        run,
        senders: Default::default(),
        audit: Default::default(),
        folders,
        registry: None,
        has_lost_index: [false; 2],
    };
    own.watch(Duration::from_secs(5));
    for _ in 0..ROUNDS {
        own.play_round();
    }
    let answered = own.audit.answered();
    own.finish();
    let failures = own.run.world.failures;
    let verdict = Verdict {
        failures,
        ..Verdict::default()
    };
    (verdict, answered)
}

impl Deliveries {
    fn copies(&self) -> std::ops::Range<usize> {
        0..self.run.hosts.len()
    }

    fn random(&mut self) -> &mut impl Rng {
        &mut self.run.world.random
    }

    fn any_copy(&mut self) -> usize {
        let copies = self.copies();
        self.random().random_range(copies)
    }

    fn pass(&mut self, time: Duration) {
        self.run.world.run_for(time);
        self.run.feeder.time = self.run.hosts[0].time();
    }

    fn watch(&mut self, time: Duration) {
        for _ in 0..time.as_secs() {
            self.pass(Duration::from_secs(1));
            self.check();
        }
    }

    fn play_round(&mut self) {
        if self.random().random_bool(0.3) {
            self.run.skip();
            // After a restore, the registry's cycle is the one that counts.
            self.audit.open.iter().for_each(|it| self.run.open = *it);
        }
        for _ in 0..self.random().random_range(1..4) {
            self.send_any();
            // A fault may come at any step of the answer.
            let pause = self.random().random_range(0..60);
            self.pass(Duration::from_millis(pause * pause / 8));
        }
        self.play_fault();
        let seconds = [1, 1, 2, 4, 15][self.random().random_range(0..5)];
        self.watch(Duration::from_secs(seconds));
    }

    fn play_fault(&mut self) {
        let copy = self.any_copy();
        let (name, other, host) = (COPIES[copy], COPIES[1 - copy], self.run.hosts[copy].clone());
        let (fault, is_paired) = (self.random().random_range(0..28), self.copies().len() > 1);
        tracing::info!(name, fault, "a fault");
        let world = &mut self.run.world;
        match fault {
            0 => world.kill(name, Loss::Process),
            1..3 => world.kill(name, Loss::Unsynced),
            3..5 => {
                world.back_up(name);
                self.folders[copy] = host.folder().after_power_cut();
            }
            5..8 => self.restore(copy),
            8 if is_paired => {
                // The one that is left on an old disk has only the note to go by.
                world.kill(other, Loss::Unsynced);
                self.restore(copy);
            }
            9 if is_paired && self.audit.has_begun[1 - copy] => {
                self.run.wipe(copy);
                self.replace_folder(copy, SimulatedDisk::new(0));
            }
            10 => world.set_cut(name, true),
            11 => world.set_paused(name, true),
            12 if is_paired => world.cut_link(name, other),
            13 => (1..=REPLICAS).for_each(|id| world.cut_link(name, &replica_name(id))),
            14 => world.network.lock().mishaps = 0.02,
            15 => {
                let minutes = [-200, -10, 0, 10, 200][world.random.random_range(0..5)];
                host.machine().clock_error = SignedDuration::from_mins(minutes);
            }
            16 => host.folder().set_capacity(Some(0)),
            17 if is_paired => self.run.hand_over(copy),
            18 => self.restore_registry(),
            19 => {
                world.kill(name, Loss::Unsynced);
                let folder = host.folder().after_power_cut();
                let rotten = folder.corrupt(documents::KEPT);
                self.has_lost_index[copy] |= rotten.is_some_and(|it| it.ends_with("index"));
                self.replace_folder(copy, folder);
            }
            _ => self.heal(),
        }
        if self.random().random_bool(0.8) {
            self.run.world.start(name);
        }
    }

    /// The folder goes back to its backup, and the state may too.
    fn restore(&mut self, copy: usize) {
        let loss = [Loss::Rollback, Loss::Unsynced][self.random().random_range(0..2)];
        self.run.world.kill(COPIES[copy], loss);
        self.run.hosts[copy].machine().boots += 1;
        self.replace_folder(copy, self.folders[copy].after_power_cut());
    }

    fn replace_folder(&mut self, copy: usize, folder: SimulatedDisk) {
        self.take_answers();
        self.run.hosts[copy].machine().folder = folder.into();
        self.senders.forget_folder(copy);
        self.audit.lose_disk(copy, self.run.world.now());
    }

    /// It takes a backup, or else puts the last one back on every replica.
    fn restore_registry(&mut self) {
        let (world, names) = (&mut self.run.world, (1..=REPLICAS).map(replica_name));
        let Some(backup) = self.registry.take() else {
            let backup = SimulatedDisk::new(0);
            let copied = registry::copy_state(world.disk(&replica_name(1)), &backup);
            return self.registry = copied.ok().map(|_| backup);
        };
        for name in names.clone() {
            world.kill(&name, Loss::Wipe);
            registry::restore_state(&backup, world.disk(&name)).expect("the backup is whole");
        }
        names.for_each(|it| world.start(&it));
        // A copy alone stops if the registry refuses its incarnation, and is started again.
        if self.run.hosts.len() == 1 {
            world.doom(AREA);
        }
        self.audit.restore_registry(world.now());
        self.run.is_registry_restored = true;
    }

    fn heal(&mut self) {
        self.run.heal();
        for copy in self.copies() {
            self.run.hosts[copy].folder().set_capacity(None);
            self.run.world.start(COPIES[copy]);
        }
    }

    /// Nothing that got 200 may need sending again, unless every disk that had it was lost.
    fn finish(&mut self) {
        self.heal();
        (self.run.hosts.iter()).for_each(|it| it.machine().clock_error = SignedDuration::ZERO);
        self.watch(TAKEOVER);
        self.heal();
        self.watch(2 * TAKEOVER);
        self.check_calm();
        for copy in self.copies().filter(|it| self.has_lost_index[*it]) {
            let folder = self.run.hosts[copy].folder();
            let mut plain = folder.list("").unwrap_or_default();
            plain.retain(|it| !it.contains('@'));
            plain.iter().for_each(|it| _ = folder.remove(it));
        }
        self.send_last();
        self.watch(TAKEOVER);
        self.check_calm();
        self.check_at_work();
        if let (Some(active), 2) = (self.audit.active, self.copies().len()) {
            self.run.world.kill(COPIES[active], Loss::Unsynced);
            self.watch(2 * TAKEOVER);
            self.check_at_work();
        }
    }
}
