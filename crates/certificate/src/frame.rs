//! What each store may do in one period, under each role.

use std::sync::Arc;

use grid::cache::{ahead, prefetch};
use grid::lanes::dispatch;
use grid::{Day, PERIOD_HOURS, Period, Store};
use serde::{Deserialize, Serialize};

use crate::figures::{Gains, MOST_CLASSES, Rates};
use crate::witness::{Role, power_range};

/// For each class, the energy that the poles cycle through each store, per unit.
pub type Patterns = Arc<[Vec<f32>]>;

/// What the stores may do in one period. Each list has one entry a store, per unit.
/// Copies share their lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// Its output when no energy is used.
    pub baseline: Arc<[f64]>,
    /// The energy that a whole share may take out of it.
    pub up: Arc<[f32]>,
    /// The energy that a whole share may put into it.
    pub down: Arc<[f32]>,
    /// They are the same in every period, so the evidence stores them once.
    #[serde(skip)]
    pub patterns: Patterns,
    /// The energy that any share may move either way beyond its allowance, so that even a centre's
    /// stores can follow the voltage. It is the same in every period too, and usually empty.
    #[serde(skip)]
    pub play: Arc<[f32]>,
}

impl Frame {
    /// What a whole share may take from each store's stock on side 0, and from its room on side 1.
    pub fn allowances(&self, side: usize) -> &[f32] {
        [&self.up, &self.down][side]
    }

    /// Frames mostly share theirs, and then this is quick.
    pub fn has_patterns(&self, patterns: &Patterns) -> bool {
        Arc::ptr_eq(&self.patterns, patterns) || self.patterns == *patterns
    }

    /// Whether it has a baseline, allowances and patterns for so many stores.
    pub(crate) fn is_for(&self, stores: usize) -> bool {
        let is_whole = |list: &[f32]| {
            list.len() == stores && list.iter().all(|energy| (0.0..f32::MAX).contains(energy))
        };
        (self.baseline.len() == stores && is_whole(&self.up) && is_whole(&self.down))
            && (self.play.is_empty() || is_whole(&self.play))
            && self.patterns.len() <= MOST_CLASSES
            && self.patterns.iter().all(|pattern| is_whole(pattern))
    }

    /// The energy that each store is to gain at a pole.
    #[inline(always)]
    fn cycled(&self, rates: Rates) -> Vec<f64> {
        let mut energies = vec![0.0; self.baseline.len()];
        for (pattern, rate) in self.patterns.iter().zip(rates).filter(|it| it.1 != 0.0) {
            for (energy, &own) in energies.iter_mut().zip(pattern) {
                *energy += f64::from(rate) * f64::from(own);
            }
        }
        energies
    }

    pub fn leeway(&self, day: &Day, period: &Period) -> Leeway<'_> {
        let own = |store: &Store| power_range(day, period, store.device);
        let slopes = |store: &Store| {
            [store.efficiency, store.efficiency.recip()].map(|it| PERIOD_HOURS * it)
        };
        for list in [&self.up[..], &self.down]
            .into_iter()
            .chain(self.patterns.iter().map(|it| &it[..]))
        {
            prefetch(list);
        }
        prefetch(&self.baseline);
        Leeway {
            frame: self,
            slopes: day.stores.iter().map(ahead).map(slopes).collect(),
            own: day.stores.iter().map(own).collect(),
        }
    }

    /// Every store's range of power under a role.
    pub fn powers(&self, day: &Day, period: &Period, role: Role) -> Vec<[f64; 2]> {
        self.leeway(day, period).powers(role)
    }
}

/// Those of [`Store::drain`], while it charges and while it gives.
type Slopes = [f64; 2];

/// A frame, with the stores' efficiencies and their own ranges of power in its period.
pub struct Leeway<'a> {
    frame: &'a Frame,
    slopes: Vec<Slopes>,
    own: Vec<[f64; 2]>,
}

