//! Whether live inputs can be trusted enough to certify from.

use std::time::UNIX_EPOCH;

use grid::{Day, Kind};
use inbox::Snapshot;
use jiff::{SignedDuration, Timestamp};

use super::inputs::{CHARGE, FORECAST, Inputs, METER, TIE_SWITCHES};
use crate::MaxAge;

/// The longest that a store's charge is projected, from its reading to the first period.
pub const LONGEST_PROJECTION: SignedDuration = SignedDuration::from_hours(2);

/// After a bad forecast or reading, the last good one is still roughly true until it ages. After a
/// bad description of the network, nothing says that the old one still is.
pub fn check_refusals(snapshot: &Snapshot<Inputs>) -> Result<(), String> {
    let mut refused = snapshot.refused.iter();
    match refused.find(|(name, _)| ![FORECAST, METER, CHARGE].contains(&name.as_str())) {
        Some((_, cause)) => Err(cause.clone()),
        None if snapshot.files.contains_key(TIE_SWITCHES) => {
            Err(format!("the switches in {TIE_SWITCHES} are not yet saved"))
        }
        None => Ok(()),
    }
}

pub fn check_ages(
    snapshot: &Snapshot<Inputs>,
    max_age: MaxAge,
    now: Timestamp,
) -> Result<(), String> {
    let limits = [
        (FORECAST, max_age.forecast_s),
        (METER, max_age.meter_s),
        (CHARGE, max_age.charge_s),
    ];
    for (name, limit_s) in limits {
        let age = |file: &inbox::File| {
            let delivered = file
                .delivered
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default();
            now.as_duration().as_secs_f64() - delivered.as_secs_f64()
        };
        match snapshot.files.get(name).map(age) {
            Some(age) if age > limit_s as f64 => {
                return Err(format!("{name} is older than its limit of {limit_s} s"));
            }
            _ => {}
        }
    }
    Ok(())
}

/// Every battery that is on needs a recent reading. A charger with none is taken to be on its plan.
pub fn check_readings(inputs: &Inputs, day: &Day) -> Result<(), String> {
    if inputs.meter.is_none() {
        return Err(format!("{METER} has no reading"));
    }
    for device in &day.devices {
        let id = &device.id;
        match inputs.charges.get(id) {
            None if device.kind == Kind::Battery => {
                return Err(format!("{CHARGE} has no reading for battery {id}"));
            }
            Some((time, _)) if day.start.duration_since(*time) > LONGEST_PROJECTION => {
                return Err(format!(
                    "{CHARGE}: {id} was read at {time}, over 2 hours before the first period"
                ));
            }
            _ => {}
        }
    }
    Ok(())
}
