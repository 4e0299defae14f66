//! The last act of a run with two copies: one of them is left with older inputs than the other has had.

use std::fs;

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
        let host = &self.hosts[self.followed()];
        let status = host.station().map(|it| it.status.borrow().clone());
        if !(self.has_newest(self.followed()) && status.iter().any(|it| it.refused.is_empty())) {
            let failure = format!("after fault {kind}, the newest input is lost: {status:?}");
            self.world.failures.push(failure);
        }
    }

    fn settle(&mut self) {
        self.heal();
        COPIES.iter().for_each(|it| self.world.start(it));
        self.watch(2 * TAKEOVER);
    }

    fn has_newest(&self, copy: usize) -> bool {
        let in_force = &self.hosts[copy].machine().saved;
        in_force
            .get(NAME)
            .is_some_and(|it| *it.bytes == *NEWEST.as_bytes())
    }

    fn lose(&mut self, copy: usize) {
        self.watch(PROMISED);
        self.world.kill(COPIES[copy], Loss::Unsynced);
        self.watch(2 * TAKEOVER);
    }

    /// The active copy has no such file, and the standby restarts.
    fn deliver_to_standby(&mut self, standby: usize) {
        self.hosts.iter().for_each(|it| it.remove(NAME));
        self.watch(PROMISED);
        self.hosts[standby].deliver(NAME, NEWEST);
        self.watch(PROMISED);
        self.world.kill(COPIES[standby], Loss::Process);
        self.world.start(COPIES[standby]);
        self.watch(TAKEOVER);
        self.lose(1 - standby);
    }

    fn lose_readings(&mut self, active: usize) {
        self.hosts[active].deliver(NAME, NEWEST);
        let names = ["meter.csv", "charge.csv"];
        names.iter().for_each(|it| self.hosts[active].remove(it));
        self.lose(active);
        let in_force = self.hosts[1 - active].machine().saved.clone();
        if !names.iter().all(|it| in_force.contains_key(*it)) {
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
        let inputs = host.machine().folder.clone();
        let files = FOLLOWED.map(|it| host.outputs().join(it));
        let outputs = files.each_ref().map(|it| fs::read(it).ok());
        self.hosts[active].deliver(NAME, NEWEST);
        if self.world.random.random_bool(0.5) {
            self.hosts[1 - active].deliver(NAME, NEWEST);
        }
        self.watch(PROMISED);

        self.world.kill(COPIES[1 - copy], Loss::Unsynced);
        self.world.kill(COPIES[copy], Loss::Rollback);
        host.machine().saved = inputs.clone();
        host.machine().folder = inputs;
        host.machine().boots += self.world.random.random_range(0..2);
        super::put_back(&files, outputs);
        self.world.start(COPIES[copy]);
        self.watch(2 * TAKEOVER);
        let status = host.station().map(|it| it.status.borrow().clone());
        let knows = (status.iter()).any(|it| it.saved.is_none() && it.refused.contains_key(NAME));
        if !knows || (self.feeder.period()..self.open).any(|it| self.feeder.told(it).is_some()) {
            let failure = format!("an old disk runs on its old inputs: {status:?}");
            self.world.failures.push(failure);
        }
    }
}
