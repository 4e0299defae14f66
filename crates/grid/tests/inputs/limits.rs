//! Whatever holds equipment or a limit is modelled or refused by name, unless it changes nothing.

use flexgate_grid::{Area, Edition, Error, Validity};
use serde_json::{Value, json};

use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_near, assert_same_exchange, sample};

const INF: f64 = f64::INFINITY;

fn report(sample: &Sample) -> String {
    let area = sample.area();
    area.survey(&all_periods(&area)).unwrap().to_string()
}

#[test]
fn the_grids_own_limits_bound_the_exchange_unless_the_settings_replace_them() {
    let limited = sample().with("0 9 -9 1.03 10 1 9 -9", "0 7 -6 1.03 10 1 8 1");
    assert_eq!(limited.day().exchange.ranges, [[1.0, 8.0], [-6.0, 7.0]]);
    let said = report(&limited);
    let limit = "the least exchange of 1 MW (network.m, gen row 1)";
    assert!(
        said.contains(limit) && said.contains("set exchange_mw"),
        "{said}"
    );
    assert!(!said.contains("greatest exchange") && !report(&sample()).contains("exchange limit"));
    let replaced = limited.setting("exchange_mw = [-inf, 3]");
    assert_eq!(replaced.day().exchange.ranges, [[-INF, 3.0], [-6.0, 7.0]]);

    let net = town()
        .set("ext_grid", "min_q_mvar", -2)
        .set("ext_grid", "max_p_mw", 1e12);
    assert_eq!(
        net.area().day().exchange.ranges,
        [[-INF, 1e12], [-2.0, INF]]
    );
    let shut = sample().with("10 1 9 -9", "10 1 0 0");
    shut.is_refused(&["gen row 1", "no room", "exchange_mw"]);
    let unstated = shut.clone().with("0 9 -9 1.03", "0 0 0 1.03");
    assert_eq!(unstated.day().exchange.sides().count(), 0);
    shut.setting("exchange_mw = [-9, 9]").day();
    sample()
        .setting("exchange_mvar = [2, 1]")
        .is_refused(&["exchange_mvar"]);
}

#[test]
fn only_the_first_generator_on_the_reference_bus_balances() {
    let second = sample().then("mpc.gen(end + 1, :) = [1 1.25 0.5 0 0 1.03 10 1 1.25 0];");
    let [[p, q], alone] = [&second, &sample()].map(|it| it.day().plan_exchange(0).unwrap());
    assert_near(&[p + 1.25, q + 0.5], &alone, 1e-12);
    assert_eq!(second.day().exchange.ranges, [[-9.0, 9.0]; 2]);
    let curved = sample().then("mpc.gen(1, 11:16) = [0 9 -9 9 -2 2];");
    curved.is_refused(&["gen row 1", "capability curve"]);
}

#[test]
fn a_further_table_is_refused_unless_it_is_off_or_only_describes() {
    let storage =
        |status| format!("mpc.storage = [3 0.5 0 1 4 1 1 0.9 0.9 1 -1 1 0 0 0 0 {status}];");
    for (code, name) in [
        (storage(1).as_str(), "mpc.storage"),
        ("mpc.switch = [3 4 0 0 1 5 1];", "mpc.switch"),
        ("mpc.branch_currents = [3; 4; 4];", "mpc.branch_currents"),
        ("mpc.branch_extra = {'a', 3; 'b', 4};", "mpc.branch_extra"),
        ("mpc.if.lims = [1 -2 2];", "mpc.if.lims"),
        ("mpc.A = [1 0 0];", "mpc.A"),
    ] {
        sample().then(code).is_refused(&[name]);
        sample().then(code).then(&format!("{name} = [];")).day();
    }
    let harmless =
        "mpc.switch = [3 4 0 0 0 5 1]; mpc.bus_name = {'a'; 'b'}; mpc.bus_coord = [1 2; 3 4];
        mpc.areas = [1 1]; mpc.success = 1; mpc.note = 'x'; mpc.gencost = [2 0 0 2 1 0];";
    assert_same_exchange(&sample().then(harmless).then(&storage(0)), &sample(), 0.0);
}

