//! The numbers in a summary's links: how they are chosen, and the check that makes them safe.

use std::array::from_fn;

use grid::{Day, Kind};

use super::rounding::{in_few_ratios, round_up};
use super::{Classes, Gains, Headroom, Layout, MOST_POLES, PerClass};
use crate::outer::coarse_room_of;
use crate::{Frame, Rejected};

/// How far rounding may take a baseline past an energy limit, in per-unit hours.
const ROUNDING: f64 = 1e-9;
/// The share of a pattern, or of a store's own reserve, that is kept back for a reading's noise.
const NOISE: f64 = 0.002;
/// A baseline that passes a limit by more than this share of a pattern leaves a debt, for the poles to repay.
const LEAST_DEBT: f64 = 1e-6;
/// Grants are multiples of about this share of their class, so that their sums are exact.
const GRANT_STEP: f64 = 1.0 / 65536.0;

/// One side's links in one period. All but `share` are in MWh, for each class.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Entry {
    /// The share of the stores' own reserves that a unit of `energy_use` takes.
    pub share: f64,
    pub grant: PerClass,
    pub usage: PerClass,
    pub gains: [PerClass; MOST_POLES],
}

/// A day's links. They are a claim until [`Self::verify`] has passed them.
#[derive(Clone, Debug)]
pub struct Accounts {
    pub(super) layout: Layout,
    pub(super) entries: Vec<[Entry; 2]>,
}

/// A day's stores under its frames.
struct Stores<'a> {
    day: &'a Day,
    frames: &'a [&'a Frame],
    classes: Classes,
    /// Each class's pattern, in MWh.
    sizes: PerClass,
    headroom: Headroom,
}

impl Accounts {
    /// Grants each class all the headroom that its stores have in step. No pole is booked yet.
    pub fn open(day: &Day, frames: &[&Frame]) -> Result<Self, Rejected> {
        Self::grant(Stores::new(day, frames)?)
    }

    /// The same for a coarse summary, whose allowances leave each store [room](coarse_room_of) for a reading's noise. The links then do too.
    pub(crate) fn open_with_room(day: &Day, frames: &[&Frame]) -> Result<Self, Rejected> {
        let mut stores = Stores::new(day, frames)?;
        let noises = Vec::from_iter(day.stores.iter().map(coarse_room_of));
        for (side, periods) in stores.headroom.0.iter_mut().enumerate() {
            let mut largest = vec![0.0_f64; noises.len()];
            for (headroom, frame) in periods.iter_mut().zip(frames) {
                for (store, own) in headroom.iter_mut().enumerate() {
                    largest[store] = largest[store].max(frame.allowances(side)[store].into());
                    *own = own.min(largest[store]).max(*own - noises[store]);
                }
            }
        }
        Self::grant(stores)
    }

    fn grant(stores: Stores) -> Result<Self, Rejected> {
        let frames = stores.frames;
        let classes = frames[0].patterns.len();
        let mut entries = vec![[Entry::default(); 2]; frames.len()];
        for side in 0..2 {
            let mut granted = PerClass::default();
            let held = stores.classes.fit(&stores.headroom.0[side], 1.0);
            let spent = |frame: &&Frame| {
                Vec::from_iter(frame.allowances(side).iter().map(|&it| -f64::from(it)))
            };
            let spent = stores.classes.fit(frames.iter().map(spent), 0.0);
            let periods = entries.iter_mut().zip(held).zip(spent).enumerate();
            for (period, ((entries, held), spent)) in periods {
                for (class, size) in stores.sizes.into_iter().enumerate().take(classes) {
                    let step = (GRANT_STEP * size).log2().floor().exp2();
                    let owes = held[class] < -LEAST_DEBT
                        || side == 0 && held[class] < NOISE && stores.awaits_end(class, period);
                    let least = if owes { f64::MIN } else { 0.0 };
                    let total = ((held[class] - NOISE).max(least) * size / step).floor() * step;
                    entries[side].grant[class] = total - granted[class];
                    entries[side].usage[class] = round_up(0.0 - spent[class] * size);
                    granted[class] = total;
                }
            }
        }
        let shares = stores.needed_shares(&entries)?;
        for (entry, share) in (entries.as_flattened_mut().iter_mut()).zip(shares.as_flattened()) {
            entry.share = round_up(share / (1.0 - NOISE));
        }
        let layout = Layout { poles: 0, classes };
        Ok(Self { layout, entries })
    }

