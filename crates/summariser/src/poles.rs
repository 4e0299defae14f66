//! Traces the poles: the dispatches in which whole classes of store charge or release.
//!
//! As a price rises, the long class starts to release before the short one, and chargers wait before
//! either. A few poles along that order serve almost as well as one for every combination.

use certificate::{Frame, Leeway, MOST_CLASSES, Rates, Role};
use grid::{Day, Kind};
use tracer::{Goal, Task, Witness};

use crate::across::Across;
use crate::classes::Fleet;
use crate::pace::{self, Wish};
use crate::{Error, Run};

/// How often a pole is tried at fixed rates, and the share of them that it keeps after a failure.
const TRIES: usize = 3;
const SLOWING: f32 = 0.7;
/// A store that is cut to nothing says little of what an even cut must be.
const MOST_CUT: f64 = 0.6;
/// The most of its pattern that a class of chargers moves in a period, beside batteries that must go on for hours.
const GENTLE_PACE: f64 = 1.0 / 24.0;
/// The first period is the one that is followed, so its poles may ask this much more than a store
/// that is being levelled can do. The links book what it falls short by.
const FIRST_HASTE: f64 = 1.5;

/// A pole's role and dispatch, where the network can carry one.
pub type Pole = Option<(Role, Witness)>;

#[derive(Clone, Copy, PartialEq)]
enum Batteries {
    Idle,
    Long,
    All,
}

#[derive(Clone, Copy, PartialEq)]
enum Chargers {
    OnPlan,
    Gentle,
    Full,
}

/// What a pole does in every period.
#[derive(Clone, Copy, PartialEq)]
struct Purpose {
    /// 1 to charge, and -1 to release.
    way: f64,
    batteries: Batteries,
    chargers: Chargers,
    /// Whether the plants give nothing, as a negative price asks. Otherwise they give all they can.
    curtails: bool,
}

/// The poles that an area's classes need.
fn purposes(day: &Day, fleet: &Fleet) -> Vec<Purpose> {
    use {Batteries::*, Chargers::*};
    let (classes, has_chargers) = (fleet.batteries.len(), !fleet.chargers().is_empty());
    let has_plants = (day.devices.iter()).any(|it| matches!(it.kind, Kind::Solar | Kind::Wind));
    let wanted = [
        (classes > 1, 1.0, Long, Gentle, false),
        (classes > 0, 1.0, All, OnPlan, false),
        (
            classes == 0 || (classes == 1 && has_chargers),
            1.0,
            Idle,
            Full,
            false,
        ),
        (classes > 0 && has_plants, 1.0, All, Full, true),
        (classes > 1, -1.0, Long, Gentle, false),
        (
            classes > 0,
            -1.0,
            All,
            if classes > 1 { Full } else { Gentle },
            false,
        ),
        (has_chargers, -1.0, Idle, Full, false),
    ];
    let purpose = |(is_wanted, way, batteries, chargers, curtails): (bool, _, _, _, _)| {
        (is_wanted && !fleet.patterns.is_empty()).then_some(Purpose {
            way,
            batteries,
            chargers,
            curtails,
        })
    };
    wanted.into_iter().filter_map(purpose).collect()
}

impl Purpose {
    /// As fast as the stores can go in one period.
    fn rates(self, fleet: &Fleet, leeway: &Leeway, period: usize) -> Rates {
        let mut rates = Rates::default();
        let mut set = |classes: std::ops::Range<usize>, haste: f64, most: f64| {
            let pace = |class: usize| {
                classes
                    .contains(&class)
                    .then(|| self.way * fleet.paces[class])
            };
            let paces: Rates = std::array::from_fn(|class| pace(class).unwrap_or(0.0) as f32);
            let [anchored, idle] = leeway.paces(paces);
            let times = anchored.max(idle.min(haste * anchored));
            for class in classes {
                rates[class] = (self.way * (times * fleet.paces[class]).clamp(0.0, most)) as f32;
            }
        };
        let haste = if period == 0 { FIRST_HASTE } else { 1.0 };
        match self.batteries {
            Batteries::Idle => {}
            Batteries::Long => set(0..1, haste, 1.0),
            Batteries::All => set(fleet.batteries.clone(), haste, 1.0),
        }
        for class in fleet.chargers() {
            match self.chargers {
                Chargers::OnPlan => {}
                Chargers::Gentle => set(class..class + 1, 1.0, GENTLE_PACE),
                Chargers::Full => set(class..class + 1, 1.0, 1.0),
            }
        }
        rates
    }
}

