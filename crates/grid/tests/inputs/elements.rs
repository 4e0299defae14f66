//! An element means the same in the network file and after `import`, and no limit or charge is moved.

use flexgate_grid::{Day, Import, Kind};
use serde_json::{Value, json};

use crate::import::{controlled, frame, imported, plain};
use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_near, sample};

fn dated(flexible_power_factor: Option<f64>) -> Import {
    Import {
        start: "2027-06-01T10:00:00Z".parse().ok(),
        periods: 4,
        flexible_power_factor,
        ..plain()
    }
}

/// All that a day says of its one flexible device.
fn meaning(day: &Day) -> (Kind, Vec<f64>) {
    let (device, period) = (&day.devices[0], day.period(0));
    let mut figures = vec![
        period.plan[0].re,
        period.plan[0].im,
        period.p_min[0],
        period.p_max[0],
    ];
    figures.extend([device.q_min, device.q_max, device.s_max.min(1e3)]);
    for store in &day.stores {
        figures.extend([
            store.energy,
            store.energy_min[0],
            store.energy_max[0],
            store.efficiency,
        ]);
    }
    figures.extend(period.fixed.iter().flat_map(|it| [it.re, it.im]));
    (device.kind, figures)
}

fn store(more: Value) -> Value {
    let mut cells = json!({"p_mw": 0, "max_e_mwh": 4, "soc_percent": 50, "controllable": true});
    cells
        .as_object_mut()
        .unwrap()
        .extend(more.as_object().unwrap().clone());
    cells
}

#[test]
fn a_flexible_element_is_the_same_after_import() {
    let cases = [
        (
            "sgen",
            json!({"q_mvar": -0.25, "sn_mva": 1.05, "type": "PV", "min_q_mvar": -0.3, "max_q_mvar": 0.1}),
        ),
        (
            "sgen",
            json!({"q_mvar": -0.25, "type": "PV", "min_p_mw": 0.2, "max_p_mw": 0.8}),
        ),
        (
            "sgen",
            json!({"type": "Hydro", "min_p_mw": 0.2, "max_p_mw": 3}),
        ),
        ("sgen", json!({"type": "Hydro", "min_p_mw": 1.5})),
        (
            "storage",
            store(json!({"sn_mva": 1, "min_e_mwh": 1, "efficiency_percent": 90})),
        ),
        (
            "storage",
            store(
                json!({"p_mw": 0.2, "q_mvar": 0.1, "min_p_mw": 0, "max_p_mw": 0.5, "min_q_mvar": 0, "max_q_mvar": 0.3}),
            ),
        ),
        ("storage", store(json!({"p_mw": -0.5}))),
        ("storage", store(json!({"sn_mva": 1, "min_e_mwh": 3}))),
    ];
    // The controller doubles it.
    let half = frame(
        json!([7]),
        json!([0, 1, 2, 3]),
        json!([[0.5], [0.5], [0.5], [0.5]]),
    );
    for (table, cells) in cases {
        let net = town().with(table, cells).set(table, "controllable", true);
        let moved = controlled(net.clone(), [table, "scaling"], json!(0), &half);
        let moved = imported(&dated(None), &moved).unwrap();
        let own = net
            .area()
            .setting("interface_voltage_pu = [1.01, 1.03]")
            .day();
        assert_eq!(meaning(&moved).0, meaning(&own).0);
        assert_near(&meaning(&moved).1, &meaning(&own).1, 1e-8);
    }
}

#[test]
fn an_offered_plant_keeps_its_plan_and_takes_its_reactive_power_out_with_it() {
    let net = town().with(
        "sgen",
        json!({"q_mvar": -0.25, "sn_mva": 1.05, "type": "PV"}),
    );
    let (files, _) = dated(Some(0.95))
        .area("town.json", net.0.to_string().as_bytes())
        .unwrap();
    let area = flexgate_grid::Area::parse(&files).unwrap();
    let mut conditions = all_periods(&area);
    let plan = area.day(&conditions).unwrap().period(0).plan[0];
    assert_near(&[plan.re, plan.im], &[1.0, -0.25], 1e-9);
    conditions.out_of_service.insert("sgen:0".to_owned());
    let without = imported(&dated(None), &town()).unwrap();
    assert_eq!(
        area.day(&conditions).unwrap().plan_exchange(0),
        without.plan_exchange(0)
    );
}

#[test]
fn a_fuelled_plant_whose_name_starts_like_the_weathers_is_not_offered() {
    for (kind, profile, offered) in [
        ("wye", "Windsor_chp", 0),
        ("CHP", "Windsor", 0),
        ("Gas", "Solaris", 0),
        ("wye", "Windpark_3", 1),
        ("WP4", "Gas_works", 1),
    ] {
        let cells = json!({"type": kind, "profile": profile, "controllable": false});
        let day = imported(&dated(Some(0.95)), &town().with("sgen", cells)).unwrap();
        assert_eq!(day.devices.len(), offered, "{kind} {profile}");
    }
}

