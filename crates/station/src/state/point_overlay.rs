//! Lays the gateways' points over the operator's files, which they never change.
//!
//! A point that a gateway vouches for outranks any row. One that none does keeps its last good state,
//! until a row about the same thing is new since then. If they differ in an unknown order, the area holds.
//!
//! So it does if a silent gateway's point is unused by another, and the network depends on it. That
//! is how a death looks, after which the state counts, and also a move, after which the files do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grid::{Elements, Identity, Reference};

use super::State;
use crate::inputs::{Current, InForce, Inputs, OUTAGES, SWITCHING};
use crate::record::Entry;
use crate::status::PointStates;
use crate::telecontrol::{LastMove, Point, PointId, PointKind, Points, Receipt, Row, Switchgear};

/// Listed with the refused files while a point leaves the network in doubt.
pub const POINTS: &str = "points";
/// How long a gateway's word holds. It repeats itself three times as often.
const VOUCHED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct PointOverlay {
    /// The revision in force, as the files alone make it.
    files: Option<Current>,
    /// When its rows last changed, and when this copy last compared them with the points.
    changed_at: Duration,
    compared_at: Option<Duration>,
    /// Its devices' ids, and those devices whose id is an index.
    devices: OnceLock<(BTreeSet<String>, Elements)>,
    /// The points that were last laid over that, and what came of it.
    laid: Arc<Points>,
    outcome: Outcome,
    /// By gateway: when it last spoke, and the points that it believed.
    heard: BTreeMap<String, (Duration, BTreeSet<PointId>)>,
    /// How many entries the record had once it had the last move.
    noted: u64,
    /// A move that the last process on this machine knew of, and that the record lacked at the start.
    forgotten: Option<LastMove>,
    pub(super) masters: Option<super::masters::Contact>,
}

#[derive(Default, PartialEq)]
struct Outcome {
    branches: BTreeMap<usize, bool>,
    outages: BTreeSet<String>,
    in_force: PointStates,
    /// The points that differ from a row, in an unknown order.
    disputed: BTreeSet<PointId>,
    /// The orphans that the network no longer depends on.
    replaced: BTreeSet<PointId>,
    /// Why some point leaves the network unknown.
    doubt: Option<String>,
}

/// What a point is about.
struct Subject {
    branch: Option<usize>,
    identity: Option<Identity>,
    /// As [`Point::row`], but now.
    row: Option<bool>,
}

impl State {
    pub(super) fn take_points(&mut self, told: &Switchgear) {
        if self.heard.is_none() {
            return;
        }
        self.date_rows();
        self.take_device_points(told);
        let believed = told.points.iter().filter(|it| it.is_believed);
        let believed = believed.map(|it| it.id.clone()).collect();
        (self.point_overlay.heard).insert(told.gateway.clone(), (self.now.steady, believed));
        let mut points = Points::clone(&self.record.points);
        let moved = points.take(told, self.time());
        let is_up_to_date = match self.missed_move() {
            Some(missed) => points.are_confirmed(told, missed, self.time()),
            None => !moved.is_empty(),
        };
        points.disown(told);
        let are_others = self.record.points.read() != points.read()
            || self.record.points.count_unused() != points.count_unused();
        if is_up_to_date || are_others && self.missed_move().is_none() {
            points.note_move(self.record.writer, self.time(), self.note_check.note.points);
        }
        if let Some(inputs) = self.filed() {
            for (id, point) in &mut points.states {
                let subject = self.subject(inputs, id, point.meant.as_ref()).ok();
                if !self.record.points.states.contains_key(id) {
                    let by = self.time_at(self.point_overlay.changed_at);
                    let is_on = subject.as_ref().and_then(|it| it.row);
                    point.row = Row::between(is_on, jiff::Timestamp::MIN, by);
                    point.row.is_inherited = true;
                }
                point.row.settle(point.state.confirmed, self.time());
                point.meant = subject.and_then(|it| it.identity).or(point.meant.take());
            }
        }
        // A row that a point has overruled is stale, and may be one that an earlier release's gateway
        // wrote. So the point outlasts its removal, until that file is delivered again.
        points.states.retain(|id, it| {
            !it.gateways.is_empty()
                || id.kind != PointKind::Tie && it.row.is_on == Some(!it.state.is_on)
        });
        self.note_points(points);
        for (id, was_known) in &moved {
            if id.kind == PointKind::Tie {
                self.take_tie_move(&id.name, *was_known);
            }
            self.point_overlay.noted = self.saving.noted;
        }
    }

