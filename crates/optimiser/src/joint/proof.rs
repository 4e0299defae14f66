//! What the day's iterate proves: a schedule that can be carried, and a cost that none can beat.

use grid::Complex;

use super::Joint;
use super::coupling::{Changes, reconcile};
use super::period::Period;
use crate::Hurry;
use crate::area::Care;
use crate::barrier::Aim;
use crate::day::Candidate;
use crate::ramp::Ramps;
use crate::secure::Key;

/// The areas' part of the lower bound has this share of the barrier. A lower one is slower to reach.
const BARRIER_SHARE: f64 = 0.25;
/// Rounding in all of the areas' bounds may take this share of what may be left unproven, and so may the grid's gradients.
const HARMLESS_SHARE: f64 = 0.2;
/// Plans that aren't solved pay for a margin at the schedule's own price, unless that is this share of its penalty.
/// Forgiving them every margin would hide all savings, since margins may cost several times those.
const PENAL_SHARE: f64 = 0.5;

/// A lower bound on the cost of an hour of each period.
pub struct Bound {
    /// The bound with every price at zero.
    pub floor: f64,
    pub cost: f64,
    /// What it would be if each area whose own part won't tighten were taken at its word,
    /// and losses were linear. No further steps would mend either.
    pub trusting: f64,
    /// The same with every area on plan, if that was asked for.
    pub on_plan: Option<f64>,
    /// With no margins kept, that is less by this much.
    pub rent_of_margins: f64,
    /// For each period, what it loses for each MVA by which a limit on a transfer is raised. Empty if that isn't known.
    pub transfer_prices: Vec<Vec<(Key, f64)>>,
    /// For each period, where the AC equations were linearised.
    pub voltages: Vec<Vec<Complex>>,
}

impl Bound {
    pub const NONE: Self = Self {
        floor: f64::NEG_INFINITY,
        cost: f64::NEG_INFINITY,
        trusting: f64::NEG_INFINITY,
        on_plan: None,
        rent_of_margins: 0.0,
        transfer_prices: Vec::new(),
        voltages: Vec::new(),
    };
}

