//! Passes the switches in `ties.csv`, and those that points show, on to the registry.
//!
//! A switch is an event, so it waits in the record, whatever comes after it. Each tie's standing row is
//! repeated at every start, since the registry knows a report that it has had before.

use std::collections::{BTreeMap, BTreeSet};

use agent::Setting;
use documents::Revision;
use jiff::{SignedDuration, Timestamp};
use protocol::Error;

use super::tie_points::objector;
use super::{Job, State};
use crate::inputs::{Switch, TIE_SWITCHES};
use crate::record::{Entry, Record};

/// How many of one tie's switches can wait. The last ones say who feeds it.
const MOST_WAITING: usize = 8;

#[derive(Default)]
pub struct Switching {
    /// By tie, the last that joined the queue. A row that repeats it is no new switch.
    last: BTreeMap<String, (Timestamp, String)>,
    /// By tie, the revision of the row that stands. `None` until it has seen the inputs.
    standing: Option<BTreeMap<String, Revision>>,
    /// By tie, the last report that a point has made by opening, to end a dispute.
    pub(super) openings: BTreeMap<String, Switch>,
    /// Rows that came after a higher revision, and are of an earlier switch than that one's.
    late: Vec<Switch>,
    /// The rows that it has gone through.
    seen: BTreeSet<(Revision, String)>,
    sending: Option<Switch>,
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

    /// Starts again from another record. A switch may still be on its way.
    pub fn resume(&mut self, record: &Record) {
        *self = Self {
            sending: self.sending.take(),
            ..Self::of(record)
        };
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
    /// Whether it is only to end a dispute that points have raised. If both sides open, the first report does that.
    is_opening: bool,
    /// When a point last showed it, if one does.
    pub shown: Option<Timestamp>,
}

impl Sending {
    /// Whether the area has since reported later ones, so that this could only dispute the tie.
    pub fn is_void(&self, queue: &[Switch], area: &str, tie: &ledger::Tie) -> bool {
        let place = queue.iter().position(|it| *it == self.switch);
        self.switch
            .is_overtaken(&queue[place.unwrap_or(queue.len())..], area, tie)
            || self.is_opening && objector(tie).is_none()
            || self.may_be_old && tie.may_have_forgotten(area, self.switch.at)
    }
}

impl Switch {
    /// Whether the tie's feeder rests on `area`'s report of this, and on no later one and nobody else's.
    fn is_only_word(&self, area: &str, tie: &ledger::Tie) -> bool {
        let last_run = tie.spells.iter().rev();
        let mut last_run = last_run
            .take_while(|it| it.feeder == self.feeder)
            .peekable();
        !tie.disputed
            && last_run.peek().is_some_and(|it| it.dated == Some(self.at))
            && last_run.all(|it| it.reporter.as_deref() == Some(area))
    }

    /// Whether `area` has reported one of those that came `later`, and it is dated later too.
    pub fn is_overtaken(&self, later: &[Self], area: &str, tie: &ledger::Tie) -> bool {
        let mut later = later
            .iter()
            .filter(|it| it.tie == self.tie && it.at > self.at);
        later.any(|it| tie.has_report(area, &it.feeder, Some(it.at)))
    }
}

impl State {
    /// A row below the revision that stands would dispute its tie, so it is left to [`Self::report_late_switches`].
    pub(super) fn take_switches(&mut self) {
        let (rows, mut news) = (&self.revision.switches, Vec::new());
        let is_repeated = self.switching.standing.is_none();
        let standing = self.switching.standing.get_or_insert_default();
        let seen = rows.iter().map(|it| (it.0, it.1.tie.clone())).collect();
        let seen = std::mem::replace(&mut self.switching.seen, seen);
        for (revision, switch) in rows {
            let is_new = !is_repeated && !seen.contains(&(*revision, switch.tie.clone()));
            if is_new && standing.get(&switch.tie).is_some_and(|it| it > revision) {
                self.switching.late.push(switch.clone());
            } else if standing.get(&switch.tie).is_none_or(|it| it < revision) {
                standing.insert(switch.tie.clone(), *revision);
                news.retain(|it: &Switch| !is_repeated || it.tie != switch.tie);
                news.push(Switch {
                    is_receipt: is_repeated,
                    ..switch.clone()
                });
            }
        }
        self.queue_switches(news);
    }

