//! What looks safe only to a judge that samples.

use certificate::Judge;
use dispatcher::{complete, dispatch, verify};
use grid::testing::newton;
use grid::{Area, AreaFiles, Complex, Conditions, Day, PowerFlow, Switched};

use crate::judge::{full, slice};

/// Two periods of three buses. The profile `rise` is 1 in the first.
fn day(settings: &str, branches: &[&str], devices: &str, rise: f64) -> Day {
    longer_day(settings, branches, devices, &[1.0, rise])
}

/// The same with a period for each of the `rises`.
pub fn longer_day(settings: &str, branches: &[&str], devices: &str, rises: &[f64]) -> Day {
    let row = |(at, rise)| {
        let (hours, minutes) = (12 + at / 4, at % 4 * 15);
        format!(
            "\n2027-06-0{}T{:02}:{minutes:02}:00Z,{rise}",
            1 + hours / 24,
            hours % 24
        )
    };
    let rows = String::from_iter(rises.iter().enumerate().map(row));
    let branches = String::from_iter(
        branches
            .iter()
            .map(|it| format!("{it} 0 0 0 0 1 -360 360;")),
    );
    let files = AreaFiles {
        settings: format!("id = 'a'\noperator = 'op'\nnetwork = 'network.m'\n{settings}").into(),
        network: format!(
            "mpc.version = '2';\nmpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];\nmpc.branch = [{branches}];"
        )
        .into(),
        devices: Some(devices.into()),
        profiles: format!("time,rise{rows}").into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, rises.len()))
        .unwrap()
}

/// The roofs' current peaks at 1.04 pu, between the middle of the band and its top.
#[test]
fn a_peak_at_a_knee_of_a_curve_is_seen_with_no_forecast_error() {
    for (mva, is_safe) in [(2.2, false), (2.4, true)] {
        let day = day(
            "interface_voltage_pu = [0.98, 1.06]",
            &[&format!("1 2 0.001 0.002 0 {mva}"), "2 3 0.001 0.002 0 9"],
            "id,bus,kind,p_mw,q_of_u,p_of_u\nroofs,2,load,-2.1,1.025:0 1.04:1.2,1.04:-2.1 1.06:-1.2",
            1.0,
        );
        for judge in [Judge::new(&day), Judge::on_forecast(&day)] {
            let verdict = judge.keeps(&Vec::new().into());
            assert_eq!(verdict.is_ok(), is_safe, "{verdict:?}");
        }
    }
}

/// The ring's weakest line carries most with one capacitor on and the other off.
#[test]
fn outputs_for_new_input_hold_at_every_step_of_each_capacitor() {
    let [before, after] = [1.0, 2.6].map(|rise| {
        let mut day = day(
            "",
            &["1 2 0.03 0.05 0 14", "1 3 0.03 0.05 0 14", "2 3 0.005 0.009 0 1.56"],
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\nvillage,2,load,2,0.9,,,\nworks,3,load,2,0.9,,,rise
east,2,battery,2,2,99,0.5,\nwest,3,battery,2,2,99,0.5,",
            rise,
        );
        let (admittance, swing) = (Complex::new(0.0, 0.06), 0.06 * 1.21);
        day.network.switched = [1, 2].map(|bus| Switched { bus, admittance, swing }).into();
        day.flow = PowerFlow::new(&day.network).unwrap().into();
        day
    });
    let (summary, evidence) = full(&before).unwrap().into_parts();
    let mut carried = 0;
    for corner in slice(&summary.periods[1], &[1.0]).0 {
        let wish = [summary.periods[0].plan, [corner.re, corner.im]];
        let setpoints = complete(&summary, &wish).unwrap();
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        let by_hand = dispatch(&after, &summary, &evidence, &exchanges, 1.0).ok();
        for outputs in by_hand
            .into_iter()
            .chain(verify(&after, &evidence, &setpoints))
        {
            carried += 1;
            let injections = after.injections(&after.period(1), &outputs[1]);
            for step in [-0.06, 0.06] {
                let mut network = (*after.network).clone();
                network.buses[1].shunt.im += step;
                network.buses[2].shunt.im -= step;
                assert!(
                    newton(&network, &injections, 1.0)
                        .unwrap()
                        .is_within_limits(&network)
                );
            }
        }
    }
    assert!(carried >= 2, "{carried}");
}

/// The works' error takes more of their line once they grow. Only a store elsewhere can make room for it.
#[test]
fn a_later_period_keeps_room_for_the_error_of_its_new_forecast() {
    for (bus, is_carried) in [(2, false), (3, true)] {
        let [before, after] = [1.0, 1.6].map(|rise| {
            day(
                "forecast_error = { load = 0.1, solar = 0 }",
                &["1 2 0.001 0.002 0 2", "1 3 0.001 0.002 0 9"],
                &format!(
                    "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\nworks,2,load,3,0,,,rise
near,2,battery,4,0.1,99,0.5,\nfar,{bus},battery,{rise},0.1,99,0.5,"
                ),
                rise,
            )
        });
        let (summary, evidence) = full(&before).unwrap().into_parts();
        let setpoints = complete(&summary, &[[1.0, 0.0], [4.0, 0.0]]).unwrap();
        let verdict = verify(&after, &evidence, &setpoints);
        assert_eq!(verdict.is_ok(), is_carried, "{verdict:?}");
        if let Ok(outputs) = verdict {
            let mut figures = after.period(1);
            figures.fixed.iter_mut().for_each(|it| *it *= 1.1);
            let flow = newton(
                &after.network,
                &after.injections(&figures, &outputs[1]),
                1.0,
            );
            assert!(flow.unwrap().is_within_limits(&after.network));
        }
    }
}
