//! The power that each store could have in a period, whatever it lawfully did before.

use grid::{Day, Store};

/// For this many periods a store's power follows from its present charge. After them it is taken to
/// hold any lawful energy, so that a new reading leaves the later periods' bounds as they were.
const CHARGED_PERIODS: usize = 3;
/// Ranges are rounded outwards to this many bits, which are the same in every window.
const KEPT_BITS: u32 = 8;

/// The bounds hold for any charge within this share of a store's range of the one that was read, so
/// that a meter's noise doesn't void them.
pub const CHARGE_NOISE: f64 = 0.002;

/// That much of one store's energy.
pub fn noise_of(store: &Store) -> f64 {
    CHARGE_NOISE * (store.energy_max[0] - store.energy_min[0])
}

/// What a coarse summary leaves each store, which is the step of a gauge that gives whole percents. It stands in a
/// storm, when another may come too late.
pub fn coarse_room_of(store: &Store) -> f64 {
    0.01 * (store.energy_max[0] - store.energy_min[0])
}

/// A store whose energy leaves it less than its power.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Curbed {
    pub device: usize,
    /// Its least and most P.
    pub powers: [f32; 2],
}

/// For each period, the stores that are curbed in it, for any charge within the share `noise` of the one that was read.
pub fn curbed(day: &Day, noise: f64) -> Vec<Vec<Curbed>> {
    let (day, mut periods) = (day.uncut(), vec![Vec::new(); day.periods]);
    for store in &day.stores {
        let device = &day.devices[store.device];
        let own = [device.p_min, device.p_max];
        for (curbed, [least, most]) in periods.iter_mut().zip(powers(store, own, noise)) {
            if least > own[0] || most < own[1] {
                curbed.push(Curbed {
                    device: store.device,
                    powers: [-raised(-least.max(own[0])), raised(most.min(own[1]))],
                });
            }
        }
    }
    periods
}

/// Whether the bounds of a `proved` day are true of the same day with the charges that it has `now`.
pub fn bounds_cover(proved: &Day, now: &Day) -> bool {
    let (proved, now) = (proved.uncut(), now.uncut());
    proved.stores.iter().zip(&now.stores).all(|(then, now)| {
        let device = &proved.devices[then.device];
        let own @ [least, most] = [device.p_min, device.p_max];
        let mut ranges = powers(then, own, CHARGE_NOISE).zip(powers(now, own, 0.0));
        ranges.all(|(then, now)| now[0].max(least) >= then[0] && now[1].min(most) <= then[1])
    })
}

/// Each period's least and most P that lead from some energy that it could hold to a lawful one.
fn powers(store: &Store, [least, most]: [f64; 2], noise: f64) -> impl Iterator<Item = [f64; 2]> {
    let limits = store.energy_min.iter().zip(&store.energy_max).enumerate();
    let noise = noise * (store.energy_max[0] - store.energy_min[0]);
    let mut held = [store.energy - noise, store.energy + noise];
    limits.map(move |(period, (&lowest, &highest))| {
        let [emptiest, fullest] = held;
        held = [lowest, highest];
        if period + 1 < CHARGED_PERIODS {
            held[0] = lowest.max(emptiest - store.drain(most));
            held[1] = highest.min(fullest - store.drain(least));
        }
        [emptiest - highest, fullest - lowest].map(|drained| store.output_for(drained))
    })
}

/// A short number above the value, and clear of its rounding.
fn raised(value: f64) -> f32 {
    let step = (value.abs().max(1e-9).log2().floor() - f64::from(KEPT_BITS)).exp2();
    ((value / step + 1e-3).ceil() * step) as f32
}
