//! A small area to vary: one cable of three sections, with a village along it.

use grid::{Area, AreaFiles, Conditions, Day, PERIOD};
use jiff::Timestamp;

pub const PERIODS: usize = 24;
/// The periods in which the `rush` profile is on.
pub const RUSH: std::ops::Range<usize> = 16..20;

pub const SOLAR: &str = "roofs,4,solar,3,1,3.1,,,,sun,";
pub const BATTERY: &str = "shed,4,battery,1,0.6,1.1,2,0.5,0.93,,";
pub const CHARGER: &str = "cars,3,charger,0.6,,,0.4,,,cars,";

const NETWORK: &str = "function mpc = feeder
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
1 3 0 0 0 0 1 1.02 0 20 1 1.1 0.9;
2 1 0.5 0.1 0 0 1 1 0 20 1 1.05 0.95;
3 1 0.4 0.1 0 0 1 1 0 20 1 1.05 0.95;
4 1 0.6 0.2 0 0 1 1 0 20 1 1.05 0.95;
];
mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];
mpc.branch = [
1 2 0.01 0.06 0 8 0 0 0 0 1 -360 360;
2 3 0.05 0.04 0 5 0 0 0 0 1 -360 360;
3 4 0.06 0.04 0 3 0 0 0 0 1 -360 360;
];
";

pub fn files(devices: &[&str]) -> AreaFiles {
    let start = Timestamp::constant(1_811_844_000, 0);
    let row = |period: usize| {
        let sun = (1.0 - (period as f64 - 8.0).powi(2) / 25.0).max(0.0);
        let (load, rush) = (0.7 + 0.01 * period as f64, u8::from(RUSH.contains(&period)));
        format!(
            "{},{load},{sun},{rush},0.4\n",
            start + PERIOD * period as i32
        )
    };
    let header = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile\n";
    AreaFiles {
        settings: "id = 'feeder'\noperator = 'op'\nnetwork = 'network.m'\ninterface_voltage_pu = [1.015, 1.025]\n".into(),
        network: NETWORK.into(),
        devices: Some(format!("{header}{}\n", devices.join("\n")).into()),
        profiles: format!("time,load,sun,rush,cars\n{}", (0..PERIODS + 4).map(row).collect::<String>()).into(),
    }
}

/// Closes a loop that carries next to none of its rating, so that no comparison network proves it.
pub fn with_loop(mut files: AreaFiles) -> AreaFiles {
    let closed = "mpc.branch = [\n1 3 50 50 0 8 0 0 0 0 1 -360 360;";
    files.network = NETWORK.replace("mpc.branch = [", closed).into();
    files
}

pub fn day_of(files: &AreaFiles) -> Day {
    let area = Area::parse(files).unwrap();
    area.day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap()
}

pub fn day(devices: &[&str]) -> Day {
    day_of(&files(devices))
}

pub fn ordinary() -> Day {
    day(&[SOLAR, BATTERY, CHARGER])
}
