//! The points file, which gives each signal its address.

mod draft;
mod names;
mod signal;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fmt;

use grid::table::{Row, Table};
use grid::{Error, Problems, Reference, Result};
use station::telecontrol::{PointId, PointKind};

pub use draft::{Extra, draft};
pub use names::Names;
pub use signal::{Figure, Flag, Input, Order, Output, SIGNALS, Signal};

use crate::wire::asdu::{EVERY_STATION, MOST_ADDRESS};

const COLUMNS: [&str; 7] = [
    "area", "signal", "name", "station", "address", "scale", "used",
];

#[derive(Clone, Debug, PartialEq)]
pub struct Point {
    /// Its line in the file.
    pub row: u64,
    pub area: String,
    pub signal: Signal,
    pub name: String,
    /// The common address. This and the next are 0 until a draft gives them.
    pub station: u16,
    /// The information object address.
    pub address: u32,
    /// What 1 on the wire is in flexgate's units. -1 inverts a state.
    pub scale: f64,
    /// One that isn't only keeps its address.
    pub is_used: bool,
}

impl Point {
    /// As its area knows it, if it is a breaker's, an outage's or a tie's.
    pub fn id(&self) -> Option<PointId> {
        let kind = match self.signal {
            Signal::In(Input::Breaker) => PointKind::Breaker,
            Signal::In(Input::Outage) => PointKind::Outage,
            Signal::In(Input::Tie) => PointKind::Tie,
            _ => return None,
        };
        Some(PointId {
            kind,
            name: self.name.clone(),
            address: (self.station, self.address),
        })
    }
}

impl fmt::Display for Point {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = format!("{} {}", self.signal.name(), self.name.escape_debug());
        write!(out, "{} at {}/{}", what.trim(), self.station, self.address)
    }
}

pub struct Points {
    file: String,
    table: Table,
    /// One for each row.
    pub all: Vec<Point>,
}

impl Points {
    /// Every column is required, since a misspelt `scale` would otherwise pass for a comment.
    pub fn parse(file: &str, bytes: &[u8]) -> Result<Self> {
        let table = Table::parse(file, bytes, &COLUMNS)?;
        let mut problems = Problems::default();
        let all = Vec::from_iter(table.rows().filter_map(|it| problems.keep(point(it))));
        let file = file.into();
        let points = Self { file, table, all };
        let (mut addresses, mut meanings) = (HashMap::new(), HashMap::new());
        for point in &points.all {
            let (signal, address) = (point.signal, point.address);
            // Inputs and outputs are on different links.
            let place = (signal.is_input(), point.station, address);
            if let Some(other) = addresses.insert(place, point.row).filter(|_| address > 0) {
                problems.add(points.error(point, format!("row {other} has the same address")));
            }
            // Meters add up, and a branch may have a breaker at each end.
            if let Signal::In(Input::Charge | Input::Outage | Input::Tie) = signal
                && point.is_used
                && let Some(other) = meanings.insert((&point.area, signal, &point.name), point.row)
            {
                problems.add(points.error(point, format!("row {other} gives the same input")));
            }
        }
        problems.or(points)
    }

    pub fn error(&self, point: &Point, cause: impl fmt::Display) -> Error {
        Error::new(&self.file, format!("row {}", point.row), cause)
    }

    pub fn used(&self) -> impl Iterator<Item = &Point> + Clone {
        self.all.iter().filter(|it| it.is_used)
    }

    /// Refuses what a draft may still have, and a running gateway can't use.
    pub fn check_complete(&self) -> Result<()> {
        let mut problems = Problems::default();
        let halves = [Input::MeterP, Input::MeterQ].map(Signal::In);
        let meters = Vec::from_iter(self.used().filter(|it| halves.contains(&it.signal)));
        for own in &meters {
            if !(meters.iter()).any(|it| it.area == own.area && it.signal != own.signal) {
                problems.add(self.error(own, "an area needs both meter_p and meter_q"));
            }
        }
        for point in self.used().filter(|it| it.address == 0) {
            problems.add(self.error(point, "it has no address: --draft gives it one"));
        }
        if self.used().next().is_none() {
            problems.add(Error::new(&self.file, "", "it has no points"));
        }
        problems.or(())
    }
}

fn point(row: Row) -> Result<Point> {
    let signal = Signal::called(row.text("signal"));
    let signal = signal.ok_or_else(|| row.bad_cell("signal", "which is no signal"))?;
    if row.text("area").is_empty() {
        return Err(row.bad_cell("area", "but needs an area's ID"));
    }
    let name = match (row.text("name"), signal) {
        ("", _) if signal.needs_name() => {
            return Err(row.bad_cell("name", "but must say which device, branch or tie"));
        }
        // Only the network shows whether that is a name.
        (text, Signal::In(Input::Breaker))
            if text.starts_with('0') && text.parse::<usize>().is_ok() =>
        {
            text.to_owned()
        }
        (_, Signal::In(Input::Breaker)) => Reference::in_cell(row, "name")?.to_string(),
        (name, _) if name.is_empty() || signal.needs_name() || signal.is_input() => name.into(),
        _ => return Err(row.bad_cell("name", "but that signal is the whole area's")),
    };
    let address = |column: &str, most: u64| match row.text(column) {
        "" => Ok(0),
        // No address has a fraction, whatever decimal mark the file's other cells suggest.
        text if text.len() <= "999.000".len()
            && (text.ends_with(".000") || text.ends_with(",000")) =>
        {
            Err(row.bad_cell(
                column,
                "which could be a fraction or thousands: write digits alone",
            ))
        }
        _ => Some(row.whole_number(column)?)
            .filter(|it| (1..=most).contains(it))
            .ok_or_else(|| row.bad_cell(column, format!("but must be from 1 to {most}"))),
    };
    let station = address("station", u64::from(EVERY_STATION) - 1)? as u16;
    let address = address("address", MOST_ADDRESS.into())? as u32;
    if station == 0 && address > 0 {
        return Err(row.bad_cell("station", "but an address needs one"));
    }
    let scale = row.optional_number("scale")?.unwrap_or(1.0);
    if signal.is_state() && scale.abs() != 1.0 {
        return Err(row.bad_cell("scale", "but a state's must be 1, or -1 to invert it"));
    } else if scale.abs() < 1e-12 {
        return Err(row.bad_cell("scale", "which would leave nothing of the value"));
    }
    let is_used = match &*row.text("used").to_lowercase() {
        "" | "true" | "yes" => true,
        "false" | "no" => false,
        _ => match row.whole_number("used") {
            Ok(used @ (0 | 1)) => used == 1,
            _ => return Err(row.bad_cell("used", "but must be 1 or 0")),
        },
    };
    Ok(Point {
        row: row.line(),
        area: row.text("area").into(),
        signal,
        name,
        station,
        address,
        scale,
        is_used,
    })
}
