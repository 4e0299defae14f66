//! Outputs keep the limits at every voltage of the band, whichever columns a plant follows.

use certificate::{Dispatch, Judge};
use grid::{Complex, Day};
use station::status::UNSAFE_BAND;

use super::plant::{Plant, at};
use super::*;
use station::search::Promise;
use station::search::first::{First, Grade};
use station::search::plain::Plain;

/// The outputs of `now.csv`, per unit: the plain ones, or those this `share` of the way up the band.
fn given(rig: &Rig, day: &Day, share: Option<f64>) -> Vec<Complex> {
    let output = |row: &str| {
        let cells = Vec::from_iter(row.split(',').skip(2).map(|it| it.parse().unwrap()));
        let pair = |at: usize| Complex::new(cells[at], cells[at + 1]) / day.network.base_mva;
        match share.filter(|_| cells.len() >= 6) {
            Some(share) => pair(2) * (1.0 - share) + pair(4) * share,
            None => pair(0),
        }
    };
    let text = rig.read("state/outputs/now.csv");
    text.lines().skip(1).map(output).collect()
}

/// The most by which a plant passes a limit anywhere in the band.
fn excess(rig: &Rig, day: &Day, follows_voltage: bool) -> f64 {
    let at = |share: f64| {
        let outputs = given(rig, day, follows_voltage.then_some(share));
        let voltage = day.band[0] + share * (day.band[1] - day.band[0]);
        let (_, voltages) = day.solve(&day.period(0), &outputs, voltage).unwrap();
        day.network.worst_limit(&voltages).amount
    };
    [0.0, 0.25, 0.5, 0.75, 1.0]
        .map(at)
        .into_iter()
        .fold(0.0, f64::max)
}

/// At the bottom of the band the farm's line is full at 0.96 MW. At the top it takes 1.04 MW, but the
/// shed's bus is at its limit. So only outputs that follow the voltage can export more than 0.96 MW.
const FORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.041 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 1 0 0 0 0 1 -360 360; 1 3 2 0.001 0 0 0 0 0 0 1 -360 360];";

#[tokio::test]
async fn the_plain_columns_keep_the_limits_across_the_band_if_any_outputs_can() {
    for (p_mw, is_fallback) in [(-0.5, true), (-0.5, false), (-1.01, true), (-1.01, false)] {
        let rig = Rig::with_readings();
        rig.put(
            "area.toml",
            &(rig.read("area.toml") + "\ninterface_voltage_pu = [0.96, 1.04]"),
        );
        rig.put("network.m", FORK);
        // The summary of a battery there would not reach so far.
        let shed = if is_fallback {
            "battery,1,0.5,,2,0.5"
        } else {
            "solar,1,0,,,"
        };
        let devices = DEVICES.replace("2,battery,1,0.5,,2,0.5", &format!("3,{shed}"));
        rig.put("devices.csv", &devices);
        let day = rig.study(&setting(0)).study.unwrap().day.day;
        match is_fallback {
            true => rig.fall_back(0, p_mw).await.unwrap(),
            false => drop(rig.pass(p_mw).await),
        }
        let text = rig.read("state/outputs/now.csv");
        for follows_voltage in [true, false] {
            assert!(excess(&rig, &day, follows_voltage) <= 1e-6, "{text}");
        }
        assert_eq!(rig.status().alarms(), BTreeMap::new());
        // They give up no more of the exchange than they must, and say so.
        let made = |share| {
            let outputs = given(&rig, &day, share);
            day.solve(&day.period(0), &outputs, 1.0).unwrap().0.re * day.network.base_mva
        };
        assert!((made(Some(0.5)) - p_mw).abs() < 2e-3, "{text}");
        assert!((made(None) - p_mw.max(-0.96)).abs() < 0.01, "{text}");
        assert_eq!(rig.status().warnings.contains_key("band"), p_mw < -0.96);
    }
}

