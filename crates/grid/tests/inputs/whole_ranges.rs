//! Curves, series and shunts that 0.4.0 dropped, or judged by one value.

use flexgate_grid::{Area, Basis, Conditions, Day, Doubt, Edition, Error, Import, Validity};
use serde_json::{Value, json};

use crate::controls::{banded, object};
use crate::import::{controlled, frame, imported, plain};
use crate::net::{Net, town};
use crate::regulators::{holding, with_inner};
use crate::responses::plant;
use crate::sample::{Sample, all_periods, assert_near, sample};

fn with_column(name: &str, cell: &str) -> Sample {
    let header = flexgate_grid::DEVICE_COLUMNS.join(",");
    let devices = format!("{header},{name}\nroof,3,solar,2,,2.1,,,,sun,,{cell}\n");
    Sample {
        devices,
        ..sample()
    }
}

#[test]
fn a_tree_with_a_curve_of_the_voltage_is_compared_unless_its_proof_is_older() {
    assert!(!sample().day().is_compared());
    let own = with_column("q_of_u", "0.93:0.5 0.97:0 1.03:0 1.07:-0.5");
    let (files, day) = (own.files(), own.day());
    assert!(day.is_compared() && day.stored().day().unwrap().is_compared());
    let conditions = Conditions::new(day.start, day.periods);
    let old = files.day_as(Edition::Fifth, &conditions).unwrap();
    assert!(!old.is_compared() && old.digest() != day.digest());
    let proved = files.prove_stored(Basis::Day(old.stored()), &conditions, |day| {
        assert!(!day.is_compared());
        Ok::<_, Error>(())
    });
    assert_eq!(proved.unwrap().1, Validity::Current);
}

fn listing(mut sample: Sample, devices: &str) -> Sample {
    sample.devices = devices.to_owned();
    sample
}

fn compensated(net: Net, transformers: Value) -> Net {
    let taps = json!({"element": "trafo", "element_index": transformers, "side": "lv",
        "vm_lower_pu": 1, "vm_upper_pu": 1.04, "vm_delta_pu": 0.02});
    let setpoint = json!({"output_element": "controller", "output_variable": "vm_set_pu",
        "output_element_index": 0, "characteristic_index": 0, "input_variable": "loading_percent"});
    let points = json!({"x_vals": [0, 100], "y_vals": [1.0, 1.05]});
    net.with("controller", object("DiscreteTapControl", taps))
        .add("characteristic", object("Characteristic", points))
        .with("controller", object("VmSetTapControl", setpoint))
}

fn with_bank(net: Net, index: u64, bus: u64, q_mvar: f64) -> Net {
    let saved = json!({"shunt_index": index, "check_step_bounds": true, "step_max": 1});
    net.with(
        "shunt",
        json!({"bus": bus, "p_mw": 0, "q_mvar": q_mvar, "step": 0, "max_step": 1}),
    )
    .with("controller", object("DiscreteShuntController", saved))
}

fn dated() -> Import {
    Import {
        start: Some(sample().day().start),
        ..plain()
    }
}

#[test]
fn a_spare_column_that_holds_a_curve_is_refused_and_a_label_is_listed() {
    for name in ["Q(U)", "q_of_u (pu:Mvar)", "q_of_u_pu", "q_u", "Kennlinie"] {
        with_column(name, "1.03:0 1.07:-0.6").is_refused(&[name]);
    }
    for name in ["cos_phi", "power_factor", "const_z_percent", "Q(P)"] {
        with_column(name, "0.95").is_refused(&[name]);
        with_column(name, "").day();
    }
    for (name, cell) in [
        ("note_visits", "8:00 17:30"),
        ("plant_name", "yes"),
        ("owner", "Mill: east"),
    ] {
        assert!(
            with_column(name, cell).area().warnings[0]
                .to_string()
                .contains(name)
        );
    }
    with_column("q_of_p", "50:0 100:-0.6").is_refused(&["percent"]);
    with_column("q_of_u", "0.41:0 0.43:-0.6").is_refused(&["kV"]);
}

#[test]
fn files_that_are_newly_refused_stay_in_force_with_a_doubt_and_keep_their_proofs() {
    let chp = "id,bus,kind,p_mw,p_min_mw,s_mva,q_of_u\na,3,chp,2,2,2.1,1.03:0 1.05:-0.9";
    for sample in [
        with_column("Q(U)", "1.03:0 1.07:-0.6"),
        with_column("in_service", "False"),
        listing(sample(), chp),
    ] {
        sample.is_refused(&[]);
        let area = Area::parse_in_force(&sample.files()).unwrap();
        let area = area.with_profiles(sample.profiles.as_bytes()).unwrap();
        let periods = all_periods(&area);
        assert_eq!(area.doubts(&periods).unwrap()[0].0, Doubt::Misread);
        let stored = Basis::Day(area.day(&periods).unwrap().stored());
        let proved = (sample.files()).prove_stored(stored, &periods, |_| Ok::<_, Error>(()));
        assert_eq!(proved, Ok(((), Validity::Waived)));
    }
    assert_eq!(
        Area::parse_in_force(&sample().files()).unwrap().misread,
        None
    );
    Area::parse_in_force(&sample().with("roof,3", "roof,9").files()).unwrap_err();
}

