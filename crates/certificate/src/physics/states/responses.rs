//! The witnesses' states where injections follow their voltages. `docs/internals/responses.md` has the proof.
//!
//! In a state, each such bus injects what its response gives at the squared voltage that the state takes as given.

use grid::lanes::{C32, C32s, F32, F32s, Simd, dispatch, prelude::*};
use grid::{Response, narrow};

use super::Witnesses;
use super::sweeps::Squares;
use crate::physics::lanes::{Ends, LANES, UNIT, add_multiple, add_product, refill};
use crate::physics::model::Model;

const MOST_ROUNDS: usize = 60;

/// Lists are in the order of the period's.
#[derive(Clone, Debug, Default)]
pub struct Responses {
    pub list: Vec<Response>,
    /// For each response in turn, its bus's own voltage in each batch.
    voltages: Vec<Ends<F32s>>,
    batches: usize,
    /// The most that rounding has moved its flow in any batch.
    pub rounding: Vec<f32>,
    /// In the batch at hand: what its site has without it, and the squared voltage that it goes by.
    others: Vec<Ends<C32s>>,
    sensed: Vec<Squares>,
}

impl Responses {
    pub fn begin(&mut self, list: &[Response], batches: usize) {
        if self.list != list {
            self.list = list.to_vec();
        }
        self.batches = batches;
        refill(&mut self.rounding, list.len());
        refill(&mut self.voltages, list.len() * batches);
    }

    /// By batch.
    #[inline(always)]
    pub fn voltages(&self, place: usize) -> &[Ends<F32s>] {
        &self.voltages[place * self.batches..][..self.batches]
    }

    /// The least and the most of those.
    pub fn range(&self, place: usize) -> [f32; 2] {
        let mut range = [[f32::MAX; LANES], [0.0; LANES]];
        for own in self.voltages(place).as_flattened() {
            for (lane, &own) in own.0.iter().enumerate() {
                range[0][lane] = own.min(range[0][lane]);
                range[1][lane] = own.max(range[1][lane]);
            }
        }
        [
            range[0].into_iter().fold(f32::MAX, f32::min),
            range[1].into_iter().fold(0.0, f32::max),
        ]
    }
}

impl Witnesses {
    /// Settles a batch's trunk until no response's squared voltage moves by more than `tolerance`. Nothing relies on that.
    /// The sites keep the responses until [`Self::take_out_responses`].
    pub(super) fn settle_responses(&mut self, model: &Model, batch: usize, tolerance: f32) {
        if model.responders.is_empty() {
            return;
        }
        let (sites, trunk) = (self.injections.sites(batch), &self.batches[batch].trunk);
        let Responses { others, sensed, .. } = &mut self.responses;
        others.clear();
        others.extend(model.responders.iter().map(|it| sites[it.site]));
        sensed.clear();
        sensed.extend(model.responders.iter().map(|it| trunk.squares[it.row]));
        for _ in 0..MOST_ROUNDS {
            dispatch!(simd => self.respond(simd, model, batch));
            let given = (model, self.injections.of(batch));
            (self.batches[batch].trunk).settle(given, &mut self.scratch, f32::INFINITY);
            if dispatch!(simd => self.sense(simd, model, batch)) <= tolerance {
                break;
            }
        }
    }

    /// Gives each site its response at the trunk's present voltages, and allows for the rounding of that.
    pub(super) fn fix_responses(&mut self, model: &Model, batch: usize) {
        for (sensed, it) in self.responses.sensed.iter_mut().zip(&model.responders) {
            *sensed = self.batches[batch].trunk.squares[it.row];
        }
        dispatch!(simd => {
            self.respond(simd, model, batch);
            for (place, (it, response)) in model.responders.iter().zip(&self.responses.list).enumerate() {
                let [low, high] = self.injections.sites(batch)[it.site];
                let (low, high) = (low.load(simd), high.load(simd));
                let flow = (low.re.abs() + low.im.abs()).max(high.re.abs() + high.im.abs());
                let [low, high] = self.responses.voltages(place)[batch];
                let voltage = low.load(simd).max(high.load(simd)).reduce_max();
                let own = rounding(response, voltage.into()) * model.sources[response.bus].twist.size;
                let whole = own + 4.0 * UNIT as f32 * flow.reduce_max();
                self.responses.rounding[place] = whole.max(self.responses.rounding[place]);
            }
        });
    }

    pub(super) fn take_out_responses(&mut self, model: &Model, batch: usize) {
        let sites = self.injections.sites(batch);
        for (it, others) in model.responders.iter().zip(&self.responses.others) {
            sites[it.site] = *others;
        }
    }

    #[inline(always)]
    fn respond<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) {
        let (own, sites) = (&mut self.responses, self.injections.sites(batch));
        for (place, (it, response)) in model.responders.iter().zip(&own.list).enumerate() {
            let twist = model.sources[response.bus].twist.value;
            for (end, site) in sites[it.site].iter_mut().enumerate() {
                let square = own.sensed[place][end].load(simd) * it.scale as f32;
                let flow = injected(response, square).conj();
                own.voltages[place * own.batches + batch][end].store(square.sqrt());
                site.store(add_product(flow, twist, own.others[place][end].load(simd)));
            }
        }
    }

    /// Moves what the responses go by towards the trunk's voltages. Returns the most that it lagged.
    #[inline(always)]
    fn sense<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) -> f32 {
        let (own, mut most) = (&mut self.responses, F32::splat(simd, 0.0));
        for ((it, response), sensed) in model.responders.iter().zip(&own.list).zip(&mut own.sensed)
        {
            for (sensed, square) in sensed
                .iter_mut()
                .zip(&self.batches[batch].trunk.squares[it.row])
            {
                let lag = square.load(simd) - sensed.load(simd);
                most = most.max(lag.abs());
                sensed.accumulate(lag * response.pace() as f32);
            }
        }
        most.reduce_max()
    }
}

/// [`Response::at`] the root of a squared voltage.
#[inline(always)]
fn injected<S: Simd>(response: &Response, square: F32<S>) -> C32<S> {
    let (voltage, mut sum) = (
        square.sqrt(),
        C32::splat(square.simd, narrow(response.base)),
    );
    sum = add_multiple(voltage - 1.0, narrow(response.per_voltage), sum);
    sum = add_multiple(square - 1.0, narrow(response.per_square), sum);
    for ramp in &response.ramps {
        let [low, high] = ramp.ends.map(|it| it as f32);
        sum = add_multiple(voltage.max(low).min(high) - low, narrow(ramp.slope), sum);
    }
    sum
}

/// How far [`injected`] and its twisting may be off, at any voltage up to the `highest`. The voltage is off by 2 units,
/// and an end of a ramp by 1.
fn rounding(response: &Response, highest: f64) -> f32 {
    let smooth = response.per_voltage.l1_norm() + response.per_square.l1_norm();
    let mut by_voltage = smooth * (highest * highest).max(1.0);
    let mut sizes = response.base.l1_norm() + by_voltage;
    for ramp in &response.ramps {
        by_voltage += ramp.slope.l1_norm() * ramp.ends[1];
        sizes += ramp.slope.l1_norm() * (ramp.ends[1] - ramp.ends[0]);
    }
    (UNIT * (5.0 * by_voltage + (response.ramps.len() + 12) as f64 * sizes)) as f32
}
