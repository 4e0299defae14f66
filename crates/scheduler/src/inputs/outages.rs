//! `outages.csv`: what is out, and when.

use std::ops::Range;

use grid::PERIOD;
use grid::table::Row;
use jiff::Timestamp;

use super::OUTAGES;
use super::rows::{self, Catalogue, Mention, Named};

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

    pub fn mention(&self) -> Mention<'_> {
        Mention {
            named: &self.named,
            about: String::new(),
            says: format!("{:?}", self.during),
            until: self.during.end,
        }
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

/// A row's `from` and `until`. An empty one is open.
pub fn span(row: Row) -> grid::Result<Range<Timestamp>> {
    let time = |column, open| match row.text(column) {
        "" => Ok(open),
        _ => row.time(column),
    };
    let during = time("from", Timestamp::MIN)?..time("until", Timestamp::MAX)?;
    match during.is_empty() {
        true => Err(row.bad_cell("until", "but must be after from")),
        false => Ok(during),
    }
}
