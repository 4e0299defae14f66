//! The last good state of each breaker, outage and tie that a gateway reads. It is part of the record.

use std::collections::{BTreeMap, BTreeSet};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::{LastMove, PointId, PointState, Row, Switchgear};

/// A gateway's time is ahead of the area's by no more than this, unless that has been set back.
pub(super) const MOST_AHEAD: SignedDuration = SignedDuration::from_secs(5);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Points {
    pub states: BTreeMap<PointId, Point>,
    /// By gateway, the points that it leaves unused.
    pub unused: BTreeMap<String, Vec<PointId>>,
    /// The last move up to which none was missed.
    pub last_move: Option<LastMove>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub state: PointState,
    /// The gateway that brought that state, and those whose points files have it.
    bringer: String,
    pub gateways: BTreeSet<String>,
    /// Those that have said that they leave it unused. Each is with whether another has read it since.
    unused_by: BTreeMap<String, bool>,
    pub row: Row,
    /// The element that its name first meant.
    pub meant: Option<grid::Identity>,
}

impl Points {
    /// The state that was confirmed later wins. Returns the points that are new or have moved, each
    /// with whether it was known.
    pub fn take(&mut self, told: &Switchgear, now: Timestamp) -> Vec<(PointId, bool)> {
        let mut moved = Vec::new();
        (self.unused).insert(told.gateway.clone(), told.dropped.clone());
        for reading in &told.points {
            // Another may have said so before the point had a state.
            let others = (self.unused.iter())
                .filter(|it| *it.0 != told.gateway && it.1.contains(&reading.id))
                .map(|it| (it.0.clone(), true));
            let known = self.states.get_mut(&reading.id);
            let Some(point) = known else {
                if let Some(state) = reading.last {
                    let mut point = Point::new(state, &told.gateway);
                    point.unused_by.extend(others);
                    self.states.insert(reading.id.clone(), point);
                    moved.push((reading.id.clone(), false));
                }
                continue;
            };
            point.gateways.insert(told.gateway.clone());
            point.unused_by.remove(&told.gateway);
            point.unused_by.values_mut().for_each(|it| *it = true);
            // One gateway's words come in order, whatever the clock has done between them.
            let is_later = |it: &PointState| {
                it.confirmed > point.state.confirmed
                    || point.bringer == told.gateway && !reading.is_recalled
                    || reading.is_believed && point.state.confirmed > now + MOST_AHEAD
            };
            if let Some(mut state) = reading.last.filter(is_later) {
                if state.is_on != point.state.is_on {
                    moved.push((reading.id.clone(), true));
                } else if !reading.has_moved {
                    state.since = state.since.min(point.state.since);
                }
                (point.state, point.bringer) = (state, told.gateway.clone());
            }
        }
        moved
    }

    /// Those that some gateway reads.
    pub fn read(&self) -> Vec<&PointId> {
        let read = self.states.iter().filter(|it| !it.1.gateways.is_empty());
        read.map(|it| it.0).collect()
    }

    fn is_unused(&self, id: &PointId) -> bool {
        self.unused.values().any(|it| it.contains(id))
    }

    /// Those that some gateway leaves unused.
    pub fn all_unused(&self) -> BTreeSet<&PointId> {
        self.unused.values().flatten().collect()
    }

    /// Takes the states that the area's other copy has had later. Returns them as [`Self::take`] does, or
    /// `None` if it has had none.
    pub fn merge(&mut self, other: &Self, now: Timestamp) -> Option<Vec<(PointId, bool)>> {
        let mut moved = None::<Vec<_>>;
        // A state from the future is from before the time was set back.
        let sound = |it: &(_, &Point)| it.1.state.confirmed <= now + MOST_AHEAD;
        for (id, theirs) in other.states.iter().filter(sound) {
            let confirmed = theirs.state.confirmed;
            let Some(own) = self.states.get_mut(id) else {
                let may_be_dropped = self.last_move.is_some_and(|it| it.at >= confirmed);
                let is_dropped = theirs.gateways.is_empty() || may_be_dropped && self.is_unused(id);
                if !is_dropped {
                    self.states.insert(id.clone(), theirs.clone());
                    moved.get_or_insert_default().push((id.clone(), false));
                }
                continue;
            };
            if confirmed > own.state.confirmed {
                let has_moved = own.state.is_on != theirs.state.is_on;
                (moved.get_or_insert_default()).extend(has_moved.then(|| (id.clone(), true)));
                (own.state, own.bringer) = (theirs.state, theirs.bringer.clone());
            }
        }
        moved
    }

    /// Takes a gateway's names off the points that it no longer has. It never takes another's off,
    /// since nothing tells a dead gateway from one that has moved.
    pub fn disown(&mut self, told: &Switchgear) {
        let listed = BTreeSet::from_iter(told.points.iter().map(|it| &it.id));
        let unread = Vec::from_iter(told.points.iter().filter(|it| it.last.is_none()));
        for (id, point) in self.states.iter_mut().filter(|it| !listed.contains(it.0)) {
            // It has a new name or a new address, under which nothing good has come yet.
            let is_awaited = unread.iter().any(|it| {
                it.id.kind == id.kind && (it.id.name == id.name || it.id.address == id.address)
            });
            // Another gateway may since have started where this one was.
            if !is_awaited
                && (point.gateways.remove(&told.gateway) || told.dropped.contains(id))
                && !*point.unused_by.entry(told.gateway.clone()).or_default()
            {
                point.gateways.retain(|it| !told.former.contains(it));
            }
        }
    }
}

impl Point {
    /// Whether it has gateways still, but none has spoken since another left it unused.
    pub fn may_be_dropped(&self) -> bool {
        !self.gateways.is_empty() && self.unused_by.values().any(|it| !it)
    }

    fn new(state: PointState, gateway: &str) -> Self {
        Self {
            state,
            bringer: gateway.into(),
            gateways: [gateway.into()].into(),
            unused_by: BTreeMap::new(),
            row: Row::NONE,
            meant: None,
        }
    }
}

#[test]
fn a_point_outlasts_its_gateway_though_another_left_it_unused_before_it_had_a_state() {
    use super::{PointKind, PointReading};
    let (name, now) = ("bus:2-3".into(), Timestamp::UNIX_EPOCH);
    let id = PointId {
        kind: PointKind::Breaker,
        name,
        address: (1, 10),
    };
    let told = |gateway: &str, points, dropped| Switchgear {
        gateway: gateway.into(),
        points,
        dropped,
        ..Switchgear::default()
    };
    let open = PointReading {
        id: id.clone(),
        last: Some(PointState {
            is_on: false,
            since: now,
            confirmed: now,
        }),
        is_believed: true,
        is_recalled: false,
        has_moved: true,
    };
    let reader = told("reader", vec![open], vec![]);
    let other = told("other", vec![], vec![id.clone()]);
    let mut points = Points::default();
    for told in [&other, &reader, &other] {
        points.take(told, now);
        points.disown(told);
    }
    assert_eq!(points.read(), [&id]);
    assert!(!points.states[&id].may_be_dropped());
}
