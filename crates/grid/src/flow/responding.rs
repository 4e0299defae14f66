//! The power flow where injections follow their voltages.

use super::{MOST_ROUNDS, PowerFlow, currents};
use crate::lanes::{C64, C64s, F64, F64s, Simd, dispatch, prelude::*};
use crate::{Complex, Response};

const LANES: usize = C64s::LANES;

impl PowerFlow {
    /// [`Self::solve`], with some `responses` added to the injections.
    pub fn solve_with(
        &self,
        (injections, responses): (&[Complex], &[Response]),
        interface_voltage: f64,
        voltages: &mut [Complex],
    ) -> Option<Complex> {
        if responses.is_empty() && self.is_plain() {
            return self.solve(injections, interface_voltage, voltages);
        }
        let in_lanes = |all: &[Complex]| Vec::from_iter(all.iter().map(|&it| C64s::splat(it)));
        let mut lanes = in_lanes(voltages);
        let made = self.solve_lanes_with(
            (&in_lanes(injections), [responses; LANES]),
            F64s::splat(interface_voltage),
            &mut lanes,
            Self::TOLERANCE,
            &mut Vec::new(),
        );
        for (voltage, lanes) in voltages.iter_mut().zip(lanes) {
            *voltage = lanes.lane(0);
        }
        made[0]
    }

    /// [`Self::solve_lanes`] likewise. Each lane's responses are of some period of one day.
    pub fn solve_lanes_with(
        &self,
        (injections, responses): (&[C64s], [&[Response]; LANES]),
        interface_voltages: F64s,
        voltages: &mut [C64s],
        tolerance: f64,
        scratch: &mut Vec<C64s>,
    ) -> [Option<Complex>; LANES] {
        scratch.resize(voltages.len(), C64s::ZERO);
        voltages[0] = C64s {
            re: interface_voltages,
            im: F64s::ZERO,
        };
        let mut sensors = Sensors::new(injections, responses, voltages);
        let mut exchanges = [None; LANES];
        for round in 0..MOST_ROUNDS {
            let injections = sensors.inject();
            if round == 0 || !responses[0].is_empty() {
                dispatch!(simd => currents(simd, injections, voltages, scratch));
            }
            for &(bus, admittance) in &self.switched {
                dispatch!(simd => scratch[bus].accumulate(voltages[bus].load(simd) * -admittance));
            }
            let (supplied, steps) =
                dispatch!(simd => self.round(simd, injections, voltages, scratch));
            let (lags, mut moving) = (sensors.follow(voltages), false);
            for (lane, exchange) in exchanges.iter_mut().enumerate() {
                let made = interface_voltages.0[lane] * supplied.lane(lane).conj();
                let settled = steps.0[lane] <= tolerance * tolerance && lags[lane] <= tolerance;
                *exchange = (settled && made.is_finite()).then_some(made);
                moving |= !settled && made.is_finite();
            }
            if !moving {
                break;
            }
        }
        for lane in (0..LANES).filter(|&lane| exchanges[lane].is_none()) {
            for (voltage, &cold) in voltages.iter_mut().zip(&self.factor.no_load) {
                voltage.set_lane(lane, cold);
            }
        }
        exchanges
    }
}

/// The voltages that the responses go by, which lag behind the buses' own.
struct Sensors<'a> {
    steady: &'a [C64s],
    /// The first lane's.
    responses: &'a [Response],
    /// Unless all lanes have the same: each response's [terms](term).
    terms: Vec<C64s>,
    sensed: Vec<F64s>,
    injections: Vec<C64s>,
}

