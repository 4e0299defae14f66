//! One period's interior-point iterate.
//!
//! Each bus balances `flows out + shunt + load + exchange − generation = 0`, at a price `λ`.
//! Generators, areas and unserved load all answer to their own bus's price, with a total
//! elasticity `E`. That leaves a system in angles, voltages and prices with the grid's own pattern:
//!
//! ```text
//! [ H  Jᵀ ] [ Δv ]   [ −gradient ]
//! [ J  −E ] [ Δλ ] = [ −mismatch ]
//! ```

use std::cell::Cell;

use grid::Complex;

use super::Model;
use super::block::{Block, PRICE, Vector};
use super::flow::{EVEN_WEIGHT, Flows};
use super::guard::Guards;
use super::node::Nodes;
use super::output::Outputs;
use super::wide::Spot;
use crate::area::Elasticity;
use crate::barrier::{Aim, Reach, Step, Tally};
use crate::conditions::Conditions;
use crate::lanes::*;
use crate::sparse::{Matrix, Operator, Pattern};

const LEAST_PRICE: f64 = 1e-9;
const LEAST_DAMPING: f64 = 1e-4;
const MOST_DAMPING: f64 = 1e12;
/// Each step divides the damping by the first, and then multiplies it by the second until the matrix is sound.
const DAMPING_FALL: f64 = 2.0;
const DAMPING_RISE: f64 = 4.0;
/// Damping that only just mends the matrix leaves it near singular, and the step short. So after a
/// shorter one than this it rises, if it is between these shares of the mean price.
const SHORT_STEP: f64 = 0.3;
const RAISED_DAMPINGS: [f64; 2] = [1e-5, 0.2];

thread_local! {
    /// Where the grid's own part of a matrix with guards is put together.
    static NARROW: Cell<Vec<Block>> = const { Cell::new(Vec::new()) };
}

#[derive(Clone)]
pub struct GridIterate<'a> {
    pub(super) model: &'a Model<'a>,
    pub(super) nodes: Vec<Nodes>,
    pub(super) flows: Vec<Flows<'a>>,
    pub(super) outputs: Vec<Outputs<'a>>,
    pub(super) guards: Option<Guards>,
    /// For each bus, copied from its node.
    pub(super) prices: Vec<Complex>,
    /// For each site.
    pub exchanges: Vec<Complex>,
    pub elasticities: Vec<Elasticity>,
    pub(super) matrix: Matrix<Block>,
    /// The same factor in half the bytes, for probes.
    rough: Matrix<Block<f32>>,
    pub(super) aim: Aim,
    pub(super) pull: Vec<Vector>,
    pub(super) direction: Vec<Vector>,
    /// The extra curvature that the last factorisation needed, as a price. Each bus and branch takes it
    /// in proportion to its own price, over the mean.
    pub damping: f64,
    pub least_damping: f64,
    /// No step aims under this.
    pub least_barrier: f64,
}

impl<'a> GridIterate<'a> {
    /// A flat start.
    pub fn new(
        model: &'a Model<'a>,
        outlook: &Conditions,
        exchanges: Vec<Complex>,
        barrier: f64,
    ) -> Self {
        Self::laid_out_as(None, model, outlook, exchanges, barrier)
    }

    /// The same. It keeps these guards' matrix if that has room for its own.
    pub(super) fn laid_out_as(
        last: Option<&Guards>,
        model: &'a Model<'a>,
        outlook: &Conditions,
        exchanges: Vec<Complex>,
        barrier: f64,
    ) -> Self {
        let islands = model.grid.islands(outlook, &outlook.dc_ways_closed);
        let guards = outlook
            .watch
            .as_ref()
            .map(|it| Guards::new(model, it.guards(), last));
        let size = guards
            .as_ref()
            .map_or(islands.len(), |_| model.grid.all_nodes());
        let mut iterate = Self {
            model,
            nodes: model.flat_nodes(outlook, &islands, barrier),
            flows: model.flat_flows(outlook, &islands, barrier),
            outputs: model.flat_outputs(outlook, &islands, &exchanges, barrier),
            guards,
            prices: Vec::new(),
            elasticities: vec![[0.0; 3]; exchanges.len()],
            exchanges,
            matrix: Matrix::default(),
            rough: Matrix::default(),
            aim: Aim::default(),
            pull: vec![[0.0; 4]; size],
            direction: vec![[0.0; 4]; size],
            damping: 0.0,
            least_damping: 0.0,
            least_barrier: 0.0,
        };
        iterate.measure();
        iterate.start_guards(barrier, None);
        iterate
    }

