//! Sorts the stores into classes, each of which the poles move as one.
//!
//! A battery is split between the two classes nearest to its duration, so that its energy and its
//! power are both used whole. Chargers that share their profiles form a class. None of this depends on what the
//! stores hold, so a period's proof outlives a new reading.

use std::array::from_fn;
use std::collections::BTreeMap;
use std::ops::Range;

use certificate::{MOST_CLASSES, Patterns, PerClass};
use grid::{Day, Kind, Store};
use serde::{Deserialize, Serialize};

use crate::allowances::shorten;

/// A store that would last this many days at full power needs no class: `energy_use` serves it whole.
const AMPLE_DAYS: f64 = 4.0;
/// Nor does one whose limits close in to this share of their span, as an end charge near 1 makes them.
const NARROW: f64 = 0.05;
/// Blocks that markets trade, in periods, and their weights in choosing the classes' durations.
const BLOCKS: [(f64, f64); 6] = [
    (4.0, 1.5),
    (8.0, 1.0),
    (12.0, 1.0),
    (16.0, 1.0),
    (24.0, 1.0),
    (36.0, 1.0),
];
/// The batteries are judged by this many of them, evenly spread by power.
const SAMPLES: usize = 16;
/// With each further class of battery, the share that it must add to the blocks. Each costs two poles.
const CLASS_WORTHS: [f64; MOST_BATTERY_CLASSES - 1] = [0.02, 0.015];
const MOST_BATTERY_CLASSES: usize = 3;
const MOST_CHARGER_CLASSES: usize = 2;
/// A class of chargers must be able to shift this share of what all stores can.
const CHARGERS_WORTH: f64 = 0.04;
/// A battery's part in a class is at least this share of it.
const LEAST_PART: f64 = 0.03;

/// New classes call for a new proof of the day, so they must be able to shift this share more than the old.
const NEW_CLASSES_WORTH: f64 = 0.05;

/// An area's classes: the batteries', longest first, and then the chargers'.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fleet {
    pub patterns: Patterns,
    /// The share of each pattern that full power gains in a period.
    pub paces: PerClass,
    pub batteries: Range<usize>,
    /// For each store, the share of its power that the network usually carries.
    pub usual: Vec<f64>,
    /// For the first periods, the outputs by which the last run levelled the stores.
    pub begun: Vec<Vec<f64>>,
    /// Whether the poles, and not the baseline, see to the batteries' end charge.
    pub owes: bool,
}

/// One store's energy from limit to limit, and what it gains in a period at full power.
#[derive(Clone, Copy)]
struct Size {
    store: usize,
    energy: f64,
    power: f64,
}

impl Size {
    fn periods(&self) -> f64 {
        self.energy / self.power
    }

    /// Its energy in classes of these durations, the longest first.
    fn split(&self, durations: &[f64]) -> [f64; MOST_BATTERY_CLASSES] {
        let (own, mut powers) = (self.periods(), [0.0; MOST_BATTERY_CLASSES]);
        match durations.iter().position(|duration| *duration <= own) {
            Some(0) => powers[0] = 1.0,
            None => powers[durations.len() - 1] = 1.0,
            Some(short) => {
                let part = (own - durations[short]) / (durations[short - 1] - durations[short]);
                let is_slight = !(LEAST_PART..1.0 - LEAST_PART).contains(&part);
                powers[short - 1] = if is_slight { part.round() } else { part };
                powers[short] = 1.0 - powers[short - 1];
            }
        }
        let energies = from_fn(|class| durations.get(class).map_or(0.0, |it| it * powers[class]));
        let fits = (own / energies.iter().sum::<f64>()).min(1.0);
        energies.map(|energy: f64| fits * energy * self.power)
    }
}

impl Fleet {
    pub fn new(day: &Day, usual: Vec<f64>) -> Self {
        let (mut batteries, mut chargers) = (Vec::new(), BTreeMap::<_, Vec<Size>>::new());
        for (index, store) in day.stores.iter().enumerate() {
            let device = &day.devices[store.device];
            match (size(day, index, store, usual[index]), device.kind) {
                (None, _) => {}
                (Some(size), Kind::Battery) => batteries.push(size),
                (Some(size), _) => chargers.entry(device.profiles()).or_default().push(size),
            }
        }
        let mut classes: Vec<(Vec<f32>, f64)> = Vec::new();
        let mut add = |sizes: &[Size], durations: &[f64], part: usize| {
            let mut pattern = vec![0.0; day.stores.len()];
            for size in sizes {
                pattern[size.store] = shorten(size.split(durations)[part]);
            }
            if pattern.iter().any(|energy| *energy > 0.0) {
                classes.push((pattern, durations[part]));
            }
            classes.len()
        };
        // A charger's plan lies midway between its limits.
        let shift = |sizes: &Vec<Size>| sizes.iter().map(|it| it.energy).sum::<f64>() / 2.0;
        let total = 2.0 * shift(&batteries) + chargers.values().map(shift).sum::<f64>();
        let mut chargers: Vec<Vec<Size>> = chargers.into_values().collect();
        chargers.retain(|sizes| shift(sizes) >= CHARGERS_WORTH * total);
        chargers.sort_by(|a, b| shift(b).total_cmp(&shift(a)));
        chargers.truncate(MOST_CHARGER_CLASSES);
        let (durations, mut count) = (
            durations(&samples(&mut batteries), MOST_CLASSES - chargers.len()),
            0,
        );
        for class in 0..durations.len() {
            count = add(&batteries, &durations, class);
        }
        for sizes in &mut chargers {
            let usual = samples(sizes)[SAMPLES / 2];
            add(sizes, &[usual], 0);
        }
        Self {
            paces: std::array::from_fn(|class| classes.get(class).map_or(0.0, |it| it.1.recip())),
            patterns: classes.into_iter().map(|it| it.0).collect(),
            batteries: 0..count,
            usual,
            begun: Vec::new(),
            owes: false,
        }
    }

