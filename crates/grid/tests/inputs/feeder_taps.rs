//! Which taps `regulated_substation = false` holds still.

use flexgate_grid::{Area, Basis, Day, Edition, Error, Validity};
use serde_json::json;

use crate::net::{Net, town};
use crate::sample::{Sample, all_periods};

/// Lines lead from the grid to buses 1 and 2. Buses 3 and 4 are on the low side. The first transformer has `autoTap`.
fn behind_lines([high, low]: [f64; 2], transformers: &[[usize; 2]], loads: &[usize]) -> Net {
    let empty = json!({"columns": [], "index": [], "data": []});
    let mut net = town();
    for table in ["bus", "trafo", "load", "line"] {
        net = net.edit(table, |it| *it = empty.clone());
    }
    for kilovolts in [high, high, high, low, low] {
        net = net.with("bus", json!({"vn_kv": kilovolts}));
    }
    for bus in [1, 2] {
        net = net.with("line", json!({"from_bus": 0, "to_bus": bus}));
    }
    for (at, [from, to]) in transformers.iter().enumerate() {
        let cells = json!({"hv_bus": from, "lv_bus": to, "vn_hv_kv": high, "vn_lv_kv": low, "sn_mva": 1, "pfe_kw": 1,
            "autoTap": at == 0, "autoTapSide": "LV", "autoTapMin": 0.99, "autoTapMax": 1.03});
        net = net.with("trafo", cells);
    }
    for bus in transformers.iter().map(|it| &it[1]).chain(loads) {
        net = net.with("load", json!({"bus": bus, "p_mw": 0.2}));
    }
    net
}

fn fixed(net: &Net) -> Sample {
    net.area()
        .setting("interface_voltage_pu = [1, 1.02]\nregulated_substation = false\n")
}

fn feeder() -> Net {
    behind_lines([20.0, 0.4], &[[1, 3], [2, 4]], &[])
}

#[test]
fn a_feeders_own_taps_move() {
    for net in [
        feeder(),
        behind_lines([20.0, 0.4], &[[1, 3]], &[2]),
        behind_lines([20.0, 0.4], &[[0, 3]], &[2]),
        behind_lines([20.0, 20.0], &[[1, 3]], &[2]),
    ] {
        assert_eq!(fixed(&net).day().network.regulators.len(), 1);
    }
}

#[test]
fn a_substation_behind_a_line_keeps_its_meaning() {
    for net in [
        behind_lines([110.0, 20.0], &[[1, 3]], &[]),
        behind_lines([110.0, 20.0], &[[1, 3], [2, 4]], &[1]),
        behind_lines([33.0, 11.0], &[[1, 3], [2, 4]], &[]),
        behind_lines([33.0, 11.0], &[[1, 3]], &[2]),
        behind_lines([20.0, 0.4], &[[1, 3]], &[0, 1]),
        behind_lines([20.0, 0.4], &[[1, 3], [1, 4]], &[]),
        behind_lines([20.0, 0.4], &[[1, 3], [2, 3]], &[]),
        behind_lines([20.0, 0.4], &[[0, 3], [0, 4]], &[0]),
    ] {
        let sample = fixed(&net);
        let then = (sample.files()).day_as(Edition::Fourth, &all_periods(&sample.area()));
        assert!(sample.day().network.regulators.is_empty());
        assert_eq!(sample.day().stored(), then.unwrap().stored());
    }
}

#[test]
fn switching_makes_no_feeder_of_a_substation() {
    let net = behind_lines([20.0, 0.4], &[[1, 3], [2, 4]], &[]).with(
        "line",
        json!({"from_bus": 3, "to_bus": 4, "length_km": 0.1}),
    );
    let area = fixed(&net).area();
    let mut conditions = all_periods(&area);
    conditions.branches = [(3, false)].into();
    let day = area.day(&conditions).unwrap();
    assert!(day.network.branches.iter().all(|it| it.name != "line 2"));
    assert!(day.network.regulators.is_empty());
}

#[test]
fn a_stored_proof_keeps_the_taps_still() {
    let sample = fixed(&feeder());
    let (files, periods) = (sample.files(), all_periods(&sample.area()));
    let then = files.day_as(Edition::Fourth, &periods).unwrap();
    let prove = |day: &Day| {
        day.network
            .regulators
            .is_empty()
            .then_some(())
            .ok_or(None::<Error>)
    };
    for basis in [
        Basis::Day(then.stored()),
        Edition::Third.into(),
        Edition::Second.into(),
    ] {
        let (_, validity) = files.prove_stored(basis, &periods, prove).unwrap();
        assert!(matches!(validity, Validity::Outdated(it) if it <= Edition::Fourth));
    }
}

#[test]
fn taps_with_no_band_are_refused_but_stay_in_force() {
    let sample = fixed(&feeder().column("trafo", "autoTapMin", None));
    let files = sample.files();
    sample.is_refused(&["trafo 0", "locked"]);
    let area = Area::parse_in_force(&files).unwrap();
    area.day(&all_periods(&area)).unwrap();
    assert!(area.misread.unwrap().to_string().contains("trafo 0"));
}
