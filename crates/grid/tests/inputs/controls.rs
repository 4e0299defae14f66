//! Equipment that acts by itself, and what a file says of limits and taps in a roundabout way.

use flexgate_grid::{Area, Doubt, Edition, Import};
use serde_json::{Value, json};

use crate::import::plain;
use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_near, assert_same_exchange, sample};

pub fn banded(net: &Net) -> Sample {
    net.area().setting("interface_voltage_pu = [1.02, 1.04]\n")
}

pub fn object(class: &str, saved: Value) -> Value {
    json!({"object": {"_class": class, "_object": saved.to_string()}})
}

fn holding(net: Net, transformers: &[u64], voltage: f64) -> Net {
    let saved = json!({"element": "trafo", "element_index": transformers, "side": "lv", "vm_set_pu": voltage});
    net.with("controller", object("ContinuousTapControl", saved))
}

fn coupled(net: Net) -> Net {
    net.add(
        "switch",
        json!({"bus": 1, "element": 2, "et": "b", "closed": true}),
    )
}

/// `trafo 2` feeds a load from the end of the town's line.
fn with_inner(mut cells: Value) -> Net {
    for (column, value) in [("hv_bus", 3), ("lv_bus", 4), ("vn_hv_kv", 20)] {
        cells[column] = value.into();
    }
    let net = town().with("bus", json!({})).with("trafo", cells);
    net.with("load", json!({"bus": 4}))
}

fn doubts(sample: Sample) -> Vec<Doubt> {
    let area = sample.area();
    let doubts = area.doubts(&all_periods(&area)).unwrap();
    doubts.into_iter().map(|it| it.0).collect()
}

/// A summary that 0.3.0 made of the same files must still find its day.
#[track_caller]
fn is_newly_refused(sample: &Sample, words: &[&str]) {
    sample.is_refused(words);
    let periods = all_periods(&town().area().area());
    sample.files().day_as(Edition::Third, &periods).unwrap();
}

#[test]
fn a_controller_with_no_model_is_refused_unless_it_is_off_or_locked() {
    for class in [
        "DiscreteShuntController",
        "VmSetTapControl",
        "DERController",
        "Homemade",
    ] {
        let net = town().with("controller", object(class, json!({})));
        let lock = format!("locked = [\"{class}:0\"]");
        for sample in [net.area(), banded(&net)] {
            is_newly_refused(&sample, &["controller 0", &lock]);
        }
        assert_same_exchange(&net.area().setting(&lock), &town().area(), 0.0);
        let off = net.set("controller", "in_service", false);
        assert_same_exchange(&off.area(), &town().area(), 0.0);
        let other = town().with("controller", object("Other", json!({})));
        (other.area().setting(&lock)).is_refused(&["has no controller", "Other:0"]);
    }
    let idle = town().with("controller", object("ConstControl", json!({})));
    assert_same_exchange(&idle.area(), &town().area(), 0.0);
    let saved = json!({"element": "trafo", "element_index": [0, 1], "vm_set_pu": 1.03});
    let derived = town().with("controller", object("Compounding", saved));
    is_newly_refused(&banded(&derived), &["Compounding:0"]);
}

#[test]
fn a_substation_is_not_taken_to_regulate_against_its_file() {
    let both = holding(town(), &[0, 1], 1.03);
    assert_same_exchange(&banded(&both), &banded(&town()), 0.0);
    let apart = holding(holding(town(), &[0], 1.025), &[1], 1.035);
    assert_same_exchange(&banded(&apart), &banded(&town()), 0.0);
    for (net, words) in [
        (holding(town(), &[0], 1.03), "trafo 1: it has no controller"),
        (
            both.clone().set("controller", "in_service", false),
            "out of service",
        ),
        (holding(town(), &[0, 1], 1.05), "interface_voltage_pu"),
        (
            town().set("trafo", "autoTapSetp", 1.0),
            "interface_voltage_pu",
        ),
        (town().set("trafo", "autoTapSide", "HV"), "another side"),
        (town().set("trafo", "tap_step_percent", 0), "can't change"),
        (coupled(apart), "run apart"),
    ] {
        for stated in ["", "regulated_substation = true"] {
            is_newly_refused(&banded(&net).setting(stated), &[words]);
        }
        let fixed = "regulated_substation = false\nlocked = [\"trafo:0\", \"trafo:1\"]";
        let fixed = banded(&net).setting(fixed);
        assert_eq!(fixed.area().supply(), fixed.day().band);
    }
    (banded(&both).setting("locked = [\"trafo:1\"]")).is_refused(&["trafo 1", "locked"]);
    banded(&holding(both, &[1], 1.035)).is_refused(&["trafo 1", "disagree"]);
}

