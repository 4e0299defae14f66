//! What documents are called, and how large they may be.

use std::fmt;
use std::str::FromStr;

use grid::limits;
use ledger::Revision;
use serde::{Deserialize, Serialize};

/// The ending of the empty file which says that a document in the folder is whole.
pub const MARKER: &str = ".ready";
/// The ending of the file that answers it.
pub const ACK: &str = ".ack";
/// With its revision, date and digest, a stored name must fit the 255 bytes of a file system.
const MOST_NAME_BYTES: usize = 100;

/// `profiles@18.csv` is revision 18 of the file `profiles.csv`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name {
    pub file: String,
    pub revision: Revision,
}

impl Name {
    pub fn new(file: impl Into<String>, revision: Revision) -> Self {
        let file = file.into();
        Self { file, revision }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (stem, ending) = split_ending(&self.file);
        write!(f, "{stem}@{}{ending}", self.revision)
    }
}

impl FromStr for Name {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let shown = text.escape_debug();
        let (file, revision) = split_revision(text)
            .ok_or_else(|| format!("{shown}: it has no revision, as `profiles@18.csv` has"))?;
        check_file(&file)?;
        let revision = revision.parse().map_err(|it| format!("{shown}: {it}"))?;
        Ok(Self { file, revision })
    }
}

/// A name as a sender gives it.
#[derive(Clone, Debug, PartialEq)]
pub enum Sent {
    Numbered(Name),
    /// Its receiver numbers it.
    Plain(String),
}

impl Sent {
    /// `reads` knows the plain names, one of which may have an `@` of its own.
    pub fn parse(text: &str, reads: impl Fn(&str) -> bool) -> Result<Self, String> {
        if !text.contains('@') || reads(text) {
            return check_file(text).map(|()| Self::Plain(text.into()));
        }
        match text.parse::<Name>()? {
            name if name.revision == Revision::FIRST => Err(format!(
                "{name}: revision 0 is for the files of the first start. Count from 1"
            )),
            name => Ok(Self::Numbered(name)),
        }
    }

    pub fn file(&self) -> &str {
        match self {
            Self::Numbered(name) => &name.file,
            Self::Plain(file) => file,
        }
    }
}

/// Refuses a document that no reader would take, before its bytes are read.
pub fn check_size(file: &str, bytes: u64) -> Result<(), String> {
    let most = most_bytes(file);
    match bytes {
        0 => Err(format!(
            "{file}: it is empty. To empty a list, send only its header"
        )),
        _ if bytes > most as u64 => Err(format!("{file}: it is past the limit of {most} bytes")),
        _ => Ok(()),
    }
}

/// Whether `other` was probably meant to be `file`, as with `Outage.csv` or `outages.csv.txt`.
pub fn is_alike(file: &str, other: &str) -> bool {
    other.contains('.') && loose_stem(file) == loose_stem(other)
}

pub(crate) fn loose_stem(file: &str) -> String {
    let file = file.to_lowercase();
    let file = file.trim().trim_end_matches(".txt");
    let file = file.trim_end_matches(".csv").trim();
    let file = file
        .strip_suffix("ies")
        .map_or(file.into(), |it| format!("{it}y"));
    file.trim_end_matches('s').to_owned()
}

pub(crate) fn most_bytes(file: &str) -> usize {
    match split_ending(file).1 {
        ".csv" => limits::CSV_BYTES,
        ".toml" => limits::TOML_BYTES,
        ".m" => limits::MATPOWER_BYTES,
        _ => limits::FILE_BYTES,
    }
}

/// The file's name, and the text that stands where a revision should.
pub(crate) fn split_revision(text: &str) -> Option<(String, &str)> {
    let (stem, rest) = text.rsplit_once('@')?;
    let (revision, ending) = split_ending(rest);
    Some((format!("{stem}{ending}"), revision))
}

/// Digits after the last dot are an amendment, and no ending.
fn split_ending(text: &str) -> (&str, &str) {
    let is_ending = |it: &str| !it.contains('/') && !it[1..].bytes().all(|it| it.is_ascii_digit());
    let at = text.rfind('.').filter(|at| is_ending(&text[*at..]));
    text.split_at(at.unwrap_or(text.len()))
}

fn check_file(file: &str) -> Result<(), String> {
    let is_long = crate::layout::escape(file).len() > MOST_NAME_BYTES;
    match file.is_empty() || is_long || file.contains(char::is_control) {
        true => Err(format!(
            "a file's name must have from 1 to {MOST_NAME_BYTES} bytes, and no control characters"
        )),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_written_as_it_is_read() {
        for (text, file, revision) in [
            ("profiles@18.csv", "profiles.csv", "18"),
            ("network@2-3.1.m", "network.m", "2-3.1"),
            ("grid.v2@7.json", "grid.v2.json", "7"),
            ("net@2026@4.m", "net@2026.m", "4"),
            ("case@4.2", "case", "4.2"),
            ("../models/case@4", "../models/case", "4"),
        ] {
            let name = Name::new(file, revision.parse().unwrap());
            assert_eq!(text.parse(), Ok(name.clone()));
            assert_eq!(name.to_string(), text);
        }
    }

    #[test]
    fn a_bad_name_gets_its_cause() {
        let long = format!("{}@1.csv", "x".repeat(100));
        for (text, cause) in [
            ("profiles@v1.csv", "is not a revision"),
            ("profiles@.csv", "is not a revision"),
            ("profiles@18.csv.tmp", "is not a revision"),
            ("profiles@0.csv", "Count from 1"),
            ("a\nb.csv", "control"),
            (&long, "100 bytes"),
        ] {
            let error = Sent::parse(text, |_| false).unwrap_err();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
