//! Reactive power that follows active power, in a pandapower file and in `devices.csv`.

use flexgate_grid::{Complex, Day, Edition, Import};
use serde_json::{Value, json};

use crate::controls::object;
use crate::import::{imported, plain};
use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_same_exchange};

/// Has the first row of a table follow a curve from 0 at 1 MW to −1 at 3, but for the `changes`.
fn following(net: Net, table: &str, changes: Value) -> Net {
    let mut saved = json!({"input_element": format!("res_{table}"), "input_variable": "p_mw", "input_element_index": 0,
        "output_element": table, "output_variable": "q_mvar", "output_element_index": [0], "characteristic_index": 0});
    (saved.as_object_mut().unwrap()).extend(changes.as_object().unwrap().clone());
    let points = json!({"x_vals": [1, 3], "y_vals": [0, -1]});
    net.add("characteristic", object("Characteristic", points))
        .with("controller", object("CharacteristicControl", saved))
}

fn plant(cells: Value) -> Net {
    town().with("sgen", cells)
}

fn listing(row: &str) -> Sample {
    Sample {
        devices: format!("id,bus,kind,p_mw,s_mva,e_mwh,soc,q_of_p\n{row}\n"),
        ..town().area()
    }
}

fn planned(day: &Day) -> Complex {
    let period = day.period(0);
    period.fixed.iter().chain(&period.plan).sum()
}

#[test]
fn a_saved_curve_replaces_the_saved_reactive_power_before_and_after_import() {
    let import = Import {
        start: Some(town().area().day().start),
        ..plain()
    };
    for (table, input, is_flexible, q_mvar) in [
        ("sgen", "res_sgen", false, -0.5),
        ("sgen", "res_sgen", true, -0.5),
        ("sgen", "sgen", false, -1.0),
        ("storage", "res_storage", false, -0.5),
    ] {
        let cells = |q_mvar| json!({"p_mw": 4, "q_mvar": q_mvar, "scaling": 0.5, "controllable": is_flexible});
        let (saved, meant) = (
            town().with(table, cells(0.7)),
            town().with(table, cells(q_mvar)),
        );
        let net = following(saved.clone(), table, json!({"input_element": input}));
        assert_same_exchange(&net.area(), &meant.area(), 1e-12);
        let miss = planned(&imported(&import, &net).unwrap()) - planned(&meant.area().day());
        assert!(miss.norm() < 1e-9, "{table}");
        let locked = net.area().setting("locked = [\"CharacteristicControl:0\"]");
        assert_same_exchange(&locked, &saved.area(), 0.0);
        let off = net.set("controller", "in_service", false);
        assert_same_exchange(&off.area(), &saved.area(), 0.0);
        imported(&import, &off).unwrap();
    }
}

#[test]
fn any_other_characteristic_is_still_refused() {
    let two = plant(json!({})).with("sgen", json!({}));
    let usual = following(two.clone(), "sgen", json!({}));
    let with_points = |class, x_vals: Value| {
        let cell = object(class, json!({"x_vals": x_vals, "y_vals": [0, -1]}))["object"].clone();
        usual.clone().set("characteristic", "object", cell)
    };
    let store = json!({"controllable": true, "max_e_mwh": 2, "soc_percent": 50});
    let changes = [
        json!({"input_element": "res_bus", "input_variable": "vm_pu"}),
        json!({"output_variable": "p_mw"}),
        json!({"input_element_index": 1}),
        json!({"characteristic_index": 1}),
        // An earlier `import` moved its plant to `devices.csv`.
        json!({"input_element_index": 7, "output_element_index": 7}),
    ];
    let others = [
        with_points("SplineCharacteristic", json!([1, 3])),
        with_points("Characteristic", json!([3, 1])),
        with_points("Characteristic", json!([1, 1.01])).set("sgen", "controllable", true),
        following(town().with("storage", store), "storage", json!({})),
    ];
    for net in changes
        .map(|it| following(two.clone(), "sgen", it))
        .iter()
        .chain(&others)
    {
        net.area()
            .is_refused(&["controller 0", "locked = [\"CharacteristicControl:0\"]"]);
    }
}

#[test]
fn a_row_states_its_curve_in_its_own_signs() {
    let others = planned(&town().area().day());
    for (row, [p, q]) in [
        ("a,3,solar,2,,,,1:0 3:-1", [2.0, -0.5]),
        ("a,3,solar,2,,,,\"1:0; 2,5:-0,75\"", [2.0, -0.5]),
        ("a,3,load,-2,,,,-3:1 -1:0", [2.0, -0.5]),
        ("a,3,load,-2,,,,0.8 absorbing", [2.0, -1.5]),
        ("a,3,load,2,,,,0.8 Absorbing", [-2.0, -1.5]),
        ("a,3,wind,2,,,,0.8 giving", [2.0, 1.5]),
        ("a,3,wind,2,2,,,0.8 giving", [1.6, 1.2]),
    ] {
        let own = planned(&listing(row).day()) - others;
        assert!((own - Complex::new(p, q)).norm() < 1e-12, "{row}: {own}");
    }
    for cell in [
        "0.95",
        "95 absorbing",
        "1:30",
        "1:0 1:2",
        "1:0 2:nan",
        "0:0 1",
    ] {
        listing(&format!("a,3,solar,2,,,,{cell}")).is_refused(&["q_of_p"]);
    }
    listing("a,3,battery,2,,4,0.5,0.9 giving").is_refused(&["battery", "isn't modelled"]);
}

#[test]
fn a_proof_that_passed_over_a_curve_is_outdated() {
    let saved = following(plant(json!({"p_mw": 2})), "sgen", json!({})).area();
    for sample in [
        saved,
        listing("a,3,load,-2,,,,0.8 giving"),
        listing("a,3,solar,2,,,,0.8 giving"),
    ] {
        let earlier = sample
            .files()
            .day_as(Edition::Third, &all_periods(&sample.area()));
        assert!(!sample.day().asks_no_more_than(&earlier.unwrap()));
    }
}
