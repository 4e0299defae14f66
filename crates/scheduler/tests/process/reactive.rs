//! The study with limits on Q, which follows publication.

use crate::ramps::publish;
use crate::rig::{Rig, eventually};

/// Two lines feed 110 MW. After one trips, its plant has too little Q to hold the far bus.
const CASE: &str = "mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 7 2 95 20 0 0 1 1 0 220 1 1.05 0.98];
mpc.gen = [1 0 0 300 -300 1 100 1 400 0; 7 0 0 5 -5 1 100 1 0 0];
mpc.branch = [1 7 0.03 0.25 0 300 0 0 0 0 1; 1 7 0.06 0.7 0 300 0 0 0 0 1];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 30 0];";

#[tokio::test]
async fn what_limits_on_q_would_add_is_written_by_both_schedulers_and_raises_an_alarm() {
    let rig = Rig::new().await;
    rig.deliver("transmission.m", CASE);
    rig.deliver("interfaces.csv", "area,bus\na,7\nb,7\nc,7\n");
    rig.deliver(
        "contingencies.csv",
        "contingency,element,row\nstrong,branch,1\nweak,branch,2\n",
    );
    rig.scheduler("one", |_| {});
    rig.scheduler("two", |_| {});
    assert_eq!(
        publish(&rig, 1).await["security"]["unsecured"],
        serde_json::json!([])
    );
    let text = rig.text("one/reactive.csv").await;
    assert_eq!(text, rig.text("two/reactive.csv").await);
    for row in [",strong,no_power_flow,", ",weak,low_voltage,bus,7,0.9"] {
        assert_eq!(text.matches(row).count(), crate::rig::PERIODS, "{text}");
    }
    let admin = rig.client("admin:admin");
    eventually(async || {
        let shown = admin
            .call(protocol::calls::Ping {})
            .await
            .unwrap()
            .scheduler_alarms
            .concat();
        shown.contains("no power flow after strong").then_some(())
    })
    .await;
}
