//! Holds each witness to its devices' limits, and to what the links book. Both are convex, so blends keep them too.
//!
//! Evidence is in single precision, so an output may be a rounding past a limit. It is moved onto the limit before
//! anything else is confirmed of it.

use grid::{Complex, Curve, Day, Flexible, Period};

use crate::Cause;
use crate::energy::{Energy, Role};
use crate::numbers::{abs, max, min};

/// How far an output may be moved, as a share of its device's range.
const SINGLE: f64 = 1e-6;
/// The share by which an output on its inverter's circle may then be outside it.
const DOUBLE: f64 = 1e-12;

pub fn fit(
    (day, energy): (&Day, &Energy),
    (index, period): (usize, &Period),
    role: Role,
    outputs: &mut [Vec<Complex>; 2],
) -> Result<(), Cause> {
    if outputs.iter().any(|it| it.len() != day.devices.len()) {
        return Err(Cause::Malformed(
            "its witnesses don't fit the area's devices",
        ));
    }
    for (place, device) in day.devices.iter().enumerate() {
        let own = [period.p_min[place], period.p_max[place]];
        let in_q = device.q_range(own[1]);
        let booked = device
            .store
            .map_or(own, |store| energy.powers(index, store, role));
        let both = [max(own[0], booked[0]), min(own[1], booked[1])];
        let slack = slack(device, own);
        for outputs in &mut *outputs {
            let given = outputs[place];
            let fitted =
                |in_p| nearest(device, [in_p, in_q], given).filter(|it| abs(it - given) <= slack);
            outputs[place] = fitted(both).ok_or_else(|| match fitted(own) {
                Some(_) => Cause::Store(device.id.clone()),
                None => Cause::Device(device.id.clone()),
            })?;
        }
    }
    Ok(())
}

/// Puts all the witnesses' outputs of each device that has a curve on one straight part of it, so that blends are on it too.
pub fn fit_curves(
    day: &Day,
    period: &Period,
    outputs: &mut [&mut Vec<Complex>],
) -> Result<(), Cause> {
    for (place, device) in day.devices.iter().enumerate() {
        let own = [period.p_min[place], period.p_max[place]];
        let Some(curve) = device.curve_during(own[1]) else {
            continue;
        };
        let powers = || outputs.iter().map(|it| it[place].re);
        let middle = powers()
            .fold(own[1], min)
            .midpoint(powers().fold(own[0], max));
        let low = curve.knees().filter(|&it| it <= middle).fold(own[0], max);
        let high = curve.knees().filter(|&it| it > middle).fold(own[1], min);
        // Rounding may take a P past a knee, where the slope changes.
        let slack = slack(device, own) * (1.0 + Curve::STEEPEST / 4.0);
        for outputs in &mut *outputs {
            let p = min(max(outputs[place].re, low), high);
            let fitted =
                Some(Complex::new(p, curve.at(p))).filter(|it| abs(it - outputs[place]) <= slack);
            outputs[place] = fitted.ok_or_else(|| Cause::Device(device.id.clone()))?;
        }
    }
    Ok(())
}

/// How far an output may be moved, in a period in which its device has this range of P.
fn slack(device: &Flexible, in_p: [f64; 2]) -> f64 {
    SINGLE
        * in_p
            .iter()
            .chain(&device.q_range(in_p[1]))
            .map(|it| it.abs())
            .sum::<f64>()
}

/// An output within some ranges of P and Q and the device's circle, which is the `given` one if that is.
fn nearest(device: &Flexible, [in_p, in_q]: [[f64; 2]; 2], given: Complex) -> Option<Complex> {
    let within = |value: f64, most: f64, [low, high]: [f64; 2]| {
        (low <= high).then(|| min(max(value, -most), most).clamp(low, high))
    };
    let p = within(given.re, device.most_active(), in_p)?;
    let q = within(
        given.im,
        max(device.s_max.powi(2) - p * p, 0.0).sqrt(),
        in_q,
    )?;
    Some(Complex::new(p, q)).filter(|&it| abs(it) <= device.s_max * (1.0 + DOUBLE))
}

#[cfg(test)]
mod tests {
    use grid::testing::random_day;

    use super::*;

    #[test]
    fn witnesses_must_share_one_straight_part_of_a_curve() {
        let mut day = random_day(1, 1);
        day.devices.truncate(1);
        day.devices[0].curve = Some(Curve::new(vec![[0.5, 0.0], [1.0, -0.5]]).unwrap().into());
        let period = Period {
            p_min: vec![0.0],
            p_max: vec![1.0],
            ..Period::default()
        };
        let fit = |given: [(f64, f64); 2]| {
            let mut outputs = given.map(|(p, q)| vec![Complex::new(p, q)]);
            let fitted = fit_curves(&day, &period, &mut outputs.each_mut());
            fitted.ok().map(|()| outputs[0][0])
        };
        assert!(fit([(0.1, 0.0), (0.5, 0.0)]).is_some());
        assert_eq!(fit([(0.5 - 1e-8, 1e-8), (0.9, -0.4)]), Some(0.5.into()));
        assert_eq!(fit([(0.4, 0.0), (0.9, -0.4)]), None);
        assert_eq!(fit([(0.1, 0.0), (0.6, -0.1)]), None);
        assert_eq!(fit([(0.6, -0.1), (0.9, -0.399)]), None);
    }
}
