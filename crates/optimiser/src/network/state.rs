//! What a period's iterate means: its cost, a bound on that cost, and the state of the grid.

use grid::Complex;
use grid::matpower::BusKind;
use summary::{Element, Kind, Violations};

use super::block::{ANGLE, VOLTAGE, Vector};
use super::flow::Flows;
use super::guard::Guards;
use super::node::PER_PU;
use super::{GridIterate, RAMP_WEIGHT, REFERENCE_PRICE, UNSERVED_WEIGHT, VOLTAGE_WEIGHT};
use crate::GridState;
use crate::lanes::*;
use crate::limit::Soft;
use crate::secure::Key;
use crate::state::TOLERANCE;
use crate::transmission::{Owner, loading};

/// The lower bound holds for angles, in radians, and voltages, in per unit, this near the iterate's.
const ANGLE_RADIUS: f64 = 0.1;
const VOLTAGE_RADIUS: f64 = 0.1;
/// And for a reserve within so many MW.
const RESERVE_RADIUS: f64 = 1e3;
/// No ordinary price is as far below zero as this.
const SURPLUS_PRICE: f64 = 3.0 * REFERENCE_PRICE;
/// The published figures together, weighted as their penalties are at first.
pub(crate) fn weighed(it: &Violations) -> f64 {
    let unserved = it.unserved_mw + it.unserved_mvar;
    it.overload_mva
        + UNSERVED_WEIGHT * unserved
        + VOLTAGE_WEIGHT * it.voltage_pu
        + RAMP_WEIGHT * it.ramp_mw
}

fn beyond(value: f64, tolerance: f64) -> f64 {
    if value > tolerance { value } else { 0.0 }
}