    /// Notes each row that has changed. One that a start finds came after all that the record has.
    fn date_rows(&mut self) {
        let Some(inputs) = self.filed().filter(|_| self.heard.is_some()) else {
            return;
        };
        let mut points = Points::clone(&self.record.points);
        let compared = self.point_overlay.compared_at.map(|it| self.time_at(it));
        for (id, point) in &mut points.states {
            if let Ok(subject) = self.subject(inputs, id, point.meant.as_ref())
                && subject.row != point.row.is_on
            {
                let confirmed = point.state.confirmed;
                let after = compared.map_or(confirmed, |it| it.max(confirmed));
                let by = self.time().max(after + Duration::from_nanos(1));
                // A state holds until its source says otherwise, so it may have outlasted such a row.
                let says_in = subject.row == Some(id.kind != PointKind::Outage);
                point.row = match says_in && self.is_vouched_for(id) {
                    true => Row::between(subject.row, jiff::Timestamp::MIN, by),
                    false => Row::between(subject.row, after, by),
                };
            }
        }
        self.point_overlay.compared_at = Some(self.now.steady);
        self.note_points(points);
    }

    fn forget_replaced(&mut self) {
        let replaced = &self.point_overlay.outcome.replaced;
        let is_current = Arc::ptr_eq(&self.point_overlay.laid, &self.record.points);
        if replaced.is_empty() || !is_current || self.heard.is_none() {
            return;
        }
        let mut points = Points::clone(&self.record.points);
        points.states.retain(|id, _| !replaced.contains(id));
        if self.missed_move().is_none() {
            points.note_move(self.record.writer, self.time(), self.note_check.note.points);
        }
        self.note_points(points);
    }

    fn note_points(&mut self, points: Points) {
        if points != *self.record.points {
            self.note(Entry::Points(points.into()));
        }
    }

    /// The revision that these files make with the points.
    pub(super) fn lay_points(&mut self, files: Current) -> Current {
        match self.point_overlay.files.clone() {
            Some(_) if Arc::ptr_eq(&files, &self.revision) => return self.overlaid(),
            Some(before) if !self.is_mirror() => {
                let is_delivered = |id: &PointId| {
                    let name = match id.kind {
                        PointKind::Breaker => SWITCHING,
                        PointKind::Outage => OUTAGES,
                        PointKind::Tie => return false,
                    };
                    files.files.get(name) != before.files.get(name)
                };
                let mut points = Points::clone(&self.record.points);
                (points.states).retain(|id, it| !it.gateways.is_empty() || !is_delivered(id));
                for (id, point) in points.states.iter_mut().filter(|it| is_delivered(it.0)) {
                    let (row, now) = (&mut point.row, self.time());
                    let says_out = row.is_on == Some(id.kind == PointKind::Outage);
                    if self.point_overlay.outcome.disputed.contains(id) {
                        *row = Row::between(row.is_on, now, now);
                    } else if std::mem::take(&mut row.is_inherited) && says_out {
                        row.may_be_of(now);
                    }
                }
                self.note_points(points);
            }
            _ => {}
        }
        if self.filed().map(|it| it.files) != files.value.as_ref().ok().map(|it| it.files) {
            self.point_overlay.devices.take();
        }
        let rows = |it: &Inputs| (it.branches.clone(), it.outages.clone());
        if self.filed().map(rows) != files.value.as_deref().ok().map(rows) {
            self.point_overlay.changed_at = self.now.steady;
        }
        self.point_overlay.files = Some(files);
        self.date_rows();
        self.overlaid()
    }