impl Leeway<'_> {
    /// Whether its frame has a lawful baseline and allowances for each of the day's stores.
    pub(crate) fn is_lawful(&self) -> bool {
        let is_within =
            |(&[low, high], baseline): (&[f64; 2], &f64)| (low..=high).contains(baseline);
        self.frame.is_for(self.own.len())
            && self.own.iter().zip(&*self.frame.baseline).all(is_within)
    }

    /// Every store's range of power under a role, within its own range.
    pub fn powers(&self, role: Role) -> Vec<[f64; 2]> {
        let Frame {
            baseline,
            up,
            down,
            play,
            ..
        } = self.frame;
        let mut powers = self.own.clone();
        let stores = (powers.iter_mut()).zip(baseline.iter().zip(&self.slopes));
        let times = |share: f32, energy: f32| f64::from(share) * f64::from(energy);
        let within = |[low, high]: [f64; 2], power: f64| power.max(low).min(high);
        dispatch!(_simd => match role {
            Role::Share(share) => {
                for (index, ((own, (&baseline, &slopes)), (&up, &down))) in stores.zip(up.iter().zip(&**down)).enumerate() {
                    let play = play.get(index).map_or(0.0, |&it| f64::from(it));
                    let low = baseline - (times(share, down) + play) / slope(slopes, baseline);
                    let high = after(slopes, baseline, times(share, up) + play);
                    *own = [within(*own, low), within(*own, high)];
                }
            }
            Role::Pole(rates) => {
                for ((own, (&baseline, &slopes)), gain) in stores.zip(self.frame.cycled(rates)) {
                    *own = [within(*own, after(slopes, baseline, -gain)); 2];
                }
            }
        });
        powers
    }

    /// How many times a pole's rates every store could follow: from its baseline, and from standing idle.
    pub fn paces(&self, rates: Rates) -> [f64; 2] {
        // Several minima at once, since one would be a chain that can't vectorise.
        let mut least = [[f64::INFINITY; 8]; 2];
        dispatch!(_simd => {
            let mut first = self.frame.cycled(rates);
            let mut second = first.clone();
            let stores = self.own.iter().zip(&self.slopes).zip(&*self.frame.baseline);
            for ((first, second), ((&[low, high], &slopes), &baseline)) in first.iter_mut().zip(&mut second).zip(stores) {
                let (gain, drain) = (*first, |output: f64| slope(slopes, output) * output);
                let limit = drain(if gain < 0.0 { high } else { low });
                let pace = |energy: f64| if gain == 0.0 { f64::INFINITY } else { energy / gain };
                (*first, *second) = (pace(drain(baseline) - limit), pace(-limit));
            }
            for (least, paces) in least.iter_mut().zip([first, second]) {
                for paces in paces.chunks(least.len()) {
                    for (least, &pace) in least.iter_mut().zip(paces) {
                        *least = if pace < *least { pace } else { *least };
                    }
                }
            }
        });
        least.map(|it| it.into_iter().fold(f64::INFINITY, f64::min))
    }

    /// What a pole adds to every store's stock and room, under any blending.
    ///
    /// A store that gains some multiple of what the rates ask counts as gaining that multiple in each class.
    pub(crate) fn gains(&self, rates: Rates) -> Gains {
        let Frame {
            baseline, patterns, ..
        } = self.frame;
        let powers = self.powers(Role::Pole(rates));
        let (asked, count) = (self.frame.cycled(rates), powers.len());
        let (mut multiples, mut gains) = ([vec![0.0; count], vec![0.0; count]], Gains::default());
        dispatch!(_simd => {
            let (baseline, asked, slopes) = (&baseline[..count], &asked[..count], &self.slopes[..count]);
            let [of_stock, of_room] = multiples.each_mut().map(|it| &mut it[..count]);
            for (index, &[power, _]) in powers.iter().enumerate() {
                let (baseline, asked) = (baseline[index], asked[index]);
                let (at_baseline, at_pole) = (slope(slopes[index], baseline), slope(slopes[index], power));
                let (stock, room) = (at_baseline * baseline - at_pole * power, at_baseline * (power - baseline));
                of_stock[index] = if asked == 0.0 { 1.0 } else { stock / asked };
                of_room[index] = if asked == 0.0 { -1.0 } else { room / asked };
            }
            for (class, pattern) in patterns.iter().enumerate().filter(|it| rates[it.0] != 0.0) {
                for (gains, multiples) in gains.iter_mut().zip(&multiples) {
                    gains[class] = least_gain(rates[class].into(), multiples, pattern);
                }
            }
        });
        gains
    }
}

/// The least of a rate times a multiple, over the stores that have a share in a pattern.
#[inline(always)]
fn least_gain(rate: f64, multiples: &[f64], pattern: &[f32]) -> f64 {
    // Several minima at once, since one would be a chain that can't vectorise.
    let mut least = [f64::MAX; 8];
    for (multiples, pattern) in multiples
        .chunks(least.len())
        .zip(pattern.chunks(least.len()))
    {
        for ((least, multiple), &share) in least.iter_mut().zip(multiples).zip(pattern) {
            let gain = if share > 0.0 {
                rate * multiple
            } else {
                f64::MAX
            };
            *least = if gain < *least { gain } else { *least };
        }
    }
    least.into_iter().fold(f64::MAX, f64::min)
}

/// The output that drains a store by `drained` more than its baseline does.
#[inline(always)]
fn after(slopes: Slopes, baseline: f64, drained: f64) -> f64 {
    let energy = slope(slopes, baseline) * baseline + drained;
    match drained {
        0.0 => baseline,
        _ => energy / slope(slopes, energy),
    }
}

#[inline(always)]
fn slope([charging, giving]: Slopes, output: f64) -> f64 {
    if output > 0.0 { giving } else { charging }
}
