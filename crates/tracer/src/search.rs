//! One iteration of the search, for sixteen lanes at one end of the band.
//!
//! The unknowns are the devices' positions and the limits' multipliers. [`Search::evaluate`] finds
//! the flows and prices that follow from them, and [`Search::step`] takes a Newton step. There is
//! no line search: each unknown is clipped by itself.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};

use crate::algebra::{mask, splat};
use crate::course::Course;
use crate::devices::Devices;
use crate::goal::Goals;
use crate::limits::{Limits, Verdict};
use crate::mend::Mender;
use crate::mesh::{flow::Flow, step::Step};
use crate::model::Model;
use crate::plan::Plan;
use crate::ring::{Estimate, Estimates, Path, Ring};
use crate::tree::{self, Cell};
use crate::walk::{SetAside, Walker};
use crate::{LANES, Task};

/// A first sweep that moves a squared voltage by more than this started too far off to be used.
const STALE: f32 = 0.035;

/// The share of what a mend takes from the goal that counts as lost. The optimum must give up some too.
const MEND_COST: f32 = 0.3;
/// The share of its tolerance that rounding may leave unmended.
const MEND_ROUNDING: f32 = 0.1;

/// Working space, which holds nothing of value between solves.
pub struct Search<'a> {
    pub model: &'a Model,
    pub devices: Devices,
    pub limits: Limits,
    goals: Goals,
    pub cells: Vec<Cell>,
    set_aside: Vec<SetAside>,
    exchange: C32s,
    core_flow: Flow,
    core_step: Step,
    mender: Mender,
    /// Whether nothing has been evaluated since the start.
    is_fresh: bool,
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
            devices: Devices::new(model),
            limits: Limits::default(),
            goals: Goals::default(),
            cells: vec![Cell::default(); model.sections.len()],
            set_aside: vec![SetAside::default(); model.deepest_nest()],
            exchange: C32s::ZERO,
            core_flow: Flow::default(),
            core_step: Step::default(),
            mender: Mender::default(),
            is_fresh: true,
        }
    }

    /// Sets each lane's loads and device ranges, and fits the ring to them.
    pub fn load(&mut self, tasks: &[Task; LANES], ring: &mut Ring) {
        let mut direction = C32s::ZERO;
        for (lane, task) in tasks.iter().enumerate() {
            direction.set_lane(lane, task.goal.direction());
        }
        ring.fit(self.model);
        dispatch!(simd => {
            ring.flatten(simd, &direction);
            self.devices.load(simd, self.model, tasks, &ring.estimates.sections);
        });
        ring.widen(self.devices.slots);
    }

    /// Starts from each section's estimate, or from a flat profile if there are none.
    pub fn start(&mut self, plans: &[Plan; LANES], path: &mut Path, estimates: Option<&Estimates>) {
        self.goals = Goals::new(plans);
        self.limits.prepare(self.model, plans);
        let interface = F32s(plans.map(|plan| plan.interface));
        dispatch!(simd => {
            path.multipliers.recall(simd, &mut self.limits);
            let flat = Estimate {
                price: (path.tether.load(simd) - self.goals.direction.load(simd)).into(),
                ..Estimate::default()
            };
            for (index, cell) in self.cells.iter_mut().enumerate() {
                let estimate = estimates.map_or(&flat, |estimates| &estimates.sections[index]);
                cell.voltage.store(interface.load(simd) + estimate.rise.load(simd));
                cell.price = estimate.price;
                if let Some(mesh) = &self.model.mesh && index < self.model.core {
                    let lean = estimates.map_or(&F32s::ZERO, |estimates| &estimates.leans[index]);
                    self.core_flow.start(mesh, index, cell.voltage.load(simd), lean.load(simd));
                }
            }
            self.devices.admit(simd, &mut path.positions);
        });
        self.is_fresh = true;
    }

    /// Records where the last evaluation left each section.
    pub fn estimate(&self, estimates: &mut Estimates) {
        dispatch!(simd => {
            let interface = self.cells[0].voltage.load(simd);
            for (estimate, cell) in estimates.sections.iter_mut().zip(&self.cells) {
                estimate.rise.store(cell.voltage.load(simd) - interface);
                estimate.price = cell.price;
            }
            if let Some(mesh) = &self.model.mesh {
                for (node, lean) in estimates.leans.iter_mut().enumerate() {
                    lean.store(self.core_flow.lean(simd, mesh, node));
                }
            }
        });
    }

    /// Finds the flows and prices. Returns the most that this moved any squared voltage.
    fn sweep(&mut self, path: &Path) -> F32s {
        dispatch!(simd => self.sweep_lanes(simd, path).into())
    }

    /// Sweeps, and linearises the devices and limits there.
    pub fn evaluate(&mut self, courses: &[Course; LANES], path: &Path) -> Report {
        let each = |value: fn(&Course) -> f32| F32s(courses.each_ref().map(value));
        self.devices.barrier = each(|course| course.plan.device_barrier * course.heat);
        self.limits.aim.barrier = each(|course| course.plan.limit_barrier * course.heat);
        self.devices.damping = each(Course::damping);
        let mut moved = self.sweep(path);
        let mut lanes = courses.iter().zip(moved.0);
        let is_stale = lanes.any(|(course, moved)| !course.finished && moved > STALE);
        if std::mem::take(&mut self.is_fresh) && is_stale {
            moved = self.sweep(path);
        }
        dispatch!(simd => {
            let verdict = self.limits.judge(simd, self.model, &mut self.cells);
            let devices = self.devices.respond(simd, &path.positions, &mut self.cells);
            let goal = self.goals.gap(simd, self.exchange.load(simd), self.cells[0].price.load(simd));
            let gap = (devices + goal + verdict.gap.load(simd)).into();
            Report { limits: verdict, exchange: self.exchange, gap, moved }
        })
    }

    /// Plans how to bring every limit within each lane's `tolerance`, and reports as if it had been.
    pub fn plan_mend(&mut self, tolerance: &F32s, path: &Path, report: &Report) -> Report {
        dispatch!(simd => {
            let tolerance = tolerance.load(simd);
            let mended = self.mender.plan(self.model, &self.devices, &path.positions, &self.limits, tolerance);
            let mut report = *report;
            let (price, exchange) = (self.cells[0].price.load(simd), self.exchange.load(simd));
            let strayed = self.goals.gap(simd, exchange + mended.change, price) - self.goals.gap(simd, exchange, price);
            let cost = price.dot(mended.change).abs();
            report.gap.accumulate(cost.mul_add(MEND_COST, strayed));
            report.exchange.accumulate(mended.change);
            report.limits.excess.store(tolerance.mul_add(1.0 - MEND_ROUNDING, mended.left));
            report.limits.slack.store(self.limits.aim.slack_within(tolerance));
            report
        })
    }

    /// Copies the positions of some lanes, as the planned mend leaves them.
    pub fn mend(&mut self, lanes: [bool; LANES], from: &[C32s], to: &mut [C32s]) {
        dispatch!(simd => self.mender.carry_out(simd, mask(simd, lanes), self.model, &self.devices, (from, to)));
    }

    /// Takes each lane's share of the step from the last evaluation.
    pub fn step(&mut self, share: &F32s, path: &mut Path) {
        dispatch!(simd => self.take_step(share.load(simd), path));
    }

    #[inline(always)]
    fn sweep_lanes<S: Simd>(&mut self, simd: S, path: &Path) -> F32<S> {
        let (model, cells, devices) = (self.model, &mut self.cells[..], &self.devices);
        let limits = &mut self.limits;
        cells[0]
            .price
            .store(path.tether.load(simd) - self.goals.direction.load(simd));
        for (cell, section) in cells.iter_mut().zip(&model.sections) {
            cell.flow = C32s::ZERO;
            cell.pressure
                .store(C32::splat(simd, section.shunt).dot(cell.price.load(simd)));
        }
        limits.press(simd, model, cells);
        let reader = devices.powers.reader(&path.positions);
        let walker = Walker {
            model,
            reader,
            set_aside: &mut self.set_aside,
        };
        tree::gather(simd, walker, cells, limits);
        let (exchange, moved) = match &model.mesh {
            Some(mesh) => self
                .core_flow
                .evaluate(simd, model, mesh, reader, cells, limits),
            None => (cells[0].flow.load(simd), splat(simd, 0.0)),
        };
        self.exchange.store(exchange);
        for (cell, section) in cells.iter_mut().zip(&model.sections[..model.core]) {
            cell.clear_response(C32::splat(simd, section.shunt));
        }
        tree::spread(simd, model, cells, limits).max(moved)
    }

    #[inline(always)]
    fn take_step<S: Simd>(&mut self, share: F32<S>, path: &mut Path) {
        let (simd, model, cells) = (share.simd, self.model, &mut self.cells[..]);
        let limits = &mut self.limits;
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
                .substitute(share, model, mesh, &mut self.core_flow, cells, limits);
        }
        tree::substitute(share, model, cells, limits);
        limits.step_voltages(share, model, cells);
        self.devices.step(share, &mut path.positions, cells);
    }
}
