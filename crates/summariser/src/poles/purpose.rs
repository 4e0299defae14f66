//! What each pole does.
//!
//! As a price rises, long classes start to release before short ones, and chargers wait before
//! either. A few poles along that order serve almost as well as one for every combination.

use certificate::{Leeway, Rates};
use grid::{Day, Store};

use crate::classes::Fleet;

/// The most of its pattern that a class of chargers moves in a period, beside batteries that must go on for hours.
const GENTLE_PACE: f64 = 1.0 / 40.0;
/// The first period is the one that is followed, so its poles may ask this much more than a store
/// that is being levelled can do. The links book what it falls short by.
const FIRST_HASTE: f64 = 1.5;
/// A pole first tries this much more than the network usually carries.
const HOPE: f64 = 1.1;

#[derive(Clone, Copy, PartialEq)]
enum Chargers {
    OnPlan,
    Gentle,
    Full,
}

/// What a pole does in every period.
#[derive(Clone, Copy, PartialEq)]
pub struct Purpose {
    /// 1 to charge, and -1 to release.
    way: f64,
    /// How many classes of battery move, from the longest.
    batteries: usize,
    /// How many times their paces the network usually carries.
    usual: f64,
    chargers: Chargers,
    /// Whether the plants give nothing, as a negative price asks. Otherwise they give all they can.
    pub curtails: bool,
}

/// The poles that an area's classes need.
pub fn purposes(day: &Day, fleet: &Fleet) -> Vec<Purpose> {
    let (classes, has_chargers) = (fleet.batteries.len(), !fleet.chargers().is_empty());
    let has_plants = (day.devices.iter()).any(|it| it.kind.is_weather());
    let pole = |way, batteries, chargers| Purpose {
        way,
        batteries,
        usual: usual_times(day, fleet, way, batteries),
        chargers,
        curtails: false,
    };
    let mut poles = Vec::new();
    for way in [1.0, -1.0] {
        poles.extend((1..classes).map(|longer| pole(way, longer, Chargers::Gentle)));
        let chargers = match (way > 0.0, classes) {
            (true, _) => Chargers::OnPlan,
            (false, 1) => Chargers::Gentle,
            (false, _) => Chargers::Full,
        };
        poles.extend((classes > 0).then(|| pole(way, classes, chargers)));
        if way > 0.0 && classes > 0 && has_plants {
            // The shortest of three classes is full long before a negative price ends.
            let without_shortest = (classes > 2 && !has_chargers).then_some(classes - 1);
            let curtailing = |batteries| Purpose {
                curtails: true,
                ..pole(way, batteries, Chargers::Full)
            };
            poles.extend(
                without_shortest
                    .into_iter()
                    .chain([classes])
                    .map(curtailing),
            );
        }
        if has_chargers && (way < 0.0 || classes < 2) {
            poles.push(pole(way, 0, Chargers::Full));
        }
    }
    poles
}

/// How many times their paces the longest classes can go, with no battery beyond its usual share of its power.
fn usual_times(day: &Day, fleet: &Fleet, way: f64, classes: usize) -> f64 {
    let times = |(index, store): (usize, &Store)| {
        let parts = fleet.patterns[..classes].iter().zip(fleet.paces);
        let asked: f64 = parts.map(|(it, pace)| f64::from(it[index]) * pace).sum();
        let full = store.drain(-way * day.devices[store.device].most_draw());
        fleet.usual[index] * full.abs() / asked
    };
    (day.stores.iter().enumerate().map(times)).fold(f64::MAX, f64::min)
}

impl Purpose {
    pub fn releases(self) -> bool {
        self.way < 0.0
    }

    /// As fast as the stores can go in one period, and the network usually carries.
    pub fn rates(self, fleet: &Fleet, leeway: &Leeway, period: usize) -> Rates {
        let mut rates = Rates::default();
        let mut set = |classes: std::ops::Range<usize>, haste: f64, most: &dyn Fn(f64) -> f64| {
            let pace = |class: usize| {
                classes
                    .contains(&class)
                    .then(|| self.way * fleet.paces[class])
            };
            let paces: Rates = std::array::from_fn(|class| pace(class).unwrap_or(0.0) as f32);
            let [from_baseline, idle] = leeway.paces(paces);
            let times = from_baseline.max(idle.min(haste * from_baseline));
            for class in classes {
                let pace = fleet.paces[class];
                rates[class] = (self.way * (times * pace).clamp(0.0, most(pace).min(1.0))) as f32;
            }
        };
        let haste = if period == 0 { FIRST_HASTE } else { 1.0 };
        set(0..self.batteries, haste, &|pace| HOPE * self.usual * pace);
        for class in fleet.chargers() {
            match self.chargers {
                Chargers::OnPlan => {}
                Chargers::Gentle => set(class..class + 1, 1.0, &|_| GENTLE_PACE),
                Chargers::Full => set(class..class + 1, 1.0, &|_| 1.0),
            }
        }
        rates
    }
}
