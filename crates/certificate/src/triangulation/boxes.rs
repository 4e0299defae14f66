//! What a proof by comparison networks says of the exchange: over each patch, it is within the blend of some boxes.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::Complex;

use super::{Cell, ROUNDING};
use crate::comparison::{Patch, Plan};
use crate::figures::{MOST_POLES, PerPole};

/// A triangulation's proof by comparison networks.
#[derive(Clone, Debug)]
pub struct Compared {
    pub plan: Plan,
    /// Only a fresh proof has any. Without them, no cell clears a facet.
    pub boxes: Arc<Boxes>,
}

impl Compared {
    /// One that has yet to bound the exchange.
    pub fn unbounded(sectors: Vec<Patch>) -> Self {
        Plan {
            sectors,
            ..Plan::default()
        }
        .into()
    }
}

impl From<Plan> for Compared {
    fn from(plan: Plan) -> Self {
        let boxes = Arc::default();
        Self { plan, boxes }
    }
}

/// The boxes follow from the plan.
impl PartialEq for Compared {
    fn eq(&self, other: &Self) -> bool {
        self.plan == other.plan
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Boxes {
    patches: Vec<Enclosed>,
    /// By a cell's corners: each patch that covers a piece of it, with the places there of those pieces' points.
    cells: BTreeMap<[u8; 3], Vec<(usize, Vec<usize>)>>,
}

/// One patch.
#[derive(Clone, Debug, PartialEq)]
pub struct Enclosed {
    /// Each with the `energy_use` that it stands for.
    pub points: Vec<(Reach, f64)>,
    pub poles: Vec<Reach>,
}

/// For each busbar, the least and the greatest corners of some boxes, in MVA. It draws a blend of those, anywhere in the band.
#[derive(Clone, Debug, PartialEq)]
pub struct Reach(Vec<Vec<[Complex; 2]>>);

impl Reach {
    /// A box that reaches so far says nothing.
    pub const FAR: f64 = 1e12;

    pub fn new(busbars: usize) -> Self {
        Self(vec![Vec::new(); busbars])
    }

    pub fn add(&mut self, busbar: usize, [least, most]: [Complex; 2]) {
        let rounding = ROUNDING * (1.0 + least.l1_norm() + most.l1_norm());
        let rounding = Complex::new(rounding, rounding);
        self.0[busbar].push([least - rounding, most + rounding]);
    }

    #[inline]
    fn height(&self, normal: Complex) -> f64 {
        let [p, q] = [normal.re, normal.im].map(|it| usize::from(it < 0.0));
        let least = |boxes: &Vec<[Complex; 2]>| {
            let heights = boxes
                .iter()
                .map(|it| normal.re * it[p].re + normal.im * it[q].im);
            heights.fold(f64::INFINITY, lesser)
        };
        self.0.iter().map(least).sum()
    }
}

impl Boxes {
    /// Each of the patch's `pieces` has the corners of its cell, and the places of its own among the patch's points.
    /// All the pieces of a cell must be added, or none.
    pub fn add(&mut self, patch: Enclosed, pieces: impl Iterator<Item = ([u8; 3], [usize; 3])>) {
        let index = self.patches.len();
        self.patches.push(patch);
        for (cell, points) in pieces {
            let parts = self.cells.entry(cell).or_default();
            if parts.last().is_none_or(|it| it.0 != index) {
                parts.push((index, Vec::new()));
            }
            let (_, own) = parts.last_mut().expect("one was just added");
            own.extend(points);
            own.sort_unstable();
            own.dedup();
        }
    }

    /// The least height over a cell, with no pole in play. It is very low if no patch covers it.
    pub(super) fn height(&self, cell: &Cell, normal: Complex, slope: f64) -> f64 {
        let Some(parts) = self.cells.get(&cell.corners) else {
            return -Reach::FAR;
        };
        let points = parts
            .iter()
            .flat_map(|(patch, own)| own.iter().map(|&it| &self.patches[*patch].points[it]));
        let heights = points.map(|(reach, share)| reach.height(normal) - slope * share);
        heights.fold(f64::INFINITY, lesser)
    }

    /// Each pole's height when it is joined to a cell. It is infinite past the last pole.
    pub(super) fn poles(&self, cell: &Cell, normal: Complex) -> PerPole {
        let mut least = [f64::INFINITY; MOST_POLES];
        for (patch, _) in self.cells.get(&cell.corners).into_iter().flatten() {
            for (least, reach) in least.iter_mut().zip(&self.patches[*patch].poles) {
                *least = lesser(*least, reach.height(normal));
            }
        }
        least
    }
}

/// One instruction, where `min` takes three. No box has a figure that isn't a number.
#[inline(always)]
fn lesser(one: f64, other: f64) -> f64 {
    if one < other { one } else { other }
}
