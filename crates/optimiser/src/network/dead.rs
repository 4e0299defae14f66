//! Buses that no generator reaches.
//!
//! No dispatch changes what such a bus lacks, so the solve leaves its load and voltage out, and only
//! draws its flexible areas towards exchanging nothing. This adds them to the answer.

use std::collections::BTreeMap;

use grid::Complex;
use summary::{Element, Kind};

use super::{GridState, Model};
use crate::Bus;
use crate::conditions::Conditions;

impl Model<'_> {
    /// Takes each area's exchange. With no voltage, one can't supply another, or the bus's own load.
    pub fn show_dead_buses(
        &self,
        outlook: &Conditions,
        exchanges: impl Iterator<Item = (Bus, Complex)> + Clone,
        state: &mut GridState,
    ) {
        let (islands, ranges) = (
            self.grid.islands(outlook, &outlook.dc_ways_closed),
            self.voltage_ranges(outlook),
        );
        let rows = self.grid.numbers.iter().enumerate();
        let dead = rows.filter_map(|(row, bus)| {
            let bus = bus.filter(|bus| islands[*bus].is_none())?;
            Some((self.grid.buses[bus].id, (row, bus)))
        });
        let dead: BTreeMap<_, _> = dead.collect();
        // The solve counted only the sum of such a bus's exchanges.
        state.violations = Default::default();
        for breach in std::mem::take(&mut state.breaches) {
            if !matches!(breach.element, Element::Bus(id) if dead.contains_key(&id)) {
                state.note(breach.kind, breach.excess, || breach.element);
            }
        }
        for (id, (row, bus)) in dead {
            let here = exchanges.clone().filter(|it| it.0 == Bus(bus));
            let own = self.grid.buses[bus].load * outlook.load_scale(row);
            let powers = here.map(|it| it.1).chain([own]);
            for side in [f64::max, f64::min] {
                let part = |it: Complex| Complex::new(side(it.re, 0.0), side(it.im, 0.0));
                state.note_imbalance(powers.clone().map(part).sum(), id);
            }
            state.note(Kind::LowVoltage, ranges[bus][0], || Element::Bus(id));
            state.voltages[row] = Complex::ZERO;
            state.prices[row] = self.penalties.unserved_per_mw * self.money;
        }
    }
}