impl<'a> Sensors<'a> {
    fn new(steady: &'a [C64s], responses: [&'a [Response]; LANES], voltages: &[C64s]) -> Self {
        let mut sensed = Vec::with_capacity(responses[0].len());
        dispatch!(simd => for response in responses[0] {
            sensed.push(size(voltages[response.bus].load(simd)).into());
        });
        let is_shared = responses.iter().all(|it| std::ptr::eq(*it, responses[0]));
        let mut terms = Vec::new();
        for place in (0..sensed.len()).filter(|_| !is_shared) {
            let first = terms.len();
            terms.resize(first + 3 + 2 * responses[0][place].ramps.len(), C64s::ZERO);
            for (lane, own) in responses.iter().enumerate() {
                for (index, lanes) in terms[first..].iter_mut().enumerate() {
                    lanes.set_lane(lane, term(&own[place], index));
                }
            }
        }
        Self {
            steady,
            responses: responses[0],
            terms,
            sensed,
            injections: Vec::new(),
        }
    }

    fn inject(&mut self) -> &[C64s] {
        if self.sensed.is_empty() {
            return self.steady;
        }
        if self.injections.is_empty() {
            self.injections = self.steady.to_vec();
        }
        dispatch!(simd => {
            let mut terms = &self.terms[..];
            for (response, sensed) in self.responses.iter().zip(&self.sensed) {
                let (v, count) = (sensed.load(simd), response.ramps.len());
                let own = match terms.split_off(..3 + 2 * count) {
                    Some(own) => respond(v, count, #[inline(always)] |it| own[it].load(simd)),
                    None => respond(v, count, #[inline(always)] |it| C64::splat(simd, term(response, it))),
                };
                self.injections[response.bus].store(self.steady[response.bus].load(simd) + own);
            }
        });
        &self.injections
    }

    /// Returns each lane's greatest lag before that.
    fn follow(&mut self, voltages: &[C64s]) -> [f64; LANES] {
        dispatch!(simd => {
            let mut lags = F64::splat(simd, 0.0);
            for (response, sensed) in self.responses.iter().zip(&mut self.sensed) {
                let lag = size(voltages[response.bus].load(simd)) - sensed.load(simd);
                lags = lag.abs().simd_gt(lags).select(lag.abs(), lags);
                sensed.accumulate(lag * response.pace());
            }
            F64s::from(lags).0
        })
    }
}

/// With the bits of a single voltage's.
#[inline(always)]
fn size<S: Simd>(voltage: C64<S>) -> F64<S> {
    (voltage.re * voltage.re + voltage.im * voltage.im).sqrt()
}

/// A response's base and its parts for each unit of voltage and of its square. Then each ramp's two ends, and its slope.
#[inline(always)]
fn term(response: &Response, index: usize) -> Complex {
    let Some(place) = index.checked_sub(3) else {
        return [response.base, response.per_voltage, response.per_square][index];
    };
    let ramp = &response.ramps[place / 2];
    [Complex::new(ramp.ends[0], ramp.ends[1]), ramp.slope][place % 2]
}

/// [`Response::at`] in lanes, with the same bits.
#[inline(always)]
fn respond<S: Simd>(v: F64<S>, ramps: usize, term: impl Fn(usize) -> C64<S>) -> C64<S> {
    let mut ramped = C64::zero(v.simd);
    for ramp in 0..ramps {
        let (ends, slope) = (term(3 + 2 * ramp), term(4 + 2 * ramp));
        let climbed = v.max(ends.re).min(ends.im) - ends.re;
        ramped += C64::new(climbed * slope.re, climbed * slope.im);
    }
    let (base, per_voltage, per_square) = (term(0), term(1), term(2));
    let (rise, square) = (v - 1.0, v * v - 1.0);
    C64::new(
        base.re + rise * per_voltage.re + square * per_square.re,
        base.im + rise * per_voltage.im + square * per_square.im,
    ) + ramped
}

#[test]
fn each_lane_injects_exactly_what_its_own_responses_give() {
    let mut ramps = 0;
    for seed in 0..100 {
        let day = crate::testing::responding_day(seed, 3);
        let own: [_; LANES] = std::array::from_fn(|lane| day.responses(lane % 3));
        let voltages = std::array::from_fn(|lane| 0.9 + 0.03 * lane as f64);
        let (re, im, buses) = (F64s(voltages), F64s::ZERO, day.network.buses.len());
        let steady = vec![C64s::ZERO; buses];
        for lanes in [own.each_ref().map(|it| &it[..]), [&own[1][..]; LANES]] {
            let mut sensors = Sensors::new(&steady, lanes, &vec![C64s { re, im }; buses]);
            let injections = sensors.inject();
            for (lane, responses) in lanes.into_iter().enumerate() {
                for it in responses {
                    assert_eq!(
                        injections[it.bus].lane(lane),
                        it.at(voltages[lane]),
                        "seed {seed}"
                    );
                    ramps += it.ramps.len();
                }
            }
        }
    }
    assert!(ramps > 100, "{ramps}");
}
