//! What a rough run adds: a charger, a tie and a curve, outputs that can't be written, and missed gates.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use ledger::AddTie;
use rand::Rng;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use super::feeder::{self, Extras, Told};
use super::{AREA, COPIES, PROMISED, Run};

const TIE: &str = "k";
const NEIGHBOUR: &str = "a1";

impl Run {
    pub(super) fn add_equipment(&mut self) {
        for copy in 0..self.hosts.len() {
            let tie = agent::Tie {
                tie: TIE.into(),
                branch: 2.into(),
            };
            self.configure(copy, |it| it.ties.push(tie));
        }
        self.feeder.extras = Some(Extras::default());
        self.deliver("network.m", feeder::NETWORK_WITH_TIE);
        self.deliver("devices.csv", feeder::MORE_DEVICES);
        self.read();
    }

    pub(super) fn enrol_tie(&mut self) {
        let (admin, [tie, feeder, neighbour]) =
            (self.world.admin(), [TIE, AREA, NEIGHBOUR].map(String::from));
        let add = async move {
            admin
                .call(AddTie {
                    tie,
                    feeder,
                    neighbour,
                })
                .await
        };
        let added = self.world.call(Duration::from_secs(30), add);
        added
            .expect("the registry is well")
            .expect("the tie is new");
    }

    pub(super) fn play_rough(&mut self) {
        match self.world.random.random_range(0..24) {
            0..2 => self.switch_tie(),
            2..4 => self.lock_outputs(),
            4 => self.gates_from = self.feeder.time + Duration::from_mins(20),
            _ => {}
        }
        if self.feeder.period() >= self.open {
            self.check_alarm();
        }
    }

    /// A run must end with a summary, and only the battery behind the tie can make up for the curve.
    pub(super) fn take_section_back(&mut self) {
        self.heal();
        COPIES[..self.hosts.len()]
            .iter()
            .for_each(|it| self.world.start(it));
        if self.feeder.extras.is_some_and(|it| it.is_tie_open) {
            self.switch_tie();
        }
        self.watch(2 * super::pair::TAKEOVER);
    }

    fn switch_tie(&mut self) {
        let extras = self.feeder.extras.as_mut().expect("the run is rough");
        extras.is_tie_open ^= true;
        let feeder = if extras.is_tie_open { NEIGHBOUR } else { AREA };
        self.deliver(
            "ties.csv",
            &format!("time,tie,feeder\n{},{TIE},{feeder}", self.feeder.time),
        );
    }

    /// The plant follows the old rows for a while, though the running period's load has changed.
    fn lock_outputs(&mut self) {
        // Modes bind a thread of root's only once it has given up its privileges.
        let rights = capabilities(None).expect("a thread may read its own");
        let set_rights = |it| set_capabilities(None, it).expect("they are within those permitted");
        let folder = self.hosts[self.followed()].outputs();
        let set_mode = |it| fs::set_permissions(&folder, Permissions::from_mode(it)).ok();
        set_rights(CapabilitySets {
            effective: CapabilitySet::empty(),
            ..rights
        });
        set_mode(0o555);
        self.change_load();
        self.watch(PROMISED);
        self.skip();
        set_mode(0o755);
        set_rights(rights);
    }

    /// That of the running period, which it returns.
    pub(super) fn change_load(&mut self) -> i32 {
        let (period, load) = (
            self.feeder.period(),
            self.world.random.random_range(0.5..1.5),
        );
        self.feeder.loads.insert(period, load);
        self.forecast(period);
        period
    }

    /// `None` for a copy that is down or paused.
    pub(super) fn status(&self, copy: usize) -> Option<station::Status> {
        let running = self.world.machines[COPIES[copy]].running.as_ref();
        let station = self.hosts[copy]
            .station()
            .filter(|_| running.is_some_and(|it| !it.paused));
        station.map(|it| it.status.borrow().clone())
    }

    /// A running period whose gate was missed must have an alarm, if the plans overload the line.
    fn check_alarm(&mut self) {
        let period = self.feeder.period();
        self.feeder.loads.insert(period, 2.1);
        self.forecast(period);
        self.watch(PROMISED);
        let (copy, time) = (self.followed(), self.feeder.time);
        let Some(status) = self.status(copy) else {
            return;
        };
        let is_unsafe =
            self.feeder.period() == period && self.feeder.loading(period, &Told::default()) > 1.0;
        let is_at_work = status.followed.is_some() && status.waiting.is_none();
        let is_calm =
            status.alarm.is_none() && status.uncertified.is_none() && status.refused.is_empty();
        if is_unsafe && is_at_work && is_calm {
            self.world.failures.push(format!(
                "at {time}, the plans overload the line with no alarm"
            ));
        }
    }
}
