//! One lane's course through a solve: how boldly it steps, and when it is done.
//!
//! The search has no line search and no proof of convergence. Instead a lane that goes badly takes
//! more care, in stages: more damping, shorter steps, a retreat from collapse, and a cold restart.

use num_complex::Complex32;

use crate::Status;
use crate::plan::Plan;
use crate::search::Report;

/// A multiplier this large on a broken limit means that no dispatch can mend it.
const HOPELESS: f32 = 200.0;
/// The same for a tentative lane, while a limit is this far past its aim.
const DOUBTED: f32 = 20.0;
const DOUBTED_EXCESS: f32 = 0.03;
/// Before this, a warm lane's multipliers may be those of its last task.
const DOUBTED_AGE: u32 = 3;
/// A lane gives up after this many iterations at its final barrier.
const MOST_ITERATIONS: u32 = 30;
/// After this many it counts as slow, and takes shorter and more damped steps.
const SLOW_AGE: u32 = 10;
const SLOW_SHARE: f32 = 0.7;
/// The curvature added to every position. A slow lane adds three times as much each iteration.
const DAMPING: f32 = 0.08;
/// The damping of a lane whose gap is the size of the region. It goes with the gap's square root.
const FAR_DAMPING: f32 = 2.0;
/// The multiple of its gap that a hasty lane is allowed at first. Its age squared is added.
const HASTY_GAP: f32 = 4.0;
/// The devices' μ at a cold start, and the share of it that each calm iteration keeps.
const COLD_BARRIER: f32 = 0.25;
const COOLING: f32 = 0.3;
/// The first of those for a thrifty lane, unless it has failed already.
const THRIFTY_BARRIER: f32 = 0.02;
/// A cold lane waits for calm iterations at most this often.
const MOST_WAITS: u32 = 30;
const MOST_RETREATS: u32 = 10;
/// The share of a lane's gap that the trunk may have, and how far a hasty lane may leave its limits to the mend.
const TRUNK_GAP: f32 = 0.4;
const TRUNK_EXCESS: f32 = 0.01;
/// A trunk within this multiple of those takes one more step, which isn't evaluated.
const NEARLY_SETTLED: f32 = 3.0;

// An evaluation moves the squared voltages by what the last step failed to predict.
/// Beyond these, the evaluation is too inexact for a careful lane, and for a hasty one, to be judged.
const EXACT_MOVE: f32 = 4e-3;
const HASTY_MOVE: f32 = 0.02;
/// Beyond this, or with a limit this far past its aim, an iteration is not calm.
const CALM_MOVE: f32 = 0.02;
const CALM_EXCESS: f32 = 0.1;
/// Beyond this, the trunk takes no further step on the grids' linear model.
const TRUNK_MOVE: f32 = 0.1;
/// Beyond these, the iterate is near collapse, where steps point anywhere.
const WILD_MOVE: f32 = 0.3;
const WILD_EXCESS: f32 = 3.0;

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

/// What to do with a lane's iterate.
#[derive(Clone, Copy, PartialEq)]
pub enum Decision {
    Pass,
    /// It is the lane's answer so far.
    Keep,
    /// Move the devices towards rest.
    Retreat,
    /// Start again, cold.
    Restart,
}

/// What a lane makes of an evaluation of the trunk. The last of the lanes' wishes is granted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wish {
    Content,
    /// One more step should do.
    LastStep,
    Step,
    /// The grids' linear model can't be trusted this far.
    Stop,
}

#[derive(Clone, Copy)]
pub struct Course {
    pub plan: Plan,
    /// The barriers' multiple of their final size.
    pub heat: f32,
    /// Iterations since the heat reached 1.
    age: u32,
    waits: u32,
    retreats: u32,
    /// Extra damping, which rises with the error of a step and then fades.
    caution: f32,
    /// The square root of the last gap, as a share of the region's size.
    far_off: f32,
    /// Whether it started warm, and so may try again cold.
    may_restart: bool,
    /// Whether the last iterate was good enough but for some broken limits.
    pub awaits_mend: bool,
    /// The gap that it was allowed, and then that of its answer.
    allowed_gap: f32,
    pub finished: bool,
    pub answer: Answer,
}

impl Course {
    /// A cold lane starts with barriers so large that its problem is nearly quadratic.
    pub fn new(plan: Plan, warm: bool) -> Self {
        let barrier = match (warm, plan.thrifty) {
            (true, _) => 0.0,
            (false, true) => THRIFTY_BARRIER,
            (false, false) => COLD_BARRIER,
        };
        Self {
            plan,
            heat: (barrier / plan.device_barrier).max(1.0),
            age: 0,
            waits: 0,
            retreats: 0,
            caution: 0.0,
            far_off: 0.0,
            may_restart: warm,
            awaits_mend: false,
            allowed_gap: 0.0,
            finished: !plan.active,
            answer: Answer::default(),
        }
    }

    /// Whether its gap alone calls for another step.
    pub fn lags(&self, report: &Report, lane: usize) -> bool {
        !self.finished && report.gap.0[lane] > self.plan.gap * self.leniency()
    }

