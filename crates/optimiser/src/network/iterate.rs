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

use grid::Complex;
use grid::lanes::dispatch;

use super::Model;
use super::block::{ANGLE, Block, PRICE, Vector};
use super::flow::Flow;
use super::node::Node;
use super::output::Output;
use crate::Outlook;
use crate::area::Elasticity;
use crate::barrier::{Aim, Newton, Reach, Soft, Step};
use crate::sparse::Matrix;

/// The most that one step may change the angle across a branch by.
const MOST_ANGLE_STEP: f64 = 0.6;
const LEAST_DAMPING: f64 = 1e-4;
const MOST_DAMPING: f64 = 1e12;

#[derive(Clone)]
pub struct GridIterate<'a> {
    pub(super) model: &'a Model<'a>,
    pub(super) nodes: Vec<Node>,
    pub(super) flows: Vec<Flow<'a>>,
    pub(super) outputs: Vec<Output>,
    /// For each site.
    pub(super) exchanges: Vec<Complex>,
    pub elasticities: Vec<Elasticity>,
    matrix: Matrix<Block>,
    pull: Vec<Vector>,
    direction: Vec<Vector>,
    /// The extra curvature that the last factorisation needed.
    pub damping: f64,
    least_damping: f64,
}

impl<'a> GridIterate<'a> {
    /// A flat start.
    pub fn new(
        model: &'a Model<'a>,
        outlook: &Outlook,
        exchanges: Vec<Complex>,
        barrier: f64,
    ) -> Self {
        let (grid, penalties) = (model.grid, model.penalties);
        let islands = grid.islands(outlook);
        let mut ranges: Vec<_> = grid
            .buses
            .iter()
            .map(|bus| [bus.v_min, bus.v_max])
            .collect();
        for site in &model.sites {
            let [low, high] = ranges[site.bus];
            ranges[site.bus] = [low.max(site.supply_pu[0]), high.min(site.supply_pu[1])];
        }
        let price = 0.3 * model.dearest_mwh;
        let nodes = (grid.buses.iter().zip(ranges).enumerate()).map(|(index, (bus, range))| {
            let mut node = Node::new(range, price, penalties, barrier);
            node.load = bus.load * outlook.load;
            node.shunt = islands[index].map_or(Complex::ZERO, |_| bus.shunt.conj());
            node.is_anchor = islands[index].is_none_or(|root| root == index);
            node
        });
        let nodes: Vec<Node> = nodes.collect();
        let live = grid
            .ends
            .iter()
            .filter(|end| islands[end.near].is_some() && !outlook.branches_out.contains(&end.row));
        let flows = live.map(|end| {
            let mut flow = Flow::new(end);
            let limit = || Soft::new(flow.excess(), 0.0, penalties.overload_per_mva, barrier);
            flow.limit = (end.rating > 0.0).then(limit);
            flow
        });
        let running = || {
            grid.generators
                .iter()
                .filter(|g| !outlook.generators_out.contains(&g.row))
        };
        let demand: f64 = nodes
            .iter()
            .map(|node| node.load)
            .chain(exchanges.iter().copied())
            .map(|s| s.re)
            .sum();
        let share = demand
            / running()
                .map(|g| g.limits[0][1].max(0.0))
                .sum::<f64>()
                .max(1.0);
        let outputs = running().flat_map(|g| {
            let starts = [(0, g.cost, share * g.limits[0][1]), (1, [0.0; 3], 0.0)];
            starts.map(|(axis, cost, wanted)| {
                Output::new(g.row, g.bus, axis, g.limits[axis], cost, wanted, barrier)
            })
        });
        let mut iterate = Self {
            model,
            flows: flows.collect(),
            outputs: outputs.collect(),
            elasticities: vec![[0.0; 3]; exchanges.len()],
            exchanges,
            matrix: Matrix::zero(&grid.pattern),
            pull: vec![[0.0; 4]; nodes.len()],
            direction: vec![[0.0; 4]; nodes.len()],
            nodes,
            damping: 0.0,
            least_damping: 0.0,
        };
        iterate.measure();
        iterate
    }

    pub fn set_exchanges(&mut self, exchanges: Vec<Complex>) {
        for ((site, new), old) in self.model.sites.iter().zip(&exchanges).zip(&self.exchanges) {
            self.nodes[site.bus].draw(new - old);
        }
        self.exchanges = exchanges;
    }

    /// Whether it needs more damping than rounding alone would explain.
    pub fn is_concave(&self) -> bool {
        self.damping > 1e-3 * self.model.dearest_mwh
    }

    /// At negative prices losses pay, and the iterate can chase them without ever balancing. This
    /// damps such a period for good, and more with each call.
    pub fn calm(&mut self) {
        if self.is_concave() {
            self.least_damping = (4.0 * self.least_damping).max(self.mean_price());
        }
    }

    pub fn price(&self, site: usize) -> Complex {
        self.nodes[self.model.sites[site].bus].price()
    }

    /// Sets up the right-hand side of a direction.
    pub fn take_aim(&mut self, aim: Aim) {
        let mut pull = std::mem::take(&mut self.pull);
        self.gradient(|limit| limit.dual() + limit.shift(aim), &mut pull);
        for (node, pull) in self.nodes.iter().zip(&mut pull) {
            pull[PRICE] = -node.balance[0].strain(aim);
            pull[PRICE + 1] = -node.balance[1].strain(aim);
        }
        for output in &self.outputs {
            let price = self.nodes[output.bus].balance[output.axis].signed_dual();
            pull[output.bus][PRICE + output.axis] += output.change_at(price, aim);
        }
        self.pull = pull;
    }

