//! The proof again, plainly: scalar `f64`, exact power flows, dense matrices, no laterals and no
//! rounding, in the symbols of `docs/internals/certificate.md`. Read this first.
//!
//! Only tests use it. They require each of the prover's bounds to hold the one here.
//!
//! | steps | where |
//! | --- | --- |
//! | 1 to 3: rows and states | `network` |
//! | 4: terms | [`Blends::source`] |
//! | 5: the tube | `tube` |
//! | 6: deviations | `deviation` |
//! | 7: limits | [`Blends::quadratics`] |
//! | 8: pulls | [`Quadratic::at`] judges the prover's |
//! | 9: the exchange | The first of a [`Deviation`]'s flows |

mod deviation;
mod network;
mod sets;
mod tube;

use grid::testing::newton;
use grid::{Complex, Day, Limit, Period};

pub use deviation::{Deviation, Tube};
pub use network::Network;
use network::{Rating, Row};
pub use sets::Set;
use sets::{Interval, most, range};
pub use tube::Widths;

/// What joins the linear equations, for each bus.
struct Source {
    /// By how much it lowers l, and in a mesh what it adds to F as -q/w.
    variances: Vec<Interval>,
    residuals: Vec<Set>,
    injected: Vec<Set>,
    /// The interface's y_w.
    at_interface: f64,
}