    /// A thrifty lane that [lags](Self::lags) may still end with `spared` times its plan's gap.
    pub fn decide(&mut self, report: &Report, lane: usize, spared: f32) -> Decision {
        self.awaits_mend = false;
        if self.finished {
            return self.reconsider(report, lane);
        }
        let (excess, moved) = (report.limits.excess.0[lane], report.moved.0[lane]);
        let (gap, exchange) = (report.gap.0[lane], report.exchange.lane(lane));
        let sound = gap.is_finite() && exchange.is_finite();
        self.caution = (0.7 * self.caution).max((20.0 * (moved - CALM_MOVE)).min(2.0));
        self.far_off = (gap / self.plan.size).min(1.0).sqrt();
        if sound && (excess > WILD_EXCESS || moved > WILD_MOVE) && self.retreats < MOST_RETREATS {
            self.retreats += 1;
            return Decision::Retreat;
        }
        self.allowed_gap = self.plan.gap * self.leniency();
        let is_spared = (self.allowed_gap..self.plan.gap * spared).contains(&gap);
        if self.plan.thrifty && is_spared {
            // A mend may cost no more for that, since a large one goes astray.
            self.allowed_gap += gap;
        }
        let exact = sound
            && moved
                <= if self.plan.hasty {
                    HASTY_MOVE
                } else {
                    EXACT_MOVE
                };
        let feasible = exact && excess <= self.plan.excess;
        let settled = exact && self.heat == 1.0 && gap <= self.allowed_gap;
        let found = feasible && settled;
        let is_doubted = self.plan.tentative
            && excess > DOUBTED_EXCESS
            && (self.age >= DOUBTED_AGE || !self.may_restart);
        let most_multiplier = if is_doubted { DOUBTED } else { HOPELESS };
        let hopeless = !feasible && report.limits.largest_multiplier.0[lane] > most_multiplier;
        let stuck = !sound || hopeless || self.age >= MOST_ITERATIONS;
        let has_nothing = self.answer.status == Status::Infeasible;
        // Multipliers that grew near collapse say nothing of what a dispatch can mend.
        let is_beyond_help = hopeless && self.retreats == 0;
        if stuck && !is_beyond_help && !feasible && has_nothing && self.may_restart {
            self.plan.thrifty = false;
            *self = Self::new(self.plan, false);
            return Decision::Restart;
        }
        self.finished = found || stuck;
        self.awaits_mend = self.plan.hasty && settled && !self.finished;
        self.grow_older(moved < CALM_MOVE && excess < CALM_EXCESS);
        let status = match (found, feasible) {
            (true, _) => Status::Found,
            // A quick lane needs no answer to fall back on.
            (false, true) if stuck || self.age > SLOW_AGE || self.caution > 0.0 => {
                Status::Unsettled
            }
            (false, false) if stuck && sound && has_nothing => Status::Infeasible,
            _ => return Decision::Pass,
        };
        self.accept(status, report, lane);
        Decision::Keep
    }

    /// Whether it takes whole steps at its final barrier.
    pub fn is_steady(&self) -> bool {
        self.finished || (self.heat == 1.0 && self.age <= SLOW_AGE)
    }

    /// Takes in an evaluation of the trunk alone.
    pub fn judge_trunk(&mut self, report: &Report, lane: usize) -> Wish {
        let (gap, excess) = (report.gap.0[lane], report.limits.excess.0[lane]);
        if self.finished {
            return Wish::Content;
        } else if !(gap.is_finite() && report.moved.0[lane] < TRUNK_MOVE && excess < WILD_EXCESS) {
            return Wish::Stop;
        }
        self.far_off = (gap / self.plan.size).min(1.0).sqrt();
        let excess_allowed = if self.plan.hasty {
            TRUNK_EXCESS
        } else {
            self.plan.excess
        };
        let shortfall =
            (gap / (self.plan.gap * self.leniency() * TRUNK_GAP)).max(excess / excess_allowed);
        match shortfall {
            ..1.0 => Wish::Content,
            _ if shortfall < NEARLY_SETTLED => Wish::LastStep,
            _ => Wish::Step,
        }
    }

    /// A hasty lane that has its answer still takes the others' steps, and keeps any that does better.
    fn reconsider(&mut self, report: &Report, lane: usize) -> Decision {
        let is_better = self.plan.hasty
            && self.answer.status == Status::Found
            && report.moved.0[lane] <= HASTY_MOVE
            && report.gap.0[lane] < self.allowed_gap;
        if is_better && report.limits.excess.0[lane] <= self.plan.excess {
            self.accept(Status::Found, report, lane);
            return Decision::Keep;
        }
        self.awaits_mend = is_better;
        Decision::Pass
    }

    fn accept(&mut self, status: Status, report: &Report, lane: usize) {
        self.allowed_gap = report.gap.0[lane];
        self.answer = Answer {
            status,
            exchange: report.exchange.lane(lane),
            slack: report.limits.slack.0[lane],
        };
    }

    /// Ends the lane on a mend that leaves it good enough. Returns whether it does.
    pub fn accept_mend(&mut self, report: &Report, lane: usize) -> bool {
        let accepted = self.awaits_mend
            && report.limits.excess.0[lane] <= self.plan.excess
            && report.gap.0[lane] <= self.allowed_gap;
        if accepted {
            self.finished = true;
            self.accept(Status::Found, report, lane);
        }
        accepted
    }

    /// What its gap is multiplied by.
    fn leniency(&self) -> f32 {
        match self.plan.hasty {
            true => HASTY_GAP + 1.0 * self.age.min(7).pow(2) as f32,
            false => 1.0,
        }
    }

    fn grow_older(&mut self, calm: bool) {
        if self.heat == 1.0 {
            self.age += 1;
        } else if calm || self.waits == MOST_WAITS {
            self.heat = (self.heat * COOLING).max(1.0);
        } else {
            self.waits += 1;
        }
    }

    /// The share of its step to take. Shorter steps break the cycles that full ones can fall into.
    pub fn share(&self) -> f32 {
        match self.answer.status {
            Status::Infeasible if self.finished => 0.0,
            _ if self.age > SLOW_AGE => SLOW_SHARE,
            _ => 1.0,
        }
    }

    pub fn damping(&self) -> f32 {
        DAMPING * (1 + 3 * self.age.saturating_sub(SLOW_AGE)) as f32
            + self.caution.max(FAR_DAMPING * self.far_off)
    }
}