#[test]
fn a_plant_with_a_least_output_is_a_machine_only_if_it_names_a_fuel() {
    for ([kind, profile, name], expected) in [
        (["Rooftop PV", "", ""], Kind::Solar),
        (["Photovoltaic", "water_works_roof", ""], Kind::Solar),
        (["wye", "", "RooftopPV 3"], Kind::Solar),
        (["WT", "", ""], Kind::Solar),
        (["", "", "Mill"], Kind::Solar),
        (["CHP", "", "Swindon"], Kind::Chp),
    ] {
        let cells = json!({"type": kind, "profile": profile, "name": name, "controllable": true, "min_p_mw": 0.2});
        let day = town().with("sgen", cells).area().day();
        assert_eq!(day.devices[0].kind, expected, "{kind} {profile} {name}");
    }
}

#[test]
fn only_plants_of_the_weather_and_stores_are_offered_unmarked() {
    let hydro = town().with(
        "sgen",
        json!({"type": "Hydro", "min_p_mw": 0.2, "controllable": false}),
    );
    assert!(
        imported(&dated(Some(0.95)), &hydro)
            .unwrap()
            .devices
            .is_empty()
    );
    let cells = store(json!({"controllable": false, "sn_mva": 1, "min_p_mw": 0, "min_e_mwh": 1}));
    let day = imported(&dated(Some(0.95)), &town().with("storage", cells)).unwrap();
    let store = &day.stores[0];
    assert_eq!(day.range(0, 0), (-1.0, 0.0));
    assert_eq!(
        [store.energy_min[0], store.energy, store.energy_max[0]],
        [1.0, 2.0, 4.0]
    );
}

#[test]
fn a_store_with_no_rating_stops_when_it_is_empty_or_full() {
    for (p_mw, plan) in [(-4, [4.0, 4.0, 0.0, 0.0]), (4, [-4.0, -4.0, 0.0, 0.0])] {
        let day = town()
            .with("storage", store(json!({"p_mw": p_mw})))
            .area()
            .day();
        assert_eq!(
            (&day.stores[0].plan, &day.stores[0].energy_min),
            (&plan.to_vec(), &vec![0.0; 4])
        );
    }
    let forced = store(json!({"p_mw": -0.5, "max_p_mw": -0.1}));
    town()
        .with("storage", forced)
        .area()
        .is_refused(&["storage 0", "idle"]);
}

#[test]
fn a_store_below_its_least_energy_gains_none_and_gives_none() {
    let net = town().with(
        "storage",
        store(json!({"sn_mva": 9, "soc_percent": 5, "min_e_mwh": 2})),
    );
    let day = net.area().setting("battery_end_charge = 0.75").day();
    let store = &day.stores[0];
    assert_near(
        &[store.energy, store.energy_min[0], store.energy_min[3]],
        &[0.2, 0.2, 3.0],
        1e-12,
    );
}

#[test]
fn a_plan_at_a_stores_rating_is_within_what_its_reactive_power_leaves() {
    for (rating, q) in (1..=3).flat_map(|it| [0.1, 0.2, 0.3].map(|q| (it, q))) {
        let cells = store(json!({"p_mw": rating, "q_mvar": q, "sn_mva": rating, "max_e_mwh": 99}));
        let day = town()
            .entry("sn_mva", json!(10))
            .with("storage", cells)
            .area()
            .day();
        let device = &day.devices[0];
        let most = (device.s_max.powi(2) - device.q_max.powi(2)).sqrt();
        assert!(-day.stores[0].plan[0] <= most, "{rating} MVA, {q} Mvar");
    }
}

const ERRORS: &str = "forecast_error.load = 0\nforecast_error.solar = 0.25\n";

fn shortfall(day: &Day) -> f64 {
    day.period(0).shortfall.iter().sum::<f64>() * day.network.base_mva
}

#[test]
fn fixed_generation_may_fall_short_unless_it_is_known_to_be_firm() {
    for cells in [
        json!({"type": "wye", "profile": "Waterside_roof"}),
        json!({"type": "PV", "profile": "Gas_works"}),
        json!({"type": "Photovoltaic", "profile": "water_works_roof"}),
        json!({"type": "Solarpark", "profile": "Coal_Lane"}),
        json!({"type": "Rooftop PV", "profile": "water_works"}),
    ] {
        let day = town().with("sgen", cells).area().setting(ERRORS).day();
        assert_near(&[shortfall(&day)], &[0.25], 1e-12);
    }
    for (kind, lost) in [("PV", 0.25), ("wye", 0.25), ("Hydro_MV", 0.0)] {
        let net = town().with("sgen", json!({"type": kind}));
        assert_near(
            &[shortfall(&net.area().setting(ERRORS).day())],
            &[lost],
            1e-12,
        );
        let (mut files, _) = dated(None)
            .area("town.json", net.0.to_string().as_bytes())
            .unwrap();
        files.settings.extend(ERRORS.bytes());
        assert_near(
            &[shortfall(&crate::sample::whole_day(&files).unwrap())],
            &[lost],
            1e-12,
        );
    }
    let case = devices("id,bus,kind,p_mw,firm\nroofs,2,load,-2,\nmill,2,load,-8,true");
    let case = case
        .then("mpc.gen(2, :) = [3 1 0 0 0 1 10 1 1 0];")
        .setting(ERRORS);
    assert_near(&[shortfall(&case.day())], &[0.75], 1e-12);
}

