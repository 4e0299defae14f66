//! What one lane is to do in one solve.
//!
//! With a band, each task takes two solves. The **leader** is the end that reaches less far, and
//! solves the task. The **follower** then looks for the dispatch nearest the leader's that makes
//! about the same exchange at the other end. It has room to spare, so it converges quickly, and the
//! proof's error across the band stays small.

use crate::limits::{VOLTAGE_SCALE, VOLTAGE_SLACK};
use crate::{Goal, Task};

/// How far beyond its margin a witness aims, in units of `g`. It may end anywhere in between.
const AIM: f32 = 7e-4;
/// A hasty lane need not step until it is within its aim, so it can afford a closer one.
const MENDED_AIM: f32 = 1e-4;
/// The barriers' μ. The devices' costs about that share of their ranges.
const DEVICE_BARRIER: f32 = 2.5e-4;
const LIMIT_BARRIER: f32 = 1.2e-4;
/// The gap that may remain, as a share of the region's size.
const GAP: f32 = 3e-4;
/// A rough task multiplies those by this, and the aim by its square root.
const ROUGH: f32 = 3.2;
/// A follower's price is gone this share of the region's size beyond the leader.
const FOLLOWER_LEAD: f32 = 0.005;
/// A follower has room to spare, so it can be this much rougher than its leader.
const FOLLOWER_EASE: f32 = 5.0;
/// The weight that draws a follower's devices towards the leader's. It must be weak against the
/// goal's price, unless a tether can raise that price as far as it needs.
const FOLLOWER_PULL: f32 = 0.3;
const TETHERED_PULL: f32 = 8.0;
/// What a change of places must promise, as a share of the region's size.
const WORTH_SWAPPING: f32 = 4e-3;
/// How much of the other order's shortfall is remembered from one trace to the next.
const MEMORY: f32 = 0.9;
/// The share of its room above the floors that a low centre moves to below the ceilings.
const SUNK_SHARE: f32 = 0.72;
/// The devices' μ for a low support, whose plants should still give nearly all they can.
const LOW_SUPPORT_BARRIER: f32 = 0.02;

#[derive(Clone, Copy)]
pub struct Plan {
    pub period: usize,
    pub goal: Goal,
    /// About the diameter of the region.
    pub size: f32,
    /// The squared interface voltage.
    pub interface: f32,
    /// How much higher that may be with the same dispatch.
    pub lift: f32,
    /// How much lower than they are to take the limits on squared voltages.
    pub sink: f32,
    /// How far inside the limits to aim, in units of `g`.
    pub voltage_aim: f32,
    pub current_aim: f32,
    /// How far the aim gives way for each unit of a multiplier.
    pub softness: f32,
    /// The barriers' μ.
    pub device_barrier: f32,
    pub limit_barrier: f32,
    /// How far past its aim a limit may end.
    pub excess: f32,
    /// How large a gap may remain.
    pub gap: f32,
    /// The weight that draws its devices towards the leader's, if it follows.
    pub pull: f32,
    /// Whether the gap grows as the lane ages, and broken limits may be mended.
    pub hasty: bool,
    pub tentative: bool,
    pub thrifty: bool,
    pub ends_may_part: bool,
    /// Whether the lane is to be solved at all.
    pub active: bool,
}

impl Plan {
    /// For a task whose goal has a boundary to reach.
    pub fn new(task: &Task, size: f32) -> Self {
        let ease = if task.rough { ROUGH } else { 1.0 };
        let aim = match task.hasty && !task.rough {
            true => MENDED_AIM,
            false => AIM * ease.sqrt(),
        };
        Self {
            period: task.period,
            goal: task.goal,
            size,
            interface: 1.0,
            lift: 0.0,
            sink: 0.0,
            voltage_aim: task.margin.voltage_slack() * VOLTAGE_SLACK * VOLTAGE_SCALE + aim,
            current_aim: task.margin.current as f32 + aim,
            softness: 0.0,
            device_barrier: DEVICE_BARRIER * ease,
            limit_barrier: LIMIT_BARRIER * ease,
            excess: aim,
            gap: GAP * ease * size,
            pull: FOLLOWER_PULL,
            hasty: task.hasty,
            tentative: task.tentative,
            thrifty: task.thrifty && task.hasty,
            ends_may_part: task.ends_may_part,
            active: true,
        }
    }

    /// For a centre that wants this much slack. Its aim is a spring, which gives way where the
    /// devices can do no more, and a large barrier keeps the others near the middle of their ranges.
    pub fn centred(self, slack: f32) -> Self {
        let softness = slack * slack / 5.0;
        let (sunk, current_aim, device_barrier) = match self.goal {
            Goal::LowSupport(_) => (SUNK_SHARE, self.current_aim, LOW_SUPPORT_BARRIER),
            Goal::LowCentre => (SUNK_SHARE, slack / 2.0, slack / 10.0),
            _ => (0.0, slack / 2.0, slack / 10.0),
        };
        Self {
            sink: sunk * slack * VOLTAGE_SLACK,
            voltage_aim: slack * VOLTAGE_SLACK * VOLTAGE_SCALE,
            current_aim,
            softness,
            device_barrier,
            limit_barrier: 1e-3,
            excess: slack / 10.0,
            gap: 3e-3 * self.size,
            hasty: false,
            thrifty: false,
            ..self
        }
    }

    /// For the follower of a leader that made `exchange`. Its goal has the leader's price there,
    /// and a stiff tether takes that price away within a short distance beyond.
    pub fn following(self, exchange: [f64; 2]) -> Self {
        let Some(direction) = self.goal.normal(exchange) else {
            return self;
        };
        let further = self.excess * (FOLLOWER_EASE.sqrt() - 1.0);
        let tethered = Goal::Tethered {
            direction,
            point: exchange,
            stiffness: f64::from(FOLLOWER_LEAD * self.size).recip(),
        };
        Self {
            goal: if self.ends_may_part {
                Goal::Support(direction)
            } else {
                tethered
            },
            limit_barrier: self.limit_barrier * FOLLOWER_EASE,
            gap: self.gap * FOLLOWER_EASE,
            excess: self.excess + further,
            voltage_aim: self.voltage_aim + further,
            current_aim: self.current_aim + further,
            pull: TETHERED_PULL,
            ..self
        }
    }
}

/// Which end of the band leads in a lane.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Order {
    /// 0 for the lowest voltage, or 1.
    pub leading_end: usize,
    /// A fading memory of how far the follower fell short in the other order.
    other_shortfall: f32,
}

impl Order {
    /// Exports raise the voltage, so the high end usually has less room for them.
    pub fn guess(goal: Goal) -> Self {
        let exports = goal.normal([0.0; 2]).is_none_or(|[p, q]| p + q < 0.0);
        Self {
            leading_end: exports.into(),
            other_shortfall: 0.0,
        }
    }

    /// Takes in how far the follower fell short of the leader, as a share of the region's size.
    /// Returns whether the ends have changed places.
    ///
    /// Where the two ends' boundaries cross, either falls short of the other, and a change of places
    /// costs several steps. So it must promise a clear gain.
    pub fn reconsider(&mut self, shortfall: f32) -> bool {
        let swaps = shortfall > WORTH_SWAPPING + self.other_shortfall;
        if swaps {
            *self = Self {
                leading_end: 1 - self.leading_end,
                other_shortfall: shortfall,
            };
        }
        self.other_shortfall *= MEMORY;
        swaps
    }
}
