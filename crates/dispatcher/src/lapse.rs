//! How much of a summary's proof is left, once the area's input has changed.

use certificate::Evidence;
use grid::{Basis, Complex, Day, Period};

/// Files round their figures by less than this share.
const ROUNDED: f64 = 1e-5;

/// How one period's input differs from what was proved.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// At most in the stores' energy, so the proof covers its blends.
    Energy,
    /// By no more than the stated errors, which its room was set aside for.
    Foreseen,
    Unforeseen,
}

/// The day that was proved. Evidence before version 7 doesn't hold it.
pub fn proved_day(evidence: &Evidence) -> Option<Day> {
    match evidence.basis().ok()? {
        Basis::Day(stored) => stored.day().ok(),
        Basis::Reading(_) => None,
    }
}

/// Each period's change. It is empty if the day is the one that was proved.
pub fn changes(day: &Day, evidence: &Evidence) -> Vec<Change> {
    if evidence.basis() == Ok(Basis::Day(day.stored())) {
        return Vec::new();
    }
    let Some(proved) = proved_day(evidence).filter(|it| has_same_limits(it, day)) else {
        return vec![Change::Unforeseen; day.periods];
    };
    let of_period = |period| match period < proved.periods {
        true => change(
            (&proved, &proved.period(period)),
            (day, &day.period(period)),
        ),
        false => Change::Unforeseen,
    };
    (0..day.periods).map(of_period).collect()
}

/// Or narrower ones on the exchange, with the same devices at the same buses, whatever their ratings.
fn has_same_limits(one: &Day, other: &Day) -> bool {
    let [own, others] = [one, other].map(|day| day.devices.iter().map(|it| (&it.id, it.bus)));
    let mut ranges = one.exchange.ranges.iter().zip(&other.exchange.ranges);
    own.eq(others)
        && (one.band, one.forecast_error) == (other.band, other.forecast_error)
        && ranges.all(|(own, other)| other[0] <= own[0] && own[1] <= other[1])
        && one.network == other.network
}

fn change((proved, then): (&Day, &Period), (day, now): (&Day, &Period)) -> Change {
    let [before, after] = [then, now].map(|it| {
        let doubts = (&it.uncertainty, &it.shortfall, &it.responses);
        (&it.fixed, &it.p_min, &it.p_max, doubts)
    });
    let [reactive_then, reactive_now] = [proved, day].map(|day| {
        let devices = day.devices.iter();
        devices.map(|it| (it.q_min, it.q_max, it.s_max, &it.curve))
    });
    if before == after && reactive_then.eq(reactive_now) {
        return Change::Energy;
    }
    // Capacitors and regulators need their part of the room whatever the forecast.
    let mut radii = then.uncertainty.clone();
    radii.resize(then.fixed.len(), 0.0);
    for (bus, _, swing) in proved.network.regulated_powers() {
        radii[bus] -= swing;
    }
    let is_foreseen = |(bus, radius): (usize, f64)| {
        let Complex { re, im } = now.fixed[bus] - then.fixed[bus];
        let lack = (-re).clamp(0.0, then.shortfall.get(bus).copied().unwrap_or(0.0));
        (re + lack).hypot(im) <= radius + ROUNDED * then.fixed[bus].norm()
    };
    let has_its_power = |(at, device): (usize, &grid::Flexible)| {
        let error = f64::from(device.kind.is_weather()) * day.forecast_error.solar;
        now.p_max[at] >= then.p_max[at] - (error + ROUNDED) * then.p_max[at].abs()
    };
    match radii.into_iter().enumerate().all(is_foreseen)
        && day.devices.iter().enumerate().all(has_its_power)
    {
        true => Change::Foreseen,
        false => Change::Unforeseen,
    }
}
