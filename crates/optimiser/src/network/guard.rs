//! A period's [guards](crate::secure) in its iterate: soft limits on sums of flows and outputs.
//!
//! The Newton matrix has no unknown for an output, so each generator and DC line gets a *port*: a node
//! that it also feeds, whose first two unknowns must balance that. One more node, the *hub*, has the
//! reserve that is held upwards and downwards.

use std::sync::Arc;

use grid::Complex;

use super::Model;
use super::block::{Block, PRICE, Vector};
use super::flow::Flows;
use super::wide::{Spot, Wide};
use crate::Transmission;
use crate::barrier::{Aim, Step, Tally};
use crate::lanes::*;
use crate::limit::Soft;
use crate::outage::{Pair, apply};
use crate::secure::{Guard, Key, Source};
use crate::transmission::Owner;

/// A new limit starts at least this far from being met, in MW.
const FIRST_ROOM: f64 = 1.0;
/// And with at most this share of its penalty as its price.
const FIRST_SHARE: f64 = 0.03;
/// A guard has more margin than this.
const ROUNDING_MW: f64 = 0.015;
/// The barrier of one contingency's guard, as a multiple of the period's. Its price often has to go all the way
/// to its penalty or back, and at the period's own barrier that turn is too sharp to step round.
const SOFTNESS: f64 = 10.0;
/// Holds a reserve that no guard reads.
const LEAST_CURVATURE: f64 = 1e-9;

/// A guard gives by so many MW more for each unit of its price. Those prices are high, and on a stiff
/// branch its weight would otherwise swamp the losses' curvature in rounding.
const GIVE: f64 = 1e-4;

#[inline(always)]
fn compliance<S: Simd>(simd: S, limit: &Soft) -> F64<S> {
    limit.compliance(simd) + GIVE
}

fn weighted(power: Complex, weights: Complex) -> Complex {
    Complex::new(power.re * weights.re, power.im * weights.im)
}

impl Transmission {
    pub(crate) fn hub(&self) -> usize {
        self.pattern.size()
    }

    pub(crate) fn port(&self, owner: Owner) -> Option<usize> {
        match owner {
            Owner::Generator(row) => Some(self.hub() + 1 + row),
            Owner::DcLine(row, _) => Some(self.hub() + 1 + self.case().generators.len() + row),
            Owner::Curve(_) | Owner::Nobody => None,
        }
    }

    /// With the hub and the ports.
    pub(super) fn all_nodes(&self) -> usize {
        self.hub() + 1 + self.case().generators.len() + self.case().dc_lines.len()
    }

    fn nodes_of(&self, source: Source) -> Vec<usize> {
        match source {
            Source::End(place, end) => {
                let buses = self.branches[place].buses;
                vec![buses[end], buses[1 - end]]
            }
            Source::Generator(row) => Vec::from_iter(self.port(Owner::Generator(row))),
            Source::DcLine(row) => Vec::from_iter(self.port(Owner::DcLine(row, None))),
            Source::Reserve => vec![self.hub()],
        }
    }
}

/// Where the guards lie in the matrix.
struct Layout {
    /// For each guard, its sources' nodes in turn.
    nodes: Vec<Vec<usize>>,
    /// For each guard and each of its nodes, the blocks with those up to itself.
    spots: Vec<Spot>,
    wide: Arc<Wide>,
}

impl Layout {
    /// It keeps the `last` matrix if that has room for them, since finding an order takes as long as a step.
    fn new(grid: &Transmission, nodes: Vec<Vec<usize>>, last: Option<&Arc<Wide>>) -> Self {
        let mut pairs = Vec::new();
        for nodes in &nodes {
            for (at, &row) in nodes.iter().enumerate() {
                pairs.extend(nodes[..=at].iter().map(|&column| (row, column)));
            }
        }
        let last = last.filter(|wide| pairs.iter().all(|it| wide.joins(it.0, it.1)));
        let wide = last.cloned().unwrap_or_else(|| {
            let mut own: Vec<_> = grid.branches.iter().map(|it| it.buses.into()).collect();
            let mut more = pairs.clone();
            for supply in &grid.supplies {
                own.extend(supply.buses_joined());
                if let Some(port) = grid.port(supply.owner) {
                    more.extend(supply.feeds.iter().map(|feed| (port, feed.bus)));
                }
            }
            Wide::new(&grid.pattern, &own, grid.all_nodes(), &more).into()
        });
        let spots = pairs.iter().map(|it| wide.spot(it.0, it.1));
        Self {
            nodes,
            spots: spots.collect(),
            wide,
        }
    }
}

