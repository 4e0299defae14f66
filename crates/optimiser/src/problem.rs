//! What the optimiser is given, and what it gives back.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use grid::Complex;
pub use summary::Prices;
use summary::{Costs, Miss, Security, Shortage, Violation, VoltageShortage};

use crate::head_start::Start;
use crate::margin::{Lack, Margins, Needs, Room};
use crate::secure::Losses;
use crate::{AreaSet, Bus, GridState, Outlook, Rules, Transmission, Violations, grouped};

/// A thread with fewer buses to work on than this, and no team of areas, would mostly wait.
const BUSES_A_THREAD: usize = 20;

/// A day to solve.
#[derive(Clone, Copy)]
pub struct Problem<'a> {
    pub grid: &'a Transmission,
    pub rules: &'a Rules,
    pub outlooks: &'a [Outlook],
    pub areas: &'a [Area<'a>],
    /// The answer doesn't depend on how many it uses.
    pub most_threads: usize,
}

impl Problem<'_> {
    pub(crate) fn useful_threads(&self) -> usize {
        let sets = self.areas.iter().filter_map(|area| match area.offer {
            Offer::Flexible { set, .. } => Some(set),
            Offer::Fixed(_) => None,
        });
        let teams = grouped(sets.collect(), |set| &set.shape).len();
        (teams.max(2 + self.grid.buses.len() / BUSES_A_THREAD)).min(self.most_threads)
    }
}

/// One area, as the scheduler sees it. It has one period for each outlook.
#[derive(Clone, Copy)]
pub struct Area<'a> {
    pub bus: Bus,
    /// The transmission voltages at which its tap changer keeps its band.
    pub supply_pu: Option<[f64; 2]>,
    pub offer: Offer<'a>,
    /// How far forecast error may move its exchange in any period, unless it has a set that says.
    pub miss: Miss,
}

impl Area<'_> {
    /// Its tolerance in MVA, and what its stated errors add.
    pub(crate) fn may_miss(&self, period: usize) -> (f64, Miss) {
        match self.offer {
            Offer::Flexible { set, .. } => (
                set.shape.tolerances_mva[period],
                *set.shape.misses.get(period).unwrap_or(&self.miss),
            ),
            Offer::Fixed(_) => (0.0, self.miss),
        }
    }

    /// What moves a stand-in's whole set by these P and Q, once it is listed after all the real areas.
    pub fn shifted_by<'a>(&self, shifts: &'a [Vec<f64>]) -> Area<'a> {
        Area {
            bus: self.bus,
            supply_pu: None,
            offer: Offer::Fixed(shifts),
            miss: Miss::default(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Offer<'a> {
    Flexible {
        set: &'a AreaSet,
        prices: Prices,
    },
    /// Setpoints that can't be changed, such as a fallback. Each starts with P and Q.
    Fixed(&'a [Vec<f64>]),
}

/// How pressed the caller is. Only `Cancelled` ends a solve that has no balanced schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    None,
    /// It tries no further starts, and each solve ends once it keeps the limits, or shows that it can't.
    Some,
    /// It finishes only the first solve.
    Utmost,
    /// The best balanced schedule so far stands.
    Spent,
    /// It checks no more contingencies, and names those that are left.
    Overdue,
    /// The answer is no longer wanted.
    Cancelled,
}

impl Haste {
    /// It grows with each `time` that is taken.
    pub fn after(taken: Duration, time: Duration) -> Self {
        match taken {
            _ if 2 * taken >= 7 * time => Self::Overdue,
            _ if taken >= 3 * time => Self::Spent,
            _ if taken >= 2 * time => Self::Utmost,
            _ if taken >= time => Self::Some,
            _ => Self::None,
        }
    }

    /// With a schedule in hand, another is wanted only if it balances before the haste is this great.
    pub(crate) fn solve_before(
        self,
        haste: Hurry,
        cause: &'static str,
        solve: impl FnOnce(Hurry) -> Outcome,
    ) -> Option<Outcome> {
        let own = || {
            Some(haste())
                .filter(|it| *it < self)
                .unwrap_or(Self::Cancelled)
        };
        (haste() < self)
            .then(|| crate::log::because(cause, || solve(&own)))
            .filter(|it| haste() < self && it.ending != Ending::Failed)
    }
}

/// Asked between steps, from any thread.
pub type Hurry<'a> = &'a (dyn Fn() -> Haste + Sync);

/// How the optimiser ended. In every case each setpoint lies in its set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ending {
    /// The lower bound proves that 99.96% of the possible savings are kept, or on a hard day 99.4%.
    /// On a large grid with ramps or contingencies it is 99%.
    Optimal,
    /// It ran out of time or steps, or stopped gaining, with no violation that it could avoid.
    /// The costs show how far from the optimum it may be.
    Stopped,
    /// It balances, but has a violation that may be avoidable.
    Unproven,
    /// Some period's AC equations did not converge. The schedule must not be published.
    #[default]
    Failed,
}

