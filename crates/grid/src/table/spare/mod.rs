//! Refuses a list's spare columns, but for those that have a reason to pass.
//!
//! Nothing reads a spare column, so its row would count now and in full, whatever its writer meant.
//! No list of dangerous words can be whole, so only the harmless ones are listed.

mod reasons;
mod words;

use super::Table;
use crate::error::{Problems, quoted};
use crate::{Error, Result};
use reasons::{Doubt, List};

/// The spare columns of one file that have no reason to pass.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spare {
    file: String,
    columns: Vec<(String, Doubt)>,
}

impl Spare {
    pub fn check(&self) -> Result<()> {
        self.check_after(None)
    }

    /// A column of the file in force that is merely unknown goes on passing, or its feed would be cut off.
    pub fn check_after(&self, in_force: Option<&Self>) -> Result<()> {
        let mut problems = Problems::default();
        let known = in_force.into_iter().flat_map(|it| &it.columns);
        for (name, doubt) in &self.columns {
            if doubt.is_of_name() && known.clone().any(|it| it.0 == *name && it.1.is_of_name()) {
                continue;
            }
            let name = quoted(name);
            let cause = match doubt {
                Doubt::Unknown => format!(
                    "{name} is unknown, and would be ignored. If it is only a label, start its name with note_. \
                     If it says whether, when or how much a row counts, list only what holds as it stands, without that column"
                ),
                Doubt::Says(question) => format!(
                    "{name} is unknown, and would be ignored, yet may say {question} a row counts: \
                     list only what holds as it stands, without that column. If it is only a label, start its name with note_"
                ),
                Doubt::Misspelt(meant) => format!(
                    "{name} is unknown, and the column {meant} is missing: rename it. If it is only a label, start its name with note_"
                ),
                Doubt::Joined => format!(
                    "{name} is unknown, and no row follows. Have the line ends been lost, as with curl -d? \
                     To empty the list, send a header with only the columns that are read"
                ),
            };
            problems.add(Error::new(&self.file, "header", cause));
        }
        problems.or(())
    }
}

impl Table {
    /// [`Self::parse`] for a list of which only these columns are read.
    pub fn parse_list(
        file: &str,
        bytes: &[u8],
        required: &[&str],
        optional: &[&str],
    ) -> Result<Self> {
        let table = Self::parse(file, bytes, required)?;
        table.spare(&[required, optional].concat()).check()?;
        Ok(table)
    }

    /// The positions of the columns that aren't among those that are `read`.
    pub(crate) fn spare_columns(&self, read: &[&str]) -> impl Iterator<Item = usize> {
        (0..self.keys.len()).filter(|&at| !read.contains(&&*self.keys[at]))
    }

    pub fn spare(&self, read: &[&str]) -> Spare {
        let list = List::of(self, read);
        let doubted = |at: usize| Some((self.names[at].clone(), list.doubt(at)?));
        Spare {
            file: self.file.clone(),
            columns: self.spare_columns(read).filter_map(doubted).collect(),
        }
    }
}