impl Joint<'_> {
    /// Sets each period's rises to those at which the areas would mend what their unequal steps
    /// have left out of balance. Behind a full line, the grid could do that only at a high price.
    fn seek_balance(&mut self) {
        let (roster, mut changes) = (self.roster, Changes::new(self.roster));
        let aim = Aim::centre(self.grid_weight * self.reached);
        self.periods.begin(roster, &self.teams, aim, &changes);
        let limits = self.limits();
        self.rounds += reconcile(&self.teams, &mut self.periods, &mut changes, limits);
        self.periods.end_search();
    }

    /// Nudges the areas towards balance, holds them there, and balances the grid around them.
    /// If ramps join the periods, it goes on with that only while it has time.
    pub fn settle(&mut self, has_time: &dyn Fn() -> bool, haste: Hurry) -> Option<Candidate> {
        self.seek_balance();
        let (roster, day, rises) = (self.roster, self.roster.day, self.periods.rises());
        let teams = day.crew.map(&mut self.teams, |team| {
            team.settled(&team.team.series(&rises))
        });
        let (costs, points): (Vec<f64>, Vec<_>) = teams.into_iter().flatten().unzip();
        let exchanges = day.crew.map(0..day.outlooks.len(), |period| {
            day.exchanges(period, roster.members().map(|it| it.site).zip(&points))
        });
        let moved = Vec::from_iter(roster.members().map(|it| it.index).zip(points));
        if let Some((listener, areas)) = day.listener.filter(|_| day.is_guarded()) {
            listener(day.setpoints(areas, &moved));
        }
        let periods = self.carry(&exchanges, has_time, haste)?;
        let mut found = Candidate::new(periods, costs.iter().sum());
        for (area, (_, point)) in roster.members().zip(&moved) {
            found.spent += area.worth_on_plan() - area.tariff.stored * area.set.stored_mwh(point);
        }
        found.moved = moved;
        Some(found)
    }

    /// The places among all areas of those whose own part of the bound was ever loose, or whose steps left their sets.
    pub fn doubtful_areas(&self) -> Vec<usize> {
        self.teams.iter().flat_map(|team| team.doubtful()).collect()
    }

    fn prices(&self) -> Vec<Vec<Complex>> {
        self.periods
            .iter()
            .map(|it| it.grid.site_prices())
            .collect()
    }

    /// In any one step some period of a large grid has a large gradient. Those are polished for the bound, and then put back.
    pub fn lower_bound(&mut self, allowance: f64) -> Bound {
        let day = self.roster.day;
        let most_doubt = HARMLESS_SHARE * allowance / day.outlooks.len() as f64;
        let rough = day.crew.map(&mut self.periods.all, |Period { grid, .. }| {
            let saved = (day.finishes_apart() && grid.doubt() > most_doubt).then(|| grid.save());
            saved.inspect(|_| grid.polish(most_doubt))
        });
        self.measure_ramps();
        let bound = self.lagrangian_bound(allowance);
        day.crew
            .map(self.periods.all.iter_mut().zip(rough), |(period, saved)| {
                saved.inspect(|it| period.grid.go_back(it));
            });
        self.measure_ramps();
        bound
    }

    /// The Lagrangian's parts sum to a bound only if all are taken at the same outputs.
    fn measure_ramps(&mut self) {
        if let Some(ramps) = &mut self.periods.ramps {
            ramps.measure(&mut self.periods.all);
        }
    }

    /// At the grid's present prices, or the floor if that is more.
    fn lagrangian_bound(&mut self, allowance: f64) -> Bound {
        let (day, prices) = (self.roster.day, self.prices());
        let care = Care {
            barrier: BARRIER_SHARE * self.reached,
            harmless: HARMLESS_SHARE * allowance / day.flexible.len() as f64,
        };
        let teams = day
            .crew
            .map(&mut self.teams, |team| team.least_cost(&prices, care));
        let least_share = if self.is_unplanned() {
            PENAL_SHARE
        } else {
            0.0
        };
        let periods = day.crew.map(self.periods.iter(), |period| {
            let bound = period.grid.lower_bound_with(&day.fixed[period.index]);
            let has_margins = day.outlooks[period.index].margins.exist();
            let rent = has_margins.then(|| period.grid.rent_of_margins(least_share));
            (bound, period.grid.gain_from_losses(), rent)
        });
        let of_ramps = self.periods.ramps.as_ref().map_or(0.0, Ramps::lagrangian);
        let others = periods.iter().map(|it| it.0).sum::<f64>() + of_ramps;
        let gain = periods.iter().map(|it| it.1).sum::<f64>();
        let floor = self.floor();
        let [cost, trusting] =
            [0, 1].map(|kind| others + teams.iter().map(|it| it[kind]).sum::<f64>());
        Bound {
            cost: floor.cost.max(cost - gain),
            trusting: floor.cost.max(trusting),
            on_plan: self
                .bill_on_plan(|period| day.fixed[period].clone())
                .map(|bill| others + bill),
            rent_of_margins: periods.iter().filter_map(|it| it.2).sum(),
            transfer_prices: Vec::from_iter(
                self.periods.iter().map(|it| it.grid.transfer_prices()),
            ),
            ..floor
        }
    }

    /// The bound before any step. With no flexible area, each period's own solve has proved one.
    pub fn first_bound(&self, on_plan: &Candidate) -> Bound {
        let (floor, periods) = (self.floor(), &on_plan.periods);
        let trusting: f64 = periods.iter().map(|it| it.lower_bound).sum();
        let gain: f64 = periods.iter().map(|it| it.gain_from_losses).sum();
        if !self.teams.is_empty()
            || periods.is_empty()
            || trusting.is_nan()
            || trusting < floor.cost
        {
            return floor;
        }
        Bound {
            floor: floor.cost,
            cost: floor.cost.max(trusting - gain),
            trusting,
            on_plan: None,
            rent_of_margins: 0.0,
            transfer_prices: Vec::new(),
            voltages: periods.iter().map(|it| it.state.voltages.clone()).collect(),
        }
    }

    /// The bound with every price at zero, which is weak but can't break down.
    fn floor(&self) -> Bound {
        let periods = (self.roster.day.crew).map(self.periods.iter(), |Period { grid, .. }| {
            (grid.least_generation_cost(), grid.voltages())
        });
        let (costs, voltages): (Vec<f64>, _) = periods.into_iter().unzip();
        let areas = self.roster.members();
        let gains = areas.map(|it| it.tariff.stored * it.set.most_gain_mwh());
        let cost = costs.iter().sum::<f64>() - gains.sum::<f64>();
        Bound {
            cost,
            trusting: cost,
            floor: cost,
            on_plan: None,
            rent_of_margins: 0.0,
            transfer_prices: Vec::new(),
            voltages,
        }
    }
}
