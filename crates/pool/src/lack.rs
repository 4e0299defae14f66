//! What one copy of an area lacks of what another holds.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lack {
    pub of: Holding,
    pub remedy: Remedy,
    pub text: String,
}

/// The gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holding {
    /// The journal, with the points, and the documents that it refers to.
    Record,
    /// A disk that takes more.
    Room,
    Config,
    /// Files in the input folder that can't be taken.
    Strays,
    Documents,
    Readings,
    Proofs,
    /// The scheduled proofs, and their pages.
    Archive,
    /// The list of all these.
    Manifest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remedy {
    /// Unless it passes by itself.
    AnotherStandby,
    Person,
    Time,
}

impl Lack {
    /// A pool sees for itself that one lost machine is why many standbys are silent.
    pub fn needs_help(&self) -> bool {
        self.of != Holding::Record && self.remedy != Remedy::Time
    }
}

impl fmt::Display for Holding {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Record => "journal and inputs",
            Self::Room => "room",
            Self::Config => "config",
            Self::Strays => "waiting files",
            Self::Documents => "documents",
            Self::Readings => "meter readings",
            Self::Proofs => "proofs",
            Self::Archive => "archive",
            Self::Manifest => "manifest",
        })
    }
}

impl fmt::Display for Lack {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.text)
    }
}

impl std::error::Error for Lack {}
