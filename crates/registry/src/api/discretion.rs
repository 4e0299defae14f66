//! Keeps the transmission grid's elements and figures out of what areas and operators read.

use ledger::{Ended, Event, EventKind};

use super::Visit;

/// A schedule's alarm says what is wrong, and then, after a comma or a colon, where.
fn shorten(alarm: &mut String) {
    alarm.truncate(alarm.find([',', ':']).unwrap_or(alarm.len()));
}

impl Visit<'_> {
    pub fn withhold_from_cycles<'e>(self, cycles: impl IntoIterator<Item = &'e mut Ended>) {
        if !self.reads_all() {
            let schedules = cycles.into_iter().flat_map(|it| &mut it.schedule);
            schedules.flat_map(|it| &mut it.alarms).for_each(shorten);
        }
    }

    pub fn withhold_from_events(self, events: &mut [Event]) {
        for event in events {
            if !self.reads_all() && event.area.is_none() && event.kind == EventKind::Alarm {
                shorten(&mut event.detail);
            }
        }
    }
}
