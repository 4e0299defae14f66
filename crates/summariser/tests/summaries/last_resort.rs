//! Areas that only the sharper, slower bounds can certify.

use certificate::Judge;
use grid::testing::{newton, newton_at_rest};
use grid::{Complex, Day};

use crate::feeder;
use crate::judge::{extremes, full};
use crate::stored::check_both;

/// The least voltage at the feeder's end and the greatest current into it, under any stated error.
fn worst(day: &Day, outputs: &[Complex]) -> [f64; 2] {
    let (figures, mut found) = (day.period(0), [f64::MAX, 0.0]);
    for step in 0..720 {
        let mut injections = day.injections(&figures, outputs);
        for (bus, own) in injections.iter_mut().enumerate() {
            let error =
                Complex::from_polar(figures.uncertainty[bus], f64::from(step / 2).to_radians());
            *own += error - figures.shortfall[bus] * f64::from(step % 2);
        }
        let flow = newton(&day.network, &injections, day.band[0]).unwrap();
        found = [
            found[0].min(flow.voltages[3].norm()),
            found[1].max(flow.currents[2][0]),
        ];
    }
    found
}

#[test]
fn a_limit_that_the_worst_error_just_keeps_gets_a_safe_set_and_one_that_it_breaks_gets_none() {
    let mut files = feeder::files(&[
        "roofs,4,load,-6,0,,,,,,",
        "homes,4,load,3,0.9,,,,,,",
        "shed,1,battery,1,0.6,1.1,20,0.5,0.93,,",
        "hut,4,solar,0.0001,0.0001,,,,,,",
    ]);
    files
        .settings
        .extend(b"forecast_error = { load = 0.08, solar = 0.2 }\n");
    let network = String::from_utf8(files.network).unwrap();
    files.network = network
        .replace("1.05 0.95", "1.15 0.9")
        .replace("0.04 0 3 0", "0.04 0 9 0")
        .into();
    let roomy = feeder::day_of(&files).first_period();
    let idle = [Complex::ZERO; 2];
    let [voltage, current] = worst(&roomy, &idle);
    for [low, share] in [[1e-3, 0.5], [-1e-4, 0.5], [0.03, 0.99], [0.03, 1.001]] {
        let mut day = roomy.clone();
        day.network.buses[3].v_min = voltage - low;
        day.network.branches[2].limits = [current / share; 2];
        let (certified, is_lawful) = (full(&day), low > 0.0 && share < 1.0);
        assert_eq!(
            certified.is_ok(),
            is_lawful,
            "{low}, {share}: {:?}",
            certified.err()
        );
        assert_eq!(Judge::new(&day).carries(&idle).is_ok(), is_lawful);
        let Ok(certified) = certified else { continue };
        for (.., outputs) in extremes(&day, &certified, day.band[0]) {
            let found = worst(&day, &outputs);
            assert!(found[0] >= voltage - low && found[1] <= current / share);
            Judge::new(&day).carries(&outputs).unwrap();
        }
        let (summary, evidence) = certified.into_parts();
        check_both(&day, summary, evidence).unwrap();
    }
}

#[test]
fn a_knee_near_an_end_of_the_band_leaves_a_set_that_is_made_at_every_voltage() {
    let mut files = feeder::files(&[]);
    let devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u\n\
                   park,1,load,-1,0,,,1.024:0 1.08:4.4\nshed,1,battery,1,0.12,8,0.5,\n";
    files.devices = Some(devices.into());
    let day = feeder::day_of(&files).first_period();
    let (certified, figures) = (full(&day).unwrap(), day.period(0));
    for voltage in [1.015, 1.02, 1.024, 1.025] {
        for (_, aim, outputs) in extremes(&day, &certified, voltage) {
            let flow = newton_at_rest(&day, &figures, &day.injections(&figures, &outputs), voltage);
            assert!((flow.unwrap().exchange * day.network.base_mva - aim).norm() <= 1e-3);
        }
    }
    let (summary, evidence) = certified.into_parts();
    check_both(&day, summary, evidence).unwrap();
}
