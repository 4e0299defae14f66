//! Tap changers inside the network, against the same file with its taps locked.

use flexgate_grid::{Day, Edition, Limit};
use serde_json::{Value, json};

use crate::controls::{banded, object};
use crate::net::{Net, town};
use crate::references::follows;
use crate::sample::{all_periods, assert_near};

/// Transformers of these ratings, from `trafo 2` on, feed bus 4 from the end of the town's line. A cable goes on to a load.
pub fn with_inner(ratings: &[f64], cells: &Value) -> Net {
    let mut net = town().with("bus", json!({})).with("bus", json!({}));
    for mva in ratings {
        let mut own =
            json!({"hv_bus": 3, "lv_bus": 4, "vn_hv_kv": 20.5, "sn_mva": mva, "pfe_kw": mva});
        (own.as_object_mut().unwrap()).extend(cells.as_object().unwrap().clone());
        net = net.with("trafo", own);
    }
    net.with("line", json!({"from_bus": 5, "to_bus": 4, "length_km": 9}))
        .with("load", json!({"bus": 5, "p_mw": 4, "q_mvar": 2}))
}

/// With a plant that could bring the taps back from their end, so that the band needn't take that in.
fn helped(net: Net) -> Net {
    net.with("sgen", json!({"bus": 4, "p_mw": 0, "q_mvar": 0, "sn_mva": 9, "min_q_mvar": -5, "max_q_mvar": 5, "controllable": true}))
}

pub fn holding(net: Net, transformers: &[usize], side: &str, [low, high]: [f64; 2]) -> Net {
    let saved = json!({"element": "trafo", "element_index": transformers, "side": side, "vm_lower_pu": low, "vm_upper_pu": high});
    net.with("controller", object("DiscreteTapControl", saved))
}

fn loading(day: &Day) -> f64 {
    let (_, voltages) = day.plan_flow(0).unwrap();
    let own = (day.network.branches.iter())
        .filter(|it| it.name.contains("trafo 2") || it.name == "trafo 3");
    own.map(|it| it.loading(&voltages)).fold(0.0, f64::max)
}

#[test]
fn a_regulator_carries_what_its_taps_do_at_the_position_that_gives_its_voltage() {
    for (tap_side, held_side) in [("hv", "lv"), ("lv", "lv"), ("hv", "hv"), ("lv", "hv")] {
        for (ratings, position) in [(&[6.0][..], -4), (&[6.0], 3), (&[4.0, 2.5], -2)] {
            let mut cells = json!({"tap_side": tap_side, "tap_pos": position});
            if held_side == "hv" {
                (cells["hv_bus"], cells["lv_bus"]) = (4.into(), 3.into());
            }
            let fixed = banded(&with_inner(ratings, &cells)).day();
            let (exchange, voltages) = fixed.plan_flow(0).unwrap();
            let bus = fixed.network.buses.iter().position(|it| it.name == "bus 4");
            let voltage = voltages[bus.unwrap()].norm();

            // The saved position no longer matters.
            cells["tap_pos"] = 1.into();
            let moving = |cells: &Value, band| {
                let members = Vec::from_iter(2..2 + ratings.len());
                banded(&holding(
                    helped(with_inner(ratings, cells)),
                    &members,
                    held_side,
                    band,
                ))
                .day()
            };
            let day = moving(
                &cells,
                [-0.06, 0.06].map(|it| (voltage * voltage + it).sqrt()),
            );
            let doubt = day.network.regulators[0].doubt;
            assert!(doubt < 5e-3 && (day.plan_flow(0).unwrap().0 - exchange).norm() < doubt);
            assert!((loading(&day) - loading(&fixed)).abs() < 1e-3, "{cells}");
            assert_eq!(
                format!("{:?}", day.stored().day().unwrap()),
                format!("{day:?}")
            );

            for end in 0..2 {
                let mut band = [voltage - 0.05, voltage + 0.05];
                band[end] = voltage;
                // Whether the taps reach that edge of the band, if they end a little beyond the position.
                let reaches = |beyond: f64| {
                    let (mut cells, rises) = (cells.clone(), (tap_side == held_side) == (end == 0));
                    let sign = if rises { 1.0 } else { -1.0 };
                    cells[if rises { "tap_max" } else { "tap_min" }] =
                        (f64::from(position) + sign * beyond).into();
                    let day = moving(&cells, band);
                    let (flow, period) = (&day.flow.edges()[end], day.period(0));
                    let mut voltages = flow.cold_start();
                    let made = flow.solve(&period.fixed, day.middle_voltage(), &mut voltages);
                    assert!((made.unwrap() - exchange).norm() < day.network.regulators[0].doubt);
                    let mut limits = day
                        .network
                        .excesses(&voltages)
                        .filter(|it| !matches!(it.limit, Limit::Current(_)));
                    !limits.any(|it| {
                        it.amount > 0.0
                            && day
                                .network
                                .describe(it.limit)
                                .contains("the taps of trafo 2")
                    })
                };
                assert!(reaches(0.02) && !reaches(-0.02), "{cells} {end}");
            }
        }
    }
}

