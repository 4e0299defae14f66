//! What follows when a `ties.csv` or `charge.csv` was replaced before it could be read.
//!
//! The next file makes up for it as far as its own rows go. Each other tie or store is in doubt until a
//! file has a row for it, so a sender of whole files is never asked for anything.

use std::collections::BTreeSet;

use inbox::{Content, Way};

use super::State;
use crate::agent::Setting;
use crate::station::inputs::{CHARGE, Inputs, Revision, TIE_SWITCHES};
use crate::station::record::{Doubts, Entry};

pub const LOST: &str = "was replaced before it could be read";

impl State {
    pub(super) fn heed_losses(&mut self, inputs: &Inputs, before: &Revision) {
        let mut doubts = match self.is_mirror() {
            true => self.backlog.doubts.clone(),
            false => self.record.doubts.clone(),
        };
        let [switches, readings] = [TIE_SWITCHES, CHARGE].map(|name| {
            let arrival = self.revision.arrivals.get(name).copied();
            arrival.filter(|it| it.way != Way::Imposed && before.arrivals.get(name) != Some(it))
        });
        if let Some(arrival) = switches.filter(|it| it.content != Content::Removed) {
            if arrival.follows_loss {
                let ties = self.config.ties.iter().map(|it| it.tie.clone());
                (doubts.ties).extend(ties.filter(|it| self.switching.may_leave_out(it)));
            }
            if arrival.between.is_some() && self.has_in_force(TIE_SWITCHES) {
                self.switching.note_delivery(inputs);
            }
        }
        let is_found = readings.is_some_and(|it| it.between.is_none());
        if readings.is_some_and(|it| it.follows_loss)
            || is_found && self.may_end_queue(inputs, before)
        {
            doubts.stores.extend(self.stores_left_out(inputs));
        }

        if !doubts.ties.is_empty() && self.has_in_force(TIE_SWITCHES) {
            (doubts.ties).retain(|tie| inputs.switches.iter().all(|it| it.tie != *tie));
        }
        if !doubts.stores.is_empty() && self.has_in_force(CHARGE) {
            (doubts.stores).retain(|id| inputs.charges.reading(id).is_none());
        }
        match self.is_mirror() {
            true => self.backlog.doubts = doubts,
            false => self.set_doubts(doubts),
        }
    }

    /// A successor may be the only copy that was sent the file.
    pub(super) fn add_doubts(&mut self, own: &Doubts) {
        self.set_doubts(Doubts {
            ties: &own.ties | &self.record.doubts.ties,
            stores: &own.stores | &self.record.doubts.stores,
        });
    }

    fn set_doubts(&mut self, doubts: Doubts) {
        if doubts != self.record.doubts {
            self.note(Entry::Doubts(doubts));
        }
    }

    /// Whether the file in force is the one that came last.
    fn has_in_force(&self, name: &str) -> bool {
        let both = (self.revision.files.get(name)).zip(self.revision.arrivals.get(name));
        both.is_some_and(|(file, arrival)| Content::of(&file.bytes) == arrival.content)
    }

    /// Nothing counts the files that come during a stop. A new one that leaves out a battery may be the last of several.
    fn may_end_queue(&self, inputs: &Inputs, before: &Revision) -> bool {
        let (file, left_out) = (inputs.charges.file, self.stores_left_out(inputs));
        let mut batteries =
            (inputs.area.devices.iter()).filter(|it| it.kind == grid::Kind::Battery);
        file.is_some()
            && before.value.iter().any(|it| it.charges.file != file)
            && batteries.any(|it| left_out.contains(&it.id) && self.has_usable_reading(&it.id))
    }

    /// Even a whole file lacks the stores that a gateway reads, and the chargers that nobody does.
    fn stores_left_out(&self, inputs: &Inputs) -> BTreeSet<String> {
        let lacking = inputs.charges.rows().filter(|it| it.1.is_none());
        let lacking = lacking.map(|it| it.0.id.clone());
        let lacking = BTreeSet::from_iter(lacking.filter(|it| !self.has_charge_point(it)));
        match lacking.iter().any(|it| self.has_usable_reading(it)) {
            true => lacking,
            false => BTreeSet::new(),
        }
    }

    /// A tie whose points are vouched for needs no row.
    pub(super) fn check_lost_switches(&self, setting: &Setting) -> Result<(), String> {
        let ties = self.record.doubts.ties.iter().filter(|tie| {
            setting.feeders.contains_key(*tie)
                && !self.tie_state(tie, setting).is_some_and(|it| it.1)
        });
        match Vec::from_iter(ties.cloned()).join(", ") {
            ties if ties.is_empty() => Ok(()),
            ties => Err(format!(
                "a {TIE_SWITCHES} {LOST}: deliver one with the feeder of {ties}"
            )),
        }
    }
}
