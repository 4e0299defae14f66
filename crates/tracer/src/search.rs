//! One iteration of the search, for sixteen lanes at one end of the band.
//!
//! The unknowns are the devices' positions and the limits' multipliers. [`Search::evaluate`] finds
//! the flows and prices that follow from them, and [`Search::step`] takes a Newton step. There is
//! no line search: each unknown is clipped by itself.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

use crate::algebra::splat;
use crate::devices::Devices;
use crate::goal::Goals;
use crate::limits::{Limits, Verdict};
use crate::mesh::{flow::Flow, step::Step};
use crate::model::Model;
use crate::plan::Plan;
use crate::ring::Path;
use crate::tree::{self, Cell};
use crate::walk::{SetAside, Walker};
use crate::{LANES, Task};

/// Working space, which holds nothing of value between solves.
pub struct Search<'a> {
    pub model: &'a Model,
    pub devices: Devices,
    pub goals: Goals,
    pub cells: Vec<Cell>,
    set_aside: Vec<SetAside>,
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
            cells: vec![Cell::default(); model.sections.len()],
            set_aside: Vec::new(),
            exchange: C32s::ZERO,
            core_flow: Flow::default(),
            core_step: Step::default(),
        }
    }

    /// Sets each lane's loads and device ranges.
    pub fn load(&mut self, tasks: &[Task; LANES]) {
        dispatch!(simd => self.devices.load(simd, self.model, tasks));
    }

    /// Returns the `cold` lanes to the middle of every range, with no multipliers. Then makes a
    /// first estimate of every lane's flows and prices, from a flat profile.
    pub fn start(
        &mut self,
        plans: &[Plan; LANES],
        cold: [bool; LANES],
        path: &mut Path,
        limits: &mut Limits,
    ) {
        for lane in (0..LANES).filter(|&lane| cold[lane]) {
            path.clear_positions(lane);

            for price in limits.prices() {
                price.multiplier.0[lane] = 0.0;
            }
        }
        self.goals = Goals::new(plans);
        let interface = F32s(plans.map(|plan| plan.interface));
        dispatch!(simd => {
            let price = path.tether.load(simd) - self.goals.direction.load(simd);
            for cell in &mut self.cells {
                cell.voltage = interface;
                cell.price.store(price);
            }
            self.devices.admit(simd, &mut path.positions);
        });
        if let Some(mesh) = &self.model.mesh {
            self.core_flow.start(mesh, &interface);
        }
        self.sweep(path, limits);
    }

    /// Finds the flows and prices. Returns the most that this moved any squared voltage.
    fn sweep(&mut self, path: &Path, limits: &mut Limits) -> F32s {
        dispatch!(simd => self.sweep_lanes(simd, path, limits).into())
    }

    /// Sweeps, and linearises the devices and limits there.
    pub fn evaluate(&mut self, path: &Path, limits: &mut Limits) -> Report {
        let moved = self.sweep(path, limits);
        dispatch!(simd => {
            let verdict = limits.judge(simd, self.model, &mut self.cells);
            let devices = self.devices.respond(simd, &path.positions, &mut self.cells);
            let goal = self.goals.gap(simd, self.exchange.load(simd), self.cells[0].price.load(simd));
            let gap = (devices + goal + verdict.gap.load(simd)).into();
            Report { limits: verdict, exchange: self.exchange, gap, moved }
        })
    }

    /// Takes each lane's share of the step from the last evaluation.
    pub fn step(&mut self, share: &F32s, path: &mut Path, limits: &mut Limits) {
        dispatch!(simd => self.take_step(share.load(simd), path, limits));
    }

    #[inline(always)]
    fn sweep_lanes<S: Simd>(&mut self, simd: S, path: &Path, limits: &mut Limits) -> F32<S> {
        let (model, cells, devices) = (self.model, &mut self.cells[..], &self.devices);
        cells[0]
            .price
            .store(path.tether.load(simd) - self.goals.direction.load(simd));
        for (cell, section) in cells.iter_mut().zip(&model.sections) {
            cell.flow = C32s::ZERO;
            cell.pressure
                .store(C32::splat(simd, section.shunt).dot(cell.price.load(simd)));
        }
        limits.press(simd, model, cells);
        let walker = Walker {
            model,
            devices,
            positions: &path.positions,
            singles: devices.singles(),
            set_aside: &mut self.set_aside,
        };
        tree::gather(simd, walker, cells, limits);
        let (exchange, moved) = match &model.mesh {
            Some(mesh) => self.core_flow.evaluate(simd, model, mesh, cells, limits),
            None => (cells[0].flow.load(simd), splat(simd, 0.0)),
        };
        self.exchange.store(exchange);
        for (cell, section) in cells.iter_mut().zip(&model.sections[..model.core]) {
            cell.clear_response(C32::splat(simd, section.shunt));
        }
        tree::spread(simd, model, cells, limits).max(moved)
    }

    #[inline(always)]
    fn take_step<S: Simd>(&mut self, share: F32<S>, path: &mut Path, limits: &mut Limits) {
        let (simd, model, cells) = (share.simd, self.model, &mut self.cells[..]);
        tree::eliminate(simd, model, cells, limits);
        if let Some(mesh) = &model.mesh {
            self.core_step
                .eliminate(simd, model, mesh, &self.core_flow.flows, cells, limits);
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
            self.core_step
                .substitute(share, model, mesh, &self.core_flow.flows, cells, limits);
        }
        tree::substitute(share, model, cells, limits);
        limits.step_voltages(share, model, cells);
        self.devices.step(share, &mut path.positions, cells);
    }
}
