//! The report that `flexgate validate` prints.

use crate::sample::{Sample, all_periods, sample};

fn report(sample: Sample) -> String {
    let area = sample.area();
    area.survey(&all_periods(&area)).unwrap().to_string()
}

#[test]
fn it_shows_what_was_understood() {
    let report = report(sample().then("mpc.branch(3, 6) = 1.2;"));
    let lines = [
        "buses              4 on, 0 off",
        "load               2.650 to 3.250 MW, 0.500 to 0.600 Mvar",
        "battery            1 on, giving -1.000 to 1.000 MW, -0.500 to 0.500 Mvar",
        "% on plan, at branch 3, 2027-06-01T10:00:00Z",
        "in 1 periods, first the current limit of branch 3",
    ];
    for line in lines {
        assert!(report.contains(line), "{line} in {report}");
    }
}

#[test]
fn it_warns_of_what_makes_a_set_generous_and_of_nothing_in_a_complete_area() {
    let complete = sample()
        .setting("interface_voltage_pu = [1.02, 1.03]\nforecast_error = { load = 0, solar = 0 }");
    assert!(!report(complete.clone()).contains("warning"));
    let report = report(
        complete
            .then("mpc.branch(2, 6) = 0; mpc.bus(2, 13) = 0;")
            .with("cars,plugged\ns", "cars,\ns"),
    );
    for words in [
        "any current: branch 2",
        "one side: bus 2",
        "always plugged in: cars",
        "nothing uses: plugged",
    ] {
        assert!(report.contains(words), "{words} in {report}");
    }
}

#[test]
fn a_device_with_no_power_makes_no_set_generous() {
    let rows = |mw: f64| {
        let mut sample = sample().setting(
            "interface_voltage_pu = [1.02, 1.03]\nforecast_error = { load = 0, solar = 0 }",
        );
        sample.devices += &format!(
            "mill,2,wind,{mw},0,{mw},,,,,\nvan,2,charger,{mw},,,1,,,,\nshed,2,battery,{mw},0,,1,0,,,\n"
        );
        report(sample)
    };
    assert!(!rows(0.0).contains("warning"), "{}", rows(0.0));
    assert_eq!(rows(0.1).matches("warning").count(), 3);
}

#[test]
fn it_points_at_the_units_when_the_plan_cannot_be_solved() {
    assert!(
        report(sample().then("mpc.bus(:, 3) = 1000 * mpc.bus(:, 3);")).contains("check the units")
    );
}
