//! Goes straight to the whole day, on a large grid with ramps or contingencies.
//!
//! There the plans would take as long to solve as the day itself. By weak duality they cost at least
//! what they would at the day's own prices, so that stands for their cost, and understates the savings.

use grid::Complex;

use crate::day::{Candidate, Day};
use crate::incumbent::Incumbent;
use crate::log::timed;
use crate::margin::Margins;
use crate::network::Bold;
use crate::ramp::{Chain, Ramps, Warm};
use crate::search::{Found, search};
use crate::secure::scout_plans;
use crate::{Haste, Hurry};

/// Gaps, as shares of the cost: to which each period is solved alone, and then within its ramps.
const ALONE: f64 = 4.0;
const JOINED: f64 = 1.0;
/// So many periods' plans are solved alone to this gap, for the prices that set the worth of stored energy.
const PRICED: (usize, f64) = (16, 2e-3);
/// The most that congestion multiplies the first two gaps by.
const MOST_HEIGHT: f64 = 10.0;

pub fn suits(day: &Day) -> bool {
    day.model.grid.is_large() && day.is_intricate()
}

/// If that suits the day, and gives a schedule. Also returns some periods' prices on plan,
/// or those [with no orders](crate::unordered::prices) if it is given them.
pub fn solve(
    day: &Day,
    unordered: Option<&[Vec<Complex>]>,
    haste: Hurry,
) -> Option<(Found, Vec<Vec<Complex>>)> {
    if !suits(day) || haste() >= Haste::Utmost {
        return None;
    }
    let (warm, prices) = timed("first steps", || first_steps(day, haste));
    (haste() < Haste::Cancelled).then_some(())?;
    let prices = unordered.map_or(prices, <[_]>::to_vec);
    let found = search(day, &prices, Incumbent::new(Candidate::none()), warm, haste);
    found.best.is_balanced.then_some((found, prices))
}

/// A period's steps on its own cost a fraction of the whole day's.
fn first_steps<'a>(day: &'a Day<'a>, haste: Hurry) -> (Warm<'a>, Vec<Vec<Complex>>) {
    let is_taught = day.is_taught();
    let prices = timed("prices on plan", || prices_on_plan(day, haste));
    let height = height(day, &prices);
    let mut periods = day.crew.map(0..day.outlooks.len(), |period| {
        let centres = day.flexible.iter().map(|it| (it.site, it.set.centre()));
        let exchanges = day.exchanges(period, centres);
        let mut bold = Bold::new(&day.model, &day.outlooks[period], exchanges, 0.0);
        bold.approach(height * ALONE, haste);
        bold.period
    });
    let mut ramps = day.slopes.can_bind.then(|| Ramps::new(day, &mut periods));
    if let Some(ramps) = &mut ramps {
        Chain::new(&mut periods, ramps).approach(height * JOINED, &|| haste() < Haste::Utmost);
    }
    (
        Warm {
            periods,
            ramps,
            is_taught,
            is_exact: false,
        },
        prices,
    )
}

/// By site, in some of the periods. A day with no guards yet gets its first.
pub fn prices_on_plan(day: &Day, haste: Hurry) -> Vec<Vec<Complex>> {
    if day.is_guarded() && !day.is_taught() {
        scout_plans(day, 0.0, haste);
    }
    sampled_prices(day, haste)
}

/// The same within its guards as they are.
pub fn sampled_prices(day: &Day, haste: Hurry) -> Vec<Vec<Complex>> {
    let stride = day.outlooks.len().div_ceil(PRICED.0);
    let some = day.planned_periods().step_by(stride);
    day.crew.map(some, |(outlook, exchanges)| {
        // Plans that enter a voltage's margin would show its penalty for a price.
        let mut outlook = outlook.clone();
        outlook.margins = outlook.margins.with_voltages_of(&Margins::default());
        let mut plans = Bold::new(&day.model, &outlook, exchanges, 0.0);
        plans.approach(PRICED.1, haste);
        plans.period.site_prices()
    })
}

/// The price that one site in a hundred reaches, on average, over the dearest generator's. Where that is high,
/// the areas must come in at as much higher a barrier, or the whole day crawls for thirty steps.
fn height(day: &Day, prices: &[Vec<Complex>]) -> f64 {
    let high = |sites: &Vec<Complex>| {
        let mut sizes = Vec::from_iter(sites.iter().map(Complex::l1_norm));
        sizes.retain(|it| it.is_finite());
        sizes.sort_by(|a, b| b.total_cmp(a));
        sizes.get(sizes.len() / 100).copied().unwrap_or(0.0)
    };
    let mean = prices.iter().map(high).sum::<f64>() / prices.len() as f64;
    (mean / day.model.dearest_mwh).clamp(1.0, MOST_HEIGHT)
}
