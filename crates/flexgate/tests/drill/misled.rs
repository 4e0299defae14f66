//! Bad input in a running exchange. The drill itself fails if it harms another area, if it sticks,
//! or if any outputs are wrong.

use crate::rig::{Left, Rig};

/// `a003` has the bad input through two gates, and must then recover.
fn through_two_gates(event: &str) -> Left {
    let rig = Rig::playing(&[
        &format!("0,{event},a003,600"),
        "3,gate,,unharmed",
        "3,wait,,published",
        "4,gate,,unharmed",
        "4,wait,,published",
        "4,heal,,",
        "4,wait,,healed",
        "4,gate,,ready",
    ]);
    let left = rig.drill(3);
    left.assert_recovered();
    assert_eq!(
        left.report["grid_violations"],
        serde_json::json!([]),
        "{event}"
    );
    left
}

#[test]
fn a_wrong_meter_reading_reaches_no_schedule_and_does_not_stick() {
    for event in ["future-meter", "meter-in-kw"] {
        through_two_gates(event);
    }
}

#[test]
fn future_times_and_half_written_files_do_not_stick() {
    for event in ["future-charge", "future-files", "half-written"] {
        through_two_gates(event);
    }
}

#[test]
fn a_charge_file_with_no_rows_leaves_the_last_readings_standing() {
    let rig = Rig::playing(&[
        "0,no-charge,a003,600",
        "0,kill,a003,0",
        "3,gate,,unharmed",
        "3,wait,,results",
        "3,heal,,",
    ]);
    // The drill's replay fails it if the outputs take a battery past what it holds.
    assert!(rig.drill(1).on_fallback(1).is_empty());
    let unused = Rig::playing(&[]);
    unused.drill(1);
    let batteries = |rig: &Rig| {
        let charges = rig.sent("area-a003", "charge.csv");
        let rows = charges.lines().filter_map(|row| row.split_once(",battery"));
        rows.map(|(_, rest)| rest.to_owned()).collect::<Vec<_>>()
    };
    assert!(!batteries(&rig).is_empty());
    assert_ne!(batteries(&rig), batteries(&unused));
}

#[test]
fn a_rogue_area_harms_only_itself() {
    for event in ["flood", "absurd"] {
        through_two_gates(event);
    }
}

#[test]
fn neighbours_whose_reports_contradict_their_times_certify_no_wrong_feeder() {
    for [first, second] in [["a002/180", "a001/0"], ["a002/0", "a001/-60"]] {
        let rig = Rig::playing(&[
            &format!("0,report,t001/a001,{first}"),
            &format!("0,report,t001/a002,{second}"),
            "3,gate,,unharmed",
            "3,wait,,results",
            "3,switch,t001,a001",
            "3,wait,,healed",
            "3,gate,,ready",
        ]);
        let left = rig.drill(3);
        assert_eq!(left.on_fallback(1), ["a001", "a002"]);
        left.assert_recovered();
    }
}

#[test]
fn outputs_follow_a_forecast_and_a_tie_that_change_after_the_pass() {
    let rig = Rig::playing(&[
        "0,gate,,ready",
        "0,wait,,results",
        "0,weather,a003,still.csv",
        "0,switch,t001,a002",
    ]);
    let forecast = rig.read("fleet/areas/a003/profiles.csv");
    let halved = forecast.lines().skip(1).map(|row| {
        let (time, cells) = row.split_once(',').unwrap();
        let cells = cells
            .split(',')
            .map(|cell| format!(",{}", cell.parse::<f64>().unwrap() / 2.0));
        format!("\n{time}{}", cells.collect::<String>())
    });
    let header = forecast.lines().next().unwrap();
    rig.write(
        "fleet/still.csv",
        &format!("{header}{}\n", halved.collect::<String>()),
    );
    let left = rig.drill(1);
    assert_eq!(left.report["wrong_outputs"], serde_json::json!([]));
    let replacements = rig.read("out/history/area-a003.outputs").lines().count();
    assert!(replacements > 1);
}
