//! What people have told the pool. Every machine keeps all orders, and takes the newer of any two.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// For an area. Of two with one stamp, the later kind stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Order {
    /// Once that is done, or can't be, it becomes [`Order::Run`].
    Move {
        active: String,
        standby: Option<String>,
    },
    #[default]
    Run,
    Stop,
    Retire,
}

/// For a machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Duty {
    #[default]
    Work,
    /// It runs no area, and gets no new copy.
    Drain,
    /// Its copies leave too.
    Empty,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    areas: BTreeMap<String, (u64, Order)>,
    machines: BTreeMap<String, (u64, Duty)>,
    /// The work that each area was last placed by. Its next process has yet to measure that.
    work: BTreeMap<String, (u64, u64)>,
}

/// It goes by the time too, so that an order outranks an earlier one that its machine has yet to hear of.
fn give<T: Default>(all: &mut BTreeMap<String, (u64, T)>, name: &str, order: T) {
    let now = jiff::Timestamp::now().as_millisecond().try_into();
    let own = all.entry(name.into()).or_default();
    *own = ((own.0 + 1).max(now.unwrap_or(0)), order);
}

fn merge<T: Ord + Clone>(own: &mut BTreeMap<String, T>, other: &BTreeMap<String, T>) -> bool {
    let mut has_news = false;
    for (name, order) in other {
        if own.get(name) < Some(order) {
            own.insert(name.clone(), order.clone());
            has_news = true;
        }
    }
    has_news
}

impl Orders {
    pub fn of_area(&self, area: &str) -> &Order {
        self.areas.get(area).map_or(&Order::Run, |it| &it.1)
    }

    pub fn of_machine(&self, machine: &str) -> Duty {
        self.machines.get(machine).map_or(Duty::Work, |it| it.1)
    }

    pub fn lets_run(&self, area: &str) -> bool {
        !matches!(self.of_area(area), Order::Stop | Order::Retire)
    }

    pub fn retired(&self) -> impl Iterator<Item = &str> {
        let retired = self.areas.iter().filter(|it| it.1.1 == Order::Retire);
        retired.map(|it| &**it.0)
    }

    pub fn order_area(&mut self, area: &str, order: Order) {
        give(&mut self.areas, area, order);
    }

    /// A move is planned from what its giver has seen, so it outranks only that. It never starts an area.
    pub fn order_move(&mut self, area: &str, active: String, standby: Option<String>) {
        if self.lets_run(area) {
            let own = self.areas.entry(area.into()).or_default();
            *own = (own.0 + 1, Order::Move { active, standby });
        }
    }

    pub fn order_machine(&mut self, machine: &str, duty: Duty) {
        give(&mut self.machines, machine, duty);
    }

    pub fn work_of(&self, area: &str) -> Option<f64> {
        self.work.get(area).map(|it| it.1 as f64)
    }

    pub fn note_work(&mut self, area: &str, work: f64) {
        give(&mut self.work, area, work.ceil() as u64);
    }

    /// It keeps the stamp, so it can't undo an order that has been given since.
    pub fn end_move(&mut self, area: &str) {
        if let Some((_, order @ Order::Move { .. })) = self.areas.get_mut(area) {
            *order = Order::Run;
        }
    }

    /// Returns whether the other had news.
    pub fn merge(&mut self, other: &Self) -> bool {
        merge(&mut self.areas, &other.areas)
            | merge(&mut self.machines, &other.machines)
            | merge(&mut self.work, &other.work)
    }
}

#[test]
fn a_move_that_ends_undoes_no_later_stop_and_never_comes_back() {
    let mut moving = Orders::default();
    moving.order_move("a", "m".into(), None);
    let (mut ended, mut stopped) = (moving.clone(), moving.clone());
    ended.end_move("a");
    stopped.order_area("a", Order::Stop);
    assert!(!ended.merge(&moving) && *ended.of_area("a") == Order::Run);
    assert!(!stopped.merge(&ended) && ended.merge(&stopped) && ended == stopped);
}

#[test]
fn a_move_undoes_no_stop_whether_or_not_it_has_heard_of_that() {
    for order in [Order::Stop, Order::Retire] {
        let mut seen = Orders::default();
        seen.order_area("a", Order::Run);
        let mut stopped = seen.clone();
        stopped.order_area("a", order.clone());
        for mut moving in [seen, stopped.clone()] {
            moving.order_move("a", "m".into(), None);
            moving.merge(&stopped);
            assert_eq!(*moving.of_area("a"), order);
        }
    }
}
