//! A period's flat start: the voltages of the unloaded grid, and the load shared evenly.

use grid::Complex;
use grid::matpower::BusKind;

use super::Model;
use super::flow::Flows;
use super::node::Nodes;
use super::output::Outputs;
use crate::conditions::Conditions;
use crate::lanes::*;
use crate::margin::Margin;
use crate::transmission::{Islands, Supply};

/// The range of a spare bus, or a dead one.
const ANY_RANGE: [f64; 2] = [0.9, 1.1];
/// The first price of active power, as a share of the dearest.
const FIRST_PRICE: f64 = 0.3;

impl Model<'_> {
    pub(super) fn flat_nodes(
        &self,
        outlook: &Conditions,
        islands: &Islands,
        barrier: f64,
    ) -> Vec<Nodes> {
        let (buses, loads) = (&self.grid.buses, self.grid.loads(outlook));
        let mut ranges = self.voltage_ranges(outlook);
        ranges.resize(islands.len(), ANY_RANGE);
        for (range, island) in ranges.iter_mut().zip(islands) {
            *range = island.map_or(ANY_RANGE, |_| *range);
        }
        let nodes = |first: usize| {
            let bus = |lane: usize| buses.get(first + lane);
            let range = [0, 1].map(|end| by_lane(|lane| ranges[first + lane][end]));
            let room = |bus: usize| outlook.margins.of_voltage(bus, ranges[bus]);
            let room = [0, 1].map(|end| by_lane(|lane| room(first + lane)[end]));
            let is_real = |lane| bus(lane).is_some_and(|bus| bus.kind != BusKind::Isolated);
            let price = by_lane(|lane| f64::from(is_real(lane)) * FIRST_PRICE * self.dearest_mwh);
            let unloaded = pairs_by_lane(|lane| self.grid.unloaded[first + lane]);
            let mut nodes = Nodes::new(unloaded, (range, room), price, self.penalties, barrier);
            let live = |lane: usize| islands[first + lane].and(bus(lane));
            nodes.load =
                pairs_by_lane(|lane| live(lane).map_or(Complex::ZERO, |_| loads[first + lane]));
            nodes.shunt =
                pairs_by_lane(|lane| live(lane).map_or(Complex::ZERO, |bus| bus.shunt.conj()));
            nodes.is_anchor = std::array::from_fn(|lane| {
                islands[first + lane].is_none_or(|root| root == first + lane)
            });
            nodes
        };
        (0..islands.len()).step_by(LANES).map(nodes).collect()
    }

    pub(super) fn flat_flows(
        &self,
        outlook: &Conditions,
        islands: &Islands,
        barrier: f64,
    ) -> Vec<Flows<'_>> {
        let groups = self
            .grid
            .groups
            .iter()
            .zip(self.grid.branches.chunks(LANES));
        let flows = groups.enumerate().map(|(index, (group, branches))| {
            let margins = std::array::from_fn(|lane| {
                let rating = branches.get(lane).and_then(|it| it.rating);
                let margin = outlook.margins.kept(index * LANES + lane);
                rating.map_or_else(Margin::default, |mva| margin.capped(mva))
            });
            let live = by_lane(|lane| {
                let branch = branches.get(lane).filter(|b| islands[b.buses[0]].is_some());
                f64::from(branch.is_some_and(|b| !outlook.branches_out.contains(&b.row)))
            });
            Flows::new(
                group,
                live,
                margins,
                self.penalties.overload_per_mva,
                barrier,
            )
        });
        flows.collect()
    }

    pub(super) fn flat_outputs(
        &self,
        outlook: &Conditions,
        islands: &Islands,
        exchanges: &[Complex],
        barrier: f64,
    ) -> Vec<Outputs<'_>> {
        let is_live = |supply: &&Supply| islands[supply.feeds[0].bus].is_some();
        let running: Vec<_> = self
            .grid
            .running(outlook, &outlook.dc_ways_closed, outlook.watch.is_some())
            .filter(is_live)
            .collect();
        let loads = self.grid.loads(outlook);
        let demand: f64 = loads.iter().chain(exchanges).map(|s| s.re).sum();
        let active = running.iter().filter(|supply| supply.is_generation());
        let capacity: f64 = active
            .map(|supply| supply.limits_in(outlook)[1].max(0.0))
            .sum();
        let outputs = running.chunks(LANES).map(|supplies| {
            let supply = |lane: usize| supplies.get(lane).copied().unwrap_or(&self.grid.idle);
            Outputs::new(
                std::array::from_fn(supply),
                outlook,
                demand / capacity.max(1.0),
                self.money,
                barrier,
            )
        });
        outputs.collect()
    }
}
