//! The four sweeps of one iteration over the trees of sections.
//!
//! A section has parent p, impedance z, arriving power S, squared voltage w and `ℓ = |S|² / w`. The
//! price of power λ and the price of voltage ν are the multipliers of its two flow equations, so
//!
//! ```text
//! m = 2 (λ_p·z − ν|z|²) / w
//! λ = λ_p − 2νz + mS + the current limit's price
//! ν = Σ ν_child + λ·shunt − mℓ/2 + the voltage and current limits' prices
//! ```
//!
//! Two sweeps evaluate these: S and ν upwards, then w and λ downwards. Two more solve for the
//! step. Where losses are a gain, their curvature m is negative, and the step takes its size instead.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{scale_add, splat};
use crate::limits::Limits;
use crate::model::{Model, Section};
use crate::response::Responses;
use crate::walk::Walker;

/// Iterates beyond voltage collapse are held at this squared voltage, so that they stay finite.
pub const COLLAPSE: f32 = 0.3;

/// A section's state.
#[derive(Clone, Copy, Default)]
pub struct Cell {
    /// What the sections below it draw, and then what it draws with them.
    pub flow: C32s,
    pub voltage: F32s,
    /// How far that is below the parent's.
    fall: F32s,
    pub price: C32s,
    /// ν on the way up. On the way down it becomes the curvature of the section's losses.
    pub pressure: F32s,
    pub response: Responses,
}

impl Cell {
    /// The step in price and voltage. It takes the place of the response that gave it.
    #[inline(always)]
    pub fn change<S: Simd>(&self, simd: S) -> (C32<S>, F32<S>) {
        (
            self.response.drift.load(simd),
            self.response.push.load(simd),
        )
    }

    /// Records the step, and takes a share of it as the next evaluation's starting point.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, price: C32<S>, voltage: F32<S>, share: F32<S>) {
        self.response.drift.store(price);
        self.response.push.store(voltage);
        let next = voltage
            .min(0.2)
            .max(-0.2)
            .mul_add(share, self.voltage.load(share.simd));
        self.voltage.store(next.max(COLLAPSE));
    }

    /// The gradient of ℓ with respect to S.
    #[inline(always)]
    fn growth<S: Simd>(&self, simd: S) -> C32<S> {
        self.flow.load(simd) * (splat(simd, 2.0) / self.voltage.load(simd))
    }

    /// Starts the section's response with the part that follows the voltage alone.
    #[inline(always)]
    pub fn clear_response<S: Simd>(&mut self, coupling: C32<S>) {
        self.response = Responses {
            coupling: coupling.into(),
            ..Responses::default()
        };
    }
}

/// Sums S and ν into the core, and notes the limits that are near. Each cell starts with no flow
/// and its own part of ν.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, mut walker: Walker, cells: &mut [Cell], limits: &mut Limits) {
    let (model, screen) = (walker.model, limits.screen(simd));
    for (index, section) in model.sections.iter().enumerate().skip(model.core).rev() {
        let cell = &mut cells[index];
        let voltage = cell.voltage.load(simd);
        let inverse = voltage.recip();
        let mut walked = walker.walk(index, section, cell.flow.load(simd), voltage, inverse);
        walked.high.value += limits.aim.lift.load(simd) * section.lift;
        cell.flow.store(walked.arriving);
        limits.note_voltage(screen, index, walked.high, walked.low, voltage);
        limits.note_current(screen, index, walked.heaviest, voltage);
        cell.fall.store(walked.fall);
        let pressure = cell.pressure.load(simd);
        let cost = cells[section.parent]
            .price
            .load(simd)
            .dot(C32::splat(simd, section.impedance));
        let cost = pressure.mul_add(-section.impedance.norm_sqr(), cost);
        let pressure = pressure - cost * walked.arriving.norm_sqr() * (inverse * inverse);
        cells[index].pressure.store(pressure);
        cells[section.parent].pressure.accumulate(pressure);
        cells[section.parent].flow.accumulate(walked.sent);
    }
    for (index, (section, cell)) in model.sections[..model.core].iter().zip(cells).enumerate() {
        let pool = walker.reader.positions[index].load(simd);
        let shunted = cell.voltage.load(simd) - model.usual_voltage;
        let drawn = C32::splat(simd, section.shunt) * shunted;
        cell.flow
            .accumulate(drawn - walker.reader.given(section.members.end - 1, pool));
    }
}