    /// The mean product of the outputs' slacks and multipliers.
    pub fn barrier(&self) -> f64 {
        let limits = self.outputs.iter().flat_map(Outputs::levels);
        let products = limits.flat_map(|it| by_lane(|lane| it.slack.0[lane] * it.dual.0[lane]).0);
        products.sum::<f64>() / (2 * LANES * self.outputs.len()).max(1) as f64
    }

    pub fn set_exchanges(&mut self, exchanges: Vec<Complex>) {
        for ((site, new), old) in self.model.sites.iter().zip(&exchanges).zip(&self.exchanges) {
            let [p, q] = &mut self.nodes[site.bus / LANES].balance;
            p.value.0[site.bus % LANES] += new.re - old.re;
            q.value.0[site.bus % LANES] += new.im - old.im;
        }
        self.exchanges = exchanges;
    }

    /// Whether it needs more damping than rounding alone would explain.
    pub fn is_concave(&self) -> bool {
        self.damping > 1e-3 * self.model.dearest_mwh
    }

    pub fn is_large(&self) -> bool {
        self.model.grid.is_large()
    }

    pub fn site_prices(&self) -> Vec<Complex> {
        let sites = self.model.sites.iter();
        sites.map(|site| self.prices[site.bus]).collect()
    }

    /// Sets up the right-hand side of a direction.
    pub fn take_aim(&mut self, aim: Aim) {
        let mut pull = std::mem::take(&mut self.pull);
        dispatch!(simd => {
            self.gradient(simd, Some(aim), &mut pull);
            for outputs in &self.outputs {
                let changes = outputs.change_at(outputs.price(simd, &self.prices), aim);
                outputs.feed(changes.to_array(), |bus, power| {
                    pull[bus][PRICE] += power.re;
                    pull[bus][PRICE + 1] += power.im;
                });
            }
        });
        (self.aim, self.pull) = (aim, pull);
    }

    /// Finds the direction if each site's exchange changes by this much, besides its elasticity.
    pub fn steer(&mut self, changes: impl Iterator<Item = Complex>) {
        self.steer_halfway(changes);
        self.finish_steering();
    }

    /// Ramps may then change their tolls, before they finish it.
    pub fn steer_halfway(&mut self, changes: impl Iterator<Item = Complex>) {
        let mut direction = std::mem::take(&mut self.direction);
        direction.copy_from_slice(&self.pull);
        self.direction = self.forwards(&self.matrix, direction, changes);
    }

    pub(super) fn finish_steering(&mut self) {
        let halfway = std::mem::take(&mut self.direction);
        self.direction = self.backwards(&self.matrix, halfway);
    }

    /// Sets `rises` to the direction's change in each site's prices.
    pub fn read_rises(&self, rises: &mut [Complex]) {
        self.read_prices(&self.direction, rises);
    }

    /// Call it after factoring, and before any probe.
    pub fn ready_probes(&mut self) {
        dispatch!(_ => self.rough.round(&self.matrix, Block::single));
    }

    /// Sets `rises` to about the effect of those changes alone.
    pub fn probe(&self, changes: &[Complex], rises: &mut [Complex]) {
        let halfway = self.forwards(
            &self.rough,
            vec![[0.0; 4]; self.pull.len()],
            changes.iter().copied(),
        );
        self.read_prices(&self.backwards(&self.rough, halfway), rises);
    }

    /// Completes the direction after `steer`.
    pub fn respond(&mut self) -> Reach {
        let (aim, direction) = (self.aim, &self.direction);
        dispatch!(simd => {
                    let mut tally = Tally::new(simd);
                    for outputs in &mut self.outputs {
                        let rise = |bus: usize| Complex::new(direction[bus][PRICE], direction[bus][PRICE + 1]);
                        let rise = by_lane(|lane| outputs.supplies[lane].worth(rise));
                        let price = outputs.price(simd, &self.prices) + rise.load(simd);
                        outputs.respond(price, aim, &mut tally);
                    }

        for (nodes, changes) in self.nodes.iter_mut().zip(direction.as_chunks().0) {
                        nodes.respond(changes, aim, &mut tally);
                    }

        for flows in &mut self.flows {
                        flows.respond(direction, aim, &mut tally);
                    }

        if let Some(guards) = &mut self.guards {
                        guards.respond(direction, aim, &mut tally);
                    }

                    tally.reach()
                })
    }

