//! Thin sets under Q(U).

use grid::{Area, AreaFiles, Conditions, Day, PERIOD};
use jiff::Timestamp;

use crate::judge::{assert_safe, full, slice};

fn day(settings: &str, [buses, branches]: [&str; 2], devices: &str, periods: usize) -> Day {
    let start = Timestamp::constant(1_811_844_000, 0);
    let times = (0..periods as i32).map(|period| format!("{}\n", start + PERIOD * period));
    let files = AreaFiles {
        settings: format!("id = 'a'\noperator = 'op'\nnetwork = 'network.m'\n{settings}").into(),
        network: format!(
            "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 10;
mpc.bus = [\n1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;\n{buses}];
mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];\nmpc.branch = [\n{branches}];\n"
        )
        .into(),
        devices: Some(format!("id,bus,kind,p_mw,q_mvar,e_mwh,soc,q_of_u\n{devices}").into()),
        profiles: format!("time\n{}", String::from_iter(times)).into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(start, periods)).unwrap()
}

/// The curves absorb 0.8 Mvar more at the top of the band, and only 0.9 is free. Stores that work against each other add losses.
#[test]
fn a_swing_of_nearly_all_the_free_q_leaves_most_of_the_stores_range() {
    let each = |row: &dyn Fn(usize) -> String| String::from_iter((2..10).map(row));
    let buses = each(&|bus| format!("{bus} 1 0.5 0.1 0 0 1 1 0 20 1 1.1 0.9;\n"));
    let branches = each(&|bus| format!("1 {bus} 0.02 0.{} 0 0 0 0 0 0 1 -360 360;\n", 14 + bus));
    let devices = each(&|bus| {
        format!(
            "roof{bus},{bus},solar,0.1,,,,0.95:0.4 1.11:-0.4\nshed{bus},{bus},battery,2,,8,0.5,\n"
        )
    });
    let devices = format!("{devices}mill,1,wind,0.01,0.45,,,\n");
    let day = day(
        "interface_voltage_pu = [1.015, 1.035]",
        [&buses, &branches],
        &devices,
        24,
    );
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 3);
    for period in &certified.summary().periods {
        let set = slice(period, &[1.0]);
        assert!(set.diameter() > 16.0 && set.area() > 3.0, "{set:?}");
    }
}

/// Its region is a triangle, so most probes stand at one of three corners, next to no distance apart.
#[test]
fn a_set_does_not_shrink_as_the_same_period_repeats() {
    let settings =
        "interface_voltage_pu = [1.015, 1.025]\nforecast_error = { load = 0.2, solar = 0.1 }";
    let network = [
        "2 1 0.5 0 0 0 1 1 0 20 1 1.045 0.9",
        "1 2 0.3 0.6 0 0 0 0 0 0 1 -360 360",
    ];
    let devices = "a,2,solar,2,,,,0.93:0.5 0.97:0 1.03:0 1.07:-0.5\nb,2,solar,0.3,0.3,,,\n";
    let certified = full(&day(settings, network, devices, 96)).unwrap();
    let areas = certified
        .summary()
        .periods
        .iter()
        .map(|it| slice(it, &[1.0]).area());
    let areas = Vec::from_iter(areas);
    let most = areas.iter().copied().fold(0.0, f64::max);
    assert!(areas.iter().all(|&it| it > 0.7 * most), "{areas:?}");
}

/// Only Q is free, and a ring's proof has a gap at the curve's knee that takes most of the largest nudge.
#[test]
fn a_set_that_is_narrow_for_its_nudge_is_better_than_a_refusal() {
    let buses =
        String::from_iter((2..4).map(|bus| format!("{bus} 1 1 0.2 0 0 1 1 0 20 1 1.1 0.9;\n")));
    let branches =
        ["1 2", "2 3", "1 3"].map(|ends| format!("{ends} 0.02 0.03 0 0 0 0 0 0 1 -360 360;\n"));
    let devices = "a,2,solar,0,,,,0.98:0 1.02:0 1.06:-0.27\nb,3,solar,0,1,,,\n";
    let day = day(
        "interface_voltage_pu = [1.01, 1.03]",
        [&buses, &branches.concat()],
        devices,
        1,
    );
    assert_safe(&day, &full(&day).unwrap(), 3);
}

/// Only Q is free. The curve's knee bows the exchange within the band by about twice the largest nudge, which is also all the set's width in P.
#[test]
fn a_bow_that_is_deeper_than_a_set_is_wide_leaves_the_rest_of_its_length() {
    let network = [
        "2 1 8 0 0 0 1 1 0 20 1 1.1 0.9",
        "1 2 0.001 0.002 0 0 0 0 0 0 1 -360 360",
    ];
    let devices = "roofs,2,solar,0,,,,1.025:0 1.065:-3.2\nmill,1,wind,0,1.2,,,\n";
    let day = day("interface_voltage_pu = [1.015, 1.035]", network, devices, 1);
    let certified = full(&day).unwrap();
    assert_safe(&day, &certified, 3);
    // The free Q, less the 0.8 Mvar that the curve swings, is 1.6. A bow takes 0.2 of that.
    let set = slice(&certified.summary().periods[0], &[1.0]);
    assert!(set.diameter() > 1.3, "{set:?}");
}