/// Passes a fallback, and gives what `b` is told at each end, in MW.
async fn at_the_ends(plant: &mut Plant) -> [f64; 2] {
    plant.pass_fallback(1.0).await;
    let row = plant.orders(0).remove("b").unwrap();
    [row["p_low_mw"], row["p_high_mw"]]
}

#[tokio::test]
async fn a_bus_that_no_one_dispatch_can_hold_gets_outputs_for_each_end_and_an_alarm() {
    let mut plant = Plant::narrow([1.0; 2], 0.0001);
    let day = plant.study().day;
    // Its voltage must be moved by 0.005 pu each way, through 0.04 pu of resistance.
    let [low, high] = at_the_ends(&mut plant).await;
    assert!(low > 0.12 && high < -0.08, "{low} and {high}");
    assert!(excess(&plant.rig, &day, true) <= 1e-6);
    // The band is 0.01 pu wider than the limits, so half of that is the least.
    let least = excess(&plant.rig, &day, false);
    assert!((0.0049..0.0053).contains(&least), "{least}");
    let alarms = plant.rig.status().alarms();
    assert!(alarms[UNSAFE_BAND].contains("voltage"), "{alarms:?}");
    plant.go_to(1, 0.0);
    // The next period has no schedule, so nothing holds that bus.
    let alarms = plant.rig.status().alarms();
    assert!(alarms.len() == 1 && alarms["outputs"].contains("left to its plan"));
}

#[tokio::test]
async fn a_summary_of_such_a_bus_gets_outputs_for_each_end_too() {
    let mut plant = Plant::narrow([1.0; 2], 0.0001);
    let (day, schedule) = (plant.study().day, plant.summary(1.0).await);
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    let row = plant.orders(0).remove("b").unwrap();
    assert!(
        row["p_low_mw"] > 0.12 && row["p_high_mw"] < -0.08,
        "{row:?}"
    );
    assert!(excess(&plant.rig, &day, true) <= 1e-6);
}

#[tokio::test]
async fn stores_give_the_same_across_the_band_if_reactive_power_can_do_the_rest() {
    let [low, high] = at_the_ends(&mut Plant::narrow([1.0; 2], 0.04)).await;
    assert!((low - high).abs() < 1e-6, "{low} and {high}");
}

#[tokio::test]
async fn a_store_that_follows_the_voltage_stays_in_range_wherever_that_stands() {
    // It has room for two periods at that end of the band, and for many at the middle.
    for (mwh, share) in [(0.12, 0.0), (1.93, 1.0)] {
        let mut plant = Plant::narrow([1.0, mwh], 0.0001);
        plant.voltage = Some(share);
        let mut verdicts = Vec::new();
        for period in 0..5 {
            let schedule = plant.fallback(1.0);
            verdicts.push(plant.receive(schedule).await);
            plant.go_to(period, 10.0);
        }
        assert!(plant.overrun < 1e-6, "{}", plant.overrun);
        assert_eq!(verdicts[..2], [Verdict::Passed; 2]);
        plant.go_to(5, 0.0);
        plant.read();
        assert!(plant.study().conditions.spreads.is_empty());
    }
}

#[tokio::test]
async fn a_summary_leaves_room_for_such_a_store_and_is_proved_again_from_the_archive() {
    let mut plant = Plant::new([0.3; 2], [0.0; 2]);
    make_unsure(&mut plant).await;
    let (station, case) = (&plant.rig.station, plant.study());
    let store = &case.day.stores[0];
    let [less, more] = case.conditions.spreads["a"];
    assert!(less > 0.05 && more > 0.05);
    assert_eq!(
        [store.energy_min[0], store.energy_max[0]],
        [less, 2.0 - more]
    );
    let proof = station.summarise(&case, None).await.unwrap();
    station.archive(2, proof.private).await.unwrap();
    let file = plant.rig.folder.path().join("archive/cycle-2.proof");
    assert_eq!(reprove(&file).unwrap().2, Digest::of(&proof.summary));
}

