//! The day from which the baseline starts: each class's stores brought level, and then at rest.
//!
//! A class can only go as far as its fullest and its emptiest store allow. So in the first periods
//! its stores trade energy until they hold like shares of their patterns. After that batteries stand
//! idle and chargers keep to their plan, whatever they hold, and the poles do the rest.
//!
//! A new baseline calls for a new proof. So a levelling that an earlier run has begun goes on as it was,
//! and only what it would leave undone is added, in the first periods that the pace allows. To gather that in
//! fewer periods saves proofs, but costs the schedule its savings: see `journal/levelling.md`.

use std::cell::OnceCell;

use certificate::{PerClass, power_range};
use grid::{Day, Kind};

use crate::classes::Fleet;
use crate::debt;

/// A store within this share of its patterns is level enough, so a slight noise moves no baseline.
const LEVEL: f64 = 0.004;
/// The share of its power at which a battery makes up an end charge, as late as it can.
const END_PACE: f64 = 0.5;
/// Each store levels at this share of its power, unless it would then last longer than this. A pace
/// that fell with what is left would never end, where every cycle starts afresh.
const LEVELLING_PACE: f64 = 0.4;
const MOST_PERIODS: f64 = 16.0;
/// A battery that is nearer to a limit than so many periods of its power leaves at once.
const CLEAR: f64 = 2.0;
const FITTING_ROUNDS: usize = 24;

/// For each period, each store's output. One that is in no class follows its plan.
pub fn outputs(day: &Day, fleet: &Fleet) -> Vec<Vec<f64>> {
    let planned = |period: usize| day.stores.iter().map(|store| store.plan[period]).collect();
    let mut outputs: Vec<Vec<f64>> = (0..day.periods).map(planned).collect();
    resume(day, fleet, &mut outputs, &vec![false; day.periods]);
    outputs
}

/// Sets the classes' outputs in all but the `fixed` periods, making up for what those leave undone.
pub fn resume(day: &Day, fleet: &Fleet, outputs: &mut [Vec<f64>], fixed: &[bool]) {
    let at_rest = |index: usize, period: usize| {
        let store = &day.stores[index];
        if day.devices[store.device].kind == Kind::Battery {
            0.0
        } else {
            store.plan[period]
        }
    };
    let begun = |index: usize, period: usize| match fleet.begun.get(period) {
        Some(outputs) => outputs[index],
        None => at_rest(index, period),
    };
    let member = |index: usize| {
        let drain = |output: f64| day.stores[index].drain(output);
        let traded = (0..fleet.begun.len())
            .map(|period| drain(begun(index, period)) - drain(at_rest(index, period)));
        let drained = drain(at_rest(index, 0)) + traded.sum::<f64>();
        Member::new(day, fleet, index, drained)
    };
    let stores = (0..day.stores.len()).filter(|&index| fleet.energy(index) > 0.0);
    let members: Vec<Member> = stores.map(member).collect();
    let (shares, figures) = (level(&members), vec![OnceCell::new(); day.periods]);
    let surplus = |member: &Member| {
        let surplus = Some(member.surplus(&shares));
        surplus
            .filter(|it| it.abs() > LEVEL * member.total)
            .unwrap_or(0.0)
    };
    for member in &members {
        let (index, store) = (member.store, &day.stores[member.store]);
        let (mut energy, device) = (store.energy, &day.devices[store.device]);
        let mut surplus = surplus(member);
        let pace = (LEVELLING_PACE * member.power).max(surplus.abs() / MOST_PERIODS);
        for (period, outputs) in outputs.iter_mut().enumerate() {
            let (output, resting) = (&mut outputs[index], store.drain(begun(index, period)));
            if !fixed[period] {
                let mut least = store.energy_min[period];
                if device.kind == Kind::Battery && fleet.owes {
                    least = store.energy_min[0];
                } else if device.kind == Kind::Battery {
                    let later = (day.periods - 1 - period) as f64;
                    least = least.max(end_charge(store) - END_PACE * member.power * later);
                }
                if surplus == 0.0
                    && (least..=store.energy_max[period]).contains(&(energy - resting))
                {
                    (*output, energy) = (begun(index, period), energy - resting);
                    continue;
                }
                // Until it is clear of its limit, it leaves its class no `energy_use`.
                let headroom = match surplus < 0.0 {
                    true => energy - resting - store.energy_min[0],
                    false => store.energy_max[0] - energy + resting,
                };
                let clear = if device.kind == Kind::Battery {
                    CLEAR * member.power - headroom
                } else {
                    0.0
                };
                let fastest = pace.max(clear).min(member.power);
                let after = energy - resting - surplus.clamp(-fastest, fastest);
                let drain = energy - after.max(least).min(store.energy_max[period]);
                *output = begun(index, period);
                if (drain - resting).abs() > 1e-12 {
                    let figures = figures[period].get_or_init(|| day.period_on_forecast(period));
                    let [low, high] = power_range(day, figures, store.device);
                    *output = store.output_for(drain).clamp(low, high);
                }
            }
            let drain = store.drain(*output);
            surplus -= (drain - resting).clamp(surplus.min(0.0), surplus.max(0.0));
            energy -= drain;
        }
    }
}