    /// Follows the points, and the gateways' falling silent.
    pub(super) fn review_points(&mut self, is_tick: bool) {
        self.review_masters();
        if is_tick {
            self.date_rows();
        }
        self.forget_replaced();
        let (overlay, now) = (&mut self.point_overlay, self.now.steady);
        let noted = &mut self.note_check.note.points;
        *noted = self.record.points.last_move.max(*noted);
        *noted = (overlay.forgotten.and_then(|it| it.after(*noted))).or(*noted);
        overlay.heard.retain(|_, it| now < it.0 + VOUCHED_FOR);
        let before = std::mem::replace(&mut overlay.laid, self.record.points.clone());
        if !Arc::ptr_eq(&before, &overlay.laid) {
            self.horizon.points = overlay.laid.read().into_iter().cloned().collect();
        }
        let is_due = is_tick && !before.states.is_empty() || !Arc::ptr_eq(&before, &overlay.laid);
        if is_due && (self.filed()).is_some_and(|it| self.outcome(it) != self.point_overlay.outcome)
        {
            self.revision = self.overlaid();
            self.change();
        }
        let doubt = self.heard.as_ref().and_then(|setting| {
            let of_tie = || (!self.awaits_switch(setting)).then(|| self.contradiction(setting))?;
            self.check_points().err().or_else(of_tie)
        });
        self.horizon.has_moved_reference = self.point_overlay.outcome.doubt.is_some()
            || self.unused.contains_key(super::pins::MOVED);
        if doubt.as_ref() != self.unused.get(POINTS) {
            self.unused.remove(POINTS);
            self.unused.extend(doubt.map(|it| (POINTS, it)));
            self.change();
        }
    }

    pub(super) fn check_points(&self) -> Result<(), String> {
        if let Some(time) = self.missed_move().map(|it| it.at) {
            return Err(format!(
                "this copy lacks a point's move of {time:.0}. Run its gateway until every point has had a \
                 good state, or once with the others' `used` at 0"
            ));
        }
        self.check_device_points()?;
        let doubt = self.point_overlay.outcome.doubt.clone();
        doubt.or_else(|| self.unsaved_move()).map_or(Ok(()), Err)
    }

    pub fn recall_move(&mut self, last: Option<LastMove>) {
        self.point_overlay.forgotten = last.and_then(|it| it.after(self.record.points.last_move));
        let noted = &mut self.note_check.note.points;
        *noted = self.point_overlay.forgotten.max(*noted);
    }

    pub fn noted_move(&self) -> Option<LastMove> {
        self.note_check.note.points
    }

    /// The registry's last move of a point, if the record lacks that.
    fn missed_move(&self) -> Option<LastMove> {
        let last = self.note_check.note.points?;
        let points = &self.record.points;
        (Some(last) > points.last_move && (last.count + points.read().len() > 0)).then_some(last)
    }

    /// A restart would go back to the network before it.
    fn unsaved_move(&self) -> Option<String> {
        let cause = self.saving.failure.as_ref()?;
        (self.saving.saved < self.point_overlay.noted)
            .then(|| format!("a point's new state can't be saved: {cause}"))
    }

    /// `None` until what a gateway has told is saved, or can't be.
    pub fn receipt(&self, told: &Switchgear) -> Option<Receipt> {
        if self.heard.is_none() {
            return Some(Err("this copy doesn't run the area".into()));
        }
        if self.saving.saved < self.point_overlay.noted {
            return self.unsaved_move().map(Err);
        }
        let passed_over = told.points.iter().filter_map(|it| {
            let point = self.record.points.states.get(&it.id);
            let meant = point.and_then(|it| it.meant.as_ref());
            self.subject(self.filed()?, &it.id, meant).err()
        });
        Some(Ok(passed_over.collect()))
    }

    pub(super) fn points_in_force(&self) -> PointStates {
        self.point_overlay.outcome.in_force.clone()
    }

    pub(super) fn hears_gateway(&self, name: &str) -> bool {
        self.point_overlay.heard.contains_key(name)
    }

    pub(super) fn is_vouched_for(&self, id: &PointId) -> bool {
        self.point_overlay
            .heard
            .values()
            .any(|it| it.1.contains(id))
    }

