//! Tells the titles above a header from rows of data, which sorting a file can put there.

use csv::StringRecord;

use super::{DELIMITERS, Table, number, records, unquoted, write};
use crate::error::quoted;
use crate::{Error, Problem, Result};

/// A column's name, and whether a cell could be one of its own.
pub type Fit<'a> = (&'a str, &'a dyn Fn(&str) -> bool);

/// What a cell holds. A flag counts as a number, since it may be written as one.
#[derive(PartialEq)]
enum Sort {
    Words,
    Number,
    Time,
}

fn sort(cell: &str) -> Sort {
    if number::parse(cell).is_some() || ["true", "false"].contains(&&*cell.to_lowercase()) {
        Sort::Number
    } else if cell.parse::<jiff::Timestamp>().is_ok() {
        Sort::Time
    } else {
        Sort::Words
    }
}

fn is_value(cell: &str) -> bool {
    sort(cell) != Sort::Words
}

fn filled(title: &StringRecord) -> usize {
    title.iter().filter(|it| !it.trim().is_empty()).count()
}

impl Table {
    /// Refuses a row above the header that fits more than half of these columns.
    pub fn check_titles(&self, columns: &[Fit]) -> Result<()> {
        self.refuse_titles(|title| {
            let fits = |(name, fits): &&Fit| {
                let cell = self.column(name).and_then(|at| title.get(at));
                cell.is_some_and(|it| fits(write::unguarded(unquoted(it))))
            };
            2 * columns.iter().filter(fits).count() > columns.len()
        })
    }

    /// A warning for each row above the header that has more than one cell.
    pub(crate) fn doubtful_titles(&self) -> impl Iterator<Item = Problem> {
        let is_doubtful = |title: &&StringRecord| filled(title) > 1;
        self.titles.iter().filter(is_doubtful).map(|title| {
            let cause = format!(
                "the row that starts with {} is above the header, so it is taken for a title",
                quoted(&title[0])
            );
            Problem::new(&self.file, "", cause)
        })
    }

    /// For any reader: refuses a whole row that has numbers, times and words where the rows below have them.
    pub(crate) fn check_titles_by_values(&self, required: &[&str]) -> Result<()> {
        let columns: Vec<usize> = required.iter().filter_map(|it| self.column(it)).collect();
        let fits = |&(at, cell): &(usize, &str)| {
            let below = self.rows().map(|row| row.text(at));
            let mut below = below.filter(|it| !it.is_empty()).peekable();
            below.peek().is_none() || below.any(|it| sort(it) == sort(cell))
        };
        self.refuse_titles(|title| {
            let cells = columns
                .iter()
                .filter_map(|&at| Some((at, unquoted(title.get(at)?))));
            let cells: Vec<_> = cells.filter(|it| !it.1.is_empty()).collect();
            // As `Revision,12`. A reader whose rows may look the same calls `check_titles`.
            let is_caption =
                cells.len() < columns.len() && cells.iter().any(|it| it.0 == 0 && !is_value(it.1));
            !is_caption
                && title.len() >= self.names.len()
                && filled(title) > 1
                && cells.iter().any(|it| is_value(it.1))
                && cells.iter().all(fits)
        })
    }

    /// A row that was added by hand may have another delimiter than the file, or stand in one cell.
    fn refuse_titles(&self, is_data: impl Fn(&StringRecord) -> bool) -> Result<()> {
        for title in &self.titles {
            let line = Vec::from_iter(title).join(&char::from(self.delimiter).to_string());
            let others = DELIMITERS
                .into_iter()
                .filter_map(|it| records(&line, it).records().next()?.ok());
            if let Some(row) = [title.clone()].into_iter().chain(others).find(&is_data) {
                let cause = format!(
                    "the row that starts with {} is above it, yet looks like data: move it down, or remove it",
                    quoted(&row[0])
                );
                return Err(Error::new(&self.file, "header", cause));
            }
        }
        Ok(())
    }
}
