//! What a substation's taps and switchgear allow, against its real transformers.

use flexgate_grid::{Complex, Day};
use serde_json::{Value, json};

use crate::import::{imported, plain};
use crate::net::{Net, town};
use crate::sample::{Sample, all_periods, assert_near};

const BAND: [f64; 2] = [1.0, 1.02];
const SUPPLY: [f64; 2] = [0.97, 1.05];

fn regulated(net: &Net) -> Sample {
    let settings = format!("interface_voltage_pu = {BAND:?}\nsupply_voltage_pu = {SUPPLY:?}\n");
    net.area().setting(&settings)
}

/// The town's buses, with no transformer or load.
fn bare() -> Net {
    let empty = json!({"columns": [], "index": [], "data": []});
    ["trafo", "load", "line"].iter().fold(town(), |net, table| {
        net.edit(table, |it| *it = empty.clone())
    })
}

/// Transformers onto bus 1, each with these `changes`.
fn bank(changes: &[Value]) -> Net {
    changes
        .iter()
        .fold(bare(), |net, change| {
            let mut cells = json!({"hv_bus": 0, "lv_bus": 1});
            cells
                .as_object_mut()
                .unwrap()
                .extend(change.as_object().unwrap().clone());
            net.with("trafo", cells)
        })
        .set("trafo", "tap_changer_type", "Ratio")
}

fn loaded(net: &Net, power: Complex) -> Net {
    net.clone().with(
        "load",
        json!({"bus": 1, "p_mw": power.re, "q_mvar": power.im}),
    )
}

/// Bus 1's voltage, and the highest loading.
fn state(day: &Day, voltage: f64) -> (f64, f64) {
    let (period, network) = (day.period(0), &day.network);
    let (_, voltages) = day.solve(&period, &period.plan, voltage).unwrap();
    let busbar = network
        .buses
        .iter()
        .position(|it| it.name == "bus 1")
        .unwrap();
    let loadings = network.branches.iter().map(|it| it.loading(&voltages));
    (voltages[busbar].norm(), loadings.fold(0.0, f64::max))
}

/// In each of twelve directions, the largest load that the model allows across the band.
fn edge(net: &Net) -> impl Iterator<Item = Complex> {
    let fits = |power| {
        let day = regulated(&loaded(net, power)).day();
        BAND.iter().all(|&voltage| state(&day, voltage).1 <= 1.0)
    };
    (0..12).map(move |step| {
        let along = Complex::cis(f64::from(30 * step).to_radians());
        let sizes = (0..20).map(|it| 16.0 / f64::from(1 << it));
        sizes.fold(Complex::ZERO, |power, size| {
            Some(power + along * size)
                .filter(|&it| fits(it))
                .unwrap_or(power)
        })
    })
}

/// The real network's state, with its taps in step and as near to holding `voltage` as they get.
fn real(net: &Net, supply: f64, voltage: f64) -> (f64, f64) {
    let table = if net.0["_object"]["trafo3w"].is_null() {
        "trafo"
    } else {
        "trafo3w"
    };
    let at = |tap: f64| state(&net.clone().set(table, "tap_pos", tap).area().day(), supply);
    let slope = at(1.0).0 - at(0.0).0;
    at((0..25).fold(0.0, |tap: f64, _| {
        (tap + (voltage - at(tap).0) / slope).clamp(-9.0, 9.0)
    }))
}

/// Over the model's edge: the least and the most of the real busbar's voltage, and its highest loading.
fn worst(net: &Net) -> ([f64; 2], f64) {
    let (mut voltages, mut highest) = ([1.01_f64; 2], 0.0_f64);
    for net in edge(net).map(|power| loaded(net, power)) {
        for (supply, aim) in SUPPLY.into_iter().flat_map(|it| BAND.map(|aim| (it, aim))) {
            let (voltage, loading) = real(&net, supply, aim);
            voltages = [voltages[0].min(voltage), voltages[1].max(voltage)];
            highest = highest.max(loading);
        }
    }
    (voltages, highest)
}

#[track_caller]
fn assert_safe_and_tight(net: &Net) {
    let (voltages, loading) = worst(net);
    assert_near(&voltages, &BAND, 1e-6);
    assert!((0.97..1.0 + 1e-6).contains(&loading), "{loading}");
}

#[test]
fn unlike_ratios_in_parallel_keep_their_ratings() {
    for unlike in [
        json!({"vn_hv_kv": 115}),
        json!({"vn_lv_kv": 21}),
        json!({"tap_step_percent": 1.25}),
    ] {
        assert_safe_and_tight(&bank(&[json!({"vk_percent": 6}), unlike]));
    }
}

