//! Step 7: each limit as a quadratic in the weights.

use grid::{Complex, Limit};

use super::deviation::{Deviation, Tube};
use super::network::{RatedFlow, Rating, Row};
use super::sets::{Set, most, range};
use super::variance;

/// A limit holds wherever Σ λ_k g_k + Σ λ_j λ_k c_jk isn't positive.
pub struct Quadratic {
    pub limit: Limit,
    pub g: Vec<f64>,
    pub c: Vec<([usize; 2], f64)>,
}

impl Quadratic {
    pub fn at(&self, weights: &[f64]) -> f64 {
        let of_edges = self
            .c
            .iter()
            .map(|&([j, k], c)| weights[j] * weights[k] * c);
        self.g
            .iter()
            .zip(weights)
            .map(|(g, weight)| g * weight)
            .chain(of_edges)
            .sum()
    }
}

impl Tube<'_> {
    /// Takes the deviation of each vertex's term, of each edge's two, and of forecast error.
    pub fn quadratics(
        &self,
        vertices: &[Deviation],
        edges: &[([usize; 2], [Deviation; 2])],
        doubt: &Deviation,
    ) -> Vec<Quadratic> {
        let mut quadratics = Vec::new();
        for (bus, side) in
            (0..self.blends.day.network.buses.len()).flat_map(|bus| [(bus, 0), (bus, 1)])
        {
            let (limit, sign) = (
                self.blends
                    .network
                    .circuit
                    .voltage_limits(self.blends.day, bus)[side]
                    .powi(2),
                [-1.0, 1.0][side],
            );
            let added = |found: &Deviation| sign * found.voltages[bus][side];
            let g = |(ends, found): (&[Vec<Row>; 2], _)| {
                peak(
                    ends.each_ref()
                        .map(|rows| sign * (rows[bus].square - limit)),
                    added(found),
                ) + added(doubt)
            };
            quadratics.push(Quadratic {
                limit: [Limit::LowVoltage(bus), Limit::HighVoltage(bus)][side],
                g: self.blends.witnesses.iter().zip(vertices).map(g).collect(),
                c: edges
                    .iter()
                    .map(|(ends, found)| (*ends, added(&found[0]).max(added(&found[1]))))
                    .collect(),
            });
        }
        for place in 0..self.blends.network.ratings.len() {
            let outcomes = [0.0, 1.0].map(|share| self.outcome(place, doubt, share));
            quadratics
                .extend(outcomes.map(|it| self.current_quadratic(place, vertices, edges, &it)));
        }
        quadratics
    }

    /// What forecast error does to a rating, if the buses below it are this share of the way from their surplus to their shortfall.
    fn outcome(&self, place: usize, doubt: &Deviation, share: f64) -> Deviation {
        let (network, mut own) = (self.blends.network, doubt.clone());
        let (layout, rating) = (&network.layout, &network.ratings[place]);
        let RatedFlow::Branch(alpha) = rating.flow else {
            return own;
        };
        let path = |bus: usize| {
            let buses = std::iter::successors(Some(bus), |&it| Some(layout.parents[it]));
            buses.take_while(|&it| it != 0 && layout.mesh_of[it].is_none())
        };
        let below = (0..layout.parents.len()).filter(|&bus| path(bus).any(|it| it == rating.frame));
        let half = |bus: usize| {
            let (period, twist) = (&self.blends.period, layout.twists[bus].centre);
            let ends = [&period.surplus, &period.shortfall].map(|it| *it.get(bus).unwrap_or(&0.0));
            -twist * ends[0].midpoint(ends[1])
        };
        let half: Complex = below.map(half).sum();
        let (whole, part) = (doubt.rated[place], alpha * half);
        own.rated[place] = Set::disc(
            whole.centre + part * (2.0 * share - 1.0),
            whole.radius - part.norm(),
        );
        let resistance: f64 = path(rating.frame)
            .map(|it| layout.impedances[it].centre.re)
            .sum();
        own.voltages[rating.frame][0] += 4.0 * resistance.max(0.0) * half.norm() * (1.0 - share);
        own
    }

    fn current_quadratic(
        &self,
        place: usize,
        vertices: &[Deviation],
        edges: &[([usize; 2], [Deviation; 2])],
        doubt: &Deviation,
    ) -> Quadratic {
        let (blends, error) = (self.blends, doubt.rated[place]);
        let rating @ &Rating { frame, beta, .. } = &blends.network.ratings[place];
        let ends = |k: usize| {
            blends.witnesses[k]
                .each_ref()
                .map(|rows| (blends.network.rated_flow(rating, rows), rows[frame].square))
        };
        let states = || (0..vertices.len()).flat_map(ends);
        let w = range(states().map(|(_, w)| w));

        let (stray, floor) = match &rating.flow {
            RatedFlow::Branch(alpha) => (
                alpha.norm() * self.gains[frame].stray,
                self.gains[frame].floor,
            ),
            RatedFlow::Meshed(mesh, weights) => {
                let buses = &blends.network.meshes[*mesh].buses;
                let strays = weights
                    .iter()
                    .zip(buses)
                    .map(|(h, &bus)| h.norm() * self.gains[bus].current_stray);
                (strays.sum(), self.gains[buses[0]].floor)
            }
        };
        let ratio =
            |stray: f64| (most(states().map(|(flow, w)| flow.norm() / w)) * w[0] + stray) / floor;
        let own = [
            ratio(error.size()) + ratio(stray + beta.norm() * self.rise.max(w[0])),
            ratio(error.size()).powi(2),
        ];
        let [gamma, eta] = if own[0] < 2.0 / w[0].sqrt() {
            own
        } else {
            [2.0 / w[0].sqrt(), 1.0 / w[0]]
        };
        let added = |found: &Deviation, flow: f64| {
            let [fall, rise] = found.voltages[frame];
            gamma * (flow + beta.norm() * most([-fall, rise].into_iter())) + eta * (-fall).max(0.0)
        };

        let excess =
            |(flow, w): (Complex, f64)| Set::disc(flow, 0.0).plus(error).size().powi(2) / w - 1.0;
        let g = |k: usize| {
            peak(
                ends(k).map(excess),
                added(&vertices[k], vertices[k].rated[place].size()),
            ) + added(doubt, 0.0)
        };
        let c = |(own, found): &([usize; 2], [Deviation; 2])| {
            let at = |end: usize| {
                let [(f, v), (g, w)] = own.map(|it| ends(it)[end]);
                let centres = variance([(f + error.centre, v), (g + error.centre, w)])[0].sqrt();
                let radii = error.radius * (1.0 / v - 1.0 / w).abs() * v.min(w).sqrt();
                added(&found[end], found[end].rated[place].size())
                    - (centres - radii).max(0.0).powi(2)
            };
            (*own, at(0).max(at(1)))
        };
        Quadratic {
            limit: Limit::Current(rating.branch),
            g: (0..vertices.len()).map(g).collect(),
            c: edges.iter().map(c).collect(),
        }
    }
}

/// The most of (1 - t) low + t high + τ middle, across the band.
fn peak([low, high]: [f64; 2], middle: f64) -> f64 {
    let t = if middle > 0.0 {
        (0.5 + (high - low) / (8.0 * middle)).clamp(0.0, 1.0)
    } else {
        0.0
    };
    ((1.0 - t) * low + t * high + 4.0 * t * (1.0 - t) * middle).max(high)
}
