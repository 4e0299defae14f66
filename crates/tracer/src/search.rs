//! One iteration of the search, for sixteen lanes at one end of the band.
//!
//! The unknowns are the devices' positions and the limits' multipliers. [`Search::evaluate`] finds
//! the flows and prices that follow from them, and [`Search::step`] takes a Newton step. There is
//! no line search: each unknown is clipped by itself.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};
use num_complex::Complex32;

use crate::algebra::{scale_add, splat};
use crate::devices::Devices;
use crate::goal::Goals;
use crate::limits::{Limits, VOLTAGE_SCALE, Verdict};
use crate::mesh::{flow::Flow, step::Step};
use crate::model::Model;
use crate::ring::Path;
use crate::tree::{self, Cell};
use crate::{LANES, Task};

/// Working space, which holds nothing of value between solves.
pub struct Search<'a> {
    pub model: &'a Model,
    pub devices: Devices,
    pub goals: Goals,
    pub cells: Vec<Cell>,
    /// What each node's fixed loads draw.
    demand: Vec<C32s>,
    exchange: C32s,
    core_flow: Flow,
    core_step: Step,
}

/// What an evaluation says of each lane.
#[derive(Clone, Copy)]
pub struct Report {
    pub limits: Verdict,
    pub exchange: C32s,
    /// An estimate of what the goal could still gain.
    pub gap: F32s,
    /// The most that the evaluation moved any squared voltage, which bounds its own error.
    pub moved: F32s,
}

impl<'a> Search<'a> {
    pub fn new(model: &'a Model) -> Self {
        Self {
            model,
            devices: Devices::default(),
            goals: Goals::default(),
            cells: vec![Cell::default(); model.nodes.len()],
            demand: vec![C32s::ZERO; model.nodes.len()],
            exchange: C32s::ZERO,
            core_flow: Flow::default(),
            core_step: Step::default(),
        }
    }

    /// Sets each lane's loads and device ranges.
    pub fn load(&mut self, tasks: &[Task; LANES]) {
        let periods = tasks.map(|task| &self.model.periods[task.period].demand);
        let uniform = tasks.iter().all(|task| task.period == tasks[0].period);
        dispatch!(simd => {
            for (node, demand) in self.demand.iter_mut().enumerate() {
                *demand = C32s::splat(periods[0][node]);
                for lane in (1..LANES).filter(|_| !uniform) {
                    demand.set_lane(lane, periods[lane][node]);
                }
            }
            self.devices.load(simd, self.model, tasks);
        });
    }

    /// Starts from a flat profile at each lane's squared interface voltage.
    pub fn start(&mut self, interface: F32s, path: &mut Path) {
        dispatch!(simd => {
            let price = path.tether.load(simd) - self.goals.direction.load(simd);
            for cell in &mut self.cells {
                cell.voltage = interface;
                cell.price.store(price);
            }
            self.devices.admit(simd, self.model, &mut path.positions);
        });
        if let Some(mesh) = &self.model.mesh {
            self.core_flow.start(mesh, &interface);
        }
    }

    /// Returns a lane to the middle of every range, with no multipliers.
    pub fn reset(lane: usize, path: &mut Path, limits: &mut Limits) {
        for position in path.positions.iter_mut().chain([&mut path.tether]) {
            position.set_lane(lane, Complex32::ZERO);
        }
        for price in limits.prices() {
            price.multiplier.0[lane] = 0.0;
        }
    }

    /// Improves the flows and prices, without preparing a step.
    pub fn settle(&mut self, path: &Path, limits: &mut Limits) {
        dispatch!(simd => { self.sweep(simd, path, limits); });
    }

    /// Finds the flows and prices, and linearises the devices and limits there.
    pub fn evaluate(&mut self, path: &Path, limits: &mut Limits) -> Report {
        dispatch!(simd => {
            let moved = self.sweep(simd, path, limits).into();
            let gap = self.linearise(simd, path, limits).into();
            Report { limits: limits.verdict, exchange: self.exchange, gap, moved }
        })
    }