/// A stop leaves battery `a` unsure by about 0.1 MWh each way.
async fn make_unsure(plant: &mut Plant) {
    plant.pass_fallback(1.0).await;
    plant.go_to(0, 0.0);
    plant.run_unwatched(at(0, 2.7));
    let [a, b] = plant.mwh;
    let rows = format!("time,id,mwh\n{},a,{a}\n{},b,{b}", at(0, 0.0), plant.now());
    plant.restart();
    plant.rig.put("charge.csv", &rows);
}

/// A day of one period, on these buses and branches.
fn day_of(settings: &str, buses: &str, branches: &str, devices: &str) -> Day {
    let files = AreaFiles {
        settings: format!("id = 'a'\noperator = 'o'\nnetwork = 'n.m'\n{settings}").into(),
        network: format!(
            "mpc.version = '2'; mpc.baseMVA = 1; mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
            mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {buses}]; mpc.branch = [{branches}];"
        )
        .into(),
        devices: Some(format!("id,bus,kind,p_mw,q_mvar,e_mwh,soc\n{devices}").into()),
        profiles: forecast([1.0]).into(),
    };
    let area = grid::Area::parse(&files).unwrap();
    area.day(&grid::Conditions::new(start(), 1)).unwrap()
}

#[test]
fn plain_outputs_leave_room_at_limits_on_the_exchange_for_swing_and_error_together() {
    let day = day_of(
        "interface_voltage_pu = [0.98, 1.02]\nexchange_mw = [8, 20]\nexchange_mvar = [-4, 9]
        forecast_error = { load = 0.02, solar = 0 }",
        "2 1 4 0 4 4 1 1 0 20 1 1.1 0.9",
        "1 2 0.0001 0.0001 0 0 0 0 0 0 1 -360 360",
        "b,2,battery,1,2,9,0.5",
    );
    // The shunt swings each part by 0.16, to its limit at opposite ends. The load may be 0.08 off.
    for room in [0.12, 0.2] {
        let first = Promise::of_fallback(&day, [8.0 + room, room - 4.0])
            .hold(None)
            .map_err(|it| it.failure);
        let plain = first.unwrap().with_plain(&day, false).plain.unwrap();
        assert!(plain.breaks.is_none(), "{room}: {plain:?}");
        assert!(plain.miss < 1.5 * (0.27 - room), "{room}: {plain:?}");
    }
}

#[test]
fn they_leave_room_for_split_busbars_whose_swings_cancel() {
    let mut day = day_of(
        "interface_voltage_pu = [0.98, 1.02]\nexchange_mvar = [-0.5, 9]",
        "2 1 2 0 0 4 1 1 0 20 1 1.1 0.9; 3 1 2 0 0 -4 1 1 0 20 1 1.1 0.9",
        "1 2 0.0001 0.0001 0 0 0 0 0 0 1 -360 360; 1 3 0.0001 0.0001 0 0 0 0 0 0 1 -360 360",
        "b,2,battery,1,2,9,0.5\nc,3,battery,1,2,9,0.5",
    );
    day.split_busbars = vec![0, 1];
    // Each busbar's outputs undo its own swing of 0.16 Mvar.
    let at = |q: f64| vec![Complex::new(0.0, 0.2 + q), Complex::new(0.0, 0.2 - q)];
    let dispatch = Dispatch {
        middle: at(0.0),
        ends: Some([at(0.16), at(-0.16)]),
    };
    let judge = Judge::new(&day);
    let first = First {
        made: judge.keeps(&dispatch).unwrap(),
        dispatch,
        grade: Grade::Scheduled,
        excess_mva: 0.0,
        plain: None,
    };
    let plain = Plain::beside(&first, &day, &judge);
    assert!(plain.breaks.is_none() && plain.miss < 0.27, "{plain:?}");
}

