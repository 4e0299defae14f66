//! What it costs to take a device off its plan.

use grid::{Day, Kind};

/// For a MWh more output than planned, and for one less. They sum to at least 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Price {
    pub up: f64,
    pub down: f64,
}

/// Each device's in one period. A store only shifts energy, a machine burns fuel or gives up heat,
/// and what sun and wind don't give is lost. [Kept outputs](super::kept) rely on these following from the kind alone.
pub fn of_period(day: &Day, _period: usize) -> Vec<Price> {
    let price = |kind| match kind {
        Kind::Battery | Kind::Charger => [20.0, 20.0],
        Kind::Chp => [80.0, 40.0],
        Kind::Solar | Kind::Wind | Kind::Load => [0.0, 100.0],
    };
    let prices = day.devices.iter().map(|it| price(it.kind));
    prices.map(|[up, down]| Price { up, down }).collect()
}
