//! Whether a replica's history continues the one in a backup.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use disk::Disk;
use futures::FutureExt;
use ledger::{Record, Shelf};
use summary::Digest;

use super::logs::sure_until;
use super::moved::wait_for;
use crate::archive::{self, Page};
use crate::consensus::{Image, Replayed, position_of};
use crate::rule::Position;
use crate::store::{Holding, Packs};
use crate::vault::Vault;

const EVERY_CYCLE: &[RangeInclusive<u64>] = &[0..=u64::MAX];

pub type Folder<'a> = (&'a dyn Disk, &'a Image);

/// Whether the later log is seen to hold all the earlier one's history. It fails if it lacks any that was
/// committed.
pub fn follows(later: Folder, earlier: Folder, vault: &Vault) -> Result<bool> {
    let (Some(new), Some(old)) = (later.1.last(), earlier.1.last()) else {
        return Ok(true);
    };
    // A rehearsal holds every event of the backup that it came from.
    let clusters = later.1.identity().zip(earlier.1.identity());
    ensure!(
        !clusters.is_some_and(|(new, old)| new.surely_differs(old)),
        "the backup holds another cluster's history, which this replica doesn't continue: use a new folder"
    );
    ensure!(
        new >= old,
        "its log (entry {}) is older than the backup's (entry {}): back up a replica that has caught up, or use a new folder",
        new.index,
        old.index
    );
    let is_same_era = new.written_under.era() == old.written_under.era();
    match lacks_last_writes(later, earlier, vault) {
        Ok(false) => return Ok(true),
        // A page that is lost for good must not end backups.
        Err(_) if is_same_era => return Ok(false),
        lacks => lacks?,
    };
    let (mut committed, end) = (earlier.1.clone(), sure_until(earlier.0, earlier.1));
    (committed.entries).retain(|it| Some(position_of(it.log_id)) <= end);
    ensure!(
        !lacks_last_writes(later, (earlier.0, &committed), vault)?,
        "the backup holds a history that this replica doesn't continue: use a new folder, or move every backup-*.log away to give that history up"
    );
    Ok(false)
}

/// Whether a restore lies between the two. Nothing in a log tells it from a rehearsal on other machines.
pub fn crosses_a_restore(later: &Image, earlier: &Image) -> bool {
    let era = |at: Option<Position>| at.map(|it| it.written_under.era());
    (era(earlier.last())..era(later.last())).contains(&era(later.restored_at))
}

/// Whatever is archived comes with an event, but for meter rows.
fn lacks_last_writes(later: Folder, earlier: Folder, vault: &Vault) -> Result<bool> {
    // Pages go by their hashes, so either folder's copy will do.
    let packs = [
        (later.0, Packs::read(later.0)?),
        (earlier.0, Packs::read(earlier.0)?),
    ];
    let (pages, new, old) = (
        Pages { packs, vault },
        later.1.replay()?,
        earlier.1.replay()?,
    );
    Ok(lacks_last_event(&new, &old, &pages)? || lacks_last_rows(&new, &old, &pages)?)
}

fn lacks_last_event(later: &Replayed, earlier: &Replayed, pages: &Pages) -> Result<bool> {
    let newest = pages.newest(earlier, Shelf::Events, EVERY_CYCLE, 1, |_| true)?;
    let [Record::Event(last)] = &newest[..] else {
        return Ok(false);
    };
    let ends_search =
        |it: &Record| matches!(it, Record::Event(it) if it == last || it.revision < last.revision);
    Ok(pages.newest(later, Shelf::Events, EVERY_CYCLE, 1, ends_search)? != newest)
}

/// Some areas may have sent theirs again, so the very last doesn't speak for the others.
fn lacks_last_rows(later: &Replayed, earlier: &Replayed, pages: &Pages) -> Result<bool> {
    let Page { links, mut records } = top(earlier, Shelf::Rows);
    if let Some(last) = links.last().filter(|_| records.is_empty()) {
        // That page may have moved long ago, and needs no store if both name it.
        if (top(later, Shelf::Rows).links.iter()).any(|it| it.digest == last.digest) {
            return Ok(false);
        }
        records = pages.newest(earlier, Shelf::Rows, EVERY_CYCLE, 1, |_| true)?;
    }
    let cycles = BTreeSet::from_iter(records.iter().map(Record::cycle));
    let cycles = Vec::from_iter(cycles.into_iter().map(|it| it..=it));
    let bytes = |it: &Record| postcard::to_stdvec(it).expect("it is plain data");
    let unseen = BTreeSet::from_iter(records.iter().map(bytes));
    let (count, unseen) = (unseen.len(), RefCell::new(unseen));
    let is_sought = |it: &Record| unseen.borrow_mut().remove(&bytes(it));
    Ok(pages
        .newest(later, Shelf::Rows, &cycles, count, is_sought)?
        .len()
        < count)
}

/// The part of a shelf that is in the log itself.
fn top(log: &Replayed, shelf: Shelf) -> Page {
    let mut top = log.state.archive.top(shelf, |_| true);
    let is_filed = |it: &&Record| it.shelf() == shelf && !matches!(it, Record::Seal(..));
    top.records
        .extend(log.records.iter().filter(is_filed).cloned());
    top
}

struct Pages<'a> {
    packs: [(&'a dyn Disk, Packs); 2],
    vault: &'a Vault,
}

impl Pages<'_> {
    fn newest(
        &self,
        log: &Replayed,
        shelf: Shelf,
        cycles: &[RangeInclusive<u64>],
        limit: usize,
        keep: impl Fn(&Record) -> bool,
    ) -> Result<Vec<Record>> {
        let read = |digest| std::future::ready(self.read(digest));
        let search = archive::search(read, top(log, shelf), cycles, limit, keep).now_or_never();
        Ok(search.context("no read waits")??)
    }

    fn read(&self, digest: Digest) -> std::io::Result<Page> {
        let page =
            (self.packs.iter()).find_map(|(disk, packs)| match packs.salvage(*disk, digest) {
                Ok(Holding::Intact(bytes)) => Some(bytes),
                _ => None,
            });
        let bytes = page.map_or_else(|| wait_for(self.vault.find(digest)), |it| Ok(Some(it)));
        let unread = |cause| Err(std::io::Error::other(format!("page {digest} {cause}")));
        match bytes {
            Ok(Some(bytes)) => Page::decode(digest, &bytes),
            Ok(None) => unread("is missing or damaged: use a new folder".into()),
            Err(error) => unread(format!("can't be read from the stores: {error:#}")),
        }
    }
}
