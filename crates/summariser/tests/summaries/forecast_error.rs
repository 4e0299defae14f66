//! What an area gains by stating how far its forecasts may be off.

use std::f64::consts::TAU;

use certificate::{Method, check_by};
use dispatcher::{complete, dispatch, verify};
use grid::testing::newton;
use grid::{Area, AreaFiles, Complex, Conditions, ForecastError};
use synthetic::{AreaKind, AreaSpec};

use crate::feeder::{self, CHARGER};
use crate::judge::{assert_safe, full, slice};
use crate::stored::check;

fn stating(error: &str, devices: &[&str]) -> AreaFiles {
    let mut files = feeder::files(devices);
    files
        .settings
        .extend(format!("forecast_error = {error}\n").bytes());
    files
}

#[test]
fn a_cloud_within_the_stated_error_breaks_no_setpoint() {
    let passes = |error: &str, sunshine: f64| {
        let day = |mw: f64| {
            feeder::day_of(&stating(
                error,
                &[&format!("roofs,4,solar,{mw},0.4,,,,,sun,"), CHARGER],
            ))
        };
        let certified = full(&day(1.0)).unwrap();
        let most_export = |period: &summary::Period| [period.plan[0] - 0.5, period.plan[1]];
        let wishes: Vec<_> = certified
            .summary()
            .periods
            .iter()
            .map(most_export)
            .collect();
        let setpoints = complete(certified.summary(), &wishes).unwrap();
        // Outputs that are asked for by hand must make the exchange itself.
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        let (day, summary) = (day(sunshine), certified.summary());
        let exact = dispatch(
            &day,
            summary,
            certified.evidence(),
            &exchanges,
            day.middle_voltage(),
        );
        assert_eq!(exact.is_ok(), sunshine >= 1.0);
        verify(&day, certified.evidence(), &setpoints).is_ok()
    };
    assert!(!passes("{ load = 0, solar = 0 }", 0.8));
    assert!(passes("{ load = 0, solar = 0.2 }", 0.8));
    assert!(passes("{ load = 0, solar = 0.2 }", 1.3));
    assert!(!passes("{ load = 0, solar = 0.2 }", 0.6));
}

#[test]
fn plants_give_their_whole_forecast_on_plan() {
    let day = feeder::day_of(&stating(
        "{ load = 0.02, solar = 0.1 }",
        &["roofs,4,solar,1.5,0.5,,,,,sun,", feeder::BATTERY],
    ));
    let certified = full(&day).unwrap();
    let plans: Vec<_> = certified
        .summary()
        .periods
        .iter()
        .map(|it| it.plan)
        .collect();
    let outputs = dispatch(
        &day,
        certified.summary(),
        certified.evidence(),
        &plans,
        1.02,
    )
    .unwrap();
    let given: f64 = outputs.iter().map(|outputs| outputs[0].re).sum();
    let available: f64 = (0..day.periods)
        .map(|period| day.available(period, 0))
        .sum();
    assert!(given > 0.995 * available, "{given} of {available}");
}

/// The plant feeds the works beside it, which leaves the cable free for the battery's reactive power.
#[test]
fn limits_hold_while_plants_fall_short_by_the_stated_error() {
    let survives = |error: &str| {
        let devices = [
            "roofs,4,solar,2,0.2,,,,,sun,",
            "works,4,load,3,0,,,,,sun,",
            "shed,4,battery,0.1,3,,5000,0.5,0.95,,",
        ];
        let day = feeder::day_of(&stating(error, &devices));
        let certified = full(&day).unwrap();
        let (summary, evidence) = (certified.summary(), certified.evidence());
        check(&day, summary.clone(), evidence.clone()).unwrap();
        let survives_towards = |way: Complex| {
            let furthest = |period: &summary::Period| {
                let corners = slice(period, &[1.0]).0.into_iter();
                let corner = corners.max_by(|a, b| (a / way).re.total_cmp(&(b / way).re));
                corner.map(|it| [it.re, it.im]).unwrap()
            };
            let exchanges: Vec<_> = summary.periods.iter().map(furthest).collect();
            let outputs = dispatch(&day, summary, evidence, &exchanges, day.band[0]).unwrap();
            (0..).zip(outputs).all(|(period, mut outputs)| {
                outputs[0].re = outputs[0].re.min(0.8 * day.available(period, 0));
                let injections = day.injections(&day.period(period), &outputs);
                newton(&day.network, &injections, day.band[0])
                    .is_some_and(|it| it.is_within_limits(&day.network))
            })
        };
        (0..16).all(|step| survives_towards(Complex::cis(TAU * f64::from(step) / 16.0)))
    };
    assert!(!survives("{ load = 0, solar = 0 }"));
    assert!(survives("{ load = 0, solar = 0.2 }"));
}