#[test]
fn a_band_that_one_step_can_jump_is_widened_to_where_the_taps_hunt() {
    let band = |net: &Net| banded(net).day().network.regulators[0].band;
    let discrete = |own| band(&holding(with_inner(&[6.0], &json!({})), &[2], "lv", own));
    assert_eq!(discrete([1.0, 1.03]), [1.0, 1.03]);
    let [low, high] = discrete([1.01, 1.02]);
    assert!(low < 1.02 - 0.02 && high > 1.01 + 0.02);
    let [low, high] = band(&helped(with_inner(
        &[6.0],
        &json!({"autoTap": 1, "autoTapSetp": 1.02, "tap_step_percent": 0.5}),
    )));
    assert!((low - 1.01).abs() + (high - 1.03).abs() < 1e-12);
}

/// A long line feeds a stiff regulator, `trafo 2`, with a capacitor on the bus that it holds.
fn with_capacitor(km: u8, mvar: f64, tap_side: &str, position: i32) -> Net {
    let line = json!({"from_bus": 3, "to_bus": 5, "length_km": km, "x_ohm_per_km": 0.35, "c_nf_per_km": 10});
    let regulator = json!({
        "hv_bus": 5, "lv_bus": 4, "vn_hv_kv": 20, "sn_mva": 10, "vk_percent": 0.5, "vkr_percent": 0.1,
        "tap_side": tap_side, "tap_pos": position, "tap_min": -2, "tap_max": 2, "tap_step_percent": 2.5,
    });
    (town().with("bus", json!({})).with("bus", json!({})))
        .with("line", line)
        .with("trafo", regulator)
        .with("shunt", json!({"bus": 4, "p_mw": 0, "q_mvar": -mvar, "step": 1, "vn_kv": 20, "in_service": true}))
        .with("load", json!({"bus": 4, "p_mw": 1, "q_mvar": mvar}))
}

#[test]
fn the_band_holds_taps_that_a_capacitor_makes_hunt() {
    for tap_side in ["hv", "lv"] {
        for (mvar, first) in [(4.0, -2), (4.0, 1), (2.0, -1)] {
            let mut real = [first, first + 1].map(|position| {
                let day = banded(&with_capacitor(20, mvar, tap_side, position)).day();
                let bus = day.network.buses.iter().position(|it| it.name == "bus 4");
                day.plan_flow(0).unwrap().1[bus.unwrap()].norm()
            });
            real.sort_by(f64::total_cmp);
            let jumped = [real[0] + 1e-4, real[1] - 1e-4];
            let net = holding(with_capacitor(20, mvar, tap_side, 0), &[2], "lv", jumped);
            let [low, high] = banded(&net).day().network.regulators[0].band;
            let case = format!("{tap_side}, {mvar} Mvar: {real:?} in {low} to {high}");
            assert!(low <= real[0] && real[1] <= high, "{case}");
            assert!(high - low < 2.5 * (real[1] - real[0]), "{case}");
        }
    }
    let net = holding(with_capacitor(150, 4.0, "hv", 0), &[2], "lv", [1.0, 1.03]);
    banded(&net).is_refused(&["trafo 2", "the shunts behind it"]);
}

#[test]
fn a_regulator_in_a_loop_or_in_front_of_one_is_refused() {
    let (one, band) = (with_inner(&[6.0], &json!({})), [1.0, 1.03]);
    let with_line = |from: u8| {
        one.clone()
            .with("line", json!({"from_bus": from, "to_bus": 5}))
    };
    let ring =
        (with_line(6).with("bus", json!({}))).with("line", json!({"from_bus": 4, "to_bus": 6}));
    for net in [
        holding(with_line(3), &[2], "lv", band),
        holding(ring, &[2], "lv", band),
        holding(one.clone(), &[2], "hv", band),
        holding(with_inner(&[6.0; 2], &json!({})), &[2], "lv", band),
        holding(
            holding(with_inner(&[6.0; 2], &json!({})), &[2], "lv", band),
            &[3],
            "lv",
            [1.0, 1.04],
        ),
    ] {
        banded(&net).is_refused(&["trafo", "alone feeds", "locked = [\"DiscreteTapControl:"]);
    }
}

