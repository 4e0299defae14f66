//! References that outlive their file, and limits that the next file loses.

use flexgate_grid::matpower::{Case, Part};
use flexgate_grid::{Area, Elements, Fitting, List, Mention, Reference};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::net::{Net, town};
use crate::sample::{NETWORK, sample};

fn row(elements: &Elements, reference: &str) -> Result<usize, String> {
    elements.row(&reference.into())
}

fn kept(then: &Net, now: &Net, reference: &str) -> Result<(), String> {
    let [then, now] = [then, now].map(|it| it.area().area());
    let rows = [Mention::of_switching(reference.into(), true)];
    fits((&then, &rows), (&now, &rows))
}

/// As the scheduler judges a new case.
fn kept_in_case([then, now]: [&Case; 2], part: Part, reference: &Reference) -> Result<(), String> {
    let before = then.elements(part);
    let meant = before.identity(before.row(reference).unwrap());
    now.renumbering(then)
        .check_reference(reference, &meant, &now.elements(part))
}

/// As an area judges new files, with the rows of a live list.
pub fn fits(then: (&Area, &[Mention]), now: (&Area, &[Mention])) -> Result<(), String> {
    let layouts = [then.0.layout(), now.0.layout()];
    let [in_force, rows] = [then, now]
        .map(|(area, rows)| [area.listed_devices(), area.listed_controls(), rows.into()].concat());
    let list = List {
        file: "devices.csv",
        rows,
        in_force,
        ..List::default()
    };
    Fitting::fit_all(&mut [(&Fitting::new("network", &layouts[0], &layouts[1]), list)])?;
    now.0.check_device_ids(then.0)
}

pub fn follows(now: &Area, then: &Area) -> Result<(), String> {
    fits((then, &[]), (now, &[]))
}

fn keeps_outage(now: &Area, then: &Area, id: &str) -> Result<(), String> {
    let rows = Mention::of_outages(&[id.to_owned()].into());
    fits((then, &rows), (now, &rows))
}

fn with_switches(net: Net, switches: &[(u64, &str)]) -> Net {
    switches.iter().fold(net, |net, (bus, name)| {
        let cells = json!({"bus": 2, "element": bus, "et": "b", "closed": false, "name": name});
        net.add("switch", cells)
    })
}

fn case(code: &str) -> Case {
    Case::parse("grid.m", format!("{NETWORK}{code}").as_bytes()).unwrap()
}

#[test]
fn a_branch_is_found_by_its_row_its_index_its_name_or_its_buses() {
    let net = with_switches(town(), &[(1, "Coupler A"), (3, "12"), (3, "")]);
    let area = net.area().area();
    let found = |reference| row(area.branches(), reference);
    for reference in [
        "4",
        "switch:0",
        "Switch:0",
        " coupler a",
        "bus:1-2",
        "bus:2-1",
    ] {
        assert_eq!(found(reference), Ok(4), "{reference}");
    }
    assert_eq!([found("name:12"), found("bus:2-3#2")], [Ok(5), Ok(6)]);
    for (reference, words) in [
        ("0", "from 1 to 6"),
        ("12", "from 1 to 6"),
        ("switch:3", "line:0"),
        ("bus:2-3#0", "no branch"),
        ("", "no branch"),
        ("bus:2-3", "switch:1 or switch:2"),
    ] {
        assert!(
            found(reference).is_err_and(|it| it.contains(words)),
            "{reference}"
        );
    }
}

#[test]
fn one_more_line_moves_a_switchs_row_but_not_its_index_or_name() {
    let then = with_switches(town(), &[(1, "a"), (3, "b")]);
    let now = (then.clone()).with("line", json!({"from_bus": 1, "to_bus": 3}));
    let refusal = kept(&then, &now, "5").unwrap_err();
    assert!(
        refusal.contains("is switch:0") && refusal.ends_with("call it switch:1"),
        "{refusal}"
    );
    for reference in ["1", "switch:1", "b"] {
        assert_eq!(kept(&then, &now, reference), Ok(()));
    }
}

