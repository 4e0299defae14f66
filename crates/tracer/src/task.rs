//! What a caller asks of one lane, and what it gets back.
//!
//! Powers are per unit on the network's base. An exchange is positive into the area, and an
//! output is positive when the device gives power.

use grid::Limit;

/// One optimisation, solved in one lane.
#[derive(Clone, Copy, Debug)]
pub struct Task<'a> {
    /// The period of the day. Lanes of one call may differ.
    pub period: usize,
    /// What to optimise.
    pub goal: Goal,
    /// The least and most P of each of the day's stores, which narrow its own limits.
    /// Empty leaves every store its full power.
    pub store_power: &'a [[f64; 2]],
    /// Draws the stores towards given outputs.
    pub store_pull: Option<Pull<'a>>,
    /// How far inside the network's limits the witness must stay.
    pub margin: Margin,
    /// Finds one dispatch for the whole band. That takes about half the time, but where both a
    /// voltage and a current bind it reaches up to a few percent less far.
    pub one_dispatch: bool,
    /// The end of the band that reaches further keeps the other's dispatch as nearly as its limits allow,
    /// wherever its exchange then lies. Otherwise it seeks the same exchange.
    pub ends_may_part: bool,
    /// Stops about 0.1% of the diameter further from the boundary, in fewer steps.
    pub rough: bool,
    /// Ends as soon as the goal has settled, and mends any broken limits by a linear estimate, which
    /// can leave one a little past its margin. It suits callers whose proof pulls such a witness back.
    /// If all lanes are hasty, small devices are also pooled whatever their shape.
    pub hasty: bool,
    /// Gives up on a badly broken limit in a few steps, though a few more might have mended it.
    pub tentative: bool,
    /// Whether a hasty lane may also stop short where few others need a step, and starts with less care when cold.
    /// On a large network, one in a batch may then fall a few percent short.
    pub thrifty: bool,
}

impl Task<'_> {
    /// A task with free stores and the default margin.
    pub fn new(period: usize, goal: Goal) -> Self {
        Self {
            period,
            goal,
            store_power: &[],
            store_pull: None,
            margin: Margin::default(),
            one_dispatch: false,
            ends_may_part: false,
            rough: false,
            hasty: false,
            tentative: false,
            thrifty: false,
        }
    }
}

/// A cost of `weight / 2 * (p - output)² / h` for each store, where `h` is half its range of P.
#[derive(Clone, Copy, Debug)]
pub struct Pull<'a> {
    /// One for each of the day's stores.
    pub outputs: &'a [f64],
    /// One unit of exchange along a goal's direction earns 1.
    pub weight: f64,
}

/// What a lane optimises.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Goal {
    /// The exchange that reaches furthest along this unit direction in (P, Q).
    Support([f64; 2]),
    /// The exchange `S` with the most `direction · S - stiffness / 2 * |S - point|²`. The tether
    /// keeps a lane from sliding along a flat side.
    Tethered {
        direction: [f64; 2],
        point: [f64; 2],
        stiffness: f64,
    },
    /// The same for a lane that follows the boundary from period to period. Its tether acts only across
    /// `direction`, and `point` first moves as far as the new period moves the lane's last dispatch.
    /// [`Tracer::goal`](crate::Tracer::goal) says where to.
    Guided {
        direction: [f64; 2],
        point: [f64; 2],
        stiffness: f64,
    },
    /// A dispatch well inside every limit. Where there is none, the one that breaks them least.
    Centre,
    /// A centre that trades most of its room above the voltage floors for more below the ceilings,
    /// and leans towards import. A blend loses less than its witnesses, so it is the ceilings
    /// that it breaks.
    LowCentre,
    /// A support that gives way for room under the voltage ceilings, at each bus as far as that is cheap.
    /// Its limits are springs too, so the caller must look at its slack.
    LowSupport([f64; 2]),
    /// The feasible exchange closest to this one.
    Nearest([f64; 2]),
}

/// The room that a witness leaves at each network limit, for the proof to spend.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Margin {
    /// In per unit of voltage.
    pub voltage: f64,
    /// As a share of a branch's rating.
    pub current: f64,
}

impl Margin {
    /// The least [`Witness::slack`] that is sure to keep the voltage margin.
    pub(crate) fn voltage_slack(self) -> f32 {
        2.1 * self.voltage as f32 / crate::limits::VOLTAGE_SLACK
    }

    /// The least that is sure to keep both.
    pub(crate) fn slack(self) -> f32 {
        self.voltage_slack().max(2.0 * self.current as f32)
    }
}

impl Default for Margin {
    fn default() -> Self {
        Self {
            voltage: 2e-4,
            current: 2e-3,
        }
    }
}

/// How a lane ended, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// Within the margin, by estimate if it was mended, and no longer improving.
    Found,
    /// Within the margin, but it may fall short of the optimum.
    Unsettled,
    /// The search found no dispatch within the margin. The one returned breaks the limits least.
    Infeasible,
}

/// A lane's answer. It is not trusted: the checker proves it again from the outputs alone.
#[derive(Clone, Debug)]
pub struct Witness<T = Vec<[f32; 2]>> {
    /// How the search ended.
    pub status: Status,
    /// The dispatch at each end of the band, lowest voltage first. Without a band, or with
    /// [`Task::one_dispatch`], there is one, and its exchange is that at the lowest voltage.
    pub ends: Vec<End<T>>,
    /// The exchange that counts: that of the end which does worse by the goal.
    pub exchange: [f64; 2],
    /// The least slack `m` of any limit at any end, after its reserve but before margins: squared voltages stay `0.12 m`
    /// inside theirs, and squared currents a share `m`. Negative when a limit is broken.
    pub slack: f64,
}

/// A dispatch at one end of the band.
#[derive(Clone, Debug)]
pub struct End<T = Vec<[f32; 2]>> {
    /// The (P, Q) of each of the day's flexible devices, within its limits up to `f32` rounding,
    /// or what [`Tracer::trace_as`](crate::Tracer::trace_as) made of those.
    pub outputs: T,
    /// The exchange that these outputs make.
    pub exchange: [f64; 2],
}

/// The multipliers at a witness.
#[derive(Clone, Debug, PartialEq)]
pub struct Prices {
    /// The end of the band that they are for, as in [`Witness::ends`].
    pub end: usize,
    /// The witness is the support along this direction, whose length is the prices' unit.
    pub direction: [f64; 2],
    /// The limits that have a price, with the one that costs most first.
    pub limits: Vec<Multiplier>,
}

/// The price of a limit that binds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Multiplier {
    /// The limit.
    pub limit: Limit,
    /// What the goal gains for each unit of room in |v|², or in the square of a branch's loading.
    pub price: f64,
    /// As [`Witness::slack`]. A barrier also prices a limit that is only near.
    pub slack: f64,
}
