//! Days that can be worked out by hand, from their files to their reports.

mod orders;
mod plans;
mod why;

use std::sync::Arc;

use jiff::Timestamp;
use ledger::{Cycle, Frozen, FrozenArea, Terms};
use optimiser::{AreaSet, Haste, Leads};
use summary::{Basis, Digest, Facets, Link, Period, Quality};

use super::*;
use crate::sets::Sets;
use crate::{Earlier, Inputs, plan};

const START: &str = "2027-06-01T18:00:00Z";

fn time(period: usize) -> Timestamp {
    START.parse::<Timestamp>().unwrap() + grid::PERIOD * period as i32
}

/// A load of 150 MW at bus 2, a plant of 200 MW at each bus, and these lines between them. It has almost no losses.
fn two_buses(lines: &[f64], p_min: f64) -> String {
    let lines = lines
        .iter()
        .map(|mva| format!("1 2 0 0.001 0 {mva} 0 0 0 0 1;"));
    format!(
        "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 2 150 0 0 0 1 1 0 220 1 1.05 0.95];
        mpc.gen = [1 0 0 99 -99 1 100 1 200 0; 2 0 0 99 -99 1 100 1 200 {p_min}];
        mpc.branch = [{}];
        mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 90 0];",
        String::from_iter(lines)
    )
}

fn profiles(names: &str, rows: &[&str]) -> String {
    let rows = rows
        .iter()
        .enumerate()
        .map(|(at, row)| format!("{},{row}\n", time(at)));
    format!("time,{names}\n{}", String::from_iter(rows))
}

/// It plans to import 10 MW. It may take 3 more at will, and up to 4 less from a store of 1.5 MWh.
fn area(id: &str, periods: usize) -> Summary {
    let period = |at: usize| {
        let rows = [
            [1.0, 0.0, 0.0, 13.0],
            [-1.0, 0.0, -4.0, -10.0],
            [0.0, 1.0, 0.0, 1.0],
            [0.0, -1.0, 0.0, 1.0],
            [0.0, 0.0, 1.0, 1.0],
            [0.0, 0.0, -1.0, 0.0],
        ];
        Period {
            start: time(at),
            plan: [10.0, 0.0],
            columns: ["p_mw", "q_mvar", "energy_use"].map(String::from).into(),
            facets: Facets::from_values(3, rows.concat()),
            outer: Facets::new(2),
            error_mva: 0.0,
            tolerance_mva: None,
            miss: None,
        }
    };
    let terms = (0..periods).map(|at| (at, 2, 1.0)).collect();
    Summary {
        format: summary::JsonFormat,
        area: id.into(),
        quality: Quality::Full,
        interface_voltage_pu: [1.0, 1.0],
        periods: (0..periods).map(period).collect(),
        links: vec![Link { terms, max: 1.5 }],
    }
}

struct Gate {
    inputs: Arc<Inputs>,
    frozen: Frozen,
    sets: Sets,
}

/// As a scheduler's first start reads them. Any area is at bus 2.
fn read(files: &[(&str, &str)], areas: &[Summary]) -> anyhow::Result<Arc<Inputs>> {
    let folder = tempfile::tempdir()?;
    let rows = areas.iter().map(|it| format!("{},2\n", it.area));
    let interfaces = format!("area,bus\n{}", String::from_iter(rows));
    for (name, text) in [("interfaces.csv", &*interfaces)].iter().chain(files) {
        std::fs::write(folder.path().join(name), text)?;
    }
    Inputs::read(folder.path())
}

impl Gate {
    /// Each area asks 50 for a MWh.
    fn new(files: &[(&str, &str)], areas: &[Summary], periods: u32) -> Self {
        let digest = |it: &Summary| Digest::of(it.area.as_bytes());
        let sets = AreaSet::prepare(areas)
            .into_iter()
            .map(|it| Ok(it.unwrap().into()));
        let frozen = |it: &Summary| FrozenArea {
            basis: Basis::Summary {
                version: 1,
                digest: digest(it),
                quality: Quality::Full,
            },
            fallback: [9.0, 0.0],
            drift_mva: None,
            ties: Default::default(),
            terms: Terms {
                price_per_mwh: 50.0,
                ..Terms::default()
            },
        };
        let cycle = Cycle {
            number: 1,
            start: time(0),
            periods,
            opened_at: time(0),
            closed_at: Some(time(0)),
            delay_s: 0,
            bytes_in: 0,
        };
        Self {
            inputs: read(files, areas).unwrap(),
            frozen: Frozen {
                cycle,
                refreezes: 0,
                areas: areas
                    .iter()
                    .map(|it| (it.area.clone(), frozen(it)))
                    .collect(),
            },
            sets: areas.iter().map(digest).zip(sets).collect(),
        }
    }

    fn plan(&self) -> plan::Plan {
        let (past, haste) = ((&Earlier::default(), &Leads::default()), &|| Haste::None);
        plan::plan(&self.inputs, &self.frozen, &self.sets, past, 1, haste, None).unwrap()
    }

    fn solve(&self) -> (Schedule, Report) {
        let schedule = plan::schedule(&self.inputs, &self.frozen, &self.plan());
        let report = Report::of(&schedule).unwrap();
        (schedule, report)
    }
}