#[test]
fn a_fresh_index_is_noticed_and_a_new_name_or_rating_is_no_move() {
    for [first, second] in [[(1, ""), (3, "")], [(3, "a"), (3, "b")]] {
        let then = with_switches(town(), &[first, second]);
        let now = with_switches(town(), &[second, first]);
        assert!(kept(&then, &now, "switch:0").is_err());
    }
    let then = with_switches(town(), &[(1, "a"), (3, "b")]);
    let now = with_switches(town(), &[(1, "c"), (3, "b")]).set("switch", "in_ka", 0.4);
    assert_eq!(kept(&then, &now.entry("sn_mva", json!(10)), "4"), Ok(()));
}

/// Rows are shuffled, dropped and added, among few buses so that most have twins.
#[test]
fn no_edit_of_a_case_moves_a_reference_unnoticed() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut moved, mut stayed) = (0, 0);
    for _ in 0..300 {
        let mut then = case("");
        let model = then.branches[0].clone();
        then.branches = vec![model; 9];
        for (it, serial) in then.branches.iter_mut().zip(1..) {
            (it.to, it.impedance.re) = (random.random_range(1..4), serial.into());
        }
        let mut now = then.clone();
        then.branches.remove(random.random_range(0..9));
        now.branches.remove(random.random_range(0..9));
        now.branches[random.random_range(3..8)..].shuffle(&mut random);
        let [before, after] = [&then, &now].map(|it| it.elements(Part::Branches));
        let names = ["bus:1-2", "bus:1-2#1", "bus:1-3#2", "bus:4-1#3"].map(Reference::from);
        for reference in (1..=8).map(Reference::Row).chain(names) {
            let (Ok(old), Ok(new)) = (before.row(&reference), after.row(&reference)) else {
                continue;
            };
            let (old, new) = (&then.branches[old - 1], &now.branches[new - 1]);
            // One that is replaced where it stood can't be told from one that is rebuilt.
            if !now.branches.contains(old) && !then.branches.contains(new) {
                continue;
            }
            let verdict = kept_in_case([&then, &now], Part::Branches, &reference);
            assert_eq!(verdict.is_ok(), old == new, "{reference}: {verdict:?}");
            *(if old == new { &mut stayed } else { &mut moved }) += 1;
        }
    }
    assert!(moved > 500 && stayed > 500, "{moved} {stayed}");
}

#[test]
fn like_twins_keep_their_rows_until_their_number_changes() {
    let twice = "mpc.gen = [mpc.gen; mpc.gen];";
    let check = |code: &str| kept_in_case([&case(twice), &case(code)], Part::Generators, &1.into());
    assert_eq!(check(twice), Ok(()));
    assert_eq!(check(&format!("{twice} mpc.gen(1, 9) = 7;")), Ok(()));
    assert!(check("").is_err() && check(&twice.repeat(2)).is_err());
}

#[test]
fn a_devices_index_must_stay_with_it_and_its_own_name_may_move() {
    let plants = |buses: [u64; 2]| {
        let net = (buses.iter()).fold(town(), |net, bus| net.with("sgen", json!({"bus": bus})));
        net.area().area()
    };
    let check = |buses| keeps_outage(&plants(buses), &plants([1, 2]), "sgen:0");
    assert_eq!(check([1, 3]), Ok(()));
    assert!(check([2, 1]).is_err_and(|it| it.ends_with("call it sgen:1")));
    let moved = sample().with("roof,3", "roof,4").area();
    assert_eq!(keeps_outage(&moved, &sample().area(), "roof"), Ok(()));
}

#[test]
fn a_device_must_follow_its_bus_to_a_new_number() {
    let area = |names: [&str; 2], bus: u64| {
        let net = (names.iter()).fold(town(), |net, name| net.with("bus", json!({"name": name})));
        let mut sample = net.area();
        sample.devices += &format!("mill,{bus},load,1\n");
        sample.area()
    };
    let check = |names, bus| follows(&area(names, bus), &area(["east", "west"], 4));
    assert!(check(["west", "east"], 4).is_err_and(|it| it.contains("now bus 5:")));
    for (names, bus) in [
        (["west", "east"], 5),
        (["north", "west"], 4),
        (["east", "west"], 5),
    ] {
        assert_eq!(check(names, bus), Ok(()));
    }
}

