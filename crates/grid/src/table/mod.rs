//! CSV files as people save them: the one reader and the one writer.
//!
//! The header is the first row that holds the required columns, under a comma, semicolon, tab or
//! bar. Titles above it, blank rows, letter case and spaces around cells don't matter.

mod number;
mod slips;
mod spare;
mod titles;
mod write;

use std::fmt::Display;

use csv::StringRecord;
use jiff::Timestamp;

use crate::error::{Problems, quoted};
use crate::text::key;
use crate::{Error, Meaning, Result, limits, text};
use number::Marks;
pub(crate) use number::parse as any_number;
use slips::Slips;
pub use spare::Spare;
pub use write::{Cell, Writer};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many rows.
const TITLE_ROWS: usize = 30;

/// A whole CSV file.
#[derive(Debug)]
pub struct Table {
    file: String,
    names: Vec<String>,
    keys: Vec<String>,
    /// The rows above the header, and what stands between the file's cells.
    titles: Vec<StringRecord>,
    delimiter: u8,
    has_line_end: bool,
    /// Every row's cells, end to end.
    cells: StringRecord,
    lines: Vec<u64>,
    marks: Marks,
}

/// One row of a [`Table`].
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    table: &'a Table,
    index: usize,
}

/// A column, by position or by name. One that the table lacks reads as empty.
pub trait Column: Copy {
    fn position(self, table: &Table) -> Option<usize>;
}

impl Column for usize {
    fn position(self, _: &Table) -> Option<usize> {
        Some(self)
    }
}

/// The name is in lower case, with underscores.
impl Column for &str {
    fn position(self, table: &Table) -> Option<usize> {
        table.keys.iter().position(|key| key == self)
    }
}

fn records(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .delimiter(delimiter)
        .from_reader(text.as_bytes())
}

/// The delimiter, and the number of rows above the header.
fn find_header(file: &str, text: &str, required: &[&str]) -> Result<(u8, usize)> {
    let mut nearest = required.to_vec();
    for delimiter in DELIMITERS {
        let mut reader = records(text, delimiter);
        for (above, record) in reader.records().flatten().take(TITLE_ROWS).enumerate() {
            if record.len() > limits::COLUMNS {
                return Err(limits::exceeded(file, limits::COLUMNS, "columns"));
            }
            let keys: Vec<String> = record.iter().map(|cell| key(unquoted(cell))).collect();
            let mut missing = required.to_vec();
            missing.retain(|name| !keys.iter().any(|key| key == name));
            if missing.is_empty() {
                return Ok((delimiter, above));
            }
            if missing.len() < nearest.len() {
                nearest = missing;
            }
        }
    }
    Err(Error::new(
        file,
        "",
        format!("the header has no column named {}", nearest.join(" or ")),
    ))
}

/// A cell without the spaces around it, or the quotes that a space before them left in place.
fn unquoted(cell: &str) -> &str {
    let cell = cell.trim();
    cell.strip_prefix('"')
        .and_then(|rest| rest.strip_suffix('"'))
        .map_or(cell, str::trim)
}

impl Table {
    /// `file` names the table in messages. The `required` names are in lower case.
    pub fn parse(file: &str, bytes: &[u8], required: &[&str]) -> Result<Self> {
        let table = Self::parse_as(Meaning::default(), file, bytes, required)?;
        table.check_titles_by_values(required).map(|()| table)
    }

    /// The caller must check its titles.
    pub(crate) fn parse_as(
        meaning: Meaning,
        file: &str,
        bytes: &[u8],
        required: &[&str],
    ) -> Result<Self> {
        let text = text::decode(file, bytes, limits::CSV_BYTES)?;
        // Every cell ends in a delimiter or a line end, so this bounds memory before it is spent.
        let ends_cell = |byte: &u8| DELIMITERS.contains(byte) || b"\r\n".contains(byte);
        if text.len() > limits::CELLS && text.bytes().filter(ends_cell).count() > limits::CELLS {
            return Err(limits::exceeded(file, limits::CELLS, "cells"));
        }
        let (delimiter, above) = find_header(file, &text, required)?;
        let mut reader = records(&text, delimiter);
        let mut titles: Vec<_> = reader.records().flatten().take(above + 1).collect();
        let header = titles.pop().unwrap_or_default();
        let mut names: Vec<String> = header
            .iter()
            .map(|cell| unquoted(cell).to_owned())
            .collect();
        while names.last().is_some_and(String::is_empty) {
            names.pop();
        }
        let mut table = Self {
            file: file.to_owned(),
            keys: names.iter().map(|name| key(name)).collect(),
            names,
            titles,
            delimiter,
            has_line_end: text.contains(['\r', '\n']),
            cells: StringRecord::new(),
            lines: Vec::new(),
            marks: Marks::default(),
        };
        let mut problems = Problems::default();
        problems.keep(table.check_distinct(required));
        let mut lines = Lines {
            text: text.as_bytes(),
            at: 0,
            line: 1,
        };
        let mut slips = Slips::new(file, delimiter, &header, table.names.len());
        let mut record = StringRecord::new();
        while !problems.is_full()
            && reader
                .read_record(&mut record)
                .map_err(|error| Error::new(file, "", error))?
        {
            let line = lines.of(record.position().map_or(0, |at| at.byte() as usize));
            if problems.keep(table.push(&record, line)).is_some() {
                slips.see(&record, line);
            }
        }
        // An id such as 3.1 is no number, and shows no mark.
        let id = table.column("id").filter(|_| meaning.strict_text);
        let cells = table.cells.iter().enumerate();
        let cells = cells
            .filter(|(at, _)| Some(at % table.names.len()) != id)
            .map(|it| it.1);
        table.marks = Marks::of(cells, delimiter);
        if meaning.strict_text {
            problems.keep(slips.finish());
        }
        problems.or(table)
    }

