//! What each bus injects in each witness, as a flow. Every 16 witnesses are a *batch*, and share lanes.

use grid::cache::ahead;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*, transposed};
use grid::{Period, narrow, widen};
use num_complex::Complex32;

use super::exposure::Plants;
use crate::physics::lanes::{
    Ends, LANES, UNDERFLOW, UNIT, add_product, fit, grow, prefetch_one, refill, resize,
};
use crate::physics::model::{Model, Source};

/// Writes every flexible device's output, per unit, given a witness and an end of the band (0 or 1).
pub type Outputs<'a> = &'a mut dyn FnMut(usize, usize, &mut [Complex32]);

/// No squared voltage that the proof considers is higher.
const ROOF: f32 = 8.0;
/// The devices whose P and Q fill a line of lanes.
const IN_A_LINE: usize = LANES / 2;

#[derive(Clone, Debug, Default)]
pub struct Injections {
    /// For each bus: its site, and its loads' flow.
    buses: Vec<(u32, Complex32)>,
    /// For each batch and each site, its devices' flow.
    sites: Vec<Vec<Ends<C32s>>>,
    /// For each witness of the batch at hand, and each line of devices: their outputs at one end.
    outputs: Vec<[Complex32; IN_A_LINE]>,
    /// For each line of devices, their largest |P| and |Q| in any witness, in turn.
    largest: Vec<F32s>,
    /// For each bus: how far rounding and its leak may move its injection.
    pub rounding: Vec<f32>,
}

/// One batch's injections.
#[derive(Clone, Copy)]
pub struct Injected<'a> {
    buses: &'a [(u32, Complex32)],
    pub sites: &'a [Ends<C32s>],
}

impl Injected<'_> {
    #[inline(always)]
    pub fn prefetch(self, bus: usize) {
        prefetch_one(self.sites, self.buses[bus].0 as usize);
    }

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
        let loads = model
            .sources
            .iter()
            .map(ahead)
            .zip(period.fixed.iter().map(ahead));
        self.buses.extend(loads.map(|(source, power)| {
            (
                source.site,
                narrow(power.conj() * widen(source.twist.value)),
            )
        }));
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

    /// The flow of a bus's loads.
    #[inline(always)]
    pub fn loads(&self, bus: usize) -> Complex32 {
        self.buses[bus].1
    }

    /// A batch's sites.
    #[inline(always)]
    pub fn sites(&mut self, batch: usize) -> &mut [Ends<C32s>] {
        &mut self.sites[batch]
    }

    /// Sums the outputs of one batch of `count` witnesses at their sites. Returns their exposures.
    #[inline(always)]
    pub fn take<S: Simd>(
        &mut self,
        simd: S,
        (model, plants): (&Model, &Plants),
        batch: usize,
        (count, outputs): (usize, Outputs),
    ) -> F32s {
        let mut exposures = F32::splat(simd, 0.0);
        resize(&mut self.sites[batch], model.sites);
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
                let later = model.device_sources.iter().skip((chunk + 5) * IN_A_LINE);
                for source in later.take(IN_A_LINE) {
                    prefetch_one(&sites[source.site as usize], end);
                }
                let mut largest = self.largest[chunk].load(simd);
                let mut lines = [largest; LANES];
                for lane in 0..LANES {
                    prefetch_one(&self.outputs, starts[lane] + chunk + 2);
                    lines[lane] = flattened(simd, &self.outputs[starts[lane] + chunk]);
                    largest = largest.max(lines[lane].abs());
                }
                self.largest[chunk].store(largest);
                let devices = sources.iter().zip(chunk * IN_A_LINE..);
                for ((source, device), &[p, q]) in devices.zip(transposed(lines).as_chunks().0) {
                    plants.expose(device, p, &mut exposures);
                    let others = sites[source.joins as usize][end].load(simd);
                    let sum = add_product(C32::new(p, -q), source.twist, others);
                    sites[source.site as usize][end].store(sum);
                }
            }
        }
        exposures.min(1.0).into()
    }

    /// Finds [`Injections::rounding`], once every batch is taken.
    pub fn finish(&mut self, model: &Model) {
        let mut totals = vec![(0.0, 0.0); model.sites];
        let largest = self.largest.iter().flat_map(|it| it.0.as_chunks().0);
        for (source, [p, q]) in model.device_sources.iter().zip(largest) {
            let (count, size) = &mut totals[source.site as usize];
            (*count, *size) = (*count + 1.0, *size + (p + q) * source.size);
        }
        for feed in &model.feeds {
            totals[feed.site] = totals[feed.devices];
        }
        // Each device takes two roundings. Pulling, twisting and the further sums take the rest.
        let bound = |(&(site, loads), source): (&(u32, Complex32), &Source)| {
            let (count, size): (f32, f32) = totals[site as usize];
            ((2.0 * count + 8.0) * size + 5.0 * loads.l1_norm()) * UNIT as f32
                + ROOF * source.leak
                + UNDERFLOW
        };
        self.rounding.clear();
        self.rounding
            .extend(self.buses.iter().zip(&model.sources).map(bound));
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