#[test]
fn fixed_taps_need_their_controller_locked() {
    let fixed =
        || banded(&holding(town(), &[0, 1], 1.03)).setting("regulated_substation = false\n");
    let lock = "locked = [\"ContinuousTapControl:0\"]";
    is_newly_refused(&fixed(), &[lock]);
    fixed().setting(lock).day();
}

#[test]
fn a_controllers_tolerance_and_level_count() {
    let with = |net: Net, index: u64, tol: f64, level: u64| {
        let saved = json!({"element": "trafo", "element_index": index, "side": "lv", "vm_set_pu": 1.03, "tol": tol});
        let mut cells = object("ContinuousTapControl", saved);
        cells["level"] = level.into();
        net.with("controller", cells)
    };
    let pair = |tol, level| banded(&coupled(with(with(town(), 0, 1e-3, 0), 1, tol, level)));
    pair(1e-6, 0).day();
    is_newly_refused(&pair(1e-3, 1), &["run apart"]);
    is_newly_refused(&pair(0.008, 0), &["run apart"]);
    is_newly_refused(&pair(0.02, 0), &["interface_voltage_pu"]);
}

#[test]
fn taps_that_move_inside_the_area_are_refused_once_they_are_on_unless_locked() {
    let plain = with_inner(json!({}));
    for (net, id) in [
        (with_inner(json!({"autoTap": 1})), "trafo:2"),
        (with_inner(json!({"oltc": true})), "trafo:2"),
    ] {
        let lock = format!("locked = [\"{id}\"]");
        for stated in ["", "regulated_substation = false"] {
            is_newly_refused(&banded(&net).setting(stated), &["trafo 2", &lock]);
        }
        assert_same_exchange(&banded(&net).setting(&lock), &banded(&plain), 0.0);
        let open = json!({"bus": 3, "element": 2, "et": "t", "closed": false});
        let area = banded(&net.add("switch", open)).area();
        let mut conditions = all_periods(&area);
        assert!(area.day(&conditions).is_ok());
        conditions.branches.insert(4, true);
        assert!(area.day(&conditions).is_err());
    }
}

#[test]
fn a_tap_with_no_type_counts_in_simbenchs_files_and_is_refused_in_others() {
    let typed = with_inner(json!({"tap_pos": -1}));
    let untyped = |cells| with_inner(cells).set("trafo", "tap_changer_type", Value::Null);
    let simbench = banded(&untyped(json!({"tap_pos": -1, "autoTap": 0})));
    assert_eq!(simbench.day().digest(), banded(&typed).day().digest());
    let then = |it: &Sample| {
        it.files()
            .day_as(Edition::Third, &all_periods(&it.area()))
            .unwrap()
            .digest()
    };
    assert_eq!(then(&simbench), then(&banded(&with_inner(json!({})))));
    let words = ["trafo 2", "tap_changer_type"];
    is_newly_refused(&banded(&untyped(json!({"tap_pos": -1}))), &words);

    // Taps that regulate leave their position anyway, but must not stand apart.
    let bank = |position| {
        let third =
            json!({"hv_bus": 0, "lv_bus": 1, "tap_pos": position, "tap_changer_type": null});
        banded(&town().set("trafo", "tap_pos", 2).with("trafo", third))
    };
    bank(2).day();
    is_newly_refused(&bank(-2), &words[1..]);
}

