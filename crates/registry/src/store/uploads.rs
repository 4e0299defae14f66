//! Lists the uploads for each cycle, so that those which it didn't accept can be removed.
//!
//! A payload is stored before its entry is proposed, so the entry may be refused or never made. But
//! a payload names its first period, and only a cycle that starts then can accept it. So each
//! replica lists what it is sent for a cycle, and once that has ended, knows what is of no use.
//! Where the exchange has gone back, two cycles have one start, and nothing of either is removed.

use std::io;

use disk::Disk;
use jiff::Timestamp;
use ledger::Cycle;
use serde::{Deserialize, Serialize};
use summary::Digest;

const FOLDER: &str = "uploads";

/// The cycle that a payload was sent for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    pub cycle: u64,
    /// Guards against a number that is used again, after the latest entries were lost.
    pub start: Timestamp,
}

impl Destination {
    pub fn of(cycle: &Cycle) -> Self {
        Self {
            cycle: cycle.number,
            start: cycle.start,
        }
    }

    /// Those that have a list.
    pub(super) fn all(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let names = disk.list(FOLDER)?;
        Ok(names.iter().filter_map(|it| Self::from_name(it)).collect())
    }

    /// Whether a later cycle with this start has a list, which a replica may have before it has applied the turn.
    pub(super) fn has_come_again(self, disk: &dyn Disk) -> io::Result<bool> {
        let is_later = |it: &Self| it.start == self.start && it.cycle > self.cycle;
        Ok(Self::all(disk)?.iter().any(is_later))
    }

    /// Lists an upload, with no sync: a line that is lost or torn only leaves its payload in place.
    pub(super) fn note(self, disk: &dyn Disk, digest: Digest) -> io::Result<()> {
        disk.append(&self.path(), format!("\n{}", self.line(digest)).as_bytes())
    }

    pub(super) fn uploads(self, disk: &dyn Disk) -> io::Result<Vec<Digest>> {
        let list = disk.read(&self.path())?.unwrap_or_default();
        let list = String::from_utf8_lossy(&list);
        let listed = |line: &str| {
            let digest = line.split_once(' ')?.0.parse().ok()?;
            (line == self.line(digest)).then_some(digest)
        };
        Ok(list.lines().filter_map(listed).collect())
    }

    /// After a power cut a list can show the blocks of an earlier one, so each line names its own.
    fn line(self, digest: Digest) -> String {
        let seal = Digest::of(format!("{digest} {}", self.path()).as_bytes());
        format!("{digest} {seal:.16}")
    }

    pub(super) fn path(self) -> String {
        format!("{FOLDER}/{}@{}", self.cycle, self.start.as_second())
    }

    fn from_name(name: &str) -> Option<Self> {
        let (cycle, second) = name.split_once('@')?;
        Some(Self {
            cycle: cycle.parse().ok()?,
            start: Timestamp::from_second(second.parse().ok()?).ok()?,
        })
    }
}