/// A guard's limit at the present point, as a function of its sum.
#[derive(Clone)]
struct Measured {
    gradient: Complex,
    /// The curvature, which beyond the radius is only across the gradient, and its weights in P and Q.
    bend: f64,
    weights: Complex,
    is_beyond: bool,
    /// Where its nodes' slopes begin.
    first: usize,
}

#[derive(Clone)]
pub struct Guards {
    pub rows: Arc<[Guard]>,
    layout: Arc<Layout>,
    pub limits: Vec<Soft>,
    /// Each one's barrier, as a multiple of the period's.
    softness: Vec<F64s>,
    pub reserve: Complex,
    measured: Vec<Measured>,
    /// Of each guard's sum, in each of its nodes' first two unknowns.
    slopes: Vec<Pair>,
}

impl Guards {
    /// Those that `last` had go on from where they were. The others are yet to [start](Self::start).
    pub fn new(model: &Model, rows: Arc<[Guard]>, last: Option<&Self>) -> Self {
        let nodes_of = |guard: &Guard| {
            let terms = guard.fit.terms.iter();
            terms.flat_map(|it| model.grid.nodes_of(it.0)).collect()
        };
        let nodes: Vec<_> = rows.iter().map(nodes_of).collect();
        let same = last.map(|it| &it.layout).filter(|it| it.nodes == nodes);
        let idle = Soft::new(F64s::splat(-1.0), 0.0, 1.0, 1.0);
        Self {
            layout: same.cloned().unwrap_or_else(|| {
                Layout::new(model.grid, nodes, last.map(|it| &it.layout.wide)).into()
            }),
            limits: vec![idle; rows.len().div_ceil(LANES)],
            softness: rows
                .chunks(LANES)
                .map(|rows| {
                    by_lane(|lane| {
                        rows.get(lane).map_or(
                            1.0,
                            |it| {
                                if it.is_for_one() { SOFTNESS } else { 1.0 }
                            },
                        )
                    })
                })
                .collect(),
            reserve: last.map_or(Complex::ZERO, |it| it.reserve),
            measured: Vec::new(),
            slopes: Vec::new(),
            rows,
        }
    }

    /// A copy to start from.
    pub fn unmeasured(&self) -> Self {
        Self {
            rows: self.rows.clone(),
            layout: self.layout.clone(),
            limits: self.limits.clone(),
            softness: self.softness.clone(),
            reserve: self.reserve,
            measured: Vec::new(),
            slopes: Vec::new(),
        }
    }

    /// Once they are measured.
    pub fn start(&mut self, model: &Model, barrier: f64, last: Option<&Self>) {
        for ((limit, rows), softness) in self
            .limits
            .iter_mut()
            .zip(self.rows.chunks(LANES))
            .zip(&self.softness)
        {
            let barrier = F64s(softness.0.map(|it| it * barrier));
            let weight = |lane: usize| rows.get(lane).map_or(1.0, |it| it.weight);
            let penalty = by_lane(|lane| model.penalties.insecure_per_mva * weight(lane));
            let dual = by_lane(|lane| {
                let (value, penalty) = (limit.value.0[lane], penalty.0[lane]);
                let least =
                    (barrier.0[lane] / value.abs().max(FIRST_ROOM)).min(FIRST_SHARE * penalty);
                match value > 0.0 && weight(lane) < 1.0 {
                    // Those with a lower penalty mostly stay broken.
                    true => penalty - least,
                    false => least,
                }
            });
            *limit = Soft::with_dual(limit.value, dual, penalty, barrier);
            for (lane, row) in rows.iter().enumerate() {
                if let Some(last) = last
                    && let Ok(at) = last.rows.binary_search_by_key(&row.key, |it| it.key)
                    && last.rows[at].weight == row.weight
                {
                    limit.copy_lane(lane, &last.limits[at / LANES], at % LANES);
                }
            }
        }
    }

    pub fn wide(&self) -> &Wide {
        &self.layout.wide
    }

