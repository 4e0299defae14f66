//! Orders the sets of members that a cluster has had.

use serde::{Deserialize, Serialize};

use crate::Health;

/// A client sends the latest that it has seen, and a replica with an earlier one turns it away.
/// Replicas that were all rolled back can't tell that by themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    /// Forming, restoring or overriding a cluster raises it.
    pub era: u64,
    /// The index of the entry that set the members.
    pub since: u64,
}

impl Membership {
    /// The request metadata that carries one, as `ERA.SINCE`.
    pub(crate) const HEADER: &str = "flexgate-members";

    pub(crate) fn of(health: &Health) -> Self {
        Self {
            era: health.era,
            since: health.members_since,
        }
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (era, since) = text.split_once('.')?;
        let (era, since) = (era.parse().ok()?, since.parse().ok()?);
        Some(Self { era, since })
    }
}

impl std::fmt::Display for Membership {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}.{}", self.era, self.since)
    }
}
