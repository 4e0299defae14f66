//! Lays the gateways' points over the operator's files, which they never change.
//!
//! A point that a gateway vouches for outranks any row. One that none does keeps its last good state,
//! until a row about the same thing is new since then. If they differ in an unknown order, the area holds. It
//! also holds once that state has lapsed, as a reading does.
//!
//! So it does if a silent gateway's point is unused by another, and the network depends on it. That
//! is how a death looks, after which the state counts, and also a move, after which the files do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use grid::{Elements, Identity, Reference};

use super::State;
use super::point_rows::list_of;
use crate::inputs::{Current, InForce, Inputs};
use crate::record::Entry;
use crate::status::PointStates;
use crate::telecontrol::{NOT_ACTIVE, Point, PointId, PointKind, Points, Receipt, Row, Switchgear};

/// Listed with the refused files while a point leaves the network in doubt.
pub const POINTS: &str = "points";
/// How long a gateway's word holds. It repeats itself three times as often.
const VOUCHED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct PointOverlay {
    /// The revision in force, as the files alone make it.
    files: Option<Current>,
    /// Its devices' ids, and those devices whose id is an index.
    devices: OnceLock<(BTreeSet<String>, Elements)>,
    /// The points that were last laid over that, and what came of it.
    laid: Arc<Points>,
    pub(super) outcome: Outcome,
    /// By gateway: when it last spoke, and the points that it believed.
    heard: BTreeMap<String, (Duration, BTreeSet<PointId>)>,
    /// Whether those have changed since they were last laid over.
    has_new_word: bool,
    pub(super) masters: Option<super::masters::Contact>,
}

#[derive(Default, PartialEq)]
pub(super) struct Outcome {
    branches: BTreeMap<usize, bool>,
    outages: BTreeSet<String>,
    in_force: PointStates,
    /// The points that differ from a row, in an unknown order.
    pub disputed: BTreeSet<PointId>,
    /// Those whose states count, and are too old.
    pub lapsed: BTreeSet<PointId>,
    /// The orphans that the network no longer depends on.
    replaced: BTreeSet<PointId>,
    /// Why some point leaves the network unknown.
    doubt: Option<String>,
    /// The same, for its age alone.
    lapse: Option<String>,
}

/// What a point is about.
pub(super) struct Subject {
    branch: Option<usize>,
    identity: Option<Identity>,
    /// As [`Point::row`], but now.
    pub row: Option<bool>,
}

impl State {
    pub(super) fn take_points(&mut self, told: &Switchgear) {
        if self.heard.is_none() {
            return;
        }
        self.date_rows();
        self.take_device_points(told);
        let believed = told.points.iter().filter(|it| it.is_believed);
        let word = (self.now.steady, believed.map(|it| it.id.clone()).collect());
        let former = self.point_overlay.heard.insert(told.gateway.clone(), word);
        let own = &self.point_overlay.heard[&told.gateway].1;
        self.point_overlay.has_new_word |= former.as_ref().is_none_or(|it| it.1 != *own);
        self.note_vouched(former.into_iter().flat_map(|it| it.1));
        let mut points = Points::clone(&self.record.points);
        let moved = points.take(told, self.time());
        self.undate_first_looks(told, &mut points);
        let missed = self.missed_move();
        let is_made_up = missed.is_some_and(|it| points.are_confirmed(told, it, self.time()));
        points.disown(told);
        let before = &self.record.points;
        let are_others =
            before.read() != points.read() || before.all_unused() != points.all_unused();
        if is_made_up || missed.is_none() && (are_others || !moved.is_empty()) {
            self.date_move(&mut points);
        }
        self.keep_points(points, &moved);
    }

