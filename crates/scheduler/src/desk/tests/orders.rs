use summary::FallbackReason;

use super::*;

const HEADER: &str = "area,from,until,min_mw,max_mw\n";

fn gate(orders: &str, areas: &[Summary]) -> Gate {
    let files = [
        ("transmission.m", &*two_buses(&[900.0], 0.0)),
        ("orders.csv", &format!("{HEADER}{orders}")),
    ];
    Gate::new(&files, areas, areas[0].periods.len() as u32)
}

fn setpoints(report: &Report) -> impl Iterator<Item = f64> {
    report.areas[0].periods.iter().map(|it| it.setpoint_mw)
}

#[test]
fn an_order_holds_in_each_period_that_it_touches_and_in_no_other() {
    let orders = format!(
        "a,2027-06-01T18:20:00Z,{},,8\na,{},,12,12",
        time(2),
        time(3)
    );
    let (schedule, report) = gate(&orders, &[area("a", 4), area("b", 4)]).solve();
    assert_near(setpoints(&report), &[10.0, 8.0, 10.0, 12.0], 1.1e-3);
    assert_near(
        report.areas[1].periods.iter().map(|it| it.setpoint_mw),
        &[10.0; 4],
        1e-3,
    );
    let bounds = report.areas[0].periods.iter().map(|it| it.order_mw);
    assert!(bounds.eq([[None; 2], [None, Some(8.0)], [None; 2], [Some(12.0); 2]]));
    // Orders don't limit the room.
    assert_near([report.areas[0].periods[3].room_mw[1]], &[1.0], 0.011);
    assert_eq!(schedule.alarms(), [""; 0]);
}

/// The manual's example.
#[test]
fn an_order_that_outlasts_a_store_is_kept_while_that_lasts() {
    let (schedule, report) = gate("a,,,,7.5", &[area("a", 4)]).solve();
    assert_near(setpoints(&report), &[7.5, 7.5, 9.0, 10.0], 0.01);
    let alarm = "can't keep an order: a is to import at most 7.5 MW, but gets 10.000 at 2027-06-01T18:45:00Z";
    assert_eq!(schedule.alarms(), [alarm]);
}

#[test]
fn an_order_far_outside_the_set_takes_the_area_to_its_edge() {
    let (schedule, report) = gate("a,,,99999,\nb,,,,-50", &[area("a", 1), area("b", 1)]).solve();
    assert_near(
        report.areas.iter().map(|it| it.periods[0].setpoint_mw),
        &[13.0, 6.0],
        0.002,
    );
    assert!(schedule.alarms()[0].ends_with("It can't keep those of b either"));
}

#[test]
fn orders_that_meet_within_a_period_raise_the_alarm_for_it() {
    let orders = "a,,2027-06-01T18:05:00Z,,9\na,2027-06-01T18:05:00Z,,11,";
    let (schedule, report) = gate(orders, &[area("a", 2)]).solve();
    assert_near(setpoints(&report), &[10.0, 11.0], 1.1e-3);
    assert!(schedule.alarms()[0].ends_with(START));
}

#[test]
fn an_area_on_fallback_keeps_that_under_the_alarm_even_in_an_amended_schedule() {
    let mut gate = gate("a,,,11,", &[area("a", 2)]);
    let (solved, plan, then) = (gate.solve().0, gate.plan(), gate.frozen.clone());
    gate.frozen.areas.get_mut("a").unwrap().basis = Basis::Fallback(FallbackReason::Withdrawn);
    let amended =
        crate::gate::amend::amended(&gate.inputs, (&solved, &plan), &then, &gate.frozen, &|| {
            true
        })
        .unwrap();
    for schedule in [gate.solve().0, amended] {
        let it = Report::of(&schedule).unwrap().areas[0].periods[0];
        assert_eq!(
            (it.setpoint_mw, it.plan_mw, it.reach_mw),
            (9.0, None, [0.0; 2])
        );
        assert!(
            schedule
                .alarms()
                .iter()
                .any(|it| it.contains("at least 11 MW, but gets 9.000"))
        );
    }
}

