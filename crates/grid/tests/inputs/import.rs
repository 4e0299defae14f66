//! Time series that are saved inside a pandapower file.

use flexgate_grid::{Complex, Day, Import, Kind, Result};
use serde_json::{Value, json};

use crate::net::{Net, town};
use crate::sample::{assert_near, whole_day};

pub fn plain() -> Import {
    Import {
        id: "town \"1\"".to_owned(),
        operator: "op".to_owned(),
        start: None,
        periods: 96,
        step_minutes: 15,
        band: None,
        flexible_power_factor: None,
    }
}

pub fn imported(import: &Import, net: &Net) -> Result<Day> {
    whole_day(&import.area("town.json", net.0.to_string().as_bytes())?.0)
}

pub fn frame(columns: Value, index: Value, data: Value) -> Value {
    let split = json!({"columns": columns, "index": index, "data": data});
    json!({"_class": "DataFrame", "_object": split.to_string()})
}

/// On the night when German clocks go forward.
pub fn simbench() -> Net {
    let times = ["01:30", "01:45", "03:00"].map(|it| format!("27.03.2016 {it}"));
    let series = |names: [&str; 2], values: [[f64; 2]; 3]| {
        let rows = times
            .iter()
            .zip(values)
            .map(|(time, [a, b])| json!([time, a, b]));
        frame(
            json!(["time", names[0], names[1]]),
            json!([0, 1, 2]),
            rows.collect(),
        )
    };
    let profiles = json!({
        "load": series(["H0_qload", "H0_pload"], [[0.1, 0.5], [-0.2, 0.6], [0.3, 0.7]]),
        "renewables": series(["PV1", "BM1"], [[-1e-6, 0.9], [0.25, 0.8], [0.5, 0.7]]),
        "storage": series(["S1", "S2"], [[-0.5, 0.0], [0.2, 0.0], [0.1, 0.0]]),
    });
    let store = json!({"p_mw": -0.4, "sn_mva": 0.4, "min_p_mw": -0.4, "max_p_mw": 0, "max_e_mwh": 1,
        "soc_percent": 0, "efficiency_percent": 0.95, "profile": "S1"});
    (town()
        .set("load", "profile", "H0")
        .set("trafo", "autoTapSetp", 1.03))
    .with(
        "sgen",
        json!({"p_mw": 2, "sn_mva": 2, "type": "lv_RES", "profile": "PV1"}),
    )
    .with(
        "sgen",
        json!({"q_mvar": 0.2, "type": "Biomass_MV", "profile": "BM1"}),
    )
    .with("storage", store)
    .entry("profiles", profiles)
}

pub fn controlled(net: Net, target: [&str; 2], index: Value, frame: &Value) -> Net {
    scaled(net, target, index, frame, json!(2))
}

fn scaled(
    net: Net,
    [element, variable]: [&str; 2],
    index: Value,
    frame: &Value,
    factor: Value,
) -> Net {
    let source = json!({"_class": "DFData", "_object": json!({"df": frame}).to_string()});
    let attributes = json!({"element": element, "variable": variable, "element_index": index,
        "profile_name": {"_class": "Index", "_object": [7]}, "scale_factor": factor, "data_source": source});
    let object = json!({"_class": "ConstControl", "_object": attributes.to_string()});
    net.with("controller", json!({"object": object}))
}

/// What all devices give on plan, in MW and Mvar.
fn given(day: &Day, period: usize) -> [f64; 2] {
    let period = day.period(period);
    let sum: Complex = period.fixed.iter().chain(&period.plan).sum();
    [sum.re, sum.im]
}

#[test]
fn an_area_whose_network_holds_a_series_is_sent_to_import() {
    simbench()
        .area()
        .is_refused(&["load 0", "flexgate import", "likewise 5 more"]);
    let steps = frame(json!([7]), json!([0]), json!([[1]]));
    let net = controlled(town(), ["load", "p_mw"], json!(0), &steps);
    net.area().is_refused(&["controller 0", "flexgate import"]);
    net.set("controller", "in_service", false).area().day();
}

