//! Injections that follow their voltage, in a pandapower file and in `devices.csv`.

use flexgate_grid::{Complex, Day, Edition, Import};
use serde_json::{Value, json};

use crate::controls::object;
use crate::import::{imported, plain};
use crate::net::{Net, town};
use crate::sample::{Sample, all_periods};

/// What the area injects on plan with every bus at one voltage, beyond the bare town.
fn injected(day: &Day, voltage: f64) -> Complex {
    let whole = |day: &Day| -> Complex {
        let period = day.period(0);
        let responses = period.responses.iter().map(|it| it.at(voltage));
        responses.chain(day.injections(&period, &period.plan)).sum()
    };
    whole(day) - whole(&town().area().day())
}

pub fn plant(cells: Value, sets: &str, y_vals: [f64; 2]) -> Net {
    let saved = json!({"input_element": "res_bus", "input_variable": "vm_pu", "input_element_index": 3,
        "output_element": "sgen", "output_variable": sets, "output_element_index": 0, "characteristic_index": 0});
    let points = json!({"x_vals": [1, 1.08], "y_vals": y_vals});
    (town().with("sgen", cells).set("sgen", "bus", 3))
        .add("characteristic", object("Characteristic", points))
        .with("controller", object("CharacteristicControl", saved))
}

fn listing(row: &str) -> Sample {
    Sample {
        devices: format!(
            "id,bus,kind,p_mw,q_mvar,s_mva,q_of_u,p_of_u,const_i_p,const_z_q\n{row}\n"
        ),
        ..town().area()
    }
}

#[test]
fn a_saved_response_means_the_same_before_and_after_import() {
    let import = Import {
        start: Some(town().area().day().start),
        ..plain()
    };
    let sgen = |is_flexible| json!({"p_mw": 0.2, "q_mvar": 0.1, "scaling": 0.5, "controllable": is_flexible});
    let load = json!({"bus": 3, "p_mw": 1, "q_mvar": 0.5, "scaling": 1, "const_i_p_percent": 50, "const_z_q_percent": 100});
    for (net, [p, q]) in [
        (plant(sgen(false), "q_mvar", [0.0, -0.8]), [0.1, -0.1]),
        (plant(sgen(true), "q_mvar", [0.0, -0.8]), [0.1, -0.1]),
        // The saved P is only where the controller left it.
        (plant(sgen(false), "p_mw", [0.8, 0.0]), [0.3, 0.05]),
        (town().with("load", load), [-1.01, -0.5202]),
    ] {
        for day in [net.area().day(), imported(&import, &net).unwrap()] {
            let found = injected(&day.stored().day().unwrap(), 1.02);
            assert!(
                (found - Complex::new(p, q)).norm() < 1e-8,
                "{found} for {p}, {q}"
            );
        }
    }
    let lock = "locked = [\"CharacteristicControl:0\"]";
    (plant(sgen(false), "q_mvar", [0.0, 0.8]).area()).is_refused(&["check its signs", lock]);
    let elsewhere = plant(sgen(false), "q_mvar", [0.0, -0.8]).set("sgen", "bus", 2);
    elsewhere.area().is_refused(&[lock]);
}

#[test]
fn a_row_states_its_response_in_its_own_signs() {
    for (row, [p, q]) in [
        ("a,3,load,1,0.5,,,,0.5,1", [-1.01, -0.5202]),
        ("a,3,load,-1,9,,1:0 1.04:0.6,,,", [1.0, -0.3]),
        ("a,3,solar,1,9,1,1:0 1.04:-0.6,,,", [0.8, -0.3]),
        ("a,3,load,-1,0,,,1:-1 1.04:0,,", [0.5, 0.0]),
        ("a,3,load,-0.6,0,,,1:-1 1.04:0,,", [0.5, 0.0]),
        ("a,3,load,-0.4,0,,,1:-1 1.04:0,,", [0.4, 0.0]),
        ("a,3,solar,1,0,,,1.1:1 1.12:0,,", [1.0, 0.0]),
    ] {
        let (sample, day) = (listing(row), listing(row).day());
        let found = injected(&day, 1.02);
        assert!(
            (found - Complex::new(p, q)).norm() < 1e-12,
            "{row}: {found}"
        );
        let earlier = (sample.files()).day_as(Edition::Third, &all_periods(&sample.area()));
        assert!(
            !(day.responds() && day.asks_no_more_than(&earlier.unwrap())),
            "{row}"
        );
    }
    for (row, cause) in [
        ("a,3,load,1,0,,,,40,", "such as 0.4"),
        ("a,3,solar,1,0,,,,0.4,", "doesn't use it"),
        ("a,3,load,1,0,,1:0 1.04:0.6,,0.4,", "only one"),
        ("a,3,load,-1,0,,1:0 1.04:-0.6,,,", "check its signs"),
        ("a,3,solar,1,0,,230:0 253:-0.6,,,", "0 to 2 pu"),
        ("a,3,solar,1,0,0.5,1:0 1.04:-0.6,,,", "apparent power"),
        ("a,3,solar,1,0,,,1:1 1.04:0,,", "only for a fixed plant"),
        ("a,3,solar,1,0,,1:0 1.000001:-1,,,", "send back"),
    ] {
        listing(row).is_refused(&[cause]);
    }
}

#[test]
fn a_switched_shunt_may_stand_at_any_step() {
    let at = |step: u8| {
        town().with(
            "shunt",
            json!({"bus": 3, "p_mw": 0, "q_mvar": -0.3, "step": step, "max_step": 3}),
        )
    };
    let switching = |checks: bool| {
        let saved = json!({"shunt_index": 0, "check_step_bounds": checks, "step_max": 3});
        at(1)
            .with("controller", object("DiscreteShuntController", saved))
            .area()
    };
    let day = switching(true).day().stored().day().unwrap();
    let (figures, bus) = (day.period(0), day.network.switched[0].bus);
    for (edge, step) in day.flow.edges().iter().zip([0, 3]) {
        let fixed = at(step).area().day();
        let injections = day.injections(&figures, &figures.plan);
        let made = edge.solve(&injections, day.middle_voltage(), &mut edge.cold_start());
        assert!((made.unwrap() - fixed.plan_flow(0).unwrap().0).norm() < 1e-8);
        let (own, middle) = (&fixed.network.buses[bus], &day.network.buses[bus]);
        assert!(
            ((own.shunt - middle.shunt).norm() * own.v_max.powi(2) - figures.uncertainty[bus])
                .abs()
                < 1e-12
        );
    }
    let lock = "locked = [\"DiscreteShuntController:0\"]";
    switching(false).is_refused(&[lock]);
    assert_eq!(
        switching(true).setting(lock).day().digest(),
        at(1).area().day().digest()
    );
}
