//! What stands for the plans in a solve that goes [straight](crate::straight) to the whole day.

use grid::Complex;

use super::Joint;
use crate::Hurry;
use crate::day::Candidate;
use crate::ramp::Corridors;

pub struct Unplanned {
    /// On plan: each period's exchanges, and what the areas cost.
    exchanges: Vec<Vec<Complex>>,
    of_areas: f64,
    are_unsolved: bool,
}

impl Joint<'_> {
    /// Has each bound say what the plans would cost. With guards that may be more than their own solve found, before it had them all.
    pub fn price_plans(&mut self, are_unsolved: bool) {
        let day = self.roster.day;
        self.unplanned = Some(Unplanned {
            are_unsolved,
            exchanges: day.exchanges_with(&[]),
            of_areas: day.plans().of_areas,
        });
    }

    /// The plans after all, for when time is short: each period alone, in corridors round where it has got to.
    pub fn last_resort(&mut self, haste: Hurry) -> Candidate {
        let day = self.roster.day;
        let corridors = Corridors::round_iterates(day, &mut self.periods.all);
        let periods = day.crew.map(
            day.exchanges_with(&[]).iter().enumerate(),
            |(period, exchanges)| corridors.dispatch(period, exchanges, haste),
        );
        day.plans()
            .with_periods(day.slopes.charge(&day.model, periods))
    }

    pub fn is_unplanned(&self) -> bool {
        self.unplanned.as_ref().is_some_and(|it| it.are_unsolved)
    }

    /// What the areas would cost on plan, and would pay for that much more exchange at the present prices.
    pub(super) fn bill_on_plan(
        &self,
        exchanges: impl Fn(usize) -> Vec<Complex> + Sync,
    ) -> Option<f64> {
        let plans = self.unplanned.as_ref()?;
        let each = self.roster.day.crew.map(self.periods.iter(), |it| {
            let changes = plans.exchanges[it.index].iter().zip(exchanges(it.index));
            let payments = changes
                .zip(it.grid.site_prices())
                .map(|((new, old), price)| crate::lanes::along(price, new - old));
            payments.sum::<f64>()
        });
        Some(plans.of_areas + each.iter().sum::<f64>())
    }

    /// About the least that the plans would cost, if they have not been solved.
    pub fn cost_on_plan(&self) -> Option<f64> {
        self.is_unplanned().then_some(())?;
        let bill = self.bill_on_plan(|period| self.periods.all[period].grid.exchanges.clone())?;
        Some(self.cost - self.of_areas + bill)
    }
}
