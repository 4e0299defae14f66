//! A *ring* is a small mesh that the proof bounds as one, like a lateral.
//!
//! With d for the change of u = e/w along a branch, D for its variance, and S for the sum of |c| D, any
//! weighted sum of a mesh's terms can be summed by parts:
//!
//! ```text
//! sum of φ_k Cov(u_k, i_k/w)  =  sum of  mean(φ c) D  +  change(φ c) Cov(mean(u), d)
//! ```
//!
//! The variance of a bus's u is at most R S, where R is its resistance to the root if each branch has
//! the conductance |c|. So all that a ring's terms do is bounded by sums of D, with fixed weights.

use grid::lanes::F32s;
use grid::{Complex, narrow};

use super::circuit::{Link, Pivot, Terminal, pivots};
use super::cuts::Burden;
use super::disc::{Disc, abs};
use super::norms::{Branches, Norm};
use super::strand::{Response, Weight, above};
use crate::physics::lanes::LANES;

/// Its model takes the square of this in time.
const MOST_BUSES: usize = 160;
/// By how much a ring may overstate a squared voltage's rise, between rest and all of its devices at
/// full power.
const MOST_LOOSENESS: f64 = 1e-2;
/// The same, times its share of the area's power. Its looseness counts at every limit below it.
const MOST_SHARED: f64 = 2e-4;
/// The witnesses' rounding leaves a cross term, which is split between S and a constant at this ratio.
pub const SPLIT: f32 = 1.0 / 128.0;

/// Up to 16 of a ring's branches. Spare lanes join the root to itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Block {
    /// Their ends' slots, of which the root's is 0.
    pub ends: [[usize; 2]; LANES],
    /// Re c, -Im c, and the most that any squared voltage rises for each unit of D.
    pub weights: [F32s; 3],
    /// |c|, that times the mean R of its ends, and |c|².
    pub sizes: [F32s; 3],
}

/// A bus that anything hangs from.
#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub bus: usize,
    /// The share of its current that reaches the root, and the most that a unit of it moves any e.
    pub share: Weight,
    pub most_rise: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Ring {
    /// Its place among the rings.
    pub place: usize,
    pub blocks: Vec<Block>,
    pub hosts: Vec<Host>,
    /// The most of |c| over the sum of its first two weights, and the sum of |c|.
    pub slant: f32,
    pub conductance: f32,
    /// For what reaches the root, for any e, for half of any squared voltage's step, and for each terminal.
    pub passed: Norm,
    pub rise: Norm,
    pub step: Norm,
    pub terminals: Vec<Norm>,
    /// The most that a step's signed part lowers it, for each unit of S.
    pub backlash: f32,
}

impl Ring {
    /// Buses go by their pivots. `None` if it would lose much, or a branch has a negative r or x.
    pub fn new(
        (links, pivots): (&[Link], &[Pivot]),
        terminals: &[Terminal],
        (burdens, rounding): (&[Burden], f32),
    ) -> Option<Self> {
        let (count, couplings) = (pivots.len(), || {
            links.iter().map(|it| it.couplings[0].centre)
        });
        (count <= MOST_BUSES && couplings().all(|it| it.re >= 0.0 && it.im <= 0.0)).then_some(())?;
        let (response, real) = (
            Response::new(pivots, [0; 2], 1..count),
            real_response(links, count),
        );
        let resistance = |bus: usize| real.impedance(bus, bus).most();
        let size = |link: &Link| {
            [
                abs(link.couplings[0].centre),
                0.5 * (resistance(link.high) + resistance(link.low)),
            ]
        };
        let branches = Branches {
            links,
            sizes: links.iter().map(size).collect(),
        };

        let mut ring = Self::default();
        let steps = Vec::from_iter(
            (1..count).map(|bus| ring.include(&branches, [&response, &real], bus, count)),
        );
        let rises = Vec::from_iter(
            (0..links.len()).map(|it| steps.iter().map(|own| own[it]).fold(0.0, f64::max)),
        );
        let shares = Vec::from_iter((0..count).map(|bus| response.share(bus)));
        ring.passed = branches.norm(&shares);
        // Its signed part has the rounded c for weights.
        let ends = || branches.weighted(&shares);
        let off = ends().zip(couplings()).map(|([high, low], own)| {
            (mean([high, low]) - Disc::exact(grid::widen(narrow(own)))).most() / abs(own)
        });
        ring.passed.rest =
            above(off.fold(0.0, f64::max) + branches.crossed(ends().map(|[high, low]| high - low)));
        let host = |bus: usize| Host {
            bus: bus - 1,
            share: Weight::new(shares[bus]),
            most_rise: above(
                (1..count)
                    .map(|it| response.impedance(it, bus).most())
                    .fold(0.0, f64::max),
            ),
        };
        ring.hosts = (1..count)
            .filter(|&bus| burdens[bus].is_host)
            .map(host)
            .collect();
        ring.slant = above(
            couplings()
                .map(|it| abs(it) / it.l1_norm())
                .fold(0.0, f64::max),
        );
        ring.conductance = above(couplings().map(abs).sum());

        let looseness = ring.looseness(
            (&branches, &response),
            (&steps, &rises),
            terminals,
            (burdens, rounding),
        );
        let share: f64 = burdens[1..].iter().map(|it| it.share).sum();
        (looseness <= MOST_LOOSENESS && share * looseness <= MOST_SHARED).then_some(())?;
        let terminal = |it: &Terminal| {
            branches.terminal(
                it,
                &Vec::from_iter((0..count).map(|bus| response.current(it, bus))),
            )
        };
        ring.terminals = terminals.iter().map(terminal).collect();
        ring.blocks = blocks(&branches, &rises);
        Some(ring)
    }

