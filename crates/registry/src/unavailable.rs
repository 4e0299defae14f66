//! The one way in which a call on the cluster fails.

use serde::{Deserialize, Serialize};

/// The cluster couldn't be reached through this replica just now.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
#[error("{reason}")]
pub struct Unavailable {
    /// Whether the request may have taken effect, or may yet.
    pub in_doubt: bool,
    pub reason: String,
}

impl Unavailable {
    /// Nothing was done.
    pub(crate) fn because(reason: impl ToString) -> Self {
        Self {
            in_doubt: false,
            reason: reason.to_string(),
        }
    }

    pub(crate) fn no_leader() -> Self {
        Self::because("no leader is within reach")
    }

    pub(crate) fn in_doubt(reason: impl ToString) -> Self {
        Self {
            in_doubt: true,
            reason: reason.to_string(),
        }
    }
}
