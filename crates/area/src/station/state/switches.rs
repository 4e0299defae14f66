//! Passes the switches in `ties.csv`, and those that points show, on to the registry.
//!
//! A switch is an event, so it waits in the record, whatever file comes after it. The registry
//! knows a report that it has had before, so the file does no harm where it can't be moved.
//! Elsewhere it is renamed and still watched, so a writer that has it open loses nothing.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use jiff::Timestamp;
use protocol::Error;

use super::{Job, State};
use crate::agent::Setting;
use crate::station::inputs::{Inputs, Switch, TIE_SWITCHES};
use crate::station::record::{Entry, Record};

/// How long the file is left for a writer that adds a row at a time.
const LEFT_FOR: Duration = Duration::from_secs(2);
/// How many of one tie's switches can wait. The last ones say who feeds it.
const MOST_WAITING: usize = 8;

#[derive(Default)]
pub struct Switching {
    /// By tie, the last that joined the queue. A row that repeats it is no new switch.
    last: BTreeMap<String, (Timestamp, String)>,
    /// What the file and its renamed copy said last.
    rows: Vec<Switch>,
    /// By tie, the last row of any file.
    filed: BTreeMap<String, Switch>,
    /// By tie, the last row that was delivered to this process.
    delivered: BTreeMap<String, Switch>,
    /// Whether the last such file had all those ties, even one that had not switched again.
    is_repeated: bool,
    /// The stamp of `ties.csv`, and when it may be renamed, unless it has been.
    file: Option<(SystemTime, Option<Duration>)>,
    sending: Option<Switch>,
    /// Receipts that the files may lack, since the folder may be read-only.
    kept: Vec<Switch>,
    /// By tie, why its first was not taken, and whether it waits for the next tick.
    refused: BTreeMap<String, (String, bool)>,
    /// A view of the ties from before this revision lacks one that was.
    revision: u64,
}

impl Switching {
    pub fn of(record: &Record) -> Self {
        let last = |it: &Switch| (it.tie.clone(), (it.at, it.feeder.clone()));
        Self {
            last: record.switches.iter().map(last).collect(),
            ..Self::default()
        }
    }

    pub fn recall(&mut self, mut kept: Vec<Switch>) {
        kept.iter_mut().for_each(|it| it.is_receipt = true);
        self.kept = kept;
    }

    /// Starts again from another record. A switch may still be on its way.
    pub fn resume(&mut self, record: &Record) {
        *self = Self {
            sending: self.sending.take(),
            kept: std::mem::take(&mut self.kept),
            ..Self::of(record)
        };
    }

    pub fn note_delivery(&mut self, inputs: &Inputs) {
        let rows = &inputs.switches;
        let has_old = rows
            .iter()
            .any(|it| self.delivered.get(&it.tie) == Some(it));
        (self.delivered).extend(rows.iter().map(|it| (it.tie.clone(), it.clone())));
        self.is_repeated = (has_old || rows.is_empty()) && rows.len() == self.delivered.len();
    }

    /// Whether a file with no row for a tie leaves open that it has switched. A sender that repeats
    /// its rows has none for a tie that never has.
    pub fn may_leave_out(&self, tie: &str) -> bool {
        !self.is_repeated || self.delivered.contains_key(tie)
    }

    pub fn refusal(&self) -> Option<String> {
        (self.refused.values().next()).map(|it| format!("{TIE_SWITCHES}: {}", it.0))
    }
}

/// A switch on its way to the registry.
pub struct Sending {
    pub switch: Switch,
    /// Whether it may be left from before a long stop, in which another copy ran.
    may_be_old: bool,
}

impl Sending {
    /// Whether the area has since reported later ones, so that this could only dispute the tie.
    pub fn is_void(&self, queue: &[Switch], area: &str, tie: &ledger::Tie) -> bool {
        let place = queue.iter().position(|it| *it == self.switch);
        self.switch
            .is_overtaken(&queue[place.unwrap_or(queue.len())..], area, tie)
            || self.may_be_old && tie.may_have_forgotten(area, self.switch.at)
    }
}

impl Switch {
    /// Whether `area` has reported one of those that came `later`, and it is dated later too.
    pub fn is_overtaken(&self, later: &[Self], area: &str, tie: &ledger::Tie) -> bool {
        let mut later = later
            .iter()
            .filter(|it| it.tie == self.tie && it.at > self.at);
        later.any(|it| tie.has_report(area, &it.feeder, Some(it.at)))
    }
}

impl State {
    pub(super) fn take_switches(&mut self, inputs: &Inputs) {
        let own = &mut self.switching;
        let stamp = self.revision.files.get(TIE_SWITCHES).map(|it| it.delivered);
        if stamp != own.file.map(|it| it.0) {
            own.file = stamp.map(|it| (it, Some(self.now.steady + LEFT_FOR)));
        }
        let is_lacking = |kept: &Switch| {
            let is_later = |it: &Switch| it.tie == kept.tie && it.at >= kept.at;
            self.config.ties.iter().any(|it| it.tie == kept.tie)
                && !inputs.receipts.iter().any(is_later)
        };
        own.kept.retain(is_lacking);
        let kept = own.kept.clone();
        let receipts = inputs.receipts.iter().chain(&kept);
        let rows = receipts.chain(&inputs.switches).cloned();
        let before = std::mem::replace(&mut own.rows, rows.clone().collect());
        own.filed
            .extend(rows.clone().map(|it| (it.tie.clone(), it)));
        let is_replaced =
            |it: &Switch| it.is_receipt && inputs.switches.iter().any(|new| new.tie == it.tie);
        self.queue_switches(rows.filter(|it| !before.contains(it) && !is_replaced(it)));
    }