/// For each of `periods`, its poles.
pub fn trace(
    run: &Run,
    frames: &[Frame],
    periods: &[usize],
    across: &mut Across,
) -> Result<Vec<Vec<Pole>>, Error> {
    let (day, purposes) = (run.day, purposes(run.day, &run.fleet));
    let mut poles = vec![vec![None; purposes.len()]; periods.len()];
    if purposes.is_empty() {
        return Ok(poles);
    }
    let setting = |&period: &usize| {
        let figures = day.period(period);
        let load = -figures.fixed.iter().map(|it| it.re).sum::<f64>();
        (frames[period].leeway(day, &figures), load)
    };
    let settings: Vec<(Leeway, f64)> = periods.iter().map(setting).collect();
    // One pole after another, so that a lane mostly moves only through time.
    let mut open: Vec<(usize, usize, Rates)> = Vec::new();
    for (pole, purpose) in purposes.iter().enumerate() {
        let rates = |place: usize| purpose.rates(&run.fleet, &settings[place].0, periods[place]);
        open.extend((0..periods.len()).map(|place| (pole, place, rates(place))));
    }
    let goal = |pole: usize, place: usize, powers: &[[f64; 2]]| {
        if !purposes[pole].curtails {
            return Goal::Support([-1.0, 0.0]);
        }
        let drawn = settings[place].1 - powers.iter().map(|it| it[0]).sum::<f64>();
        let planned = run.checker.planned(periods[place]).exchange / day.network.base_mva;
        Goal::Nearest([drawn + 0.1 * drawn.abs(), planned.im])
    };
    // At first each store may stop short, which shows how much to slow each class.
    for round in 0..=TRIES {
        let powers = open
            .iter()
            .map(|&(_, place, rates)| settings[place].0.powers(Role::Pole(rates)));
        let powers: Vec<Vec<[f64; 2]>> = powers.collect();
        let wish = |(&(_, place, _), powers): (&(usize, usize, Rates), &Vec<[f64; 2]>)| {
            let ends = frames[periods[place]].anchor.iter().zip(powers);
            Wish::new(ends.map(|(&anchor, power)| [anchor, power[0]]).collect())
        };
        let wishes: Vec<Wish> = open
            .iter()
            .zip(&powers)
            .filter(|_| round == 0)
            .map(wish)
            .collect();
        let found = across.trace(&Vec::from_iter(0..open.len()), |item| {
            let (pole, place, _) = open[item];
            let (period, goal) = (periods[place], goal(pole, place, &powers[item]));
            match wishes.get(item) {
                Some(wish) => wish.task(period, goal),
                None => Task {
                    store_power: &powers[item],
                    ..pace::task(period, goal)
                },
            }
        })?;
        let mut found = found.into_iter().enumerate();
        open.retain_mut(|(pole, place, rates)| {
            let (item, found) = found.next().expect("each item is traced");
            let kept = match wishes.get(item) {
                _ if found.slack() <= 0.0 => [SLOWING; MOST_CLASSES],
                Some(wish) => carried(&run.fleet, &wish.cuts(day, &found)),
                None => [1.0; MOST_CLASSES],
            };
            let slowed = std::array::from_fn(|class| rates[class] * kept[class]);
            let is_done = slowed == *rates;
            if is_done && found.slack() > 0.0 {
                poles[*place][*pole] = Some((Role::Pole(*rates), found.witness));
            }
            *rates = slowed;
            !is_done
        });
    }
    Ok(poles)
}

/// The share of each class's rate that the network would carry in step, given the stores' `cuts`.
///
/// Behind one limit, each store is cut in proportion to its effect there, and an even cut would be
/// their mean weighted by that. A higher power leans towards the worst of several limits.
fn carried(fleet: &Fleet, cuts: &[f64]) -> Rates {
    std::array::from_fn(|class| {
        let members = fleet.patterns.get(class).into_iter().flatten().zip(cuts);
        let (mut cut, mut weight) = (0.0, f64::MIN_POSITIVE);
        for (&energy, &own) in members.filter(|it| *it.1 > 0.0) {
            let own_weight = f64::from(energy) * own * own;
            (cut, weight) = (cut + own_weight * own, weight + own_weight);
        }
        (1.0 - (cut / weight).min(MOST_CUT)) as f32
    })
}