    /// Books each period's gains at each of its poles.
    pub(crate) fn booking(mut self, day: &Day, frame: &Frame, gains: &[&[Gains]]) -> Self {
        let sizes = sizes(day, &Classes::new(&frame.patterns));
        self.layout.poles = gains[0].len();
        for pole in 0..self.layout.poles {
            for (class, size) in sizes.into_iter().enumerate().take(self.layout.classes) {
                let cost = |gains: &&[Gains]| gains[pole].map(|side| 0.0 - size * side[class]);
                let costs = in_few_ratios(&gains.iter().map(cost).collect::<Vec<_>>());
                let entries = self.entries.as_flattened_mut().iter_mut();
                for (entry, cost) in entries.zip(costs.as_flattened()) {
                    entry.gains[pole][class] = 0.0 - cost;
                }
            }
        }
        self
    }

    /// Checks that the links keep every store within its limits, given each period's `gains`.
    pub(crate) fn verify(
        &self,
        day: &Day,
        frames: &[&Frame],
        gains: &[&[Gains]],
    ) -> Result<(), Rejected> {
        let sizes = self.keep_stores(day, frames)?;
        let is_earned = |(entries, gains): (&[Entry; 2], &&[Gains])| {
            let is_within = |pole: usize, side: usize| {
                let booked = entries[side].gains[pole];
                (0..booked.len()).all(|it| booked[it] <= sizes[it] * gains[pole][side][it])
            };
            gains.len() == self.layout.poles
                && (0..gains.len()).all(|pole| is_within(pole, 0) && is_within(pole, 1))
        };
        let are_earned = self.entries.iter().zip(gains).all(is_earned);
        are_earned.then_some(()).ok_or_else(wrong_links)
    }

    /// The part of that check that depends on what the stores hold. Returns the classes' sizes.
    pub(super) fn keep_stores(&self, day: &Day, frames: &[&Frame]) -> Result<PerClass, Rejected> {
        let stores = Stores::new(day, frames)?;
        if (self.entries.len(), self.layout.classes) != (frames.len(), frames[0].patterns.len()) {
            return Err(wrong_links());
        }
        let sizes = stores.sizes;
        let needed = stores.needed_shares(&self.entries)?;
        let mut shares = (self.entries.as_flattened().iter()).zip(needed.as_flattened());
        let are_enough = shares.all(|(entry, needed)| entry.share >= *needed);
        are_enough.then_some(sizes).ok_or_else(wrong_links)
    }

    /// Whether some class's grants sum to less than zero at any time.
    pub(super) fn has_debt(&self) -> bool {
        let mut granted = [PerClass::default(); 2];
        self.entries.iter().any(|entries| {
            granted =
                from_fn(|side| from_fn(|class| granted[side][class] + entries[side].grant[class]));
            granted.as_flattened().iter().any(|total| *total < 0.0)
        })
    }

    /// The largest share of the day's energy that a unit of a period's `energy_use` takes.
    pub fn price(&self, period: usize) -> f64 {
        let mut price = self.entries[period][0].share;
        price = price.max(self.entries[period][1].share);
        for class in 0..self.layout.classes {
            let both = |figure: fn(&Entry) -> &PerClass, period: usize| {
                let sides = self.entries[period].iter();
                sides.map(|entry| figure(entry)[class]).sum::<f64>()
            };
            let span = (0..self.entries.len()).scan(0.0, |span, period| {
                *span += both(|entry| &entry.grant, period);
                Some(*span)
            });
            let span = span.fold(f64::MIN_POSITIVE, f64::max);
            price = price.max((both(|entry| &entry.usage, period) / span).min(1.0));
        }
        price
    }
}

