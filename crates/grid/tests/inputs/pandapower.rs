//! pandapower networks, against pandapower's own answers in `tests/data/pandapower`.

use serde_json::{Value, json};

use crate::net::{Net, area, data, net};
use crate::sample::{assert_near, assert_same_exchange};

#[test]
fn every_network_matches_pandapower() {
    let expected: Value = serde_json::from_str(&data("expected.json")).unwrap();
    let answers = expected["answers"].as_object().unwrap();
    assert_eq!(answers.len(), 12);
    for (name, answer) in answers {
        let day = area(data(name)).day();
        let ([p, q], (_, voltages)) = (day.plan_exchange(0).unwrap(), day.plan_flow(0).unwrap());
        let real = day
            .network
            .buses
            .iter()
            .zip(&voltages)
            .filter(|(bus, _)| bus.name.starts_with("bus"));
        let lowest = real.map(|(_, voltage)| voltage.norm()).fold(2.0, f64::min);
        // pandapower gives no loading for an impedance.
        let loading = day
            .network
            .branches
            .iter()
            .filter(|branch| !branch.name.starts_with("impedance"))
            .map(|branch| branch.loading(&voltages))
            .fold(0.0, f64::max);
        let figures = [
            &answer["exchange"][0],
            &answer["exchange"][1],
            &answer["lowest_voltage"],
            &answer["highest_loading_percent"],
        ];
        assert_near(
            &[p, q, lowest, 100.0 * loading],
            &figures.map(|it| it.as_f64().unwrap()),
            1e-6,
        );
    }
}

#[test]
fn a_tap_with_no_type_counts_in_version_2_only() {
    let tapped = || {
        net()
            .set("trafo3w", "tap_pos", 7)
            .set("trafo3w", "tap_side", "hv")
    };
    let typed = tapped().set("trafo3w", "tap_changer_type", "Ratio").area();
    assert_same_exchange(
        &tapped().column("trafo3w", "tap_changer_type", None).area(),
        &typed,
        1e-12,
    );

    let untyped = tapped()
        .set("trafo3w", "tap_changer_type", Value::Null)
        .area();
    assert_same_exchange(
        &untyped,
        &net().set("trafo3w", "tap_pos", Value::Null).area(),
        1e-12,
    );
    assert!(
        untyped
            .area()
            .warnings
            .iter()
            .any(|it| it.place == "trafo3w 0" && it.cause.contains("tap_changer_type"))
    );
    assert!(
        (untyped.day().plan_exchange(0).unwrap()[1] - typed.day().plan_exchange(0).unwrap()[1])
            .abs()
            > 0.01
    );
}

#[test]
fn loading_limits_scale_and_a_null_rating_is_none() {
    let limit = |net: Net| {
        net.area()
            .day()
            .network
            .branches
            .iter()
            .find(|it| it.name == "line 0")
            .unwrap()
            .limits[0]
    };
    assert_near(
        &[limit(net().set("line", "max_loading_percent", 60))],
        &[0.6 * limit(net())],
        1e-12,
    );
    assert_eq!(
        limit(net().set("line", "max_loading_percent", Value::Null)),
        limit(net())
    );
    assert_eq!(
        limit(net().set("line", "max_i_ka", Value::Null)),
        f64::INFINITY
    );
}

/// The plan, then the ranges of P and Q, of the flexible device with this id, in MW and Mvar given.
fn figures(net: Net, id: &str) -> Vec<f64> {
    let day = net.area().day();
    let (at, period) = (
        day.devices
            .iter()
            .position(|device| device.id == id)
            .unwrap(),
        day.period(0),
    );
    let (plan, device) = (period.plan[at], &day.devices[at]);
    [
        plan.re,
        plan.im,
        period.p_min[at],
        period.p_max[at],
        device.q_min,
        device.q_max,
    ]
    .map(|it| it * day.network.base_mva)
    .into()
}

#[test]
fn storage_draws_when_positive_and_so_do_its_bounds() {
    let bounds = [
        ("min_p_mw", -0.2),
        ("max_p_mw", 0.5),
        ("min_q_mvar", -0.05),
        ("max_q_mvar", 0.3),
    ];
    let bounded = bounds
        .into_iter()
        .fold(net(), |net, (name, value)| net.set("storage", name, value));
    assert_near(
        &figures(bounded, "storage:0"),
        &[-0.4, -0.1, -0.5, 0.2, -0.3, 0.05],
        1e-12,
    );
}

