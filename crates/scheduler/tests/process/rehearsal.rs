//! A day that is slow to solve is rehearsed while an area's summary is still to come.

use flexgate_scheduler::Clock;

use crate::rig::{AREAS, PERIODS, Rig, eventually, free_address, http, stand_in};

/// Idle buses make the grid a large one, and a contingency makes it slow.
pub fn make_slow(rig: &Rig) {
    let case = std::fs::read_to_string(rig.path("transmission.m")).unwrap();
    let buses = (1000..1500).map(|id| format!("{id} 1 0 0 0 0 1 1 0 380 1 1.2 0.8;\n"));
    let spurs = (1000..1500).map(|id| format!("1 {id} 0.01 0.1 0 0 0 0 0 0 1 -360 360;\n"));
    let with = |case: &str, table: &str, rows: String| {
        let head = format!("mpc.{table} = [\n");
        case.replacen(&head, &(head.clone() + &rows), 1)
    };
    let case = with(
        &with(&case, "bus", buses.collect()),
        "branch",
        spurs.collect(),
    );
    rig.deliver("transmission.m", &case);
    rig.deliver(
        "contingencies.csv",
        "contingency,element,row\nspur,branch,1\n",
    );
}

async fn count(address: std::net::SocketAddr, name: &str) -> u32 {
    let text = http(address, "GET /metrics", "", "").await;
    let name = format!("flexgate_scheduler_{name}_total ");
    text.lines()
        .find_map(|it| it.strip_prefix(&name)?.parse().ok())
        .unwrap()
}

/// Each cycle is so short that all of it is the last stretch before its gate.
#[tokio::test]
async fn news_that_keeps_stopping_the_solve_leaves_the_cores_to_a_rehearsal() {
    let (rig, address) = (Rig::new().await, free_address());
    make_slow(&rig);
    let session = rig.client("area:c").start("c").await.unwrap();
    rig.scheduler("one", |it| {
        (it.metrics, it.clock) = (Some(address), Some(Clock::shortened(4.0)));
    });
    let mut is_uncertified = false;
    eventually(async || {
        is_uncertified = !is_uncertified;
        session.withdraw(is_uncertified, "news").await.unwrap();
        (count(address, "rehearsals").await > 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn both_schedulers_rehearse_on_a_plan_and_a_false_one_costs_only_the_head_start() {
    let mut costs = Vec::new();
    for lie_mw in [0.0, 400.0] {
        let rig = Rig::new().await;
        make_slow(&rig);
        for area in &AREAS[..2] {
            rig.submit(&stand_in(area)).await;
        }
        let (late, client) = (stand_in("c"), rig.client("area:c"));
        let plan = late
            .periods
            .iter()
            .map(|it| [it.plan[0] as f32 + lie_mw, it.plan[1] as f32]);
        let session = client.start("c").await.unwrap();
        session.send_plan(1, 0, plan.collect()).await.unwrap();
        let addresses = [free_address(), free_address()];
        for (name, address) in ["one", "two"].into_iter().zip(addresses) {
            rig.scheduler(name, |it| {
                (it.metrics, it.standby_waits) = (Some(address), Some(false))
            });
        }
        for address in addresses {
            eventually(async || (count(address, "rehearsals").await > 0).then_some(())).await;
        }
        rig.submit_by(&session, &late).await;
        let admin = rig.client("admin:admin");
        admin.close(1).await.unwrap();
        let both = async |name| count(addresses[0], name).await + count(addresses[1], name).await;
        eventually(async || (both("published").await > 0).then_some(())).await;
        let schedule = admin.schedule(1).await.unwrap();
        let own = &schedule.parts()[2].setpoints;
        assert!(own.len() == PERIODS && late.contains(own).is_ok());
        costs.push(schedule.header().costs.cost);
        assert_eq!(both("resumed").await > 0, lie_mw == 0.0);
    }
    assert!((costs[0] / costs[1] - 1.0).abs() < 2e-3, "{costs:?}");
}
