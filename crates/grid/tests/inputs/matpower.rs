//! MATPOWER cases: the language, then what the tables mean.

use flexgate_grid::matpower::{Case, Cost};
use flexgate_grid::{Limit, limits};

use crate::sample::{NETWORK, Sample, assert_near, assert_same_exchange, sample};

fn case(text: &str) -> Case {
    Case::parse("network.m", text.as_bytes()).unwrap_or_else(|error| panic!("{error}"))
}

/// The loads of the four buses after some statements.
fn loads(code: &str) -> Vec<f64> {
    case(&sample().then(code).network)
        .buses
        .iter()
        .map(|bus| bus.load.re)
        .collect()
}

#[test]
fn operators_bind_as_in_matlab() {
    let cases = [
        ("-2^2", -4.0),
        ("2^-1", 0.5),
        ("2^3^2", 64.0),
        ("1 - 2 - 3", -4.0),
        ("12 / 2 / 3 * 4", 8.0),
        ("1 + 2 * (3 - -1)", 9.0),
        ("1./4 + 2.*3", 6.25),
        ("5 * sin(acos(0.8))", 3.0),
        ("sqrt(1.6E+1) + cosd(60)", 4.5),
        ("mpc.bus(end - 1, end)", 0.95),
    ];
    for (expression, value) in cases {
        assert_near(
            &loads(&format!("mpc.bus(1, 3) = {expression};"))[..1],
            &[value],
            1e-12,
        );
    }
}

#[test]
fn a_space_within_brackets_ends_an_element_only_before_a_sign_that_touches_its_number() {
    assert_eq!(
        loads("mpc.bus(:, 3) = [1 -2 3 - 1 4-1];"),
        [1.0, -2.0, 2.0, 3.0]
    );
    assert_eq!(
        loads("x = 5; mpc.bus(:, 3) = [x (1 -2) 2 *3, +.5]';"),
        [5.0, -1.0, 6.0, 0.5]
    );
}

#[test]
fn closing_code_is_applied_in_order() {
    let code = "define_constants;
        mpc.bus(:, [PD, QD]) = mpc.bus(:, [PD QD]) * 1e3;
        mpc.bus(2:3, PD) = mpc.bus(2:3, PD) ./ [500; 250];
        mpc.bus(4, PD) = mpc.bus(2, PD) + mpc.baseMVA; % a later reading";
    assert_eq!(loads(code), [0.0, 3.0, 2.0, 13.0]);
}

#[test]
fn column_names_take_their_values_by_position() {
    assert_eq!(
        loads("[~, ~, ~, ~, number, ...\n kind, QD] = idx_bus;\nmpc.bus(:, QD) = 7;"),
        [7.0; 4]
    );
    let names = "[a b c d e f g h i j k PF] = idx_brch; mpc.bus(:, 3) = PF;";
    assert_eq!(loads(names), [14.0; 4]);
}

#[test]
fn comments_strings_and_layout_change_nothing() {
    let edited = sample()
        .with("function mpc = network", "\u{feff}% S\u{fc}d; mpc.baseMVA = 1\nfunction [mpc] = network()")
        .with("2 1 1.5 0.5 0 0 1 1 0 20 1 1.1 0.9;", "2, 1, 3/2, .5, 0 0 ... ]\n 1 1 0 20 1 1.1 .9 % [MW];\n% 9 1 1;")
        .with("0.95;\n", "0.95; ")
        .then("%{\nmpc.baseMVA = 1;\n  %{\n  %}\nmpc.baseMVA = 2;\n%}\nmpc.names = {'a; 5%'; 'it''s ] }', \"b\"};\nend\n");
    assert_eq!(case(&edited.network.replace('\n', "\r\n")), case(NETWORK));
    assert_eq!(case(&NETWORK.replace("mpc", "grid")), case(NETWORK));
}