#[test]
fn a_limit_that_is_lost_is_named_and_one_that_changes_is_not() {
    let renumbered = "mpc.bus(:, 1) = mpc.bus(:, 1) + 10; mpc.gen(1, 1) = 11;
        mpc.branch(:, 1:2) = mpc.branch(:, 1:2) + 10;";
    let unrated = format!("{renumbered} mpc.branch(3, 6) = 0;");
    for (code, lost) in [
        (
            "mpc.branch(:, 6) = 0;",
            Some("ratings: bus:1-2, bus:2-3, bus:2-4"),
        ),
        ("mpc.branch(2, 6) = 9900;", Some("ratings: bus:2-3")),
        ("mpc.bus(3, 12) = 2;", Some("voltage limit: bus 3")),
        (&unrated, Some("ratings: bus:12-14")),
        (renumbered, None),
        ("mpc.branch(:, 6) = 12; mpc.bus(3, 12) = 1.1;", None),
        ("mpc.branch(3, :) = [];", None),
        ("mpc.branch(4, :) = [3 4 0 0 0 0 0 0 0 0 0 0 0];", None),
    ] {
        let mut changed = sample().then(code);
        changed.devices = "id,bus,kind,p_mw".into();
        let of_area = changed.area().lost_limits(&sample().area());
        assert_eq!(of_area, case(code).lost_limits(&case("")));
        assert_eq!(of_area.is_some(), lost.is_some(), "{code}");
        assert!(
            of_area.zip(lost).is_none_or(|it| it.0.ends_with(it.1)),
            "{code}"
        );
        assert_eq!(case(code).lost_limits(&case(code)), None);
    }
    for (table, column) in [
        ("line", "max_i_ka"),
        ("bus", "max_vm_pu"),
        ("ext_grid", "max_p_mw"),
    ] {
        let then = town().set(table, column, 1.05).area().area();
        let now = town().column(table, column, None).area().area();
        assert!(now.lost_limits(&then).is_some() && then.lost_limits(&now).is_none());
    }
}

#[test]
fn a_name_that_an_export_counts_hides_no_move() {
    for [first, second] in [["Switch 0", "Switch 1"], ["S101", "S102"]] {
        let then = with_switches(town(), &[(1, first)]);
        let now = with_switches(town(), &[(3, first), (1, second)]);
        for reference in ["switch:0", first] {
            assert!(kept(&then, &now, reference).is_err_and(|it| it.ends_with("call it switch:1")));
        }
        let appended = with_switches(town(), &[(1, first), (3, second)]);
        assert_eq!(
            kept(&then, &appended.set("switch", "in_ka", 0.4), first),
            Ok(())
        );
    }
    let [then, rebuilt] = [1, 3].map(|bus| with_switches(town(), &[(bus, "Mill Lane 17")]));
    assert_eq!(kept(&then, &rebuilt, "Mill Lane 17"), Ok(()));
}

#[test]
fn a_number_that_is_also_a_name_is_not_taken_for_a_row() {
    let area = with_switches(town(), &[(1, "005"), (3, "004"), (3, "6")])
        .area()
        .area();
    let found = |cell: &str| {
        let table = flexgate_grid::table::Table::parse(
            "list",
            format!("branch\n{cell}").as_bytes(),
            &["branch"],
        )
        .unwrap();
        let reference = area
            .branches()
            .reference_in(table.rows().next().unwrap(), "branch");
        reference.map(|it| area.branches().row(&it).unwrap())
    };
    assert_eq!(
        ["005", "\"004\"", "6", "1"].map(found),
        [4, 5, 6, 1].map(Ok)
    );
    assert!(found("5").is_err_and(|it| it.to_string().contains("name:005")));
}

