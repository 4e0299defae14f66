//! The packs that were deleted because all that they held had moved, and so are no loss.
//!
//! Without this note they count as lost, which costs a look through the history and nothing more.

use std::io;
use std::ops::Range;

use disk::{Disk, Format};
use serde::{Deserialize, Serialize};

const FILE: &str = "dropped-packs";
const FORMAT: Format = Format {
    name: "dropped packs",
    version: 1,
};

/// Ascending, with gaps between them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Dropped(Vec<Range<u32>>);

impl Dropped {
    pub fn read(disk: &dyn Disk) -> Self {
        FORMAT.load(disk, FILE).ok().flatten().unwrap_or_default()
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        FORMAT.save(disk, FILE, self)
    }

    pub fn add(&mut self, pack: u32) {
        let at = self.0.partition_point(|it| it.start <= pack);
        self.0.insert(at, pack..pack + 1);
        self.0.dedup_by(|later, run| {
            let joins = later.start <= run.end;
            if joins {
                run.end = run.end.max(later.end);
            }
            joins
        });
    }

    pub fn has(&self, pack: u32) -> bool {
        let at = self.0.partition_point(|it| it.end <= pack);
        self.0.get(at).is_some_and(|it| it.contains(&pack))
    }

    /// Those of the packs that were not dropped.
    pub fn kept(&self, packs: Range<u32>) -> impl Iterator<Item = u32> {
        packs.filter(|&it| !self.has(it))
    }

    /// No new pack may have a lower number.
    pub fn end(&self) -> u32 {
        self.0.last().map_or(1, |it| it.end)
    }
}
