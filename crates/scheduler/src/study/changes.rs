//! How two schedules for the same gate differ, in words.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use grid::PERIOD_HOURS;
use optimiser::Outcome;
use summary::{Findings, Part, Schedule};

use crate::congestion::{all_binding, all_congested};
use crate::{Earlier, Inputs};

/// How many generators and areas are named.
const MOVERS_SHOWN: usize = 10;
const LIMITS_SHOWN: usize = 25;
/// Less than this in every period is no move, in MW.
const ROUNDING_MW: f64 = 0.01;

type Side<'a> = (&'a Inputs, &'a (Schedule, Outcome));
type Figure = fn(&Schedule, &Findings) -> f64;

/// Each with its decimals.
const FIGURES: [(&str, usize, Figure); 11] = [
    ("Cost", 0, |it, _| it.header().costs.cost),
    ("  of which penalties", 0, |_, it| it.penalty),
    ("Saved by the areas", 0, |it, _| {
        it.header().costs.cost_on_plan - it.header().costs.cost
    }),
    ("Unserved (MW)", 2, |_, it| it.totals.unserved_mw),
    ("Unserved (Mvar)", 2, |_, it| it.totals.unserved_mvar),
    ("Overload (MVA)", 2, |_, it| it.totals.overload_mva),
    ("Voltage excess (pu)", 4, |_, it| it.totals.voltage_pu),
    ("Ramp excess (MW)", 2, |_, it| it.totals.ramp_mw),
    ("Contingencies studied", 0, |_, it| {
        it.security.contingencies.into()
    }),
    ("  not secured", 0, |_, it| it.security.unsecured.into()),
    ("Areas on fallback", 0, |it, _| {
        it.parts()
            .iter()
            .filter(|it| it.basis.version().is_none())
            .count() as f64
    }),
];

pub fn describe(sides: [Side; 2]) -> String {
    let schedules = sides.map(|it| &it.1.0);
    let findings = schedules.map(|it| it.findings().expect("it was made here"));
    let mut text = heading("", ["before", "after", "change"]);
    for (name, decimals, figure) in FIGURES {
        let scale = 10_f64.powi(decimals as i32);
        let [before, after] =
            [0, 1].map(|side| (figure(schedules[side], findings[side]) * scale).round() / scale);
        text += &row(
            name,
            [
                format!("{before:.decimals$}"),
                format!("{after:.decimals$}"),
                format!("{:+.decimals$}", after - before),
            ],
        );
    }
    for ((name, schedule), findings) in ["Before", "After"].iter().zip(schedules).zip(findings) {
        text += &format!("\n{name}: {}\n", findings.security);
        text.extend(
            schedule
                .alarms()
                .iter()
                .map(|it| format!("  ALARM: it {it}\n")),
        );
    }
    text += &limits(sides);
    text += &movers("Generators", generators(sides));
    let exchange = |it: &Part| it.setpoints.iter().map(|it| it[0]).collect();
    let areas = schedules[0].parts().iter().zip(schedules[1].parts());
    text + &movers(
        "Areas",
        areas
            .map(|(a, b)| (a.area.clone(), [a, b].map(exchange)))
            .collect(),
    )
}

/// It compares every limit, since a schedule names only a few. It shows those that changed most, and then the tightest.
fn limits(sides: [Side; 2]) -> String {
    let mut periods = BTreeMap::<_, [u32; 2]>::new();
    for (side, (inputs, (schedule, outcome))) in sides.into_iter().enumerate() {
        let (case, ramps) = (
            inputs.grid.case(),
            inputs
                .rules(schedule.header().start, &Earlier::default())
                .ramps,
        );
        let branches = all_congested(case, &outcome.periods).into_iter().map(|it| {
            let what = if it.rating_mva > 0.0 { "" } else { "'s angle" };
            (format!("branch {}{what}", it.branch), it.periods)
        });
        let others = all_binding(case, &ramps, &outcome.periods).into_iter();
        for (name, count) in branches.chain(others.map(|it| (it.to_string(), it.periods))) {
            periods.entry(name).or_default()[side] = count;
        }
    }
    let mut all = Vec::from_iter(periods);
    all.sort_by_key(|(_, [before, after])| Reverse((before.abs_diff(*after), *after)));
    let cell = |count: u32| {
        if count > 0 {
            count.to_string()
        } else {
            "-".into()
        }
    };
    let rows = all
        .iter()
        .take(LIMITS_SHOWN)
        .map(|(name, counts)| row(name, counts.map(cell)));
    let more = (all.len() > LIMITS_SHOWN).then(|| {
        format!(
            "and {} more, which changed no more than these\n",
            all.len() - LIMITS_SHOWN
        )
    });
    heading("Tightest limits: periods", ["before", "after"]) + &String::from_iter(rows.chain(more))
}