#[test]
fn import_writes_the_supply_and_keeps_every_controller_that_is_no_plain_series() {
    let import = Import {
        start: "2027-06-01T10:00:00Z".parse().ok(),
        ..plain()
    };
    let imported = |net: &Net| {
        let (files, _) = import
            .area("grid.json", net.0.to_string().as_bytes())
            .unwrap();
        Area::parse(&files).map(|it| {
            (
                it.settings.regulated_substation,
                it.settings.supply_voltage,
                it.supply(),
            )
        })
    };
    let net = holding(town(), &[0, 1], 1.04);
    let usual = [0.95, 1.05];
    assert_eq!(imported(&net), Ok((None, Some(usual), usual)));
    let blocked = net.set("controller", "in_service", false);
    assert_eq!(imported(&blocked), Ok((Some(false), None, [1.01, 1.03])));
    let fed = object("DERController", json!({"data_source": {}}));
    let refusal = imported(&town().with("controller", fed)).unwrap_err();
    assert!(refusal.to_string().contains("DERController:0"));
}

#[test]
fn a_fuse_a_relay_a_standard_type_or_an_emergency_rating_limits_its_branch() {
    let limit = |sample: Sample, name: &str| {
        let branches = &sample.day().network.branches;
        branches.iter().find(|it| it.name == name).unwrap().limits[0]
    };
    let kiloamperes = |net: Net| limit(net.area(), "line 0") / 20.0 / 3_f64.sqrt();
    let switched = town().add(
        "switch",
        json!({"bus": 1, "element": 0, "et": "l", "closed": true}),
    );
    let protected = |saved| switched.clone().with("protection", object("Fuse", saved));
    let fused = protected(json!({"switch_index": 0, "rated_i_a": 100}));
    let typed = (town()
        .column("line", "max_i_ka", None)
        .set("line", "std_type", "thin"))
    .entry("std_types", json!({"line": {"thin": {"max_i_ka": 0.3}}}));
    let nets = [
        fused.clone(),
        fused.set("protection", "in_service", false),
        protected(json!({"switch_index": 0, "I_g": 0.2, "I_gg": 3, "I_s": null})),
        typed,
    ];
    assert_near(&nets.map(kiloamperes), &[0.1, 0.6, 0.2, 0.3], 1e-12);
    is_newly_refused(
        &protected(json!({"switch_index": 0})).area(),
        &["protection 0"],
    );
    let rated = |ratings| {
        limit(
            sample().then(&format!("mpc.branch(2, 6:8) = {ratings};")),
            "branch 2",
        )
    };
    assert_eq!(
        ["[0 7 6]", "[0 0 6]", "[8 7 6]"].map(rated),
        [0.6, 0.6, 0.8]
    );
}

#[test]
fn a_flexible_store_that_leaks_much_is_refused() {
    let store = |percent| {
        let cells = json!({"controllable": true, "max_e_mwh": 2, "soc_percent": 50, "self-discharge_percent_per_day": percent});
        town().with("storage", cells).area()
    };
    store(0.13).day();
    is_newly_refused(&store(20.0), &["storage 0", "self-discharge"]);
}

#[test]
fn what_is_presumed_is_a_doubt_until_a_file_says_so() {
    let presumes = |sample| doubts(sample).contains(&Doubt::PresumedRegulation);
    assert!(presumes(banded(&town())));
    assert!(!presumes(
        banded(&town()).setting("regulated_substation = true")
    ));
    assert!(!presumes(banded(&holding(town(), &[0, 1], 1.03))));
    assert!(doubts(town().area()).contains(&Doubt::FixedTaps));
    let is_unrated = |net: Net| doubts(banded(&net)).contains(&Doubt::UnratedBranches);
    assert!(is_unrated(town().set("line", "max_i_ka", 99999)) && !is_unrated(town()));
}