#[test]
fn unlike_magnetising_currents_in_parallel_keep_their_ratings() {
    assert_safe_and_tight(&bank(&[
        json!({"i0_percent": 0.1}),
        json!({"i0_percent": 2}),
    ]));
}

#[test]
fn the_busbar_stays_in_the_band_where_the_taps_end() {
    assert_safe_and_tight(&bank(&[
        json!({"vk_percent": 18, "tap_step_percent": 1.25}),
    ]));
}

#[test]
fn taps_on_the_low_side_regulate_too() {
    assert_safe_and_tight(&bank(&[json!({"tap_side": "lv", "vk_percent": 16})]));
}

fn breaker(net: Net, [bus, element]: [usize; 2], kiloamperes: f64) -> Net {
    let cells =
        json!({"bus": bus, "element": element, "et": "b", "closed": true, "in_ka": kiloamperes});
    net.add("switch", cells)
}

#[test]
fn rated_breakers_hide_no_tap_changer_and_keep_their_ratings() {
    let high = |net: Net| net.with("bus", json!({"vn_kv": 110}));
    let incomer = breaker(
        high(bank(&[json!({"hv_bus": 4}), json!({"hv_bus": 4})])),
        [0, 4],
        0.07,
    );
    let bay = breaker(bank(&[json!({}), json!({"lv_bus": 2})]), [2, 1], 0.2);
    for net in [incomer, bay] {
        assert_near(&[state(&regulated(&net).day(), 1.01).0], &[1.01], 1e-7);
        assert_safe_and_tight(&net);
    }
}

#[test]
fn a_rated_coupler_between_two_busbars_keeps_its_rating_and_theirs() {
    let pair = bank(&[
        json!({}),
        json!({"lv_bus": 2, "vk_percent": 8, "vn_hv_kv": 112}),
    ]);
    let pair = pair.with("load", json!({"bus": 2}));
    for kiloamperes in [0.2, 2.0] {
        let net = breaker(pair.clone(), [1, 2], kiloamperes);
        let (voltages, loading) = worst(&net);
        assert_near(&voltages, &BAND, 1e-6);
        assert!((0.95..1.0 + 1e-6).contains(&loading), "{loading}");
        let ring = net.with("line", json!({"from_bus": 1, "to_bus": 2}));
        regulated(&ring).is_refused(&["trafo 1", "parallel"]);
    }
}

pub fn three_windings() -> Net {
    let mut cells = json!({"hv_bus": 0, "mv_bus": 1, "lv_bus": 2, "vn_hv_kv": 110, "pfe_kw": 10, "i0_percent": 0.3,
        "tap_side": "hv", "tap_min": -9, "tap_max": 9, "tap_neutral": 0, "tap_step_percent": 1.5, "tap_changer_type": "Ratio",
        "vn_mv_kv": 20, "vn_lv_kv": 20, "shift_mv_degree": 0, "shift_lv_degree": 150});
    for (side, mva, percent) in [("hv", 12, 12), ("mv", 10, 6), ("lv", 4, 8)] {
        cells[format!("sn_{side}_mva")] = mva.into();
        cells[format!("vk_{side}_percent")] = percent.into();
        cells[format!("vkr_{side}_percent")] = 0.3.into();
    }
    bare().with("trafo3w", cells)
}

#[test]
fn three_windings_regulate_if_one_is_idle_and_are_refused_if_not() {
    let net = loaded(&three_windings(), Complex::ZERO);
    assert_safe_and_tight(&net);
    let open = json!({"bus": 2, "element": 0, "et": "t3", "closed": false});
    for (side, is_at_star) in [("hv", true), ("mv", true), ("mv", false)] {
        let net = net
            .clone()
            .add("switch", open.clone())
            .set("trafo3w", "tap_side", side);
        let net = net.set("trafo3w", "tap_step_degree", 0);
        assert_safe_and_tight(&net.set("trafo3w", "tap_at_star_point", is_at_star));
    }
    regulated(&net.with("load", json!({"bus": 2}))).is_refused(&["trafo3w 0", "both"]);
}

#[test]
fn version_2_moves_star_point_taps_by_its_own_law() {
    let open = json!({"bus": 2, "element": 0, "et": "t3", "closed": false});
    let net = loaded(&three_windings(), Complex::ZERO)
        .add("switch", open)
        .entry("format_version", json!("2.14.0"))
        .set("trafo3w", "tap_at_star_point", true)
        .set("trafo3w", "tap_step_percent", 1.0)
        .set("trafo3w", "tap_pos", 2);
    for side in ["hv", "mv"] {
        for degrees in [json!(0), json!(null)] {
            let net = net.clone().set("trafo3w", "tap_side", side);
            assert_safe_and_tight(&net.set("trafo3w", "tap_step_degree", degrees));
        }
    }
}

