//! A disk that hangs: no write of the outputs or the state ends, and none fails.

use std::time::Duration;

use rand::Rng;

use super::pair::TAKEOVER;
use super::{COPIES, PROMISED, Run};

/// After this long, any write has failed.
const DEADLINE: Duration = Duration::from_secs(30);

impl Run {
    pub(super) fn hang_disk(&mut self) {
        if !self.world.random.random_bool(0.06) {
            return;
        }
        let is_other = self.hosts.len() > 1 && self.world.random.random_bool(0.3);
        let copy = self.followed() ^ usize::from(is_other);
        self.world.disk(COPIES[copy]).set_hung(true);
        let period = self.change_load();
        self.watch(PROMISED);
        let told = self.feeder.told(period).filter(|_| self.followed() == copy);
        if self.feeder.period() == period
            && told.is_some_and(|it| self.feeder.judge(period, &it).is_err())
        {
            self.expect_fault(copy, "unsafe rows stand");
        }
        if self.world.random.random_bool(0.5) {
            self.read();
            self.watch(DEADLINE + PROMISED);
            self.expect_fault(copy, "a reading is unsaved");
            self.watch(TAKEOVER);
        }
        self.skip();
        self.world.disk(COPIES[copy]).set_hung(false);
    }

    fn expect_fault(&mut self, copy: usize, harm: &str) {
        if self.status(copy).is_some_and(|it| it.fault.is_none()) {
            let failure = format!("at {}, {harm} with no fault", self.feeder.time);
            self.world.failures.push(failure);
        }
    }
}
