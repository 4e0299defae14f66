//! What a sender is told, whichever way its document came.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each text is for the sender, and says what to do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// It counts, and is as safe as the role can make it.
    Accepted,
    /// This machine has synced it, and will pass it on.
    Pending(String),
    /// Its revision has other bytes, or higher ones replaced all of it before it came.
    Conflict(String),
    /// Only another copy can number a plain name, or it came with a number that has been passed.
    Elsewhere(String),
    Invalid(String),
    /// It may or may not be kept, so it must be sent again.
    Unsaved(String),
}

impl Answer {
    /// The HTTP status, with which an `.ack` file starts too.
    pub fn code(&self) -> u16 {
        match self {
            Self::Accepted => 200,
            Self::Pending(_) => 202,
            Self::Conflict(_) => 409,
            Self::Elsewhere(_) => 421,
            Self::Invalid(_) => 422,
            Self::Unsaved(_) => 503,
        }
    }

    pub fn text(&self) -> &str {
        match self {
            Self::Accepted => "accepted",
            Self::Pending(text)
            | Self::Conflict(text)
            | Self::Elsewhere(text)
            | Self::Invalid(text)
            | Self::Unsaved(text) => text,
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.code(), self.text())
    }
}