#[track_caller]
fn assert_near(found: impl IntoIterator<Item = f64>, expected: &[f64], tolerance: f64) {
    let found = Vec::from_iter(found);
    let mut each = found.iter().zip(expected);
    assert!(
        found.len() == expected.len() && each.all(|(a, b)| (a - b).abs() <= tolerance),
        "{found:?} for {expected:?}"
    );
}

#[test]
fn a_line_that_only_an_area_relieves_has_that_areas_price() {
    // The plant beside the load is out, and the line lacks 1 MW in the second period.
    let files = [
        ("transmission.m", &*two_buses(&[159.0], 0.0)),
        ("profiles.csv", &profiles("load", &["0.5", "1"])),
        ("outages.csv", "element,row,from,until\ngenerator,2,,"),
    ];
    let (_, report) = Gate::new(&files, &[area("a", 2)], 2).solve();
    let (periods, [full]) = (&report.areas[0].periods, &report.congestion[..]) else {
        panic!("{report:?}");
    };
    assert_near(periods.iter().map(|it| it.setpoint_mw), &[10.0, 9.0], 0.01);
    assert_near(
        periods.iter().flat_map(|it| it.price_per_mwh),
        &[20.0, 50.0],
        1.0,
    );
    assert_eq!(
        (full.period, full.branch.row, &full.contingency),
        (1, 1, &None)
    );
    assert_near([full.loading_mva, full.rating_mva], &[159.0; 2], 0.01);
    assert_near([full.shadow_price], &[30.0], 1.0);
}

#[test]
fn a_rating_that_binds_after_a_trip_names_it() {
    let files = [
        ("transmission.m", &*two_buses(&[100.0, 300.0], 0.0)),
        (
            "contingencies.csv",
            "contingency,element,row\nsecond,branch,2",
        ),
    ];
    let (_, report) = Gate::new(&files, &[], 1).solve();
    let [full] = &report.congestion[..] else {
        panic!("{report:?}");
    };
    assert_eq!(
        (full.branch.row, full.contingency.as_deref()),
        (1, Some("second"))
    );
    assert_near([full.loading_mva, full.shadow_price], &[100.0, 70.0], 0.2);
}

/// Whether any further columns go with these exchanges, to a tenth of a kVA.
fn allows(summary: &Summary, exchanges: impl Iterator<Item = [f64; 2]>) -> bool {
    let mut links = summary.links.clone();
    for (period, exchange) in exchanges.enumerate() {
        for (axis, sign) in [(0, -1.0), (0, 1.0), (1, -1.0), (1, 1.0)] {
            let (terms, max) = (vec![(period, axis, sign)], sign * exchange[axis] + 1e-4);
            links.push(Link { terms, max });
        }
    }
    linear::furthest(&summary.periods, &links, 0, [1.0, 0.0]).is_some()
}

#[test]
fn the_room_ends_where_the_set_does_and_an_operator_finds_the_same() {
    let summaries = [
        synthetic::summaries::stand_in,
        synthetic::summaries::with_classes,
    ];
    let summaries = [0, 1].map(|at| summaries[at](["a", "b"][at], 20.0, time(0), 12, 3));
    let files = [("transmission.m", &*two_buses(&[165.0], 0.0))];
    let (schedule, report) = Gate::new(&files, &summaries, 12).solve();
    for ((summary, part), day) in summaries.iter().zip(schedule.parts()).zip(&report.areas) {
        let (payload, own) = (summary.encode(), AreaDay::of_summary(part, Some(summary)));
        let set = summary::StoredSummary::open(&payload).unwrap();
        let holds = |change: &dyn Fn(usize, &AreaPeriod) -> f64| {
            let mut setpoints = part.setpoints.clone();
            for (at, (point, period)) in setpoints.iter_mut().zip(&day.periods).enumerate() {
                point[0] += change(at, period);
            }
            set.contains(&setpoints).is_ok()
        };
        for (side, sign) in [(0, -1.0), (1, 1.0)] {
            // All periods can have their room at once, and so can only some.
            for stride in 1..4 {
                let each = part.setpoints.iter().zip(&day.periods).enumerate();
                let exchanges = each.map(|(at, (point, it))| {
                    let room = f64::from(at % stride == 0) * it.room_mw[side];
                    [point[0] + sign * room, point[1]]
                });
                assert!(allows(summary, exchanges), "{side} {stride}");
            }
            for period in 0..12 {
                assert!(!holds(&|at, it| f64::from(at == period)
                    * sign
                    * (it.room_mw[side] + 0.11)));
            }
        }
        for ((own, kept), stated) in own.periods.iter().zip(&day.periods).zip(&summary.periods) {
            assert_near(kept.plan_mw, &stated.plan[..1], 5e-4);
            assert_eq!(
                *own,
                AreaPeriod {
                    price_per_mwh: None,
                    ..*kept
                }
            );
        }
    }
    assert_eq!(Report::of(&schedule.for_parties()), None);
}

#[test]
fn the_reach_counts_stores_that_the_schedule_leaves_alone() {
    let files = [("transmission.m", &*two_buses(&[300.0], 0.0))];
    let (_, report) = Gate::new(&files, &[area("a", 96)], 96).solve();
    let it = report.areas[0].periods[0];
    assert_near(
        [it.room_mw, it.reach_mw].concat(),
        &[0.0, 3.0, 4.0, 3.0],
        0.07,
    );
}
