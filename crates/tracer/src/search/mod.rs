//! One iteration of the search, for sixteen lanes at one end of the band.
//!
//! The unknowns are the devices' positions and the limits' multipliers. [`Search::evaluate`] finds
//! the flows and prices that follow from them, and [`Search::step`] takes a Newton step. There is
//! no line search: each unknown is clipped by itself.

mod step;
mod sweep;

use grid::cache::ahead;
use grid::lanes::{C32s, F32s, dispatch, prelude::*};

use crate::algebra::mask;
use crate::devices::Devices;
use crate::following::Following;
use crate::goal::Goals;
use crate::laterals::Laterals;
use crate::limits::{Limits, Verdict};
use crate::mend::Mender;
use crate::mesh::flow::{Flow, Scratch};
use crate::mesh::step::{Step, Waiting};
use crate::model::{Calibration, Model};
use crate::plan::Plan;
use crate::response::Responses;
use crate::ring::{Estimate, Estimates, Path, Ring};
use crate::roster::Roster;
use crate::tree::Cell;
use crate::walk::SetAside;
use crate::{LANES, Task};

/// The share of what a mend takes from the goal that counts as lost. The optimum must give up some too.
const MEND_COST: f32 = 0.3;
/// The share of its tolerance that rounding may leave unmended.
const MEND_ROUNDING: f32 = 0.1;

/// Working space, which holds nothing of value between solves.
pub struct Search<'a> {
    pub model: &'a Model,
    pub calibration: Calibration,
    pub devices: Devices,
    pub limits: Limits,
    pub goals: Goals,
    pub cells: Vec<Cell>,
    responses: Vec<Responses>,
    roster: Roster,
    set_aside: Vec<SetAside>,
    pub exchange: C32s,
    laterals: Laterals,
    following: Following,
    /// As in the ring's estimates.
    leans: Vec<F32s>,
    /// By mesh.
    flows: Vec<Flow>,
    steps: Vec<Step>,
    scratch: Scratch,
    waiting: Waiting,
    mender: Mender,
    /// Whether nothing has been evaluated since the start.
    is_fresh: bool,
    /// Whether that start was from the last solution.
    is_carried: bool,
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
            calibration: Calibration::default(),
            devices: Devices::new(model),
            limits: Limits::default(),
            goals: Goals::default(),
            cells: vec![Cell::default(); model.sections.len()],
            responses: vec![Responses::default(); model.sections.len()],
            roster: Roster::default(),
            set_aside: vec![SetAside::default(); model.deepest_nest()],
            exchange: C32s::ZERO,
            laterals: Laterals::new(model),
            following: Following::new(model),
            leans: vec![F32s::ZERO; model.core],
            flows: model.meshes.iter().map(Flow::new).collect(),
            steps: model.meshes.iter().map(Step::new).collect(),
            scratch: Scratch::new(&model.meshes),
            waiting: Waiting::new(&model.meshes),
            mender: Mender::new(model),
            is_fresh: true,
            is_carried: false,
        }
    }

    /// Sets each lane's loads and device ranges, and fits the ring to them.
    pub fn load(&mut self, tasks: &[Task; LANES], ring: &mut Ring) {
        let mut direction = C32s::ZERO;
        for (lane, task) in tasks.iter().enumerate() {
            direction.set_lane(lane, task.goal.direction());
        }
        ring.fit(self.model);
        dispatch!(simd => ring.flatten(simd, &direction));
        dispatch!(simd => self.devices.enter(simd, self.model, tasks.each_ref().map(|task| task.period)));
        dispatch!(simd => self.devices.load(simd, self.model, tasks, &ring.estimates.sections));
        dispatch!(simd => self.following.enter(simd, self.model, tasks.each_ref().map(|task| task.period)));
        ring.widen(self.devices.slots);
    }

    /// Starts from each section's estimate, or from a flat profile if there are none.
    pub fn start(&mut self, plans: &[Plan; LANES], path: &mut Path, estimates: Option<&Estimates>) {
        self.is_carried = estimates.is_some();
        if self.is_carried {
            self.goals = Goals::new(plans);
        }
        self.limits.prepare(self.model, plans, &self.calibration);
        let interface = F32s(plans.map(|plan| plan.interface));
        dispatch!(simd => {
            path.multipliers.recall(simd, &mut self.limits);
            let flat = Estimate {
                price: (path.tether.load(simd) - self.goals.direction.load(simd)).into(),
                ..Estimate::default()
            };
            for (index, cell) in self.cells.iter_mut().map(ahead).enumerate() {
                let estimate = estimates.map_or(&flat, |estimates| ahead(&estimates.sections[index]));
                cell.voltage.store(interface.load(simd) + estimate.rise.load(simd));
                cell.price = estimate.price;
            }
            self.devices.admit(simd, &mut path.positions);
        });
        match estimates {
            Some(estimates) => self.leans.copy_from_slice(&estimates.leans),
            None => self.leans.fill(F32s::ZERO),
        }
        self.is_fresh = true;
    }

    /// Records where the last evaluation left each section.
    pub fn estimate(&self, estimates: &mut Estimates) {
        dispatch!(simd => {
            let interface = self.cells[0].voltage.load(simd);
            for (estimate, cell) in estimates.sections.iter_mut().map(ahead).zip(&self.cells) {
                estimate.rise.store(cell.voltage.load(simd) - interface);
                estimate.price = cell.price;
            }
        });
        estimates.leans.copy_from_slice(&self.leans);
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
}