#[test]
fn limits_hold_while_loads_stray_by_the_stated_error() {
    let survives = |error: &str| {
        let day = feeder::day_of(&stating(error, &[feeder::SOLAR, feeder::BATTERY]));
        let certified = full(&day).unwrap();
        assert_safe(&day, &certified, 3);
        check(
            &day,
            certified.summary().clone(),
            certified.evidence().clone(),
        )
        .unwrap();
        let raising_voltages = |period: &summary::Period| {
            let corners = slice(period, &[0.02]).0.into_iter();
            let corner = corners
                .min_by(|a, b| (a.re + a.im).total_cmp(&(b.re + b.im)))
                .unwrap();
            [corner.re, corner.im]
        };
        let exchanges: Vec<_> = certified
            .summary()
            .periods
            .iter()
            .map(raising_voltages)
            .collect();
        let (summary, evidence) = (certified.summary(), certified.evidence());
        let outputs = dispatch(&day, summary, evidence, &exchanges, day.band[1]).unwrap();
        outputs.iter().enumerate().all(|(period, outputs)| {
            let mut figures = day.period(period);
            figures.fixed.iter_mut().for_each(|load| *load *= 0.8);
            let flow = newton(
                &day.network,
                &day.injections(&figures, outputs),
                day.band[1],
            );
            flow.is_some_and(|flow| flow.is_within_limits(&day.network))
        })
    };
    assert!(!survives("{ load = 0, solar = 0 }"));
    assert!(survives("{ load = 0.2, solar = 0 }"));
}

#[test]
fn a_plant_below_its_least_may_lack_its_error_without_moving_a_store() {
    let day = |mw: f64| {
        let mut files = stating("{ load = 0, solar = 0.3 }", &[]);
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,p_min_mw
roofs,4,solar,{mw},0.3,,,cars,0.5\nshed,4,battery,0.5,0.3,0.2,0.5,,"
        );
        files.devices = Some(devices.into());
        feeder::day_of(&files)
    };
    let (before, after) = (day(1.0), day(0.8));
    let certified = full(&before).unwrap();
    let plans = Vec::from_iter(certified.summary().periods.iter().map(|it| it.plan));
    let setpoints = complete(certified.summary(), &plans).unwrap();
    let [old, new] =
        [before, after].map(|day| verify(&day, certified.evidence(), &setpoints).unwrap());
    for (old, new) in old.iter().zip(&new) {
        assert!((old[1] - new[1]).norm() < 1e-4, "{old:?}, {new:?}");
    }
}

#[test]
fn fixed_plants_that_nearly_fill_their_transformer_cost_another_feeder_nothing() {
    let size = |mw: f64| {
        let roofs = format!("roofs,2,load,-{mw},0,,,,,,");
        let devices = [&roofs, "shed,3,battery,1,0.33,,1000,0.5,0.95,,"];
        let mut files = stating("{ load = 0.03, solar = 0.2 }", &devices);
        files.network = "mpc.version = '2';\nmpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 0.4 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 0.01 0.05 0 1 0 0 0 0 1 -360 360; 1 3 0.001 0.001 0 5 0 0 0 0 1 -360 360];"
            .into();
        let certified = full(&feeder::day_of(&files)).unwrap();
        slice(&certified.summary().periods[0], &[1.0]).area()
    };
    let [roomy, tight] = [0.8, 0.96].map(|sunniest| size(sunniest / 1.2));
    assert!(tight > 0.98 * roomy, "{tight} of {roomy} MVA²");
}

/// The roofs' shortfall would lower their voltage by 3%, but only as it relieves their cable.
#[test]
fn fixed_generation_may_export_nearly_all_that_its_cable_carries() {
    let mut files = stating(
        "{ load = 0.02, solar = 0.4 }",
        &["roofs,4,load,-3.5,0,,,,,sun,", CHARGER],
    );
    let network = String::from_utf8(files.network).unwrap();
    files.network = (network
        .replace("1.05 0.95", "1.15 0.9")
        .replace("2 3 0.05", "2 3 0.2"))
    .into();
    let mut day = feeder::day_of(&files);
    let noon = day.period(8);
    assert!(noon.shortfall[3] > 0.1);
    let mut injections = day.injections(&noon, &noon.plan);
    injections[3] += noon.uncertainty[3] + noon.surplus[3];
    let worst = newton(&day.network, &injections, day.band[0]).unwrap();
    day.network.branches[2].limits = worst.currents[2].map(|it| it / 0.97);
    let (summary, evidence) = full(&day).unwrap().into_parts();
    check_by(Method::VerifierOnly, &day, summary, evidence, &|_| ()).unwrap();
}

