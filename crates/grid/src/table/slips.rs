//! Slips that leave a file well formed, but move its cells or hide its rows.

use csv::StringRecord;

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
