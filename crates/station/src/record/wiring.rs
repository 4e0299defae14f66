//! Which device each numbered id means, and which one each gateway's points were wired to.

use std::collections::BTreeMap;

use grid::DeviceIds;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::telecontrol::DevicePoint;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Wiring {
    pub ids: DeviceIds,
    /// By id: how often it has changed its meaning, and when it last did.
    pub changes: BTreeMap<String, (u32, Timestamp)>,
    /// By gateway: its points, each with that count when it was first used.
    points: BTreeMap<String, BTreeMap<DevicePoint, u32>>,
}

impl Wiring {
    fn count(&self, id: &str) -> u32 {
        self.changes.get(id).map_or(0, |it| it.0)
    }

    pub fn take_ids(&mut self, ids: DeviceIds, now: Timestamp) {
        for id in self.ids.take(ids) {
            let count = self.count(&id) + 1;
            self.changes.insert(id, (count, now));
        }
    }

    /// What it is once a gateway has these points, if that is news. New ones mean the
    /// present devices, if it `may_pin` them.
    pub fn with_points(
        &self,
        gateway: &str,
        points: &[DevicePoint],
        may_pin: bool,
    ) -> Option<Self> {
        let own = self.points.get(gateway);
        let pin = |point: &DevicePoint| {
            // A gateway that has moved has another name.
            let others = self.points.values().filter(|_| own.is_none());
            let mut known = own.into_iter().chain(others);
            let first = || (may_pin && self.ids.has(&point.id)).then(|| self.count(&point.id));
            let count = known.find_map(|it| it.get(point).copied()).or_else(first)?;
            Some((point.clone(), count))
        };
        let pins = BTreeMap::from_iter(points.iter().filter_map(pin));
        if own.map_or(pins.is_empty(), |it| *it == pins) {
            return None;
        }
        let mut next = self.clone();
        next.points.insert(gateway.into(), pins);
        Some(next)
    }

    /// Each gateway, with a point of its whose id has passed to another device.
    pub fn strays(&self) -> impl Iterator<Item = (&String, Option<&DevicePoint>)> {
        self.points.iter().map(|(gateway, pins)| {
            let mut pins = pins.iter().take_while(|_| !self.changes.is_empty());
            let stray = pins.find(|(point, count)| self.count(&point.id) != **count);
            (gateway, stray.map(|it| it.0))
        })
    }
}
