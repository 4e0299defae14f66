//! Encloses the currents in the meshed core, by sending discs through the linear network.

use std::iter::zip;

use certificate::exact::size;
use certificate::physics::disc::{Disc, abs};
use certificate::physics::sweep::{Sweep, UNIT};
use grid::cache::ahead;
use grid::lanes::{C32s, F32, F32s, Simd, dispatch, prelude::*};
use grid::{Complex, narrow, widen};
use num_complex::Complex32;

use super::Ceiling;
use crate::LANES;
use crate::network::{Lines, ROUNDING, up};

/// A table of shares grows with the square of the core, so a larger core makes do with M.
const MOST_TABLED_BUSES: usize = 1000;

/// A smaller share is left out of the table, and allowed for in every line.
const LEAST_SHARE: f32 = 1e-8;

/// For each line of the core, the share that it carries of each bus's current, in blocks of buses.
/// On loops M is several times as large.
pub type Shares = Vec<Vec<(usize, F32s)>>;

/// The table is empty if the core is too large.
#[inline(always)]
pub fn shares<S: Simd>(simd: S, core: &Sweep, buses: usize, lines: usize) -> Shares {
    if buses > MOST_TABLED_BUSES {
        return Vec::new();
    }
    let (mut shares, mut slots) = (vec![Vec::new(); lines], Vec::new());
    for block in 0..buses.div_ceil(LANES) {
        respond_to_block(simd, core, (block, buses), &mut slots);
        for (shares, current) in zip(&mut shares, &slots[core.first_terminal..]) {
            let sizes = size(current.load(simd));
            if !sizes.simd_le(LEAST_SHARE).all_true() {
                shares.push((block, sizes.into()));
            }
        }
    }
    shares
}

/// The response to a unit current at each bus of one block, in its own lane.
#[inline(always)]
pub fn respond_to_block<S: Simd>(
    simd: S,
    sweep: &Sweep,
    (block, buses): (usize, usize),
    slots: &mut Vec<C32s>,
) {
    slots.clear();
    slots.resize(sweep.slots, C32s::ZERO);
    for (lane, slot) in slots[block * LANES..buses]
        .iter_mut()
        .take(LANES)
        .enumerate()
    {
        slot.set_lane(lane, Complex32::ONE);
    }
    sweep.solve(simd, slots);
}

impl Lines {
    /// The ceilings of the core's lines, given a disc for the power that each of its buses injects.
    pub fn core_ceilings(&self, powers: &[Disc]) -> Vec<Ceiling> {
        let [low, high] = self.buses[0].voltages.map(f64::from);
        let interface = Disc {
            centre: low.midpoint(high).into(),
            radius: 0.5 * (high - low),
        };
        let voltages = |injected: &[Disc]| {
            let rises = response(&self.core, injected)
                .into_iter()
                .take(injected.len());
            rises.map(|rise| rise + interface).collect()
        };
        let injected = self.core_currents(powers, voltages);
        let response = response(&self.core, &injected);
        let mut currents = response[self.core.first_terminal..][..self.core_lines].to_vec();
        if !self.shares.is_empty() {
            self.tighten_by_shares(&injected, &mut currents);
        }
        let lines = self.lines.iter().zip(currents);
        lines
            .map(|(line, current)| ceiling(response[line.child] + interface, current, line.rating))
            .collect()
    }

    /// A disc for the current that each bus of the core injects, given what such discs say of the voltages.
    pub fn core_currents(
        &self,
        powers: &[Disc],

        voltages: impl FnOnce(&[Disc]) -> Vec<Disc>,
    ) -> Vec<Disc> {
        let lowest = |bus: usize| f64::from(self.buses[bus].voltages[0]);
        let around_zero = |(bus, power): (usize, &Disc)| Disc {
            centre: Complex::ZERO,
            radius: power.most() / lowest(bus),
        };
        let mut injected: Vec<Disc> = powers.iter().enumerate().map(around_zero).collect();
        // Discs round zero give the voltages, and those give discs round the currents' own middles.
        let rough = voltages(&injected);
        for (bus, ((current, power), voltage)) in zip(zip(&mut injected, powers), rough).enumerate()
        {
            let size = abs(voltage.centre);
            let least = lowest(bus).max(size - voltage.radius);
            let radius = (power.radius + abs(power.centre) * voltage.radius / size) / least;
            if radius < current.radius {
                let centre = (power.centre / voltage.centre).conj();
                *current = Disc { centre, radius };
            }
        }
        injected
    }

    /// The sweep's rounding is in the shares and in the centres, and M bounds both.
    fn tighten_by_shares(&self, injected: &[Disc], currents: &mut [Disc]) {
        let rounding = rounding(&self.core) + 2.0 * UNIT * (injected.len() + LANES) as f64;
        let errors = (self.core).bound_one(injected.iter().map(|disc| up(rounding * disc.most())));
        let mut blocks = vec![F32s::ZERO; injected.len().div_ceil(LANES)];
        for (bus, disc) in injected.iter().enumerate() {
            blocks[bus / LANES].0[bus % LANES] = up(disc.radius);
        }
        let left_out =
            f64::from(2.0 * LEAST_SHARE) * injected.iter().map(|disc| disc.radius).sum::<f64>();
        let errors = &errors[self.core.first_terminal..];
        dispatch!(simd => for ((current, shares), &error) in zip(zip(currents, &self.shares), errors) {
            let mut radii = F32::splat(simd, 0.0);
            for (block, shares) in shares.iter().map(ahead) {
                radii += shares.load(simd) * blocks[*block].load(simd);
            }
            current.radius = current.radius.min(f64::from(radii.reduce_sum() + error) + left_out);
        });
    }
}

/// A disc for each slot of a sweep.
pub fn response(sweep: &Sweep, injected: &[Disc]) -> Vec<Disc> {
    let radii = injected
        .iter()
        .map(|disc| (disc.radius + rounding(sweep) * disc.most()) as f32);
    let centres = injected.iter().map(|disc| narrow(disc.centre));
    let disc = |(centre, radius)| Disc {
        centre: widen(centre),
        radius: f64::from(radius),
    };
    let centres = sweep.solve_one(centres).into_iter();
    centres.zip(sweep.bound_one(radii)).map(disc).collect()
}

/// More than a response's error, as a share of M.
pub fn rounding(sweep: &Sweep) -> f64 {
    3.0 * sweep.rounding + ROUNDING
}

/// The current's disc, with its linear term restated in power. That is exact at the voltage's
/// centre, and `turning` allows for the rest of the voltage's disc.
fn ceiling(voltage: Disc, current: Disc, rating: f32) -> Ceiling {
    let most = current.most().min(rating.into());
    let scale = abs(current.centre) * most / abs(voltage.centre);
    let turning = scale * (voltage.radius + ROUNDING * voltage.most());
    Ceiling {
        centre: narrow((current.centre / voltage.centre).conj()),
        bound: up(current.radius.powi(2) - current.centre.norm_sqr() + 2.0 * turning),
        current: up(most),
    }
}
