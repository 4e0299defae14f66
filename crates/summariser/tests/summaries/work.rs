//! No kind of network takes the search many times the usual work.

use std::sync::Mutex;

use certificate::Certified;
use flexgate_summariser::{Settings, WarmStart, Work, summarise};
use grid::{Area, AreaFiles, Complex, Conditions, Day, ForecastError, PERIOD};
use jiff::Timestamp;
use synthetic::{AreaKind, AreaSpec};

use crate::feasible::furthest;
use crate::judge::assert_safe;
use crate::tap_steps::table;
use crate::town::Town;

#[track_caller]
fn within(day: &Day, steps: usize, proofs: usize) -> Certified {
    let work = Mutex::new(Work::default());
    let certified = summarise(day, &Settings::default(), &mut WarmStart::default(), &work);
    let work = work.into_inner().unwrap();
    assert!(work.steps <= steps && work.proofs <= proofs, "{work:?}");
    assert!(work.steps > 0 && work.proofs >= day.periods, "{work:?}");
    certified.unwrap()
}

fn day_of(files: &AreaFiles, periods: usize) -> Day {
    let area = Area::parse(files).unwrap();
    area.day(&Conditions::new(area.forecast.start, periods))
        .unwrap()
}

fn generated(kind: AreaKind, buses: usize) -> Day {
    let mut spec = AreaSpec::of_kind(kind, 5, buses);
    spec.forecast_error = Some(ForecastError {
        load: 0.05,
        solar: 0.1,
    });
    day_of(&spec.files(96), 96)
}

/// Each bound on the steps is about a third above today's count.
macro_rules! bounded {
    ($($name:ident: $kind:ident, $steps:expr, $proofs:expr;)*) => {$(
        #[test]
        fn $name() {
            within(&generated(AreaKind::$kind, 300), $steps, $proofs);
        }
    )*};
}

bounded! {
    radial: Radial, 1350, 104;
    rings: Rings, 1350, 104;
    congested: Congested, 1550, 104;
    weak_feeders: WeakFeeders, 1750, 116;
    long_mains: LongLv, 2150, 120;
    wide_band: WideBand, 2000, 110;
    mixed_stores: MixedStores, 1250, 104;
    city_mesh: CityMesh, 1350, 135;
    lattice: Lattice, 850, 120;
    few_devices: FewDevices, 450, 104;
    depots: Depots, 1350, 110;
}

#[test]
fn a_heavy_street_grid_with_forecast_errors_is_seldom_retried() {
    within(&generated(AreaKind::CityMesh, 900), 2500, 128);
}

#[test]
fn a_small_region_that_its_load_carries_along_takes_few_steps() {
    let devices = [
        "store,3,battery,0.1,0.05,0.4,0.5,,",
        "roof,3,solar,0.3,0.1,,,,sun",
    ];
    within(&Town::new("", &devices).day(), 170, 102);
}

#[test]
fn a_band_that_leaves_voltages_little_room_takes_few_steps() {
    let devices = ["store,3,battery,3,3,12,0.5,,", "roof,3,solar,6,2,,,,sun"];
    let town = Town {
        voltages: [0.955, 1.045],
        ..Town::new("interface_voltage_pu = [0.97, 1.03]", &devices)
    };
    within(&town.day(), 460, 104);
}

#[test]
fn taps_that_run_out_before_their_transformer_is_full_stall_no_lane() {
    let columns = "hv_bus lv_bus sn_mva vn_hv_kv vn_lv_kv vk_percent vkr_percent pfe_kw i0_percent \
        shift_degree tap_side tap_changer_type tap_neutral tap_pos tap_min tap_max tap_step_percent parallel df";
    let transformer =
        r#"0, 1, 10, 110, 20, 9, 0.5, 0, 0, 0, "hv", "Ratio", 0, 0, -7, 7, 1.5, 1, 1"#;
    let tables = [
        table("bus", "vn_kv", &["110", "20"].map(String::from)),
        table("ext_grid", "bus vm_pu", &["0, 1".into()]),
        table("trafo", columns, &[transformer.into()]),
    ];
    let row = |period: i32| {
        let time = Timestamp::constant(1_811_808_000, 0) + PERIOD * period;
        format!("{time},{}\n", 0.6 + 0.02 * f64::from(period))
    };
    let files = AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.json'\nregulated_substation = true
            interface_voltage_pu = [0.985, 1.015]\nsupply_voltage_pu = [0.95, 1.05]
            forecast_error = { load = 0.08, solar = 0 }"
            .into(),
        network: format!(
            r#"{{"_class": "pandapowerNet", "_object": {{"format_version": "3.0.0", "sn_mva": 1, "f_hz": 50, {}}}}}"#,
            tables.join(",")
        )
        .into(),
        devices: Some(
            "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile\n\
             town,1,load,5,1,,,demand\nstore,1,battery,8,8,320,0.5,"
                .into(),
        ),
        profiles: format!("time,demand\n{}", String::from_iter((0..12).map(row))).into(),
    };
    let day = day_of(&files, 12);
    let certified = within(&day, 260, 18);
    let least_mvar = furthest(&certified.summary().periods[11], -Complex::I).im;
    assert!(least_mvar < -6.8, "{least_mvar}");
    assert_safe(&day, &certified, 3);
}