    /// A registry that has been restored may have lost them.
    pub(super) fn repeat_switches(&mut self) {
        self.switching.resume(&self.record);
        if let Ok(inputs) = self.revision.value.clone() {
            self.take_switches(&inputs);
        }
        self.change();
    }

    pub(super) fn queue_switches(&mut self, switches: impl IntoIterator<Item = Switch>) {
        let (own, mut queue) = (&mut self.switching, self.record.switches.clone());
        for switch in switches {
            let row = (switch.at, switch.feeder.clone());
            if own.last.insert(switch.tie.clone(), row.clone()) != Some(row) {
                let places =
                    Vec::from_iter((0..queue.len()).filter(|&it| queue[it].tie == switch.tie));
                if places.len() >= MOST_WAITING {
                    // The first may be on its way.
                    queue.remove(places[1]);
                }
                queue.push(switch);
            }
        }
        if queue != self.record.switches {
            self.note(Entry::Switches(queue));
        }
    }

    /// Each tie's switches go in order. One that is refused holds up no other tie.
    pub(super) fn pass_on_switches(&mut self, is_tick: bool) {
        if self.is_waiting() {
            return self.switching.refused.clear();
        }
        self.claim_ties();
        let (own, queue) = (&mut self.switching, &self.record.switches);
        own.refused.values_mut().for_each(|it| it.1 &= !is_tick);
        let due = queue
            .iter()
            .filter(|it| own.refused.get(&it.tie).is_none_or(|it| !it.1));
        let next = due.min_by_key(|it| own.refused.contains_key(&it.tie));
        if let Some(switch) = next.filter(|_| own.sending.is_none()).cloned() {
            own.sending = Some(switch.clone());
            let may_be_old = switch.is_receipt || self.role.is_paired && !self.role.is_confirmed;
            return self.order(Job::Switch(Sending { switch, may_be_old }));
        }
        let is_whole = self.revision.value.iter().any(|it| !it.switches.is_empty())
            && !self.revision.refused.contains_key(TIE_SWITCHES);
        if let Some((_, due)) = own.file.as_mut().filter(|_| is_whole && queue.is_empty())
            && due.take_if(|it| self.now.steady >= *it).is_some()
        {
            let is_in_file = |tie| own.rows.iter().any(|it| !it.is_receipt && it.tie == tie);
            let others = own.filed.values().filter(|it| !is_in_file(&*it.tie));
            let others = others.cloned().collect();
            let all = Vec::from_iter(own.filed.values().cloned());
            own.recall(all.clone());
            self.order(Job::Receipt { others, all });
        }
    }

    pub(super) fn take_switched(&mut self, outcome: Result<u64, Error>) {
        let (own, mut queue) = (&mut self.switching, self.record.switches.clone());
        let switch = own.sending.take().expect("it was ordered");
        let place = queue.iter().position(|it| *it == switch);
        let Some(place) = place.filter(|_| self.role.standby.is_none()) else {
            return;
        };
        queue.remove(place);
        // The plant has since reported another, or the tie is gone.
        let in_file = self
            .revision
            .value
            .as_ref()
            .map_or(&[][..], |it| &it.switches);
        let mut later = queue.iter().filter(|it| !it.is_receipt).chain(in_file);
        let is_void = !in_file.contains(&switch) && later.any(|it| it.tie == switch.tie)
            || self.config.ties.iter().all(|it| it.tie != switch.tie);
        match outcome {
            Ok(revision) => own.revision = revision,
            Err(error)
                if is_void && (error.rule().is_some() || matches!(error, Error::NotFound(_))) =>
            {
                tracing::warn!(%error, "a switch that no longer matters was refused");
            }
            Err(error) => return drop(own.refused.insert(switch.tie, (error.to_string(), true))),
        }
        own.refused.remove(&switch.tie);
        self.note(Entry::Switches(queue));
        self.change();
    }

    pub fn queued_switches(&self) -> Vec<Switch> {
        self.record.switches.clone()
    }

    /// Whether the plant has reported a switch that `setting` lacks.
    pub fn awaits_switch(&self, setting: &Setting) -> bool {
        let Ok(inputs) = &self.revision.value else {
            return false;
        };
        let is_known = |switch: &Switch| {
            let tie = setting.ties.get(&switch.tie);
            tie.is_some_and(|it| {
                it.has_report(&inputs.area.settings.id, &switch.feeder, Some(switch.at))
            })
        };
        setting.ties_revision < self.switching.revision
            || !self.record.switches.iter().all(is_known)
    }

    /// Whether `setting` has the feeders that the plant has, and the points leave nothing in doubt.
    pub(super) fn check_switches(&self, setting: &Setting) -> Result<(), String> {
        self.check_points()?;
        self.check_lost_switches(setting)?;
        if self.awaits_switch(setting) {
            return Err(format!("the switches in {TIE_SWITCHES} are not yet saved"));
        }
        // It confirms its ties with a summary or a result, so it must be able to make those.
        let is_disputed = setting.ties.values().any(|it| it.disputed);
        let dispute = setting.dispute.clone().filter(|_| is_disputed);
        let dispute = dispute.or(self.wait_for_other_copy());
        (dispute.or_else(|| self.contradiction(setting))).map_or(Ok(()), Err)
    }
}
