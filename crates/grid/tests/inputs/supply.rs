//! The transmission voltages that an area's proofs assume.

use serde_json::json;

use crate::net::town;
use crate::sample::{Sample, sample};

const BAND: &str = "interface_voltage_pu = [1.02, 1.04]\n";
const STATED: &str = "supply_voltage_pu = [0.92, 1.03]\n";

fn supplies(sample: Sample) -> [[f64; 2]; 2] {
    ["", STATED].map(|it| sample.clone().setting(BAND).setting(it).area().supply())
}

#[test]
fn the_band_is_the_supply_unless_a_tap_changer_lies_between_them() {
    assert_eq!(supplies(town().area()), [[0.95, 1.05], [0.92, 1.03]]);
    assert_eq!(supplies(sample()), [[0.9, 1.1], [0.92, 1.03]]);
    let high = sample().then("mpc.bus(:, 10) = 110;");
    assert_eq!(supplies(high), [[1.02, 1.04], [0.92, 1.03]]);
    for fixed in [
        town().set("trafo", "autoTap", 0).area(),
        sample().then("mpc.bus(1, 10) = 110;"),
    ] {
        assert_eq!(supplies(fixed), [[1.02, 1.04], [0.92, 1.03]]);
    }
    let fixed = town().area().setting("regulated_substation = false\n");
    assert_eq!(supplies(fixed.clone()), [[1.02, 1.04], [1.02, 1.03]]);
    (fixed.setting(BAND).setting("supply_voltage_pu = [0.9, 1]"))
        .is_refused(&["supply_voltage_pu", "overlap"]);
}

#[test]
fn a_substation_is_proved_for_the_supply_that_it_gives() {
    let short = town()
        .set("trafo", "tap_min", -6)
        .set("trafo", "tap_max", json!(0));
    for (net, supply) in [(town(), [0.95, 1.05]), (short, [0.985, 1.02])] {
        let unstated = net.area().setting(BAND);
        assert_eq!(unstated.area().supply(), supply);
        let stated = (unstated.clone()).setting(&format!("supply_voltage_pu = {supply:?}"));
        assert_eq!(unstated.day().digest(), stated.day().digest());
        let (_, voltages) = unstated.day().plan_flow(0).unwrap();
        assert!(unstated.day().network.worst_limit(&voltages).amount <= 0.0);
    }
}

#[test]
fn an_idle_cables_limits_narrow_the_usual_supply() {
    let net = (town().with("bus", json!({"vn_kv": 110, "min_vm_pu": 0.98})))
        .with("line", json!({"from_bus": 0, "to_bus": 4}));
    let sample = net.area().setting(BAND);
    let [low, high] = sample.area().supply();
    assert!((0.98..1.0).contains(&low) && high > 1.02, "{low} {high}");
    sample.day();
}
