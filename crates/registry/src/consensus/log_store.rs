//! Raft's log, vote and snapshot: read from memory, and written to one file with group commit.
//!
//! One file means that a snapshot, the purge that goes with it, and a log copied in recovery each
//! take effect in one atomic step. Snapshots keep it to a few thousand entries.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use disk::{Disk, Log, offload};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use planted::Bug;
use postcard::experimental::serialized_size;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use super::image::{Change, FORMAT};
use super::{Entry, Image, LogId, Snapshot, Types, Vote, addresses_of, ballot_of};
use crate::memory::MachineMemory;
use crate::rule::{Ballot, Position, Reach, ReplicaId};

/// The log's file, within a replica's state folder.
pub const LOG_FILE: &str = "raft.log";

const MAX_BATCH: usize = 1024;
/// An append to a follower takes no further entries once it has this many bytes.
const APPEND_BYTES: usize = 256 << 10;
/// An election is given this long, and as long again as this many syncs of the ballot would take.
/// With a fixed time, slow disks would let each election be overtaken by the next, for ever.
const ELECTION: Duration = Duration::from_millis(300);
const ELECTION_SYNCS: u32 = 3;

/// A change to the file, how far the log then reaches, and whom to tell once it is durable.
type Write = (Change, Reach, Box<dyn FnOnce() + Send>);

#[derive(Clone)]
pub struct LogStore {
    me: ReplicaId,
    memory: Arc<Mutex<Memory>>,
    saved: watch::Sender<Saved>,
    writes: mpsc::UnboundedSender<Write>,
}

struct Memory {
    /// Its entries reach back to `purged`, so a follower that lags a little needs no snapshot.
    image: Image,
    purged: Option<LogId>,
    /// The ballot in the image, and whether it is known to have won.
    vote: Vote,
}

/// The last ballot to have been synced.
struct Saved {
    ballot: Ballot,
    /// Until when its election is left to run.
    voting_until: Instant,
}

impl Saved {
    fn now(ballot: Ballot, sync: Duration) -> Self {
        Self {
            ballot,
            voting_until: Instant::now() + ELECTION + sync * ELECTION_SYNCS,
        }
    }
}

impl Memory {
    fn new(image: Image) -> Self {
        Self {
            purged: image.snapshot_end(),
            vote: Vote::new(image.ballot.term, image.ballot.candidate),
            image,
        }
    }

    /// The image without the entries that its snapshot covers or contradicts.
    fn compact(&self) -> Image {
        let Image {
            ballot,
            snapshot,
            entries,
            ..
        } = &self.image;
        let end = self.image.snapshot_end();
        let after = entries.iter().position(|entry| Some(entry.log_id) == end);
        let first = match after {
            Some(position) => position + 1,
            None if end == self.purged => 0,
            None => entries.len(),
        };
        Image {
            ballot: *ballot,
            snapshot: snapshot.clone(),
            entries: entries[first..].to_vec(),
            ..self.image
        }
    }
}

impl LogStore {
    /// The store, and the future that writes its file. That future ends only if the disk fails.
    pub async fn open(
        me: ReplicaId,
        disk: Arc<dyn Disk>,
        machine: Arc<MachineMemory>,
        room: usize,
    ) -> io::Result<(Self, impl Future<Output = io::Error>)> {
        let image = offload(&disk, Image::load).await?;
        let (writes, queue) = mpsc::unbounded_channel();
        let store = Self {
            me,
            saved: watch::Sender::new(Saved::now(image.ballot, Duration::ZERO)),
            memory: Arc::new(Mutex::new(Memory::new(image))),
            writes,
        };
        Ok((store, write_batches(disk, machine, room, queue)))
    }

    pub fn image(&self) -> Image {
        self.memory().compact()
    }

    /// Unlike [`Self::image`], this may still have entries that its snapshot covers or contradicts.
    pub fn look<T>(&self, look: impl FnOnce(&Image) -> T) -> T {
        look(&self.memory().image)
    }

    pub fn snapshot(&self) -> Option<Snapshot> {
        self.memory().image.snapshot.clone()
    }

    pub fn ballot(&self) -> Ballot {
        self.memory().image.ballot
    }

    pub fn last(&self) -> Option<Position> {
        self.memory().image.last()
    }

    pub fn reach(&self) -> Reach {
        self.look(reach_of)
    }

    pub fn last_index(&self) -> Option<u64> {
        self.memory().image.last_log_id().index()
    }

    pub fn addresses(&self) -> BTreeMap<ReplicaId, String> {
        let memory = self.memory();
        memory
            .image
            .membership()
            .map(addresses_of)
            .unwrap_or_default()
    }

    /// The most that a copy of [`Self::image`] takes.
    pub fn bytes(&self) -> io::Result<usize> {
        serialized_size(&self.memory().image).map_err(io::Error::other)
    }

    pub fn voters(&self) -> Vec<BTreeSet<ReplicaId>> {
        self.memory().image.voters()
    }

    /// Whether the election that this replica last voted in may still be under way.
    pub fn is_voting(&self) -> bool {
        let (memory, saved) = (self.memory(), self.saved.borrow());
        memory.image.ballot != saved.ballot
            || (!memory.vote.committed && Instant::now() < saved.voting_until)
    }

    /// Waits until this ballot or a higher one is synced. If the disk fails, the replica stops.
    pub async fn until_saved(&self, ballot: Ballot) {
        let mut saved = self.saved.subscribe();
        _ = saved.wait_for(|saved| saved.ballot >= ballot).await;
    }