#[test]
fn a_simbench_grid_follows_its_profiles_whether_or_not_it_is_made_flexible() {
    let flexible = Import {
        flexible_power_factor: Some(0.8),
        ..plain()
    };
    for (import, count) in [(plain(), 0), (flexible.clone(), 2)] {
        let day = imported(&import, &simbench()).unwrap();
        assert_eq!(
            (day.periods, day.devices.len(), day.band),
            (3, count, [1.02, 1.04])
        );
        assert_eq!(
            (&*day.area, &*day.start.to_string()),
            ("town \"1\"", "2016-03-27T00:30:00Z")
        );
        assert_near(&given(&day, 0), &[-3.5 + 0.9 - 0.2, -0.45 + 0.2], 1e-5);
        assert_near(&given(&day, 1), &[-4.2 + 0.5 + 0.8 + 0.08, 0.9 + 0.2], 1e-9);
    }
    let later = Import {
        start: "2016-03-27T03:00:00+02:00".parse().ok(),
        ..flexible
    };
    let day = imported(&later, &simbench()).unwrap();
    let (period, solar) = (day.period(0), &day.devices[0]);
    assert_eq!(
        (day.periods, solar.kind, day.stores[0].efficiency),
        (1, Kind::Solar, 0.95)
    );
    assert_near(
        &[period.p_max[0], solar.q_max, solar.s_max, period.p_min[1]],
        &[1.0, 1.5, 2.0, -0.4],
        1e-9,
    );
}

#[test]
fn a_plant_that_names_no_fuel_is_solar_and_keeps_its_least_power() {
    let hours = json!([1_798_758_000_000_i64, 1_798_761_600_000_i64]);
    let hourly = frame(json!([7]), hours, json!([[1.5], [0.75]]));
    let plant = json!({"controllable": true, "min_p_mw": 0.5, "scaling": 0.5});
    let net = town().with("sgen", plant);
    let net = controlled(net, ["sgen", "p_mw"], json!([0]), &hourly);
    let day = imported(&plain(), &net).unwrap();
    assert_eq!(day.devices[0].kind, Kind::Solar);
    let range = |period| [day.period(period).p_min[0], day.period(period).p_max[0]];
    assert_near(&range(0), &[0.5, 1.5], 1e-7);
    assert_near(&range(4), &[0.5, 0.75], 1e-7);
}

#[test]
fn controllers_series_of_any_step_become_periods() {
    let hours = json!([1_798_758_000_000_i64, 1_798_761_600_000_i64]);
    let hourly = frame(json!([7]), hours, json!([[1.5], [0.5]]));
    let chp = json!({"type": "CHP", "controllable": true, "min_p_mw": 0.5, "scaling": 0.5, "q_mvar": 0.4,
        "min_q_mvar": -0.3, "max_q_mvar": 0.3});
    let net = controlled(
        town().with("sgen", chp),
        ["sgen", "p_mw"],
        json!([0]),
        &hourly,
    );
    let net = controlled(net, ["load", "scaling"], json!([0, 1]), &hourly);
    let day = imported(&plain(), &net).unwrap();
    assert_eq!((day.periods, day.devices[0].kind), (8, Kind::Chp));
    assert_near(&given(&day, 3), &[-19.0 + 1.5, -12.5 + 0.2], 1e-7);
    assert_near(&given(&day, 4), &[-7.0 + 0.5, -4.5 + 0.2], 1e-7);
    assert_near(
        &[
            day.period(0).p_min[0],
            day.period(0).p_max[0],
            day.devices[0].q_max,
        ],
        &[0.5, 1.5, 0.3],
        1e-7,
    );

    let steps = frame(json!([7]), json!([0, 1, 2, 3]), json!([[1], [2], [6], [9]]));
    let net = controlled(town(), ["load", "q_mvar"], json!(2), &steps);
    assert!(
        imported(&plain(), &net)
            .unwrap_err()
            .to_string()
            .contains("--start")
    );
    let dated = Import {
        start: Some(day.start),
        step_minutes: 5,
        ..plain()
    };
    let day = imported(&dated, &net).unwrap();
    assert_near(
        &[given(&day, 0)[0], given(&day, 0)[1], day.periods as f64],
        &[-7.0, -10.0, 1.0],
        1e-9,
    );
}