/// What a battery aims to hold after the last period. If it ended just on its end charge, the slightest
/// lower reading would call for a new proof.
fn end_charge(store: &grid::Store) -> f64 {
    let last = store.energy_min.len() - 1;
    let (least, most) = (store.energy_min[last], store.energy_max[last]);
    match least > store.energy_min[0] {
        true => least + LEVEL * most,
        false => least,
    }
}

/// A store of some class.
struct Member {
    store: usize,
    patterns: PerClass,
    total: f64,
    /// What it usually can gain in a period.
    power: f64,
    stock: f64,
    /// The span of its limits that its patterns leave unused.
    spare: f64,
}

impl Member {
    fn new(day: &Day, fleet: &Fleet, index: usize, drained: f64) -> Self {
        let (store, total) = (&day.stores[index], fleet.energy(index));
        let pattern = |class| {
            fleet
                .patterns
                .get(class)
                .map_or(0.0, |it: &Vec<f32>| it[index].into())
        };
        let spare = (store.energy_max[0] - store.energy_min[0] - total).max(0.0);
        // The poles move only its patterns, so it holds the end charge of the rest from the start.
        let held = match fleet.owes && day.devices[store.device].kind == Kind::Battery {
            true => debt::end_share(store) * spare,
            false => 0.0,
        };
        Self {
            store: index,
            patterns: std::array::from_fn(pattern),
            total,
            power: -fleet.usual[index] * store.drain(-day.devices[store.device].most_draw()),
            stock: store.energy - drained - store.energy_min[0] - held,
            spare: spare - held,
        }
    }

    /// How much more it holds than these shares of its patterns call for. Negative if less.
    fn surplus(&self, shares: &PerClass) -> f64 {
        let level: f64 = self.patterns.iter().zip(shares).map(|(a, b)| a * b).sum();
        self.stock - self.stock.clamp(level, level + self.spare)
    }
}

/// The share of each pattern that is nearest to what the stores hold, by least squares.
fn level(members: &[Member]) -> PerClass {
    let mut shares = [0.5; certificate::MOST_CLASSES];
    for _ in 0..FITTING_ROUNDS {
        for class in 0..shares.len() {
            let (mut pull, mut stiffness) = (0.0, f64::MIN_POSITIVE);
            for member in members.iter().filter(|it| it.patterns[class] > 0.0) {
                let part = member.patterns[class] / member.total;
                pull += part * member.surplus(&shares);
                stiffness += part * member.patterns[class];
            }
            shares[class] = (shares[class] + pull / stiffness).clamp(0.0, 1.0);
        }
    }
    shares
}

#[test]
fn a_store_that_the_network_slows_still_makes_up_its_arrears() {
    let mut area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
    let mut battery = area
        .devices
        .iter()
        .find(|it| it.kind == Kind::Battery)
        .unwrap()
        .clone();
    (battery.energy_max, battery.efficiency) = (4.0 * battery.p_max, 1.0);
    // Each is 1.1 hours off level, and has begun to make up 0.6 at its usual power.
    let holding = |hours: f64| {
        let mut own = battery.clone();
        (own.id, own.energy) = (hours.to_string(), hours * battery.p_max);
        own
    };
    area.devices = [0.9, 3.1].map(holding).into();
    let day = area
        .day(&grid::Conditions::new(area.forecast.start, 48))
        .unwrap();
    let power = day.devices[1].p_max;
    let fleet = Fleet {
        begun: vec![vec![-0.1 * power, 0.1 * power]; 24],
        ..Fleet::new(&day, vec![0.1; 2])
    };
    let given: f64 = outputs(&day, &fleet).iter().map(|it| it[1] / 4.0).sum();
    assert!(given > 0.8 * power, "{}", given / power);
}

#[test]
fn arrears_are_made_up_at_once_and_not_after_the_levelling_that_was_begun() {
    let mut area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
    let is_battery = |it: &&grid::Device| it.kind == Kind::Battery;
    let mut battery = area.devices.iter().find(is_battery).unwrap().clone();
    (battery.energy_max, battery.efficiency) = (4.0 * battery.p_max, 1.0);
    // Each is 1.2 hours off level, and has begun to make up 0.8 in eight periods.
    let holding = |hours: f64| {
        let mut own = battery.clone();
        (own.id, own.energy) = (hours.to_string(), hours * battery.p_max);
        own
    };
    area.devices = [0.8, 3.2].map(holding).into();
    let day = area
        .day(&grid::Conditions::new(area.forecast.start, 48))
        .unwrap();
    let power = day.devices[1].p_max;
    let fleet = Fleet {
        begun: vec![vec![-0.4 * power, 0.4 * power]; 8],
        ..Fleet::new(&day, vec![1.0; 2])
    };
    let shares = Vec::from_iter(outputs(&day, &fleet).iter().map(|it| it[1] / power));
    let given = shares.iter().sum::<f64>() / 4.0;
    assert!((given - 1.2).abs() < 0.02, "{shares:?}");
    assert!(shares[8..].iter().all(|it| *it == 0.0), "{shares:?}");
}
