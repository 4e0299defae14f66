//! Which cluster a call is meant for, and the order of the sets of members that a cluster has had.

use serde::{Deserialize, Serialize};

use crate::{Error, Health};

const OTHER_CLUSTER: &str = "the client is of another cluster";

/// What a client asks of the replica that it calls.
#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// As [`Health::cluster`] has it, or only its kind. Any will do if this is empty.
    pub cluster: String,
    pub members: Membership,
}

impl Expected {
    /// The request metadata that carries the cluster.
    pub(crate) const HEADER: &str = "flexgate-cluster";
    /// The two kinds of cluster. A rehearsal's identity begins with its kind.
    pub const REHEARSAL: &str = "rehearsal";
    pub(crate) const LIVE: &str = "live";

    pub(crate) fn kind_of(cluster: &str) -> &'static str {
        match cluster.starts_with(Self::REHEARSAL) {
            true => Self::REHEARSAL,
            false => Self::LIVE,
        }
    }

    /// A replica that has entered no cluster has nothing to mislead a client with.
    pub fn check_cluster(&self, own: Option<impl ToString>) -> Result<(), Error> {
        let theirs = &self.cluster;
        let own = own.map_or_else(String::new, |it| it.to_string());
        let kind = Self::kind_of(&own);
        if own.is_empty() || ["", kind, &own].contains(&theirs.as_str()) {
            return Ok(());
        }
        let advice = match kind == Self::kind_of(theirs) {
            true => "",
            false => {
                ": a rehearsal's clients, and no others, have `rehearsal = true` in `[registry]`"
            }
        };
        Err(Error::Unavailable(format!(
            "{OTHER_CLUSTER} ({theirs}) than this replica ({own}){advice}"
        )))
    }

    /// A replica that hasn't caught up may only have yet to apply its own log.
    pub fn check_members(
        &self,
        own: Membership,
        has_caught_up: impl FnOnce() -> bool,
    ) -> Result<(), Error> {
        let seen = self.members;
        if own >= seen {
            return Ok(());
        }
        Err(Error::Unavailable(match has_caught_up() {
            true => format!(
                "the client has seen later members ({seen}) than this replica has ({own}), \
                 so the replica is behind, or is of a former cluster"
            ),
            false => "this replica has no leader, or has yet to catch up with one".into(),
        }))
    }

    pub(crate) fn is_other_cluster(error: &Error) -> bool {
        matches!(error, Error::Unavailable(text) if text.contains(OTHER_CLUSTER))
    }
}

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

#[test]
fn only_a_replica_that_has_caught_up_is_said_to_be_of_a_former_cluster() {
    let expected = Expected {
        members: Membership { era: 7, since: 0 },
        ..Expected::default()
    };
    for has_caught_up in [false, true] {
        let refusal = expected.check_members(Membership::default(), || has_caught_up);
        let text = refusal.unwrap_err().to_string();
        assert_eq!(text.contains("later members"), has_caught_up, "{text}");
    }
}
