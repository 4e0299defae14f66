//! How far the misses may move each voltage of the intact grid.
//!
//! Each bus's worst miss follows from its shares. What they leave out is the grid's curvature and the generators' limits
//! on P and Q, which show in AC power flows at the four corners where every area errs the same way.

use grid::Complex;
use grid::lanes::F32s;

use super::Stated;
use super::stated::Site;
use crate::lanes::*;
use crate::outage::{Limited, Outage, Point, Sweep, TRIALS};

/// The part of a bus's worst miss that no corner shows counts for this multiple of its first order.
const CURVATURE: f64 = 1.15;
/// A corner that leaves no power flow is tried at these shares of itself, and its changes are scaled up.
const SHARES: [f64; 3] = [1.0, 0.5, 0.125];
/// Stands in for a change that no number bounds.
const MOST_PU: f64 = 1.0;

const WAYS: [Complex; 4] = [
    Complex::new(1.0, 1.0),
    Complex::new(1.0, -1.0),
    Complex::new(-1.0, 1.0),
    Complex::new(-1.0, -1.0),
];

/// Sets each live bus's fall and rise, in per unit.
pub fn add_island(point: &Point, stated: &Stated, needs: &mut [[f64; 2]]) {
    let linear = first_order(point, &stated.sites);
    let falls = at_corners(point, stated);
    for (bus, need) in needs.iter_mut().enumerate() {
        if point.topology.is_live[bus] {
            let ([middle, spread], at_corners) = linear[bus];
            *need = [1.0, -1.0].map(|sign| {
                let most =
                    |it: [f64; 4]| it.into_iter().fold(0.0, |most, it| (sign * it).max(most));
                let shown = most(at_corners);
                let beyond = (spread + sign * middle - shown).max(0.0);
                let found = falls.each_ref().map(|it| it.as_ref().map(|it| it[bus]));
                let found =
                    std::array::from_fn(|way| found[way].unwrap_or(CURVATURE * at_corners[way]));
                ((most(found) + CURVATURE * beyond) * point.voltages[bus].norm()).min(MOST_PU)
            });
        }
    }
}

/// By bus, as shares of its voltage: the middle of its fall and the most either side of that, and its fall at each corner.
fn first_order(point: &Point, sites: &[Site]) -> Vec<([f64; 2], [f64; 4])> {
    let mut sweep = Sweep::new(point);
    let mut sums = vec![[F32s::ZERO; 4]; point.voltages.len()];
    for sites in sites.chunks(TRIALS) {
        let lanes = |value: fn(&Site) -> f64| {
            F32s(std::array::from_fn(|lane| {
                sites.get(lane).map_or(0.0, value) as f32
            }))
        };
        let middle = [lanes(|it| it.middle.re), lanes(|it| it.middle.im)];
        let half = [lanes(|it| it.half.re), lanes(|it| it.half.im)];
        let radius = lanes(|it| it.tolerance + it.loads);
        dispatch!(simd => {
            let radius = radius.load(simd);
            let (half_p, half_q) = (half[0].load(simd), half[1].load(simd));
            let aslant = radius * std::f32::consts::FRAC_1_SQRT_2;
            sweep.voltage_shares(simd, sites.iter().map(|it| it.bus), #[inline(always)] |bus, p, q| {
                let sums = &mut sums[bus];
                sums[0].accumulate(p * middle[0].load(simd) + q * middle[1].load(simd));
                sums[1].accumulate(p.abs() * half_p + q.abs() * half_q + (p * p + q * q).sqrt() * radius);
                sums[2].accumulate(p * (half_p + aslant));
                sums[3].accumulate(q * (half_q + aslant));
            });
        });
    }
    Vec::from_iter(sums.into_iter().map(|sums| {
        // With no generator that responds there are no shares.
        let sums = sums.map(|it| f64::from(it.0.iter().sum::<f32>()));
        let [middle, spread, p, q] = sums.map(|it| if it.is_finite() { it } else { 0.0 });
        (
            [middle, spread],
            WAYS.map(|it| middle + it.re * p + it.im * q),
        )
    }))
}

/// For each corner that has a power flow, the share of its voltage that each bus loses.
fn at_corners(point: &Point, stated: &Stated) -> [Option<Vec<f64>>; 4] {
    let (none, mut falls) = (Outage::default(), [const { None }; 4]);
    let mut limited = Limited::new(point);
    for share in SHARES {
        let open = Vec::from_iter((0..WAYS.len()).filter(|way| falls[*way].is_none()));
        let trials = Vec::from_iter(open.iter().map(|way| {
            let miss = |it: &Site| (it.bus, share * it.furthest(WAYS[*way], 1.0));
            point.with_more(&point.trial_of(&none), stated.sites.iter().map(miss))
        }));
        limited.solve(&trials, &|| true, |sweep, _, ended| {
            for &(lane, at) in ended.iter().filter(|it| sweep.is_solved[it.0]) {
                let buses = 0..point.voltages.len();
                let each = buses.map(|bus| (1.0 - sweep.voltage_share(lane, bus)) / share);
                falls[open[at]] = Some(each.collect());
            }
        });
    }
    falls
}
