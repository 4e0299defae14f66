//! Removes the uploads that no accepted entry came to name.
//!
//! A payload is stored before its entry is proposed, so the entry may be refused or never made. But
//! a payload names its first period, and only the cycle that starts then can accept it. So each
//! replica lists what it is sent for a cycle, and once that has ended, knows what is of no use.

use std::collections::BTreeSet;
use std::io;

use disk::{Disk, offload};
use jiff::Timestamp;
use ledger::{Cycle, Record, Shelf};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::payload_path;
use crate::Replica;

const FOLDER: &str = "uploads";

/// The one cycle that can accept a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    cycle: u64,
    /// Guards against a number that is used again, after the latest entries were lost.
    start: Timestamp,
}

impl Destination {
    pub fn of(cycle: &Cycle) -> Self {
        Self {
            cycle: cycle.number,
            start: cycle.start,
        }
    }

    /// Lists an upload, with no sync: a line that is lost or torn only leaves its payload in place.
    pub(super) fn note(self, disk: &dyn Disk, digest: Digest) -> io::Result<()> {
        disk.append(&self.path(), format!("\n{digest}").as_bytes())
    }

    fn path(self) -> String {
        format!("{FOLDER}/{}@{}", self.cycle, self.start.as_second())
    }

    fn from_name(name: &str) -> Option<Self> {
        let (cycle, second) = name.split_once('@')?;
        Some(Self {
            cycle: cycle.parse().ok()?,
            start: Timestamp::from_second(second.parse().ok()?).ok()?,
        })
    }

    fn remove_all_but(self, disk: &dyn Disk, named: &BTreeSet<Digest>) -> io::Result<()> {
        let list = disk.read(&self.path())?.unwrap_or_default();
        let list = String::from_utf8_lossy(&list);
        let uploads = list.lines().filter_map(|line| line.parse().ok());
        let mut unnamed = uploads.filter(|digest| !named.contains(digest));
        unnamed.try_for_each(|digest| disk.remove(&payload_path(digest)))
    }
}

impl Replica {
    /// Tidies up each time a gate opens or closes, for ever.
    pub(crate) async fn remove_unused_uploads(&self) {
        let mut changes = self.machine.waiters.exchange();
        while changes.changed().await.is_ok() {
            if let Err(error) = self.tidy().await {
                tracing::warn!(%error, "unused uploads could not be removed");
            }
        }
    }

    /// Spares the cycle that ended last, for which copies may still be arriving.
    async fn tidy(&self) -> io::Result<()> {
        let disk = &self.payloads.local.disk;
        let last = self.peek(|ledger| ledger.last_ended().map_or(0, |it| it.cycle.number));
        let names = offload(disk, |disk| disk.list(FOLDER)).await?;
        let lists = names.iter().filter_map(|name| Destination::from_name(name));
        for list in lists.filter(|list| list.cycle < last) {
            let named = self.named_in(list).await?;
            offload(disk, move |disk| {
                if let Some(named) = named {
                    list.remove_all_but(disk, &named)?;
                }
                disk.remove(&list.path())
            })
            .await?;
        }
        Ok(())
    }

    /// The payloads that a cycle accepted, or `None` if no such cycle has ended.
    async fn named_in(&self, destination: Destination) -> io::Result<Option<BTreeSet<Digest>>> {
        let mut records = Vec::new();
        for shelf in [Shelf::Ended, Shelf::Versions] {
            let cycles = destination.cycle..=destination.cycle;
            let found = self.history(shelf, cycles, usize::MAX, |_| true).await;
            records.extend(found.map_err(io::Error::other)?);
        }
        let has_ended = matches!(
            records.first(),
            Some(Record::Ended(ended)) if Destination::of(&ended.cycle) == destination
        );
        Ok(has_ended.then(|| records.iter().filter_map(Record::payload).collect()))
    }
}
