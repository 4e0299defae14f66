//! How a live input or a config file points at an element of a network file.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Elements, name_key, number_key};
use crate::Result;
use crate::table::{Column, Row, any_number};

/// A row number, or a name that [`super::Elements`] knows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged, expecting = "a row number, or a name in quotes")]
pub enum Reference {
    /// From 1.
    Row(usize),
    Name(String),
}

impl Reference {
    /// Any number is a row, however a spreadsheet wrote it.
    pub fn in_cell(row: Row, column: impl Column) -> Result<Self> {
        match row.text(column) {
            "" => Err(row.bad_cell(column, "but needs a name or a row number")),
            text if any_number(text).is_none() => Ok(Self::Name(text.to_owned())),
            _ => Ok(Self::Row(row.whole_number(column)? as usize)),
        }
    }
}

impl Elements {
    /// What a cell calls one of these. It refuses a number that is one's row and another's name.
    pub fn reference_in(&self, row: Row, column: impl Column) -> Result<Reference> {
        let (reference, text) = (Reference::in_cell(row, column)?, row.text(column));
        if let Some(name) = self.padded_name(text) {
            return Ok(name);
        }
        (self.check_unmistakable(&reference)).map_err(|it| row.bad_cell(column, it))?;
        Ok(reference)
    }

    /// The same for a text that is kept apart from the network, as a gateway's point is.
    pub fn reference_of(&self, text: &str) -> Reference {
        self.padded_name(text).unwrap_or_else(|| text.into())
    }

    /// A number with a leading zero is the name, if one of these has it.
    fn padded_name(&self, text: &str) -> Option<Reference> {
        let is_name = text.starts_with('0')
            && any_number(text).is_some()
            && !self.listed(&name_key(text)).is_empty();
        is_name.then(|| Reference::Name(name_key(text)))
    }

    /// Refuses a row number that is also another's name. The cause follows that number.
    pub fn check_unmistakable(&self, reference: &Reference) -> std::result::Result<(), String> {
        let (Reference::Row(_), Ok(number)) = (reference, self.row(reference)) else {
            return Ok(());
        };
        let mut namesakes = self.listed(&number_key(number)).iter();
        namesakes.find(|&&at| at + 1 != number).map_or(Ok(()), |&at| {
            Err(format!(
                "which is the name of one {} and the row of another: write {} for the first, or {} for the second",
                self.noun,
                name_key(&self.all[at].label.name),
                self.stable_name(number - 1)
            ))
        })
    }
}

impl From<usize> for Reference {
    fn from(row: usize) -> Self {
        Self::Row(row)
    }
}

/// The converse of printing it, which is how a binary format must store it.
impl From<&str> for Reference {
    fn from(text: &str) -> Self {
        text.parse()
            .map_or_else(|_| Self::Name(text.to_owned()), Self::Row)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Row(row) => row.fmt(out),
            Self::Name(name) => name.fmt(out),
        }
    }
}
