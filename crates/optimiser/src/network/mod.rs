//! One period of the transmission grid, as an AC optimal power flow.

mod block;
mod dispatch;
mod flat;
mod flow;
mod iterate;
mod node;
mod output;
mod state;

pub(crate) use dispatch::Dispatch;
pub(crate) use iterate::GridIterate;
pub use state::{GridState, Violations};

use crate::Transmission;

/// A bus where areas connect.
pub(crate) struct Site {
    pub bus: usize,
    /// The voltages that all of its areas can take.
    pub supply_pu: [f64; 2],
}

/// What an hour of each kind of violation costs. They are far above any real price, so a limit is
/// passed only where no dispatch can meet it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Penalties {
    pub overload_per_mva: f64,
    pub unserved_per_mw: f64,
    pub voltage_per_pu: f64,
}

/// What all periods share.
pub(crate) struct Model<'a> {
    pub grid: &'a Transmission,
    pub sites: Vec<Site>,
    pub penalties: Penalties,
    /// The highest price of any generator.
    pub dearest_mwh: f64,
}

impl<'a> Model<'a> {
    pub fn new(
        grid: &'a Transmission,
        sites: Vec<Site>,
        area_prices: impl Iterator<Item = f64>,
    ) -> Self {
        let dearest_mwh = grid.dearest_mwh();
        let overload_per_mva = 50.0 * area_prices.fold(dearest_mwh, f64::max);
        let penalties = Penalties {
            overload_per_mva,
            unserved_per_mw: 10.0 * overload_per_mva,
            voltage_per_pu: 500.0 * overload_per_mva,
        };
        Self {
            grid,
            sites,
            penalties,
            dearest_mwh,
        }
    }

    /// About how many products of a slack and a multiplier one period has.
    pub fn limits(&self) -> usize {
        8 * self.grid.buses.len() + 4 * self.grid.branches.len()
    }
}