/// Each miss is compared with that of a linear program.
#[test]
fn sets_of_every_shape_miss_their_orders_least() {
    use rand::{Rng, SeedableRng};
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    for seed in 0..8 {
        let make = [
            synthetic::summaries::stand_in,
            synthetic::summaries::with_classes,
        ][seed % 2];
        let summary = make("a", 20.0, time(0), 24, seed as u64);
        let (first, count) = (random.random_range(0..12), random.random_range(1..12));
        let mw = summary.periods[first].plan[0] + random.random_range(-6.0..6.0);
        let orders = format!(
            "a,{},{},{mw},{}",
            time(first),
            time(first + count),
            mw + (seed / 4) as f64
        );
        let (schedule, _) = gate(&orders, std::slice::from_ref(&summary)).solve();
        let (points, bounds) = (&schedule.parts()[0].setpoints, [mw, mw + (seed / 4) as f64]);
        summary::StoredSummary::open(&summary.encode())
            .unwrap()
            .contains(points)
            .unwrap();
        let misses = points[first..first + count]
            .iter()
            .map(|it| (bounds[0] - it[0]).max(it[0] - bounds[1]));
        let (missed, least) = (
            misses.map(|it| it.max(0.0)).sum::<f64>(),
            least_miss(summary, first..first + count, bounds),
        );
        assert!(
            missed <= 1.05 * least + 1e-3 * count as f64,
            "{seed}: {missed} for {least}"
        );
        assert_eq!(schedule.alarms().is_empty(), least < 1e-4, "{seed}");
    }
}

/// It adds a period for each miss, as that one's P, and one for their sum.
fn least_miss(summary: Summary, ordered: std::ops::Range<usize>, [least, most]: [f64; 2]) -> f64 {
    let Summary {
        mut periods,
        mut links,
        ..
    } = summary;
    let mut spare = area("", 1).periods.remove(0);
    spare.columns.truncate(2);
    spare.facets = Facets::from_values(2, vec![-1.0, 0.0, 0.0, 0.0, 1.0, 1.0, 0.0, -1.0, 1.0]);
    let sum = periods.len() + ordered.len();
    let mut terms = vec![(sum, 0, -1.0)];
    for (miss, at) in (periods.len()..).zip(ordered) {
        for (sign, max) in [(-1.0, -least), (1.0, most)] {
            links.push(Link {
                terms: vec![(at, 0, sign), (miss, 0, -1.0)],
                max,
            });
        }
        terms.push((miss, 0, 1.0));
    }
    periods.resize(sum + 1, spare);
    links.push(Link { terms, max: 0.0 });
    linear::furthest(&periods, &links, sum, [-1.0, 0.0]).unwrap()[0]
}

#[test]
fn unfit_orders_are_refused_by_name() {
    for (orders, cause) in [
        ("a,,,,", "needs a min_mw or a max_mw"),
        (",,,1,", "names no area"),
        ("a,,,5,4", "must not be under min_mw"),
        ("a,,,,2e6", "Is it in MW?"),
        (
            "a,2027-06-01T19:00:00Z,2027-06-01T18:00:00Z,1,",
            "must be after from",
        ),
        ("a,19:00,,1,", "a time needs the form"),
        ("a,,,5,\na,2027-06-01T19:00:00Z,,,4", "that of line 2"),
        ("b,,,1,", "orders for b, which interfaces.csv doesn't list"),
    ] {
        let files = [
            ("transmission.m", &*two_buses(&[900.0], 0.0)),
            ("orders.csv", &format!("{HEADER}{orders}")),
        ];
        let error = read(&files, &[area("a", 1)])
            .err()
            .expect(orders)
            .to_string();
        assert!(error.contains(cause), "{orders}: {error}");
    }
}

/// It plans to import 10 MW, and a battery with 2 MWh of room each way may change that by 4 MW.
fn with_battery(periods: usize) -> Summary {
    let mut summary = area("a", periods);
    for period in &mut summary.periods {
        let ends = [(0, [6.0, 14.0]), (1, [-1.0, 1.0]), (2, [-2.0, 2.0])];
        period.columns[2] = "stored_mwh".into();
        period.facets = Facets::new(3);
        for (column, [least, most]) in ends {
            let normal = |sign: f64| [0, 1, 2].map(|at| sign * f64::from(at == column));
            period.facets.push(&normal(-1.0), -least);
            period.facets.push(&normal(1.0), most);
        }
    }
    let link = |at: usize| {
        let mut terms = vec![(at, 2, 1.0), (at, 0, -0.25)];
        terms.extend(at.checked_sub(1).map(|before| (before, 2, -1.0)));
        Link { terms, max: -2.5 }
    };
    summary.links = (0..periods).map(link).collect();
    summary
}

