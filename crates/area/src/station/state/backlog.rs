//! What a standby has been given that the active copy's record may lack.
//!
//! A forecast's dropped rows, a reading, a pin and a switch all outlast their file. So a successor goes
//! through those deliveries in order, as if it had been the only copy.

use std::sync::Arc;

use super::{State, is_witnessed};
use crate::agent::Setting;
use crate::station::inputs::{
    CHARGE, EARLIER_SWITCHES, FORECAST, Inputs, METER, Revision, SAVED_SWITCHES, Switch,
    TIE_SWITCHES,
};
use crate::station::record::{Doubts, Entry};

const MOST_REVISIONS: usize = 64;
const MOST_SWITCHES: usize = 256;

#[derive(Default)]
pub struct Backlog {
    revisions: Vec<Revision>,
    /// Whether a forecast may have had to be left out.
    has_gap: bool,
    /// The first of them whose forecast may be newer than the record.
    rows_from: usize,
    pub doubts: Doubts,
}

fn are_alike(one: &Revision, other: &Revision, but: &[&str]) -> bool {
    let mut names = one.files.keys().chain(other.files.keys());
    names.all(|name| {
        let [one, other] = [one, other].map(|it| it.files.get(name));
        but.contains(&&**name) || one == other
    })
}

impl State {
    pub(super) fn add_to_backlog(&mut self, before: &Revision) {
        if are_alike(
            before,
            &self.revision,
            &[METER, TIE_SWITCHES, SAVED_SWITCHES, EARLIER_SWITCHES],
        ) {
            return;
        }
        let Backlog {
            revisions,
            has_gap,
            rows_from,
            ..
        } = &mut self.backlog;
        revisions.push(self.revision.clone());
        if revisions.len() > MOST_REVISIONS {
            let is_reading = |it: &[Revision]| are_alike(&it[0], &it[1], &[METER, CHARGE]);
            let spare = revisions.windows(2).position(is_reading);
            *has_gap |= spare.is_none() && *rows_from == 0;
            *rows_from -= usize::from(spare.unwrap_or(0) < *rows_from);
            revisions.remove(spare.unwrap_or(0));
        }
    }

    pub(super) fn trim_backlog(&mut self, compared: &Revision, differences: &[String]) {
        if !Arc::ptr_eq(compared, &self.revision) {
            return;
        }
        if !differences
            .iter()
            .any(|it| is_witnessed(it) || it == CHARGE)
        {
            self.clear_backlog();
        } else if !differences.iter().any(|it| it == FORECAST) {
            let backlog = &mut self.backlog;
            (backlog.rows_from, backlog.has_gap) = (backlog.revisions.len(), false);
        }
    }

    pub(super) fn clear_backlog(&mut self) {
        self.backlog = Backlog::default();
    }

    pub(super) fn replay_backlog(&mut self) {
        let (backlog, newest) = (std::mem::take(&mut self.backlog), self.revision.clone());
        self.add_doubts(&backlog.doubts);
        if backlog.has_gap {
            self.forget_rows();
        }
        let rows = Vec::from_iter(self.record.recall.entries());
        for (place, revision) in backlog.revisions.into_iter().enumerate() {
            self.revision = revision;
            self.act_on_inputs(None);
            if place + 1 == backlog.rows_from {
                rows.iter().for_each(|it| self.note(it.clone()));
                self.begin_forecasts();
            }
        }
        self.revision = newest;
    }

    /// A waiting copy keeps its own switches until the registry has them.
    pub(super) fn keep_switches(&mut self, inputs: &Inputs, before: &Revision) {
        let mut kept = self.record.own_switches.clone();
        let is_known = |it: &Switch| {
            self.record.own_switches.contains(it)
                || before
                    .value
                    .iter()
                    .any(|before| before.switches.contains(it))
        };
        let arrival = self.revision.arrivals.get(TIE_SWITCHES);
        if arrival.is_some_and(|it| it.way != inbox::Way::Imposed) {
            kept.extend(inputs.switches.iter().filter(|it| !is_known(it)).cloned());
        }
        // With no record, as after a restore of the registry, that may have lost the ones that it once saved.
        if self.record.writer == 0 && self.role.may_lack_switches {
            let is_news = |it: &&Switch| kept.iter().all(|known| known.tie != it.tie);
            kept.extend(Vec::from_iter(
                inputs.receipts.iter().filter(is_news).cloned(),
            ));
        }
        kept.drain(..kept.len().saturating_sub(MOST_SWITCHES));
        self.set_own_switches(kept);
    }

    /// One that the active copy missed goes too, once the registry has one that came after it. It could
    /// then only dispute the tie.
    pub(super) fn drop_reported_switches(&mut self, setting: &Setting) {
        let (Ok(inputs), own) = (&self.revision.value, &self.record.own_switches) else {
            return;
        };
        let area = &inputs.area.settings.id;
        let is_news = |(place, switch): &(usize, &Switch)| {
            setting.ties.get(&switch.tie).is_some_and(|tie| {
                let outlasts = |others| !switch.is_overtaken(others, area, tie);
                !tie.has_report(area, &switch.feeder, Some(switch.at))
                    && outlasts(&own[*place..])
                    && (!switch.is_receipt || outlasts(&inputs.receipts))
                    && (inputs.switches.contains(switch)
                        || outlasts(&inputs.switches) && !tie.may_have_forgotten(area, switch.at))
            })
        };
        let kept = own.iter().enumerate().filter(is_news);
        self.set_own_switches(kept.map(|it| it.1.clone()).collect());
    }

    /// They join the queue of the record that it takes over.
    pub(super) fn queue_own_switches(&mut self) {
        let (mut queue, own) = (self.record.switches.clone(), &self.record.own_switches);
        queue.extend((own.iter().filter(|it| !self.record.switches.contains(it))).cloned());
        if queue != self.record.switches {
            self.note(Entry::Switches(queue));
        }
        self.set_own_switches(Vec::new());
    }

    pub fn has_own_switches(&self) -> bool {
        !self.record.own_switches.is_empty()
    }

    fn set_own_switches(&mut self, kept: Vec<Switch>) {
        if kept != self.record.own_switches {
            self.note(Entry::OwnSwitches(kept));
        }
    }
}
