//! The branch flow equations. Each bus has a *row*, with a flow F, a squared voltage w, and the
//! only nonlinear quantity, l = |F|² / w. Everything else is linear:
//!
//! ```text
//! the parent's F gains   F - z* l
//! the bus's w is         the parent's w + 2 Re(z F) + bow l
//! ```
//!
//! For a branch, F is the conjugate of the power that enters it from below, times its twist, l is
//! its squared current, and `bow` is -|z|². A mesh's buses have the rows that `mesh` describes.

use std::ops::Range;

use grid::narrow;
use num_complex::Complex32;

use super::disc::{Disc, abs};
use crate::physics::error::Unproven;
use crate::physics::lanes::{UNIT, rounded_up};

/// The slot whose sum is always zero.
pub const ZERO: u32 = 0;

/// Rows come in lists, each after its parent.
#[derive(Clone, Debug, Default)]
pub struct Row {
    pub bus: u32,
    pub parent: u32,
    /// In the trunk, its place in lists that have the branches' rows first, and the meshes' from the next block on.
    pub place: u32,
    /// The slot in which a sweep up the rows finds its children's sum.
    pub from: u32,
    pub outlet: Outlet,
    pub z: Factor,
    pub bow: f32,
    /// The sum of r over it and the branches above it, as far as the first mesh or regulator.
    pub resistance: f32,
    /// How much it and its parent's sum may round what it passes on, as a share of that.
    pub slack: f32,
    /// The least and the most w.
    pub limits: [f32; 2],
    /// About the direction in which losses below it move its F. Any is sound.
    pub axis: Complex32,
    /// Its places in the model's list of ratings, and a screen for all of them.
    pub ratings: Range<u32>,
    pub screen: [f32; 2],
    /// Its place among the feeds, if it has laterals.
    pub feed: Option<u32>,
    /// If a regulator holds its w, how far that may be from the middle of its band.
    pub play: Option<f32>,
    /// How far a regulator may move its bus's injection.
    pub swing: f32,
    /// Its place among the responders, if it is one.
    pub response: Option<u32>,
}

/// A branch's two linear equations, as a sweep multiplies them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Branch {
    /// What its l adds to what it passes on.
    pub passed: Complex32,
    /// What Re F, Im F and l add to its w.
    pub step: [f32; 3],
}

impl Row {
    #[inline(always)]
    pub fn branch(&self) -> Branch {
        let z = self.z.value;
        Branch {
            passed: -z.conj(),
            step: [2.0 * z.re, -2.0 * z.im, self.bow],
        }
    }
}

/// Slot `onto` becomes what is passed on, plus slot `joins`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlet {
    pub onto: u32,
    pub joins: u32,
}

/// A coefficient within two units of rounding of its exact value, with bounds on its size and on
/// those of its two parts.
#[derive(Clone, Copy, Debug, Default)]
pub struct Factor {
    pub value: Complex32,
    pub parts: [f32; 2],
    pub size: f32,
}

impl Factor {
    pub fn new(exact: Disc) -> Result<Self, Unproven> {
        let size = rounded_up(exact.most());
        let is_sharp = size.is_finite() && exact.radius <= UNIT * abs(exact.centre);
        // So a part's own uncertainty is at most one unit of its bound.
        let bound = |part: f64| rounded_up(part.abs() + exact.radius / UNIT);
        let factor = Self {
            value: narrow(exact.centre),
            parts: [exact.centre.re, exact.centre.im].map(bound),
            size,
        };
        is_sharp.then_some(factor).ok_or(Unproven::IllConditioned)
    }
}

/// Hands out the slots of a sweep's running sums, in the order of that sweep. Reusing them keeps
/// them in the nearest cache.
pub struct Slots {
    /// For each row, where its children's sum is so far.
    held: Vec<u32>,
    free: Vec<u32>,
    pub count: usize,
}

impl Slots {
    pub fn new(rows: usize) -> Self {
        Self {
            held: vec![ZERO; rows],
            free: Vec::new(),
            count: 1,
        }
    }

    /// Where a row's children's sum is. The slot is free afterwards.
    pub fn read(&mut self, row: usize) -> u32 {
        let slot = self.held[row];
        self.free.extend((slot != ZERO).then_some(slot));
        slot
    }

    /// How to add to a row's children's sum.
    pub fn add_to(&mut self, row: usize) -> Outlet {
        let joins = self.held[row];
        if joins == ZERO {
            self.held[row] = self.free.pop().unwrap_or_else(|| {
                self.count += 1;
                self.count as u32 - 1
            });
        }
        let onto = self.held[row];
        Outlet { onto, joins }
    }
}
