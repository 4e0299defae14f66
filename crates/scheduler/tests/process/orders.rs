//! Orders and plans are delivered like other inputs, and hold in a solve that goes on from a rehearsal.

use flexgate_scheduler::desk::Report;
use grid::PERIOD;

use crate::rehearsal::make_slow;
use crate::rig::{AREAS, Rig, START, eventually, free_address, http, stand_in};

#[tokio::test]
async fn a_resumed_solve_keeps_the_orders_in_force_and_not_those_that_it_rehearsed() {
    let (rig, late) = (Rig::new().await, stand_in("c"));
    make_slow(&rig);
    let planned = [stand_in("a").periods[1].plan[0], late.periods[1].plan[0]];
    let orders = |less_mw: f64| {
        let (from, until) = (START + PERIOD, START + PERIOD * 2);
        let [a, c] = planned.map(|it| it - less_mw);
        format!(
            "area,from,until,min_mw,max_mw\na,{from},{until},{a},{a}\nc,{from},{until},{c},{c}\n"
        )
    };
    rig.deliver("orders.csv", &orders(0.05));
    rig.deliver(
        "units.csv",
        "generator,plan_profile,price_up,price_down\n1,load,30,-10\n",
    );
    for area in &AREAS[..2] {
        rig.submit(&stand_in(area)).await;
    }
    let client = rig.client("area:c");
    let session = client.start("c").await.unwrap();
    let plan = late.periods.iter().map(|it| it.plan.map(|it| it as f32));
    session.send_plan(1, 0, plan.collect()).await.unwrap();
    let address = free_address();
    rig.scheduler("one", |it| it.metrics = Some(address));
    let has = async |name: &str| {
        let text = http(address, "GET /metrics", "", "").await;
        (!text.contains(&format!("flexgate_scheduler_{name}_total 0"))).then_some(())
    };
    eventually(async || has("rehearsals").await).await;

    let admin = rig.client("admin:admin");
    let rehearsed = admin.inputs().await.unwrap().version;
    rig.deliver("orders.csv", &orders(0.1));
    let version = admin.watch_inputs(rehearsed).await.unwrap().version;
    rig.submit_by(&session, &late).await;
    admin.close(1).await.unwrap();
    eventually(async || has("published").await).await;
    assert!(version > rehearsed && has("resumed").await.is_some());
    let schedule = admin.schedule(1).await.unwrap();
    let report = Report::of(&schedule).unwrap();
    for (at, planned) in [0, 2].into_iter().zip(planned) {
        let mw = schedule.parts()[at].setpoints[1][0];
        assert!((mw - (planned - 0.1)).abs() <= 1e-3, "{mw} for {planned}");
    }
    assert!(late.contains(&schedule.parts()[2].setpoints).is_ok());
    assert!(report.moves.len() == 1 && schedule.findings().unwrap().missed_orders.is_empty());
    assert!(
        rig.text("one/moves.csv")
            .await
            .starts_with("cycle,time,generator,bus,plan_mw")
    );
    assert!(
        rig.text("one/areas.csv")
            .await
            .contains(&format!(",{}\n", planned[1] - 0.1))
    );
}