fn wrong_links() -> Rejected {
    Rejected::Differs("its links are not those that the stores need".into())
}

pub(super) fn sizes(day: &Day, classes: &Classes) -> PerClass {
    classes.sizes().map(|size| size * day.network.base_mva)
}

impl<'a> Stores<'a> {
    /// The frames must each fit the day.
    fn new(day: &'a Day, frames: &'a [&'a Frame]) -> Result<Self, Rejected> {
        let patterns = &frames[0].patterns;
        let classes = Classes::new(patterns);
        let sizes = sizes(day, &classes);
        if sizes[..patterns.len()].contains(&0.0)
            || frames
                .iter()
                .any(|it| !it.has_patterns(patterns) || it.play != frames[0].play)
        {
            return Err(Rejected::Differs(
                "its periods don't share their classes".into(),
            ));
        }
        let baselines: Vec<&[f64]> = frames.iter().map(|frame| &*frame.baseline).collect();
        Ok(Self {
            day,
            frames,
            classes,
            sizes,
            headroom: Headroom::new(day, &baselines).less(&frames[0].play),
        })
    }

    /// Whether an end charge bounds some battery of a class after a period, and the baseline leaves that to the
    /// poles. They must then find a reading's noise too.
    fn awaits_end(&self, class: usize, period: usize) -> bool {
        let last = self.frames[self.frames.len() - 1];
        let stores = self.day.stores.iter().zip(&*last.baseline);
        (stores.zip(&last.patterns[class])).any(|((store, &output), &energy)| {
            energy > 0.0
                && output == 0.0
                && self.day.devices[store.device].kind == Kind::Battery
                && store.energy_min[period] > store.energy_min[0]
        })
    }

    /// Each store's own reserve is the least headroom that the grants leave it from then on. This is
    /// the largest share of any that an allowance takes, beyond what the classes' usage covers.
    fn needed_shares(mut self, entries: &[[Entry; 2]]) -> Result<Vec<[f64; 2]>, Rejected> {
        let sizes = self.sizes;
        let of_patterns = |mwh: PerClass| -> PerClass {
            from_fn(|it| {
                if sizes[it] > 0.0 {
                    mwh[it] / sizes[it]
                } else {
                    0.0
                }
            })
        };
        for (side, headroom) in self.headroom.0.iter_mut().enumerate() {
            let mut granted = PerClass::default();
            for (entries, headroom) in entries.iter().zip(headroom) {
                granted = from_fn(|class| granted[class] + entries[side].grant[class]);
                self.classes.take(headroom, of_patterns(granted));
            }
        }
        self.headroom.make_lasting();
        let overrun = |store: usize| {
            Rejected::Energy(self.day.devices[self.day.stores[store].device].id.clone())
        };
        let mut shares = vec![[0.0_f64; 2]; entries.len()];
        for (side, reserves) in self.headroom.0.iter().enumerate() {
            if let Some(store) = reserves[0].iter().position(|reserve| *reserve < -ROUNDING) {
                return Err(overrun(store));
            }
            for (period, reserves) in reserves.iter().enumerate() {
                let allowances = self.frames[period].allowances(side);
                let mut beyond: Vec<f64> = allowances.iter().map(|&it| it.into()).collect();
                (self.classes).take(&mut beyond, of_patterns(entries[period][side].usage));
                let share = &mut shares[period][side];
                for (store, (&beyond, &reserve)) in beyond.iter().zip(reserves).enumerate() {
                    if beyond > *share * reserve.max(0.0) {
                        *share = (reserve > 0.0)
                            .then(|| beyond / reserve)
                            .ok_or_else(|| overrun(store))?;
                    }
                }
            }
        }
        Ok(shares)
    }
}
