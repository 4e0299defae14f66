//! The power that each store could have in a period, whatever it lawfully did before.

use grid::{Day, Store};

/// For this many periods a store's power follows from its present charge. After them it is taken to
/// hold any lawful energy, so that a new reading leaves the later periods' bounds as they were.
const CHARGED_PERIODS: usize = 3;
/// Ranges are rounded outwards to this many bits, which are the same in every window.
const KEPT_BITS: u32 = 8;

/// A store whose energy leaves it less than its power.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Curbed {
    pub device: usize,
    /// Its least and most P.
    pub powers: [f32; 2],
}

/// For each period, the stores that are curbed in it.
pub fn curbed(day: &Day) -> Vec<Vec<Curbed>> {
    let mut periods = vec![Vec::new(); day.periods];
    for store in &day.stores {
        let device = &day.devices[store.device];
        let own = [device.p_min, device.p_max];
        for (curbed, [least, most]) in periods.iter_mut().zip(powers(store, own)) {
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

/// Each period's least and most P that lead from some energy that it could hold to a lawful one.
fn powers(store: &Store, [least, most]: [f64; 2]) -> impl Iterator<Item = [f64; 2]> {
    let limits = store.energy_min.iter().zip(&store.energy_max).enumerate();
    let mut held = [store.energy; 2];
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
