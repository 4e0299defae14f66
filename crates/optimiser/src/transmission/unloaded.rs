//! The voltages at which a grid with no load would carry least.
//!
//! A solve starts there. With every bus at 1 pu and no angle, a transformer that shifts the phase
//! would carry many times its rating, and Newton's method can't find its way back from that.

use std::f64::consts::TAU;

use grid::Complex;
use grid::matpower::Bus;

use super::Branch;
use crate::lanes::*;
use crate::sparse::{Matrix, Pattern};

/// What holds a bus to its first guess, as an admittance in MVA: in size, and in angle.
const ANCHORS: [f64; 2] = [10.0, 1e-3];

/// The logarithm of each bus's voltage, spare ones too, by least squares over the branches.
pub fn log_voltages(buses: &[Bus], branches: &[Branch], pattern: &Pattern) -> Vec<Complex> {
    let mut guesses = tree_angles(pattern.size(), branches);
    for (guess, bus) in guesses.iter_mut().zip(buses) {
        guess.re = 1.0_f64.clamp(bus.v_min, bus.v_max).ln();
    }
    // The first lane is for sizes, and the second for angles.
    let mut matrix = Matrix::<F64s>::zero(pattern);
    matrix.entries[..pattern.size()].fill(by_lane(|lane| ANCHORS[lane.min(1)]));
    let mut changes = vec![F64s::ZERO; pattern.size()];
    for branch in branches.iter().filter(|it| !it.is_loop()) {
        let ([a, b], weight) = (branch.buses, branch.stiffness());
        let error = guesses[a] - guesses[b] - branch.log_tap;
        let turns = (error.im / TAU).round();
        for (lane, error) in [error.re, error.im - turns * TAU].into_iter().enumerate() {
            matrix.entries[pattern.position(a, b)].0[lane] -= weight;
            for (bus, sign) in [(a, -1.0), (b, 1.0)] {
                matrix.entries[bus].0[lane] += weight;
                changes[bus].0[lane] += sign * weight * error;
            }
        }
    }
    dispatch!(simd => {
        matrix.factor(simd, pattern);
        matrix.solve(simd, pattern, &mut changes);
    });
    let changed = |(guess, change): (Complex, F64s)| guess + Complex::new(change.0[0], change.0[1]);
    guesses.into_iter().zip(changes).map(changed).collect()
}

/// Angles that follow the shifts along a spanning tree of each island.
fn tree_angles(size: usize, branches: &[Branch]) -> Vec<Complex> {
    let mut neighbours = vec![Vec::new(); size];
    for branch in branches {
        let [a, b] = branch.buses;
        neighbours[a].push((b, -branch.log_tap.im));
        neighbours[b].push((a, branch.log_tap.im));
    }
    let mut angles = vec![None; size];
    for root in (0..size).rev() {
        let mut waiting = std::collections::VecDeque::from([(root, 0.0)]);
        while let Some((bus, angle)) = waiting.pop_front() {
            if angles[bus].is_none() {
                angles[bus] = Some(Complex::new(0.0, angle));
                waiting.extend(neighbours[bus].iter().map(|&(far, by)| (far, angle + by)));
            }
        }
    }
    angles.into_iter().flatten().collect()
}