    /// Takes what is drawn from each node. It prices the flows and the ports that it reads.
    pub fn measure(&mut self, flows: &mut [Flows], drawn: &[Complex], prices: &mut Vec<Complex>) {
        prices.resize(drawn.len(), Complex::ZERO);
        flows.iter_mut().for_each(Flows::clear_tolls);
        self.measured.clear();
        self.slopes.clear();
        for (at, (guard, nodes)) in self.rows.iter().zip(&self.layout.nodes).enumerate() {
            let (mut sum, first) = (guard.fit.offset, self.slopes.len());
            for (source, shares) in &guard.fit.terms {
                let value = match *source {
                    Source::End(place, end) => {
                        let (power, slopes) = flows[place / LANES].end(place % LANES, end);
                        self.slopes
                            .extend(slopes.map(|it| it.map(|slope| apply(shares, slope))));
                        sum += apply(shares, power);
                        continue;
                    }
                    Source::Reserve => self.reserve,
                    _ => -drawn[nodes[self.slopes.len() - first]],
                };
                self.slopes.push(*shares);
                sum += apply(shares, value);
            }
            let ((size, weights), limit) = (guard.sway.at(sum), &mut self.limits[at / LANES]);
            let bend = guard.radius.map_or(0.0, |it| it.max(size).recip());
            let gradient = guard
                .radius
                .map_or(Complex::ONE, |_| weighted(sum, weights) * bend);
            limit.value.0[at % LANES] = guard.excess(sum);
            let (price, mut node) = (gradient * limit.lane_dual(at % LANES), 0);
            for (source, shares) in &guard.fit.terms {
                let toll = Complex::new(along(price, shares[0]), along(price, shares[1]));
                match *source {
                    Source::End(place, end) => {
                        flows[place / LANES].add_toll(place % LANES, end, toll);
                        node += 1;
                    }
                    Source::Reserve => {}
                    _ => prices[nodes[node]] -= toll,
                }
                node += 1;
            }
            self.measured.push(Measured {
                gradient,
                bend,
                weights,
                is_beyond: guard.radius.is_some_and(|it| size > it),
                first,
            });
        }
    }

    fn aim(&self, group: usize, aim: Aim) -> Aim<F64s> {
        Aim {
            target: F64s(self.softness[group].0.map(|it| it * aim.target)),
            correction: F64s::splat(aim.correction),
        }
    }

    /// A guard's nodes, each with its limit's slopes there.
    fn rises(&self, at: usize) -> impl Iterator<Item = (usize, [f64; 2])> {
        let Measured {
            gradient, first, ..
        } = self.measured[at];
        let nodes = self.layout.nodes[at].iter().zip(&self.slopes[first..]);
        nodes.map(move |(node, slopes)| (*node, slopes.map(|it| along(gradient, it))))
    }

    #[inline(always)]
    pub fn assemble<S: Simd>(&self, simd: S, grid: &Transmission, blocks: &mut [Block]) {
        let (wide, hub) = (self.wide(), grid.hub());
        wide.spot(hub, hub)
            .add(blocks, PRICE, |i, j| -f64::from(i == j));
        wide.spot(hub, hub)
            .add(blocks, 0, |i, j| LEAST_CURVATURE * f64::from(i == j));
        for port in hub + 1..grid.all_nodes() {
            wide.spot(port, port).balance(blocks);
        }
        let mut spots = self.layout.spots.iter();
        for (at, (measured, nodes)) in self.measured.iter().zip(&self.layout.nodes).enumerate() {
            let (limit, lane) = (&self.limits[at / LANES], at % LANES);
            let (bend, slopes) = (
                limit.lane_dual(lane) * measured.bend,
                &self.slopes[measured.first..],
            );
            let weight =
                compliance(simd, limit)[lane].recip() - f64::from(measured.is_beyond) * bend;
            let curvature = |a: Complex, b: Complex| {
                bend * along(weighted(a, measured.weights), b)
                    + weight * along(measured.gradient, a) * along(measured.gradient, b)
            };
            for row in 0..nodes.len() {
                for (column, spot) in (0..=row).zip(&mut spots) {
                    spot.add(blocks, 0, |i, j| {
                        curvature(slopes[row][i], slopes[column][j])
                    });
                    if column != row && nodes[column] == nodes[row] {
                        spot.add(blocks, 0, |i, j| {
                            curvature(slopes[column][i], slopes[row][j])
                        });
                    }
                }
            }
        }
    }