impl Source {
    fn none(buses: usize) -> Self {
        let sets = vec![Set::default(); buses];
        Self {
            variances: vec![[0.0; 2]; buses],
            residuals: sets.clone(),
            injected: sets,
            at_interface: 0.0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Term {
    /// Its weight is λ_k times τ = 4t(1 - t), where t is the share of the way up the band.
    Vertex(usize),
    /// At the low end of the band (0) its weight is λ_j λ_k (1 - t), and at the high end λ_j λ_k t.
    Edge([usize; 2], usize),
    /// Forecast error, of the loads and of the plants. Their weight is 1.
    Loads,
    Shortfall,
}

/// Some witnesses, whose blends are to be proved.
pub struct Blends<'a> {
    day: &'a Day,
    period: &'a Period,
    network: &'a Network,
    /// For each witness, end of the band and bus.
    pub witnesses: Vec<[Vec<Row>; 2]>,
}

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

impl<'a> Blends<'a> {
    /// Takes each witness's outputs at each end of the band. `None` if one has no power flow.
    pub fn new(
        (day, period): (&'a Day, &'a Period),
        network: &'a Network,
        outputs: &[[Vec<Complex>; 2]],
    ) -> Option<Self> {
        let state = |outputs: &[Complex], voltage: f64| {
            let solved = newton(&day.network, &day.injections(period, outputs), voltage)?;
            Some(network.state(&solved.voltages, solved.exchange))
        };
        let ends = |[low, high]: &[Vec<Complex>; 2]| {
            Some([state(low, day.band[0])?, state(high, day.band[1])?])
        };
        let witnesses = outputs.iter().map(ends).collect::<Option<_>>()?;
        Some(Self {
            day,
            period,
            network,
            witnesses,
        })
    }

    /// A bus's row in every state.
    fn rows(&self, bus: usize) -> impl Iterator<Item = Row> {
        self.witnesses.iter().flatten().map(move |rows| rows[bus])
    }

    /// What the loads' error may add to a bus's F, and what the plants' shortfall may.
    fn doubts(&self, bus: usize) -> [Set; 2] {
        let at = |list: &[f64]| list.get(bus).copied().unwrap_or(0.0);
        let twist = self.network.layout.twists[bus].centre;
        [
            Set::disc(Complex::ZERO, at(&self.period.uncertainty)),
            Set::segment(-twist, [0.0, at(&self.period.shortfall)]),
        ]
    }

    /// Step 4.
    fn source(&self, term: Term) -> Source {
        let buses = self.day.network.buses.len();
        let mut source = Source::none(buses);
        for bus in 0..buses {
            let ends = |k: usize| self.witnesses[k].each_ref().map(|rows| rows[bus]);
            let w = range(self.rows(bus).map(|row| row.w));
            let inverse = Set::disc((0.5 / w[0] + 0.5 / w[1]).into(), 0.5 / w[0] - 0.5 / w[1]);
            let over_w = |q: Set| {
                Set::disc(
                    q.centre * inverse.centre,
                    q.size() * inverse.radius + q.radius * inverse.centre.re,
                )
            };
            let s = range((0..self.witnesses.len()).map(|k| ends(k)[1].w / ends(k)[0].w));
            let rho = 0.5 * (s[1] - s[0]) / s[0];
            match term {
                Term::Vertex(k) => {
                    let [low, high] = ends(k);
                    source.variances[bus][1] = 0.25 * (1.0 + rho) / s[0].min(1.0)
                        * high.w
                        * (high.u() - low.u()).norm_sqr();
                    source.residuals[bus] = over_w(Set::disc(0.25 * q(change(low, high)), 0.0));
                    source.at_interface = -0.25 * (self.day.band[1] - self.day.band[0]).powi(2);
                }
                Term::Edge([j, k], end) => {
                    let [least, most] =
                        variance([j, k].map(|it| (ends(it)[end].f, ends(it)[end].w)));
                    source.variances[bus] = [
                        least,
                        most * (1.0 + 0.25 * s[1].max(1.0) * rho * (1.0 + rho)),
                    ];
                    // Across the band, q is the blend of its ends', less up to twice `curved`.
                    let [low, high] = [0, 1].map(|end| change(ends(j)[end], ends(k)[end]));
                    let (middle, curved) = (0.5 * (q(low) + q(high)), q(change(low, high)) / 8.0);
                    let radius = 0.5 * (q(high) - q(low)).norm() + curved.norm();
                    source.residuals[bus] = over_w(Set::disc(middle - curved, radius));
                }
                Term::Loads => source.injected[bus] = self.doubts(bus)[0],
                Term::Shortfall => source.injected[bus] = self.doubts(bus)[1],
            }
        }
        source
    }

    /// Step 7, given the deviation of each vertex's term, of each edge's two, and of forecast error.
    pub fn quadratics(
        &self,
        vertices: &[Deviation],
        edges: &[([usize; 2], [Deviation; 2])],
        doubt: &Deviation,
    ) -> Vec<Quadratic> {
        let mut quadratics = Vec::new();
        for (bus, side) in (0..self.day.network.buses.len()).flat_map(|bus| [(bus, 0), (bus, 1)]) {
            let (limit, sign) = (
                self.network.circuit.voltage_limits(self.day, bus)[side].powi(2),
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
                g: self.witnesses.iter().zip(vertices).map(g).collect(),
                c: edges
                    .iter()
                    .map(|(ends, found)| (*ends, added(&found[0]).max(added(&found[1]))))
                    .collect(),
            });
        }
        let of_rating = |place: usize| self.current_quadratic(place, vertices, edges, doubt);
        quadratics.extend((0..self.network.ratings.len()).map(of_rating));
        quadratics
    }

    fn current_quadratic(
        &self,
        place: usize,
        vertices: &[Deviation],
        edges: &[([usize; 2], [Deviation; 2])],
        doubt: &Deviation,
    ) -> Quadratic {
        let rating @ &Rating { frame, beta, .. } = &self.network.ratings[place];
        let least = range(self.rows(frame).map(|row| row.square))[0];
        let ends = |k: usize| {
            self.witnesses[k]
                .each_ref()
                .map(|rows| (self.network.rated_flow(rating, rows), rows[frame].square))
        };
        let added = |found: &Deviation, flow: f64| {
            let [fall, rise] = found.voltages[frame];
            2.0 * (flow + beta.norm() * most([-fall, rise].into_iter())) / least.sqrt()
                + (-fall).max(0.0) / least
        };
        let excess = |(flow, w): (Complex, f64)| {
            let in_error = Set::disc(flow, 0.0).plus(doubt.rated[place]).size();
            flow.norm_sqr() / w - 1.0 + (in_error.powi(2) - flow.norm_sqr()).max(0.0) / least
        };
        let g = |k: usize| {
            peak(
                ends(k).map(excess),
                added(&vertices[k], vertices[k].rated[place].size()),
            ) + added(doubt, 0.0)
        };
        let c = |(own, found): &([usize; 2], [Deviation; 2])| {
            let at = |end: usize| {
                added(&found[end], found[end].rated[place].size())
                    - variance(own.map(|it| ends(it)[end]))[0]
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

/// An edge's term in a row, given the F and w of its two witnesses at one end of the band.
fn variance([(f_j, w_j), (f_k, w_k)]: [(Complex, f64); 2]) -> Interval {
    [w_j.min(w_k), w_j.max(w_k)].map(|w| w * (f_j / w_j - f_k / w_k).norm_sqr())
}

/// The quadratic form of a mesh's bus.
fn q(row: Row) -> Complex {
    row.f.conj() * row.i - row.w * (row.injected - row.i)
}

fn change(from: Row, to: Row) -> Row {
    Row {
        f: to.f - from.f,
        w: to.w - from.w,
        i: to.i - from.i,
        injected: to.injected - from.injected,
        square: 0.0,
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