#[test]
fn a_case_keeps_its_other_limits_too() {
    let limited = "mpc.branch(:, 8) = 15; mpc.branch(:, 12) = -4; mpc.branch(:, 13) = 4;";
    let lost = |code: &str| case(&format!("{limited}{code}")).lost_limits(&case(limited));
    for (code, words) in [
        ("mpc.branch(2, 8) = 9999;", "emergency ratings: bus:2-3"),
        ("mpc.branch(2, 13) = 360;", "angle limit: bus:2-3"),
        ("mpc.gen(1, 4) = 9999;", "lost a limit: bus:1"),
    ] {
        assert!(lost(code).is_some_and(|it| it.ends_with(words)), "{code}");
    }
    assert_eq!(
        lost("mpc.branch(:, 8) = 0; mpc.branch(:, 13) = 30; mpc.gen(1, 4) = 900;"),
        None
    );
}

#[test]
fn a_unit_that_starts_or_stops_loses_no_limit_and_hides_no_loss() {
    let pair = "mpc.gen = [mpc.gen; mpc.gen]; mpc.gen(2, 4) = 9999; mpc.gen(2, 8) = 0;";
    let lost = |code: &str| case(&format!("{pair}{code}")).lost_limits(&case(pair));
    assert_eq!(lost("mpc.gen(1, 8) = 0; mpc.gen(2, 8) = 1;"), None);
    assert!(lost("mpc.gen(1, 4) = 9999;").is_some());
}

/// Flexible plants, by their names, buses and saved powers.
fn plants(all: &[(&str, u64, f64)]) -> Area {
    let add = |net: Net, (name, bus, mw): &(_, _, _)| {
        net.with(
            "sgen",
            json!({"name": name, "bus": bus, "p_mw": mw, "controllable": true}),
        )
    };
    all.iter().fold(town(), add).area().area()
}

#[test]
fn a_flexible_device_keeps_its_id_through_ordinary_changes_and_passes_it_to_no_other() {
    let named = [("Farm", 1, 2.0), ("Barn", 1, 1.0), ("Mill", 3, 1.0)];
    let unnamed = [("", 1, 2.0), ("", 1, 1.0), ("", 3, 0.7)];
    for (then, now, is_kept) in [
        (
            named,
            &[("Farm", 3, 0.5), ("Barn", 1, 2.0), ("Mill", 1, 2.0)][..],
            true,
        ),
        (named, &[("Farm PV", 1, 0.5), ("Barn", 1, 0.2)], true),
        (unnamed, &[("", 1, 1.0), ("", 1, 0.5), ("", 3, 0.35)], true),
        (
            unnamed,
            &[("", 1, 0.0), ("", 1, 0.0), ("", 3, 0.0), ("", 1, 0.0)],
            true,
        ),
        (unnamed, &[("", 1, 2.0), ("", 3, 1.0), ("", 3, 0.7)], true),
        (unnamed, &[("", 1, 0.3)], true),
        (named, &[("Barn", 1, 2.0), ("Farm", 1, 1.0)], false),
        (named, &[("Barn", 1, 0.3)], false),
        (named, &[named[0], named[1], ("Quarry", 2, 1.0)], false),
        (unnamed, &[("", 1, 1.0), ("", 1, 2.0), ("", 3, 0.7)], false),
        (unnamed, &[("", 1, 0.2), ("", 3, 0.1)], false),
    ] {
        let verdict = follows(&plants(now), &plants(&then));
        assert_eq!(verdict.is_ok(), is_kept, "{now:?}: {verdict:?}");
    }
}

#[test]
fn imported_twins_are_told_apart_by_their_profiles() {
    let [then, now] = [[0, 1], [1, 0]].map(|[a, b]| {
        let mut sample = town().area();
        sample.devices =
            format!("id,bus,kind,p_mw,profile\nsgen:{a},1,solar,1,sun\nsgen:{b},1,solar,1,east\n");
        sample.profiles = "time,sun,east\n2027-06-01T12:00:00Z,1,0.5\n".into();
        sample.area()
    });
    assert!(follows(&now, &then).is_err());
}

