//! The generator schedules, flows and voltages behind the latest schedule, as CSV and JSON.

use std::io;
use std::path::{Path, PathBuf};

use axum::http::StatusCode;
use axum::{Router, extract, routing::get};
use disk::RealDisk;
use grid::PERIOD;
use grid::matpower::Case;
use grid::table::{Cell, Writer};
use optimiser::GridState;
use serde_json::{Map, Value, json};
use summary::Schedule;

const JSON: &str = "schedule.json";
const JSON_FORMAT: u32 = 1;

/// One CSV file, and the list of the same name in the JSON file.
struct Listing {
    name: &'static str,
    /// The columns that say which element a row is for, and those that change with the period.
    labels: &'static [&'static str],
    series: &'static [&'static str],
    elements: fn(&Case) -> Vec<Vec<u64>>,
    values: fn(&GridState, usize) -> Vec<f64>,
}

const LISTINGS: [Listing; 4] = [
    Listing {
        name: "generators",
        labels: &["generator", "bus"],
        series: &["p_mw", "q_mvar"],
        elements: |case| {
            let rows = (1..).zip(&case.generators);
            rows.map(|(row, unit)| vec![row, case.buses[unit.bus].id])
                .collect()
        },
        values: |state, row| vec![state.generation[row].re, state.generation[row].im],
    },
    Listing {
        name: "flows",
        labels: &["branch", "from_bus", "to_bus"],
        series: &["p_mw", "q_mvar", "loading_mva"],
        elements: |case| {
            let rows = (1..).zip(&case.branches);
            rows.map(|(row, branch)| {
                vec![row, case.buses[branch.from].id, case.buses[branch.to].id]
            })
            .collect()
        },
        values: |state, row| {
            vec![
                state.flows[row][0].re,
                state.flows[row][0].im,
                state.loading_mva(row),
            ]
        },
    },
    Listing {
        name: "dc_lines",
        labels: &["dc_line"],
        series: &["p_from_mw", "q_from_mvar", "p_to_mw", "q_to_mvar"],
        elements: |case| {
            (1..)
                .zip(&case.dc_lines)
                .map(|(row, _)| vec![row])
                .collect()
        },
        values: |state, row| {
            let [from, to] = state.dc_flows[row];
            vec![from.re, from.im, to.re, to.im]
        },
    },
    Listing {
        name: "buses",
        labels: &["bus"],
        series: &["voltage_pu", "angle_degrees", "price_per_mwh"],
        elements: |case| case.buses.iter().map(|bus| vec![bus.id]).collect(),
        values: |state, row| {
            let (voltage, angle) = state.voltages[row].to_polar();
            vec![voltage, angle.to_degrees(), state.prices[row]]
        },
    },
];

/// Replaces each file atomically. The JSON file goes last, so once it names a cycle, all do.
pub fn write(
    folder: &Path,
    case: &Case,
    schedule: &Schedule,
    periods: &[GridState],
) -> io::Result<()> {
    let (disk, header) = (RealDisk::open(folder)?, schedule.header());
    let mut whole = json!({
        "format": JSON_FORMAT,
        "schedule_id": schedule.id(),
        "cycle": header.cycle,
        "start": header.start,
        "costs": header.costs,
        "congested": header.congested,
    });
    for listing in &LISTINGS {
        let columns = [&["cycle", "time"], listing.labels, listing.series].concat();
        let mut csv = Writer::new(Vec::new(), &columns)?;
        let mut list = Vec::new();
        for (row, labels) in (listing.elements)(case).into_iter().enumerate() {
            let mut series = vec![Vec::new(); listing.series.len()];
            for (index, state) in (0..).zip(periods) {
                let values: Vec<f64> = (listing.values)(state, row)
                    .into_iter()
                    .map(rounded)
                    .collect();
                let when = [
                    Cell::Number(header.cycle as f64),
                    Cell::Time(header.start + PERIOD * index),
                ];
                let numbers = labels
                    .iter()
                    .map(|&label| label as f64)
                    .chain(values.iter().copied());
                csv.row(when.into_iter().chain(numbers.map(Cell::Number)))?;
                series
                    .iter_mut()
                    .zip(values)
                    .for_each(|(series, value)| series.push(value));
            }
            let values = labels
                .into_iter()
                .map(Value::from)
                .chain(series.into_iter().map(Value::from));
            list.push(
                columns[2..]
                    .iter()
                    .map(ToString::to_string)
                    .zip(values)
                    .collect::<Map<_, _>>(),
            );
        }
        disk::replace(&disk, &format!("{}.csv", listing.name), &csv.finish()?)?;
        whole[listing.name] = list.into();
    }
    disk::replace(&disk, JSON, &serde_json::to_vec(&whole)?)
}

/// `GET /outputs/NAME`.
pub fn routes(folder: Option<PathBuf>) -> Router {
    let read = |extract::Path(name): extract::Path<String>| async move {
        let is_output = name == JSON
            || LISTINGS
                .iter()
                .any(|listing| name == format!("{}.csv", listing.name));
        let folder = folder.filter(|_| is_output).ok_or(StatusCode::NOT_FOUND)?;
        tokio::fs::read(folder.join(name))
            .await
            .or(Err(StatusCode::NOT_FOUND))
    };
    Router::new().route("/outputs/{name}", get(read))
}

fn rounded(value: f64) -> f64 {
    (value * 1e6).round() / 1e6
}
