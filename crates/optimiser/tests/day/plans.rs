//! Generators that have a market's plans, and prices for leaving them.

use flexgate_optimiser::{Bid, Outcome};
use grid::PERIOD_HOURS;
use grid::matpower::Cost;
use rayon::prelude::*;

use crate::ac::check_stated_violations;
use crate::fleet::{Fleet, assert_near};
use crate::large::enlarged;
use crate::secure::meshed;

impl Fleet {
    /// Each generator's plan is its output on a grid with no limits, with the areas on theirs. Its prices change by the period.
    pub fn with_market(mut self) -> Self {
        let (case, is_held) = (
            self.case.clone(),
            std::mem::replace(&mut self.is_held, true),
        );
        let contingencies = std::mem::take(&mut self.rules.contingencies);
        self.case
            .branches
            .iter_mut()
            .for_each(|it| it.rate_mva *= 100.0);
        let market = self.solve();
        for (period, (outlook, state)) in self.outlooks.iter_mut().zip(market.periods).enumerate() {
            let bid = |(unit, output): (&grid::matpower::Generator, grid::Complex)| {
                let Some(Cost::Polynomial(terms)) = &unit.cost else {
                    return None;
                };
                let price = terms[1] + 2.0 * terms.get(2).unwrap_or(&0.0) * output.re;
                Some(Bid {
                    plan_mw: output.re.clamp(unit.p_min, unit.p_max),
                    price_up: price * (1.3 + 0.1 * (period as f64).sin()),
                    price_down: -0.7 * price,
                    is_in_transit: false,
                })
            };
            outlook.bids = case
                .generators
                .iter()
                .zip(state.generation)
                .map(bid)
                .collect();
        }
        (self.case, self.is_held, self.rules.contingencies) = (case, is_held, contingencies);
        self
    }

    fn cost_of_moves(&self, outcome: &Outcome) -> f64 {
        let each = self.outlooks.iter().zip(&outcome.periods);
        let each = each.flat_map(|(outlook, state)| outlook.bids.iter().zip(&state.generation));
        PERIOD_HOURS * each.map(|(bid, it)| bid.unwrap().cost(it.re)).sum::<f64>()
    }
}

#[test]
fn with_the_areas_held_every_kind_of_solve_costs_what_its_moves_do() {
    for seed in 0..4 {
        let mut fleet = Fleet::generated(12, 8, seed).with_ramps(0.2).with_market();
        fleet.is_held = true;
        for outcome in [fleet.solve(), fleet.solve_roughly()] {
            check_stated_violations(&fleet, &outcome).unwrap();
            let (cost, moves) = (
                outcome.costs.cost - outcome.penalty,
                fleet.cost_of_moves(&outcome),
            );
            assert!(
                moves > 100.0 && outcome.costs.cost_lower_bound <= outcome.costs.cost,
                "{outcome}"
            );
            assert_near(cost / moves, 1.0, 1e-3);
        }
    }
}

#[test]
fn a_large_secure_grid_is_redispatched_as_cheaply_as_a_small_one() {
    (0..6).into_par_iter().for_each(|seed| {
        let fleet = enlarged(meshed(seed).with_market(), 3);
        let (small, large) = (meshed(seed).with_market().solve(), fleet.solve());
        check_stated_violations(&fleet, &large).unwrap();
        assert!(
            large.violations.is_none() && large.security.unsecured().next().is_none(),
            "{seed}: {large}"
        );
        assert_near(large.costs.cost / small.costs.cost, 1.0, 0.01);
    });
}