#[test]
fn a_limit_follows_its_branch_or_bus_to_another_number() {
    let spurs = "mpc.branch(2, 6) = 0; mpc.bus(3, 12) = 2; mpc.branch(3, 3) = 0.07;";
    let traded = format!(
        "{spurs} mpc.bus(3, 1) = 4; mpc.bus(4, 1) = 3; mpc.branch(2, 2) = 4; mpc.branch(3, 2) = 3;"
    );
    let lost = |code: &str| case(&format!("{traded}{code}")).lost_limits(&case(spurs));
    assert_eq!(lost(""), None);
    let hidden = lost("mpc.branch(2, 6) = 9; mpc.branch(3, 6) = 0;");
    assert!(hidden.is_some_and(|it| it.ends_with("ratings: bus:2-3")));
}

#[test]
fn a_point_inside_equipment_needs_no_voltage_limit_of_its_own() {
    let lost = |buses: &str| {
        let code = format!(
            "mpc.bus({buses}, 3:4) = 0; mpc.bus({buses}, 12) = 1.5; mpc.bus({buses}, 13) = 0.5;"
        );
        case(&code).lost_limits(&case(""))
    };
    assert_eq!(lost("3"), None);
    assert!(lost("2:4").is_some());
}

#[test]
fn neither_new_couplers_nor_new_impedances_hide_a_renumbering() {
    let then = "mpc.branch(3, 3) = 0.07; mpc.bus(4, 10) = 110;";
    let traded = format!(
        "{then} mpc.bus(3, 1) = 4; mpc.bus(4, 1) = 3; mpc.branch(2, 2) = 4; mpc.branch(3, 2) = 3;"
    );
    let coupler = |bus| {
        let (row, busbar) = (bus + 3, bus + 4);
        format!(
            "mpc.bus({busbar}, :) = [{busbar} 1 0 0 0 0 1 1 0 20 1 1.1 0.9]; mpc.branch({row}, :) = [{bus} {busbar} 0 0 0 0 0 0 0 0 1 0 0];"
        )
    };
    let others = "mpc.branch(:, 4) = mpc.branch(:, 4) * 1.01;".to_owned();
    for change in [String::from_iter((1..=4).map(coupler)), others] {
        let [kept, now] = [then, &traded].map(|it| case(&format!("{it}{change}")));
        assert!(kept.renumbering(&case(then)).is_empty(), "{change}");
        assert!(now.renumbering(&case(then)).check(4).is_err(), "{change}");
        assert_eq!(now.lost_limits(&case(then)), None);
    }
}

#[test]
fn ratings_tell_plants_at_one_bus_apart_whatever_their_powers() {
    let rated = |all: &[(&str, f64)], mw: f64| {
        let add = |net: Net, (name, mva): &(_, _)| {
            net.with(
                "sgen",
                json!({"name": name, "sn_mva": mva, "p_mw": mw, "controllable": true}),
            )
        };
        all.iter().fold(town(), add).area().area()
    };
    let pair = &[("", 1.0), ("", 3.0)][..];
    for (then, now, is_kept) in [
        (pair, pair, true),
        (pair, &[("", 3.0), ("", 3.0)], true),
        (pair, &[("", 1.0)], true),
        (pair, &[("Mill", 2.0), ("Yard", 3.0)], true),
        (
            &[("Mill", 1.0), ("Yard", 3.0)],
            &[("Mill", 3.0), ("Yard", 1.0)],
            true,
        ),
        (pair, &[("", 3.0), ("", 1.0)], false),
        (pair, &[("", 3.0)], false),
        (&[("Mill", 1.0)], &[("Yard", 3.0)], false),
    ] {
        let verdict = follows(&rated(now, 0.7), &rated(then, 0.4));
        assert_eq!(verdict.is_ok(), is_kept, "{now:?}");
    }
}