    /// Sets `pull` to minus the Lagrangian's gradient in angles and voltages. With an aim, the
    /// multipliers are those that it would give.
    #[inline(always)]
    pub(super) fn gradient<S: Simd>(&self, simd: S, aim: Option<Aim>, pull: &mut [Vector]) {
        for (nodes, pull) in self.nodes.iter().zip(pull.as_chunks_mut().0) {
            nodes.pull(simd, aim, pull);
        }
        for flows in &self.flows {
            flows.pull(simd, &self.prices, aim, pull);
        }
        if let Some(guards) = &self.guards {
            guards.pull(simd, self.model.grid.hub(), aim, pull);
        }
    }

    pub(super) fn phasors(&self) -> Vec<Complex> {
        let polar = self.nodes.iter();
        let polar = polar.flat_map(|nodes| nodes.voltage.0.iter().zip(&nodes.angle.0));
        polar
            .map(|(&size, &angle)| Complex::from_polar(size, angle))
            .collect()
    }

    /// Evaluates the exact AC equations, and every limit, at the present point.
    pub(super) fn measure(&mut self) {
        let phasors = self.phasors();
        let mut drawn = vec![Complex::ZERO; self.pull.len()];
        for (site, exchange) in self.model.sites.iter().zip(&self.exchanges) {
            drawn[site.bus] += exchange;
        }
        for outputs in &self.outputs {
            outputs.feed(outputs.value.0, |bus, power| drawn[bus] -= power);
        }
        self.prices.clear();
        dispatch!(simd => {
            for flows in &mut self.flows {
                flows.measure(simd, (&self.nodes, &phasors), &mut drawn);
            }
            for (nodes, drawn) in self.nodes.iter_mut().zip(drawn.as_chunks::<LANES>().0) {
                nodes.measure(simd, pairs_by_lane(|lane| drawn[lane]).load(simd));
                let prices = C64s::from(nodes.price(simd));
                self.prices.extend((0..LANES).map(|lane| prices.lane(lane)));
            }
        });
        if let Some(guards) = &mut self.guards {
            guards.measure(&mut self.flows, &drawn, &mut self.prices);
        }
    }

    /// Of a diagonal block, only the lower triangle counts.
    #[inline(always)]
    fn assemble<S: Simd>(&mut self, simd: S) {
        let share = self.damping / self.mean_price().max(LEAST_PRICE);
        let (grid, mut narrow) = (self.model.grid, NARROW.take());
        let blocks = if self.guards.is_some() {
            &mut narrow
        } else {
            &mut self.matrix.entries
        };
        blocks.truncate(grid.pattern.size());
        blocks.resize(grid.pattern.entries(), Block::default());
        let base_mva = self.model.grid.case().base_mva;
        for (nodes, blocks) in self.nodes.iter().zip(blocks.as_chunks_mut().0) {
            nodes.assemble(simd, EVEN_WEIGHT * share * base_mva, blocks);
        }
        for flows in &self.flows {
            flows.assemble(simd, &self.prices, share, blocks);
        }
        for outputs in self.outputs.iter().filter(|_| self.guards.is_none()) {
            outputs.assemble(simd, |a, b| Spot::narrow(&grid.pattern, a, b), blocks);
        }
        for (site, &[pp, pq, qq]) in self.model.sites.iter().zip(&self.elasticities) {
            let block = &mut blocks[site.bus].0;
            block[PRICE][PRICE] -= pp;
            block[PRICE + 1][PRICE] -= pq;
            block[PRICE + 1][PRICE + 1] -= qq;
        }
        if let Some(guards) = &self.guards {
            let (wide, blocks) = (guards.wide(), &mut self.matrix.entries);
            wide.copy(&narrow, blocks);
            guards.assemble(simd, grid, blocks);
            for outputs in &self.outputs {
                outputs.assemble(simd, |a, b| wide.spot(a, b), blocks);
            }
        }
        NARROW.set(narrow);
    }

