//! Turns dispatches into witnesses: states of the linear network that nearly solve the power flow.
//!
//! Nothing depends on how well the iteration converges. What it leaves becomes the mismatch.

use grid::Complex;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use num_complex::Complex32;

use super::stage::Stage;
use super::tile::{LANES, refill, resize, turn_complex};
use super::{Dispatch, Unproven, narrow, widen};

/// Witnesses that one sweep solves. Each takes a lane for each end of the band.
pub const AT_ONCE: usize = LANES / 2;
const MOST_ROUNDS: usize = 60;
/// A lane stops after a round that changes its currents by less than this share.
const SETTLED: f32 = 2e-5;

/// A state at both ends of the band, in blocks.
#[derive(Clone, Debug, Default)]
pub struct Witness {
    /// The stage's quantities, of which the bus voltages come first.
    pub quantities: Vec<[C32s; 2]>,
    /// The current that each bus injects.
    pub currents: Vec<[C32s; 2]>,
    /// For each bus, how far `v i*` may be from the dispatch anywhere in the band, rounding included.
    pub mismatch: Vec<F32s>,
    /// The current that the transmission grid supplies.
    pub supplied: [Complex; 2],
}

/// Working space for the power flows, with one case in each lane.
#[derive(Clone, Debug, Default)]
pub struct Flows {
    powers: Vec<C32s>,
    currents: Vec<C32s>,
    response: Vec<C32s>,
}

impl Flows {
    /// Fits the working space to a period.
    pub fn fit(&mut self, stage: &Stage) {
        refill(&mut self.powers, stage.bus_blocks() * LANES);
        refill(&mut self.currents, stage.bus_blocks() * LANES);
        refill(&mut self.response, stage.sweep.slots);
    }