    /// Finds the direction if each site's exchange changes by this much, besides its elasticity.
    pub fn steer(&mut self, changes: impl Iterator<Item = Complex>) {
        self.direction.copy_from_slice(&self.pull);
        self.solve_with(changes);
    }

    /// Finds the effect of those changes alone.
    pub fn probe(&mut self, changes: impl Iterator<Item = Complex>) {
        self.direction.fill([0.0; 4]);
        self.solve_with(changes);
    }

    /// The change in a site's prices that the last `steer` or `probe` found.
    pub fn rise(&self, site: usize) -> Complex {
        let change = &self.direction[self.model.sites[site].bus];
        Complex::new(change[PRICE], change[PRICE + 1])
    }

    /// Completes the direction after `steer`.
    pub fn respond(&mut self, aim: Aim) -> Reach {
        let mut reach = Reach::default();
        for output in &mut self.outputs {
            let price = self.nodes[output.bus].balance[output.axis].signed_dual();
            output.respond(
                price + self.direction[output.bus][PRICE + output.axis],
                aim,
                &mut reach,
            );
        }
        for (node, change) in self.nodes.iter_mut().zip(&self.direction) {
            node.respond(change, aim, &mut reach);
        }
        for flow in &mut self.flows {
            let change = flow.change(&self.direction);
            if let Some(limit) = &mut flow.limit {
                limit.respond(change, aim, &mut reach);
            }
            let [near, far] = [flow.end.near, flow.end.far].map(|bus| self.direction[bus][ANGLE]);
            reach.restrict(near - far, MOST_ANGLE_STEP);
        }
        reach
    }

    /// Sets `pull` to minus the Lagrangian's gradient in angles and voltages.
    #[inline(always)]
    pub(super) fn gradient(&self, dual: impl Fn(&Soft) -> f64, pull: &mut [Vector]) {
        for (node, pull) in self.nodes.iter().zip(&mut *pull) {
            *pull = [0.0, node.pull(&dual), 0.0, 0.0];
        }
        for flow in &self.flows {
            flow.pull(
                self.nodes[flow.end.near].price(),
                flow.limit.as_ref().map_or(0.0, &dual),
                pull,
            );
        }
    }

    /// Evaluates the exact AC equations, and every limit, at the present point.
    fn measure(&mut self) {
        let phasor = |node: &Node| {
            (
                Complex::from_polar(node.voltage, node.angle),
                node.voltage.recip(),
            )
        };
        let phasors: Vec<_> = self.nodes.iter().map(phasor).collect();
        self.nodes.iter_mut().for_each(Node::measure);
        for flow in &mut self.flows {
            flow.measure(phasors[flow.end.near], phasors[flow.end.far]);
            self.nodes[flow.end.near].draw(flow.power);
        }
        for (site, exchange) in self.model.sites.iter().zip(&self.exchanges) {
            self.nodes[site.bus].draw(*exchange);
        }
        for output in &self.outputs {
            self.nodes[output.bus].balance[output.axis].value -= output.value;
        }
    }

    #[inline(always)]
    fn assemble(&mut self) {
        let blocks = &mut self.matrix.entries[..];
        blocks[self.nodes.len()..].fill(Block::default());
        let damping = self.damping * self.model.grid.case().base_mva;
        for (node, block) in self.nodes.iter().zip(&mut *blocks) {
            *block = node.block(damping);
        }
        for flow in &self.flows {
            flow.assemble(self.nodes[flow.end.near].price(), self.damping, blocks);
        }
        for output in &self.outputs {
            let at = PRICE + output.axis;
            blocks[output.bus].0[at][at] -= output.elasticity();
        }
        for (site, &[pp, pq, qq]) in self.model.sites.iter().zip(&self.elasticities) {
            let prices = [
                [0.0; 4],
                [0.0; 4],
                [0.0, 0.0, -pp, -pq],
                [0.0, 0.0, -pq, -qq],
            ];
            blocks[site.bus].add(&Block(prices));
        }
    }

    fn solve_with(&mut self, changes: impl Iterator<Item = Complex>) {
        for (site, change) in self.model.sites.iter().zip(changes) {
            self.direction[site.bus][PRICE] -= change.re;
            self.direction[site.bus][PRICE + 1] -= change.im;
        }
        dispatch!(_ => self.matrix.solve(&self.model.grid.pattern, &mut self.direction));
    }
}

impl Newton for GridIterate<'_> {
    /// The AC equations aren't convex. Where they curve the wrong way, the matrix has too many
    /// negative eigenvalues and its direction climbs, so curvature is added until it descends.
    fn factor(&mut self) {
        self.damping = if self.damping > LEAST_DAMPING {
            self.damping / 5.0
        } else {
            0.0
        };
        self.damping = self.damping.max(self.least_damping);
        loop {
            let negatives = dispatch!(_ => {
                self.assemble();
                self.matrix.factor(&self.model.grid.pattern)
            });
            if negatives <= 2 * self.nodes.len() || self.damping > MOST_DAMPING {
                break;
            }
            self.damping = (8.0 * self.damping).max(100.0 * LEAST_DAMPING);
        }
    }

    fn direction(&mut self, aim: Aim) -> Reach {
        self.take_aim(aim);
        self.steer(std::iter::empty());
        self.respond(aim)
    }

    fn advance(&mut self, step: Step) {
        for (node, change) in self.nodes.iter_mut().zip(&self.direction) {
            node.advance(change, step);
        }
        self.flows
            .iter_mut()
            .flat_map(|flow| &mut flow.limit)
            .for_each(|limit| limit.advance(step));
        self.outputs
            .iter_mut()
            .for_each(|output| output.advance(step));
        self.measure();
    }
}