    /// Those that 0.5.0 was given as a standby join the queue of the record that it takes over.
    pub(super) fn queue_own_switches(&mut self) {
        let (mut queue, own) = (self.record.switches.clone(), &self.record.own_switches);
        if !own.is_empty() {
            queue.extend((own.iter().filter(|it| !self.record.switches.contains(it))).cloned());
            self.note(Entry::Switches(queue));
            self.note(Entry::OwnSwitches(Vec::new()));
        }
    }

    /// A registry that has been restored may have lost them.
    pub(super) fn repeat_switches(&mut self) {
        self.switching.resume(&self.record);
        self.take_switches();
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

    /// A standing row may take back a later switch that only this area has reported. The registry would pass
    /// over it as one that it knows, so it goes with a date just after its own. That disputes the tie, since it
    /// is either a correction or an old file under a new number, and the neighbour must not count on either.
    fn report_retractions(&mut self) {
        let settled = self.heard.as_ref().filter(|it| !self.awaits_switch(it));
        let (Some(setting), Ok(inputs)) = (settled, &self.revision.value) else {
            return;
        };
        let retractions = setting.ties.iter().filter_map(|(name, tie)| {
            let rows = self.revision.switches.iter().map(|it| &it.1);
            let mut rows = rows.filter(|it| it.tie == *name);
            let standing = rows.next_back()?;
            let at = standing.at + SignedDuration::from_millis(1);
            let retracted = rows.filter(|it| it.at > at && it.feeder != standing.feeder);
            let retracted = retracted.max_by_key(|it| it.at)?;
            (retracted.is_only_word(&inputs.area.settings.id, tie)).then(|| Switch {
                at,
                ..standing.clone()
            })
        });
        self.queue_switches(Vec::from_iter(retractions));
    }

    /// A reading may be from between a late row's switch and the next. The registry files such a row in its place,
    /// but disputes the tie, so the standing row follows with a date just after the last. That is done only while
    /// the feeder rests on this area's word.
    fn report_late_switches(&mut self) {
        let settled = |it: &&Setting| it.is_live && !self.awaits_switch(it);
        let (Some(setting), Ok(inputs)) =
            (self.heard.as_ref().filter(settled), &self.revision.value)
        else {
            return;
        };
        let Some(late) = self.switching.late.pop() else {
            return;
        };
        let tie = setting.ties.get(&late.tie).filter(|tie| {
            let own = tie.reports.get(&inputs.area.settings.id);
            !tie.disputed
                && own.is_some_and(|it| (&it.feeder, it.at) == (&tie.feeder, tie.switched_at))
                && late.feeder != tie.feeder
                && tie.fills_gap(&late.feeder, late.at)
        });
        let again = tie.map(|tie| Switch {
            at: tie.switched_at + SignedDuration::from_millis(2),
            feeder: tie.feeder.clone(),
            ..late.clone()
        });
        self.queue_switches(again.map(|it| [late, it]).into_iter().flatten());
    }

    /// Each tie's switches go in order. One that is refused holds up no other tie.
    pub(super) fn pass_on_switches(&mut self, is_tick: bool) {
        if self.is_waiting() {
            return self.switching.refused.clear();
        }
        self.claim_ties();
        self.report_retractions();
        self.report_late_switches();
        let (own, queue) = (&mut self.switching, &self.record.switches);
        own.refused.values_mut().for_each(|it| it.1 &= !is_tick);
        let due = queue
            .iter()
            .filter(|it| own.refused.get(&it.tie).is_none_or(|it| !it.1));
        let next = due.min_by_key(|it| own.refused.contains_key(&it.tie));
        if let Some(switch) = next.filter(|_| own.sending.is_none()).cloned() {
            own.sending = Some(switch.clone());
            let may_be_old = switch.is_receipt || self.role.is_paired && !self.role.is_confirmed;
            let is_opening = own.openings.get(&switch.tie) == Some(&switch);
            self.order(Job::Switch(Sending {
                is_opening,
                shown: self.last_shown(&switch),
                switch,
                may_be_old,
            }));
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
        let is_void = queue.iter().any(|it| it.tie == switch.tie)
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
