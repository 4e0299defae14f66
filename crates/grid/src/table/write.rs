//! Writes CSV in which a user's text stays text.

use std::io::{self, Write};

use jiff::Timestamp;

/// A spreadsheet runs a cell that starts with one of these as a formula.
const FORMULA_STARTS: [char; 6] = ['=', '+', '-', '@', '\t', '\r'];
const GUARD: char = '\'';

fn needs_guard(text: &str) -> bool {
    text.trim_start_matches([GUARD, ' '])
        .starts_with(FORMULA_STARTS)
}

fn write_guarded(out: &mut Vec<u8>, text: &str) -> io::Result<()> {
    match needs_guard(text) {
        true => write!(out, "{GUARD}{text}"),
        false => write!(out, "{text}"),
    }
}

pub(super) fn unguarded(cell: &str) -> &str {
    cell.strip_prefix(GUARD)
        .filter(|rest| needs_guard(rest))
        .unwrap_or(cell)
}

/// What goes in one cell.
#[derive(Clone, Copy, Debug)]
pub enum Cell<'a> {
    /// Gets an apostrophe in front where a spreadsheet would otherwise run it.
    Text(&'a str),
    /// Another party's text, for a file that isn't read back. It is guarded after each semicolon
    /// too, where many countries' spreadsheets start a cell, quoted or not.
    Foreign(&'a str),
    /// Written with as many digits as it takes to read it back exactly.
    Number(f64),
    Time(Timestamp),
}

/// Writes one table, with commas and `\n`.
pub struct Writer<W: Write> {
    csv: csv::Writer<W>,
    cell: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, header: &[&str]) -> io::Result<Self> {
        let mut writer = Self {
            csv: csv::Writer::from_writer(out),
            cell: Vec::new(),
        };
        writer.row(header.iter().map(|name| Cell::Text(name)))?;
        Ok(writer)
    }

    pub fn row<'a>(&mut self, cells: impl IntoIterator<Item = Cell<'a>>) -> io::Result<()> {
        for cell in cells {
            self.cell.clear();
            match cell {
                Cell::Text(text) => write_guarded(&mut self.cell, text),
                Cell::Foreign(text) => (text.split_inclusive(';'))
                    .try_for_each(|piece| write_guarded(&mut self.cell, piece)),
                // Adding zero turns -0 into 0.
                Cell::Number(number) => write!(self.cell, "{}", number + 0.0),
                Cell::Time(time) => write!(self.cell, "{time}"),
            }?;
            self.csv.write_field(&self.cell)?;
        }
        Ok(self.csv.write_record(None::<&[u8]>)?)
    }

    /// Flushes, and hands back the destination.
    pub fn finish(self) -> io::Result<W> {
        self.csv.into_inner().map_err(|error| error.into_error())
    }
}