#[test]
fn taps_below_the_star_point_keep_the_idle_bus_within_its_limits() {
    let limited = |net: Net, [least, most]: [f64; 2]| {
        (net.set("bus", "min_vm_pu", least)).set("bus", "max_vm_pu", most)
    };
    let net =
        three_windings()
            .set("trafo3w", "tap_side", "mv")
            .set("trafo3w", "tap_step_degree", 0);
    for is_at_star in [true, false] {
        let net = net.clone().set("trafo3w", "tap_at_star_point", is_at_star);
        let net = limited(net, [0.93, 1.09]);
        let mut lowest = 1.0_f64;
        for net in edge(&net).map(|power| loaded(&net, power)) {
            for supply in SUPPLY {
                for tap in -9..=9 {
                    let day = net.clone().set("trafo3w", "tap_pos", tap).area().day();
                    let period = day.period(0);
                    let (_, voltages) = day.solve(&period, &period.plan, supply).unwrap();
                    let at = |name: &str| {
                        let bus = day.network.buses.iter().position(|it| it.name == name);
                        voltages[bus.unwrap()].norm()
                    };
                    if (BAND[0]..=BAND[1]).contains(&at("bus 1")) {
                        assert!((0.93..=1.09).contains(&at("bus 2")), "{}", at("bus 2"));
                        lowest = lowest.min(at("bus 2"));
                    }
                }
            }
        }
        assert!(lowest < 0.94, "{lowest}");
        regulated(&limited(net, [0.98, 1.09])).is_refused(&["idle winding"]);
    }
}

#[test]
fn a_spare_with_no_taps_is_refused_once_it_is_switched_in() {
    let net = bank(&[
        json!({}),
        json!({"tap_min": null, "tap_max": null, "in_service": false}),
    ]);
    for more in ["", "regulated_substation = true"] {
        let area = regulated(&net).setting(more).area();
        let mut conditions = all_periods(&area);
        area.day(&conditions).unwrap();
        conditions.branches = [(1, false), (2, true)].into();
        let refusal = area.day(&conditions).unwrap_err().to_string();
        assert!(
            refusal.contains("trafo 1") && refusal.contains("no on-load"),
            "{refusal}"
        );
    }
}

#[test]
fn a_tap_changer_that_feeds_the_area_is_never_held_fixed_unasked() {
    let behind_a_line = bank(&[json!({"hv_bus": 4})])
        .with("bus", json!({"vn_kv": 110}))
        .with("line", json!({"from_bus": 0, "to_bus": 4}));
    let beside_a_fixed_one = bank(&[json!({}), json!({"lv_bus": 2, "tap_max": -9})]);
    for (net, place) in [(behind_a_line, "line 0"), (beside_a_fixed_one, "trafo 1")] {
        regulated(&net).is_refused(&[place, "trafo 0", "regulated_substation = false"]);
        regulated(&net)
            .setting("regulated_substation = false")
            .day();
    }
}

#[test]
fn an_unrated_transformer_leaves_room_within_the_grids_limits() {
    let stock = crate::sample::sample().with("0.02 0.03 0 8 0 0 0", "0.002 0.03 0 0 0 0 1");
    let stock = stock.with("9 -9 1.03 10 1 9 -9", "999 -999 1.03 10 1 999 -999");
    let day = stock.setting("regulated_substation = true\n").day();
    assert!(
        day.exchange
            .ranges
            .iter()
            .all(|it| (900.0..999.0).contains(&it[1]))
    );
}

#[test]
fn import_takes_the_band_from_the_tap_controller() {
    let import = flexgate_grid::Import {
        start: "2027-06-01T10:00:00Z".parse().ok(),
        ..plain()
    };
    for (saved, band) in [
        (
            json!({"element": "trafo", "element_index": 0, "side": "lv", "vm_set_pu": 1.04}),
            [1.03, 1.05],
        ),
        (
            json!({"trafotable": "trafo", "tid": 0, "side": "lv", "vm_lower_pu": 0.98, "vm_upper_pu": 1.02}),
            [0.98, 1.02],
        ),
    ] {
        let object = json!({"_class": "DiscreteTapControl", "_object": saved.to_string()});
        // Only the controller shows that these taps move under load.
        let net = bank(&[json!({"autoTap": 0})]).with("controller", json!({"object": object}));
        let day = imported(&import, &loaded(&net, Complex::new(4.0, 3.0))).unwrap();
        assert_eq!(day.band, band);
        assert_near(&[state(&day, band[0]).0], &band[..1], 1e-7);
    }
}

