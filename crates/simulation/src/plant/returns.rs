//! The last act of a run with two copies: one of them is left with older inputs than the other has had.

use std::fs;

use disk::Disk;
use rand::Rng;

use super::pair::TAKEOVER;
use super::{COPIES, FOLLOWED, PROMISED, Run};
use crate::Loss;

const NAME: &str = "outages.csv";
const NEWEST: &str = "id\nb";

impl Run {
    pub(super) fn check_inputs(&mut self) {
        self.settle();
        let (active, kind) = (self.followed(), self.world.random.random_range(0..4));
        match kind {
            0 => self.deliver_to_standby(1 - active),
            1 => self.lose_readings(active),
            _ => self.restore_image(active),
        }
        self.settle();
        let status = self.status(self.followed());
        if !(self.has_newest(self.followed()) && status.iter().any(|it| it.refused.is_empty())) {
            let failure = format!("after fault {kind}, the newest input is lost: {status:?}");
            self.world.failures.push(failure);
        }
    }

    fn settle(&mut self) {
        self.heal();
        COPIES[..2].iter().for_each(|it| self.world.start(it));
        self.watch(2 * TAKEOVER);
    }

    fn in_use(&self, copy: usize) -> Vec<documents::Id> {
        let station = self.hosts[copy].station();
        station.map(|it| it.documents_in_use()).unwrap_or_default()
    }

    fn has_newest(&self, copy: usize) -> bool {
        let newest = summary::Digest::of(NEWEST.as_bytes());
        (self.in_use(copy).iter()).any(|it| it.name.file == NAME && it.digest == newest)
    }

    fn lose(&mut self, copy: usize) {
        self.watch(PROMISED);
        self.world.kill(COPIES[copy], Loss::Unsynced);
        self.watch(2 * TAKEOVER);
    }

    /// Only the standby is given the list, and it restarts.
    fn deliver_to_standby(&mut self, standby: usize) {
        self.deliver(NAME, "id");
        self.watch(PROMISED);
        self.deliver_to(&[standby], NAME, NEWEST);
        self.watch(PROMISED);
        self.world.kill(COPIES[standby], Loss::Process);
        self.world.start(COPIES[standby]);
        self.watch(TAKEOVER);
        self.lose(1 - standby);
    }

    /// The active copy's disk loses the bytes of its readings.
    fn lose_readings(&mut self, active: usize) {
        self.deliver_to(&[active], NAME, NEWEST);
        let (names, folder) = (["meter.csv", "charge.csv"], self.hosts[active].folder());
        for stored in folder.list(documents::KEPT).unwrap_or_default() {
            if names.iter().any(|it| stored.ends_with(it)) {
                _ = folder.remove(&format!("{}/{stored}", documents::KEPT));
            }
        }
        self.lose(active);
        let in_use = self.in_use(1 - active);
        if !(names.iter()).all(|name| in_use.iter().any(|it| it.name.file == *name)) {
            self.world
                .failures
                .push("the standby lost its readings".into());
        }
    }

    /// It goes on either machine, which may not even boot, while the other is dead.
    fn restore_image(&mut self, active: usize) {
        let copy = active ^ usize::from(self.world.random.random_bool(0.3));
        let host = self.hosts[copy].clone();
        self.world.back_up(COPIES[copy]);
        let inputs = host.folder().after_power_cut();
        let files = FOLLOWED.map(|it| host.outputs().join(it));
        let outputs = files.each_ref().map(|it| fs::read(it).ok());
        let both = self.world.random.random_bool(0.5);
        self.deliver_to(&[active, 1 - active][..1 + usize::from(both)], NAME, NEWEST);
        self.watch(PROMISED);

        self.world.kill(COPIES[1 - copy], Loss::Unsynced);
        self.world.kill(COPIES[copy], Loss::Rollback);
        host.machine().folder = inputs.into();
        host.machine().boots += self.world.random.random_range(0..2);
        super::put_back(&files, outputs);
        self.world.start(COPIES[copy]);
        self.watch(2 * TAKEOVER);
        let status = self.status(copy);
        let knows = (status.iter()).any(|it| it.saved.is_none() && it.refused.contains_key(NAME));
        if !knows || (self.feeder.period()..self.open).any(|it| self.feeder.told(it).is_some()) {
            let failure = format!("an old disk runs on its old inputs: {status:?}");
            self.world.failures.push(failure);
        }
    }
}