    /// Takes in one bus's e and step. Returns how far its squared voltage rises, for each unit of each D.
    fn include(
        &mut self,
        branches: &Branches,
        [response, real]: [&Response; 2],
        bus: usize,
        count: usize,
    ) -> Vec<f64> {
        let weights = Vec::from_iter((0..count).map(|source| response.impedance(bus, source)));
        let (norm, ends) = (
            branches.norm(&weights),
            Vec::from_iter(branches.weighted(&weights)),
        );
        // Its row's variance is a sum by parts too, with any real flow from it to the root. The two nearly cancel.
        let flows = branches
            .links
            .iter()
            .zip(&branches.sizes)
            .map(|(link, &[size, _])| {
                (real.impedance(link.high, bus) - real.impedance(link.low, bus))
                    * Disc::exact(size.into())
            });
        let left = ends
            .iter()
            .zip(flows)
            .map(|(&[high, low], flow)| high - low - flow);
        self.rise.join(norm);
        self.step.join(Norm {
            rest: above(branches.crossed(left)),
            ..norm
        });
        let rise = |(&ends, [size, _]): (&[Disc; 2], &[f64; 2])| {
            let Disc { centre, radius } = mean(ends);
            self.backlash = self.backlash.max(above(2.0 * (radius - centre.re) / size));
            2.0 * (centre.re + radius)
        };
        ends.iter().zip(&branches.sizes).map(rise).collect()
    }

    /// About how far it overstates a rise, with every device at full power or some branch at its rating.
    fn looseness(
        &self,
        (branches, response): (&Branches, &Response),
        (steps, rises): (&[Vec<f64>], &[f64]),
        terminals: &[Terminal],
        (burdens, rounding): (&[Burden], f32),
    ) -> f64 {
        let rise = |bus: usize| -> Complex {
            let parts = burdens.iter().enumerate().skip(1);
            parts
                .map(|(source, own)| {
                    response.impedance(bus, source).centre * (own.power + own.hanging)
                })
                .sum()
        };
        let e = Vec::from_iter((0..burdens.len()).map(rise));
        let loading = terminals
            .iter()
            .map(|it| abs(it.through.centre * (e[it.near] - e[it.far])))
            .fold(1.0, f64::max);
        let drop = e.iter().map(|&it| abs(it)).fold(0.0, f64::max) / loading;
        let variances = Vec::from_iter(
            branches
                .links
                .iter()
                .map(|it| ((e[it.high] - e[it.low]) / loading).norm_sqr()),
        );
        let sum = |weights: &[f64]| {
            weights
                .iter()
                .zip(&variances)
                .map(|(weight, it)| weight * it)
                .sum::<f64>()
        };
        let size: f64 = branches
            .sizes
            .iter()
            .zip(&variances)
            .map(|([size, _], it)| size * it)
            .sum();
        let truly = steps.iter().map(|it| sum(it)).fold(0.0, f64::max)
            * f64::from(burdens[1..].iter().all(|it| it.range == burdens[1].range));
        let rounded =
            f64::from(self.conductance * 4.0 / SPLIT) * (f64::from(rounding) * drop).powi(2);
        let unsigned = f64::from(self.step.rest) * size
            + f64::from(self.step.whole) * (3.0 * drop * size + rounded);
        let hosted: f64 = self
            .hosts
            .iter()
            .map(|it| f64::from(it.most_rise) * burdens[1 + it.bus].loss)
            .sum();
        sum(rises) - truly + 2.0 * (unsigned + hosted / loading.powi(2))
    }
}

fn mean([one, other]: [Disc; 2]) -> Disc {
    (one + other) * Disc::exact(0.5.into())
}

/// The response of the same branches, if each had the conductance |c|.
fn real_response(links: &[Link], count: usize) -> Response {
    let real = |link: &Link| Link {
        couplings: [Disc::exact(abs(link.couplings[0].centre).into()); 2],
        ..*link
    };
    let (links, buses) = (
        Vec::from_iter(links.iter().map(real)),
        Vec::from_iter(0..count),
    );
    Response::new(&pivots(&links, &buses), [0; 2], 1..count)
}

fn blocks(branches: &Branches, rises: &[f64]) -> Vec<Block> {
    let mut blocks = vec![Block::default(); rises.len().div_ceil(LANES)];
    for (index, (link, &[size, resistance])) in
        branches.links.iter().zip(&branches.sizes).enumerate()
    {
        let (block, lane, coupling) = (
            &mut blocks[index / LANES],
            index % LANES,
            narrow(link.couplings[0].centre),
        );
        block.ends[lane] = [link.high, link.low];
        let own = [
            coupling.re,
            -coupling.im,
            above(rises[index]),
            above(size),
            above(size * resistance),
            above(size * size),
        ];
        for (line, own) in block.weights.iter_mut().chain(&mut block.sizes).zip(own) {
            line.0[lane] = own;
        }
    }
    blocks
}
