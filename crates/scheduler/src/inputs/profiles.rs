//! `profiles.csv`, and `loads.csv`, which says what each bus follows.

use std::collections::HashMap;

use grid::matpower::Case;
use grid::table::{Row, Table};
use grid::{Error, Forecast};

use super::{CASE, LOADS, PROFILES};

pub const LOAD_COLUMNS: [&str; 2] = ["bus", "profile"];

/// The profile of every bus that has no other.
pub const LOAD: &str = "load";

pub fn forecast(bytes: &[u8]) -> grid::Result<Forecast> {
    let forecast = Forecast::parse(PROFILES, bytes)?;
    match forecast.series(LOAD, forecast.start, forecast.periods)? {
        Some(_) => Ok(forecast),
        None => Err(Error::new(
            PROFILES,
            "",
            format_args!("it has no column {LOAD}"),
        )),
    }
}

/// The profile that a cell names, unless it is empty.
pub fn in_cell(
    row: Row,
    column: &str,
    forecast: Option<&Forecast>,
) -> grid::Result<Option<String>> {
    let name = row.text(column);
    if name.is_empty() {
        return Ok(None);
    }
    match forecast.map_or(Ok(None), |it| it.series(name, it.start, it.periods))? {
        Some(_) => Ok(Some(name.into())),
        None => Err(row.bad_cell(column, format_args!("which is not a column of {PROFILES}"))),
    }
}

/// Each bus's profile, by its row.
pub fn loads(
    bytes: &[u8],
    case: &Case,
    forecast: Option<&Forecast>,
) -> grid::Result<Vec<Option<String>>> {
    let rows: HashMap<_, _> = case.buses.iter().map(|bus| bus.id).zip(0..).collect();
    let mut profiles = vec![None; case.buses.len()];
    for row in Table::parse(LOADS, bytes, &LOAD_COLUMNS)?.rows() {
        let bus: &usize = (rows.get(&row.whole_number("bus")?))
            .ok_or_else(|| row.bad_cell("bus", format_args!("which is not a bus of {CASE}")))?;
        let profile = in_cell(row, "profile", forecast)?.ok_or_else(|| {
            row.bad_cell("profile", format_args!("but needs a column of {PROFILES}"))
        })?;
        if profiles[*bus].replace(profile).is_some() {
            return Err(row.bad_cell("bus", "which is listed twice"));
        }
    }
    Ok(profiles)
}