#[test]
fn a_script_may_delete_and_append_rows_and_a_branch_may_end_where_it_starts() {
    let ring = "mpc.branch(end + 1, :) = [3 4 0.02 0.02 0 5 0 0 0 0 1 -360 360];";
    assert_eq!(sample().then(ring).day().network.loops(), 1);
    for undo in [
        "mpc.branch(4, :) = [];",
        "mpc.branch(end, :) = []; mpc.branch(:, 12:13) = [];",
    ] {
        assert_same_exchange(&sample().then(ring).then(undo), &sample(), 0.0);
    }
    sample()
        .then("mpc.branch(2, 3) = [];")
        .is_refused(&["whole rows"]);
    sample()
        .then("mpc.branch(9, :) = [];")
        .is_refused(&["whole rows"]);
    sample()
        .then("mpc.bus(1e9, 1) = 1;")
        .is_refused(&["computed numbers"]);

    let own = |cells| {
        sample().then(&format!(
            "mpc.branch(4, :) = [3 3 0.02 0.02 {cells} -360 360];"
        ))
    };
    assert_same_exchange(&own("0.01 5 0 0 0 0 0"), &sample(), 0.0);
    assert_same_exchange(
        &own("0.01 5 0 0 0 0 1"),
        &sample().then("mpc.bus(3, 6) = 0.1;"),
        1e-12,
    );
    own("0 5 0 0 0.9 0 1").is_refused(&["branch 4", "more current than its limit"]);
}

#[test]
fn an_angle_limit_is_kept_by_the_current_that_is_sure_to_keep_it() {
    let limited = |degrees| sample().then(&format!("mpc.branch(1, 12:13) = [-30 {degrees}];"));
    assert_eq!(limited(30.0).day().network, sample().day().network);
    let limit = limited(1.0).day().network.branches[0].limits[1];
    assert_near(
        &[limit * 0.02_f64.hypot(0.03) / 0.9],
        &[1_f64.to_radians().sin()],
        1e-12,
    );
    assert!(report(&limited(1.0)).contains("angle limits"));
    limited(0.0).is_refused(&["branch 1", "angle limits"]);
    limited(0.0).then("mpc.branch(1, 11) = 0;").day();
}

#[test]
fn no_profile_takes_a_device_past_its_rating() {
    let first = |row: &str| sample().with("0.8,0.5,-0.5,0.25,1\n", &format!("{row}\n"));
    let [over, under] =
        ["0.8,1.04,1.2,1.1,1.3", "0.8,-0.002,-1.2,-0.01,-0.01"].map(|it| first(it).day().period(0));
    assert_near(
        &[over.p_max[0], over.p_min[2], over.plan[1].re],
        &[0.2, -0.08, 0.1],
        1e-12,
    );
    assert_near(
        &[under.p_max[0], under.p_min[2], under.plan[2].re],
        &[0.0; 3],
        0.0,
    );
    for (row, name) in [
        ("0.8,35,0,0,1", "sun"),
        ("0.8,-0.4,0,0,1", "sun"),
        ("0.8,1,-50,0,1", "cycle"),
        ("0.8,1,0,25,1", "cars"),
        ("0.8,1,0,0,60", "plugged"),
    ] {
        first(row).is_refused(&["profiles.csv, row 2", name, "percent"]);
    }
    // That it also scales loads doesn't make it a share.
    let shared = first("30,1,0,0,1").with(",sun,\n", ",load,\n");
    shared.is_refused(&["profiles.csv, row 2", "roof", "percent"]);
    assert_near(
        &[first("80,1,0,0,1").day().period(0).fixed[3].re],
        &[-8.0],
        1e-12,
    );
}