#[test]
fn a_listed_regulator_keeps_its_compensation_and_its_own_band() {
    let band = |net: &Net| {
        let listed =
            banded(net).setting("regulators = [{ branch = 'trafo:2', voltage_pu = [1, 1.04] }]");
        listed.day().network.regulators[0].band
    };
    let net = with_inner(&[6.0], &json!({}));
    assert_near(
        &band(&compensated(net.clone(), json!(2))),
        &[0.98, 1.07],
        1e-12,
    );
    assert_near(
        &band(&holding(net, &[2], "lv", [1.02, 1.05])),
        &[1.0, 1.05],
        1e-12,
    );
}

#[test]
fn one_compensation_for_unlike_transformers_is_refused() {
    let coupled = town().add(
        "switch",
        json!({"bus": 1, "element": 2, "et": "b", "closed": true}),
    );
    let area = |net| {
        compensated(net, json!([0, 1]))
            .area()
            .setting("interface_voltage_pu = [0.97, 1.08]")
    };
    area(coupled.clone()).is_refused(&["run apart"]);
    area(coupled.set("trafo", "sn_mva", 10)).day();
}

#[test]
fn a_curve_beside_a_series_that_would_rescale_it_is_refused() {
    let steps = frame(json!([7]), json!([0, 1]), json!([[0.1], [0.4]]));
    let driven = |figure| {
        let net = plant(json!({}), "q_mvar", [0.0, -0.8]);
        imported(
            &dated(),
            &controlled(net, ["sgen", figure], json!(0), &steps),
        )
    };
    driven("p_mw").unwrap();
    assert!(driven("scaling").is_err_and(|it| it.to_string().contains("scale its curve")));
}

#[test]
fn a_loads_stub_loses_nothing_to_speak_of_whatever_the_unit_of_its_profile() {
    let exchange = |row: &str, value: &str| {
        let own = listing(
            sample(),
            &format!("id,bus,kind,p_mw,profile,const_z_p\n{row}"),
        );
        own.with("0.8,0.5,-0.5", &format!("0.8,{value},-0.5"))
            .day()
            .plan_exchange(0)
            .unwrap()
    };
    assert_near(
        &exchange("a,1,load,0.000001,sun,1", "5000000"),
        &exchange("a,1,load,5,sun,1", "1"),
        1e-5,
    );
}

#[test]
fn no_curve_lowers_a_least_output() {
    for (column, curve) in [("q_of_u", "1.03:0 1.05:-0.9"), ("q_of_p", "0.9 absorbing")] {
        let rated = |mva| {
            listing(
                sample(),
                &format!("id,bus,kind,p_mw,p_min_mw,s_mva,{column}\na,3,chp,2,2,{mva},{curve}"),
            )
        };
        rated(2.1).is_refused(&["\"a\"", "least output"]);
        assert_near(&rated(2.3).day().period(0).p_min, &[0.2], 1e-9);
    }
}

#[test]
fn an_imported_band_takes_in_the_steps_of_a_loaded_substation() {
    let heavy = town()
        .set("trafo", "vk_percent", 16)
        .set("load", "q_mvar", 3)
        .set("trafo", "tap_changer_type", "Ratio");
    let [high, low] = [-6, -5].map(|position| {
        let day = heavy.clone().set("trafo", "tap_pos", position).area().day();
        let bus = day.network.buses.iter().position(|it| it.name == "bus 2");
        day.plan_flow(0).unwrap().1[bus.unwrap()].norm()
    });
    let net = holding(heavy, &[0, 1], "lv", [high - 0.01, high - 1e-5]);
    let files = dated()
        .area("a.json", net.0.to_string().as_bytes())
        .unwrap()
        .0;
    let band = Area::parse(&files).unwrap().settings.band.unwrap();
    assert!(
        band[0] <= low && low < high - 0.01,
        "{band:?} for {low} and {high}"
    );
}

#[test]
fn a_profile_hides_no_load_that_rises_behind_a_regulator() {
    let following = |top, mvar, profile| {
        let net = holding(with_inner(&[6.0], &json!({})), &[2], "lv", [1.0, top]);
        let header = "id,bus,kind,p_mw,q_mvar,q_profile,const_z_p,const_z_q";
        listing(
            banded(&net),
            &format!("{header}\na,4,load,1,{mvar},{profile},1,1"),
        )
    };
    let bands =
        |top| ["sun", "cycle"].map(|it| following(top, 1, it).day().network.regulators[0].band);
    let [drawing, giving] = bands(1.005);
    assert!(
        giving[0] < drawing[0] && drawing[1] < giving[1],
        "{giving:?}"
    );
    let [drawing, giving] = bands(1.05);
    assert_eq!(drawing, giving, "no step jumps over this band");

    let [low, high] = following(1.005, 5, "cycle").day().network.regulators[0].band;
    assert!(high - low > bands(1.005)[1][1] - bands(1.005)[1][0]);

    let large = following(1.03, 20, "cycle");
    large.is_refused(&["bus 4", "gives more as its voltage rises"]);
    let area = large.area();
    area.check_forecast(Conditions::new(area.forecast.start, 1))
        .unwrap_err();
}

