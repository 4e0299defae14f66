//! One period's part in a step of the whole day, and in the [coupling](super::coupling)'s search.

use grid::Complex;

use super::coupling::Changes;
use super::grid_corrector;
use super::surplus::Surplus;
use super::team::TeamIterate;
use crate::barrier::{Aim, Reach};
use crate::lanes::along;
use crate::network::GridIterate;
use crate::roster::Roster;

/// Lets each site's balance give a little, in MW for each unit of price. A blocked area's
/// shortfall then can't throw the prices behind a full line.
const SITE_GIVE: f64 = 1e-3;
/// Above this price the give shrinks in proportion, so that a MW out of balance still moves the
/// price by a multiple of itself. Prices start at the penalties where the plans break a limit.
const GIVE_PRICE: f64 = 100.0;
/// After a proof has failed, a period that is still out of balance gives this much less. A few kW
/// would otherwise take hundreds of steps to bring its prices to the penalty.
const STIFFENING: f64 = 10.0;
/// How much of the way to a boundary a period's step may go.
const BOUNDARY_SHARE: f64 = 0.97;
/// After a shorter step than this, the next barrier of a small grid is this many times higher.
const SHORT_STEP: f64 = 0.55;
const JAM_RELIEF: f64 = 3.0;

/// Its lists are by site.
pub struct Period<'a> {
    pub index: usize,
    pub grid: GridIterate<'a>,
    pub surplus: Surplus,
    is_jammed: bool,
    give: f64,
    /// The change in prices from the last solve.
    pub rises: Vec<Complex>,
    /// The change in exchange at unchanged prices, and the further one that is being sought.
    drifts: Vec<Complex>,
    extras: Vec<Complex>,
    /// How far `extras` are from what the areas would do.
    pub residuals: Vec<Complex>,
    /// The search direction as a change in `extras`, and the change in `residuals` that it makes.
    heading: Vec<[Complex; 2]>,
    /// Whether the grid's direction takes in all of `extras`.
    pub is_steered: bool,
    /// Whether ramps finish its steering, and make its probes.
    has_ramps: bool,
}

impl<'a> crate::ramp::Period<'a> for Period<'a> {
    fn grid(&mut self) -> &mut GridIterate<'a> {
        &mut self.grid
    }
}

impl<'a> Period<'a> {
    pub fn new(index: usize, grid: GridIterate<'a>, sites: usize, has_ramps: bool) -> Self {
        Self {
            has_ramps,
            index,
            grid,
            surplus: Surplus::new(),
            is_jammed: false,
            give: SITE_GIVE,
            rises: vec![Complex::ZERO; sites],
            drifts: Vec::new(),
            extras: vec![Complex::ZERO; sites],
            residuals: Vec::new(),
            heading: vec![[Complex::ZERO; 2]; sites],
            is_steered: false,
        }
    }

    /// Begins a step, with the areas' exchanges and their answers to this period's prices.
    pub fn factor(&mut self, roster: &Roster, teams: &[TeamIterate]) {
        let (index, grid) = (self.index, &mut self.grid);
        let mut exchanges = roster.by_site(teams.iter().map(|team| team.areas.exchange(index)));
        for (exchange, fixed) in exchanges.iter_mut().zip(&roster.day.fixed[index]) {
            *exchange += fixed;
        }
        grid.set_exchanges(exchanges);
        let prices = grid.site_prices();
        for (elasticity, price) in grid.elasticities.iter_mut().zip(prices) {
            let give = self.give / (price.l1_norm() / GIVE_PRICE).max(1.0);
            *elasticity = [give, 0.0, give];
        }
        for TeamIterate { team, response, .. } in teams {
            for (lane, area) in team.members.iter().enumerate() {
                let sums = grid.elasticities[area.site].iter_mut();
                for (sum, more) in sums.zip(&response.elasticities[index]) {
                    *sum += more.0[lane];
                }
            }
        }
        self.surplus.steady(grid);
        grid.factor();
        if !self.has_ramps {
            grid.ready_probes();
        }
        self.extras.fill(Complex::ZERO);
    }

    /// Presses harder towards balance.
    pub fn tighten(&mut self) {
        self.surplus.ease();
        if !self.grid.is_balanced() {
            self.give /= STIFFENING;
        }
    }

    /// Aims at the barrier, given the reach along the predictor.
    pub fn corrector(&self, predictor: &Reach, barrier: f64) -> Aim {
        let relief = if self.is_jammed && !self.grid.is_large() {
            JAM_RELIEF
        } else {
            1.0
        };
        grid_corrector(&self.grid, predictor, relief * barrier)
    }

    /// Readies a search.
    pub fn take_aim(&mut self, aim: Aim, drifts: &Changes) {
        self.grid.take_aim(aim);
        self.drifts = drifts.by_site(self.index);
        self.steer();
    }

    pub fn begin_search(&mut self, answers: &Changes) {
        self.residuals = answers.by_site(self.index);
        for (residual, extra) in self.residuals.iter_mut().zip(&self.extras) {
            *residual -= extra;
        }
        self.heading.fill([Complex::ZERO; 2]);
    }

    /// Finds the rise in prices that the residuals would cause, and returns what that would cost.
    pub fn probe(&mut self) -> f64 {
        self.grid.probe(&self.residuals, &mut self.rises);
        self.error()
    }

    pub fn error(&self) -> f64 {
        let sites = self.residuals.iter().zip(&self.rises);
        sites.map(|(residual, rise)| along(*residual, *rise)).sum()
    }

    /// Moves along the next search direction.
    pub fn search(&mut self, answers: &Changes, keep: f64, length: f64) {
        let sites = self.extras.iter_mut().zip(&mut self.residuals);
        let turns = self.heading.iter_mut().zip(answers.by_site(self.index));
        for ((extra, residual), ([cause, image], answer)) in sites.zip(turns) {
            *cause = *cause * keep + *residual;
            *image = *image * keep + *residual - answer;
            *extra += *cause * length;
            *residual -= *image * length;
        }
        self.is_steered = false;
    }

    /// Sets the rises to the direction's change in prices.
    pub fn end_search(&mut self) {
        if self.is_steered {
            self.grid.read_rises(&mut self.rises);
        } else {
            self.steer();
        }
    }

    /// Completes the grid's direction.
    pub fn respond(&mut self) -> Reach {
        self.end_search();
        self.grid.respond().within(BOUNDARY_SHARE)
    }

    /// Steps along the corrector. Returns its reach, the cost of an hour after it, and the sites' prices.
    pub fn advance(&mut self, reach: Reach) -> ((Reach, f64), Vec<Complex>) {
        self.grid.advance(reach.step());
        self.surplus.follow(reach.step());
        self.is_jammed = reach.step().shorter() < SHORT_STEP;
        ((reach, self.grid.cost()), self.grid.site_prices())
    }

    fn steer(&mut self) {
        let changes = self.drifts.iter().zip(&self.extras);
        let changes = changes.map(|(drift, extra)| drift + extra);
        if self.has_ramps {
            self.grid.steer_halfway(changes);
        } else {
            self.grid.steer(changes);
            self.grid.read_rises(&mut self.rises);
        }
        self.is_steered = true;
    }
}