    /// Whether `row` is later news than the point.
    pub(super) fn gives_way(&self, id: &PointId, point: &Point, row: Option<bool>) -> bool {
        let is_later = point.row.is_later_than(point.state.confirmed) == Some(true);
        row.is_some() && (is_later || row != point.row.is_on) && !self.is_vouched_for(id)
    }

    fn filed(&self) -> Option<&Inputs> {
        self.point_overlay.files.as_ref()?.value.as_deref().ok()
    }

    fn overlaid(&mut self) -> Current {
        let files = self
            .point_overlay
            .files
            .clone()
            .expect("a start brings one");
        let Ok(inputs) = &files.value else {
            self.point_overlay.outcome = Outcome::default();
            return files;
        };
        self.point_overlay.outcome = self.outcome(inputs);
        let outcome = &self.point_overlay.outcome;
        if (&outcome.branches, &outcome.outages) == (&inputs.branches, &inputs.outages) {
            return files;
        }
        let mut inputs = Inputs::clone(inputs);
        (inputs.branches, inputs.outages) = (outcome.branches.clone(), outcome.outages.clone());
        Arc::new(InForce {
            value: Ok(inputs.into()),
            ..InForce::clone(&files)
        })
    }

    /// Whether one gateway leaves it unused, and those that read it have fallen silent without an answer.
    fn is_orphan(&self, point: &Point) -> bool {
        point.may_be_dropped() && !point.gateways.iter().any(|it| self.hears_gateway(it))
    }

    fn outcome(&self, inputs: &Inputs) -> Outcome {
        let all = self.record.points.states.iter();
        let mut outcome = self.outcome_of(inputs, all.clone());
        let mut without = None;
        for (id, point) in all.clone().filter(|it| self.is_orphan(it.1)) {
            let others = all.clone().filter(|it| !self.is_orphan(it.1));
            let without = without.get_or_insert_with(|| self.outcome_of(inputs, others));
            if self.is_replaced(inputs, (id, point), [&outcome, without]) {
                outcome.replaced.insert(id.clone());
            } else if id.kind != PointKind::Tie {
                outcome.doubt.get_or_insert(format!(
                    "{id} last differed from the files. Its gateway is silent, and another leaves it \
                     unused. Make the point valid, or deliver a row for {:?}",
                    id.name
                ));
            }
        }
        outcome
    }

    /// Whether what an orphan is about stands the same `with` the orphans and `without`.
    fn is_replaced(
        &self,
        inputs: &Inputs,
        (id, point): (&PointId, &Point),
        [with, without]: [&Outcome; 2],
    ) -> bool {
        let (area, meant, is_on) = (&inputs.area, point.meant.as_ref(), point.state.is_on);
        let is_closed = |it: &Outcome, row| *it.branches.get(&row).unwrap_or(&area.is_closed(row));
        match (self.subject(inputs, id, meant), id.kind) {
            (Ok(it), PointKind::Breaker) => {
                (it.branch).is_some_and(|it| is_closed(with, it) == is_closed(without, it))
            }
            (Ok(_), PointKind::Outage) => {
                with.outages.contains(&id.name) == without.outages.contains(&id.name)
            }
            (Ok(it), PointKind::Tie) => it.row == Some(is_on) || self.gives_way(id, point, it.row),
            // Its element may have another name now, under which something must speak for it.
            (Err(_), PointKind::Breaker) => {
                let row = meant.and_then(|it| Some(area.branches().find(it)? + 1));
                row.is_none_or(|it| {
                    without.branches.contains_key(&it)
                        || area.is_closed(it) == is_on
                        || inputs.ties.values().any(|tie| *tie == it)
                })
            }
            (Err(_), PointKind::Outage) => {
                let devices = area.numbered_devices();
                let row = meant.and_then(|it| Some(devices.find(it)? + 1));
                let read = without.in_force.get(&id.kind.to_string());
                let mut named = (read.into_iter().flat_map(|it| it.keys())).chain(&without.outages);
                !is_on
                    || row.is_none()
                    || named.any(|it| devices.row(&it.as_str().into()).ok() == row)
            }
            (Err(_), PointKind::Tie) => true,
        }
    }

