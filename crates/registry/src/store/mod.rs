//! The payloads on this replica's own disk, by the hash that checks each.
//!
//! They are appended to large files, the packs, and all that wait share one sync.

mod catalogue;
mod dropped;
mod index;
mod inventory;
mod loose;
mod pack;
mod packs;
mod reads;
#[cfg(test)]
mod tests;
mod uploads;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use disk::{Disk, offload};
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub use catalogue::lock;
pub use index::INDEX_FOLDER;
pub use inventory::{INVENTORY_FILE, Inventory};
pub use packs::{Lengths, Packs, Source};
pub use reads::READS_AT_ONCE;
pub use uploads::Destination;

use crate::vault::Verified;
use crate::workers::Workers;
use crate::{Tuning, WallClock};
use reads::Reads;
use writer::Writer;

/// The folder of payloads, within a replica's state folder.
pub const PAYLOAD_FOLDER: &str = "payloads";
/// How many loose files are moved at a time, and the rest after each lot.
const MOVE_AT_ONCE: usize = 32;
const MOVE_PAUSE: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_secs(10);
/// Longer than an entry takes to follow its upload.
const PROPOSING: Duration = Duration::from_mins(2);

/// Bytes, with their hash.
#[derive(Clone)]
pub struct Payload {
    digest: Digest,
    bytes: Bytes,
}

impl Payload {
    pub fn new(bytes: Bytes) -> Self {
        let digest = Digest::of(&bytes);
        Self { digest, bytes }
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// What one replica has of a payload.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Holding {
    Intact(Bytes),
    Damaged,
    /// It has no record, but it has yet to make good a loss, so it may have had one.
    NotYet,
    Nothing,
}

/// What a payload is for, which decides how full a disk may be and still take it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Refused once free space is down to the reserve.
    Summary,
    /// May use the reserve, apart from a last quarter that is kept for the log.
    Schedule,
    /// A page of history takes the place of entries in the log, so it may use that quarter too.
    Page,
}

pub struct Store {
    pub disk: Arc<dyn Disk>,
    pub inventory_at_start: Inventory,
    /// Why the packs could be opened only for reading. The replica must not join.
    pub failure: Option<String>,
    packs: Arc<Packs>,
    /// How many packs have been checked, in turn.
    checked: AtomicUsize,
    writer: Arc<Writer>,
    /// Archive pages that wait for the next snapshot, each before the page that links to it.
    pages: Mutex<Vec<Payload>>,
    reads: Arc<Reads>,
    /// The latest uploads that any cycle may accept. The same bytes may be in old history too.
    awaiting_entries: Mutex<BTreeMap<Digest, Instant>>,
    /// What is being cleared just now. Lock `awaiting_entries` first.
    clearing: watch::Sender<Vec<Digest>>,
}

impl Store {
    /// Reads the packs that have no index, and starts the tasks that write.
    pub async fn open(
        disk: Arc<dyn Disk>,
        clock: Arc<WallClock>,
        tuning: &Tuning,
        workers: &mut Workers,
    ) -> io::Result<Arc<Self>> {
        let pack_bytes = tuning.pack_bytes;
        let opened = offload(&disk, move |disk| {
            Ok(match Packs::open(disk, pack_bytes) {
                Ok(packs) => (Inventory::open(disk, &packs), Arc::new(packs), None),
                // Other replicas may be waiting for this one's answers.
                Err(error) => (
                    Inventory::default(),
                    Arc::new(Packs::read(disk)?),
                    Some(error.to_string()),
                ),
            })
        });
        let (inventory_at_start, packs, failure) = opened.await?;
        let writable = failure.is_none().then(|| packs.clone());
        let store = Arc::new(Self {
            writer: Writer::start(disk.clone(), writable, clock, tuning.reserve_bytes, workers),
            disk,
            inventory_at_start,
            failure,
            packs,
            checked: AtomicUsize::new(0),
            pages: Mutex::default(),
            reads: Reads::new(),
            awaiting_entries: Default::default(),
            clearing: Default::default(),
        });
        let own = store.clone();
        workers.spawn(async move {
            while let Err(error) = own.pack_loose_files().await {
                tracing::warn!(%error, "payloads could not be moved into packs");
                sleep(RETRY).await;
            }
        });
        Ok(store)
    }

    pub fn is_down_to_reserve(&self) -> bool {
        let free = self.disk.free_bytes();
        free.is_ok_and(|free| free < self.writer.reserve_bytes)
    }

    /// Saves payloads that the log names and that this disk was found to lack, durably.
    pub async fn put(&self, payloads: Vec<Payload>, purpose: Purpose) -> io::Result<()> {
        self.writer.write(payloads, purpose, None).await
    }

    /// Saves a payload durably. If it is for one cycle, it is removed again unless that accepts it.
    pub async fn put_upload(
        &self,
        payload: Payload,
        purpose: Purpose,
        destination: Option<Destination>,
    ) -> io::Result<()> {
        if destination.is_none() {
            self.await_entry(payload.digest).await;
        }
        self.writer.write(vec![payload], purpose, destination).await
    }

    /// Keeps a payload that is about to be written from being cleared.
    async fn await_entry(&self, digest: Digest) {
        lock(&self.awaiting_entries).retain(|_, at| at.elapsed() < PROPOSING);
        lock(&self.awaiting_entries).insert(digest, Instant::now());
        let mut clearing = self.clearing.subscribe();
        _ = clearing.wait_for(|it| !it.contains(&digest)).await;
    }