#[test]
fn the_band_takes_in_a_controller_that_hunts() {
    let saved = json!({"element": "trafo", "element_index": 0, "side": "lv", "vm_lower_pu": 1.009, "vm_upper_pu": 1.011});
    let object = json!({"_class": "DiscreteTapControl", "_object": saved.to_string()});
    let net = bank(&[json!({"tap_step_percent": 1.5})]);
    regulated(&net).day();
    let net = net.with("controller", json!({"object": object}));
    regulated(&net).is_refused(&["its steps may give 0.988"]);
    let import = flexgate_grid::Import {
        start: "2027-06-01T10:00:00Z".parse().ok(),
        ..plain()
    };
    let [low, high] = imported(&import, &loaded(&net, Complex::ONE)).unwrap().band;
    assert!(low < 1.011 - 0.015 && high > 1.009 + 0.015, "{low} {high}");
}

#[test]
fn a_substation_that_loses_its_tap_changer_has_lost_a_limit() {
    let then = bank(&[json!({})]);
    let now = regulated(&bank(&[json!({"autoTap": 0})])).area();
    let then = regulated(&then).area();
    assert!(now.lost_limits(&then).unwrap().contains("tap changer"));
    assert_eq!(
        [then.lost_limits(&now), now.lost_limits(&now)],
        [None, None]
    );
}

#[test]
fn closing_a_cable_that_ends_at_a_dead_bus_keeps_its_charging() {
    let net = town().with("bus", json!({"vn_kv": 20, "in_service": false}));
    let area = net
        .with("line", json!({"from_bus": 3, "to_bus": 4}))
        .area()
        .area();
    let mut conditions = all_periods(&area);
    let saved = area.day(&conditions).unwrap().plan_exchange(0);
    conditions.branches.insert(2, true);
    assert_eq!(area.day(&conditions).unwrap().plan_exchange(0), saved);
}

#[test]
fn a_band_narrower_than_a_step_is_refused_and_never_imported() {
    let net = bank(&[json!({"tap_step_percent": 2.5, "tap_min": -6, "tap_max": 6})]);
    regulated(&net).is_refused(&["trafo 0", "widen interface_voltage_pu"]);
    let import = flexgate_grid::Import {
        start: Some("2027-06-01T00:00:00Z".parse().unwrap()),
        ..plain()
    };
    let day = imported(&import, &loaded(&net, Complex::ONE)).unwrap();
    assert_near(&day.band, &[1.003, 1.037], 1e-6);
}

#[test]
fn a_standby_cable_on_the_high_side_counts_towards_the_grids_limits_and_its_own() {
    let net = bank(&[json!({})]).set("ext_grid", "min_q_mvar", -8);
    let standby = |kiloamperes: f64| {
        let cable = json!({"from_bus": 0, "to_bus": 4, "length_km": 10, "c_nf_per_km": 144, "max_i_ka": kiloamperes});
        let net = net
            .clone()
            .with("bus", json!({"vn_kv": 110}))
            .with("line", cable);
        regulated(&net.add(
            "switch",
            json!({"bus": 4, "element": 0, "et": "l", "closed": false}),
        ))
    };
    let charging = (110.0 * SUPPLY[1]).powi(2) * 100.0 * std::f64::consts::PI * 144e-8;
    let least = standby(0.6).day().exchange.ranges[1][0];
    assert_near(&[least], &[charging - 8.0], 0.01);
    standby(0.02).is_refused(&["line 0", "more current than its limit"]);
}

/// The most by which a step of the real taps jumps over the band, at any supply.
fn widest_jump(net: &Net) -> f64 {
    let at = |tap: i32| net.clone().set("trafo", "tap_pos", tap).area().day();
    let mut days = Vec::from_iter((-9..=9).map(at));
    days.sort_by(|a, b| state(a, 1.0).0.total_cmp(&state(b, 1.0).0));
    let jump = |pair: &[Day]| {
        let supply = (0..20).fold(1.0, |it, _| it + 0.6 * (BAND[0] - state(&pair[0], it).0));
        let supply = f64::clamp(supply, SUPPLY[0], SUPPLY[1]);
        let [below, above] = [0, 1].map(|it| state(&pair[it], supply).0);
        (above - BAND[1]).min(if below < BAND[0] + 1e-7 { 1.0 } else { 0.0 })
    };
    days.windows(2).map(jump).fold(0.0, f64::max)
}

