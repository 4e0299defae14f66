//! How two schedules for the same gate differ, in words.

use std::collections::BTreeMap;

use grid::PERIOD_HOURS;
use optimiser::Outcome;
use summary::{Findings, Part, Schedule};

use crate::Inputs;

/// How many generators and areas are named.
const MOVERS_SHOWN: usize = 10;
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
    text += &limits(schedules, findings);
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

fn limits(schedules: [&Schedule; 2], findings: [&Findings; 2]) -> String {
    let mut periods = BTreeMap::new();
    for side in 0..2 {
        let branches = schedules[side].header().congested.iter();
        let branches = branches.map(|it| (format!("branch {}", it.branch), it.periods));
        for (name, count) in branches.chain(
            findings[side]
                .binding
                .iter()
                .map(|it| (it.to_string(), it.periods)),
        ) {
            periods.entry(name).or_insert(["-"; 2].map(String::from))[side] = count.to_string();
        }
    }
    let rows = periods.into_iter().map(|(name, cells)| row(&name, cells));
    heading("Tightest limits: periods", ["before", "after"]) + &String::from_iter(rows)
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
