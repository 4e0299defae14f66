//! A line, a bus and a branch end, in `f32` and rounded outwards.

use certificate::exact::TINY;
use certificate::physics::sweep::UNIT;
use num_complex::Complex32;

/// More than the relative error of any one term in `f32`, before it is added to others.
pub const ROUNDING: f64 = 32.0 * UNIT;

/// The lines of a loop: with 1 where it runs from child to parent, else -1.
pub type Path = Vec<(usize, f32)>;

/// The branches between two buses, taken together.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub parent: usize,
    pub child: usize,
    /// Where its values are kept: under its child, or for a chord after all the buses.
    pub slot: usize,
    pub impedance: Complex32,
    /// The current that reaches the parent, over I. It is close to 1.
    pub ratio: Complex32,
    /// At least `|z|`, and at least `|ratio - 1|`.
    pub length: f32,
    pub skew: f32,
    /// Its child's greatest voltage, and that plus its parent's.
    pub voltages: [f32; 2],
    /// The most `|I|` that the limits allow. It is finite.
    pub rating: f32,
    /// The relative error of its terms, once they are added to those of its buses.
    pub rounding: f32,
    /// Whether a regulator holds its child, whose w then has nothing to do with its parent's.
    pub is_held: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Bus {
    /// The least and greatest voltage, and their squares, all rounded outwards.
    pub voltages: [f32; 2],
    pub squares: [f32; 2],
    /// One over the least of each.
    pub per_least: [f32; 2],
    /// The most power that the error of the scaling, or a regulator, may take here.
    pub leak: f32,
    /// The relative error of a term, once it is added to the others of this bus.
    pub rounding: f32,
    /// The squared voltage before scaling, over w.
    pub scale: f32,
    pub is_held: bool,
}

/// A branch end's limit: `power · S + current l + voltage w_child <= bound`. The left side is the
/// square of its loading, and the bound allows for its rounding.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub line: usize,
    pub power: Complex32,
    pub current: f32,
    pub voltage: f32,
    pub bound: f32,
}

/// One instruction, where `min` takes three.
#[inline(always)]
pub fn least(one: f32, other: f32) -> f32 {
    if one < other { one } else { other }
}

/// An `f32` above the value, even if that has a rounding error of its own. Unlike `next_up`, it
/// doesn't branch.
#[inline(always)]
pub fn up(value: f64) -> f32 {
    (value + value.abs() * f64::from(f32::EPSILON) + f64::from(TINY)) as f32
}

#[test]
fn a_bound_of_zero_has_a_normal_square() {
    for bound in [up(0.0), certificate::exact::rounded_up(0.0)] {
        assert!(bound > 0.0 && (bound * bound).is_normal());
    }
}
