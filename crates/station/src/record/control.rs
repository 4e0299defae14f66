//! Whether the plant follows a control room, and until when that is accounted for.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

/// A gateway has a new name on each new machine.
const MOST_GATEWAYS: usize = 16;

/// The gateways that carry outputs. It has none until one has had a master.
///
/// The registry notes it, so it outlasts the disk. The greater of two is the later.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Carriers {
    incarnation: u64,
    changes: u64,
    /// The digests of their names, and of their points files' places. Oldest first.
    gateways: Vec<Digest>,
}

impl Carriers {
    pub fn is_empty(&self) -> bool {
        self.gateways.is_empty()
    }

    pub fn has(&self, gateway: &str) -> bool {
        self.gateways.contains(&Digest::of(gateway.as_bytes()))
    }

    pub fn with(&self, gateway: &str, incarnation: u64) -> Self {
        let kept = &self.gateways[usize::from(self.gateways.len() >= MOST_GATEWAYS)..];
        Self {
            gateways: [kept, &[Digest::of(gateway.as_bytes())]].concat(),
            ..self.emptied(incarnation)
        }
    }

    pub fn emptied(&self, incarnation: u64) -> Self {
        Self {
            incarnation: incarnation.max(self.incarnation),
            changes: self.changes.saturating_add(1),
            gateways: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Control {
    /// When a master was last heard, or the end of the gap that is booked.
    pub settled_until: Timestamp,
    pub is_lost: bool,
}
