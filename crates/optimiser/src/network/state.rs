//! What a period's iterate means: its cost, a bound on that cost, and the state of the grid.

use grid::Complex;

use super::block::{ANGLE, VOLTAGE};
use super::node::{Node, PER_PU};
use super::{GridIterate, along};
use crate::barrier::Soft;

/// The lower bound holds for angles, in radians, and voltages, in per unit, this near the iterate's.
const ANGLE_RADIUS: f64 = 0.1;
const VOLTAGE_RADIUS: f64 = 0.1;
/// Smaller violations than these are rounding, in MW and in thousandths of a per unit.
const TOLERANCE: f64 = 1e-3;

/// One period's AC power flow. Each list has the case's own rows, with zero for what is off.
#[derive(Clone, Debug, PartialEq)]
pub struct GridState {
    pub voltages: Vec<Complex>,
    /// What one more MWh would cost at each bus.
    pub prices: Vec<f64>,
    pub generation: Vec<Complex>,
    /// The power that enters each branch at its from end, and at its to end.
    pub flows: Vec<[Complex; 2]>,
    pub violations: Violations,
}

impl GridState {
    /// The larger of the powers at a branch's two ends.
    pub fn loading_mva(&self, row: usize) -> f64 {
        let [from, to] = self.flows[row];
        from.norm_sqr().max(to.norm_sqr()).sqrt()
    }
}

/// The worst of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Violations {
    pub overload_mva: f64,
    pub voltage_pu: f64,
    /// The sum over buses of what fails to balance, in MVA.
    pub unserved_mva: f64,
}

impl Violations {
    pub fn worst(self, other: Self) -> Self {
        Self {
            overload_mva: self.overload_mva.max(other.overload_mva),
            voltage_pu: self.voltage_pu.max(other.voltage_pu),
            unserved_mva: self.unserved_mva.max(other.unserved_mva),
        }
    }
}

impl GridIterate<'_> {
    /// The cost of an hour: generation, and the penalty for every violation.
    pub fn cost(&self) -> f64 {
        let penalties = self.model.penalties;
        let passed = |limit: &Soft| limit.excess().max(0.0);
        let nodes = self.nodes.iter();
        let unserved: f64 = nodes
            .clone()
            .flat_map(|n| &n.balance)
            .map(|b| b.excess().abs())
            .sum();
        let voltage: f64 = nodes.flat_map(|node| &node.limits).map(passed).sum();
        let overload: f64 = self
            .flows
            .iter()
            .flat_map(|flow| &flow.limit)
            .map(passed)
            .sum();
        self.outputs.iter().map(|output| output.cost()).sum::<f64>()
            + penalties.unserved_per_mw * unserved
            + penalties.voltage_per_pu * voltage / PER_PU
            + penalties.overload_per_mva * overload
    }

    /// The largest error in any bus's balance or any limit, in MW. It is infinite after a breakdown.
    fn mismatch(&self) -> f64 {
        let balances = self
            .nodes
            .iter()
            .flat_map(|node| &node.balance)
            .map(|b| b.residual().abs());
        let errors = balances.chain(self.limits().map(Soft::unpaid));
        errors.fold(0.0, |most, error| {
            if error.is_nan() {
                f64::INFINITY
            } else {
                most.max(error)
            }
        })
    }

    /// What removing a small mismatch would cost, so that no tolerance passes for a saving.
    pub fn cost_of_mismatch(&self) -> f64 {
        let balances = self.nodes.iter().flat_map(|node| &node.balance);
        let limits = self
            .limits()
            .map(|limit| limit.dual() * limit.unpaid().max(0.0));
        balances
            .map(|balance| balance.signed_dual() * balance.residual())
            .chain(limits)
            .sum()
    }

    fn limits(&self) -> impl Iterator<Item = &Soft> {
        let voltages = self.nodes.iter().flat_map(|node| &node.limits);
        voltages.chain(self.flows.iter().flat_map(|flow| &flow.limit))
    }

    pub fn mean_price(&self) -> f64 {
        self.nodes
            .iter()
            .map(|node| node.price().l1_norm())
            .sum::<f64>()
            / self.nodes.len() as f64
    }

    pub fn is_balanced(&self) -> bool {
        self.mismatch() <= TOLERANCE
    }

    /// With the equations linearised here and the exchanges as they are, no hour costs less.
    /// This is weak duality, so it holds for any multipliers within their penalties.
    pub fn lower_bound(&self) -> f64 {
        let mut bound: f64 = self.limits().map(|limit| limit.dual() * limit.value).sum();
        for output in &self.outputs {
            let price = self.nodes[output.bus].balance[output.axis].signed_dual();
            bound += output.cost() - output.regret(price);
        }
        let mut pull = vec![[0.0; 4]; self.nodes.len()];
        self.gradient(Soft::dual, &mut pull);
        for (node, left) in self.nodes.iter().zip(pull) {
            bound += node
                .balance
                .iter()
                .map(|b| b.signed_dual() * b.value)
                .sum::<f64>();
            bound -= ANGLE_RADIUS * left[ANGLE].abs() + VOLTAGE_RADIUS * left[VOLTAGE].abs();
        }
        bound
    }

    /// The same for other exchanges, which only shift it by what they pay.
    pub fn lower_bound_with(&self, exchanges: &[Complex]) -> f64 {
        let changes = exchanges.iter().zip(&self.exchanges).enumerate();
        self.lower_bound()
            + changes
                .map(|(site, (new, old))| along(self.price(site), new - old))
                .sum::<f64>()
    }

    pub fn least_generation_cost(&self) -> f64 {
        self.outputs
            .iter()
            .map(|output| output.cost() - output.regret(0.0))
            .sum()
    }

    pub fn prices(&self) -> Vec<f64> {
        self.by_row(|node| node.price().re)
    }

    /// A value for each of the case's buses.
    fn by_row<T: Default>(&self, value: impl Fn(&Node) -> T) -> Vec<T> {
        let grid = self.model.grid;
        let buses = grid.case().buses.iter().map(|bus| grid.bus(bus.id));
        buses
            .map(|bus| bus.map_or_else(T::default, |bus| value(&self.nodes[bus.0])))
            .collect()
    }

    /// Violations come from the exact AC equations, so they are true even of an unfinished iterate.
    pub fn state(&self) -> GridState {
        let case = self.model.grid.case();
        let beyond = |value: f64, tolerance: f64| if value > tolerance { value } else { 0.0 };
        let mut violations = Violations::default();
        let mut generation = vec![Complex::ZERO; case.generators.len()];
        for output in &self.outputs {
            generation[output.row] += [Complex::ONE, Complex::I][output.axis] * output.value;
        }
        let mut flows = vec![[Complex::ZERO; 2]; case.branches.len()];
        for ends in self.flows.chunks_exact(2) {
            flows[ends[0].end.row] = [ends[0].power, ends[1].power];
        }
        for flow in self.flows.iter().filter(|flow| flow.limit.is_some()) {
            let overload = beyond(flow.power.norm() - flow.end.rating, TOLERANCE);
            violations.overload_mva = violations.overload_mva.max(overload);
        }
        for node in &self.nodes {
            let [below, above] = node.excesses();
            let outside = beyond(below.max(above), TOLERANCE / PER_PU);
            violations.voltage_pu = violations.voltage_pu.max(outside);
            violations.unserved_mva += beyond(
                node.balance[0].value.hypot(node.balance[1].value),
                2.0 * TOLERANCE,
            );
        }

        GridState {
            voltages: self.by_row(|node| Complex::from_polar(node.voltage, node.angle)),
            prices: self.prices(),
            generation,
            flows,
            violations,
        }
    }
}
