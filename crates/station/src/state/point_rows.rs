//! When the operator's rows came, so that each can be set against a point's last good state.
//!
//! A row is dated by when its list reached either copy, which may be long before it is in force.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;

use super::State;
use crate::inputs::{InForce, OUTAGES, SWITCHING, TIE_SWITCHES};
use crate::telecontrol::{Point, PointId, PointKind, Points, Row};

/// Its times are by the boot clock.
#[derive(Default)]
pub struct RowDates {
    started_at: Duration,
    /// Since when this copy runs the area, and so hears the gateways.
    running_since: Option<Duration>,
    /// When the rows last changed, and when this copy last compared them with the points.
    pub changed_at: Duration,
    compared_at: Option<Duration>,
    /// By list: when the first of the documents since then came, and when the one in force did.
    came: BTreeMap<&'static str, [Duration; 2]>,
    /// When a gateway's word for each point was last replaced, or ran out.
    vouched_until: BTreeMap<PointId, Duration>,
}

impl RowDates {
    pub fn new(started_at: Duration) -> Self {
        Self {
            started_at,
            ..Self::default()
        }
    }

    /// An earlier time may be only a marker's date, which its sender can have set.
    fn sure(&self, came: Duration) -> Option<Duration> {
        (came > self.started_at).then_some(came)
    }
}

/// The file whose rows are about the same things.
pub fn list_of(id: &PointId) -> &'static str {
    match id.kind {
        PointKind::Breaker => SWITCHING,
        PointKind::Outage => OUTAGES,
        PointKind::Tie => TIE_SWITCHES,
    }
}

impl State {
    pub(super) fn note_vouched(&mut self, ids: impl Iterator<Item = PointId>) {
        (self.row_dates.vouched_until).extend(ids.map(|it| (it, self.now.steady)));
    }

    /// Whether the point may have been valid at some time after that.
    fn may_have_outlasted(&self, id: &PointId, came: Option<Duration>) -> bool {
        let own = &self.row_dates;
        let until = own.vouched_until.get(id).copied().max(own.running_since);
        self.is_vouched_for(id) || came.is_some_and(|it| Some(it) < until)
    }

    /// Notes when the new lists of `files` came, and what it means for a point that one came at all.
    pub(super) fn take_lists(&mut self, before: Option<&InForce>, files: &InForce) {
        for name in [SWITCHING, OUTAGES] {
            if before.is_some_and(|it| it.files.get(name) == files.files.get(name)) {
                continue;
            }
            let [from, to] = [before, Some(files)].map(|it| it?.highest().remove(name));
            let all = files.list_sightings.get(name).into_iter().flatten();
            let new = all.filter(|it| Some(it.0) == to || from < Some(it.0) && Some(it.0) < to);
            let ages = new.map(|it| self.horizon.clock.age(&it.1, self.now));
            let times = Vec::from_iter(ages.map(|it| self.now.steady.saturating_sub(it)));
            let last = times.last().copied().unwrap_or(self.now.steady);
            // The active copy has dated the rows of a mirror's earlier lists.
            let earlier = self.row_dates.came.get(name).filter(|_| !self.is_mirror());
            let first =
                (times.into_iter().chain(earlier.map(|it| it[0]))).fold(last, Duration::min);
            self.row_dates.came.insert(name, [first, last]);
            if before.is_some() && !self.is_mirror() {
                self.take_delivery(name, last);
            }
        }
    }

    /// A list that comes while the area holds for a point is the operator's answer, though its row is as before.
    fn take_delivery(&mut self, name: &str, came: Duration) {
        let (mut points, now) = (Points::clone(&self.record.points), self.time());
        let (outcome, sure) = (&self.point_overlay.outcome, self.row_dates.sure(came));
        (points.states).retain(|id, it| !it.gateways.is_empty() || list_of(id) != name);
        for (id, point) in points.states.iter_mut().filter(|it| list_of(it.0) == name) {
            let (row, is_outage) = (&mut point.row, id.kind == PointKind::Outage);
            // A row that the point has overruled is stale, and its sender may only be repeating it.
            let agrees = row.is_on.or(is_outage.then_some(false)) == Some(point.state.is_on);
            let is_awaited = outcome.disputed.contains(id) || outcome.lapsed.contains(id) && agrees;
            let is_later =
                self.time_at(came) >= point.state.confirmed && !self.may_have_outlasted(id, sure);
            if is_awaited && is_later {
                *row = Row::between(row.is_on, now, now);
            } else if std::mem::take(&mut row.is_inherited) && row.is_on == Some(is_outage) {
                row.may_be_of(now);
            }
        }
        self.note_points(points);
    }

    /// Notes each row that has changed.
    pub(super) fn date_rows(&mut self) {
        let (own, now) = (&mut self.row_dates, self.now.steady);
        own.running_since = self.heard.as_ref().and(own.running_since.or(Some(now)));
        let Some(inputs) = self.filed().filter(|_| self.heard.is_some()) else {
            return;
        };
        let mut points = Points::clone(&self.record.points);
        for (id, point) in &mut points.states {
            if let Ok(subject) = self.subject(inputs, id, point.meant.as_ref())
                && subject.row != point.row.is_on
            {
                point.row = self.dated(id, point, subject.row);
            }
        }
        self.row_dates.compared_at = Some(now);
        self.row_dates.came.clear();
        self.note_points(points);
    }

    /// A row that has changed came after all that the record has, unless its list was held up.
    fn dated(&self, id: &PointId, point: &Point, is_on: Option<bool>) -> Row {
        let (own, confirmed) = (&self.row_dates, point.state.confirmed);
        let [first, last] = [0, 1].map(|end| own.came.get(list_of(id)).map(|it| it[end]));
        let compared = own.compared_at.map(|it| self.time_at(it));
        let after = compared.map_or(confirmed, |it| it.max(confirmed));
        let after = first.map_or(after, |it| after.min(self.time_at(it)));
        let by = (last.and_then(|it| own.sure(it))).map_or(self.time(), |it| self.time_at(it));
        let by = by.max(after + Duration::from_nanos(1));
        // A state holds until its source says otherwise, so it may have outlasted such a row.
        let says_in = is_on == Some(id.kind != PointKind::Outage);
        match says_in && self.may_have_outlasted(id, first.and_then(|it| own.sure(it))) {
            true => Row::between(is_on, Timestamp::MIN, by),
            false => Row::between(is_on, after, by),
        }
    }
}
