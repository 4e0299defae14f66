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
    responses: [&'a [Response]; LANES],
    sensed: Vec<F64s>,
    injections: Vec<C64s>,
}

impl<'a> Sensors<'a> {
    fn new(steady: &'a [C64s], responses: [&'a [Response]; LANES], voltages: &[C64s]) -> Self {
        let mut sensed = Vec::with_capacity(responses[0].len());
        dispatch!(simd => for response in responses[0] {
            sensed.push(size(voltages[response.bus].load(simd)).into());
        });
        Self {
            steady,
            responses,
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
        let first = self.responses[0];
        if self.responses.iter().all(|it| std::ptr::eq(*it, first)) {
            dispatch!(simd => for (response, sensed) in first.iter().zip(&self.sensed) {
                let own = response.in_lanes(sensed.load(simd));
                self.injections[response.bus].store(self.steady[response.bus].load(simd) + own);
            });
            return &self.injections;
        }
        for (place, sensed) in self.sensed.iter().enumerate() {
            for (lane, responses) in self.responses.iter().enumerate() {
                let response = &responses[place];
                let whole = self.steady[response.bus].lane(lane) + response.at(sensed.0[lane]);
                self.injections[response.bus].set_lane(lane, whole);
            }
        }
        &self.injections
    }

    /// Returns each lane's greatest lag before that.
    fn follow(&mut self, voltages: &[C64s]) -> [f64; LANES] {
        dispatch!(simd => {
            let mut lags = F64::splat(simd, 0.0);
            for (response, sensed) in self.responses[0].iter().zip(&mut self.sensed) {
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
