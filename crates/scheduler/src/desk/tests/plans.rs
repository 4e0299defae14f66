use super::*;

const UNITS: &str = "generator,plan_profile,price_up,price_down,ramp_mw\n";

fn solve(case: &str, rows: &[&str], units: &str) -> (Schedule, Report) {
    let files = [
        ("transmission.m", case),
        ("profiles.csv", &profiles("load,north,south,dear", rows)),
        ("units.csv", &format!("{UNITS}{units}")),
    ];
    Gate::new(&files, &[], rows.len() as u32).solve()
}

fn outputs(report: &Report) -> Vec<f64> {
    report.moves.iter().flat_map(|it| it.p_mw.clone()).collect()
}

/// The manual's example.
#[test]
fn plants_leave_their_plans_only_as_far_as_a_line_needs() {
    let rows = ["1,0.45,0.3,80", "1,0.7,0.05,110"];
    let (schedule, report) = solve(
        &two_buses(&[100.0], 0.0),
        &rows,
        "1,north,30,-15,\n2,south,dear,-25,",
    );
    assert_near(outputs(&report), &[90.0, 100.0, 60.0, 50.0], 0.01);
    let costs = report.moves.iter().flat_map(|it| it.cost.clone());
    assert_near(costs, &[0.0, -150.0, 0.0, 1100.0], 0.05);
    assert_near([schedule.header().costs.cost], &[950.0], 0.1);
    let ([full], [overload]) = (&report.congestion[..], &report.plan_overloads[..]) else {
        panic!("{report:?}");
    };
    assert_eq!(
        (full.period, overload.period, overload.rating_mva),
        (1, 1, 100.0)
    );
    assert_near(
        [full.shadow_price, overload.loading_mva],
        &[95.0, 140.0],
        0.02,
    );
    assert_eq!(schedule.alarms(), [""; 0]);
}

#[test]
fn plants_swap_where_the_fuel_saved_pays_for_it() {
    let (schedule, report) = solve(
        &two_buses(&[300.0], 0.0),
        &["1,0.45,0.3,0"],
        "1,north,30,-15,\n2,south,80,-45,",
    );
    assert_near(outputs(&report), &[150.0, 0.0], 0.01);
    assert_near(
        [schedule.header().costs.cost],
        &[0.25 * 60.0 * (30.0 - 45.0)],
        0.05,
    );
}

#[test]
fn a_plant_with_no_plan_keeps_its_cost_and_balances_the_plans() {
    let (schedule, report) = solve(&two_buses(&[100.0], 0.0), &["1,0.7,0,0"], "1,north,30,5,");
    assert_near(
        [schedule.header().costs.cost],
        &[0.25 * (40.0 * 5.0 + 50.0 * 90.0)],
        0.1,
    );
    assert_near(
        report.plan_overloads.iter().map(|it| it.loading_mva),
        &[140.0],
        0.02,
    );
}

#[test]
fn a_plan_may_start_and_stop_a_plant_faster_than_its_ramp_but_the_scheduler_may_not() {
    // The second would gladly run, from 100 MW up.
    let rows = ["1,0.75,0,0", "1,0.6,0.15,0", "1,0.25,0.499,0", "1,0.75,0,0"];
    let (schedule, report) = solve(
        &two_buses(&[300.0], 100.0),
        &rows,
        "1,north,30,-25,\n2,south,10,0,5",
    );
    assert_near(report.moves[1].p_mw.clone(), &[0.0, 30.0, 105.0, 0.0], 0.01);
    assert_near(
        report.moves[1].plan_mw.clone(),
        &[0.0, 30.0, 100.0, 0.0],
        0.0,
    );
    assert_eq!(schedule.alarms(), [""; 0]);
}

