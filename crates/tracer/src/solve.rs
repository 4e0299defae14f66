//! Iterating until every lane has its answer at one end of the band.

use grid::lanes::{C32s, F32s, dispatch};
use num_complex::Complex32;

use crate::limits::Limits;
use crate::plan::Plan;
use crate::ring::Path;
use crate::search::{Report, Search};
use crate::{LANES, Status};

/// A multiplier this large on a broken limit means that no dispatch can mend it.
const HOPELESS: f32 = 200.0;
/// A lane gives up after this many iterations at its final barrier.
const MOST_ITERATIONS: u32 = 30;
/// After this many it counts as slow, and takes shorter and more damped steps.
const SLOW_AGE: u32 = 10;
const SLOW_SHARE: f32 = 0.7;
/// The curvature added to every position. A slow lane adds three times as much each iteration.
const DAMPING: f32 = 0.02;
/// The devices' μ at a cold start, and the share of it that each iteration keeps.
const COLD_BARRIER: f32 = 0.25;
const COOLING: f32 = 0.3;
/// An evaluation that moves a squared voltage further than this is too inexact to be judged.
const MOST_MOVED: f32 = 4e-3;

/// A lane's answer, apart from its positions.
#[derive(Clone, Copy)]
pub struct Answer {
    pub status: Status,
    pub exchange: Complex32,
    pub slack: f32,
}

impl Default for Answer {
    fn default() -> Self {
        Self {
            status: Status::Infeasible,
            exchange: Complex32::ZERO,
            slack: -1.0,
        }
    }
}

/// What a solve leaves.
#[derive(Default)]
pub struct Solved {
    pub answers: [Answer; LANES],
    /// By slot.
    pub positions: Vec<C32s>,
    /// As at the last iterate.
    pub limits: Limits,
}

#[derive(Clone, Copy)]
struct Lane {
    plan: Plan,
    /// The barriers' multiple of their final size.
    heat: f32,
    /// Iterations since the heat reached 1.
    age: u32,
    /// Whether it started warm, and so may try again cold.
    may_restart: bool,
    finished: bool,
    best: Answer,
}

/// What to do with a lane's iterate.
#[derive(Clone, Copy, PartialEq)]
enum Decision {
    Pass,
    Keep,
    Restart,
}

impl Lane {
    /// A cold lane starts with barriers so large that its problem is nearly quadratic.
    fn new(plan: Plan, warm: bool) -> Self {
        let heat = if warm {
            1.0
        } else {
            (COLD_BARRIER / plan.device_barrier).max(1.0)
        };
        Self {
            plan,
            heat,
            age: 0,
            may_restart: warm,
            finished: !plan.active,
            best: Answer::default(),
        }
    }

    fn decide(&mut self, report: &Report, lane: usize) -> Decision {
        let (excess, gap, exchange) = (
            report.limits.excess.0[lane],
            report.gap.0[lane],
            report.exchange.lane(lane),
        );
        let sound = gap.is_finite() && exchange.is_finite();
        let feasible = sound && excess <= self.plan.excess && report.moved.0[lane] <= MOST_MOVED;
        let found = feasible && self.heat == 1.0 && gap <= self.plan.gap;
        let hopeless = !feasible && report.limits.largest_multiplier.0[lane] > HOPELESS;
        let stuck = !sound || hopeless || self.age >= MOST_ITERATIONS;
        let has_nothing = self.best.status == Status::Infeasible;
        if stuck && !hopeless && !feasible && has_nothing && self.may_restart {
            *self = Self::new(self.plan, false);
            return Decision::Restart;
        }
        self.finished = found || stuck;
        self.age += u32::from(self.heat == 1.0);
        self.heat = (self.heat * COOLING).max(1.0);
        let status = match (found, feasible) {
            (true, _) => Status::Found,
            // A quick lane needs no answer to fall back on.
            (false, true) if stuck || self.age > SLOW_AGE => Status::Unsettled,
            (false, false) if stuck && sound && has_nothing => Status::Infeasible,
            _ => return Decision::Pass,
        };
        self.best = Answer {
            status,
            exchange,
            slack: report.limits.slack.0[lane],
        };
        Decision::Keep
    }

    /// Shorter steps break the cycles that full ones can fall into.
    fn share(&self) -> f32 {
        match self.best.status {
            Status::Infeasible if self.finished => 0.0,
            _ if self.age > SLOW_AGE => SLOW_SHARE,
            _ => 1.0,
        }
    }

    fn damping(&self) -> f32 {
        DAMPING * (1 + 3 * self.age.saturating_sub(SLOW_AGE)) as f32
    }
}

impl Solved {
    /// Solves the active lanes, from where `path` stands. Returns the number of steps taken.
    pub fn solve(&mut self, search: &mut Search, path: &mut Path, plans: &[Plan; LANES]) -> usize {
        let Self {
            answers,
            positions,
            limits,
        } = self;
        positions.resize(path.positions.len(), C32s::ZERO);
        limits.prepare(search.model, plans);
        path.recall(limits);
        let mut lanes: [Lane; LANES] =
            std::array::from_fn(|lane| Lane::new(plans[lane], path.warm[lane]));
        let mut cold = path.warm.map(|warm| !warm);
        let mut steps = 0;
        search.start(plans, cold, path, limits);
        loop {
            let each = |value: &dyn Fn(&Lane) -> f32| F32s(lanes.each_ref().map(value));
            search.devices.barrier = each(&|lane| lane.plan.device_barrier * lane.heat);
            search.devices.damping = each(&Lane::damping);
            limits.aim.barrier = each(&|lane| lane.plan.limit_barrier * lane.heat);
            let report = search.evaluate(path, limits);
            let decide = |lane: usize| {
                if lanes[lane].finished {
                    Decision::Pass
                } else {
                    lanes[lane].decide(&report, lane)
                }
            };
            let decisions: [Decision; LANES] = std::array::from_fn(decide);
            if decisions.contains(&Decision::Keep) {
                let keep = F32s(decisions.map(|decision| f32::from(decision == Decision::Keep)));
                dispatch!(simd => search.devices.copy_lanes(keep.load(simd), &path.positions, positions));
            }
            cold = decisions.map(|decision| decision == Decision::Restart);
            if lanes.iter().all(|lane| lane.finished) {
                break;
            } else if cold.contains(&true) {
                search.start(plans, cold, path, limits);
            } else {
                search.step(&F32s(lanes.map(|lane| lane.share())), path, limits);
                steps += 1;
            }
        }
        path.remember(limits);
        for (index, lane) in lanes
            .iter()
            .enumerate()
            .filter(|(_, lane)| lane.plan.active)
        {
            answers[index] = lane.best;
            path.warm[index] = lane.best.status != Status::Infeasible;
        }
        steps
    }
}