/// What the error does to the losses of the whole feeder is far more than the hut's line has to spare.
#[test]
fn a_small_branch_leaves_no_room_for_the_losses_beside_it() {
    let devices = [
        "roofs,4,load,-2,0,,,,,sun,",
        "hut,5,load,-0.0013,0,,,,,sun,",
        CHARGER,
    ];
    let mut files = stating("{ load = 0.02, solar = 0.4 }", &devices);
    let network = String::from_utf8(files.network).unwrap();
    let network = network.replace(
        "];\nmpc.gen",
        "5 1 0 0 0 0 1 1 0 20 1 1.05 0.95;\n];\nmpc.gen",
    );
    files.network = network
        .replace("3 4 0.06", "3 5 1 1 0 0.002 0 0 0 0 1 -360 360;\n3 4 0.06")
        .into();
    let day = feeder::day_of(&files);
    let (summary, evidence) = full(&day).unwrap().into_parts();
    check_by(Method::VerifierOnly, &day, summary, evidence, &|_| ()).unwrap();
}

#[test]
fn a_summary_says_how_far_the_stated_errors_move_the_exchange() {
    let devices = ["roofs,4,solar,2,0.4,,,,,sun,", CHARGER];
    let certified = full(&feeder::day(&devices)).unwrap();
    assert_eq!(certified.summary().periods[8].miss, None);

    let day = feeder::day_of(&stating("{ load = 0.05, solar = 0.2 }", &devices));
    let miss = full(&day).unwrap().summary().periods[8].miss.unwrap();
    let noon = day.period(8);
    let exchange = |load: f64, sun: f64| {
        let (mut period, mut outputs) = (noon.clone(), noon.plan.clone());
        period.fixed.iter_mut().for_each(|it| *it *= load);
        outputs[0] *= sun;
        day.solve(&period, &outputs, day.band[0]).unwrap().0 * day.network.base_mva
    };
    let (under, over) = (
        exchange(1.0, 1.0) - exchange(0.95, 1.0),
        exchange(1.05, 0.8) - exchange(1.0, 1.0),
    );
    assert!(
        under.re <= miss.p_mw[0] && under.im <= miss.q_mvar[0],
        "{miss:?}"
    );
    assert!(
        over.re <= miss.p_mw[1] && over.im <= miss.q_mvar[1],
        "{miss:?}"
    );
    // The sun can only fall short.
    assert!(
        miss.p_mw[0] < 0.5 * over.re && miss.p_mw[1] < 1.5 * over.re,
        "{miss:?}"
    );
    assert!((0.055..0.065).contains(&miss.of_loads_mva), "{miss:?}");
}

/// The most that a street grid's `miss` is, over the sum of its stated errors.
fn overstated(seed: u64) -> f64 {
    let mut spec = AreaSpec::of_kind(AreaKind::CityMesh, seed, 1_200);
    spec.forecast_error = Some(ForecastError {
        load: 0.05,
        solar: 0.1,
    });
    let area = Area::parse(&spec.files(24)).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 24)).unwrap();
    let mut most = 0.0_f64;
    for (index, own) in full(&day).unwrap().summary().periods.iter().enumerate() {
        let (period, miss) = (day.period(index), own.miss.unwrap());
        let stated = period.uncertainty.iter().chain(&period.shortfall);
        let stated_mva = day.network.base_mva * stated.sum::<f64>();
        let ways = miss.p_mw.into_iter().chain(miss.q_mvar);
        most = ways.fold(most, |most, mva| most.max(mva / stated_mva));
    }
    most
}

#[test]
fn a_miss_stays_bounded_where_a_street_grids_equations_hardly_contract() {
    for times in [22, 35].map(overstated) {
        assert!(times < 10.0, "{times}");
    }
}

#[test]
#[should_panic = "street-grids-overstate-miss"]
fn a_street_grids_miss_is_of_the_size_of_its_stated_errors() {
    assert!(overstated(35) < 3.0, "street-grids-overstate-miss");
}