#[test]
fn a_load_may_have_a_profile_for_its_reactive_power_and_a_chp_a_minimum() {
    let with = |rows: &str| Sample {
        devices: format!("id,bus,kind,p_mw,q_mvar,profile,q_profile,p_min_mw\n{rows}"),
        ..sample()
    };
    let day = with("a,1,load,1,2,sun,cars,\nb,2,chp,2,1,cars,,0.8\nc,2,chp,2,1,plugged,,0.8").day();
    let period = day.period(0);
    assert_near(
        &[period.fixed[0].re, period.fixed[0].im],
        &[-0.05, -0.05],
        1e-12,
    );
    assert_near(
        &[period.plan[0].re, period.p_min[0], period.p_max[0]],
        &[0.08, 0.08, 0.2],
        1e-12,
    );
    assert_near(&[day.period(2).plan[1].re], &[0.15], 1e-12);
    let idle = with("b,2,chp,2,1,cars,,0.8")
        .with("0.9,0.6,0,0.25", "0.9,0.6,0,0")
        .day();
    assert_eq!(
        [
            idle.period(1).p_min[0],
            idle.period(1).p_max[0],
            idle.devices[0].q_range(0.0)[1]
        ],
        [0.0; 3]
    );
    with("b,2,chp,2,1,,,3").is_refused(&["p_min_mw", "at most p_mw"]);
    with("b,2,chp,2,1,,,").is_refused(&["a chp needs p_min_mw"]);
    with("b,2,solar,2,1,,sun,").is_refused(&["q_profile"]);
    with("b,2,load,2,1,,,1").is_refused(&["p_min_mw"]);
}

#[test]
fn a_table_of_limits_is_refused_whatever_else_it_is_named_for() {
    let with = |name: &str| sample().then(&format!("mpc.{name} = [1 2 3];"));
    for name in ["zone_limits", "max_by_zone", "zone_storage"] {
        with(name).is_refused(&[name]);
    }
    for name in ["bus_zone", "zone_data", "coords_xy"] {
        with(name).day();
    }
}

#[test]
fn pandapowers_filled_in_voltage_limits_are_unstated_and_an_impedance_has_a_rating() {
    let filled = town().set("bus", "min_vm_pu", 0).set("bus", "max_vm_pu", 2);
    assert_eq!(filled.area().day().network, town().area().day().network);
    let cells = json!({"from_bus": 2, "to_bus": 3, "sn_mva": 1.5, "xft_pu": 0.1, "xtf_pu": 0.1});
    let network = town().with("impedance", cells).area().day().network;
    let branch = network.branches.iter().find(|it| it.name == "impedance 0");
    assert_eq!(branch.unwrap().limits, [1.5; 2]);
}

#[test]
fn a_saved_option_is_refused_only_where_it_changes_the_network() {
    let ring = |net: Net| net.with("line", json!({"from_bus": 2, "to_bus": 3}));
    let shifted = town().with(
        "trafo",
        json!({"hv_bus": 0, "lv_bus": 3, "shift_degree": 148}),
    );
    let open = json!({"bus": 3, "element": 1, "et": "l", "closed": false});
    let cases = [
        ("calculate_voltage_angles", json!(false), shifted),
        (
            "enforce_q_lims",
            json!(true),
            town().with("sgen", json!({"min_q_mvar": 0.1})),
        ),
        (
            "enforce_p_lims",
            json!(true),
            town().set("load", "max_p_mw", 3),
        ),
        (
            "consider_line_temperature",
            json!(true),
            town().set("line", "temperature_degree_celsius", 70),
        ),
        (
            "neglect_open_switch_branches",
            json!(true),
            ring(town()).add("switch", open),
        ),
    ];
    for (option, value, changed) in cases {
        let saved = |net: Net| net.entry("user_pf_options", json!({option: value})).area();
        saved(changed).is_refused(&[option]);
        assert_same_exchange(&saved(ring(town())), &ring(town()).area(), 0.0);
    }
}

#[test]
fn what_is_switched_off_may_be_unreadable_until_it_is_switched_on() {
    let off = json!({"from_bus": 2, "to_bus": 3, "r_ohm_per_km": null, "in_service": false});
    let dead = (town().with("line", off))
        .with("bus", json!({"vn_kv": null, "in_service": false}))
        .with("load", json!({"bus": 4, "const_z_p_percent": 50}))
        .with("gen", json!({"bus": 4}))
        .with("ext_grid", json!({"bus": 99, "in_service": false}))
        .with(
            "trafo",
            json!({"hv_bus": 0, "lv_bus": 99, "in_service": false}),
        )
        .with("trafo3w", json!({"in_service": false}));
    assert_same_exchange(&dead.area(), &town().area(), 0.0);
    let area = dead.area().area();
    let mut conditions = all_periods(&area);
    conditions.branches.insert(2, true);
    let refusal = area.day(&conditions).unwrap_err().to_string();
    assert!(refusal.contains("line 1: r_ohm_per_km"), "{refusal}");
    dead.set("line", "in_service", true)
        .area()
        .is_refused(&["line 1: r_ohm_per_km"]);
}

