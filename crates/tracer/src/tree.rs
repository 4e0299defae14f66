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

use grid::cache::{ahead, behind};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{scale_add, splat};
use crate::limits::Limits;
use crate::model::{Level, Model, Section};
use crate::response::{Response, Responses};
use crate::roster::Roster;
use crate::walk::Walker;

/// Iterates beyond voltage collapse are held at this squared voltage, so that they stay finite.
pub const COLLAPSE: f32 = 0.3;

/// A section's state.
#[derive(Clone, Copy, Default)]
pub struct Cell {
    /// What the sections below it draw, and then what it draws with them.
    pub flow: C32s,
    /// ν on the way up. On the way down it becomes the curvature of the section's losses.
    pub pressure: F32s,
    pub voltage: F32s,
    /// How far that is below the parent's, or in a mesh below what the root's would make it at no load.
    pub fall: F32s,
    pub price: C32s,
}

impl Cell {
    /// Takes a share of a step in voltage as the next evaluation's starting point.
    #[inline(always)]
    pub fn advance<S: Simd>(&mut self, voltage: F32<S>, share: F32<S>) {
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
}

/// Sums S and ν up a level's trees, and notes the limits that are near.
#[inline(always)]
pub fn gather<S: Simd>(
    simd: S,
    level: &Level,
    mut walker: Walker,
    cells: &mut [Cell],
    limits: &mut Limits,
) {
    let (model, screen) = (walker.model, limits.screen(simd));
    let sections = &model.sections[..];
    for index in level.trees.clone().rev() {
        let (section, (above, rest)) = (behind(&sections[index]), cells.split_at_mut(index));
        let (parent, cell) = (&mut above[section.parent], behind(&mut rest[0]));
        behind(&walker.reader.positions[index]);
        let (onward, voltage) = (cell.flow.load(simd), cell.voltage.load(simd));
        let inverse = voltage.recip();
        let mut walked = walker.walk::<S, false>(index, section, onward, voltage, inverse);
        walked.high.value += limits.aim.lift.load(simd) * section.lift;
        limits.note_voltage(screen, index, walked.high, walked.low, voltage);
        let loading = walked.heaviest.loading.value;
        limits
            .screen_current(screen, index, loading)
            .gradient
            .store(onward);
        cell.flow.store(walked.arriving);
        cell.fall.store(walked.fall);
        let shunted = C32::splat(simd, section.shunt).dot(cell.price.load(simd));
        let pressure = cell.pressure.load(simd) + shunted;
        let cost = parent
            .price
            .load(simd)
            .dot(C32::splat(simd, section.impedance));
        let cost = pressure.mul_add(-section.squared_impedance, cost);
        let pressure = pressure - cost * walked.arriving.norm_sqr() * (inverse * inverse);
        // A regulator takes up all the price of the voltage that it holds.
        let pressure = if section.held.is_some() {
            splat(simd, 0.0)
        } else {
            pressure
        };
        cell.pressure.store(pressure);
        parent.pressure.accumulate(pressure);
        parent.flow.accumulate(walked.sent);
    }
    // Weighing these as it went would give the walk branches that change from one solve to the next.
    for (index, current, reserve) in limits.currents_with_reserves() {
        if level.trees.contains(&index) {
            let section = &sections[index];
            let (onward, voltage) = (current.gradient.load(simd), cells[index].voltage.load(simd));
            let walked = walker.walk::<S, true>(index, section, onward, voltage, voltage.recip());
            current.note(walked.heaviest, reserve, voltage);
        }
    }
    for index in level.nodes.clone() {
        let (section, cell) = (ahead(&sections[index]), ahead(&mut cells[index]));
        let pool = walker.reader.positions[index].load(simd);
        let shunted = cell.voltage.load(simd) - model.usual_voltage;
        let drawn = C32::splat(simd, section.shunt) * shunted;
        cell.flow
            .accumulate(drawn - walker.reader.given(section.members.end - 1, pool));
    }
}

/// Carries w and λ down a level's trees. Returns the most that any w moved.
#[inline(always)]
pub fn spread<S: Simd>(
    simd: S,
    model: &Model,
    level: &Level,
    cells: &mut [Cell],
    limits: &mut Limits,
) -> F32<S> {
    let mut moved = splat(simd, 0.0);
    for (index, section) in level
        .trees
        .clone()
        .zip(&model.sections[level.trees.clone()])
    {
        let (z, parent) = (C32::splat(simd, section.impedance), &cells[section.parent]);
        let (sent, price) = (parent.voltage.load(simd), parent.price.load(simd));
        let cell = ahead(&mut cells[index]);
        let (voltage, pressure) = (
            match section.held {
                Some(held) => splat(simd, held),
                None => (sent - cell.fall.load(simd)).max(COLLAPSE),
            },
            cell.pressure.load(simd),
        );
        moved = moved.max((voltage - cell.voltage.load(simd)).abs());
        let (flow, inverse) = (cell.flow.load(simd), splat(simd, 2.0) / voltage);
        let curvature = pressure.mul_add(-section.squared_impedance, price.dot(z)) * inverse;
        let mut price = scale_add(flow, curvature, scale_add(z, pressure * -2.0, price));
        if let Some(current) = limits.currents.get_mut(index) {
            price += current.price_of_power(section.rating, voltage);
        }
        cell.voltage.store(voltage);
        cell.price.store(price);
        cell.pressure.store(curvature.abs());
    }
    moved
}

/// How much further `w` falls across a section for each unit of S.
#[inline(always)]
fn drop<S: Simd>(section: &Section, growth: C32<S>) -> C32<S> {
    growth * section.squared_impedance + C32::splat(growth.re.simd, section.impedance * 2.0)
}

/// Turns each listed section's response into its subtree's, and adds that to its parent's.
#[inline(always)]
pub fn eliminate<S: Simd>(
    simd: S,
    model: &Model,
    level: &Level,
    roster: &Roster,
    cells: &[Cell],
    responses: &mut [Responses],
    limits: &Limits,
) {
    for (place, index) in roster.listed(level.trees.clone()).rev() {
        let (section, cell) = (&model.sections[index], behind(&cells[index]));
        let (response, losses) = (
            behind(&responses[place]).load(simd),
            cell.pressure.load(simd),
        );
        let response = match limits.currents.get(index) {
            Some(current) => response.through(current.toll(losses)),
            None => response.through_losses(losses),
        };
        let (z, growth) = (C32::splat(simd, section.impedance), cell.growth(simd));
        let response = match section.held {
            Some(_) => Response {
                drift: response.drift,
                compliance: response.compliance,
                ..Response::rigid(C32::zero(simd))
            },
            None => response.across(drop(section, growth)),
        };
        responses[place].store(response);
        responses[roster.places[section.parent] as usize]
            .accumulate(response.with_losses(z, growth));
    }
}

/// Carries the step down a level's trees, and moves the currents' multipliers.
#[inline(always)]
pub fn substitute<S: Simd>(
    share: F32<S>,
    model: &Model,
    level: &Level,
    roster: &Roster,
    cells: &[Cell],
    responses: &mut [Responses],
    limits: &mut Limits,
) {
    let simd = share.simd;
    for (place, index) in roster.listed(level.trees.clone()) {
        let section = &model.sections[index];
        let (price, voltage) = responses[roster.places[section.parent] as usize].change(simd);
        let (cell, response) = (&cells[index], &mut responses[place]);
        let growth = cell.growth(simd);
        let price = scale_add(
            growth,
            price.dot(C32::splat(simd, section.impedance)),
            price,
        );
        let (flow, pressure) = response.load(simd).at(price, voltage);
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
        let voltage = match section.held {
            Some(_) => splat(simd, 0.0),
            None => voltage + drop.dot(flow),
        };
        response.set_change(price, voltage);
    }
}

/// Takes a share of a level's step as the next evaluation's starting point.
#[inline(always)]
pub fn advance<S: Simd>(
    share: F32<S>,
    level: &Level,
    roster: &Roster,
    cells: &mut [Cell],
    responses: &[Responses],
) {
    let simd = share.simd;
    for index in level.nodes.clone() {
        let (price, voltage) = responses[roster.places[index] as usize].change(simd);
        cells[index].price.accumulate(price * share);
        cells[index].advance(voltage, share);
    }
    let trees = level.trees.clone();
    for (cell, &place) in cells[trees.clone()].iter_mut().zip(&roster.places[trees]) {
        cell.advance(responses[place as usize].change(simd).1, share);
    }
}
