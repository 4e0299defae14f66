//! What stands for the plans in a solve that goes [straight](crate::straight) to the whole day.

use grid::Complex;

use super::Joint;
use crate::day::Candidate;
use crate::ramp::{Chain, Foothold, Footing};
use crate::{Haste, Hurry};

pub struct Unplanned {
    /// On plan: each period's exchanges, and what the areas cost.
    exchanges: Vec<Vec<Complex>>,
    of_areas: f64,
    /// The grid before the areas moved.
    footing: Footing,
}

impl Joint<'_> {
    pub fn do_without_plans(&mut self) {
        let day = self.roster.day;
        self.unplanned = Some(Unplanned {
            exchanges: day.exchanges_with(&[]),
            of_areas: day.plans().of_areas,
            footing: Foothold::of_each(
                day.crew,
                &mut self.periods.all,
                self.periods.ramps.as_ref(),
            ),
        });
    }

    /// The plans after all, for when time is short: within the ramps if that can still be done, and else each period alone.
    pub fn last_resort(&mut self, haste: Hurry) -> Candidate {
        let day = self.roster.day;
        let apart = day.plans_apart(haste);
        let joined = self
            .periods
            .ramps
            .as_mut()
            .zip(self.unplanned.as_ref())
            .and_then(|(ramps, plans)| {
                Chain::new(&mut self.periods.all, ramps).finish_from(
                    &plans.footing,
                    &plans.exchanges,
                    &|| haste() < Haste::Spent,
                )
            });
        day.plans()
            .with_periods(day.slopes.charge(&day.model, joined.unwrap_or(apart)))
    }

    pub fn is_unplanned(&self) -> bool {
        self.unplanned.is_some()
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
        let bill = self.bill_on_plan(|period| self.periods.all[period].grid.exchanges.clone())?;
        Some(self.cost - self.of_areas + bill)
    }
}
