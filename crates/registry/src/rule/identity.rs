//! What tells one cluster from another, whatever numbers and addresses they share.

use std::collections::BTreeMap;
use std::fmt;

use protocol::Expected;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::ReplicaId;

/// A hash of the founders' numbers and addresses, which is all that 0.3.0 kept. Earlier releases kept
/// none, so their clusters are named after the members that they have at the upgrade.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Name(u128);

impl Name {
    pub fn of(founders: &BTreeMap<ReplicaId, String>) -> Self {
        let each = founders.iter().map(|(id, at)| format!("{id} {at}\n"));
        Self::hash(String::from_iter(each).as_bytes())
    }

    fn hash(bytes: &[u8]) -> Self {
        let hash = Digest::of(bytes).0;
        Self(u128::from_le_bytes(std::array::from_fn(|at| hash[at])))
    }
}

/// Replicas with two identities refuse each other. A restore or an override keeps the identity, and
/// begins an era within it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClusterId {
    pub name: Name,
    /// Drawn when the cluster was formed, or 0 if an earlier release formed it. Only a rehearsal's is
    /// otherwise even.
    draw: u64,
}

impl ClusterId {
    pub fn minted(name: Name, random: u64) -> Self {
        let draw = random | 1;
        Self { name, draw }
    }

    /// Each replica is restored by itself, so this can't be drawn.
    pub fn of_a_rehearsal(self) -> Self {
        Self {
            name: Name::hash(&self.name.0.to_le_bytes()),
            draw: (self.draw | 2) & !1,
        }
    }

    pub fn is_rehearsal(self) -> bool {
        self.is_minted() && self.draw.is_multiple_of(2)
    }

    pub fn is_minted(self) -> bool {
        self.draw != 0
    }

    /// One cluster of an earlier release may have had two names, from logs with other members.
    pub fn surely_differs(self, other: Self) -> bool {
        self != other && (self.is_minted() || other.is_minted())
    }
}

impl From<Name> for ClusterId {
    fn from(name: Name) -> Self {
        Self { name, draw: 0 }
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_rehearsal() {
            write!(f, "{}-", Expected::REHEARSAL)?;
        }
        write!(f, "{:016x}", self.name.0 as u64 ^ self.draw)
    }
}
