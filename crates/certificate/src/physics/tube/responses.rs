//! How steep a response can be in the tube, and how far it can stray there from the blend of its witnesses'.

use grid::{Complex, narrow};
use num_complex::Complex32;

use super::{Scene, Widths};
use crate::physics::lanes::FORMULA_ROUNDING;

#[derive(Clone, Copy, Debug, Default)]
pub struct ResponseGain {
    /// The corners of a box that holds the slope of its flow against its row's w.
    pub per_square: [Complex; 2],
    /// The same for what its power gains by each unit of the variance of its witnesses' voltages. This one holds 0.
    pub per_variance: [Complex32; 2],
    /// The range of those voltages, rounded outwards.
    pub voltages: [f32; 2],
    /// The most of each part of any blend's whole gap, either way.
    pub gap: Complex32,
    pub stray: f32,
    /// The greatest size of that slope.
    pub steepness: f32,
}

impl ResponseGain {
    pub fn new(scene: Scene, place: usize, widths: &Widths) -> Self {
        let (own, responses) = (scene.model.responders[place], &scene.witnesses.responses);
        let (response, [least, most]) = (&responses.list[place], responses.range(place));
        let voltages = [
            least * (1.0 - FORMULA_ROUNDING),
            most * (1.0 + FORMULA_ROUNDING),
        ];
        let [least, most] = voltages.map(f64::from);
        let in_tube = [
            (least * least - own.scale * f64::from(widths.fall)).max(0.0),
            most * most + own.scale * f64::from(widths.rise),
        ]
        .map(f64::sqrt);

        let per_square =
            over_twice(response.slopes(in_tube), in_tube).map(|it| it + response.per_square);
        let slopes = response.slopes([least, most]);
        let per_variance = over_twice(slopes, [least, f64::INFINITY]);
        let size = |[low, high]: [Complex; 2]| high.re.max(-low.re) + high.im.max(-low.im);
        let gap = response.bend([least, most])
            + (per_variance[1] - per_variance[0]) * (0.5 * (most - least)).powi(2);
        let steepness = size(per_square) * own.scale;
        let ([low, high], twist) = (
            response.span(in_tube),
            scene.model.sources[response.bus].twist,
        );
        let stray = (high - low)
            .l1_norm()
            .min(gap.l1_norm() + steepness * f64::from(widths.fall.max(widths.rise)));
        // A flow is a conjugate, which the twist turns a little.
        let turned =
            steepness * f64::from((twist.value - Complex32::ONE).l1_norm() + FORMULA_ROUNDING);
        let [low, high] = per_square.map(|it| it * own.scale);
        Self {
            per_square: [
                Complex::new(low.re - turned, -high.im - turned),
                Complex::new(high.re + turned, -low.im + turned),
            ],
            steepness: steepness as f32 * twist.size * scene.model.round_up(),
            per_variance: per_variance.map(narrow),
            gap: narrow(gap) * scene.model.round_up(),
            voltages,
            stray: stray as f32
                * scene.model.sources[response.bus].twist.size
                * scene.model.round_up(),
        }
    }
}

/// A box, divided by twice any voltage in a range.
fn over_twice([low, high]: [Complex; 2], voltages: [f64; 2]) -> [Complex; 2] {
    let [a, b] = voltages.map(|it| 0.5 / it);
    [
        Complex::new((low.re * a).min(low.re * b), (low.im * a).min(low.im * b)),
        Complex::new(
            (high.re * a).max(high.re * b),
            (high.im * a).max(high.im * b),
        ),
    ]
}