#[test]
fn no_step_jumps_over_the_band_under_load() {
    let net = bank(&[json!({"vk_percent": 16, "tap_step_percent": 1.78})]);
    let edge = Vec::from_iter(edge(&net));
    for &power in &edge {
        let jump = widest_jump(&loaded(&net, power));
        assert!(jump < 1e-6, "{jump} at {power}");
    }
    assert!(widest_jump(&loaded(&net, edge[3] * 1.3)) > 1e-5);
}

#[test]
fn a_standby_cable_counts_alike_if_it_has_joints_or_ends_at_an_empty_bus() {
    let net = bank(&[json!({})]).set("ext_grid", "min_q_mvar", -8);
    let net = (0..3).fold(net, |net, _| {
        net.with("bus", json!({"vn_kv": 110, "max_vm_pu": 1.1}))
    });
    let cable = |net: Net, [from, to]: [usize; 2]| {
        let cells = json!({"from_bus": from, "to_bus": to, "length_km": 5, "c_nf_per_km": 144, "max_i_ka": 0.6});
        net.with("line", cells)
    };
    let ended = breaker(cable(cable(net, [0, 4]), [5, 4]), [5, 6], 1.0);
    let open = json!({"bus": 5, "element": 1, "et": "l", "closed": false});
    let charging = (110.0 * SUPPLY[1]).powi(2) * 100.0 * std::f64::consts::PI * 144e-8;
    for net in [ended.clone().add("switch", open), ended.clone()] {
        let day = regulated(&net).day();
        assert_near(&[day.exchange.ranges[1][0]], &[charging - 8.0], 0.01);
        assert_near(&[state(&day, 1.01).0], &[1.01], 1e-7);
        // Each half alone draws 0.015 kA.
        regulated(&net.clone().set("line", "max_i_ka", 0.02))
            .is_refused(&["line 0", "more current than its limit"]);
        regulated(&net.set("bus", "max_vm_pu", SUPPLY[1])).is_refused(&["bus 4", "voltage"]);
    }
    regulated(&ended.with("load", json!({"bus": 6})))
        .setting("regulated_substation = true")
        .is_refused(&["line 0"]);
}

#[test]
fn a_spare_transformer_counts_towards_the_breaker_in_front_of_it() {
    let spare = json!({"hv_bus": 4, "lv_bus": 2, "i0_percent": 5});
    let open = json!({"bus": 2, "element": 1, "et": "t", "closed": false});
    let net = bank(&[json!({"hv_bus": 4}), spare]).with("bus", json!({"vn_kv": 110}));
    let (_, loading) = worst(&breaker(net.add("switch", open), [0, 4], 0.03));
    assert!((0.95..1.0 + 1e-6).contains(&loading), "{loading}");
}

#[test]
fn a_spare_with_three_windings_that_is_live_from_the_high_side_is_idle() {
    let open = |bus: usize| json!({"bus": bus, "element": 0, "et": "t3", "closed": false});
    let spare = (three_windings().set("trafo3w", "tap_pos", -4))
        .add("switch", open(1))
        .add("switch", open(2));
    let both = spare
        .clone()
        .with("trafo", json!({"hv_bus": 0, "lv_bus": 1}))
        .set("trafo", "tap_changer_type", "Ratio");
    let most_export = |net: Net| {
        let day = regulated(&net.set("ext_grid", "min_p_mw", -1)).day();
        day.exchange.ranges[0][0]
    };
    let day = spare.area().day();
    let (drawn, _) = day.solve(&day.period(0), &[], SUPPLY[0]).unwrap();
    let drawn = drawn.re * day.network.base_mva;
    assert!(drawn > 0.009);
    let gained = most_export(bank(&[json!({})])) - most_export(both);
    assert_near(&[gained], &[drawn], 1e-7);
}

#[test]
fn a_transformer_with_no_resistance_regulates() {
    let lossless = json!({"vkr_percent": 0, "pfe_kw": 0, "i0_percent": 0, "shift_degree": 0});
    assert_safe_and_tight(&bank(&[lossless]));
}

#[test]
fn taps_that_pandapower_never_moves_are_not_counted_on() {
    let open = json!({"bus": 2, "element": 0, "et": "t3", "closed": false});
    let net = loaded(&three_windings(), Complex::ZERO)
        .add("switch", open)
        .set("trafo3w", "tap_at_star_point", true);
    for side in ["hv", "mv"] {
        let net = net.clone().set("trafo3w", "tap_side", side);
        regulated(&net).is_refused(&["trafo3w 0", "tap_step_degree"]);
        // Taps that stay as they were saved are read as pandapower reads them.
        net.area().setting("regulated_substation = false").day();
    }
}
