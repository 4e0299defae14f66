//! Keeps what was known under a device's numbered id from passing to the next device with that id.
//!
//! The judge refuses files that trade ids outright. This covers an id that was unused in between, and a
//! device that gets an unused one.

use super::State;
use crate::inputs::{AGEING, Inputs};
use crate::record::{Entry, Wiring};
use crate::telecontrol::Switchgear;

impl State {
    pub(super) fn rewire(&mut self, change: impl FnOnce(&mut Wiring)) {
        let mut wiring = Wiring::clone(&self.record.wiring);
        change(&mut wiring);
        if wiring != *self.record.wiring {
            self.note(Entry::Wiring(wiring.into()));
        }
    }

    pub(super) fn take_device_ids(&mut self, inputs: &Inputs) {
        let (now, is_sure) = (self.time(), self.horizon.clock.is_sure(self.now));
        self.rewire(|wiring| {
            wiring.take_ids(inputs.area.device_ids(), now);
            // No reading could follow a change that a fast clock dated.
            for (_, time) in wiring.changes.values_mut().filter(|_| is_sure) {
                *time = now.min(*time);
            }
        });
    }

    pub(super) fn take_device_points(&mut self, told: &Switchgear) {
        // New points may be meant for a model that is refused.
        let may_pin = (self.revision.refused.keys()).all(|it| AGEING.contains(&&**it));
        let wiring = &self.record.wiring;
        if let Some(next) = wiring.with_points(&told.gateway, &told.devices, may_pin) {
            self.note(Entry::Wiring(next.into()));
        }
    }

    /// A silent gateway may have moved or been retired, so its points don't count if another's are right.
    pub fn check_device_points(&self) -> Result<(), String> {
        let strays = || self.record.wiring.strays();
        let are_all_wrong = strays().all(|it| it.1.is_some());
        let mut counted = strays().filter(|it| are_all_wrong || self.hears_gateway(it.0));
        counted.find_map(|it| it.1).map_or(Ok(()), |point| {
            let (id, (station, address)) = (&point.id, point.address);
            Err(format!(
                "the point at station {station}, address {address} was wired to another device than \
                 {id} now is. Mend the gateway's points file, and restart the gateway. If you have \
                 rewired it, run the gateway once with that device's `used` at 0"
            ))
        })
    }
}