#[test]
fn a_plan_that_a_plant_cannot_keep_costs_it_nothing() {
    let units = "generator,limit_profile,plan_profile,price_up,price_down,Remarks\n1,south,north,30,7,wind\n2,,north,40,9,";
    let outages = format!("element,row,from,until\ngenerator,1,{},", time(1));
    let files = [
        ("transmission.m", &*two_buses(&[300.0], 0.0)),
        (
            "profiles.csv",
            &profiles("load,north,south", &["1,0.375,0.25"; 2]),
        ),
        ("units.csv", units),
        ("outages.csv", &outages),
    ];
    let (schedule, report) = Gate::new(&files, &[], 2).solve();
    assert_near(report.moves[0].plan_mw.clone(), &[50.0, 0.0], 0.0);
    assert_near(
        [schedule.header().costs.cost],
        &[0.25 * 40.0 * (25.0 + 75.0)],
        0.05,
    );
}

#[test]
fn unfit_plans_and_prices_are_refused_by_name() {
    for (units, cause) in [
        ("1,north,30,,", "price_down is empty"),
        ("1,,30,5,", "plan_profile is empty"),
        ("1,west,30,5,", "not a column of profiles.csv"),
        ("1,north,cheap,5,", "neither a number nor a column"),
        ("1,north,30,-31,", "sum to less than 0"),
        (
            "1,north,dear,-90,",
            "at 2027-06-01T18:15:00Z, generator 1's prices of 80 and -90 sum",
        ),
        ("1,north,1e12,5,", "past the limit"),
        ("1,dear,30,5,", "Is it in percent or MW?"),
    ] {
        let files = [
            ("transmission.m", &*two_buses(&[300.0], 0.0)),
            (
                "profiles.csv",
                &profiles("load,north,dear", &["1,0.5,95", "1,0.5,80"]),
            ),
            ("units.csv", &format!("{UNITS}{units}")),
        ];
        let error = read(&files, &[]).err().expect(units).to_string();
        assert!(error.contains(cause), "{units}: {error}");
    }
}

#[test]
fn a_forecast_cannot_drop_a_plan_but_a_stored_list_with_unfit_ones_still_opens() {
    use documents::Reader;
    let files = |names: &str| {
        let all = [
            ("transmission.m", two_buses(&[300.0], 0.0)),
            ("interfaces.csv", "area,bus\n".into()),
            ("profiles.csv", profiles(names, &["1,0.5"])),
            ("units.csv", format!("{UNITS}1,north,30,5,7")),
        ];
        let file = |(name, text): (&str, String)| {
            (
                name.into(),
                crate::deliveries::undated(&text.as_bytes().into()),
            )
        };
        documents::Files::from(all.map(file))
    };
    let (reader, good, bad) = (
        crate::inputs::InputReader::default(),
        files("load,north"),
        files("load,west"),
    );
    let before = reader.parse(&good, None).unwrap();
    assert!(
        reader
            .parse(&bad, Some((&good, &before)))
            .is_err_and(|it| it.contains("north"))
    );
    let stored = reader.parse(&bad, None).unwrap();
    assert!(stored.has_ramps() && reader.doubts(&stored)[0].text.contains("north"));
}

#[test]
fn a_plant_shares_the_plans_imbalance_only_as_far_as_it_has_room() {
    // The line carries what the first plant gives.
    for (row, loading) in [
        // It is sold out, and the plans are 40 MW short.
        ("2,1,0.3,0", 200.0),
        // It has room for 10 MW of its half of 60.
        ("2,0.95,0.25,0", 200.0),
        // The second has nothing to give up, so the first sheds the whole surplus.
        ("1,0.95,0,0", 150.0),
        ("1,0.6,0.05,0", 130.0),
    ] {
        let units = "1,north,30,-15,\n2,south,80,-25,";
        let (_, report) = solve(&two_buses(&[110.0], 0.0), &[row], units);
        let found = report.plan_overloads.iter().map(|it| it.loading_mva);
        assert_near(found, &[loading], 0.1);
    }
}