/// Each one's P before and after, by its row after. One that either case lacks gives nothing there.
fn generators([before, after]: [Side; 2]) -> Vec<(String, [Vec<f64>; 2])> {
    let output = |side: Side, row: Option<usize>| {
        let periods = side.1.1.periods.iter();
        Vec::from_iter(periods.map(|it| row.map_or(0.0, |row| it.generation[row].re)))
    };
    let rows = |side: Side| 0..side.0.grid.case().generators.len();
    let (mut gone, mut all) = (Vec::from_iter(rows(before)), Vec::new());
    for row in rows(after) {
        let old = gone
            .extract_if(.., |old| after.0.has_generator_of(row, before.0, *old))
            .next();
        all.push((
            format!("generator {}", row + 1),
            [output(before, old), output(after, Some(row))],
        ));
    }
    let removed = |old: usize| {
        (
            format!("former generator {}", old + 1),
            [output(before, Some(old)), output(after, None)],
        )
    };
    all.into_iter()
        .chain(gone.into_iter().map(removed))
        .collect()
}

fn movers(what: &str, all: Vec<(String, [Vec<f64>; 2])>) -> String {
    let mut moved = Vec::new();
    for (name, [before, after]) in all {
        let moves = before.iter().zip(&after).map(|(a, b)| (a - b).abs());
        let [before_mwh, after_mwh] =
            [&before, &after].map(|it| PERIOD_HOURS * it.iter().sum::<f64>());
        let most = moves.clone().fold(0.0, f64::max);
        if most > ROUNDING_MW {
            moved.push((
                moves.sum::<f64>(),
                row(
                    &name,
                    [before_mwh, after_mwh, most].map(|it| format!("{it:.2}")),
                ),
            ));
        }
    }
    if moved.is_empty() {
        return format!("\n{what}: none moved\n");
    }
    moved.sort_by(|a, b| b.0.total_cmp(&a.0));
    let title = heading(
        &format!("{what}: {} moved", moved.len()),
        ["MWh before", "MWh after", "most MW"],
    );
    title + &String::from_iter(moved.into_iter().take(MOVERS_SHOWN).map(|it| it.1))
}

fn heading<const N: usize>(name: &str, cells: [&str; N]) -> String {
    format!("\n{}", row(name, cells))
}

fn row<const N: usize>(name: &str, cells: [impl AsRef<str>; N]) -> String {
    format!(
        "{name:30}{}\n",
        cells.map(|it| format!(" {:>13}", it.as_ref())).concat()
    )
}

#[test]
fn a_limit_that_bound_all_along_is_not_shown_as_new() {
    // Eleven cheap plants each fill their own line, which is one more than a schedule names.
    let each = |row: &dyn Fn(u32) -> String| String::from_iter((2..13).map(row));
    let case = format!(
        "mpc.baseMVA = 100;
        mpc.bus = [1 3 900 0 0 0 1 1 0 220 1 1.1 0.9; {}];
        mpc.gen = [1 0 0 500 -500 1 100 1 2000 0; {}];
        mpc.branch = [{}];
        mpc.gencost = [2 0 0 2 90 0; {}];",
        each(&|it| format!("{it} 2 0 0 0 0 1 1 0 220 1 1.1 0.9;")),
        each(&|it| format!("{it} 0 0 50 -50 1 100 1 200 0;")),
        each(&|it| format!("{it} 1 0.001 0.01 0 50 0 0 0 0 1;")),
        each(&|_| "2 0 0 2 10 0;".into()),
    );
    let sides = ["", "generator,2,,"].map(|outage| {
        let outages = format!("element,row,from,until\n{outage}");
        crate::plan::tests::with_no_areas(
            &[("transmission.m", &case), ("outages.csv", &outages)],
            1,
        )
    });
    let table = limits(sides.each_ref().map(|it| (&it.0, &it.1)));
    let branches = table.lines().filter(|it| it.starts_with("branch"));
    let changed = Vec::from_iter(
        branches
            .clone()
            .filter(|it| it.contains('-'))
            .map(str::split_whitespace)
            .map(Vec::from_iter),
    );
    assert_eq!(
        (branches.count(), changed),
        (11, vec![vec!["branch", "1", "1", "-"]])
    );
}

#[test]
fn a_branch_that_binds_short_of_its_rating_is_among_the_tightest() {
    let solve = |mva: f64| {
        let case = format!(
            "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.1 0.9; 2 2 150 0 0 0 1 1 0 220 1 1.1 0.9];
            mpc.gen = [1 0 0 99 -99 1 100 1 200 0; 2 0 0 99 -99 1 100 1 200 0];
            mpc.branch = [1 2 0 0.01 0 {mva} 0 0 0 0 1];
            mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 90 0];"
        );
        crate::plan::tests::with_no_areas(&[("transmission.m", &case)], 2)
    };
    // With room of 5 MVA for errors, the second line would have the first one's schedule.
    let (full, roomy) = (solve(100.0), solve(105.0));
    let table = limits([(&full.0, &full.1), (&roomy.0, &full.1)]);
    assert!(table.contains(&row("branch 1", ["2", "2"])), "{table}");
}