#[derive(Clone, Debug, Default)]
pub struct Outcome {
    pub ending: Ending,
    /// For each area and period, a value for each column.
    pub setpoints: Vec<Vec<Vec<f64>>>,
    pub periods: Vec<GridState>,
    pub costs: Costs,
    /// A weak lower bound that no limit of the grid enters.
    pub cost_floor: f64,
    /// The most that the lower bound would lose if the limits on transfers that bind were found afresh. It may be infinite.
    pub(crate) worth_of_higher_limits: f64,
    /// The part of the cost that is for violations.
    pub penalty: f64,
    /// The part of the cost that is the worth of stored energy: what the plans, with no orders, would
    /// have left after the last period, less what the schedule leaves.
    pub stored_energy_spent: f64,
    /// For each area, what a MWh left in store is worth.
    pub stored_energy_prices: Vec<f64>,
    /// For each period and bus, where the AC equations are linearised in the lower bound's model.
    pub bound_voltages: Vec<Vec<Complex>>,
    pub violations: Violations,
    pub security: Security,
    pub(crate) losses: Losses,
    /// The periods that are [flooded](crate::flood).
    pub(crate) flooded: BTreeSet<usize>,
    /// Each branch that lacks room for the areas' misses, from the worst.
    pub shortages: Vec<Shortage>,
    /// Those of every period and contingency, where the setpoints themselves keep the rating.
    pub(crate) every_shortage: Vec<Shortage>,
    /// Whether the solve knew of any of those.
    pub(crate) has_foreseen_shortage: bool,
    /// What each period's branches need, if the solve didn't foresee one of those.
    pub(crate) unforeseen: Vec<Needs>,
    /// The worst for each bus's voltage.
    pub voltage_shortages: Vec<VoltageShortage>,
    /// By period, the room that its voltages need, if the audit has seen that dispatch already.
    pub(crate) voltage_needs: Vec<Option<Room>>,
    /// The areas whose sets gave the solve trouble. If it failed, they are the likeliest cause.
    pub doubtful_areas: Vec<usize>,
    /// Whether it has a violation, and haste or its size left further starts to a solve [at leisure](crate::Leads::at_leisure).
    pub is_search_put_off: bool,
    /// If the plans have yet to be solved without margins, what they are forgiven for guards that are too tight.
    pub(crate) unpriced_plans: Option<f64>,
    /// Those that its solve had, for each period or for none, and what it lacks of the room that it needs.
    pub(crate) margins: Vec<Margins>,
    pub(crate) lack: Lack,
    /// Where its solve can be resumed, if that was wanted.
    pub(crate) start: Option<Start>,
    /// Whether it was found from a [head start](crate::HeadStart).
    pub is_resumed: bool,
    /// How often the day was solved for it, apart from any rehearsal.
    pub solves: u64,
    /// Newton steps of the whole day in all solves, and conjugate-gradient rounds within them.
    pub steps: usize,
    pub rounds: usize,
}

