//! The multipliers that lanes carry from one solve to the next.

use grid::cache::ahead;
use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::Limits;
use crate::algebra::{Mask, splat};

/// Where a multiplier belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Site {
    /// The multiplier is negative for the section's floor.
    Voltage(u32),
    Current(u32),
}

/// In order of site, and only where some lane has one.
#[derive(Clone, Default)]
pub struct Multipliers {
    sites: Vec<Site>,
    values: Vec<F32s>,
}

impl Multipliers {
    /// Watches the limits that have multipliers.
    #[inline(always)]
    pub fn recall<S: Simd>(&self, simd: S, limits: &mut Limits) {
        for (site, value) in self.sites.iter().zip(self.values.iter().map(ahead)) {
            match *site {
                Site::Voltage(section) => {
                    let (voltage, signed) =
                        (limits.voltages.watch(section as usize), value.load(simd));
                    voltage.price.multiplier.store(signed.abs());
                    voltage.side.store(splat(simd, 1.0).copysign(signed));
                }
                Site::Current(place) => {
                    limits.currents.watch(place as usize).price.multiplier = *value
                }
            }
        }
    }

    /// Keeps the multipliers that are not zero.
    #[inline(always)]
    pub fn remember<S: Simd>(&mut self, simd: S, limits: &Limits) {
        self.sites.clear();
        self.values.clear();
        for (section, voltage) in limits.voltages.in_order() {
            let signed = voltage.price.multiplier.load(simd) * voltage.side.load(simd);
            self.keep(Site::Voltage(section as u32), signed);
        }
        for (place, current) in limits.currents.in_order() {
            self.keep(
                Site::Current(place as u32),
                current.price.multiplier.load(simd),
            );
        }
    }

    #[inline(always)]
    fn keep<S: Simd>(&mut self, site: Site, value: F32<S>) {
        if value.abs().simd_gt(0.0).any_true() {
            self.sites.push(site);
            self.values.push(value.into());
        }
    }

    #[inline(always)]
    pub fn clear<S: Simd>(&mut self, simd: S, lanes: Mask<S>) {
        for value in &mut self.values {
            value.store(lanes.select(splat(simd, 0.0), value.load(simd)));
        }
    }

    /// One lane's multipliers that are not zero.
    pub fn lane(&self, lane: usize) -> Vec<(Site, f32)> {
        let all = self.sites.iter().zip(&self.values);
        let mut own: Vec<_> = all.map(|(site, value)| (*site, value.0[lane])).collect();
        own.retain(|&(_, value)| value != 0.0);
        own
    }

    /// `own` is in order of site.
    pub fn set_lane(&mut self, lane: usize, own: &[(Site, f32)]) {
        self.values.iter_mut().for_each(|value| value.0[lane] = 0.0);
        let mut place = 0;
        for &(site, value) in own {
            place += self.sites[place..]
                .iter()
                .take_while(|&&other| other < site)
                .count();
            if self.sites.get(place) != Some(&site) {
                self.sites.insert(place, site);
                self.values.insert(place, F32s::ZERO);
            }
            self.values[place].0[lane] = value;
        }
    }
}
