//! Injections that follow their voltage, judged by Newton's method with all of them at rest.

use grid::testing::{newton_at_rest, responding_day};
use grid::{Area, Complex, Conditions, PERIOD};
use synthetic::{AreaKind, AreaSpec};

use crate::judge::{extremes, full, slice};
use crate::stored::check_both;

#[test]
fn every_dispatch_holds_once_the_responses_are_at_rest() {
    let mut shares = Vec::new();
    for seed in 0..24 {
        let mut day = responding_day(seed, 1);
        day.forecast_error.load = [0.0, 0.05][seed as usize % 2];
        let Ok(certified) = full(&day) else { continue };
        let (period, figures) = (&certified.summary().periods[0], day.period(0));
        let allowed = 1e-3 + period.tolerance_mva.unwrap_or(0.0);
        let voltage = [day.band[0], day.middle_voltage(), day.band[1]][seed as usize / 2 % 3];
        for (_, aim, outputs) in extremes(&day, &certified, voltage) {
            let injections = day.injections(&figures, &outputs);
            let flow = newton_at_rest(&day, &figures, &injections, voltage).unwrap();
            assert!(flow.is_within_limits(&day.network), "seed {seed}");
            let miss = (flow.exchange * day.network.base_mva - aim).norm();
            assert!(miss <= allowed, "seed {seed}: {miss}");
        }
        let inner = slice(period, &[1.0]);
        for (normal, bound) in period.outer.iter() {
            let holds = |it: &Complex| normal[0] * it.re + normal[1] * it.im <= bound;
            assert!(inner.0.iter().all(holds), "seed {seed}");
        }
        shares.push(inner.area() / period.outer.slice(&[], 0.0).area());
        let (summary, evidence) = (certified.summary().clone(), certified.evidence().clone());
        let checked = check_both(&day.stored().day().unwrap(), summary, evidence);
        assert!(checked.is_ok(), "seed {seed}: {:?}", checked.err());
    }
    shares.sort_by(f64::total_cmp);
    assert!(
        shares.len() >= 20 && shares[shares.len() / 2] > 0.4,
        "{shares:?}"
    );
}

/// The prover's bounds are of the witnesses before their pulls, and the verifier's of those after.
#[test]
fn the_verifier_confirms_witnesses_that_were_pulled_past_a_knee() {
    for seed in [85, 186, 311, 554, 647, 784, 1255, 1276] {
        let day = responding_day(seed, 1);
        let certified = full(&day).unwrap();
        let checked = check_both(
            &day,
            certified.summary().clone(),
            certified.evidence().clone(),
        );
        assert!(checked.is_ok(), "seed {seed}: {:?}", checked.err());
    }
}

#[test]
fn the_stated_error_counts_little_of_what_a_response_gives_at_other_voltages() {
    let rules = [
        "1.2,0.3,,,1,,,",
        "1.2,0.3,,,,1,,",
        "-1,0,,,,,0.96:-0.44 0.98:0 1.04:0 1.05:0.44,",
        "-1,0,,,,,,1.04:-1 1.05:0",
    ];
    for rule in rules {
        let mut files = crate::feeder::files(&[]);
        let header = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,const_z_p,const_i_p,q_of_u,p_of_u";
        files.devices =
            Some(format!("{header}\na,2,load,{rule}\nb,2,battery,0.3,0.3,10,0.5,,,,\n").into());
        let certified = full(&crate::feeder::day_of(&files).first_period()).unwrap();
        let period = &certified.summary().periods[0];
        let share = period.error_mva / slice(period, &[1.0]).diameter();
        assert!(share < 0.1, "{rule}: {share}");
    }
}

/// The area of a set near noon, with every other solar plant on IEEE 1547's Q(U) or else at no Q.
fn area_with_curves(kind: AreaKind, has_curves: bool) -> f64 {
    let mut files = AreaSpec::of_kind(kind, 1, 600).files(96);
    let listed = String::from_utf8(files.devices.take().unwrap()).unwrap();
    let row = |(index, line): (usize, &str)| {
        let mut cells = Vec::from_iter(line.split(',').map(String::from));
        let mut curve = String::from(if index == 0 { "q_of_u" } else { "" });
        if cells[2] == "solar" && index % 2 == 0 {
            let q = 0.33 * cells[3].parse::<f64>().unwrap();
            (cells[4], cells[5]) = ("0".into(), String::new());
            curve.extend(has_curves.then(|| format!("0.92:{q} 0.98:0 1.02:0 1.08:-{q}")));
        }
        format!("{},{curve}\n", cells.join(","))
    };
    files.devices = Some(String::from_iter(listed.lines().enumerate().map(row)).into());
    let area = Area::parse(&files).unwrap();
    let day = area
        .day(&Conditions::new(area.forecast.start + PERIOD * 20, 1))
        .unwrap();
    slice(&full(&day).unwrap().summary().periods[0], &[1.0]).area()
}

#[test]
fn many_curves_behind_loops_or_on_weak_feeders_leave_much_of_a_set() {
    let shares = [AreaKind::Rings, AreaKind::WeakFeeders]
        .map(|it| area_with_curves(it, true) / area_with_curves(it, false));
    assert!(shares[0] > 0.88 && shares[1] > 0.4, "{shares:?}");
}

/// The battery can fill its transformer with Q, which gives the wind plant's bus a little more room below its ceiling.
#[test]
fn a_centre_between_the_plan_and_the_even_one_has_room_for_a_curve() {
    for (wind_mw, wind_mvar) in [(2.0, 1.0), (4.0, 0.2)] {
        let files = grid::AreaFiles {
            settings: "id = 'a'\noperator = 'op'\nnetwork = 'network.m'
interface_voltage_pu = [1.015, 1.035]\nforecast_error = { load = 0.05, solar = 0.1 }"
                .into(),
            network: "mpc.version = '2'; mpc.baseMVA = 10; mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.045 0.965
3 1 0.01 0 0 0 1 1 0 0.4 1 1.1 0.9; 4 1 0 0 0 0 1 1 0 0.4 1 1.1 0.9];
mpc.branch = [1 2 0.08 0.08 0 10 0 0 0 0 1 -360 360; 2 3 0.9 2.3 0 0.16 0 0 1.025 0 1 -360 360
3 4 2 1 0 0.3 0 0 0 0 1 -360 360];"
                .into(),
            devices: Some(
                format!(
                    "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,profile,q_of_u
mill,2,wind,{wind_mw},{wind_mvar},,,,,
roof,4,solar,0.16,,,,,sun,0.93:0.08 0.97:0 1.03:0 1.07:-0.08
shed,3,battery,0.25,0.25,0.25,0.3,0.5,,"
                )
                .into(),
            ),
            profiles: "time,load,sun\n2027-06-01T10:00:00Z,1,0".into(),
        };
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        let (summary, evidence) = full(&day).unwrap().into_parts();
        check_both(&day, summary, evidence).unwrap();
    }
}
