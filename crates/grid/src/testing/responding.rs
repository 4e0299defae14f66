//! Random areas whose loads and plants follow their voltages.

use std::fmt::Write;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Solution, newton, random_area};
use crate::{Area, AreaFiles, Complex, Conditions, Day, Period};

/// [`random_area`], with loads of constant current and impedance, and plants on Q(U) and P(U) curves.
pub fn responding_area(seed: u64) -> AreaFiles {
    let (mut files, random) = (random_area(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
    let listed = String::from_utf8(files.devices.unwrap_or_default()).expect("it is text");
    let (header, rows) = listed.split_once('\n').expect("it has a header");
    let mut text = format!("{header},q_of_u,p_of_u,const_i_p,const_z_p,const_z_q\n");
    for (index, row) in rows.lines().enumerate() {
        let (bus, p) = (
            row.split(',').nth(1).unwrap_or("1"),
            random.random_range(0.2..1.5),
        );
        let (q, knee) = (
            p * [0.4, 0.4, 1.5][seed as usize % 3],
            random.random_range(1.0..1.04),
        );
        let shape = random.random_range(0..3);
        let q_of_u = |q: f64, less: f64| match shape {
            0 => format!("0.9:{q} 1.1:{less}"),
            1 => format!("{knee}:0 {}:{less}", knee + 0.015),
            _ => format!("0.95:{q} {}:0 {knee}:0 1.07:{less}", knee - 0.02),
        };
        let own = if row.contains("wind") {
            q_of_u(q, -q)
        } else {
            String::new()
        };
        let beside = match random.random_range(0..4) {
            0 => format!("{p},{},,,,,load,,,,0.7,-0.1,1.2", 0.3 * p),
            1 => format!("-{p},0,,,,,sun,,,{knee}:-{p} 1.07:0,,,"),
            _ => format!("-{p},0,,,,,sun,,{},,,,", q_of_u(-q, q)),
        };
        writeln!(text, "{row},{own},,,,\nr{index},{bus},load,{beside}")
            .expect("a string accepts any text");
    }
    files.devices = Some(text.into());
    files
}

/// The first `periods` of that.
pub fn responding_day(seed: u64, periods: usize) -> Day {
    let area = Area::parse(&responding_area(seed)).expect("a random area is valid");
    (area.day(&Conditions::new(area.forecast.start, periods))).expect("a random area is valid")
}

/// [`newton`], with the responses at rest. The day's own flow only proposes their voltages.
pub fn newton_at_rest(
    day: &Day,
    period: &Period,
    injections: &[Complex],
    voltage: f64,
) -> Option<Solution> {
    let (mut voltages, mut all) = (day.flow.cold_start(), injections.to_vec());
    if day.responds() {
        (day.flow).solve_with((injections, &period.responses), voltage, &mut voltages)?;
    }
    for it in &period.responses {
        all[it.bus] += it.at(voltages[it.bus].norm());
    }
    let found = newton(&day.network, &all, voltage)?;
    for it in &period.responses {
        let off = found.voltages[it.bus].norm() - voltages[it.bus].norm();
        assert!(
            off.abs() < 1e-8,
            "{}: the flow is {off} pu from rest",
            day.area
        );
    }
    Some(found)
}