impl GridIterate<'_> {
    /// The cost of an hour: generation, insecurity, and the penalty for every violation.
    pub fn cost(&self) -> f64 {
        self.generation_cost() + self.insecurity() + self.penalty()
    }

    pub(super) fn insecurity(&self) -> f64 {
        let mva = |it: &Guards| dispatch!(simd => it.excess(simd));
        self.guards.as_ref().map_or(0.0, mva) * self.model.penalties.insecure_per_mva
    }

    /// The parts of the penalty, and of the insecurity, that are only for entering margins.
    pub(super) fn for_margins(&self) -> [f64; 2] {
        let penalties = self.model.penalties;
        let flows = self
            .flows
            .iter()
            .map(|it| dispatch!(simd => it.entered(simd)));
        let guards = self
            .guards
            .iter()
            .map(|it| dispatch!(simd => it.entered(simd)));
        let nodes = self
            .nodes
            .iter()
            .map(|it| dispatch!(simd => it.entered(simd)));
        [
            flows.sum::<f64>() * penalties.overload_per_mva
                + nodes.sum::<f64>() * (penalties.voltage_per_pu / PER_PU),
            guards.sum::<f64>() * penalties.insecure_per_mva,
        ]
    }

    /// What [the bound](Self::lower_bound) would lose if no margins were kept, of those whose prices are at least this share of their penalties.
    pub fn rent_of_margins(&self, share: f64) -> f64 {
        let penalties = self.model.penalties;
        let [of_flows, of_guards, of_nodes] = [
            penalties.overload_per_mva,
            penalties.insecure_per_mva,
            penalties.voltage_per_pu / PER_PU,
        ]
        .map(|it| share * it);
        let flows = self
            .flows
            .iter()
            .map(|it| dispatch!(simd => it.rent(simd, of_flows)));
        let guards = self
            .guards
            .iter()
            .map(|it| dispatch!(simd => it.rent(simd, of_guards)));
        let nodes = self
            .nodes
            .iter()
            .map(|it| dispatch!(simd => it.rent(simd, of_nodes)));
        flows.chain(guards).chain(nodes).sum()
    }

    /// The multiplier of each limit on a transfer.
    pub fn transfer_prices(&self) -> Vec<(Key, f64)> {
        let prices = |it: &Guards| dispatch!(simd => it.transfer_prices(simd));
        self.guards.as_ref().map(prices).unwrap_or_default()
    }

    /// What the insecurity leaves out, since steps have yet to take in broken guards.
    pub fn unpaid_insecurity(&self) -> f64 {
        self.guards.as_ref().map_or(0.0, Guards::unpaid) * self.model.penalties.insecure_per_mva
    }

    pub(super) fn generation_cost(&self) -> f64 {
        dispatch!(simd => {
            let mut cost = zero(simd);
            for outputs in &self.outputs {
                cost += outputs.cost(simd);
            }
            cost.reduce_sum()
        })
    }

    pub fn penalty(&self) -> f64 {
        let penalties = self.model.penalties;
        dispatch!(simd => {
            let mut cost = zero(simd);
            for balance in self.balances() {
                cost += balance.excess(simd).abs() * penalties.unserved_per_mw;
            }
            for limit in self.nodes.iter().flat_map(|nodes| &nodes.limits) {
                cost += limit.excess(simd).max(0.0) * (penalties.voltage_per_pu / PER_PU);
            }
            for limit in self.flows.iter().flat_map(Flows::all_limits) {
                cost += limit.excess(simd).max(0.0) * penalties.overload_per_mva;
            }
            cost.reduce_sum()
        })
    }

    /// Whether every bus's balance and every limit is met, or paid for, but for rounding.
    pub fn is_balanced(&self) -> bool {
        dispatch!(simd => {
            let mut mismatch = zero(simd);
            for balance in self.balances() {
                mismatch = worst(mismatch, balance.residual(simd).abs());
            }
            for limit in self.own_limits() {
                mismatch = worst(mismatch, limit.unpaid(simd));
            }
            mismatch.reduce_max() <= TOLERANCE
        }) && self.guards.as_ref().is_none_or(Guards::are_paid_for)
    }

    /// What removing a small mismatch would cost, so that no tolerance passes for a saving: in the grid's own equations, and in its guards.
    pub fn cost_of_mismatch(&self) -> [f64; 2] {
        dispatch!(simd => {
            let unpaid = |limit: &Soft| limit.dual(simd) * limit.unpaid(simd).max(0.0);
            let (mut own, mut of_guards) = (zero(simd), zero(simd));
            for balance in self.balances() {
                own += balance.signed_dual(simd) * balance.residual(simd);
            }
            for limit in self.own_limits() {
                own += unpaid(limit);
            }
            for limit in self.guards.iter().flat_map(|it| &it.limits) {
                of_guards += unpaid(limit);
            }
            [own.reduce_sum(), of_guards.reduce_sum()]
        })
    }

    pub(super) fn balances(&self) -> impl Iterator<Item = &Soft> {
        self.nodes.iter().flat_map(|nodes| &nodes.balance)
    }

    pub(super) fn own_limits(&self) -> impl Iterator<Item = &Soft> {
        let voltages = self.nodes.iter().flat_map(|nodes| &nodes.limits);
        voltages.chain(self.flows.iter().flat_map(Flows::all_limits))
    }

    pub(super) fn limits(&self) -> impl Iterator<Item = &Soft> {
        let guards = self.guards.iter().flat_map(|it| &it.limits);
        self.own_limits().chain(guards)
    }

    pub fn mean_price(&self) -> f64 {
        let prices = &self.prices[..self.model.grid.buses.len()];
        prices.iter().map(Complex::l1_norm).sum::<f64>() / prices.len() as f64
    }

    /// How far the mean price of power is below zero, if only a penalty could put it there, or else 0.
    pub fn surplus_depth(&self) -> f64 {
        let prices = &self.prices[..self.model.grid.buses.len()];
        let depth = -prices.iter().map(|it| it.re).sum::<f64>() / prices.len() as f64;
        beyond(depth, SURPLUS_PRICE)
    }

    /// The scale of the period's prices.
    pub(super) fn price_level(&self) -> f64 {
        self.model.dearest_mwh.max(self.mean_price())
    }

    /// With the equations linearised here and the exchanges as they are, no hour costs less.
    /// This is weak duality, so it holds for any multipliers within their penalties.
    pub fn lower_bound(&self) -> f64 {
        let lagrangian = dispatch!(simd => {
            let mut sum = zero(simd);
            for limit in self.limits() {
                sum += limit.dual(simd) * limit.value.load(simd);
            }
            for balance in self.balances() {
                sum += balance.signed_dual(simd) * balance.value.load(simd);
            }
            for outputs in &self.outputs {
                sum += outputs.cost(simd) - outputs.regret(outputs.price(simd, &self.prices));
            }
            sum.reduce_sum()
        });
        lagrangian - self.doubt()
    }

    /// The most that the gradient in angles and voltages could take off the Lagrangian.
    pub fn doubt(&self) -> f64 {
        let mut pull = vec![[0.0; 4]; self.prices.len()];
        dispatch!(simd => self.gradient(simd, None, &mut pull));
        let doubt =
            |left: &Vector| ANGLE_RADIUS * left[ANGLE].abs() + VOLTAGE_RADIUS * left[VOLTAGE].abs();
        let reserve = pull
            .get(self.model.grid.hub())
            .map_or(0.0, |it| it[0].abs() + it[1].abs());
        pull.iter().map(doubt).sum::<f64>() + RESERVE_RADIUS * reserve
    }

    /// The same for other exchanges, which only shift it by what they pay.
    pub fn lower_bound_with(&self, exchanges: &[Complex]) -> f64 {
        let changes = exchanges
            .iter()
            .zip(&self.exchanges)
            .zip(self.site_prices());
        let payments = changes.map(|((new, old), price)| along(price, new - old));
        self.lower_bound() + payments.sum::<f64>()
    }

    /// If losses pay on the whole, the most that they could earn within the bound's reach, beyond
    /// their linear part. A branch loses its conductance times the square of the voltage across it.
    pub fn gain_from_losses(&self) -> f64 {
        let reach = ANGLE_RADIUS.hypot(VOLTAGE_RADIUS);
        let (mut cost, mut gain) = (0.0, 0.0);
        for (index, branch) in self.model.grid.branches.iter().enumerate() {
            let (flows, lane, [near, far]) =
                (&self.flows[index / LANES], index % LANES, branch.buses);
            let price = 0.5 * (self.prices[near].re + self.prices[far].re) * flows.live.0[lane];
            let ends = flows.power.map(|end| end.lane(lane));
            cost += price * (ends[0] + ends[1]).re;
            let voltage = self.nodes[near / LANES].voltage.0[near % LANES] - VOLTAGE_RADIUS;
            let by_rating = |mva: f64| (mva + loading(ends)) / (branch.stiffness() * voltage);
            let across = branch
                .rating
                .map_or(f64::INFINITY, by_rating)
                .min(2.0 * reach);
            gain += (-price * branch.conductance()).max(0.0) * across * across;
        }
        if cost < 0.0 { gain } else { 0.0 }
    }

    pub fn least_generation_cost(&self) -> f64 {
        dispatch!(simd => {
            let mut cost = zero(simd);
            for outputs in &self.outputs {
                cost += outputs.cost(simd) - outputs.regret(zero(simd));
            }
            cost.reduce_sum()
        })
    }

    pub fn prices(&self) -> Vec<f64> {
        self.by_row(|bus| self.prices[bus].re * self.model.money)
    }

    pub fn voltages(&self) -> Vec<Complex> {
        let phasors = self.phasors();
        self.by_row(|bus| phasors[bus])
    }

    /// A value for each of the case's buses.
    fn by_row<T: Default>(&self, value: impl Fn(usize) -> T) -> Vec<T> {
        let numbers = self.model.grid.numbers.iter();
        numbers
            .map(|bus| bus.map_or_else(T::default, &value))
            .collect()
    }

    /// Violations come from the exact AC equations, so they are true even of an unfinished iterate.
    pub fn state(&self) -> GridState {
        let (grid, case) = (self.model.grid, self.model.grid.case());
        let mut generation = vec![Complex::ZERO; case.generators.len()];
        let mut dc_flows = vec![[Complex::ZERO; 2]; case.dc_lines.len()];
        for outputs in &self.outputs {
            for (supply, value) in outputs.supplies.iter().zip(outputs.value.0) {
                match supply.owner {
                    Owner::Generator(row) => generation[row] += supply.feeds[0].power * value,
                    Owner::DcLine(row, _) => {
                        let to = grid.numbers[case.dc_lines[row].buses[1]];
                        for feed in supply.feeds.iter().filter(|it| it.bus < grid.hub()) {
                            dc_flows[row][usize::from(Some(feed.bus) == to)] -= feed.power * value;
                        }
                    }
                    Owner::Curve(_) | Owner::Nobody => {}
                }
            }
        }
        let mut state = GridState {
            voltages: self.voltages(),
            prices: self.prices(),
            generation,
            flows: vec![[Complex::ZERO; 2]; case.branches.len()],
            dc_flows,
            bottlenecks: self.bottlenecks(),
            breaches: Vec::new(),
            violations: Violations::default(),
        };
        self.add_branches(&mut state);
        self.add_buses(&mut state);
        state
    }

    fn add_branches(&self, state: &mut GridState) {
        for (index, branch) in self.model.grid.branches.iter().enumerate() {
            let (flows, lane) = (&self.flows[index / LANES], index % LANES);
            let mut ends = flows.power.map(|end| end.lane(lane));
            let element = || Element::Branch(branch.row as u32 + 1);
            if let Some(rating) = branch.rating {
                state.note(Kind::Overload, loading(ends) - rating, element);
            }
            let [first, second] = branch
                .buses
                .map(|bus| self.nodes[bus / LANES].angle.0[bus % LANES]);
            state.note(
                Kind::Angle,
                flows.live.0[lane] * branch.angle_excess_mw(first - second),
                element,
            );
            if branch.is_reversed {
                ends.reverse();
            }
            state.flows[branch.row] = ends;
        }
    }

    fn add_buses(&self, state: &mut GridState) {
        let grid = self.model.grid;
        for (group, (nodes, buses)) in self.nodes.iter().zip(grid.buses.chunks(LANES)).enumerate() {
            let [below, above] = dispatch!(simd => {
                let [below, above] = nodes.excesses(simd);
                [below.to_array(), above.to_array()]
            });
            for (lane, bus) in buses.iter().enumerate() {
                let [p, q] = nodes.balance.each_ref().map(|it| it.value.0[lane]);
                if bus.kind == BusKind::Isolated {
                    // A capability curve, whose sides are weighted at least twice.
                    let row = || grid.curve_at(group * LANES + lane) as u32 + 1;
                    state.note(Kind::Overload, 0.5 * p.hypot(q), || {
                        Element::Generator(row())
                    });
                } else {
                    state.note(Kind::LowVoltage, below[lane], || Element::Bus(bus.id));
                    state.note(Kind::HighVoltage, above[lane], || Element::Bus(bus.id));
                    state.note_imbalance(Complex::new(p, q), bus.id);
                }
            }
        }
    }
}