    /// Whether `fresh` classes would gain too little on this day to be worth a new proof of it.
    pub fn is_as_good_as(&self, fresh: &Self, day: &Day) -> bool {
        let narrowest = Vec::from_iter(day.stores.iter().map(|it| spans(it)[0]));
        // A class goes only as far as the store whose limits close in most.
        let worth = |pattern: &Vec<f32>| {
            let members = pattern.iter().zip(&narrowest).filter(|it| *it.0 > 0.0);
            let (size, share) = members.fold((0.0, 1.0_f64), |(size, share), (&own, span)| {
                (size + f64::from(own), share.min(span / f64::from(own)))
            });
            size * share
        };
        let [old, new] = [self, fresh].map(|it| it.patterns.iter().map(worth).sum::<f64>());
        new - old <= NEW_CLASSES_WORTH * new
    }

    pub fn chargers(&self) -> Range<usize> {
        self.batteries.end..self.patterns.len()
    }

    /// A store's energy in all classes.
    pub fn energy(&self, store: usize) -> f64 {
        self.patterns.iter().map(|it| f64::from(it[store])).sum()
    }
}

/// The least and the most by which its limits are apart.
fn spans(store: &Store) -> [f64; 2] {
    let spans = store.energy_max.iter().zip(&store.energy_min);
    let spans = spans.map(|(most, least)| most - least);
    spans.fold([f64::MAX, 0.0], |it, span| {
        [it[0].min(span), it[1].max(span)]
    })
}

/// `None` for a store that is better left out of every class.
fn size(day: &Day, index: usize, store: &Store, usual: f64) -> Option<Size> {
    let [narrowest, energy] = spans(store);
    let power = -store.drain(-day.devices[store.device].most_draw());
    let is_worthwhile =
        narrowest > NARROW * energy && energy < AMPLE_DAYS * day.periods as f64 * power;
    is_worthwhile.then_some(Size {
        store: index,
        energy,
        power: usual * power,
    })
}

/// Durations in periods, from the shortest up, that each stand for the same power.
fn samples(sizes: &mut [Size]) -> Vec<f64> {
    sizes.sort_by(|a, b| a.periods().total_cmp(&b.periods()));
    let step = sizes.iter().map(|it| it.power).sum::<f64>() / SAMPLES as f64;
    let (mut samples, mut passed) = (Vec::new(), 0.0);
    for size in sizes {
        passed += size.power;
        samples.resize((passed / step).round() as usize, size.periods());
    }
    samples
}

/// The classes' durations, longest first, that keep most of what the batteries can give in each block.
fn durations(samples: &[f64], most: usize) -> Vec<f64> {
    let wholes = BLOCKS.map(|(periods, _)| samples.iter().map(|it| it.min(periods)).sum::<f64>());
    let kept = |durations: Vec<f64>| {
        let mut energies = [0.0; MOST_BATTERY_CLASSES];
        for &energy in samples {
            let own = Size {
                store: 0,
                energy,
                power: 1.0,
            }
            .split(&durations);
            energies = from_fn(|class| energies[class] + own[class]);
        }
        let of_block = |((periods, weight), whole): ((f64, f64), f64)| {
            let given = energies
                .iter()
                .zip(&durations)
                .map(|(energy, own)| energy * (periods / own).min(1.0));
            weight * given.sum::<f64>() / whole
        };
        (
            BLOCKS.into_iter().zip(wholes).map(of_block).sum::<f64>(),
            durations,
        )
    };
    let mut distinct = samples.to_vec();
    distinct.dedup();
    let mut choices: Vec<Vec<f64>> = vec![Vec::new()];
    let mut best = (0.0, Vec::new());
    for worth in [0.0].into_iter().chain(CLASS_WORTHS).take(most) {
        let extended = |chosen: &Vec<f64>| {
            let shorter = distinct
                .iter()
                .filter(|&it| chosen.last().is_none_or(|last| it < last));
            shorter
                .map(|&it| [&chosen[..], &[it]].concat())
                .collect::<Vec<_>>()
        };
        choices = choices.iter().flat_map(extended).collect();
        match choices
            .iter()
            .cloned()
            .map(kept)
            .max_by(|a, b| a.0.total_cmp(&b.0))
        {
            Some(better) if better.0 > (1.0 + worth) * best.0 => best = better,
            _ => break,
        }
    }
    best.1
}
