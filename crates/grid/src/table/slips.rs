//! Slips that leave a file well formed, but move its cells or hide its rows.

use csv::StringRecord;

use super::{Table, number, unquoted};
use crate::error::quoted;
use crate::{Error, Result};

pub(super) struct Slips<'a> {
    file: &'a str,
    delimiter: char,
    /// The header's cells: those with a name, and all.
    named: usize,
    width: usize,
    /// The first row's cells, and whether every row has as many.
    first: Option<usize>,
    is_even: bool,
    /// The line and the cells of the first row that has more than the header, all blank.
    long: Option<(u64, usize)>,
    /// Whether a decimal comma may be the cause in such a row.
    may_be_split: bool,
    open_quote: Option<String>,
}

impl<'a> Slips<'a> {
    pub fn new(file: &'a str, delimiter: u8, header: &StringRecord, named: usize) -> Self {
        let mut slips = Self {
            file,
            delimiter: delimiter.into(),
            named,
            width: header.len(),
            first: None,
            is_even: true,
            long: None,
            may_be_split: false,
            open_quote: None,
        };
        slips.open_quote = slips.hides_a_row(header).then(|| "header".to_owned());
        slips
    }

    /// Whether a cell runs on over a line that could be a row of its own.
    fn hides_a_row(&self, record: &StringRecord) -> bool {
        let is_row = |line: &str| {
            !line.trim().is_empty() && line.split(self.delimiter).count() >= self.named
        };
        let has_break = record.as_slice().contains(['\r', '\n']);
        has_break
            && record
                .iter()
                .any(|cell| cell.split(['\r', '\n']).skip(1).any(is_row))
    }

    pub fn see(&mut self, record: &StringRecord, line: u64) {
        if record.as_slice().trim().is_empty() {
            return;
        }
        if self.open_quote.is_none() && self.hides_a_row(record) {
            self.open_quote = Some(format!("row {line}"));
        }
        self.is_even &= *self.first.get_or_insert(record.len()) == record.len();
        if ![self.named, self.width].contains(&record.len()) {
            self.long.get_or_insert((line, record.len()));
            let is_digits =
                |cell: &str| !cell.is_empty() && cell.bytes().all(|it| it.is_ascii_digit());
            let is_split = |(head, tail): (&str, &str)| {
                is_digits(head.trim_start_matches([' ', '+', '-'])) && is_digits(tail)
            };
            self.may_be_split |=
                self.delimiter == ',' && record.iter().zip(record.iter().skip(1)).any(is_split);
        }
    }

    /// Some programs end every row with a delimiter. Any other spare cell has pushed the rest along.
    pub fn finish(self) -> Result<()> {
        if let Some(place) = self.open_quote {
            return Err(Error::new(
                self.file,
                place,
                "a quote isn't closed, and takes in the rows after it",
            ));
        }
        match self.long {
            Some((line, cells)) if !self.is_even || self.may_be_split => {
                let cause = format!("it has {cells} cells, but the header has {}", self.named);
                Err(Error::new(self.file, format!("row {line}"), cause))
            }
            _ => Ok(()),
        }
    }
}

/// Whether a cell is a number, a time or a flag, as no title's words are.
fn is_value(cell: &str) -> bool {
    number::parse(cell).is_some()
        || cell.parse::<jiff::Timestamp>().is_ok()
        || ["true", "false"].contains(&&*cell.to_lowercase())
}

/// Refuses a row of data above the header, where sorting a file puts some.
pub(super) fn check_titles(table: &Table, required: &[&str]) -> Result<()> {
    let columns: Vec<usize> = required.iter().filter_map(|it| table.column(it)).collect();
    let is_data = |title: &&StringRecord| {
        let cells = columns.iter().map(|&at| (at, unquoted(&title[at])));
        let cells: Vec<_> = cells.filter(|it| !it.1.is_empty()).collect();
        let fits = |&(at, cell): &(usize, &str)| {
            let mut below = table
                .rows()
                .map(|row| row.text(at))
                .filter(|it| !it.is_empty())
                .peekable();
            below.peek().is_none() || below.any(|it| is_value(it) == is_value(cell))
        };
        // As `Revision,12`. A reader whose rows may look the same calls `Table::check_titles`.
        let is_caption =
            cells.len() < columns.len() && cells.iter().any(|it| it.0 == 0 && !is_value(it.1));
        !is_caption
            && title.iter().filter(|it| !it.trim().is_empty()).count() > 1
            && cells.iter().any(|it| is_value(it.1))
            && cells.iter().all(fits)
    };
    let mut whole = table
        .titles
        .iter()
        .filter(|it| it.len() >= table.names.len());
    whole
        .find(is_data)
        .map_or(Ok(()), |row| Err(misplaced(table, row)))
}

pub(super) fn misplaced(table: &Table, row: &StringRecord) -> Error {
    let cause = format!(
        "the row that starts with {} is above it, yet looks like data: move it down, or remove it",
        quoted(&row[0])
    );
    Error::new(&table.file, "header", cause)
}