#[test]
fn a_plant_that_seems_to_move_into_a_like_ones_place_has_taken_its_id() {
    let unnamed = |buses: &[u64]| plants(&Vec::from_iter(buses.iter().map(|it| ("", *it, 1.0))));
    for (then, now, is_kept) in [
        (&[1, 1, 3, 3][..], &[1, 3][..], false),
        (&[1, 3], &[1, 1, 3, 3], false),
        (&[1, 1, 3, 3], &[1, 3, 1, 3], false),
        (&[1, 1, 3, 3], &[1, 3, 3, 3], true),
        (&[1, 1, 3, 3], &[1, 2, 3], true),
        (&[1, 1, 3, 3], &[2, 2, 3, 3], true),
        (&[1, 1, 3, 3], &[1, 1], true),
        (&[1, 3], &[1, 3, 1, 3], true),
    ] {
        let verdict = follows(&unnamed(now), &unnamed(then));
        assert_eq!(verdict.is_ok(), is_kept, "{now:?}: {verdict:?}");
    }
    let then = [("Farm", 1), ("Barn", 1), ("Mill", 3), ("Yard", 3)].map(|it| (it.0, it.1, 1.0));
    let now = [then[0], ("Barn", 3, 1.0)];
    assert_eq!(follows(&plants(&now), &plants(&then)), Ok(()));
}

#[test]
fn a_branch_may_take_its_twins_old_rating_if_their_buses_can_be_told_apart() {
    let spurs = |[a, b]: [f64; 2], [c, d]: [f64; 2], more: &str| {
        case(&format!(
            "mpc.branch(2:3, 3:4) = 0.05; mpc.branch(2, 6) = {a}; mpc.branch(3, 6) = {b};
            mpc.bus(5, :) = mpc.bus(4, :); mpc.bus(5, 1) = 5;
            mpc.branch(4, :) = mpc.branch(1, :); mpc.branch(4, 2) = 5; mpc.branch(4, 3) = 0.09;
            mpc.bus(3, 12:13) = mpc.bus(4, 12:13); mpc.bus(3, 3) = {c}; mpc.bus(4, 3) = {d}; {more}"
        ))
    };
    for (ratings, [had, has], more, has_stayed) in [
        ([9.0, 8.0], [[1.0, 2.0], [1.0, 2.0]], "", true),
        ([11.0, 10.0], [[1.0, 2.0], [1.0, 2.0]], "", true),
        ([9.0, 8.0], [[1.0, 2.0], [0.9, 2.0]], "", true),
        ([9.0, 8.1], [[1.0, 2.0], [0.9, 0.4]], "", true),
        ([9.0, 8.1], [[1.0; 2]; 2], "", true),
        // The buses have traded numbers, or may have.
        ([9.0, 8.1], [[1.0, 2.0], [2.0, 1.1]], "", false),
        ([9.0, 8.0], [[1.0, 2.0], [2.0, 1.0]], "", false),
        (
            [9.0, 8.0],
            [[1.0, 2.0], [2.0, 1.0]],
            "mpc.bus(4, 12) = 1;",
            false,
        ),
        ([9.0, 8.0], [[1.0, 2.0], [0.9, 0.4]], "", false),
        ([9.0, 8.0], [[1.0, 2.0], [2.0, 4.0]], "", false),
        ([9.0, 8.0], [[5.0, 5.1], [5.2, 5.3]], "", false),
        ([9.0, 8.0], [[1.0, 1.1], [0.7, 1.2]], "", false),
        ([9.0, 8.0], [[1.0; 2]; 2], "", false),
        ([9.0, 10.0], [[1.0, 2.0], [1.1, 1.9]], "", false),
    ] {
        let found = spurs(ratings, has, more).renumbering(&spurs([10.0, 9.0], had, more));
        assert_eq!(found.is_empty(), has_stayed, "{ratings:?} {has:?} {more}");
    }
    // Every other branch has its summer rating too.
    let summer = |ratings| {
        spurs(
            ratings,
            [1.0; 2],
            "mpc.branch(:, 6) = 0.9 * mpc.branch(:, 6);",
        )
    };
    let winter = spurs([10.0, 5.0], [1.0; 2], "");
    assert!(summer([10.0, 5.0]).renumbering(&winter).is_empty());
    assert_eq!(summer([5.0, 10.0]).renumbering(&winter).number(3), Some(4));
}