    /// Waits until all that it holds is synced. Call it only once Raft has started.
    pub async fn flush(&self) -> io::Result<()> {
        self.change_durably(|_| Change::Append(Vec::new())).await
    }

    /// Replaces everything. This comes before Raft starts, and makes the file ready for appends.
    pub async fn adopt(&self, mut image: Image) -> io::Result<()> {
        image.old_version = None;
        let ballot = image.ballot;
        self.change_durably(|memory| {
            *memory = Memory::new(image.clone());
            Change::Image(Box::new(image))
        })
        .await?;
        self.saved.send_replace(Saved::now(ballot, Duration::ZERO));
        Ok(())
    }

    /// Keeps a snapshot, unless there is a later one, and drops from the file what it covers.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        self.change_durably(|memory| {
            if snapshot.meta.last_log_id > memory.image.snapshot_end() {
                memory.image.snapshot = Some(snapshot);
            }
            Change::Image(Box::new(memory.compact()))
        })
        .await
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Edits memory and queues the write under one lock, so that the file sees the same order.
    fn change(
        &self,
        edit: impl FnOnce(&mut Memory) -> Change,
        durable: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let mut memory = self.memory();
        let change = edit(&mut memory);
        let reach = match &change {
            Change::Image(image) => reach_of(image),
            _ => reach_of(&memory.image),
        };
        let write = (change, reach, Box::new(durable) as _);
        self.writes.send(write).map_err(|_| stopped())
    }

    async fn change_durably(&self, edit: impl FnOnce(&mut Memory) -> Change) -> io::Result<()> {
        let (done, durable) = oneshot::channel();
        self.change(edit, move || _ = done.send(()))?;
        durable.await.map_err(|_| stopped())
    }
}

fn reach_of(image: &Image) -> Reach {
    Reach {
        cluster: image.cluster,
        ballot: image.ballot,
        last: image.last(),
    }
}

fn stopped() -> io::Error {
    io::Error::other("the log can no longer be written")
}

/// Writes all that has queued up during the last sync with one more sync.
async fn write_batches(
    disk: Arc<dyn Disk>,
    machine: Arc<MachineMemory>,
    room: usize,
    mut queue: mpsc::UnboundedReceiver<Write>,
) -> io::Error {
    let mut file: Option<Log> = None;
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, MAX_BATCH).await > 0 {
        let (changes, mut reaches, waiting): (Vec<_>, Vec<_>, Vec<_>) = batch.drain(..).collect();
        let written = offload(&disk, move |disk| {
            let is_image = |change: &Change| matches!(change, Change::Image(_));
            if let Some(image) = changes.iter().rposition(is_image) {
                return Log::create(disk, LOG_FILE, FORMAT, &changes[image..], room);
            }
            let mut file = file.ok_or_else(stopped)?;
            file.append(disk, &changes)?;
            Ok(file)
        });
        match written.await {
            Ok(written) => file = Some(written),
            Err(error) => return error,
        }
        if let Err(error) = machine.update(|note| note.reach = reaches.pop()) {
            return error;
        }
        waiting.into_iter().for_each(|durable| durable());
    }
    stopped()
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let entries = &self.memory().image.entries;
        let before = (std::ops::Bound::Unbounded, range.end_bound());
        let from = (range.start_bound(), std::ops::Bound::Unbounded);
        let end = entries.partition_point(|entry| before.contains(&entry.log_id.index));
        let start = entries[..end].partition_point(|entry| !from.contains(&entry.log_id.index));
        Ok(entries[start..end].to_vec())
    }

    /// Heartbeats travel behind an append, so each is kept short.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let entries = &self.memory().image.entries;
        let from = entries.partition_point(|entry| entry.log_id.index < start);
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let has_room = bytes < APPEND_BYTES;
            bytes += serialized_size(entry).unwrap_or(0);
            has_room && entry.log_id.index < end
        };
        Ok(entries[from..].iter().take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.memory().vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = self.memory();
        Ok(LogState {
            last_purged_log_id: memory.purged,
            last_log_id: memory.image.last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Only the ballot reaches the disk. That it won is learnt again from the leader.
    ///
    /// A candidate asks for votes while its own is being synced, and the network holds back the
    /// answers until it is. If it were silent for a whole sync, another would stand and depose it.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let ballot = ballot_of(vote);
        if ballot != self.memory().image.ballot {
            let (saved, began) = (self.saved.clone(), Instant::now());
            let edit = |memory: &mut Memory| {
                memory.image.ballot = ballot;
                Change::Ballot(ballot)
            };
            self.change(edit, move || {
                saved.send_replace(Saved::now(ballot, began.elapsed()));
            })?;
        }
        // A lone voter wins with no answer to hold back.
        if vote.committed || ballot.candidate != self.me {
            self.until_saved(ballot).await;
        }
        self.memory().vote = *vote;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let edit = |memory: &mut Memory| {
            memory.image.entries.extend_from_slice(&entries);
            Change::Append(entries)
        };
        if Bug::EntryAcknowledgedBeforeSync.is_planted() {
            flushed.io_completed(Ok(()));
            return self.change(edit, || ());
        }
        self.change(edit, move || flushed.io_completed(Ok(())))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.next_index();
        let edit = |memory: &mut Memory| {
            memory
                .image
                .entries
                .retain(|entry| entry.log_id.index < from);
            Change::Truncate(from)
        };
        self.change(edit, || ())
    }

    /// The file lost these entries when the snapshot was saved.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let memory = &mut *self.memory();
        memory
            .image
            .entries
            .retain(|entry| entry.log_id.index > last.index);
        memory.purged = memory.purged.max(Some(last));
        Ok(())
    }
}