#[test]
fn a_statement_that_cannot_be_run_is_refused_by_name() {
    let cases = [
        ("mpc = add_winter_loads(mpc);", "add_winter_loads"),
        ("scale_loads;", "scale_loads"),
        ("if true, mpc.baseMVA = 1; end", "if"),
        ("mpc.bus(:, PD) = 0;", "PD"),
        ("x = mpc.bus(5, 3);", "index 5"),
        ("mpc.branch(2, :) = [1 2];", "sizes differ"),
        (
            "mpc.bus(:, 3) = mpc.bus(:, 3) / mpc.bus(:, 4);",
            "matrix algebra",
        ),
        ("mpc.bus(1, 3) = 2i;", "2i"),
        ("mpc.bus(1, 3) = 1 2;", "unexpected"),
        ("x = [1 2; 3];", "a row has 1 cells"),
        ("return, mpc.baseMVA = 1;", "after the end"),
    ];
    for (code, word) in cases {
        sample()
            .then(code)
            .is_refused(&["network.m, line 16", word]);
    }
}

#[test]
fn a_bad_table_is_refused_with_its_row() {
    let cases = [
        ("mpc.bus(2, 3) = sqrt(-1);", "bus row 2: column 3 is NaN"),
        ("mpc.bus(4, 1) = 3;", "bus row 4: bus 3 is a duplicate"),
        ("mpc.branch(3, 2) = 9;", "branch row 3: column 2 is 9"),
        ("mpc.branch(1, 6) = -1;", "branch row 1: column 6"),
        ("mpc.bus(2, 2) = 3;", "this has 2"),
        ("mpc.gen(1, 8) = 0;", "needs a generator"),
        ("mpc.version = '1';", "version"),
        ("mpc.dcline = [2 3 1];", "DC line"),
        ("mpc.bus(3, 13) = 1.2;", "bus 3: no voltage"),
    ];
    for (code, words) in cases {
        sample().then(code).is_refused(&[words]);
    }
}

#[test]
fn input_past_a_limit_is_refused() {
    let nested = format!("x = {}1{};", "(".repeat(10_000), ")".repeat(10_000));
    sample().then(&nested).is_refused(&["limit of 64 nested"]);
    sample()
        .then("x = 1:1e12;")
        .is_refused(&["computed numbers"]);
    sample()
        .then("k = 0 * (1:1e5) + 1; x = mpc.bus(k, k);")
        .is_refused(&["computed numbers"]);
    sample()
        .then(&"x=1;".repeat(limits::STATEMENTS))
        .is_refused(&["statements"]);
    sample()
        .then("mpc.bus = mpc.bus(0 * (0:1e5) + 1, :);")
        .is_refused(&["limit of 100000 bus rows"]);
}

#[test]
fn a_written_case_reads_back_the_same() {
    let original = case(
        &sample()
            .then("mpc.gencost = [2 0 0 3 0.5 20 7]; mpc.gen(1, 4) = Inf;")
            .network,
    );
    assert_eq!(
        original.generators[0].cost,
        Some(Cost::Polynomial(vec![7.0, 20.0, 0.5]))
    );
    assert_eq!(case(&original.to_text("copy")), original);
}

#[test]
fn one_line_gives_the_textbook_answer() {
    // With v = 1.03 at the source, r = 0.02, x = 0.03 and s = 0.3 + 0.1j, the far end's w = |v|^2
    // solves w^2 - (1.0609 - 2(rp + xq)) w + |z|^2 |s|^2 = 0, and the line takes z |s|^2 / w.
    let b: f64 = 1.0609 - 0.018;
    let w = (b + (b * b - 4.0 * 0.0013 * 0.1).sqrt()) / 2.0;
    let mut area = sample().then("mpc.bus(:, 3:4) = [0 0; 3 1; 0 0; 0 0];");
    area.devices = "id,bus,kind,p_mw\n".to_owned();
    assert_near(
        &area.day().plan_exchange(2).unwrap(),
        &[3.0 + 0.02 / w, 1.0 + 0.03 / w],
        1e-9,
    );
}

#[test]
fn row_order_and_stored_voltages_change_nothing() {
    let shuffled = sample().then(
        "mpc.bus = mpc.bus([3 4 1 2], :); mpc.bus(:, 8) = 0.7; mpc.branch = mpc.branch(3:-1:1, :);",
    );
    assert_same_exchange(&shuffled, &sample(), 1e-9);
}

#[test]
fn a_phase_shift_in_a_tree_changes_no_power() {
    assert_same_exchange(
        &sample().then("mpc.branch(1:2, 10) = 150;"),
        &sample(),
        1e-9,
    );
}