    /// Removes payloads that have moved, but for any that was uploaded again shortly before they were
    /// `chosen`, or since. Calls must not overlap.
    pub async fn clear(&self, moved: Verified, chosen: Instant) -> io::Result<()> {
        let mut digests = moved.into_digests();
        {
            let awaiting = lock(&self.awaiting_entries);
            digests.retain(|it| awaiting.get(it).is_none_or(|&at| at + PROPOSING < chosen));
            self.clearing.send_replace(digests.clone());
        }
        let cleared = self.on_disk(move |packs, disk| packs.clear(disk, &digests));
        let cleared = cleared.await;
        self.clearing.send_replace(Vec::new());
        self.writer.written.notify_one();
        cleared
    }

    pub fn now(&self) -> jiff::Timestamp {
        self.writer.now()
    }

    /// See [`Packs::holdings`].
    pub async fn holdings(&self, digests: Vec<Digest>, budget: usize) -> io::Result<Vec<Holding>> {
        let kept = |digest: &Digest| {
            let pages = lock(&self.pages);
            let page = pages.iter().find(|page| page.digest == *digest);
            page.map(|page| Holding::Intact(page.bytes.clone()))
        };
        let kept: Vec<_> = digests.iter().map(kept).collect();
        if kept.iter().all(Option::is_some) {
            return Ok(kept.into_iter().flatten().collect());
        }
        let turn = self.reads.begin().await;
        let stored = self.on_disk(move |packs, disk| {
            let _turn = turn;
            Ok(packs.holdings(disk, &digests, budget))
        });
        let both = kept.into_iter().zip(stored.await?);
        Ok(both.map(|(kept, stored)| kept.unwrap_or(stored)).collect())
    }

    /// A payload, unless this disk lacks it or has stalled.
    pub async fn at_hand(&self, digest: Digest) -> Option<Bytes> {
        let read = self.holdings(vec![digest], usize::MAX);
        match self.reads.unless_stalled(read).await?.ok()?.pop()? {
            Holding::Intact(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// See [`Packs::absent`]. A page that waits for the next snapshot is not absent.
    pub async fn absent(&self, mut digests: Vec<Digest>) -> io::Result<Vec<Digest>> {
        let kept: BTreeSet<_> = lock(&self.pages).iter().map(|it| it.digest).collect();
        let damaged = self.damaged();
        digests.retain(|it| !kept.contains(it) || damaged.contains(it));
        if digests.is_empty() {
            return Ok(digests);
        }
        (self.on_disk(|packs, disk| Ok(packs.absent(disk, digests)))).await
    }

    /// The payloads that a read has found damaged, until they are written again.
    pub fn damaged(&self) -> Vec<Digest> {
        self.packs.damaged()
    }

    /// How often it has been found that payloads may be gone, with no telling which. What was
    /// known of this disk before the count last rose is void.
    pub fn losses(&self) -> u64 {
        self.packs.losses()
    }

    pub fn suspect_a_loss(&self) {
        self.packs.suspect_a_loss();
    }

    /// Looks at the next `count` packs, and counts a loss if one has gone or shrunk.
    pub async fn check_packs(&self, count: usize) -> io::Result<()> {
        let after = self.checked.fetch_add(count, Relaxed);
        (self.on_disk(move |packs, disk| packs.check(disk, after, count))).await
    }

    /// Saves what was learnt after this many losses. Calls must not overlap.
    pub async fn save_inventory(&self, inventory: Inventory, losses: u64) -> io::Result<()> {
        (self.on_disk(move |packs, disk| inventory.save(disk, packs, losses))).await
    }

    /// Makes a newly filled archive page readable, without waiting for the disk.
    pub fn keep_page(&self, page: Bytes) {
        lock(&self.pages).push(Payload::new(page));
    }

    /// Saves the pages kept so far, in order.
    pub async fn save_pages(&self) -> io::Result<()> {
        let pages = lock(&self.pages).clone();
        for page in pages {
            let digest = page.digest;
            self.put(vec![page], Purpose::Page).await?;
            lock(&self.pages).retain(|page| page.digest != digest);
        }
        Ok(())
    }

    /// The cycles whose uploads have yet to be sorted out.
    pub async fn destinations(&self) -> io::Result<Vec<Destination>> {
        offload(&self.disk, Destination::all).await
    }

    /// Forgets a cycle's uploads. If it is known which of them it `accepted`, the others go.
    pub async fn sort_out(
        &self,
        destination: Destination,
        accepted: Option<BTreeSet<Digest>>,
    ) -> io::Result<()> {
        self.on_disk(move |packs, disk| {
            if let Some(accepted) = accepted
                && !destination.has_come_again(disk)?
            {
                let mut unused = destination.uploads(disk)?;
                unused.retain(|digest| !accepted.contains(digest));
                packs.remove(disk, &unused)?;
            }
            disk.remove(&destination.path())
        })
        .await
    }

    async fn pack_loose_files(&self) -> io::Result<()> {
        if !self.packs.has_loose() || self.failure.is_some() {
            return Ok(());
        }
        tracing::info!("moving payloads into packs");
        for first in 0..=u8::MAX {
            let digests = offload(&self.disk, move |disk| loose::list(disk, first)).await?;
            for lot in digests.chunks(MOVE_AT_ONCE).map(<[_]>::to_vec) {
                let writer = self.writer.clone();
                self.on_disk(move |packs, disk| {
                    writer.check_room(disk.free_bytes()?, Purpose::Schedule, 0)?;
                    packs.pack_loose(disk, &lot, writer.now())
                })
                .await?;
                self.writer.written.notify_one();
                sleep(MOVE_PAUSE).await;
            }
        }
        self.on_disk(Packs::look_for_loose).await?;
        tracing::info!("moved payloads into packs");
        Ok(())
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Packs, &dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let packs = self.packs.clone();
        offload(&self.disk, move |disk| work(&packs, disk)).await
    }
}
