//! Tap changers inside the area, judged by Newton's method at every position of their real taps.

use grid::testing::{RegulatedArea, newton};
use grid::{Area, AreaFiles, Complex, Conditions, Day};

use crate::judge::{extremes, full, slice};
use crate::stored::{check, check_both, naming};

fn day_of(files: &AreaFiles) -> Day {
    let area = Area::parse(files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

#[test]
fn every_dispatch_holds_wherever_the_taps_come_to_rest() {
    let (mut proved, mut at_an_end, mut shares, mut used) = (0, 0, Vec::new(), 0.0_f64);
    for seed in 0..16 {
        let area = RegulatedArea::new(seed);
        let (day, real) = (day_of(&area.files), day_of(&area.fixed));
        let Ok(certified) = full(&day) else { continue };
        proved += 1;
        let period = &certified.summary().periods[0];
        let (tolerance, base) = (period.tolerance_mva.unwrap(), day.network.base_mva);
        let voltage = day.band[seed as usize % 2];
        for (_, aim, outputs) in extremes(&day, &certified, voltage) {
            let injections = real.injections(&real.period(0), &outputs);
            let states = area.resting(&real.network, |it| newton(it, &injections, voltage));
            assert!(!states.is_empty(), "seed {seed}: the taps never rest");
            for (network, flow, is_at_an_end) in states {
                assert!(flow.is_within_limits(&network), "seed {seed}");
                let miss = (flow.exchange * base - aim).norm();
                assert!(miss <= 1e-3 + tolerance, "seed {seed}: {miss}");
                used = used.max(miss / tolerance);
                at_an_end += usize::from(is_at_an_end);
            }
        }
        let (inner, outer) = (slice(period, &[1.0]), period.outer.slice(&[], 0.0));
        for (normal, bound) in period.outer.iter() {
            let holds = |it: &Complex| normal[0] * it.re + normal[1] * it.im <= bound;
            assert!(inner.0.iter().all(holds), "seed {seed}");
        }
        shares.push(inner.area() / outer.area());
        check_both(
            &day.stored().day().unwrap(),
            certified.summary().clone(),
            certified.evidence().clone(),
        )
        .unwrap();
    }
    shares.sort_by(f64::total_cmp);
    assert!(
        proved >= 14 && at_an_end > 10 && used > 0.4,
        "{proved} {at_an_end} {used}"
    );
    // These taps are short, and `outer` also holds what the area carries once they have run out.
    assert!(shares[proved / 2] > 0.65, "{shares:?}");
}

#[test]
fn outer_holds_the_states_in_which_the_taps_have_run_out() {
    let mut files = crate::feeder::files(&["shed,3,battery,3,3,,200,0.5,,,"]);
    let real = day_of(&files);
    let stated =
        "regulators = [{ branch = 2, voltage_pu = [1, 1.025], ratio = [1, 1.005], step = 0.005 }]";
    files.settings.extend(stated.bytes());
    let [fixed, moving] =
        [real, day_of(&files)].map(|it| full(&it).unwrap().summary().periods[0].clone());
    let carried = slice(&fixed, &[1.0]);
    assert!(slice(&moving, &[1.0]).area() < 0.9 * carried.area());
    for (normal, bound) in moving.outer.iter() {
        assert!(
            carried
                .0
                .iter()
                .all(|it| normal[0] * it.re + normal[1] * it.im <= bound)
        );
    }
}

#[test]
fn a_tolerance_that_leaves_out_the_dead_band_is_refused() {
    let day = day_of(&RegulatedArea::new(0).files);
    let (mut summary, evidence) = full(&day).unwrap().into_parts();
    *summary.periods[0].tolerance_mva.as_mut().unwrap() *= 0.2;
    let refusal = check(&day, summary, evidence).unwrap_err();
    assert!(refusal.to_string().contains("tolerance"), "{refusal}");
}

/// The store gives ever more reactive power, until the voltage behind the regulator is too high.
#[test]
fn a_running_area_judges_its_outputs_across_the_dead_band() {
    let mut files = crate::feeder::files(&["shed,4,battery,1,9,,2,0.5,,,"]);
    let stated = "regulators = [{ branch = 2, voltage_pu = [1.03, 1.048], ratio = [0.9, 1.1], step = 0.005 }]";
    files.settings.extend(stated.bytes());
    let day = day_of(&files);
    let (figures, voltage) = (day.period(0), day.middle_voltage());
    let is_safe = |flow: &grid::PowerFlow, outputs: &[Complex]| {
        let mut voltages = flow.cold_start();
        flow.solve(&day.injections(&figures, outputs), voltage, &mut voltages)
            .unwrap();
        day.network.worst_limit(&voltages).amount < 1e-4
    };
    let mut all = (0..90).map(|it| vec![Complex::new(0.0, f64::from(it) / 100.0)]);
    let outputs = all.find(|it| !is_safe(&day.flow.edges()[1], it)).unwrap();
    assert!(is_safe(&day.flow, &outputs));
    for judge in [
        certificate::Judge::new(&day),
        certificate::Judge::on_forecast(&day),
    ] {
        judge.keeps(&vec![Complex::ZERO].into()).unwrap();
        judge.keeps(&outputs.clone().into()).unwrap_err();
    }
    let mut flows = certificate::Flows::new(&day, voltage);
    assert!(flows.judge(&[(&figures, &outputs)], None, &[(Complex::ZERO, 99.0)])[0].is_err());
}

#[test]
fn taps_that_run_out_whatever_the_devices_do_leave_a_set() {
    for (band, last) in [([1.04, 1.048], 0.995), ([0.97, 0.98], 1.005)] {
        let mut files = crate::feeder::files(&["shed,3,battery,1,0.3,,200,0.5,,,"]);
        let mut real = day_of(&files);
        real.network.branches[1].tap = last.into();
        let stated = format!(
            "regulators = [{{ branch = 2, voltage_pu = {band:?}, ratio = [0.995, 1.005], step = 0.005 }}]"
        );
        files.settings.extend(stated.bytes());
        let day = day_of(&files);
        let certified = full(&day).unwrap();
        let period = &certified.summary().periods[0];
        assert!(slice(period, &[1.0]).area() > 0.9);
        for voltage in day.band {
            for (_, aim, outputs) in extremes(&day, &certified, voltage) {
                let flow = newton(
                    &real.network,
                    &real.injections(&real.period(0), &outputs),
                    voltage,
                )
                .unwrap();
                let miss = (flow.exchange * day.network.base_mva - aim).norm();
                assert!(
                    flow.is_within_limits(&real.network)
                        && miss <= 1e-3 + period.tolerance_mva.unwrap()
                );
                let [low, high] = day.network.regulators[0].band;
                assert!((low..high).contains(&flow.voltages[2].norm()));
            }
        }
    }
}

/// Each bus after the first has its parent, its branch's r and x, its load, and its capacitor.
fn regulated_tree(tree: &[(u8, [f64; 5])], branch: u8, plant: &str, error: f64) -> Day {
    let (mut buses, mut branches) = (String::new(), String::new());
    for (bus, (parent, [r, x, p, q, b])) in (2..).zip(tree) {
        buses += &format!("{bus} 1 {p} {q} 0 {b} 1 1 0 20 1 1.1 0.9;");
        branches += &format!("{parent} {bus} {r} {x} 0 9 0 0 0 0 1 -360 360;");
    }
    let mut files = crate::feeder::files(&[plant]);
    files.profiles = "time,load,sun\n2027-06-01T12:00:00Z,1,1\n".into();
    files.network = format!(
        "mpc.version = '2'; mpc.baseMVA = 10; mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {buses}]; mpc.branch = [{branches}];"
    )
    .into();
    let stated = format!(
        "forecast_error = {{ load = {error}, solar = 0 }}
regulators = [{{ branch = {branch}, voltage_pu = [1, 1.02], ratio = [0.85, 1.15], step = 0.005 }}]"
    );
    files.settings.extend(stated.bytes());
    day_of(&files)
}

/// The set is thin, so the free nudge has nothing to spare.
#[test]
fn a_small_play_leaves_the_verifier_room_to_bound_it_a_quarter_higher() {
    let day = regulated_tree(
        &[
            (1, [0.035, 0.035, 0.05, 0.001, 0.061]),
            (2, [0.03, 0.018, -0.019, 0.023, 0.0]),
        ],
        2,
        "roofs,2,solar,0.218,0,,,,,sun,",
        0.1,
    );
    let (mut summary, evidence) = full(&day).unwrap().into_parts();
    let mut confirms = |share: f64| {
        *summary.periods[0].tolerance_mva.as_mut().unwrap() *= share;
        check(&day, summary.clone(), naming(&evidence, &summary)).is_ok()
    };
    assert!(confirms(0.8) && !confirms(0.5));
}

#[test]
fn a_play_that_the_verifier_bounds_far_lower_is_no_reason_to_refuse() {
    let day = regulated_tree(
        &[
            (1, [0.013, 0.142, 0.142, 0.029, 0.0]),
            (1, [0.064, 0.063, -0.345, -0.194, 0.279]),
            (3, [0.063, 0.111, 0.797, -0.353, 0.0]),
            (4, [0.071, 0.128, 1.19, 0.225, 0.0]),
            (5, [0.054, 0.11, 0.658, 0.582, 0.0]),
        ],
        3,
        "roofs,2,solar,1.512,0,,,,,sun,",
        0.6,
    );
    let (mut summary, evidence) = full(&day).unwrap().into_parts();
    check_both(&day, summary.clone(), evidence.clone()).unwrap();
    *summary.periods[0].tolerance_mva.as_mut().unwrap() *= 1.1;
    let evidence = naming(&evidence, &summary);
    let refusal = check_both(&day, summary, evidence).unwrap_err();
    assert!(refusal.to_string().contains("too large"), "{refusal}");
}