    /// Takes each lane's share of the step from the last evaluation.
    pub fn step(&mut self, share: &F32s, path: &mut Path, limits: &mut Limits) {
        dispatch!(simd => self.take_step(share.load(simd), path, limits));
    }

    #[inline(always)]
    fn sweep<S: Simd>(&mut self, simd: S, path: &Path, limits: &mut Limits) -> F32<S> {
        let (model, cells) = (self.model, &mut self.cells[..]);
        cells[0]
            .price
            .store(path.tether.load(simd) - self.goals.direction.load(simd));
        for ((cell, node), demand) in cells.iter_mut().zip(&model.nodes).zip(&self.demand) {
            let shunt = C32::splat(simd, node.shunt);
            cell.flow
                .store(scale_add(shunt, cell.voltage.load(simd), demand.load(simd)));
            cell.pressure.store(shunt.dot(cell.price.load(simd)));
        }
        self.devices.inject(simd, model, &path.positions, cells);
        for voltage in &limits.voltages {
            let priced = voltage.price.multiplier.load(simd) * voltage.side.load(simd);
            cells[voltage.node]
                .pressure
                .accumulate(priced * model.nodes[voltage.node].strength);
        }
        for current in &limits.currents {
            if let Some(cell) = cells.get_mut(current.line) {
                let priced =
                    current.price.multiplier.load(simd) * (-0.5 * model.lines[current.line].rating);
                cell.pressure.accumulate(priced / cell.voltage.load(simd));
            }
        }
        tree::gather(simd, model, cells);

        let screen = limits.begin(simd);
        let (exchange, moved) = match &model.mesh {
            Some(mesh) => self
                .core_flow
                .evaluate(simd, model, mesh, cells, limits, screen),
            None => (cells[0].flow.load(simd), splat(simd, 0.0)),
        };
        self.exchange.store(exchange);
        for (cell, node) in cells.iter_mut().zip(&model.nodes[..model.core]) {
            cell.clear_response(node.shunt);
        }
        tree::spread(simd, model, cells, limits, screen).max(moved)
    }

    /// Returns the gap.
    #[inline(always)]
    fn linearise<S: Simd>(&mut self, simd: S, path: &Path, limits: &mut Limits) -> F32<S> {
        for slot in 0..limits.voltages.len() {
            let node = limits.voltages[slot].node;
            let cell = &mut self.cells[node];
            let (push, stiffness) =
                limits.judge_voltage(slot, &self.model.nodes[node], cell.voltage.load(simd));
            cell.response.push.store(push);
            cell.response.stiffness.store(stiffness);
        }
        let devices = self
            .devices
            .respond(simd, self.model, &path.positions, &mut self.cells);
        let goal = self.goals.gap(
            simd,
            self.exchange.load(simd),
            self.cells[0].price.load(simd),
        );
        devices + goal + limits.verdict.gap.load(simd)
    }

    #[inline(always)]
    fn take_step<S: Simd>(&mut self, share: F32<S>, path: &mut Path, limits: &mut Limits) {
        let (simd, model, cells) = (share.simd, self.model, &mut self.cells[..]);
        tree::eliminate(simd, model, cells, limits);
        if let Some(mesh) = &model.mesh {
            self.core_step.eliminate(simd, model, mesh, cells, limits);
        }
        let root = &mut cells[0];
        let price = self.goals.step(
            simd,
            self.exchange.load(simd),
            root.price.load(simd),
            root.response.load(simd),
        );
        path.tether.accumulate(price * share);
        root.advance(price, splat(simd, 0.0), share);
        if let Some(mesh) = &model.mesh {
            self.core_step.substitute(share, model, mesh, cells, limits);
        }
        tree::substitute(share, model, cells, limits);
        for voltage in &mut limits.voltages {
            let change = cells[voltage.node].change(simd).1 * voltage.side.load(simd);
            voltage.price.step(
                change * (VOLTAGE_SCALE * model.nodes[voltage.node].ratio),
                share,
            );
        }
        self.devices.step(share, model, &mut path.positions, cells);
    }
}