impl Outcome {
    /// With no periods. On a large grid even an unbalanced schedule takes seconds, and the next solve needs the cores.
    pub(crate) fn cancelled(areas: &[Area]) -> Self {
        let plan = |it: &Area| match it.offer {
            Offer::Flexible { set, .. } => set.on_plan(),
            Offer::Fixed(setpoints) => setpoints.to_vec(),
        };
        Self {
            setpoints: areas.iter().map(plan).collect(),
            stored_energy_prices: vec![0.0; areas.len()],
            ..Self::default()
        }
    }

    /// Whether to take that of the same day [at leisure](crate::Leads::at_leisure), which must have no more violation.
    pub fn gives_way_to(&self, searched: &Self) -> bool {
        searched.is_as_lawful_as(self)
    }

    /// With costs in which a generator on its plan costs nothing.
    pub(crate) fn counted_from_plans(self, grid: &Transmission, outlooks: &[Outlook]) -> Self {
        let worths = outlooks.iter().map(|it| grid.worth_on_plan(it));
        self.dearer_by(-grid::PERIOD_HOURS * worths.sum::<f64>())
    }

    /// With the zero of all its costs moved.
    pub(crate) fn dearer_by(mut self, money: f64) -> Self {
        let costs = &mut self.costs;
        for cost in [
            &mut costs.cost,
            &mut costs.cost_on_plan,
            &mut costs.cost_lower_bound,
            &mut self.cost_floor,
        ] {
            *cost += money;
        }
        self
    }

    /// Of a solve that was given up because of these areas' sets.
    pub fn spoilt_by(self, doubtful_areas: Vec<usize>) -> Self {
        Self {
            ending: Ending::Failed,
            doubtful_areas,
            ..self
        }
    }

    /// Whether its areas' sets may have kept it from relieving a violation, or from most of the savings.
    pub fn may_be_spoilt(&self) -> bool {
        let Costs {
            cost,
            cost_on_plan,
            cost_lower_bound,
            ..
        } = self.costs;
        let is_poor = match self.ending {
            Ending::Unproven => true,
            Ending::Stopped => cost_on_plan - cost < cost - cost_lower_bound,
            _ => false,
        };
        is_poor && !self.doubtful_areas.is_empty()
    }

    /// Whether it shows that the areas that were left out of it had spoilt that solve.
    pub fn mends(&self, spoilt: &Self) -> bool {
        let savings = |it: &Self| it.costs.cost_on_plan - it.costs.cost;
        let is_better = match spoilt.violations.is_none() {
            true => self.ending == Ending::Optimal && savings(self) > 2.0 * savings(spoilt),
            false => !spoilt.is_as_lawful_as(self),
        };
        is_better && self.is_as_lawful_as(spoilt)
    }

    fn is_as_lawful_as(&self, other: &Self) -> bool {
        crate::least::is_as_lawful(self, other)
    }

    /// In order of period.
    pub fn each_violation(&self) -> impl Iterator<Item = Violation> {
        each_violation(&self.periods)
    }
}

/// In order of period.
pub fn each_violation(periods: &[GridState]) -> impl Iterator<Item = Violation> {
    (0..).zip(periods).flat_map(|(period, state)| {
        state.breaches.iter().map(move |it| Violation {
            kind: it.kind,
            element: it.element.clone(),
            period,
            excess: it.excess,
        })
    })
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            ending,
            violations,
            steps,
            rounds,
            ..
        } = self;
        let Costs {
            cost,
            cost_on_plan,
            cost_lower_bound,
            ..
        } = self.costs;
        let kept = (cost_on_plan - cost) / (cost_on_plan - cost_lower_bound);
        writeln!(
            out,
            "cost {cost:.2}, on plan {cost_on_plan:.2}, lower bound {cost_lower_bound:.2}"
        )?;
        writeln!(out, "{violations:?}")?;
        write!(
            out,
            "{ending:?} after {steps} steps and {rounds} rounds: savings kept {kept:.5}"
        )
    }
}
