//! Checks outputs that are said to hold an exchange through the first period, with no summary.

use grid::{Complex, Day};

use crate::{ALLOWED_MISS, Failure};

/// How far rounding may take a device, a store, a voltage or a loading past its limit, per unit.
const ROUNDING: f64 = 1e-7;

/// Whether `outputs`, per unit, keep every limit and make `exchange` at the middle of the band.
pub fn holds(day: &Day, outputs: &[Complex], exchange: [f64; 2]) -> Result<(), Failure> {
    let fail = |limit: String, shortfall_mw| {
        Err(Failure {
            period: 0,
            limit,
            shortfall_mw,
        })
    };
    if outputs.len() != day.devices.len() {
        return fail("outputs that don't fit the devices".into(), 0.0);
    }
    let figures = day.period(0);
    let within = |value, least, most| (least - ROUNDING..=most + ROUNDING).contains(&value);
    for (index, (device, output)) in day.devices.iter().zip(outputs).enumerate() {
        if !(within(output.re, figures.p_min[index], figures.p_max[index])
            && within(output.im, device.q_min, device.q_max)
            && within(output.norm(), 0.0, device.s_max))
        {
            return fail(format!("the rating of {}", device.id), 0.0);
        }
        if let Some(store) = device.store.map(|store| &day.stores[store]) {
            let after = store.energy - store.drain(output.re);
            if !within(after, store.energy_min[0], store.energy_max[0]) {
                return fail(format!("the energy limit of {}", device.id), 0.0);
            }
        }
    }
    let Some((made, voltages)) = day.solve(&figures, outputs, day.middle_voltage()) else {
        return fail("voltage collapse".into(), 0.0);
    };
    let made = made * day.network.base_mva;
    let miss = (made - Complex::new(exchange[0], exchange[1])).norm();
    let (beyond, side) = day.exchange.worst(made);
    if beyond > ALLOWED_MISS {
        return fail(day.exchange.describe(side), beyond.max(miss));
    }
    let worst = day.network.worst_limit(&voltages);
    match (worst.amount <= ROUNDING, miss <= ALLOWED_MISS) {
        (true, true) => Ok(()),
        (true, false) => fail("the reach of its devices".into(), miss),
        (false, _) => fail(day.network.describe(worst.limit), miss),
    }
}
