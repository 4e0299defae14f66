//! Ramps from one cycle into the next.

use grid::matpower::Case;
use serde_json::Value;
use summary::PERIOD;

use crate::rig::{Rig, START, eventually};

const UNITS: &str = "generator,ramp_mw\nbus:1,2\n";

pub async fn publish(rig: &Rig, cycle: u64) -> Value {
    rig.client("admin:admin").close(cycle).await.unwrap();
    eventually(async || {
        let whole: Value = rig.text("one/schedule.json").await.parse().unwrap();
        (whole["cycle"] == cycle).then_some(whole)
    })
    .await
}

#[track_caller]
/// It covers several cycles.
pub fn deliver_flat_load(rig: &Rig) {
    let rows = (0..8).map(|index| format!("{},1\n", START + PERIOD * index));
    rig.deliver(
        "profiles.csv",
        &format!("time,load\n{}", String::from_iter(rows)),
    );
}

fn assert_near(found: &Value, mw: f64) {
    assert!((found.as_f64().unwrap() - mw).abs() < 0.01, "{found}");
}

#[tokio::test]
async fn a_plant_ramps_from_its_meter_and_then_from_what_was_published_in_whichever_row() {
    let rig = Rig::new().await;
    deliver_flat_load(&rig);
    rig.deliver("units.csv", UNITS);
    let meter = |period, mw| {
        format!(
            "time,generator,p_mw\n{},bus:1,{mw}\n",
            START + PERIOD * period
        )
    };
    rig.deliver("meter.csv", &meter(-1, 3));
    rig.scheduler("one", |_| {});
    let first = publish(&rig, 1).await;
    assert_near(&first["generators"][0]["p_mw"][0], 5.0);
    assert!(
        first["security"]["statement"]
            .to_string()
            .contains("No outage was studied")
    );
    assert!(!rig.path("one/security.csv").exists());

    let mut case = Case::parse("", rig.text("transmission.m").await.as_bytes()).unwrap();
    case.generators.rotate_right(1);
    rig.deliver("transmission.m", &case.to_text("rotated"));
    assert_near(&publish(&rig, 2).await["generators"][1]["p_mw"][0], 7.0);

    rig.deliver("meter.csv", &meter(1, -10));
    let third = publish(&rig, 3).await;
    assert_near(&third["costs"]["ramp_excess_mw"], 8.0);
    assert!(
        third["alarms"][0]
            .to_string()
            .contains("most at generator 2")
    );
    assert!(
        rig.text("one/violations.csv")
            .await
            .contains(",ramp,generator,2,")
    );
}