#[test]
fn a_negative_magnetising_current_is_capacitive_in_version_2_only() {
    let reactive = |version: &str, percent: f64| {
        let net = town().entry("format_version", version.into());
        net.set("trafo", "i0_percent", percent)
            .area()
            .day()
            .plan_exchange(0)
            .unwrap()[1]
    };
    assert_eq!(reactive("3.0.0", -1.0), reactive("3.0.0", 1.0));
    assert_near(
        &[reactive("2.12.0", 1.0) - reactive("2.12.0", -1.0)],
        &[0.3],
        0.01,
    );
}

#[test]
fn repeated_refusals_share_a_line_with_their_count() {
    let rows = (0..1000).map(|it| format!("d{it},{},load,1\n", 100 + it));
    let devices = format!("id,bus,kind,p_mw\n{}x,2,pump,1\n", rows.collect::<String>());
    let refusal = Area::parse(
        &Sample {
            devices,
            ..sample()
        }
        .files(),
    )
    .unwrap_err()
    .to_string();
    let lines: Vec<&str> = refusal.lines().collect();
    assert_eq!(lines.len(), 2, "{refusal}");
    assert!(
        lines[0].contains("row 2: bus is \"100\"") && lines[0].contains("likewise 999 more"),
        "{refusal}"
    );
    assert!(lines[1].contains("pump"));
}

#[test]
fn a_stored_proof_gets_the_day_that_the_first_release_read() {
    let changed = (town()
        .set("bus", "min_vm_pu", 0)
        .set("ext_grid", "min_p_mw", 0))
    .set("load", "profile", "H0")
    .entry("profiles", json!({"load": Value::Null}));
    let (files, area) = (changed.area().files(), town().area().area());
    let lowest = |day: &flexgate_grid::Day| {
        Ok::<_, Error>((day.network.buses[1].v_min, day.exchange.sides().count()))
    };
    let periods = all_periods(&area);
    assert_eq!(
        files.prove_stored(Edition::First, &periods, lowest),
        Ok(((0.5, 0), Validity::Outdated(Edition::First)))
    );
    let files = town().area().files();
    assert_eq!(
        files.prove_stored(Edition::Second, &periods, lowest),
        Ok(((0.9, 0), Validity::Current))
    );
}

#[test]
fn a_stored_proof_is_never_tried_under_another_edition() {
    let files = town().set("ext_grid", "max_p_mw", 6).area().files();
    let periods = all_periods(&town().area().area());
    let needs_no_limit = |day: &flexgate_grid::Day| match day.exchange.sides().count() {
        0 => Ok(()),
        _ => Err(Error::new("summary", "", "it passes a limit")),
    };
    for edition in [Edition::Second, Edition::Current] {
        assert!(
            files
                .prove_stored(edition, &periods, needs_no_limit)
                .is_err()
        );
    }
    assert_eq!(
        files.prove_stored(Edition::First, &periods, needs_no_limit),
        Ok(((), Validity::Outdated(Edition::First)))
    );
}

#[test]
fn a_day_asks_no_more_than_an_earlier_editions_unless_its_busbars_are_now_split() {
    let (files, periods) = (town().area().files(), all_periods(&town().area().area()));
    let [mut now, then] =
        [Edition::Current, Edition::Second].map(|it| files.day_as(it, &periods).unwrap());
    assert!(now.asks_no_more_than(&then));
    now.split_busbars = vec![0, 1];
    assert!(!now.asks_no_more_than(&then));
}

#[test]
fn a_chp_plant_asks_more_than_an_earlier_editions_only_if_its_range_differs() {
    for (limit, is_same) in [("", true), ("cars", false)] {
        let mut sample = sample();
        sample.devices =
            format!("id,bus,kind,p_mw,q_mvar,p_min_mw,limit_profile\na,2,chp,5,1,4.9,{limit}");
        let (files, periods) = (sample.files(), all_periods(&sample.area()));
        let [now, then] =
            [Edition::Current, Edition::Second].map(|it| files.day_as(it, &periods).unwrap());
        assert_eq!(now.asks_no_more_than(&then), is_same, "{limit}");
    }
}
