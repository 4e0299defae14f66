//! One delivery, which never changes.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::{Context, File, Name};

/// A retry has the same id. Two ids with one name are a dispute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub name: Name,
    pub digest: Digest,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub id: Id,
    pub bytes: Arc<[u8]>,
    /// When it first reached any copy. Its age counts from this, and nothing is ordered by it.
    pub arrived: SystemTime,
    /// It is empty for a reading, and until the document is vetted or kept.
    pub context: Arc<Context>,
}

impl Document {
    pub fn new(name: Name, bytes: impl Into<Arc<[u8]>>, arrived: SystemTime) -> Self {
        let bytes = bytes.into();
        let digest = Digest::of(&bytes);
        Self {
            id: Id { name, digest },
            bytes,
            arrived: UNIX_EPOCH + Duration::from_nanos(nanoseconds(arrived)),
            context: Arc::default(),
        }
    }

    /// Whether it came so long before the other that a running process would have judged it first.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        self.arrived + Duration::from_secs(1) < other.arrived
    }

    /// Refuses it unless each other member of its lot `counts`.
    pub fn check_lot(&self, counts: impl Fn(&Id) -> bool) -> Result<(), String> {
        let mut others = self.context.lot.iter().filter(|it| **it != self.id);
        others.find(|it| !counts(it)).map_or(Ok(()), |it| {
            Err(format!(
                "{}: it was delivered together with {}, which is not accepted. Deliver them again",
                self.id.name.file, it.name
            ))
        })
    }

    pub fn to_file(&self) -> File {
        File::new(self.bytes.clone(), self.arrived)
    }
}

impl fmt::Debug for Document {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({:?})", self.id.name, self.id.digest)
    }
}

/// As a time is stored. One that is out of range is moved into it.
pub(crate) fn nanoseconds(time: SystemTime) -> u64 {
    let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    since.as_nanos().try_into().unwrap_or(u64::MAX)
}