/// Carries w and λ out from the core. Returns the most that any w moved.
#[inline(always)]
pub fn spread<S: Simd>(simd: S, model: &Model, cells: &mut [Cell], limits: &mut Limits) -> F32<S> {
    let mut moved = splat(simd, 0.0);
    for (index, section) in model.sections.iter().enumerate().skip(model.core) {
        let (z, parent) = (C32::splat(simd, section.impedance), &cells[section.parent]);
        let (sent, price) = (parent.voltage.load(simd), parent.price.load(simd));
        let cell = &mut cells[index];
        let (voltage, pressure) = (
            (sent - cell.fall.load(simd)).max(COLLAPSE),
            cell.pressure.load(simd),
        );
        moved = moved.max((voltage - cell.voltage.load(simd)).abs());
        let (flow, inverse) = (cell.flow.load(simd), voltage.recip());
        let curvature =
            pressure.mul_add(-section.impedance.norm_sqr(), price.dot(z)) * (inverse + inverse);
        let mut price = scale_add(flow, curvature, scale_add(z, pressure * -2.0, price));
        if let Some(current) = limits.currents.get_mut(index) {
            price += current.price_of_power(section.rating, voltage);
        }
        cell.voltage.store(voltage);
        cell.price.store(price);
        cell.pressure.store(curvature.abs());
        cell.clear_response(C32::splat(simd, section.shunt));
    }
    moved
}

/// How much further `w` falls across a section for each unit of S.
#[inline(always)]
fn drop<S: Simd>(section: &Section, growth: C32<S>) -> C32<S> {
    growth * section.impedance.norm_sqr() + C32::splat(growth.re.simd, section.impedance * 2.0)
}

/// Turns each section's response into its subtree's, seen from the parent, and sums them into the core.
#[inline(always)]
pub fn eliminate<S: Simd>(simd: S, model: &Model, cells: &mut [Cell], limits: &Limits) {
    for (index, section) in model.sections.iter().enumerate().skip(model.core).rev() {
        let cell = &mut cells[index];
        let (response, losses) = (cell.response.load(simd), cell.pressure.load(simd));
        let response = match limits.currents.get(index) {
            Some(current) => response.through(current.toll(losses)),
            None => response.through_losses(losses),
        };
        let (z, growth) = (C32::splat(simd, section.impedance), cell.growth(simd));
        let response = response.across(drop(section, growth));
        cell.response.store(response);
        cells[section.parent]
            .response
            .accumulate(response.with_losses(z, growth));
    }
}

/// Carries the step out from the core, and moves the currents' multipliers.
#[inline(always)]
pub fn substitute<S: Simd>(share: F32<S>, model: &Model, cells: &mut [Cell], limits: &mut Limits) {
    let simd = share.simd;
    for (index, section) in model.sections.iter().enumerate().skip(model.core) {
        let (price, voltage) = cells[section.parent].change(simd);
        let cell = &mut cells[index];
        let growth = cell.growth(simd);
        let price = scale_add(
            growth,
            price.dot(C32::splat(simd, section.impedance)),
            price,
        );
        let (flow, pressure) = cell.response.load(simd).at(price, voltage);
        let drop = -drop(section, growth);
        let (price, losses) = (scale_add(drop, pressure, price), cell.pressure.load(simd));
        let price = match limits.currents.get_mut(index) {
            Some(current) => {
                let toll = current.toll(losses).at(flow);
                current.step(section.rating, flow, share);
                price + toll
            }
            None => scale_add(flow, losses, price),
        };
        cell.advance(price, voltage + drop.dot(flow), share);
    }
}