    /// Subtracts their gradient, but for what the prices of the flows and the ports already bring.
    #[inline(always)]
    pub fn pull<S: Simd>(&self, simd: S, hub: usize, aim: Option<Aim>, pull: &mut [Vector]) {
        pull[hub..].fill([0.0; 4]);
        for (group, limit) in self.limits.iter().enumerate() {
            let shifts = match aim {
                Some(aim) => {
                    (limit.strain(simd, self.aim(group, aim)) / compliance(simd, limit)).to_array()
                }
                None => [0.0; LANES],
            };
            for (at, shift) in (group * LANES..self.rows.len()).zip(shifts) {
                for (node, rises) in self.rises(at) {
                    let force = shift + f64::from(node == hub) * limit.lane_dual(at % LANES);
                    pull[node][0] -= force * rises[0];
                    pull[node][1] -= force * rises[1];
                }
            }
        }
    }

    #[inline(always)]
    pub fn respond<S: Simd>(&mut self, direction: &[Vector], aim: Aim, tally: &mut Tally<S>) {
        for group in 0..self.limits.len() {
            let mut changes = F64s::ZERO;
            for (at, change) in (group * LANES..self.rows.len()).zip(&mut changes.0) {
                for (node, rises) in self.rises(at) {
                    *change += rises[0] * direction[node][0] + rises[1] * direction[node][1];
                }
            }
            let aim = self.aim(group, aim);
            let (simd, limit) = (tally.simd, &mut self.limits[group]);
            let rise = (limit.strain(simd, aim) + changes.load(simd)) / compliance(simd, limit);
            limit.respond_to_dual(rise, aim, tally);
            tally.count_more(2 * (self.softness[group].0.iter().sum::<f64>() as usize / LANES - 1));
        }
    }

    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, simd: S, at_hub: &Vector, step: Step, least: f64) {
        self.reserve += Complex::new(at_hub[0], at_hub[1]) * step.primal;
        for limit in &mut self.limits {
            limit.advance(simd, step);
            limit.loosen(simd, least);
        }
    }

    /// Whether each is met, or passed by no more than its penalty is paid for.
    pub fn are_paid_for(&self) -> bool {
        let unpaid = |limit: &Soft| dispatch!(simd => limit.unpaid(simd).reduce_max());
        self.limits.iter().all(|it| unpaid(it) <= ROUNDING_MW)
    }

    /// The MVA by which they are passed beyond what is paid for, at the full penalty.
    pub fn unpaid(&self) -> f64 {
        let unpaid = self
            .limits
            .iter()
            .flat_map(|it| dispatch!(simd => it.unpaid(simd).to_array()));
        unpaid
            .zip(&*self.rows)
            .map(|(mva, row)| row.weight * (mva - ROUNDING_MW).max(0.0))
            .sum()
    }

    /// The MVA that are paid for, at the full penalty.
    #[inline(always)]
    pub fn excess<S: Simd>(&self, simd: S) -> f64 {
        let mut sum = 0.0;
        for (limit, rows) in self.limits.iter().zip(self.rows.chunks(LANES)) {
            for (row, excess) in rows.iter().zip(limit.excess(simd).to_array()) {
                sum += row.weight * excess.max(0.0);
            }
        }
        sum
    }

    /// Their margins, at those multipliers that are at least this, times their weights.
    pub fn rent<S: Simd>(&self, simd: S, least: f64) -> f64 {
        let duals = self.limits.iter().flat_map(|it| it.dual(simd).to_array());
        let each = self
            .rows
            .iter()
            .zip(duals)
            .filter(|it| it.1 >= least * it.0.weight);
        each.map(|(row, dual)| row.margin * dual).sum()
    }

    pub fn transfer_prices<S: Simd>(&self, simd: S) -> Vec<(Key, f64)> {
        let duals = self.limits.iter().flat_map(|it| it.dual(simd).to_array());
        let each = self
            .rows
            .iter()
            .zip(duals)
            .filter(|it| it.0.is_of_transfer());
        each.map(|(row, dual)| (row.key, dual)).collect()
    }

    /// The part of their excess that is within margins.
    pub fn entered<S: Simd>(&self, simd: S) -> f64 {
        let excesses = self.limits.iter().flat_map(|it| it.excess(simd).to_array());
        let each = self.rows.iter().zip(excesses);
        each.map(|(row, excess)| row.weight * excess.min(row.margin).max(0.0))
            .sum()
    }
}
