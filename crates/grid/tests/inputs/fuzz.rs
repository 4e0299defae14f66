//! Damaged files are refused, or give a day that keeps its promises. They never cause a panic.

use flexgate_grid::testing::mutations;
use flexgate_grid::{Area, AreaFiles, Day, Import};

use crate::sample::{all_periods, sample, whole_day};
use crate::{import, net};

fn assert_consistent(day: &Day) {
    for period in (0..day.periods).map(|period| day.period(period)) {
        assert!(period.fixed.iter().all(|power| power.is_finite()));
        for (at, device) in day.devices.iter().enumerate() {
            let (plan, least, most) = (period.plan[at], period.p_min[at], period.p_max[at]);
            assert!(
                least.is_finite() && most.is_finite() && (least..=most).contains(&plan.re),
                "{device:?}"
            );
            let [q_min, q_max] = device.q_range(most);
            assert!((q_min..=q_max).contains(&plan.im), "{device:?}");
        }
    }
    assert!(
        day.network
            .branches
            .iter()
            .all(|it| it.limits[0] > 0.0 && it.limits[1] > 0.0 && it.from != it.to)
    );
}

fn fuzz(original: AreaFiles, file: fn(&mut AreaFiles) -> &mut Vec<u8>) {
    let mut files = original;
    let (mut accepted, mut refused) = (0, 0);
    for mutation in mutations(file(&mut files).clone()) {
        *file(&mut files) = mutation;
        let read = Area::parse(&files).and_then(|area| {
            area.survey(&all_periods(&area))?;
            area.day(&all_periods(&area))
        });
        match read {
            Ok(day) => {
                assert_consistent(&day);
                accepted += 1;
            }
            Err(error) => {
                assert!(!error.problems.is_empty());
                refused += 1;
            }
        }
    }
    assert!(
        accepted > 0 && refused > 0,
        "the mutations must reach both outcomes"
    );
}

#[test]
fn matpower_cases() {
    let code = "define_constants;\n[a, ~, b] = idx_bus;\nv = [1 2:3]';\nk = sqrt(v(2)) ^ -2;\n%{\n%}\n\
        mpc.bus(2:end, [PD QD]) = mpc.bus(2:end, 3:4) .* k; v(end + 1) = 4; v(1, :) = []; mpc.names = {'a', \"b\"};\nmpc.gencost = [2 0 0 2 1 0];";
    fuzz(sample().then(code).files(), |files| &mut files.network);
}

#[test]
fn pandapower_networks() {
    fuzz(net::area(net::data("1.json")).files(), |files| {
        &mut files.network
    });
}

#[test]
fn imported_networks() {
    let import = Import {
        flexible_power_factor: Some(0.9),
        ..import::plain()
    };
    let read = |bytes: Vec<u8>| whole_day(&import.area("grid.json", &bytes).ok()?.0).ok();
    let days = mutations(import::simbench().0.to_string().into()).filter_map(read);
    assert!(days.map(|day| assert_consistent(&day)).count() > 0);
}

#[test]
fn device_tables() {
    fuzz(sample().files(), |files| files.devices.as_mut().unwrap());
}

#[test]
fn forecasts() {
    fuzz(sample().files(), |files| &mut files.profiles);
}

#[test]
fn settings() {
    let stated = "interface_voltage_pu = [1.02, 1.03]\nbattery_end_charge = 0.5\n[forecast_error]\nload = 0.1\nsolar = 0.2\n";
    fuzz(sample().setting(stated).files(), |files| {
        &mut files.settings
    });
}