#[test]
fn a_load_on_the_reference_bus_is_part_of_the_exchange() {
    let [p, q] = sample().day().plan_exchange(2).unwrap();
    let loaded = sample().then("mpc.bus(1, 3:4) = [2 1];").day();
    assert_near(&loaded.plan_exchange(2).unwrap(), &[p + 2.0, q + 1.0], 1e-9);
}

#[test]
fn stranded_and_isolated_buses_are_off_with_their_devices() {
    for code in ["mpc.branch(3, 11) = 0;", "mpc.bus(4, 2) = 4;"] {
        let day = sample().then(code).day();
        assert_eq!(
            (day.network.buses.len(), day.devices.len(), day.stores.len()),
            (3, 1, 0)
        );
    }
}

#[test]
fn a_generator_is_fixed_on_a_load_bus_and_refused_where_it_holds_a_voltage() {
    let generator = || sample().then("mpc.gen = [4 0.4 0.1 1 -1 1.01 10 1 1 0; mpc.gen];");
    let as_load = sample().with("shop,2", "plant,4,load,-0.4,-0.1,,,,,,\nshop,2");
    assert_same_exchange(&generator(), &as_load, 1e-12);
    generator()
        .then("mpc.bus(4, 2) = 2;")
        .is_refused(&["gen row 1", "generator"]);
    assert_same_exchange(
        &generator().then("mpc.bus(4, 2) = 2; mpc.gen(1, 8) = 0;"),
        &sample(),
        1e-12,
    );
}

fn coupler(rating: f64) -> Sample {
    sample().then(&format!("mpc.branch(2, [3 4 6]) = [0 0 {rating}];"))
}

#[test]
fn a_coupler_makes_one_bus_with_the_tighter_limits() {
    let buses = &coupler(0.0).day().network.buses;
    assert_eq!(
        (buses.len(), buses[1].v_min, buses[1].v_max),
        (3, 0.95, 1.06)
    );
    assert_same_exchange(
        &coupler(0.0),
        &sample().then("mpc.branch(2, 3:4) = 1e-6;"),
        1e-6,
    );
}

#[test]
fn a_coupler_keeps_its_rating() {
    assert_same_exchange(&coupler(0.3), &coupler(0.0), 1e-6);
    let day = coupler(0.3).day();
    let worst = day.network.worst_limit(&day.plan_flow(0).unwrap().1);
    assert!(matches!(worst.limit, Limit::Current(_)) && worst.amount > 0.5);
    assert_eq!(
        day.network.describe(worst.limit),
        "the current limit of branch 2"
    );
}

#[test]
fn a_rated_coupler_draws_nothing_on_a_small_base() {
    let rebased = "mpc.baseMVA = 0.001; mpc.branch(:, 3:4) = mpc.branch(:, 3:4) / 10000;";
    assert_same_exchange(&coupler(0.3).then(rebased), &coupler(0.0), 1e-6);
}

#[test]
fn a_bus_coupled_to_the_interface_must_allow_the_band() {
    let coupled = sample().then("mpc.branch(1, [3 4 6]) = 0; mpc.bus(2, 12) = 1.02;");
    coupled.is_refused(&["bus 2", "1.02"]);
}

#[test]
fn parallel_branches_share_the_power() {
    let doubled = sample().then(
        "mpc.branch(1, 3:4) = 2 * mpc.branch(1, 3:4); mpc.branch = mpc.branch([1 1 2 3], :);",
    );
    assert_same_exchange(&doubled, &sample(), 1e-9);
    assert_eq!(
        (doubled.day().network.loops(), doubled.day().network.core),
        (1, 1)
    );
}

#[test]
fn true_and_false_mark_places_in_a_subscript() {
    for code in [
        "mpc.bus([false true true], 3) = 7;",
        "m = [false; true]; m(3) = true; mpc.bus(m', 3) = 7;",
        "mpc.bus([true true] + [1 2], 3) = 7; mpc.flag = true;",
        "mpc.bus([true 2 3], 3) = 7; mpc.bus(true, 3) = false;",
    ] {
        assert_eq!(loads(code), [0.0, 7.0, 7.0, 1.0], "{code}");
        sample().then(code).day();
    }
}