/// What an order for the last of two periods adds to each cost. Power costs 20, or 90 for an import above 11 MW.
fn cost_of_order(bounds: &str, plan: impl Fn(&Gate) -> plan::Plan) -> [f64; 3] {
    let [without, with] = [String::new(), format!("a,{},,{bounds}", time(1))].map(|orders| {
        let files = [
            ("transmission.m", &*two_buses(&[161.0], 0.0)),
            ("orders.csv", &format!("{HEADER}{orders}")),
        ];
        let costs = plan(&Gate::new(&files, &[with_battery(2)], 2))
            .outcome
            .costs;
        [costs.cost, costs.cost_on_plan, costs.cost_lower_bound]
    });
    [0, 1, 2].map(|at| with[at] - without[at])
}

/// The area gets 50 for each of 0.5 MWh, and the energy is worth what the plant saves.
const FOR_DRAINING: f64 = 25.0;
const FOR_FILLING: f64 = 0.5 * 50.0 + 0.25 * (20.0 + 90.0) - 0.5 * 20.0;

#[test]
fn stored_energy_that_an_order_drains_is_paid_for() {
    assert_near(cost_of_order(",8", Gate::plan), &[FOR_DRAINING; 3], 0.2);
}

#[test]
fn an_order_that_raises_a_price_makes_stored_energy_no_dearer() {
    assert_near(cost_of_order("12,", Gate::plan), &[FOR_FILLING; 3], 0.2);
}

#[test]
fn an_order_costs_as_much_in_haste_and_in_a_stopgap() {
    let (earlier, leads, haste) = (&Earlier::default(), &Leads::default(), &|| Haste::Some);
    let hurried = |it: &Gate| {
        plan::plan(
            &it.inputs,
            &it.frozen,
            &it.sets,
            (earlier, leads),
            1,
            haste,
            None,
        )
        .unwrap()
    };
    let rough = |it: &Gate| {
        let kind = crate::punctual::Stopgap::Rough;
        plan::stopgap(kind, &it.inputs, &it.frozen, &it.sets, earlier, 1, haste).unwrap()
    };
    let each = [",8", "12,"].map(|it| [cost_of_order(it, hurried), cost_of_order(it, rough)]);
    let costs = each.as_flattened().iter().map(|it| it[0]);
    assert_near(costs, &[[FOR_DRAINING; 2], [FOR_FILLING; 2]].concat(), 0.2);
}

#[test]
fn an_amendment_with_no_time_left_finds_only_the_first_periods_flows() {
    let mut gate = gate("", &[area("a", 6)]);
    gate.frozen.areas.get_mut("a").unwrap().fallback = [30.0, 0.0];
    let (solved, plan, then) = (gate.solve().0, gate.plan(), gate.frozen.clone());
    gate.frozen.areas.get_mut("a").unwrap().basis = Basis::Fallback(FallbackReason::Withdrawn);
    let loadings = |schedule: &Schedule| {
        let listed = crate::listings::decode(schedule.grid().unwrap()).unwrap();
        let [_, flows, ..] = listed.lists;
        flows[0].series().remove(2)
    };
    let [whole, hurried] = [true, false].map(|has_time| {
        let (inputs, made) = (&gate.inputs, (&solved, &plan));
        let it =
            crate::gate::amend::amended(inputs, made, &then, &gate.frozen, &|| has_time).unwrap();
        let alarm = format!("too little time: from {} on", time(1));
        assert_eq!(it.alarms().concat().contains(&alarm), !has_time);
        loadings(&it)
    });
    let before = loadings(&solved);
    assert!(whole.iter().zip(&before).all(|(now, was)| *now > was + 1.0));
    assert_eq!((hurried[0], &hurried[1..]), (whole[0], &before[1..]));
}
