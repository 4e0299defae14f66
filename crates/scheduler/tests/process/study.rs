//! A study with no edits solves the very day that was published.

use flexgate_scheduler::study;
use ledger::{Enrol, Fallback, ForecastError, Metering, Terms};
use serde_json::Value;

use crate::rig::{Rig, START};

/// The cheap generator's line is full, so room on it costs money.
const CASE: &str = "mpc.baseMVA = 100;
    mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 2 0 0 0 0 1 1 0 220 1 1.05 0.95];
    mpc.gen = [1 0 0 99 -99 1 100 1 200 0; 2 0 0 99 -99 1 100 1 200 0];
    mpc.branch = [1 2 0 0.01 0 60 0 0 0 0 1];
    mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 80 0];";

#[tokio::test]
async fn a_study_keeps_the_room_that_an_area_on_fallback_had_declared() {
    let rig = Rig::new().await;
    rig.deliver("transmission.m", CASE);
    rig.deliver("interfaces.csv", "area,bus\na,1\nb,1\nc,1\nd,2\n");
    let fallback = Fallback {
        base: [100.0, 0.0],
        metered_at: START,
        ..Fallback::default()
    };
    let (load, solar) = (0.05, 0.1);
    let enrol = Enrol {
        area: "d".into(),
        operator: "op".into(),
        terms: Terms {
            forecast_error: Some(ForecastError { load, solar }),
            ..Terms::default()
        },
        fallback: fallback.clone(),
    };
    let admin = rig.client("admin:admin");
    admin.call(enrol).await.unwrap();
    let session = rig.client("area:d").start("d").await.unwrap();
    let metering = Metering {
        drift_mva: Some(1.0),
        ..Metering::default()
    };
    session.declare_reading(fallback, metering).await.unwrap();
    rig.scheduler("one", |_| {});
    admin.close(1).await.unwrap();
    rig.ended(1).await;

    study::save(&admin, None, &rig.path("study")).await.unwrap();
    study::run(&rig.path("study"), 1).unwrap();
    let studied = rig.text("study/before/schedule.json").await;
    let studied = serde_json::from_str::<Value>(&studied).unwrap()["costs"]["cost"].as_f64();
    let published = admin.schedule(1).await.unwrap().header().costs.cost;
    assert!(
        (studied.unwrap() / published - 1.0).abs() < 1e-4,
        "{studied:?} for {published}"
    );
}
