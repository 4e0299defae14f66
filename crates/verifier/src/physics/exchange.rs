//! Step 8: the exchange, which is the sum of what the busbars draw. Each has its own t.

use std::collections::BTreeMap;

use grid::Complex;

use super::ByTerm;
use crate::numbers::{Disc, Interval, Region, max, most};
use crate::quadratic::peak;
use crate::skeleton::{Edges, Skeleton};

/// What the busbars draw in one part of the band. Lists are by busbar, and hold its F.
#[derive(Clone)]
pub struct Exchange {
    pub base_mva: f64,
    /// Of each witness, at each end of the band.
    pub states: BTreeMap<usize, Vec<[Region; 2]>>,
    pub terms: ByTerm<Vec<Region>>,
    /// What each witness's forecast error moves a solution by. It is empty if nothing asks for it.
    pub drifts: Vec<Vec<Region>>,
    /// The most that the regulators' dead bands move it by.
    pub play_mva: Vec<f64>,
}

/// Bounds on n · S, for any normal n and the exchange S of any blend, in MVA. It has every part of the band.
pub struct Exchanges(pub Vec<Exchange>);

impl Exchanges {
    /// With no forecast error, n · S is at least Σλ_k `vertex` + Σλ_jλ_k `edge`.
    pub fn vertex(&self, k: usize, normal: Complex) -> Interval {
        -self.worst(|it, busbar| {
            let against = |flow| it.against(normal, flow);
            let ends = it.states[&k][busbar].map(|own| against(own + it.terms.misfits[busbar]));
            peak(ends, against(it.terms.vertices[&k][busbar]))
        })
    }

    pub fn edge(&self, edge: [usize; 2], normal: Complex) -> Interval {
        -self.worst(|it, busbar| {
            let sag = |end: usize| it.against(normal, it.terms.edges[&edge][end][busbar]).high;
            max(sag(0), sag(1))
        })
    }

    /// The most that forecast error adds to n · S.
    pub fn drift(&self, normal: Complex) -> f64 {
        most((0..self.0[0].drifts.len()).map(|place| self.drift_at(place, normal)))
    }

    /// The edges at the witness whose drift is furthest beyond some `room`.
    pub fn drifting(&self, normal: Complex, skeleton: &Skeleton, room: f64) -> Edges {
        let each = skeleton
            .vertices
            .keys()
            .take(self.0[0].drifts.len())
            .enumerate();
        let each = each.map(|(place, k)| (self.drift_at(place, normal), k));
        let worst = each
            .filter(|it| it.0 > room)
            .max_by(|a, b| a.0.total_cmp(&b.0));
        let edges = skeleton.edges.keys().copied();
        edges
            .filter(|edge| worst.is_some_and(|it| edge.contains(it.1)))
            .collect()
    }

    fn drift_at(&self, place: usize, normal: Complex) -> f64 {
        self.worst(|it, busbar| -it.against(normal, it.drifts[place][busbar]).low)
            .high
    }

    pub fn play_mva(&self) -> f64 {
        self.worst(|it, busbar| it.play_mva[busbar]).high
    }

    /// The sum of some figure over the busbars, with each in the part of the band where that is greatest.
    fn worst(&self, figure: impl Fn(&Exchange, usize) -> f64) -> Interval {
        let own = |busbar| (self.0.iter().map(|it| figure(it, busbar))).fold(f64::MIN, max);
        (0..self.0[0].play_mva.len())
            .map(own)
            .map(Interval::of)
            .sum()
    }
}

impl Exchange {
    /// The range of -n · S, where S is the conjugate of -F.
    fn against(&self, normal: Complex, flow: Region) -> Interval {
        flow.along(Disc::of(normal)) * self.base_mva
    }
}