#[test]
fn a_series_that_cannot_be_followed_is_refused_by_name() {
    let steps = |cell: Value| frame(json!([7]), json!([0]), json!([[cell]]));
    let import = Import {
        start: "2016-03-27T00:30:00Z".parse().ok(),
        ..plain()
    };
    for (net, words) in [
        (
            controlled(town(), ["ext_grid", "vm_pu"], json!(0), &steps(1.into())),
            "ext_grid.vm_pu",
        ),
        (
            controlled(town(), ["load", "p_mw"], json!(0), &steps(Value::Null)),
            "needs a number",
        ),
        (
            controlled(simbench(), ["load", "scaling"], json!(0), &steps(1.into())),
            "two time series",
        ),
        (simbench().set("load", "profile", "G9"), "load 0: profile"),
    ] {
        let refusal = imported(&import, &net).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
}

fn at_ten() -> Import {
    Import {
        start: "2027-06-01T10:00:00Z".parse().ok(),
        ..plain()
    }
}

/// What the three loads draw in the first period, when one controller drives them all.
fn drawn(frame: &Value, factor: Value) -> Result<f64> {
    let net = scaled(town(), ["load", "p_mw"], json!([0, 1, 2]), frame, factor);
    Ok(-given(&imported(&at_ten(), &net)?, 0)[0])
}

fn series(index: Value, data: Value) -> Value {
    json!({"_class": "Series", "_object": json!({"index": index, "data": data}).to_string()})
}

#[test]
fn each_element_has_its_own_scale_factor() {
    let one = frame(json!([7]), json!([0]), json!([[1]]));
    let array =
        json!({"_class": "array", "_object": [{"_class": "float64", "_object": 2.0}, 3, 4]});
    for factor in [
        json!([2, 3, 4]),
        array,
        series(json!([0, 1, 2]), json!([2, 3, 4])),
    ] {
        assert_eq!(drawn(&one, factor), Ok(9.0));
    }
    for factor in [
        json!([2, 3]),
        json!("2"),
        json!(null),
        series(json!([2, 1, 0]), json!([2, 3, 4])),
    ] {
        assert!(
            drawn(&one, factor)
                .unwrap_err()
                .to_string()
                .contains("scale_factor")
        );
    }
}

#[test]
fn rows_are_taken_by_their_labels() {
    let labelled = |index: Value| frame(json!([7]), index, json!([[5], [1], [3]]));
    for index in [
        json!([
            "2027-06-01 09:00:00",
            "2027-06-01 10:00:00",
            "2027-06-01 11:00:00"
        ]),
        json!(["01.06.2027 11:00", "01.06.2027 10:00", "01.06.2027 09:00"]),
        json!([2, 0, 1]),
    ] {
        assert_eq!(drawn(&labelled(index), json!(1)), Ok(3.0));
    }
    for index in [
        json!(["9h", "10h", "11h"]),
        json!([0, 1, 3]),
        json!([0, 0, 1]),
        json!([0, 3600, 7200]),
    ] {
        assert!(
            drawn(&labelled(index), json!(1))
                .unwrap_err()
                .to_string()
                .contains("label")
        );
    }
    let net = controlled(
        town(),
        ["load", "p_mw"],
        json!(0),
        &labelled(json!([0, 1, 2])),
    );
    let net = controlled(net, ["load", "p_mw"], json!(1), &labelled(json!([1, 2, 3])));
    assert!(
        imported(&at_ten(), &net)
            .unwrap_err()
            .to_string()
            .contains("steps")
    );
}

#[test]
fn labels_may_count_the_time_that_has_passed_in_any_usual_unit() {
    let labelled = |index: Value| frame(json!([7]), index, json!([[5], [1], [3]]));
    for (index, first) in [
        (json!([0, 900_000, 1_800_000]), 5.0),
        (json!([1800, 900, 0]), 3.0),
        (json!([0.25, 0.0, 0.5]), 1.0),
        (json!(["10", "9", "11"]), 1.0),
        (json!(["23:45", "00:00", "00:15"]), 5.0),
        (json!(["9:45", "10:00", "10:15"]), 5.0),
        (json!(["00:00:00.000", "00:15:00.000", "00:30:00.000"]), 5.0),
        (json!(["P0DT23H45M0S", "P1DT0H0M0S", "P1DT0H15M0S"]), 5.0),
        (json!([1_811_700_000, 1_812_600_000, 1_813_500_000]), 5.0),
        (
            json!(["0 days 23:45:00", "1 days 00:00:00", "1 days 00:15:00"]),
            5.0,
        ),
    ] {
        assert_eq!(drawn(&labelled(index), json!(1)), Ok(3.0 * first));
    }
    for index in [
        json!(["00:00", "01:00", "02:00"]),
        json!(["00:30", "00:15", "00:00"]),
        json!([0, 900, 1801]),
        // Seconds since 1970, whose gap is that of minutes or of steps.
        json!([1_811_844_000, 1_811_844_015, 1_811_844_030]),
        json!([1_811_844_000, 1_811_844_001, 1_811_844_002]),
        json!(["PT0M", "PT15M", "PT45M"]),
        json!([0.0, 0.33, 0.67]),
    ] {
        let refusal = drawn(&labelled(index), json!(1)).unwrap_err().to_string();
        assert!(refusal.contains("--step-minutes"), "{refusal}");
    }
}

#[test]
fn a_count_since_1970_is_a_time_in_any_unit() {
    let ten = at_ten().start.unwrap().as_second();
    for unit in [1, 1_000, 1_000_000, 1_000_000_000] {
        let index = json!([900, -900, 0].map(|it| (ten + it) * unit));
        let steps = frame(json!([7]), index, json!([[5], [1], [3]]));
        assert_eq!(drawn(&steps, json!(1)), Ok(9.0), "{unit}");
    }
    let long_before = json!([1_811_808_000, 1_811_808_900, 1_811_809_800]);
    let steps = frame(json!([7]), long_before, json!([[5], [1], [3]]));
    let refusal = drawn(&steps, json!(1)).unwrap_err().to_string();
    assert!(refusal.contains("has no period at"), "{refusal}");
}

#[test]
fn hours_may_be_rounded() {
    let options = Import {
        step_minutes: 5,
        ..at_ten()
    };
    let labelled = |index: Value| frame(json!([7]), index, json!([[5], [1], [3]]));
    let drawn = |hours: Value| {
        let net = controlled(town(), ["load", "p_mw"], json!(0), &labelled(hours));
        let net = controlled(net, ["load", "p_mw"], json!(1), &labelled(json!([1, 2, 3])));
        imported(&options, &net).map(|it| given(&it, 0)).ok()
    };
    let by_steps = drawn(json!([1, 2, 3]));
    assert!(by_steps.is_some());
    assert_eq!(drawn(json!([0.0833, 0.1667, 0.25])), by_steps);
    assert_eq!(drawn(json!([0.08, 0.17, 0.25])), by_steps);
    assert_eq!(drawn(json!([0.08, 0.17, 0.33])), None);
}

#[test]
fn a_controller_replaces_a_profile_and_a_series_of_scaling_multiplies_one_of_power() {
    let steps = frame(json!([7]), json!([0]), json!([[1.5]]));
    let net = controlled(simbench(), ["load", "p_mw"], json!(0), &steps);
    assert_near(
        &given(&imported(&plain(), &net).unwrap(), 0)[..1],
        &[-3.0 - 1.5 + 0.9 - 0.2],
        1e-5,
    );
    let net = controlled(town(), ["load", "p_mw"], json!(2), &steps);
    let net = controlled(net, ["load", "scaling"], json!(2), &steps);
    assert_near(
        &given(&imported(&at_ten(), &net).unwrap(), 0),
        &[-15.0, -5.5],
        1e-9,
    );
}

#[test]
fn a_controllers_elements_may_be_a_series() {
    let steps = frame(json!([7]), json!([0]), json!([[1.5]]));
    let net = controlled(
        town(),
        ["load", "p_mw"],
        series(json!([0, 1]), json!([0, 2])),
        &steps,
    );
    let ranged = controlled(town(), ["load", "p_mw"], json!("range(0, 3, 2)"), &steps);
    for net in [net, ranged] {
        assert_near(
            &given(&imported(&at_ten(), &net).unwrap(), 0)[..1],
            &[-8.0],
            1e-9,
        );
    }
}

/// A marked wind plant, whose P follows these figures times `factor`.
fn wind(figures: [f64; 2], factor: f64) -> Net {
    let plant = json!({"type": "WP", "controllable": true, "min_p_mw": 0.1, "max_p_mw": 3});
    let steps = frame(json!([7]), json!([0, 1]), json!(figures.map(|it| [it])));
    scaled(
        town().with("sgen", plant),
        ["sgen", "p_mw"],
        json!(0),
        &steps,
        json!(factor),
    )
}

#[test]
fn a_wind_plant_with_a_least_output_is_still_wind() {
    let day = imported(&at_ten(), &wind([0.05, 2.0], 1.0)).unwrap();
    assert_eq!(
        (day.devices[0].kind, day.range(0, 0), day.range(1, 0)),
        (Kind::Wind, (0.05, 0.05), (0.1, 2.0))
    );
}

#[test]
fn a_plants_series_may_dip_below_zero_or_be_metered_negative() {
    for net in [wind([-0.03, 0.4], 1.0), wind([0.0, -0.4], -1.0)] {
        let day = imported(&at_ten(), &net).unwrap();
        assert_near(
            &[day.available(0, 0), day.available(1, 0)],
            &[0.0, 0.4],
            1e-9,
        );
    }
}

#[test]
fn a_series_that_a_saved_option_would_clip_is_refused() {
    let enforced = |net: Net| {
        imported(
            &at_ten(),
            &net.entry("user_pf_options", json!({"enforce_p_lims": true})),
        )
    };
    enforced(wind([0.5, 3.0], 1.0)).unwrap();
    assert!(
        enforced(wind([0.5, 3.5], 1.0))
            .unwrap_err()
            .to_string()
            .contains("enforce_p_lims")
    );
}

#[test]
fn an_offered_plant_with_a_capability_curve_is_refused() {
    let net = town().with(
        "sgen",
        json!({"type": "PV", "reactive_capability_curve": true}),
    );
    imported(&at_ten(), &net).unwrap();
    let flexible = Import {
        flexible_power_factor: Some(0.95),
        ..at_ten()
    };
    assert!(
        imported(&flexible, &net)
            .unwrap_err()
            .to_string()
            .contains("curve")
    );
}

#[test]
fn a_column_of_ranges_clocks_or_names_leaves_the_rows_in_steps() {
    let periods = |[first, second]: [&str; 2]| {
        let rows = json!([[first, 1], [second, 2]]);
        let series = frame(json!(["time", 7]), json!([0, 1]), rows);
        let import = Import {
            start: Some("2027-06-01T00:00Z".parse().unwrap()),
            ..plain()
        };
        let net = controlled(town(), ["load", "p_mw"], json!(0), &series);
        imported(&import, &net).map(|it| it.periods).ok()
    };
    for cells in [
        ["00:00-00:15", "00:15-00:30"],
        ["00:00:00 - 00:15:00", "00:15:00 - 00:30:00"],
        ["23:45–24:00", "0:00–0:15"],
        ["12:45 AM", "1:00 AM"],
        ["t0001", "t0002"],
        ["Step 9", "Step 10"],
        ["PT0M", "PT15M"],
        ["2027-06-01 00:00-00:15", "2027-06-01 00:15-00:30"],
    ] {
        assert_eq!(periods(cells), Some(2), "{cells:?}");
    }
    for cells in [
        ["00:00-01:00", "01:00-02:00"],
        ["PT0H", "PT1H"],
        ["1 PM", "2 PM"],
        ["12 Uhr", "13 Uhr"],
        ["h1", "h2"],
        ["T12", "T13"],
        ["t0000", "t0100"],
        ["2027-06-01 00:00-00:15", "2027-06-01 00:15-00:45"],
        ["2027-05-31 00:00-12:00", "2027-06-01 00:00-12:00"],
    ] {
        assert_eq!(periods(cells), None, "{cells:?}");
    }
}

#[test]
fn a_column_of_times_is_utc_however_it_is_written_or_else_is_refused() {
    let start = |name: &str, [first, second]: [Value; 2], index: &Value| {
        let series = frame(
            json!([name, 7]),
            index.clone(),
            json!([[first, 1], [second, 2]]),
        );
        let day = imported(
            &plain(),
            &controlled(town(), ["load", "p_mw"], json!(0), &series),
        );
        day.map(|it| (it.start.to_string(), it.periods))
            .map_err(|it| it.to_string())
    };
    let (counted, noon) = (json!([0, 1]), Ok(("2027-06-01T12:00:00Z".into(), 8)));
    let hours = |form: &str, first: u8| {
        [first, first + 1].map(|it| json!(form.replace("HH", &it.to_string())))
    };
    for (name, cells) in [
        ("time", hours("01.06.2027 HH:00", 12)),
        ("time", hours("01.06.2027 HH:00:00", 12)),
        ("Time", hours("2027-06-01 HH:00", 12)),
        ("time", hours("01.06.2027 HH:00 - 01.06.2027 HH:59", 12)),
        ("time", hours("2027-06-01 HH:00 - HH:59", 12)),
        ("time", hours("2027-06-01THH:00Z/2027-06-01THH:59Z", 12)),
        ("time", hours("2027-06-01 HH:00-02:00", 10)),
        ("time", hours("2027-06-01 HH:00:00-02:00", 10)),
        ("time", hours("2027-06-01 HH:00-HH:59", 12)),
        ("time", hours("01.06.2027 HH:00-HH:59", 12)),
        ("timestamp", [json!(1_811_851_200), json!(1_811_854_800)]),
    ] {
        assert_eq!(start(name, cells, &counted), noon);
    }
    let local = hours("2027-06-01 HH:00", 14);
    assert_eq!(
        start(
            "time",
            local.clone(),
            &json!(hours("2027-06-01THH:00Z", 12))
        ),
        noon
    );
    assert!(
        start("time", local, &json!(hours("2027-06-01 HH:00", 12)))
            .unwrap_err()
            .contains("disagree")
    );
    assert!(
        start("time", hours("6/1/27 HH:00", 12), &counted)
            .unwrap_err()
            .contains("6/1/27")
    );
}
