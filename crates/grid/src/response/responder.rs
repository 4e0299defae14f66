//! A day's devices that follow their voltage, and what they come to in each period.

use serde::Serialize;

use super::{Ramp, Response, Rule};
use crate::{Complex, Day};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Responder {
    /// As [`Response::bus`].
    pub bus: usize,
    /// Its place among the day's flexible devices, or else among its loads.
    pub place: usize,
    pub is_flexible: bool,
    /// The limits of its voltage. Its curves are taken to be flat beyond them.
    pub voltages: [f64; 2],
    pub rule: Rule,
    /// As [`Response::feedback`].
    pub feedback: f64,
}

impl Responder {
    fn add_to(&self, response: &mut Response, day: &Day, profiles: &[f64]) {
        let (plan, is_on) = match self.is_flexible {
            true => {
                let device = &day.devices[self.place];
                let is_off = device.stops && device.range(profiles).1 <= 0.0;
                (Complex::ZERO, !is_off)
            }
            false => (day.loads[self.place].injection(profiles), true),
        };
        let part = |[p, q]: [f64; 2]| Complex::new(plan.re * p, plan.im * q);
        response.per_voltage += part(self.rule.current);
        response.per_square += part(self.rule.impedance);
        if let Some(curve) = &self.rule.q_of_u {
            response.base.im += curve.at(self.voltages[0]) * f64::from(is_on);
            for (ends, slope) in curve.ramps(self.voltages) {
                let slope = Complex::new(0.0, slope * f64::from(is_on));
                response.ramps.push(Ramp { ends, slope });
            }
        }
        if let Some(curve) = &self.rule.p_of_u {
            response.base.re += (curve.at(self.voltages[0]) - plan.re).min(0.0);
            for ([low, high], slope) in curve.ramps(self.voltages) {
                // It acts only once it is below the plan.
                let start = low + (plan.re - curve.at(low)) / slope;
                let (ends, slope) = ([start.clamp(low, high), high], slope.into());
                response.ramps.push(Ramp { ends, slope });
            }
        }
    }

    /// The greatest share by which a lawful voltage scales a load, and so its error.
    fn most_scaling(&self) -> f64 {
        let Rule {
            current, impedance, ..
        } = self.rule;
        let at = |v: f64, part: usize| {
            (current[part] * (v - 1.0)).abs() + (impedance[part] * (v * v - 1.0)).abs()
        };
        (self.voltages.iter()).fold(0.0, |most, &v| at(v, 0).max(at(v, 1)).max(most))
    }

    /// Whether it has all that the readers ensure.
    pub fn is_sound(&self, day: &Day) -> bool {
        let has_device = match self.is_flexible {
            true => self.place < day.devices.len() && self.rule.p_of_u.is_none(),
            false => self.place < day.loads.len(),
        };
        has_device
            && (day.network.core..day.network.buses.len()).contains(&self.bus)
            && (self.rule.curves()).all(|it| it.check().is_ok() && !it.rises())
    }
}

impl Day {
    /// Whether any injection follows its voltage.
    #[inline]
    pub fn responds(&self) -> bool {
        !self.responders.is_empty()
    }

    /// The bus of each of a period's responses, in rising order.
    pub fn responding_buses(&self) -> impl Iterator<Item = usize> {
        self.by_responding_bus().map(|it| it[0].bus)
    }

    /// [`crate::Period::responses`], without the rest of the period.
    pub fn responses(&self, period: usize) -> Vec<Response> {
        self.responses_at(&self.profiles[period])
    }

    pub(crate) fn responses_at(&self, profiles: &[f64]) -> Vec<Response> {
        let sum = |responders: &[Responder]| {
            let mut response = Response {
                bus: responders[0].bus,
                feedback: responders[0].feedback,
                ..Response::default()
            };
            for it in responders {
                it.add_to(&mut response, self, profiles);
            }
            response
        };
        self.by_responding_bus().map(sum).collect()
    }

    fn by_responding_bus(&self) -> impl Iterator<Item = &[Responder]> {
        self.responders.chunk_by(|a, b| a.bus == b.bus)
    }

    /// Buses, each with what the voltage may add to the forecast error of a load that it scales.
    pub(crate) fn scaled_errors(&self, period: usize) -> impl Iterator<Item = (usize, f64)> {
        let (error, all) = (self.forecast_error, self.responders.iter());
        let erring = all.take_while(move |_| error != Default::default());
        let scaled = erring.filter(|it| !it.is_flexible && it.rule.has_shares());
        scaled.map(move |it| {
            let load = &self.loads[it.place];
            let plan = load.injection(&self.profiles[period]);
            let weather = self.weathered(load, plan);
            let off = error.load * plan.norm_sqr().sqrt() + weather.lack + weather.reactive;
            (load.bus, off * it.most_scaling())
        })
    }
}
