//! What only the gateway may have seen of one area, and so must outlast its process.

use std::collections::BTreeMap;
use std::io;

use disk::{Disk, Format};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use station::telecontrol::{PointId, PointState};
use summary::Digest;

const FORMAT: Format = Format {
    name: "gateway-memory",
    version: 1,
};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Memory {
    /// Each stays after it is taken, since the copy that took it may be lost.
    pub states: BTreeMap<PointId, KeptState>,
    /// The meter's readings that the area has yet to take.
    pub samples: Vec<(Timestamp, [f64; 2])>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct KeptState {
    pub state: PointState,
    pub has_moved: bool,
    /// Whether no copy has taken it.
    pub is_owed: bool,
}

fn file(area: &str) -> String {
    format!("area-{}", Digest::of(area.as_bytes()))
}

impl Memory {
    pub fn load(disk: &dyn Disk, area: &str) -> Self {
        let loaded = FORMAT.load(disk, &file(area));
        let loaded =
            loaded.inspect_err(|it| tracing::warn!(area, "its points are forgotten: {it}"));
        loaded.ok().flatten().unwrap_or_default()
    }

    pub fn save(&self, disk: &dyn Disk, area: &str) -> io::Result<()> {
        FORMAT.save(disk, &file(area), self)
    }

    /// Whether it differs in more than later dates and readings.
    pub fn has_moved_from(&self, saved: &Self) -> bool {
        let gist = |(id, it): (_, &KeptState)| (id, it.state.is_on, it.is_owed);
        !(self.states.iter().map(gist)).eq(saved.states.iter().map(gist))
    }
}