fn devices(table: &str) -> Sample {
    Sample {
        devices: table.to_owned(),
        ..sample()
    }
}

fn chp(cells: &str) -> Day {
    devices(&format!(
        "id,bus,kind,p_mw,q_mvar,s_mva,p_min_mw,profile,limit_profile\na,2,chp,5,1,{cells}"
    ))
    .day()
}

#[test]
fn a_chp_plant_never_passes_its_limit_which_is_a_share_of_its_rating() {
    assert_near(&[chp("4,1,sun,sun").range(0, 0).1], &[0.25], 1e-12);
    let held = chp(",2,plugged,cars");
    let q_range = |period| held.devices[0].q_range(held.range(period, 0).1);
    assert_eq!((held.range(0, 0), q_range(0)), ((0.0, 0.0), [0.0; 2]));
    assert_eq!(q_range(2), [-0.1, 0.1]);
    assert_near(
        &[held.range(2, 0).0, held.range(2, 0).1],
        &[0.2, 0.25],
        1e-12,
    );
}

#[test]
fn one_forecast_error_holds_alone_but_is_not_enough_to_enrol() {
    let stated = sample().setting("forecast_error.load = 0.1");
    let error = stated.day().forecast_error;
    assert_eq!(
        (
            [error.load, error.solar],
            stated.area().settings.forecast_error
        ),
        ([0.1, 0.0], None)
    );
}

fn saved_by(version: &str) -> Net {
    town().entry("format_version", json!(version))
}

#[test]
fn a_second_tap_with_no_type_counts_only_in_version_2() {
    let second = |net: Net| {
        let cells = [
            ("tap2_side", json!("lv")),
            ("tap2_neutral", json!(0)),
            ("tap2_pos", json!(2)),
            ("tap2_step_percent", json!(2.5)),
        ];
        cells
            .into_iter()
            .fold(net, |net, (name, value)| net.set("trafo", name, value))
    };
    for (version, counts) in [("3.0.0", false), ("2.14.0", true)] {
        let [with, without] =
            [second(saved_by(version)), saved_by(version)].map(|it| it.area().day().network);
        assert_eq!(with != without, counts, "{version}");
    }
}

#[test]
fn version_2_has_its_own_star_point_taps_and_may_leave_shifts_out() {
    let star = crate::taps::three_windings()
        .set("trafo3w", "tap_at_star_point", true)
        .set("trafo3w", "tap_pos", 6);
    for (version, degrees, ratio) in [
        ("3.0.0", json!(0), 1.09),
        ("2.12.0", json!(0), 1.0 / 0.91),
        ("2.12.0", json!(null), 1.0 / 1.09),
    ] {
        let net = star.clone().entry("format_version", json!(version));
        let network = net
            .set("trafo3w", "tap_step_degree", degrees)
            .area()
            .day()
            .network;
        assert_near(&[network.branches[0].tap.re], &[ratio], 1e-12);
    }
    let ring = |version| {
        saved_by(version).with(
            "trafo",
            json!({"hv_bus": 0, "lv_bus": 3, "shift_degree": 148}),
        )
    };
    ring("2.12.0")
        .area()
        .is_refused(&["shift_degree", "calculate_voltage_angles"]);
    ring("2.12.0")
        .entry("user_pf_options", json!({"calculate_voltage_angles": true}))
        .area()
        .day();
    ring("2.14.0").area().day();
}

#[test]
fn what_changes_no_power_flow_is_not_refused() {
    let own = |text: Value| json!({"_class": "DataFrame", "_object": text.to_string()});
    let net = town()
        .entry("inspections", own(json!({"year": {"('line', 0)": 2024}})))
        .set("load", "const_z_p_percent", 30)
        .entry("user_pf_options", json!({"voltage_depend_loads": false}));
    assert_eq!(net.area().day().digest(), town().area().day().digest());
    let pumps = own(json!({"bus": {"('a', 0)": 1}, "in_service": {"('a', 0)": true}}));
    town().entry("pumps", pumps).area().is_refused(&["pumps"]);
}

#[test]
fn a_chp_plant_that_stands_still_gives_none_of_its_planned_reactive_power() {
    let header = "id,bus,kind,p_mw,q_mvar,q_plan_mvar,p_min_mw,profile";
    let stops = devices(&format!("{header}\na,2,chp,5,2,1.5,1,sun"));
    let day = stops.with("0.9,0.6,", "0.9,0,").day();
    let plans = Vec::from_iter((0..day.periods).map(|it| day.period(it).plan[0]));
    let is_off = |it: &flexgate_grid::Complex| it.re == 0.0;
    assert!(plans.iter().any(is_off) && !plans.iter().all(is_off));
    for plan in &plans {
        assert_near(&[plan.im], &[if is_off(plan) { 0.0 } else { 0.15 }], 1e-12);
    }
}
