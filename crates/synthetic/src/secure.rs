//! The scheduler's optional lists, for any case: forecasts for loads and plants, ramps, a meter and contingencies.

use std::f64::consts::TAU;

use grid::matpower::{Case, Generator};
use jiff::Timestamp;

use crate::market::{Market, UNIT_COLUMNS};
use crate::rounded;

/// By row, in turn: the share of its range that a generator may move in a period. The rest follow the wind.
const RAMPS: [Option<f64>; 6] = [Some(0.03), Some(0.5), None, Some(0.5), Some(0.1), Some(0.5)];
/// One load in this many is a works, which is steadier than the rest.
const LOADS_A_WORKS: usize = 5;

/// Adds the columns that the lists name to a table of `time,load`.
pub fn profiles(table: &str, times: &[Timestamp]) -> String {
    let loads = table
        .lines()
        .skip(1)
        .filter_map(|row| row.split_once(',')?.1.parse().ok());
    let loads: Vec<f64> = loads.collect();
    let mean = loads.iter().sum::<f64>() / loads.len() as f64;
    let rows = times.iter().zip(loads).map(|(time, load)| {
        let wind = 0.7 + 0.25 * (TAU * time.as_second() as f64 / 61_200.0).sin();
        format!("{time},{load:.4},{:.4},{wind:.4}\n", 0.5 * (load + mean))
    });
    format!("time,load,works,wind\n{}", String::from_iter(rows))
}

/// With their rows, from 1.
pub fn running(case: &Case) -> impl Iterator<Item = (usize, &Generator)> {
    let runs = |it: &Generator| it.in_service && it.p_max > 0.0 && range(it).is_finite();
    (1..).zip(&case.generators).filter(move |it| runs(it.1))
}

/// `None` if it follows the wind.
pub fn ramp_mw(row: usize, unit: &Generator) -> Option<f64> {
    RAMPS[(row - 1) % RAMPS.len()].map(|share| share * range(unit))
}

/// Each file's name and text. Every edition of a file differs from those before it.
pub fn lists(
    case: &Case,
    start: Timestamp,
    market: Option<&Market>,
    edition: usize,
) -> [(&'static str, String); 4] {
    let loaded = case.buses.iter().filter(|bus| bus.load.re > 0.0);
    let works = loaded.skip(edition % LOADS_A_WORKS).step_by(LOADS_A_WORKS);
    let loads = works.map(|bus| format!("{},works,{edition}\n", bus.id));
    let running = || running(case);
    let more = |cells: &str| market.map(|_| format!(",{cells}")).unwrap_or_default();
    let units = running().map(|(row, unit)| {
        let plan = more(
            market
                .and_then(|it| it.units.get(&row))
                .map_or(",,", |it| it),
        );
        match ramp_mw(row, unit) {
            Some(mw) => format!(
                "{row},,,{},{}{plan}\n",
                rounded(mw + 0.1 * edition as f64),
                rounded(mw)
            ),
            None => format!("{row},wind,,,{plan}\n"),
        }
    });
    // No dispatch is known yet, so these are too old for any ramp to start from.
    let time = start - grid::PERIOD * (2 + edition as i32);
    let meter = running().map(|(row, unit)| format!("{time},{row},{}\n", unit.power.re));
    let first = running()
        .take(1)
        .map(|(row, _)| format!("plant-{edition},generator,{row}\n"));
    [
        (
            "loads.csv",
            format!("bus,profile,note_edition\n{}", String::from_iter(loads)),
        ),
        (
            "units.csv",
            format!(
                "generator,limit_profile,floor_profile,ramp_mw,response{}\n{}",
                more(UNIT_COLUMNS),
                String::from_iter(units)
            ),
        ),
        (
            "meter.csv",
            format!("time,generator,p_mw\n{}", String::from_iter(meter)),
        ),
        (
            "contingencies.csv",
            format!(
                "contingency,element,row\n*,branch,*\n{}",
                String::from_iter(first)
            ),
        ),
    ]
}

fn range(unit: &Generator) -> f64 {
    unit.p_max - unit.p_min
}