    fn outcome_of<'a>(
        &self,
        inputs: &Inputs,
        points: impl Iterator<Item = (&'a PointId, &'a Point)>,
    ) -> Outcome {
        let mut outcome = Outcome::default();
        let (mut closed, mut out) = (BTreeMap::new(), BTreeMap::new());
        for (id, point) in points {
            let subject = match self.subject(inputs, id, point.meant.as_ref()) {
                Ok(subject) if !self.gives_way(id, point, subject.row) => subject,
                // The row speaks in its place, so the thing's other points don't overrule that.
                Ok(Subject { branch, row, .. }) => {
                    if let (Some(branch), Some(false)) = (branch, row) {
                        closed.insert(branch, false);
                    } else if id.kind == PointKind::Outage {
                        out.insert(id.name.clone(), true);
                    }
                    continue;
                }
                Err(cause) if point.meant.is_some() && !point.gateways.is_empty() => {
                    let cure = "Mend the gateway's points file, and restart the gateway";
                    (outcome.doubt).get_or_insert(format!("{id}: {cause}. {cure}"));
                    continue;
                }
                _ => continue,
            };
            let is_on = point.state.is_on;
            if id.kind != PointKind::Tie
                && subject.row == Some(!is_on)
                && !self.is_vouched_for(id)
                && point.row.is_later_than(point.state.confirmed).is_none()
            {
                outcome.disputed.insert(id.clone());
                outcome.doubt.get_or_insert(format!(
                    "{id} last differed from the row for {:?}, and either may be the later. Make the \
                     point valid, or deliver the true row",
                    id.name
                ));
            }
            let of_kind = outcome.in_force.entry(id.kind.to_string()).or_default();
            let shown = of_kind.entry(id.name.clone()).or_insert(is_on);
            if id.kind == PointKind::Outage {
                *shown |= is_on;
                *out.entry(id.name.clone()).or_default() |= is_on;
            } else {
                *shown &= is_on;
            }
            if let Some(branch) = subject.branch {
                *closed.entry(branch).or_insert(true) &= is_on;
            }
        }
        outcome.branches = inputs.branches.clone().into_iter().chain(closed).collect();
        let listed = inputs.outages.iter().filter(|it| !out.contains_key(*it));
        let read = out.iter().filter(|it| *it.1).map(|it| it.0);
        outcome.outages = listed.chain(read).cloned().collect();
        outcome
    }

    fn subject(
        &self,
        inputs: &Inputs,
        id: &PointId,
        meant: Option<&Identity>,
    ) -> Result<Subject, String> {
        let (name, area) = (&id.name, &inputs.area);
        let (reference, mut branch, mut identity) = (Reference::from(&**name), None, None);
        let row = match id.kind {
            PointKind::Breaker => {
                let branches = area.branches();
                let reference = branches.reference_of(name);
                let row = branches.row(&reference)?;
                meant.map_or(Ok(()), |it| branches.check(&reference, it).map(drop))?;
                if inputs.ties.values().any(|it| *it == row) {
                    return Err(format!("branch {name:?} is a tie's"));
                }
                (branch, identity) = (Some(row), Some(branches.identity(row)));
                inputs.branches.get(&row).copied()
            }
            PointKind::Outage => {
                let (ids, numbered) = self.point_overlay.devices.get_or_init(|| {
                    let ids = area.devices.iter().map(|it| it.id.clone());
                    (ids.collect(), area.numbered_devices())
                });
                if !ids.contains(name) {
                    return Err(format!("there is no device {name:?}"));
                }
                meant.map_or(Ok(()), |it| numbered.check(&reference, it).map(drop))?;
                let row = numbered.row(&reference).ok().filter(|_| name.contains(':'));
                identity = row.map(|it| numbered.identity(it));
                inputs.outages.contains(name).then_some(true)
            }
            PointKind::Tie if !inputs.ties.contains_key(name) => {
                return Err(format!("there is no tie {name:?}"));
            }
            PointKind::Tie => {
                let feeder = self.heard.as_ref().and_then(|it| it.feeders.get(name));
                feeder.map(|it| *it == area.settings.id)
            }
        };
        Ok(Subject {
            branch,
            identity,
            row,
        })
    }
}
