//! Writes each branch's current limits as linear bounds on one row's F, l and w.

use grid::{Branch, Complex, Network, narrow};
use num_complex::Complex32;

use super::block::{State, ends};
use super::circuit::{Terminal, terminals};
use super::disc::{Disc, abs};
use super::model::FORMULA_ROUNDING;
use super::sweep::UNIT;
use super::tile::{LANES, add_real_part, dot, fused};
use crate::lanes::{F32, F32s, Simd, prelude::*};

/// A current below this share of a limit is taken off the limit, which saves following it.
const NEGLIGIBLE: f64 = 1e-4;

/// A limit on one terminal's current, scaled to about 1.
#[derive(Clone, Copy, Debug)]
pub struct Rating {
    branch: usize,
    pub terminal: Terminal,
    limit: f64,
}

/// The limit `per_loss l + Re(per_flow F) + per_square w <= bound`.
#[derive(Clone, Copy, Debug)]
pub struct Gauge {
    pub branch: usize,
    pub row: usize,
    pub per_loss: f32,
    pub per_flow: Complex32,
    pub per_square: f32,
    pub bound: f32,
}

impl Gauge {
    /// How far each of up to 16 witnesses is beyond its bound, at the worse end of the band. The
    /// gauge's row is one `line` of their states.
    #[inline(always)]
    pub fn excesses<S: Simd>(&self, simd: S, states: &[State; LANES], line: usize) -> F32s {
        let mut gathered = State::default();
        for (lane, state) in states.iter().enumerate() {
            for (values, own) in gathered.iter_mut().zip(state) {
                values.0[lane] = own.0[line % LANES];
            }
        }
        let mut most = F32::splat(simd, f32::MIN);
        for (ratio, square) in ends(simd, &gathered) {
            let own = fused(
                dot(ratio, ratio),
                self.per_loss,
                F32::splat(simd, self.per_square),
            );
            most = most.max(add_real_part(ratio, self.per_flow, own) * square);
        }
        (most - self.bound).into()
    }
}

impl Rating {
    /// With v the voltage at the lower end of a tree's branch, and d its rise along the branch, the
    /// current is `idle v` plus this times d.
    pub fn below(&self, bus: usize) -> Disc {
        match bus == self.terminal.near {
            true => self.terminal.through,
            false => -(self.terminal.through + self.terminal.idle),
        }
    }

    /// The gauge at a row where the squared current is `|scale F + idle w|² / w`.
    pub fn gauge(&self, row: usize, scale: Disc) -> Gauge {
        let idle = self.terminal.idle.centre;
        // No w is above 4, and `per_loss l` is covered with the row's own rounding.
        let rounding = f64::from(FORMULA_ROUNDING) * (1.0 + 4.0 * idle.norm_sqr());
        Gauge {
            branch: self.branch,
            row,
            per_loss: scale.most().powi(2) as f32,
            per_flow: narrow(2.0 * scale.centre * idle.conj()),
            per_square: idle.norm_sqr() as f32,
            bound: (self.limit * self.limit.abs() - rounding) as f32,
        }
    }
}

/// The tests that together keep every branch within its limits, while voltages keep theirs.
pub fn ratings(network: &Network, no_load: &[Complex]) -> Vec<Rating> {
    let mut ratings = Vec::new();
    for (index, branch) in network.branches.iter().enumerate() {
        let ends = terminals(branch, no_load);
        for (mut terminal, limit) in ends.into_iter().zip(end_limits(network, branch)) {
            if limit.is_finite() {
                let scale = Disc::exact(limit.recip().into());
                terminal.through = terminal.through * scale;
                terminal.idle = terminal.idle * scale;
                let mut doubt = terminal.idle.radius + 4.0 * UNIT * terminal.idle.most();
                if terminal.idle.most() < NEGLIGIBLE {
                    doubt = std::mem::take(&mut terminal.idle).most();
                }
                let voltage = network.buses[terminal.near].v_max / abs(no_load[terminal.near]);
                ratings.push(Rating {
                    branch: index,
                    terminal,
                    limit: 1.0 - voltage * doubt,
                });
            }
        }
    }
    ratings
}

/// The two ends' currents differ only by the tap and by what the branch's shunts take. Where that
/// is next to nothing, a limit at the from end alone implies both.
fn end_limits(network: &Network, branch: &Branch) -> [f64; 2] {
    let [from, to] = branch.limits;
    let tap = abs(branch.tap);
    let taken = abs(branch.shunts[0]) * network.buses[branch.from].v_max / tap
        + abs(branch.shunts[1]) * network.buses[branch.to].v_max;
    if taken <= NEGLIGIBLE * to {
        [from.min((to - taken) / tap), f64::INFINITY]
    } else {
        branch.limits
    }
}
