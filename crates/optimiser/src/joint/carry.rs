//! Balances the day's grid around areas that are held.

use grid::Complex;

use super::Joint;
use super::period::Period;
use crate::Hurry;
use crate::network::{CLEAR_SHARE, Dispatch};
use crate::ramp::{Chain, Corridors};

impl Joint<'_> {
    /// Takes the exchanges by period and site.
    pub(super) fn carry(
        &mut self,
        exchanges: &[Vec<Complex>],
        has_time: &dyn Fn() -> bool,
        haste: Hurry,
    ) -> Option<Vec<Dispatch>> {
        let (day, barrier) = (self.roster.day, self.grid_weight * self.reached);
        let mut found = day
            .finishes_apart()
            .then(|| self.carry_apart(exchanges, barrier, haste));
        let is_as_lawful = |(own, period): (&Dispatch, &Period)| {
            own.is_lawful()
                || own.is_balanced && own.penalty <= (1.0 + CLEAR_SHARE) * period.grid.penalty()
        };
        let is_enough = found
            .as_ref()
            .is_some_and(|it| it.iter().zip(self.periods.iter()).all(is_as_lawful));
        if let Some(ramps) = self.periods.ramps.as_mut().filter(|_| !is_enough) {
            found = Chain::new(&mut self.periods.all, ramps)
                .settle(exchanges, barrier, has_time)
                .or(found);
            if found.is_none() && !has_time() {
                return None;
            }
        }
        let alone = |(Period { index, grid, .. }, exchanges): (&Period, &Vec<_>)| {
            let afresh = || day.model.dispatch(&day.outlooks[*index], exchanges, 0.0).0;
            grid.settle(exchanges, barrier).unwrap_or_else(afresh)
        };
        let mut periods =
            found.unwrap_or_else(|| day.crew.map(self.periods.iter().zip(exchanges), alone));
        // An area that is held can't set a price, as it does in the optimum.
        day.crew.map(
            periods.iter_mut().zip(self.periods.iter()),
            |(dispatch, period)| {
                dispatch.state.prices = period.grid.prices();
            },
        );
        Some(day.slopes.charge(&day.model, periods))
    }

    /// Most periods balance in a step or two. In their corridors they need not wait for the others.
    fn carry_apart(
        &mut self,
        exchanges: &[Vec<Complex>],
        barrier: f64,
        haste: Hurry,
    ) -> Vec<Dispatch> {
        let day = self.roster.day;
        let corridors = Corridors::round_iterates(day, &mut self.periods.all);
        day.set_restless(true);
        let periods = day.crew.map(
            self.periods.all.iter_mut().zip(exchanges),
            |(Period { index, grid, .. }, exchanges)| {
                let (narrow, outlook) = (corridors.of(*index), &day.outlooks[*index]);
                let found = grid.settle_within([&narrow, outlook], exchanges, barrier, haste);
                grid.take_guards(outlook, 0.0);
                found.unwrap_or_else(|| corridors.dispatch(*index, exchanges, haste))
            },
        );
        day.slopes.charge(&day.model, periods)
    }
}
