//! A [report](super::Report) as the scheduler's output files.

use std::io;

use grid::table::{Cell, Writer};
use summary::Header;

use super::{Branch, Report};
use crate::outputs::when;

pub const FILES: [&str; 4] = [
    "areas.csv",
    "congestion.csv",
    "moves.csv",
    "plan_overloads.csv",
];

type Csv = Writer<Vec<u8>>;

/// Each of the [`FILES`]. With no plans there are only two, since a list of no overloads would read as safe.
pub fn tables(header: &Header, report: &Report) -> io::Result<Vec<Vec<u8>>> {
    let count = if report.moves.is_empty() { 2 } else { 4 };
    let all = [areas, congestion, moves, plan_overloads].into_iter();
    all.take(count)
        .map(|table| table(header, report)?.finish())
        .collect()
}

fn with_columns(names: &str) -> io::Result<Csv> {
    let names = ["cycle", "time"].into_iter().chain(names.split(','));
    Writer::new(Vec::new(), &Vec::from_iter(names))
}

fn optional<'a>(number: Option<f64>) -> Cell<'a> {
    number.map_or(Cell::Text(""), Cell::Number)
}

fn labels<'a>(it: Branch) -> [Cell<'a>; 3] {
    [it.row.into(), it.from_bus, it.to_bus].map(|it| Cell::Number(it as f64))
}

fn areas(header: &Header, report: &Report) -> io::Result<Csv> {
    let mut csv = with_columns(
        "area,bus,plan_mw,setpoint_mw,room_less_mw,room_more_mw,reach_less_mw,reach_more_mw,price_per_mwh,min_mw,max_mw",
    )?;
    for day in &report.areas {
        for (period, it) in day.periods.iter().enumerate() {
            let first = [
                Cell::Foreign(&day.area),
                optional(day.bus.map(|it| it as f64)),
                optional(it.plan_mw),
                Cell::Number(it.setpoint_mw),
            ];
            let rooms = it.room_mw.into_iter().chain(it.reach_mw).map(Cell::Number);
            let last = [it.price_per_mwh, it.order_mw[0], it.order_mw[1]].map(optional);
            csv.row(when(header, period).chain(first).chain(rooms).chain(last))?;
        }
    }
    Ok(csv)
}

fn congestion(header: &Header, report: &Report) -> io::Result<Csv> {
    let mut csv =
        with_columns("branch,from_bus,to_bus,contingency,rating_mva,loading_mva,shadow_price")?;
    for it in &report.congestion {
        let contingency = Cell::Text(it.contingency.as_deref().unwrap_or_default());
        let numbers = [it.rating_mva, it.loading_mva, it.shadow_price].map(Cell::Number);
        let first = when(header, it.period as usize).chain(labels(it.branch));
        csv.row(first.chain([contingency]).chain(numbers))?;
    }
    Ok(csv)
}

fn moves(header: &Header, report: &Report) -> io::Result<Csv> {
    let mut csv = with_columns("generator,bus,plan_mw,p_mw,move_mw,cost")?;
    for it in &report.moves {
        let periods = it.plan_mw.iter().zip(&it.p_mw).zip(&it.cost);
        for (period, ((&plan, &mw), &cost)) in periods.enumerate() {
            let rise = ((mw - plan) * 1e6).round() / 1e6;
            let numbers = [it.generator as f64, it.bus as f64, plan, mw, rise, cost];
            csv.row(when(header, period).chain(numbers.map(Cell::Number)))?;
        }
    }
    Ok(csv)
}

fn plan_overloads(header: &Header, report: &Report) -> io::Result<Csv> {
    let mut csv = with_columns("branch,from_bus,to_bus,rating_mva,loading_mva")?;
    for it in &report.plan_overloads {
        let branch = it.branch.map_or([Cell::Number(0.0); 3], labels);
        let numbers = [it.rating_mva, it.loading_mva].map(Cell::Number);
        csv.row(
            when(header, it.period as usize)
                .chain(branch)
                .chain(numbers),
        )?;
    }
    Ok(csv)
}
