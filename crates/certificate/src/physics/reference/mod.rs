//! The proof again, plainly: scalar `f64`, exact power flows, dense matrices, no laterals in its sweeps and no
//! rounding, in the symbols of `docs/internals/certificate.md`.
//!
//! Only tests use it. They require each of the prover's bounds to hold the one here.
//!
//! | steps | where |
//! | --- | --- |
//! | 1 to 3: rows and states | `network` |
//! | 4: terms | [`Blends::source`] |
//! | 5: the tube | `tube` |
//! | 6: deviations | `deviation`, `lateral` and `ring` |
//! | 7: limits | `limits` |
//! | 8: pulls | [`Quadratic::at`] judges the prover's |
//! | 9: the exchange | The first of a [`Deviation`]'s flows |

mod deviation;
pub mod lateral;
mod limits;
mod network;
mod ring;
mod sets;
mod strand;
mod tube;

use grid::{Complex, Day, Period};

pub use deviation::{Deviation, Tube};
pub use limits::Quadratic;
pub use network::{Network, Row};
pub use sets::Set;
use sets::{Interval, range};
pub use tube::Widths;

/// What joins the linear equations, for each bus.
struct Source {
    /// By how much it lowers l, and in a mesh what it adds to F as -q/w.
    variances: Vec<Interval>,
    residuals: Vec<Set>,
    injected: Vec<Set>,
    /// The interface's y_w.
    at_interface: f64,
    /// The vertex or edge that it is, if any.
    term: Option<Term>,
}

impl Source {
    fn none(buses: usize) -> Self {
        let sets = vec![Set::default(); buses];
        Self {
            variances: vec![[0.0; 2]; buses],
            residuals: sets.clone(),
            injected: sets,
            at_interface: 0.0,
            term: None,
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

impl<'a> Blends<'a> {
    /// Takes each witness's outputs at each end of the band. `None` if one has no power flow.
    pub fn new(
        (day, period): (&'a Day, &'a Period),
        network: &'a Network,
        outputs: &[[Vec<Complex>; 2]],
    ) -> Option<Self> {
        let state = |outputs: &[Complex], voltage: f64| {
            let (exchange, voltages) = day.solve(period, outputs, voltage)?;
            Some(network.state(&voltages, exchange))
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

    /// What the loads' error may add to a bus's F, and what the weather's may.
    fn doubts(&self, bus: usize) -> [Set; 2] {
        let at = |list: &[f64]| list.get(bus).copied().unwrap_or(0.0);
        let twist = self.network.layout.twists[bus].centre;
        [
            Set::disc(Complex::ZERO, at(&self.period.uncertainty)),
            Set::segment(
                -twist,
                [-at(&self.period.surplus), at(&self.period.shortfall)],
            ),
        ]
    }

    /// Step 4.
    fn source(&self, term: Term) -> Source {
        let buses = self.day.network.buses.len();
        let mut source = Source::none(buses);
        source.term = matches!(term, Term::Vertex(_) | Term::Edge(..)).then_some(term);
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
            let rows = Vec::from_iter((0..self.witnesses.len()).map(ends));
            source.variances[bus] = row_term(term, &rows);
            match term {
                Term::Vertex(k) => {
                    let [low, high] = ends(k);
                    source.residuals[bus] = over_w(Set::disc(0.25 * q(change(low, high)), 0.0));
                    source.at_interface = -0.25 * (self.day.band[1] - self.day.band[0]).powi(2);
                }
                Term::Edge([j, k], _) => {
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
}

/// A term in a row, given that row in each witness at each end of the band.
fn row_term(term: Term, rows: &[[Row; 2]]) -> Interval {
    let s = range(rows.iter().map(|[low, high]| high.w / low.w));
    let rho = 0.5 * (s[1] - s[0]) / s[0];
    match term {
        Term::Vertex(k) => {
            let [low, high] = rows[k];
            [
                0.0,
                0.25 * (1.0 + rho) / s[0].min(1.0) * high.w * (high.u() - low.u()).norm_sqr(),
            ]
        }
        Term::Edge(ends, end) => {
            let [least, most] = variance(ends.map(|it| (rows[it][end].f, rows[it][end].w)));
            [
                least,
                most * (1.0 + 0.25 * s[1].max(1.0) * rho * (1.0 + rho)),
            ]
        }
        Term::Loads | Term::Shortfall => [0.0; 2],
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
