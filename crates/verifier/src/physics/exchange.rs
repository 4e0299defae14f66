//! Step 8: the exchange, which is the sum of what the busbars draw. Each has its own t.

use std::collections::BTreeMap;

use grid::Complex;

use super::ByTerm;
use crate::numbers::{Disc, Interval, Region, max, most};
use crate::quadratic::peak;

/// Bounds on n · S, for any normal n and the exchange S of any blend, in MVA. Lists are by busbar, and hold its F.
#[derive(Clone)]
pub struct Exchange {
    pub base_mva: f64,
    /// Of each witness, at each end of the band.
    pub states: BTreeMap<usize, Vec<[Region; 2]>>,
    pub terms: ByTerm<Vec<Region>>,
    /// What each witness's forecast error moves a solution by. It is empty if nothing asks for it.
    pub drifts: Vec<Vec<Region>>,
    /// The most that the regulators' dead bands move S by.
    pub play_mva: f64,
}

impl Exchange {
    /// With no forecast error, n · S is at least Σλ_k `vertex` + Σλ_jλ_k `edge`.
    pub fn vertex(&self, k: usize, normal: Complex) -> Interval {
        let lowest = |(busbar, ends): (usize, &[Region; 2])| {
            let ends = ends.map(|own| self.against(normal, own + self.terms.misfits[busbar]));
            Interval::of(-peak(
                ends,
                self.against(normal, self.terms.vertices[&k][busbar]),
            ))
        };
        self.states[&k].iter().enumerate().map(lowest).sum()
    }

    pub fn edge(&self, edge: [usize; 2], normal: Complex) -> Interval {
        let [low, high] = &self.terms.edges[&edge];
        let sag = |own: &Region| self.against(normal, *own).high;
        low.iter()
            .zip(high)
            .map(|(low, high)| Interval::of(-max(sag(low), sag(high))))
            .sum()
    }

    /// The most that forecast error adds to n · S.
    pub fn drift(&self, normal: Complex) -> f64 {
        let added = |own: &Vec<Region>| {
            own.iter()
                .map(|&it| -self.against(normal, it))
                .sum::<Interval>()
                .high
        };
        most(self.drifts.iter().map(added))
    }

    /// The range of -n · S, where S is the conjugate of -F.
    fn against(&self, normal: Complex, flow: Region) -> Interval {
        flow.along(Disc::of(normal)) * self.base_mva
    }
}
