//! A running area leaves its devices on their plans, as far as its setpoints allow.

use station::search::Passed;

use super::plant::Plant;
use super::*;

/// The mill draws 1 MW, of which the sun plans to give 0.4 and an engine, at 40% of its power, 0.4 too.
fn sunny(errors: [f64; 2]) -> Plant {
    let mut plant = Plant::new([1.8, 0.3], errors);
    let devices = plant.rig.read("devices.csv").replace('\n', ",\n");
    let devices = devices.replacen(",\n", ",p_min_mw\n", 1) + ",\nengine,2,chp,1,0.3,,,,,sun,,0.1";
    plant.rig.put("devices.csv", &devices);
    plant.sun = (-1..30).map(|it| (it, 0.4)).collect();
    plant.forecast(-1);
    let reading = format!("time,p_mw,q_mvar\n{},0.2,0", plant.now());
    plant.rig.put("meter.csv", &reading);
    plant
}

/// In each period that has outputs: the sun's P, and how far the others are off their plans.
fn told(plant: &Plant) -> Vec<[f64; 2]> {
    let [farm, engine, a, b] =
        ["farm", "engine", "a", "b"].map(|id| plant.rig.told("devices.csv", id));
    let rounded = |it: f64| (it * 100.0).round() / 100.0;
    (0..farm.len())
        .map(|it| {
            [
                farm[it],
                (engine[it] - 0.4).abs() + a[it].abs() + b[it].abs(),
            ]
            .map(rounded)
        })
        .collect()
}

#[tokio::test]
async fn under_a_summary_and_after_new_input() {
    for errors in [[0.0; 2], [0.05, 0.1]] {
        let mut plant = sunny(errors);
        let schedule = plant.series(&[0.2, 0.2, 0.5, 0.2]).await;
        assert_eq!(plant.receive(schedule).await, Verdict::Passed);
        assert_eq!(
            told(&plant),
            [[0.4, 0.0], [0.4, 0.0], [0.4, 0.3], [0.4, 0.0]]
        );
        plant.load.insert(0, 1.1);
        plant.forecast(-1);
        plant.rig.guard();
        assert_eq!(
            told(&plant),
            [[0.4, 0.1], [0.4, 0.0], [0.4, 0.3], [0.4, 0.0]]
        );
    }
}

#[tokio::test]
async fn on_a_fallback() {
    let mut plant = sunny([0.05, 0.1]);
    plant.pass_fallback(0.5).await;
    assert_eq!(told(&plant), [[0.4, 0.3]]);
}

fn large() -> Plant {
    let plant = sunny([0.05, 0.1]);
    let idle = || 4..130;
    let buses = String::from_iter(idle().map(|it| format!("; {it} 1 0 0 0 0 1 1 0 20 1 1.1 0.9")));
    let lines =
        String::from_iter(idle().map(|it| format!("; 2 {it} 0.01 0.01 0 0 0 0 0 0 1 -360 360")));
    let network = plant
        .rig
        .read("network.m")
        .replace("0.9];", &format!("0.9{buses}];"));
    plant.rig.put(
        "network.m",
        &network.replace("360];", &format!("360{lines}];")),
    );
    plant
}

#[tokio::test]
async fn a_large_areas_later_periods_are_made_cheap_after_its_result() {
    let mut plant = large();
    let schedule = plant.series(&[0.2; 4]).await;
    plant.rig.hold_up_searches();
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    let (rough, now) = (told(&plant), plant.rig.read("state/outputs/now.csv"));
    assert!(rough.len() == 4 && rough[0] == [0.4, 0.0], "{rough:?}");
    assert_eq!(plant.rig.status().followed, None);
    let searches = plant.rig.held_up_searches();
    assert!(matches!(&searches[..], [Job::Search(_, Urgency::Outlook, it)] if it.rough.is_some()));
    plant.rig.finish(searches);
    assert_eq!(
        (told(&plant), plant.rig.read("state/outputs/now.csv")),
        (vec![[0.4, 0.0]; 4], now)
    );
    assert_eq!(plant.rig.status().followed, Some(1));
}

#[tokio::test]
async fn but_only_its_next_two_hours_and_the_rest_keep_the_proofs_outputs() {
    let mut plant = large();
    plant.registry.periods = 16;
    let schedule = plant.series(&[0.2; 16]).await;
    plant.rig.hold_up_searches();
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    let rough = told(&plant);
    plant.rig.finish(plant.rig.held_up_searches());
    let last = told(&plant);
    assert_eq!(last[..8], [[0.4, 0.0]; 8]);
    assert!(last[15] == rough[15] && last[15] != [0.4, 0.0], "{last:?}");
    assert_eq!(plant.rig.status().followed, Some(1));
}

#[tokio::test]
async fn a_result_waits_for_the_cheapest_outputs_only_if_they_are_needed_at_once() {
    for (minutes, waits) in [(-5.0, false), (-0.2, true), (1.0, true)] {
        let mut plant = sunny([0.05, 0.1]);
        let setting = plant.registry.clone();
        let schedule = plant.series(&[0.2; 4]).await;
        plant.go_to(0, minutes);
        let (rig, station) = (&plant.rig, &plant.rig.station);
        let verified = station.verify(&setting, &schedule.delivery, schedule.private);
        let passed = rig.drive(verified).await.ok().unwrap();
        assert_eq!(matches!(passed, Passed::Chosen(_)), waits, "{minutes}");
        (rig.drive(station.follow(1, &setting, Some(Pass::Checked(passed))))).await;
        rig.guard();
        assert_eq!(told(&plant)[0], [0.4, 0.0]);
    }
}
