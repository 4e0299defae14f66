//! `outages.csv`: what is out, and when.

use std::ops::Range;

use grid::table::Row;
use grid::{Mention, PERIOD};
use jiff::Timestamp;
use jiff::civil::Time;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;

use super::OUTAGES;
use super::rows::{self, Catalogue, Named};

/// How far any place's clocks are behind UTC.
const PLACES_HOURS: Range<i64> = -14..12;

pub const COLUMNS: [&str; 4] = ["element", "row", "from", "until"];

#[derive(Clone)]
pub struct Outage {
    pub named: Named,
    during: Range<Timestamp>,
}

impl Outage {
    /// Takes the start of a period.
    pub fn touches(&self, from: Timestamp) -> bool {
        self.overlaps(&(from..from + PERIOD))
    }

    pub fn overlaps(&self, span: &Range<Timestamp>) -> bool {
        self.during.start < span.end && span.start < self.during.end
    }

    pub fn mention(&self) -> Mention {
        self.named.mention("", format!("{:?}", self.during))
    }
}

pub fn parse(bytes: &[u8], catalogue: &Catalogue) -> grid::Result<Vec<Outage>> {
    let outage = |row: Row| {
        let named = catalogue.in_cell(rows::part(row)?.1, row, "row")?;
        let during = span(row)?;
        Ok(Outage { named, during })
    };
    let table = rows::table_of_elements(OUTAGES, bytes, &COLUMNS)?;
    table.rows().map(outage).collect()
}

/// Refuses a span in one cell, such as `2027-06-01 08:00-16:00`, whose end would be read as an offset.
pub fn check_offsets(row: Row) -> grid::Result<()> {
    for column in ["from", "until"] {
        let cell = row.text(column);
        let Ok(pieces) = Pieces::parse(cell) else {
            continue;
        };
        let (Some(offset), Some(time)) = (pieces.to_numeric_offset(), pieces.time()) else {
            continue;
        };
        let behind = -offset.duration_since(Offset::UTC);
        let may_be_an_end = row.text("until").is_empty()
            && behind > time.duration_since(Time::midnight())
            && cell.matches(':').count() == 2
            && cell.contains(' ');
        if !PLACES_HOURS.contains(&behind.as_hours()) || may_be_an_end {
            let cause = "which may be a span in one cell: give from and until each in the form 2027-06-01T10:00:00+02:00";
            return Err(row.bad_cell(column, cause));
        }
    }
    Ok(())
}

/// A row's `from` and `until`. An empty one is open.
pub fn span(row: Row) -> grid::Result<Range<Timestamp>> {
    let time = |column, open| match row.text(column) {
        "" => Ok(open),
        // Databases write that for "no end", and it is past the last time that can be held.
        cell if column == "until" && cell.starts_with("9999-12-3") => Ok(open),
        _ => row.time(column),
    };
    let during = time("from", Timestamp::MIN)?..time("until", Timestamp::MAX)?;
    match during.is_empty() {
        true => Err(row.bad_cell("until", "but must be after from")),
        false => Ok(during),
    }
}
