//! What each bus injects in each witness, as a flow. Every 16 witnesses are a *batch*, and share lanes.

use grid::{Period, narrow, widen};
use num_complex::Complex32;

use super::Outputs;
use super::model::Model;
use super::sweep::UNIT;
use super::tile::{Ends, LANES, add_product, fit, grow, refill};
use crate::lanes::{C32, C32s, F32, F32s, Simd, prelude::*, transposed};

/// The devices whose P and Q fill a line of lanes.
const IN_A_LINE: usize = LANES / 2;

#[derive(Clone, Debug, Default)]
pub struct Injections {
    /// For each bus, and then for no bus: its site, and its loads' flow.
    buses: Vec<(u32, Complex32)>,
    /// For each batch and each site, its devices' flow.
    sites: Vec<Vec<Ends<C32s>>>,
    /// For each witness of the batch at hand, and each line of devices: their outputs at one end.
    outputs: Vec<[Complex32; IN_A_LINE]>,
    /// For each line of devices, their largest |P| and |Q| in any witness, in turn.
    largest: Vec<F32s>,
    /// For each bus, and then for no bus: how far rounding may have moved its injection.
    pub rounding: Vec<f32>,
}

/// One batch's injections.
#[derive(Clone, Copy)]
pub struct Injected<'a> {
    buses: &'a [(u32, Complex32)],
    sites: &'a [Ends<C32s>],
}

impl Injected<'_> {
    #[inline(always)]
    pub fn at<S: Simd>(self, simd: S, bus: usize) -> Ends<C32<S>> {
        let (site, loads) = self.buses[bus];
        let ([low, high], loads) = (&self.sites[site as usize], C32::splat(simd, loads));
        [low.load(simd) + loads, high.load(simd) + loads]
    }
}

impl Injections {
    pub fn begin(&mut self, model: &Model, period: &Period, batches: usize) {
        self.buses.clear();
        let loads = model.sources.iter().zip(&period.fixed);
        self.buses.extend(loads.map(|(source, power)| {
            (
                source.site,
                narrow(power.conj() * widen(source.twist.value)),
            )
        }));
        self.buses.push((0, Complex32::ZERO));
        fit(
            &mut self.outputs,
            LANES * model.day.devices.len().div_ceil(IN_A_LINE),
        );
        grow(&mut self.sites, batches);
        refill(
            &mut self.largest,
            model.day.devices.len().div_ceil(IN_A_LINE),
        );
    }

    #[inline(always)]
    pub fn of(&self, batch: usize) -> Injected<'_> {
        Injected {
            buses: &self.buses,
            sites: &self.sites[batch],
        }
    }

    /// Sums the outputs of one batch of `count` witnesses at their sites.
    #[inline(always)]
    pub fn take<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        batch: usize,
        (count, outputs): (usize, Outputs),
    ) {
        refill(&mut self.sites[batch], model.sites);
        let sites = &mut self.sites[batch][..];
        let places = batch * LANES..count.min((batch + 1) * LANES);
        let lines = self.largest.len();
        // Spare lanes repeat a witness, so they take no extra rounds and widen no range.
        let starts: [usize; LANES] = std::array::from_fn(|lane| lane % places.len() * lines);
        for end in [0, 1] {
            for (place, start) in places.clone().zip(starts) {
                let own = self.outputs[start..].as_flattened_mut();
                outputs(place, end, &mut own[..model.day.devices.len()]);
            }
            for (chunk, sources) in model.device_sources.chunks(IN_A_LINE).enumerate() {
                let mut largest = self.largest[chunk].load(simd);
                let mut lines = [largest; LANES];
                for lane in 0..LANES {
                    lines[lane] = flattened(simd, &self.outputs[starts[lane] + chunk]);
                    largest = largest.max(lines[lane].abs());
                }
                self.largest[chunk].store(largest);
                for (source, &[p, q]) in sources.iter().zip(transposed(lines).as_chunks().0) {
                    let sum = &mut sites[source.site as usize][end];
                    sum.store(add_product(
                        C32::new(p, -q),
                        source.twist.value,
                        sum.load(simd),
                    ));
                }
            }
        }
    }

    /// Finds [`Injections::rounding`], once every batch is taken.
    pub fn finish(&mut self, model: &Model) {
        let mut totals = vec![(0.0, 0.0); model.sites];
        let largest = self.largest.iter().flat_map(|it| it.0.as_chunks().0);
        for (source, [p, q]) in model.device_sources.iter().zip(largest) {
            let (count, size) = &mut totals[source.site as usize];
            (*count, *size) = (*count + 1.0, *size + (p + q) * source.twist.size);
        }
        // A least pull rounds each output too, by a few units of the centre's and its own.
        let bound = |&(site, loads): &(u32, Complex32)| {
            let (count, size): (f32, f32) = totals[site as usize];
            ((3.0 * count + 10.0) * size + 6.0 * loads.l1_norm()) * UNIT as f32
        };
        self.rounding.clear();
        self.rounding.extend(self.buses.iter().map(bound));
    }
}

/// Some outputs' P and Q in turn.
#[inline(always)]
fn flattened<S: Simd>(simd: S, outputs: &[Complex32; IN_A_LINE]) -> F32<S> {
    let mut line = F32s::ZERO;
    for (pair, output) in line.0.as_chunks_mut().0.iter_mut().zip(outputs) {
        *pair = [output.re, output.im];
    }
    line.load(simd)
}