    /// Solves up to [`AT_ONCE`] dispatches into their slots. No result depends on its neighbours.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        stage: &Stage,
        dispatches: &[(usize, Dispatch)],
        witnesses: &mut [Witness],
    ) -> Result<(), Unproven> {
        let interface = F32s(std::array::from_fn(|lane| stage.day.band[lane % 2] as f32));
        self.inject(stage, dispatches);
        self.iterate(simd, stage, interface.load(simd));
        let sane = self.sane(simd, stage, interface.load(simd));
        for (index, &(slot, _)) in dispatches.iter().enumerate() {
            if (sane >> (2 * index)) & 0b11 != 0b11 {
                return Err(Unproven::NoPowerFlow(slot));
            }
            let arriving = self.response[stage.sweep.interface];
            let witness = &mut witnesses[slot];
            witness.supplied = [0, 1].map(|end| {
                stage.model.idle_current.centre * stage.day.band[end]
                    - widen(arriving.lane(2 * index + end))
            });
            resize(&mut witness.quantities, stage.quantity_blocks());
            resize(&mut witness.currents, stage.bus_blocks());
            resize(&mut witness.mismatch, stage.bus_blocks());
        }
        self.store(simd, stage, dispatches, witnesses);
        Ok(())
    }

    #[inline(always)]
    fn inject(&mut self, stage: &Stage, dispatches: &[(usize, Dispatch)]) {
        for (power, &fixed) in self.powers.iter_mut().zip(&stage.period.fixed) {
            *power = C32s::splat(narrow(fixed));
        }
        // Spare lanes repeat a dispatch, so they take no extra rounds.
        let lanes: [&[Complex32]; LANES] =
            std::array::from_fn(|lane| dispatches[lane / 2 % dispatches.len()].1[lane % 2]);
        for (index, device) in stage.day.devices.iter().enumerate() {
            let power = &mut self.powers[device.bus];
            for (lane, outputs) in lanes.iter().enumerate() {
                power.set_lane(lane, power.lane(lane) + outputs[index]);
            }
        }
    }

    #[inline(always)]
    fn iterate<S: Simd>(&mut self, simd: S, stage: &Stage, interface: F32<S>) {
        let zero = F32::splat(simd, 0.0);
        self.currents.fill(C32s::ZERO);
        self.response.fill(C32s::ZERO);
        let mut moving = zero.simd_eq(zero);
        for _ in 0..MOST_ROUNDS {
            let (mut change, mut size) = (zero, zero);
            let buses = self.powers.iter().zip(&mut self.currents);
            for ((power, current), slot) in buses.zip(&mut self.response) {
                let mut voltage = slot.load(simd);
                voltage.re += interface;
                let old = current.load(simd);
                let new = voltage.mul_conj(power.load(simd)) * voltage.norm_sqr().recip();
                change += (new.re - old.re).abs() + (new.im - old.im).abs();
                size += new.re.abs() + new.im.abs();
                let kept = C32::new(moving.select(new.re, old.re), moving.select(new.im, old.im));
                current.store(kept);
                slot.store(kept);
            }
            stage.sweep.solve(simd, &mut self.response);
            moving &= change.simd_gt(size * SETTLED);
            if !moving.any_true() {
                break;
            }
        }
    }

    /// A bit for each lane whose numbers are in the ranges that the rounding bounds assume.
    #[inline(always)]
    fn sane<S: Simd>(&self, simd: S, stage: &Stage, interface: F32<S>) -> u64 {
        let mut sane = interface.simd_eq(interface);
        for ((power, &capacity), slot) in
            self.powers.iter().zip(&stage.capacity).zip(&self.response)
        {
            let mut voltage = slot.load(simd);
            voltage.re += interface;
            sane &= power.load(simd).norm_sqr().simd_le(capacity * capacity)
                & voltage.re.simd_ge(0.25)
                & voltage.norm_sqr().simd_le(4.0);
        }
        sane.to_bitmask()
    }

    #[inline(always)]
    fn store<S: Simd>(
        &self,
        simd: S,
        stage: &Stage,
        dispatches: &[(usize, Dispatch)],
        witnesses: &mut [Witness],
    ) {
        let [mut quantities, mut currents, mut powers] = [[C32s::ZERO; LANES]; 3];
        for block in 0..stage.quantity_blocks() {
            turn_complex(simd, &self.response[block * LANES..], &mut quantities);
            for (lane, quantity) in quantities.iter_mut().enumerate() {
                quantity.accumulate(stage.idle[block].load(simd) * stage.day.band[lane % 2] as f32);
            }
            for (&(slot, _), ends) in dispatches.iter().zip(quantities.as_chunks().0) {
                witnesses[slot].quantities[block] = *ends;
            }
            if block >= stage.bus_blocks() {
                continue;
            }
            turn_complex(simd, &self.currents[block * LANES..], &mut currents);
            turn_complex(simd, &self.powers[block * LANES..], &mut powers);
            let rounding = stage.upper[block].load(simd) * stage.rounding;
            for (index, &(slot, _)) in dispatches.iter().enumerate() {
                let [v, i, s] = [
                    load_ends(simd, &quantities.as_chunks().0[index]),
                    load_ends(simd, &currents.as_chunks().0[index]),
                    load_ends(simd, &powers.as_chunks().0[index]),
                ];
                let at_ends = larger([s[0] - v[0].mul_conj(i[0]), s[1] - v[1].mul_conj(i[1])]);
                let noise = larger(i) * rounding + stage.noise[block].load(simd);
                witnesses[slot].mismatch[block].store(at_ends + inside_band(v, i) + noise);
                witnesses[slot].currents[block] = currents.as_chunks().0[index];
            }
        }
    }
}

#[inline(always)]
pub fn load_ends<S: Simd>(simd: S, ends: &[C32s; 2]) -> [C32<S>; 2] {
    [ends[0].load(simd), ends[1].load(simd)]
}

/// The larger of the two ends' magnitudes.
#[inline(always)]
pub fn larger<S: Simd>(ends: [C32<S>; 2]) -> F32<S> {
    ends[0].norm_sqr().max(ends[1].norm_sqr()).sqrt()
}

/// How far the product of two interpolated values strays from their interpolated product.
#[inline(always)]
pub fn inside_band<S: Simd>(x: [C32<S>; 2], y: [C32<S>; 2]) -> F32<S> {
    ((x[1] - x[0]).norm_sqr() * (y[1] - y[0]).norm_sqr()).sqrt() * 0.25
}