#[test]
fn a_fault_that_stays_in_force_hides_no_other() {
    let misread = |mva, curve| {
        let header = "id,bus,kind,p_mw,p_min_mw,s_mva,q_of_u,cos_phi,q(u),q_mvar,e_mwh,soc,efficiency,profile,limit_profile";
        let rows =
            format!("a,3,chp,2,2,{mva},1.03:0 1.05:-0.9,,,,,,,,\nb,3,load,1,,,,0.9,{curve},,,,,,");
        let files = listing(sample(), &format!("{header}\n{rows}")).files();
        Area::parse_in_force(&files).unwrap().misread.unwrap()
    };
    let new = |mva, curve| {
        misread(mva, curve)
            .beyond(Some(&misread(2.3, "")))
            .map(|it| it.to_string())
    };
    assert_eq!(new(2.4, ""), None);
    assert!(new(2.3, "0.95:-1 0.99:1").unwrap().contains("q(u)"));
    assert!(new(2.1, "").unwrap().contains("least output"));
}

#[test]
fn a_switched_shunt_in_a_substation_is_not_left_out() {
    let spur = (town().with("bus", json!({"vn_kv": 110}))).with(
        "line",
        json!({"from_bus": 0, "to_bus": 4, "length_km": 0.1}),
    );
    let stated = |net: &Net| banded(net).setting("regulated_substation = true");
    stated(&spur).day();
    stated(&with_bank(spur, 0, 4, -10.0)).is_refused(&["shunt 0", "high side"]);
    let idle = crate::taps::three_windings().with("load", json!({"bus": 1}));
    stated(&idle).day();
    stated(&with_bank(with_bank(idle, 0, 2, -1.0), 1, 2, 1.0)).is_refused(&["trafo3w 0"]);
}

#[test]
fn a_bank_of_regulators_has_an_outer_limit_that_its_members_imply() {
    let net = with_inner(&[4.0, 6.0], &json!({"i0_percent": 0, "pfe_kw": 40}));
    let sample = banded(&holding(net, &[2, 3], "lv", [1.0, 1.03]));
    let most = |day: Day| {
        let own = day
            .network
            .branches
            .iter()
            .enumerate()
            .filter(|it| it.1.name.contains(" and "));
        own.map(|(at, it)| day.outer_limits.currents.get(&at).unwrap_or(&it.limits)[1])
            .filter(|it| it.is_finite())
            .fold(0.0, f64::max)
    };
    let earlier = sample
        .files()
        .day_as(Edition::Fourth, &all_periods(&sample.area()));
    let [then, now] = [earlier.unwrap(), sample.day()].map(most);
    assert!(then < 10.0 && now >= 10.0, "{then} {now}");
}

#[test]
fn a_forecast_on_another_scale_than_the_imported_one_is_refused() {
    let files = |cells: Value, peak: f64| {
        let steps = frame(json!([7]), json!([0, 1]), json!([[peak], [0.1]]));
        let net = controlled(
            town().with("sgen", cells),
            ["sgen", "p_mw"],
            json!(0),
            &steps,
        );
        dated()
            .area("a.json", net.0.to_string().as_bytes())
            .unwrap()
            .0
    };
    let later = |cells: Value| {
        Area::parse(&files(cells.clone(), 1.5))
            .unwrap()
            .with_profiles(&files(cells, 0.5).profiles)
    };
    assert!(
        later(json!({"controllable": true}))
            .is_err_and(|it| it.to_string().contains("share_of_3_mw"))
    );
    let area = later(json!({"controllable": true, "sn_mva": 4})).unwrap();
    assert_eq!(
        area.day(&all_periods(&area)).unwrap().period(0).p_max,
        [1.0]
    );
}

#[test]
fn a_fault_that_is_waived_neither_changes_the_rest_of_the_model_nor_hides_another() {
    let in_force = |sample| {
        let files = listing(sample, &with_column("cos_phi", "0.95").devices).files();
        Area::parse_in_force(&files).unwrap()
    };
    let net = compensated(with_inner(&[6.0], &json!({})), json!(2));
    let area = in_force(
        banded(&net).setting("regulators = [{ branch = 'trafo:2', voltage_pu = [1, 1.04] }]"),
    );
    let day = area.day(&all_periods(&area)).unwrap();
    assert!(day.network.regulators[0].band[1] > 1.069);

    let coupler = json!({"bus": 1, "element": 2, "et": "b", "closed": true});
    let unlike = compensated(town().add("switch", coupler), json!([0, 1]));
    let both = in_force(unlike.area().setting("interface_voltage_pu = [0.97, 1.08]"));
    let faults = both.misread.unwrap().to_string();
    assert!(
        faults.contains("cos_phi") && faults.contains("run apart"),
        "{faults}"
    );
}