#[tokio::test]
async fn the_end_charge_is_reached_by_a_store_that_holds_the_least_that_it_may() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let settings = plant.rig.read("area.toml") + "\nbattery_end_charge = 0.6";
    plant.rig.put("area.toml", &settings);
    make_unsure(&mut plant).await;
    let day = plant.study().day;
    let at_end = |store: usize| *day.stores[store].energy_min.last().unwrap();
    let less = plant.study().conditions.spreads["a"][0];
    assert!(
        less > 0.099 && (at_end(0) - 1.2 - less).abs() < 1e-9 && (at_end(1) - 1.2).abs() < 1e-9
    );
}

#[tokio::test]
async fn a_charger_that_is_never_read_stays_within_its_leeway_and_is_named_when_that_runs_out() {
    let mut plant = Plant::narrow([1.0; 2], 0.0001);
    let devices = plant.rig.read("devices.csv");
    let (others, _) = devices.split_once("b,3").unwrap();
    let charger = "c,3,charger,0.6,,,0.2,,,sun,";
    plant.sun = (-1..30).map(|period| (period, 0.5)).collect();
    plant.forecast(-1);
    let depot = "depot,3,solar,0.6,0,,,,,sun,";
    (plant.rig).put("devices.csv", &format!("{others}{charger}\n{depot}"));
    let read = |plant: &Plant, more: &str| {
        let text = format!("time,id,mwh\n{},a,1\n{more}", plant.now());
        plant.rig.put("charge.csv", &text);
    };
    // How far it is ahead of its plan, if the voltage stays at each end. The area can't tell which.
    let mut ahead = [0.0; 2];
    for period in 0..12 {
        read(&plant, "");
        let schedule = plant.fallback(0.5);
        plant.receive(schedule).await;
        for (ahead, share) in ahead.iter_mut().zip([0.0, 1.0]) {
            plant.voltage = Some(share);
            if !plant.orders(period).is_empty() {
                *ahead -= (plant.told(period, "c") + 0.3) / 4.0;
            }
            assert!(ahead.abs() < 0.2 + 1e-6, "{period}: {ahead}");
        }
        plant.go_to(period, 10.0);
    }
    let spread: f64 = plant.study().conditions.spreads["c"].iter().sum();
    assert!(spread > 0.1, "{spread}");
    // Nearly all of it is real. The rest is for a plant that follows the plain columns.
    assert!(ahead[1] - ahead[0] > 0.9 * spread, "{spread} {ahead:?}");
    assert!(plant.rig.status().warnings["charge.csv"].contains("charger c"));
    plant.go_to(12, 0.0);
    read(&plant, &format!("{},c,0", plant.now()));
    assert!(!plant.study().conditions.spreads.contains_key("c"));
    assert!(!plant.rig.status().warnings.contains_key("charge.csv"));
}

#[test]
fn outputs_that_follow_the_voltage_are_judged_where_they_take_a_bus_furthest() {
    for low in [0.5, 0.52, 0.54, 0.56] {
        let mut day = day_of(
            "interface_voltage_pu = [0.95, 1.05]",
            "2 1 0 0 0 0 1 1 0 20 1 1.1 0.9",
            "1 2 0.1 0.1 0 0 0 0 0 0 1 -360 360",
            "b,2,battery,1,0,9,0.5",
        );
        let at = |share: f64| vec![Complex::from(low + (-0.48 - low) * share)];
        let voltage = |step: i32| {
            let share = f64::from(step) / 2000.0;
            let flow = day.solve(&day.period(0), &at(share), 0.95 + 0.1 * share);
            flow.unwrap().1[1].norm()
        };
        let highest = (0..=2000).map(voltage).fold(0.0, f64::max);
        let dispatch = Dispatch {
            middle: at(0.5),
            ends: Some([at(0.0), at(1.0)]),
        };
        for room in [-3e-7, 1e-7] {
            day.network.buses[1].v_max = highest + room;
            *day.flow = grid::PowerFlow::new(&day.network).unwrap();
            let kept = Judge::new(&day).keeps(&dispatch);
            assert_eq!(
                kept.is_ok(),
                room > 0.0,
                "the peak is misjudged: {low} {kept:?}"
            );
        }
    }
}