    pub(super) fn pattern(&self) -> &Pattern {
        let wide = self.guards.as_ref().map(Guards::wide);
        wide.map_or(&self.model.grid.pattern, |it| &it.pattern)
    }

    /// The first half of a solve. Its result is in the order of elimination.
    pub(super) fn forwards(
        &self,
        matrix: &Matrix<impl Operator<Vector = Vector>>,
        mut x: Vec<Vector>,
        changes: impl Iterator<Item = Complex>,
    ) -> Vec<Vector> {
        for (site, change) in self.model.sites.iter().zip(changes) {
            x[site.bus][PRICE] -= change.re;
            x[site.bus][PRICE + 1] -= change.im;
        }
        if let Some(guards) = &self.guards {
            x = guards.wide().ranked(&x);
        }
        dispatch!(simd => matrix.forwards(simd, self.pattern(), &mut x));
        x
    }

    pub(super) fn backwards(
        &self,
        matrix: &Matrix<impl Operator<Vector = Vector>>,
        mut x: Vec<Vector>,
    ) -> Vec<Vector> {
        dispatch!(simd => matrix.backwards(simd, self.pattern(), &mut x));
        match &self.guards {
            Some(guards) => guards.wide().unranked(&x),
            None => x,
        }
    }

    pub(super) fn read_prices(&self, x: &[Vector], rises: &mut [Complex]) {
        for (site, rise) in self.model.sites.iter().zip(rises) {
            *rise = Complex::new(x[site.bus][PRICE], x[site.bus][PRICE + 1]);
        }
    }

    /// Takes one predictor-corrector step on its own, and aims no lower than `wanted_gap` needs.
    pub(super) fn improve(&mut self, wanted_gap: f64) -> Reach {
        self.factor();
        let predictor = self.direction(Aim::default());
        let target = predictor.gap().target(wanted_gap).max(self.least_barrier);
        let reach = self.direction(predictor.corrector(target));
        self.advance(reach.step());
        reach
    }

    /// Takes one step on its own, towards the point where every product is `target`.
    pub fn centre(&mut self, target: f64) -> Step {
        self.factor();
        let step = self.direction(Aim::centre(target)).step();
        self.advance(step);
        step
    }

    /// The AC equations aren't convex. Where they curve the wrong way, the matrix has too many
    /// negative eigenvalues and its direction climbs, so curvature is added until it descends.
    pub fn factor(&mut self) {
        self.damping = if self.damping > LEAST_DAMPING {
            self.damping / DAMPING_FALL
        } else {
            0.0
        };
        self.damping = self.damping.max(self.least_damping);
        loop {
            dispatch!(simd => self.assemble(simd));
            let mut matrix = std::mem::take(&mut self.matrix);
            let negatives = dispatch!(simd => matrix.factor(simd, self.pattern()));
            self.matrix = matrix;

            if negatives <= 2 * self.pull.len() || self.damping > MOST_DAMPING {
                break;
            }
            self.damping = (DAMPING_RISE * self.damping).max(100.0 * LEAST_DAMPING);
        }
    }

    pub(super) fn direction(&mut self, aim: Aim) -> Reach {
        self.take_aim(aim);
        self.steer(std::iter::empty());
        self.respond()
    }

    pub fn advance(&mut self, step: Step) {
        self.advance_above(step, self.model.least_product(self.aim, step));
    }

    /// The same, but it leaves no product under `least`.
    pub(super) fn advance_above(&mut self, step: Step, least: f64) {
        dispatch!(simd => {
            for (nodes, changes) in self.nodes.iter_mut().zip(self.direction.as_chunks().0) {
                nodes.advance(simd, changes, step, least);
            }
            for flows in &mut self.flows {
                flows.advance(simd, step, least);
            }
            for outputs in &mut self.outputs {
                outputs.advance(simd, step, least);
            }
            if let Some(guards) = &mut self.guards {
                guards.advance(simd, &self.direction[self.model.grid.hub()], step, least);
            }
        });
        self.measure();
        self.lower_least_barrier(step);
        let [least, most] = RAISED_DAMPINGS.map(|share| share * self.mean_price());
        if step.shorter() < SHORT_STEP && self.damping > least {
            let wanted = (DAMPING_FALL * self.damping).min(most);
            // The next factorisation begins by lowering it.
            self.damping = self.damping.max(DAMPING_FALL * wanted);
        }
    }
}
