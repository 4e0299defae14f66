//! A two-bus feeder, on which it is plain what limits each side.

use grid::{Area, AreaFiles, Conditions};

const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.5 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.01 0.01 0 2 0 0 0 0 1 -360 360];";
const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
farm,2,solar,5,0.2,,,,,,
shed,2,battery,1,,,1,0.95,,,";

#[test]
fn each_side_names_its_line_store_or_device() {
    let files = AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'".into(),
        network: NETWORK.into(),
        devices: Some(DEVICES.into()),
        profiles: "time\n2027-06-01T12:00:00Z".into(),
    };
    let area = Area::parse(&files).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
    let [import, export, reactive, _] = &flexgate_explain::sides(&day, 0)[..] else {
        panic!("there are four sides");
    };

    assert!((import.exchange.unwrap()[0] - 0.7).abs() < 0.02, "{import}");
    assert_eq!(import.stores, ["battery shed is nearly full"]);
    assert!(import.limits.is_empty(), "{import}");
    assert!((export.exchange.unwrap()[0] + 2.0).abs() < 0.03, "{export}");
    assert!(export.limits[0].contains("branch 1"), "{export}");
    assert_eq!(reactive.devices, ["solar farm"]);
}
