//! Buses that no generator reaches.
//!
//! No dispatch changes what such a bus lacks, so the solve leaves its load and voltage out, and only
//! draws its areas towards exchanging nothing. This adds them to the answer.

use grid::Complex;

use super::state::{TOLERANCE, beyond};
use super::{GridState, Model};
use crate::Bus;
use crate::transmission::Conditions;

impl Model<'_> {
    /// Takes each area's exchange. With no voltage, one can't supply another, or the bus's own load.
    pub fn show_dead_buses(
        &self,
        outlook: &Conditions,
        exchanges: impl Iterator<Item = (Bus, Complex)> + Clone,
        state: &mut GridState,
    ) {
        let (islands, ranges) = (self.grid.islands(outlook), self.voltage_ranges());
        for (row, bus) in self.grid.numbers.iter().enumerate() {
            let Some(bus) = bus.filter(|bus| islands[*bus].is_none()) else {
                continue;
            };
            let here = exchanges.clone().filter(|it| it.0 == Bus(bus));
            let lacking = |power: Complex| beyond(power.norm(), 2.0 * TOLERANCE);
            let own = self.grid.buses[bus].load * outlook.load;
            let apart: f64 = here.clone().map(|it| lacking(it.1)).sum();
            let counted = lacking(here.map(|it| it.1).sum());
            let violations = &mut state.violations;
            violations.unserved_mva += lacking(own) + (apart - counted).max(0.0);
            violations.voltage_pu = violations.voltage_pu.max(ranges[bus][0]);
            state.voltages[row] = Complex::ZERO;
            state.prices[row] = self.penalties.unserved_per_mw / self.strictness * self.money;
        }
    }
}