#[test]
fn the_settings_say_what_the_file_does_not() {
    let net = with_inner(&[6.0], &json!({"oltc": true}));
    let stating = |text: &str| banded(&net).setting(&format!("regulators = [{{ {text} }}]"));
    banded(&net).is_refused(&["trafo 2", "list it in regulators"]);
    let sample = stating("branch = 'trafo:2', voltage_pu = [1, 1.03]");
    assert_eq!(sample.day().network.regulators[0].band, [1.0, 1.03]);
    let earlier = sample
        .files()
        .day_as(Edition::Third, &all_periods(&sample.area()));
    assert!(!sample.day().asks_no_more_than(&earlier.unwrap()));
    for text in [
        "branch = 'trafo:9', voltage_pu = [1, 1.03]",
        "branch = 'line:0', voltage_pu = [1, 1.03]",
        "branch = 'trafo:2', voltage_pu = [1.03, 1]",
        "branch = 'trafo:2', voltage_pu = [1, 1.03], step = 0.01",
        "branch = 'trafo:2', voltage = [1, 1.03]",
    ] {
        stating(text).is_refused(&["regulators"]);
    }
}

#[test]
fn parallel_branches_behind_a_regulator_are_no_loop() {
    let net = with_inner(&[6.0], &json!({})).with(
        "line",
        json!({"from_bus": 4, "to_bus": 5, "length_km": 9, "max_i_ka": 0.1}),
    );
    let solved = |day: &Day| {
        let (exchange, voltages) = day.plan_flow(0).unwrap();
        let held = day
            .network
            .buses
            .iter()
            .position(|it| it.name == "bus 4")
            .unwrap();
        let lines = day
            .network
            .branches
            .iter()
            .filter(|it| it.from.min(it.to) == held);
        let loading = lines.map(|it| it.loading(&voltages)).fold(0.0, f64::max);
        [
            voltages[held].norm(),
            loading,
            exchange.re / exchange.norm(),
        ]
    };
    let fixed = solved(&banded(&net).day());
    let moving = holding(net, &[2], "lv", [fixed[0] - 0.015, fixed[0] + 0.015]);
    assert_near(&solved(&banded(&moving).day()), &fixed, 1e-3);
}

#[test]
fn line_drop_compensation_widens_a_band_by_its_range() {
    let saved = json!({"element": "trafo", "element_index": 2, "side": "lv", "vm_lower_pu": 1, "vm_upper_pu": 1.04, "vm_delta_pu": 0.015});
    let compensation = json!({"output_element": "controller", "output_variable": "vm_set_pu", "output_element_index": 0, "characteristic_index": 0});
    let net = (with_inner(&[6.0], &json!({}))
        .with("controller", object("DiscreteTapControl", saved)))
    .add(
        "characteristic",
        object(
            "Characteristic",
            json!({"x_vals": [0, 6], "y_vals": [0.99, 1.05]}),
        ),
    )
    .with("controller", object("VmSetTapControl", compensation));
    assert_near(
        &banded(&net).day().network.regulators[0].band,
        &[0.975, 1.065],
        1e-12,
    );
    let locked = banded(&net).setting("locked = ['VmSetTapControl:1']");
    assert_eq!(locked.day().network.regulators[0].band, [1.0, 1.04]);
}

#[test]
fn a_listed_regulator_is_neither_ignored_nor_moved() {
    let listing = |net: &Net, branch| {
        banded(net).setting(&format!(
            "regulators = [{{ branch = {branch}, voltage_pu = [1, 1.03] }}]"
        ))
    };
    let net = with_inner(&[6.0], &json!({}));
    listing(&net, "'trafo:0'").is_refused(&["regulators", "substation's own"]);
    listing(&net, "'1'").is_refused(&["leave out the quotes"]);
    let moved = with_inner(&[6.0], &json!({"hv_bus": 2}));
    let [then, now] = [&net, &moved].map(|it| listing(it, "'trafo:2'").area());
    follows(&listing(&net, "'trafo:2'").area(), &then).unwrap();
    follows(&now, &then).unwrap_err();
    let count = |area: &flexgate_grid::Area| {
        let findings = area.survey(&all_periods(area)).unwrap().findings;
        findings.into_iter().find(|it| it.0 == "branches").unwrap()
    };
    assert_eq!(count(&then), count(&banded(&net).area()));
}

#[test]
fn a_margin_for_unbalance_moves_each_voltage_limit_in() {
    let limits = |setting| {
        let day = town().area().setting(setting).day();
        let bus = day.network.buses.last().unwrap();
        [bus.v_min, bus.v_max]
    };
    let [low, high] = limits("");
    assert_near(
        &limits("voltage_margin_pu = 0.02"),
        &[low + 0.02, high - 0.02],
        1e-12,
    );
    town()
        .area()
        .setting("voltage_margin_pu = 2")
        .is_refused(&["voltage_margin_pu"]);
}
