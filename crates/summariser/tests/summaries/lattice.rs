//! Street grids that state a forecast error.

use std::fmt::Write;

use certificate::Certified;
use grid::{Area, AreaFiles, Conditions, Day};

use crate::feeder;
use crate::judge::{assert_safe, full, slice};

const SIDE: usize = 12;
/// Each cable's r, x, b and rating, and each battery's P, Q and energy.
const SHORT_AND_RIGID: [&str; 2] = ["0.1 0.04 0 0.1", "0.0002,0.0002,0.2"];
const LONG_AND_FLEXIBLE: [&str; 2] = ["0.3 0.12 0 0.2", "0.03,0.015,30"];

/// Two periods of a square grid of cables under nine transformers. Each corner draws `load_mw`, and
/// has a plant of `solar_mw` and a battery.
fn lattice([cable, battery]: [&str; 2], load_mw: f64, solar_mw: f64, error: &str) -> Day {
    let mut buses =
        String::from("1 3 0 0 0 0 1 1 0 33 1 1.1 0.9;\n2 1 0 0 0 0 1 1 0 11 1 1.1 0.9;\n");
    let mut branches = String::from("1 2 0.0005 0.012 0 0 0 0 0 0 1 -360 360;\n");
    let mut devices = String::from("id,bus,kind,p_mw,q_mvar,e_mwh,soc\n");
    for (place, bus) in (0..SIDE * SIDE).zip(3..) {
        let (row, column) = (place / SIDE, place % SIDE);
        writeln!(buses, "{bus} 1 0 0 0 0 1 1 0 0.4 1 1.06 0.92;").unwrap();
        let ends = [
            (column > 0, bus - 1, cable),
            (row > 0, bus - SIDE as i32, cable),
            (row % 4 == 1 && column % 4 == 1, 2, "0.012 0.06 0 0.8"),
        ];
        for (_, other, figures) in ends.into_iter().filter(|it| it.0) {
            writeln!(branches, "{other} {bus} {figures} 0 0 0 0 1 -360 360;").unwrap();
        }
        writeln!(devices, "home{bus},{bus},load,{load_mw},0,,").unwrap();
        writeln!(
            devices,
            "roof{bus},{bus},solar,{solar_mw},{},,",
            0.4 * solar_mw
        )
        .unwrap();
        writeln!(devices, "shed{bus},{bus},battery,{battery},0.5").unwrap();
    }
    let network = format!(
        "mpc.version = '2';\nmpc.baseMVA = 1;\nmpc.bus = [\n{buses}];
mpc.gen = [\n1 0 0 99 -99 1 1 1 99 -99;\n];\nmpc.branch = [\n{branches}];\n"
    );
    let mut files = AreaFiles {
        network: network.into(),
        devices: Some(devices.into()),
        ..feeder::files(&[])
    };
    (files.settings).extend(format!("forecast_error = {error}\n").bytes());
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 2)).unwrap()
}

fn size(certified: &Certified) -> f64 {
    slice(&certified.summary().periods[1], &[1.0]).area()
}

#[test]
fn a_grid_that_carries_the_worst_load_error_is_not_refused() {
    let day = lattice(
        SHORT_AND_RIGID,
        0.0165,
        0.0001,
        "{ load = 0.15, solar = 0 }",
    );
    assert_safe(&day, &full(&day).unwrap(), 2);
}

#[test]
fn a_refusal_says_whether_only_the_error_is_too_much() {
    let message = |load_mw| {
        let refusal = full(&lattice(
            SHORT_AND_RIGID,
            load_mw,
            0.0001,
            "{ load = 0.4, solar = 0 }",
        ))
        .unwrap_err();
        refusal.to_string()
    };
    let [carried, overloaded] = [0.0165, 0.03].map(message);
    assert!(
        carried.contains("On the forecast itself, every limit can be kept"),
        "{carried}"
    );
    assert!(overloaded.starts_with("found no dispatch") && !overloaded.contains("forecast"));
}

#[test]
fn a_solar_error_costs_a_congested_grid_little() {
    for (kind, share) in [(LONG_AND_FLEXIBLE, 0.8), (SHORT_AND_RIGID, 0.85)] {
        let [exact, doubtful] = ["{ load = 0, solar = 0 }", "{ load = 0, solar = 0.2 }"]
            .map(|error| size(&full(&lattice(kind, 0.008, 0.04, error)).unwrap()));
        assert!(doubtful > share * exact, "{doubtful} of {exact} MVA²");
    }
}
