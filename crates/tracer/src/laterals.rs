//! The grids as the trunk sees them.
//!
//! All that hangs from one section of the trunk is that section's **lateral**. An evaluation of the
//! whole area gives it a flow and a price of voltage, and a step begins by giving it a response.
//! The trunk can then take several steps against that linear model, and the grids follow with one.

use grid::lanes::{C32, C32s, F32, F32s, Simd};

use crate::algebra::splat;
use crate::model::Model;
use crate::response::Responses;
use crate::roster::Roster;
use crate::tree::Cell;

#[derive(Clone, Copy, Default)]
struct Lateral {
    flow: C32s,
    pressure: F32s,
    response: Responses,
    /// The price and voltage that those three are for.
    price: C32s,
    voltage: F32s,
    /// The same when the grids were evaluated.
    first_price: C32s,
    first_voltage: F32s,
}

/// One for each section of the trunk that grids hang from.
pub struct Laterals {
    sections: Vec<usize>,
    laterals: Vec<Lateral>,
}

impl Laterals {
    /// None, if the trunk never steps by itself.
    pub fn new(model: &Model) -> Self {
        let mut sections: Vec<usize> = model
            .grids
            .sections()
            .map(|it| model.sections[it].parent)
            .collect();
        sections.retain(|&it| model.has_small_trunk && model.trunk.has(it));
        sections.sort_unstable();
        sections.dedup();
        Self {
            laterals: vec![Lateral::default(); sections.len()],
            sections,
        }
    }

    /// Takes the S and ν that the grids have left in the trunk's cells.
    #[inline(always)]
    pub fn take_flows(&mut self, cells: &[Cell]) {
        for (lateral, index) in self.laterals.iter_mut().zip(self.sections.iter().copied()) {
            (lateral.flow, lateral.pressure) = (cells[index].flow, cells[index].pressure);
        }
    }

    /// Puts them back, as the trunk's steps have left them.
    #[inline(always)]
    pub fn give_flows(&self, cells: &mut [Cell]) {
        for (lateral, index) in self.laterals.iter().zip(self.sections.iter().copied()) {
            (cells[index].flow, cells[index].pressure) = (lateral.flow, lateral.pressure);
        }
    }

    /// Takes the responses that the grids have left in the trunk's places.
    #[inline(always)]
    pub fn take_responses<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        roster: &Roster,
        cells: &[Cell],
        responses: &[Responses],
    ) {
        for (lateral, index) in self.laterals.iter_mut().zip(self.sections.iter().copied()) {
            let mut response = responses[roster.places[index] as usize].load(simd);
            response.coupling -= C32::splat(simd, model.sections[index].shunt);
            lateral.response.store(response);
            (lateral.price, lateral.voltage) = (cells[index].price, cells[index].voltage);
            (lateral.first_price, lateral.first_voltage) = (lateral.price, lateral.voltage);
        }
    }

    /// Moves each response to its section's present price and voltage. Returns what the goal would
    /// gain if the grids answered the change in price.
    #[inline(always)]
    pub fn refit<S: Simd>(&mut self, simd: S, cells: &[Cell]) -> F32<S> {
        let mut gap = splat(simd, 0.0);
        for (lateral, index) in self.laterals.iter_mut().zip(self.sections.iter().copied()) {
            let (cell, response) = (&cells[index], lateral.response.load(simd));
            let price = cell.price.load(simd) - lateral.price.load(simd);
            let (drift, push) =
                response.at(price, cell.voltage.load(simd) - lateral.voltage.load(simd));
            gap += price.dot(response.compliance * price);
            lateral.response.drift.store(drift);
            lateral.response.push.store(push);
            (lateral.price, lateral.voltage) = (cell.price, cell.voltage);
        }
        gap
    }

    /// Adds the laterals' responses to the trunk's.
    #[inline(always)]
    pub fn give_responses<S: Simd>(&self, simd: S, roster: &Roster, responses: &mut [Responses]) {
        for (lateral, index) in self.laterals.iter().zip(self.sections.iter().copied()) {
            responses[roster.places[index] as usize].accumulate(lateral.response.load(simd));
        }
    }

    /// Answers the trunk's step.
    #[inline(always)]
    pub fn step<S: Simd>(&mut self, simd: S, roster: &Roster, changes: &[Responses]) {
        for (lateral, index) in self.laterals.iter_mut().zip(self.sections.iter().copied()) {
            let (price, voltage) = changes[roster.places[index] as usize].change(simd);
            let (flow, pressure) = lateral.response.load(simd).at(price, voltage);
            lateral.flow.accumulate(flow);
            lateral.pressure.accumulate(pressure);
            lateral.price.accumulate(price);
            lateral.voltage.accumulate(voltage);
            lateral.response.drift.store(C32::zero(simd));
            lateral.response.push.store(splat(simd, 0.0));
        }
    }

    /// Sets the trunk's changes to what all its steps have come to.
    #[inline(always)]
    pub fn give_changes<S: Simd>(&self, simd: S, roster: &Roster, changes: &mut [Responses]) {
        for (lateral, index) in self.laterals.iter().zip(self.sections.iter().copied()) {
            changes[roster.places[index] as usize].set_change(
                lateral.price.load(simd) - lateral.first_price.load(simd),
                lateral.voltage.load(simd) - lateral.first_voltage.load(simd),
            );
        }
    }
}