#[test]
fn null_bounds_have_their_own_meanings() {
    assert_near(
        &figures(net(), "sgen:0"),
        &[1.0, 0.2, 0.0, 1.0, 0.2, 0.2],
        1e-12,
    );
    assert_near(
        &figures(
            net().set("sgen", "max_p_mw", 5).set("sgen", "scaling", 0.5),
            "sgen:0",
        )[..4],
        &[0.5, 0.1, 0.0, 0.5],
        1e-12,
    );
    let room = 0.35_f64.sqrt();
    assert_near(
        &figures(net(), "storage:0"),
        &[-0.4, -0.1, -room, room, -0.1, -0.1],
        1e-12,
    );
    assert_near(
        &figures(net().set("storage", "sn_mva", Value::Null), "storage:0")[2..4],
        &[-0.4, 0.0],
        1e-12,
    );
    assert_eq!(
        net()
            .set("sgen", "controllable", Value::Null)
            .area()
            .day()
            .devices
            .len(),
        1
    );
}

#[test]
fn what_has_no_model_is_refused_by_name() {
    let cases: [(&str, &str, Value); 8] = [
        ("load", "const_z_p_percent", 4000.into()),
        ("load", "const_e_percent", 40.into()),
        ("load", "p_mw", Value::Null),
        ("trafo", "tap_dependency_table", true.into()),
        ("shunt", "step_dependency_table", true.into()),
        ("sgen", "reactive_capability_curve", true.into()),
        ("storage", "soc_percent", Value::Null),
        ("line", "to_bus", 99.into()),
    ];
    for (table, column, value) in cases {
        net()
            .set(table, column, value)
            .area()
            .is_refused(&[&format!("network.json, {table} 0"), column]);
    }
    let element =
        |on: bool| json!({"columns": ["bus", "in_service"], "index": [4], "data": [[3, on]]});
    for table in ["gen", "svc", "asymmetric_load", "added_next_year"] {
        net()
            .edit(table, |split| *split = element(true))
            .area()
            .is_refused(&[&format!("{table} 4")]);
        assert_same_exchange(
            &net().edit(table, |split| *split = element(false)).area(),
            &net().area(),
            0.0,
        );
    }
}

#[test]
fn a_second_grid_another_version_or_another_option_is_refused() {
    let doubled = net().edit("ext_grid", |split| {
        split["index"] = json!([0, 1]);
        split["data"] = json!([split["data"][0], split["data"][0]]);
    });
    doubled.area().is_refused(&["2 ext_grid rows"]);
    for (key, value, word) in [
        ("format_version", json!("1.6.0"), "version"),
        (
            "user_pf_options",
            json!({"trafo_model": "pi"}),
            "trafo_model",
        ),
    ] {
        let mut net = net();
        net.0["_object"][key] = value;
        net.area().is_refused(&[word]);
    }
}

#[test]
fn python_words_and_deep_nesting_are_harmless() {
    let with = |extra: &str| {
        area(data("0.json").replace("\"f_hz\"", &format!("\"std_types\":{extra},\"f_hz\"")))
    };
    assert_same_exchange(
        &with(r#"{"a\"NaN": NaN, "b": [-Infinity]}"#),
        &net().area(),
        0.0,
    );
    let nested = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    assert_same_exchange(&with(&nested), &net().area(), 0.0);
    let mut deep = net();
    deep.0["_object"]["load"]["_object"] = format!("{{\"data\":{nested}}}").into();
    deep.area().is_refused(&["table load", "recursion limit"]);
}

#[test]
fn the_devices_file_adds_to_the_networks_own() {
    let mut area = net().area();
    area.devices += "roof,4,solar,0.5\n";
    let ids: Vec<String> = area
        .day()
        .devices
        .iter()
        .map(|device| device.id.clone())
        .collect();
    assert_eq!(ids, ["sgen:0", "storage:0", "roof"]);
}