    fn push(&mut self, record: &StringRecord, line: u64) -> Result<()> {
        let width = self.names.len();
        let blank = |cell: &str| cell.trim().is_empty();
        if record.iter().all(blank) {
            return Ok(());
        }
        if record.len() < width || !record.iter().skip(width).all(blank) {
            let cause = format!("it has {} cells, but the header has {width}", record.len());
            return Err(Error::new(&self.file, format!("row {line}"), cause));
        }
        self.cells.extend(record.iter().take(width).map(unquoted));
        self.lines.push(line);
        Ok(())
    }

    /// Refuses a header in which one of `names` could mean two columns.
    pub fn check_distinct(&self, names: &[&str]) -> Result<()> {
        match names
            .iter()
            .find(|&name| self.keys.iter().filter(|key| key == name).count() > 1)
        {
            Some(name) => Err(Error::new(
                &self.file,
                "header",
                format!("two columns are named {name}"),
            )),
            None => Ok(()),
        }
    }

    /// The columns' names as the file spells them.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        name.position(self)
    }

    pub fn rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        (0..self.lines.len()).map(|index| Row { table: self, index })
    }
}

/// Counts lines as an editor does. The CSV parser's own count leaves out blank lines before a row.
struct Lines<'a> {
    text: &'a [u8],
    at: usize,
    line: u64,
}

impl Lines<'_> {
    fn of(&mut self, start: usize) -> u64 {
        let breaks = self.text[start..]
            .iter()
            .take_while(|byte| b"\r\n".contains(byte))
            .count();
        let passed = &self.text[self.at..start + breaks];
        let count = |end| passed.iter().filter(|&&byte| byte == end).count();
        self.line += count(b'\n').max(count(b'\r')) as u64;
        self.at = start + breaks;
        self.line
    }
}

impl<'a> Row<'a> {
    /// Its line in the file, from 1.
    pub fn line(self) -> u64 {
        self.table.lines[self.index]
    }

    /// An error that names the file and this row.
    pub fn error(self, cause: impl Display) -> Error {
        Error::new(&self.table.file, format!("row {}", self.line()), cause)
    }

    /// An error that also names a column and quotes its cell, followed by `cause`.
    pub fn bad_cell(self, column: impl Column, cause: impl Display) -> Error {
        let name = column
            .position(self.table)
            .map_or("a cell", |at| &self.table.names[at]);
        self.error(format!(
            "{} is {}, {cause}",
            name.escape_debug(),
            quoted(self.text(column))
        ))
    }

    /// A cell's text. A mark that [`Writer`] put before it is taken off.
    pub fn text(self, column: impl Column) -> &'a str {
        let at = |column| &self.table.cells[self.index * self.table.names.len() + column];
        write::unguarded(column.position(self.table).map_or("", at))
    }

    /// A finite number, or `None` for an empty cell.
    pub fn optional_number(self, column: impl Column) -> Result<Option<f64>> {
        match self.text(column) {
            "" => Ok(None),
            cell => self
                .table
                .marks
                .read(cell)
                .map(Some)
                .map_err(|cause| self.bad_cell(column, cause)),
        }
    }

    /// A finite number.
    pub fn number(self, column: impl Column) -> Result<f64> {
        self.optional_number(column)?
            .ok_or_else(|| self.bad_cell(column, "but needs a number"))
    }

    /// A whole number from zero up, such as a bus.
    pub fn whole_number(self, column: impl Column) -> Result<u64> {
        let number = self.number(column)?;
        whole(number).ok_or_else(|| self.bad_cell(column, "which isn't a whole number"))
    }

    /// An RFC 3339 time, which has an offset.
    pub fn time(self, column: impl Column) -> Result<Timestamp> {
        let cause = "but a time needs the form 2027-06-01T10:00:00+02:00, with an offset or Z";
        self.text(column)
            .parse()
            .map_err(|_| self.bad_cell(column, cause))
    }
}

/// The number as an integer, if it is exactly one.
pub(crate) fn whole(number: f64) -> Option<u64> {
    (number.fract() == 0.0 && (0.0..9e15).contains(&number)).then_some(number as u64)
}
