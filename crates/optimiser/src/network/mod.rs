//! One period of the transmission grid, as an AC optimal power flow.

mod block;
mod dispatch;
mod flat;
mod flow;
mod iterate;
mod node;
mod output;
mod state;
mod turn;

pub(crate) use dispatch::Dispatch;
pub(crate) use iterate::GridIterate;
pub use state::{GridState, Violations};

use crate::Transmission;
use crate::lanes::LANES;

/// A bus where areas connect.
pub(crate) struct Site {
    pub bus: usize,
    /// The voltages that all of its areas can take.
    pub supply_pu: [f64; 2],
}

/// What an hour of each kind of violation costs. They are far above any ordinary price, and the
/// [search](crate::search) raises them where relief may be dearer still.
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
    /// What the ordinary penalties were multiplied by.
    pub strictness: f64,
}

impl<'a> Model<'a> {
    /// `area_price` is what most areas ask for leaving their plans.
    pub fn new(grid: &'a Transmission, sites: Vec<Site>, area_price: f64, strictness: f64) -> Self {
        let dearest_mwh = grid.dearest_mwh();
        let overload_per_mva = 50.0 * strictness * dearest_mwh.max(area_price);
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
            strictness,
        }
    }

    /// About how many products of a slack and a multiplier one period has.
    pub fn limits(&self) -> usize {
        let sides = self.grid.groups.iter().map(|it| it.angle_limits.len());
        8 * self.grid.buses.len() + 4 * self.grid.branches.len() + 2 * LANES * sides.sum::<usize>()
    }
}
