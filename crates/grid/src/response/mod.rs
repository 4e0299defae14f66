//! Injections that follow their own voltage. `docs/internals/responses.md` has the model and its proof.
//!
//! A device has a [`Rule`]. A day has a `Responder` for each such device that is on, and a period
//! sums those into one [`Response`] a bus.

mod placing;
mod responder;
mod rule;
mod uncut;

use crate::{Complex, Period};
#[cfg(feature = "testing")]
pub(crate) use placing::JUST_ABOVE;
pub(crate) use placing::{STUB_NAME, measure_feedback, place, split_droops};
pub(crate) use responder::Responder;
pub use rule::Rule;

/// What a bus injects at the voltage v, beyond its loads' figures and its devices' outputs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Response {
    /// It is in no loop, and isn't the interface.
    pub bus: usize,
    pub base: Complex,
    /// For each unit of v − 1, and of v² − 1.
    pub per_voltage: Complex,
    pub per_square: Complex,
    /// A bus has equally many in every period of a day.
    pub ramps: Vec<Ramp>,
    /// About the most that the day's curves send back of a change in voltage. No bound depends on it.
    pub feedback: f64,
}

/// It is 0 up to one voltage, straight from there to another, and flat beyond.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ramp {
    pub ends: [f64; 2],
    pub slope: Complex,
}

impl Period {
    /// Whether any of its responses has a knee.
    pub fn has_ramps(&self) -> bool {
        self.responses.iter().any(|it| !it.ramps.is_empty())
    }
}

impl Response {
    pub fn at(&self, v: f64) -> Complex {
        self.base + self.per_voltage * (v - 1.0) + self.per_square * (v * v - 1.0) + self.ramped(v)
    }

    fn ramped(&self, v: f64) -> Complex {
        let ramp = |it: &Ramp| it.slope * (v.max(it.ends[0]).min(it.ends[1]) - it.ends[0]);
        self.ramps.iter().map(ramp).sum()
    }

    /// The share of a change in voltage that an iteration should pass on to it in one round. Ramps push
    /// back hard enough to overshoot.
    pub fn pace(&self) -> f64 {
        if self.ramps.is_empty() {
            1.0
        } else {
            (1.0 + 0.7 * self.feedback).recip()
        }
    }

    /// The start of a range of voltages, and each end of a ramp inside it.
    fn breaks(&self, [low, high]: [f64; 2]) -> impl Iterator<Item = f64> {
        let ends = self.ramps.iter().flat_map(|it| it.ends);
        ends.filter(move |&it| low < it && it < high).chain([low])
    }

    /// The corners of a box that holds its slope against v over a range, but for `per_square`.
    pub fn slopes(&self, range: [f64; 2]) -> [Complex; 2] {
        corners(self.breaks(range).map(|v| {
            let ramps = self.ramps.iter();
            let acting = ramps.filter(|it| it.ends[0] <= v && v < it.ends[1]);
            acting.fold(self.per_voltage, |sum, it| sum + it.slope)
        }))
    }

    /// The width of the narrowest band along its chord that holds it over a range, but for `per_square`.
    pub fn bend(&self, range @ [low, high]: [f64; 2]) -> Complex {
        let chord = (self.ramped(high) - self.ramped(low)) / (high - low).max(f64::MIN_POSITIVE);
        let [least, most] = corners(
            self.breaks(range)
                .map(|v| self.ramped(v) - chord * (v - low)),
        );
        most - least
    }

    /// The corners of a box that holds it over a range of voltages.
    pub fn span(&self, range @ [low, high]: [f64; 2]) -> [Complex; 2] {
        // With its chord in place of the square, it is straight between the breaks.
        let straight = |v: f64| self.at(v) + self.per_square * (v - low) * (high - v);
        let sag = self.per_square * (0.5 * (high - low)).powi(2);
        let points = self.breaks(range).chain([high]).map(straight);
        corners(points.flat_map(|it| [it, it - sag]))
    }
}

fn corners(points: impl Iterator<Item = Complex>) -> [Complex; 2] {
    let far = Complex::new(f64::MAX, f64::MAX);
    points.fold([far, -far], |[low, high], it| {
        [
            Complex::new(low.re.min(it.re), low.im.min(it.im)),
            Complex::new(high.re.max(it.re), high.im.max(it.im)),
        ]
    })
}
