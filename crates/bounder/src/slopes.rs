//! Ties each response to its bus's voltage, so that a bound can't choose the two apart.
//!
//! A response gives `slope (w - 1)`, plus something within a box. That holds for any slope, and a chord's leaves a small box.

use certificate::exact::along;
use grid::lanes::{C32, F32, Simd, prelude::*};
use grid::{Complex, Day, Response, narrow};

use crate::Problem;
use crate::bound::sum::Sum;
use crate::network::ROUNDING;

impl Problem<'_> {
    /// Leaves each response's range only its box. The ceilings still hold all that it gives.
    pub fn tie_responses(&mut self, day: &Day) {
        let (lines, reached) = (self.lines, self.reached_voltages());
        self.slopes = vec![Default::default(); lines.buses.len()];
        for (response, device) in self.period.responses.iter().zip(day.devices.len()..) {
            let bus = &lines.buses[response.bus];
            let (scale, [least, most]) = (f64::from(bus.scale), reached[response.bus]);
            let range @ [low, high] =
                [least * (1.0 - ROUNDING), most * (1.0 + ROUNDING)].map(|it| it * scale.sqrt());
            let chord = (response.at(high) - response.at(low)) / (high * high - low * low);
            let rest = Response {
                base: response.base + chord * (scale - 1.0),
                per_square: response.per_square - chord,
                ..response.clone()
            };
            // For the rounding of the scale, of the slope, and of its product with a price.
            let size = chord.l1_norm() * (1.0 + scale) * f64::from(1.0 + bus.squares[1]);
            let (padding, [least, most]) = (Complex::new(size, size) * ROUNDING, rest.span(range));
            let own = &mut self.ranges[lines.range_of_device[device]];
            *own = own.round_box([least - padding, most + padding]);
            self.slopes[response.bus] = narrow(chord * scale);
        }
    }

    /// For each bus, a range that holds its voltage in every feasible state. A line drops at most `|z| |I|`.
    fn reached_voltages(&self) -> Vec<[f64; 2]> {
        let lines = self.lines;
        let mut reached = Vec::from_iter(lines.buses.iter().map(|it| it.voltages.map(f64::from)));
        let tree = (lines.lines.iter().zip(&self.flows.ceilings)).skip(lines.loops.len());
        for (line, ceiling) in tree.filter(|it| !it.0.is_held) {
            let drop = f64::from(line.length * ceiling.current) * (1.0 + ROUNDING);
            let ([low, high], [least, most]) = (reached[line.parent], reached[line.child]);
            reached[line.child] = [low - drop, high + drop].map(|it| it.max(least).min(most));
        }
        reached
    }

    /// What is on a bus's w, with its slope at that `price`. The slope's constant goes to the `sum`.
    #[inline(always)]
    pub fn with_slope<S: Simd>(
        &self,
        sum: &mut Sum<S>,
        (bus, price): (usize, C32<S>),
        of_voltage: F32<S>,
    ) -> F32<S> {
        let Some(&slope) = self.slopes.get(bus) else {
            return of_voltage;
        };
        let own = along(price, slope);
        sum.add(-own, F32::splat(own.simd, 0.0));
        of_voltage + own
    }
}
