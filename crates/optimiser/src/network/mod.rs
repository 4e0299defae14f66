//! One period of the transmission grid, as an AC optimal power flow.

mod block;
mod flow;
mod iterate;
mod node;
mod output;
mod state;

use grid::Complex;

pub(crate) use flow::along;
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
pub struct Penalties {
    pub overload_per_mva: f64,
    pub unserved_per_mw: f64,
    pub voltage_per_pu: f64,
}

/// What all periods share.
pub(crate) struct Model<'a> {
    pub grid: &'a Transmission,
    pub sites: Vec<Site>,
    pub penalties: Penalties,
}

impl<'a> Model<'a> {
    pub fn new(grid: &'a Transmission, sites: Vec<Site>, dearest_area_mwh: f64) -> Self {
        let overload_per_mva = 50.0 * grid.dearest_mwh().max(dearest_area_mwh);
        let penalties = Penalties {
            overload_per_mva,
            unserved_per_mw: 10.0 * overload_per_mva,
            voltage_per_pu: 500.0 * overload_per_mva,
        };
        Self {
            grid,
            sites,
            penalties,
        }
    }

    /// Sums each area's value into its site's.
    pub fn gather(&self, values: impl Iterator<Item = (usize, Complex)>) -> Vec<Complex> {
        let mut sums = vec![Complex::ZERO; self.sites.len()];
        values.for_each(|(site, value)| sums[site] += value);
        sums
    }
}
