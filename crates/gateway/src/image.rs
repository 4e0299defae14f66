//! Every output's present value, and which of them each master has yet to be told.
//!
//! A master is owed points and not values, so its debt is bounded however long it stalls.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use jiff::Timestamp;
use tokio::sync::Notify;

use crate::points::{Order, Output, Point, Signal};
use crate::view::{Orders, View};

pub struct Slot {
    pub point: Point,
    area: usize,
    output: Output,
    /// As it is sent. An invalid one keeps its last.
    pub value: f32,
    pub is_valid: bool,
    pub changed_at: Timestamp,
}

struct Master {
    owed: BTreeSet<usize>,
    /// Where the next area's turn starts.
    turn: usize,
    bell: Arc<Notify>,
}

pub struct Image {
    /// Every area's status, and then every area's orders.
    pub slots: Vec<Slot>,
    first_order: usize,
    /// Each common address's slots.
    pub stations: BTreeMap<u16, Vec<usize>>,
    masters: BTreeMap<u64, Master>,
}

impl Slot {
    fn group(&self) -> (bool, usize) {
        (matches!(self.output, Output::Order { .. }), self.area)
    }
}

impl Image {
    /// Each point comes with its area's number.
    pub fn new<'a>(points: impl Iterator<Item = (usize, &'a Point)>, time: Timestamp) -> Self {
        let slot = |(area, point): (usize, &Point)| match point.signal {
            Signal::In(_) => None,
            Signal::Out(output) => Some(Slot {
                point: point.clone(),
                area,
                output,
                value: 0.0,
                is_valid: false,
                changed_at: time,
            }),
        };
        let mut slots = Vec::from_iter(points.filter_map(slot));
        slots.sort_by_key(|it| (it.group(), it.output, it.point.station));
        let mut stations = BTreeMap::<_, Vec<_>>::new();
        for (place, slot) in slots.iter().enumerate() {
            stations.entry(slot.point.station).or_default().push(place);
        }
        Self {
            first_order: slots.partition_point(|it| !it.group().0),
            slots,
            stations,
            masters: BTreeMap::new(),
        }
    }

    fn places(&self, group: (bool, usize)) -> Range<usize> {
        let start = self.slots.partition_point(|it| it.group() < group);
        start..self.slots.partition_point(|it| it.group() <= group)
    }

    pub fn show_status(&mut self, area: usize, view: &View) {
        for place in self.places((false, area)) {
            let Slot { point, output, .. } = &self.slots[place];
            let value = match *output {
                Output::Flag(flag) => view.flag(flag).map(|it| (it != (point.scale < 0.0)).into()),
                Output::Figure(figure) => view.figure(figure).map(|it| on_wire(it, point)),
                Output::Order { .. } => continue,
            };
            self.set(place, value, view.time, false);
        }
    }

    /// All orders of a period that `is_new` are sent, so each has a time tag from its own period. Its cycle
    /// follows any change, since a master may act on nothing else.
    pub fn show_orders(&mut self, area: usize, view: &View, is_new: [bool; 2]) {
        let mut has_changed = is_new;
        let periods = [false, true].map(|next| view.period(next).map(Orders::of));
        for place in self.places((true, area)) {
            let Slot { point, output, .. } = &self.slots[place];
            if let Output::Order { next, order } = *output {
                let period = periods[usize::from(next)].as_ref();
                let value = period.and_then(|it| it.value(order, &point.name));
                let value = value.map(|it| on_wire(it, point));
                let next = usize::from(next);
                let is_due = is_new[next] || order == Order::Cycle && has_changed[next];
                has_changed[next] |= self.set(place, value, view.time, is_due);
            }
        }
    }

    /// Returns whether it is sent.
    fn set(&mut self, place: usize, value: Option<f32>, time: Timestamp, is_new: bool) -> bool {
        let slot = &mut self.slots[place];
        if slot.is_valid.then_some(slot.value) == value && !(is_new && slot.is_valid) {
            return false;
        }
        slot.value = value.unwrap_or(slot.value);
        (slot.is_valid, slot.changed_at) = (value.is_some(), time);
        for master in self.masters.values_mut() {
            master.owed.insert(place);
            master.bell.notify_one();
        }
        true
    }

    /// Whether it is a cycle whose orders this master has yet to be sent.
    pub fn is_early(&self, master: u64, place: usize) -> bool {
        let slot = &self.slots[place];
        let is_owed = |it: &Master| {
            let orders = self.places(slot.group()).start..place;
            it.owed.range(orders).next().is_some()
        };
        matches!(slot.output, Output::Order { order, .. } if order == Order::Cycle)
            && self.masters.get(&master).is_some_and(is_owed)
    }

    /// A new master is owed everything, since nothing says what it missed while it was away.
    pub fn admit(&mut self, bell: Arc<Notify>) -> u64 {
        let number = self.masters.keys().next_back().map_or(0, |it| it + 1);
        let (owed, turn) = ((0..self.slots.len()).collect(), 0);
        self.masters.insert(number, Master { owed, turn, bell });
        number
    }

    pub fn dismiss(&mut self, master: u64) {
        self.masters.remove(&master);
    }

    pub fn master_count(&self) -> usize {
        self.masters.len()
    }

    /// Offers a master's next changes to `take`, until that has had enough. Any status goes first, and
    /// then the areas take turns.
    pub fn pay(&mut self, master: u64, mut take: impl FnMut(&Slot) -> bool) -> Option<()> {
        let Master { owed, turn, .. } = self.masters.get(&master)?;
        let first = match *owed.first()? {
            status if status < self.first_order => status,
            lowest => owed.range(*turn..).next().copied().unwrap_or(lowest),
        };
        let end = self.places(self.slots[first].group()).end;
        let master = self.masters.get_mut(&master)?;
        while let Some(&place) = master.owed.range(first..end).next()
            && take(&self.slots[place])
        {
            master.owed.remove(&place);
        }
        if first >= self.first_order {
            master.turn = end;
        }
        Some(())
    }
}

fn on_wire(value: f32, point: &Point) -> f32 {
    (f64::from(value) / point.scale) as f32 + 0.0
}
