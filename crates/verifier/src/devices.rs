//! Holds each witness to its devices' limits, and to what the links book. Both are convex, so blends keep them too.
//!
//! Evidence is in single precision, so an output may be a rounding past a limit. It is moved onto the limit before
//! anything else is confirmed of it.

use grid::{Complex, Day, Flexible, Period};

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
        let slack = SINGLE * own.iter().chain(&in_q).map(|it| it.abs()).sum::<f64>();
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