    /// Those that have `moved` are each with whether it was known.
    pub(super) fn keep_points(&mut self, mut points: Points, moved: &[(PointId, bool)]) {
        if let Some(inputs) = self.filed() {
            for (id, point) in &mut points.states {
                let subject = self.subject(inputs, id, point.meant.as_ref()).ok();
                if !self.record.points.states.contains_key(id) {
                    let by = self.time_at(self.row_dates.changed_at);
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
        for (id, was_known) in moved {
            if id.kind == PointKind::Tie {
                self.take_tie_move(&id.name, *was_known);
            }
            self.point_moves.entries = self.saving.noted;
        }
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
            self.date_move(&mut points);
        }
        self.note_points(points);
    }

    pub(super) fn note_points(&mut self, points: Points) {
        if points != *self.record.points {
            self.note(Entry::Points(points.into()));
        }
    }

    /// The revision that these files make with the points.
    pub(super) fn lay_points(&mut self, files: Current) -> Current {
        let before = self.point_overlay.files.clone();
        if before.is_some() && Arc::ptr_eq(&files, &self.revision) {
            return self.overlaid();
        }
        self.take_lists(before.as_deref(), &files);
        if self.filed().map(|it| it.files) != files.value.as_ref().ok().map(|it| it.files) {
            self.point_overlay.devices.take();
        }
        let rows = |it: &Inputs| (it.branches.clone(), it.outages.clone());
        if self.filed().map(rows) != files.value.as_deref().ok().map(rows) {
            self.row_dates.changed_at = self.now.steady;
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
        self.review_noted_move();
        let (heard, now) = (&mut self.point_overlay.heard, self.now.steady);
        let silent = Vec::from_iter(heard.extract_if(.., |_, it| now >= it.0 + VOUCHED_FOR));
        self.note_vouched(silent.into_iter().flat_map(|(_, word)| word.1));
        let overlay = &mut self.point_overlay;
        let before = std::mem::replace(&mut overlay.laid, self.record.points.clone());
        if !Arc::ptr_eq(&before, &overlay.laid) {
            self.horizon.points = overlay.laid.read().into_iter().cloned().collect();
        }
        let is_due = std::mem::take(&mut overlay.has_new_word) || is_tick;
        let is_due = is_due && !before.states.is_empty() || !Arc::ptr_eq(&before, &overlay.laid);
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
        if let Some(time) = self.missed_move().map(|it| it.last.at) {
            return Err(format!(
                "this copy lacks a point's move of {time:.0}. Run its gateway until every point has had a \
                 good state, or once with the others' `used` at 0"
            ));
        }
        self.check_device_points()?;
        let doubt = self.point_overlay.outcome.doubt.clone();
        let lapse = || self.point_overlay.outcome.lapse.clone();
        (doubt.or_else(lapse).or_else(|| self.unsaved_move())).map_or(Ok(()), Err)
    }

    /// `None` until what a gateway has told is saved, or can't be.
    pub fn receipt(&self, told: &Switchgear) -> Option<Receipt> {
        if self.heard.is_none() {
            return Some(Err(NOT_ACTIVE.into()));
        }
        if self.saving.saved < self.point_moves.entries {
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

    /// Whether nothing has borne its state out for too long. A date in the future is from before the time
    /// was set back, so it may be that old.
    pub(super) fn has_lapsed(&self, id: &PointId, point: &Point) -> bool {
        let age = self.time().duration_since(point.state.confirmed).abs();
        age.as_secs_f64() > self.config.max_age.meter_s as f64
            && !point.gateways.is_empty()
            && !self.is_vouched_for(id)
    }

    pub(super) fn lapse_of(&self, id: &PointId, file: &str) -> String {
        format!(
            "{id} has had no good state for over {} s. Make it valid, or deliver {file} with the true \
             state of {:?}",
            self.config.max_age.meter_s, id.name
        )
    }

    pub(super) fn filed(&self) -> Option<&Inputs> {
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
        // The lapsed points with their branches, and what is off whatever their states are.
        let (mut lapsed, mut off) = (Vec::new(), BTreeSet::new());
        for (id, point) in points {
            let subject = match self.subject(inputs, id, point.meant.as_ref()) {
                Ok(subject) if !self.gives_way(id, point, subject.row) => subject,
                // The row speaks in its place, so the thing's other points don't overrule that.
                Ok(Subject { branch, row, .. }) => {
                    if let (Some(branch), Some(false)) = (branch, row) {
                        closed.insert(branch, false);
                        off.insert(Ok(branch));
                    } else if id.kind == PointKind::Outage {
                        out.insert(id.name.clone(), true);
                        off.insert(Err(&id.name));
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
            let (is_on, thing) = (point.state.is_on, subject.branch.ok_or(&id.name));
            let is_row_later = point.row.is_later_than(point.state.confirmed);
            match (id.kind, self.has_lapsed(id, point)) {
                (PointKind::Tie, _) => {}
                // No row can say that a device is in service, so a later list without one does.
                (PointKind::Outage, true) if is_row_later == Some(true) => continue,
                (_, true) => lapsed.push((id, thing)),
                (kind, false) => {
                    off.extend((is_on == (kind == PointKind::Outage)).then_some(thing))
                }
            }
            if id.kind != PointKind::Tie
                && subject.row == Some(!is_on)
                && !self.is_vouched_for(id)
                && is_row_later.is_none()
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
        let unknown = lapsed.iter().find(|it| !off.contains(&it.1));
        outcome.lapse = unknown.map(|(id, _)| self.lapse_of(id, list_of(id)));
        outcome.lapsed = lapsed.into_iter().map(|it| it.0.clone()).collect();
        outcome.branches = inputs.branches.clone().into_iter().chain(closed).collect();
        let listed = inputs.outages.iter().filter(|it| !out.contains_key(*it));
        let read = out.iter().filter(|it| *it.1).map(|it| it.0);
        outcome.outages = listed.chain(read).cloned().collect();
        outcome
    }

    pub(super) fn subject(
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
