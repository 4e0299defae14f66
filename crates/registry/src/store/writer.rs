//! Group commit: all the payloads that arrive during one sync share the next.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, offload};
use jiff::Timestamp;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Destination, Packs, Payload, Purpose, Source};
use crate::WallClock;
use crate::workers::Workers;

/// How many bytes of summaries may wait or be written at once. A sync of the log waits behind them.
const WRITING_BYTES: usize = 8 << 20;
/// Repair may take only this much of that, so no summary queues behind more of it.
const REPAIR_BYTES: usize = 4 << 20;
/// A sync takes no further writes once it has this many bytes.
const BATCH_BYTES: usize = 24 << 20;
/// Only a replica that recovers fetches this much at once, for entries that may take the reserve.
const HISTORY_BYTES: usize = 1 << 20;
/// The least time between syncs that have only a few summaries to save.
const GAP: Duration = Duration::from_millis(20);
const FEW_BYTES: usize = 512 << 10;
const INDEX_EVERY: Duration = Duration::from_millis(200);

pub struct Writer {
    pub reserve_bytes: u64,
    /// Wakes the task that indexes full packs.
    pub written: Notify,
    clock: Arc<WallClock>,
    queue: mpsc::UnboundedSender<Write>,
    room: Arc<Semaphore>,
    repair_room: Semaphore,
}

struct Write {
    payloads: Vec<Payload>,
    bytes: usize,
    purpose: Purpose,
    destination: Option<Destination>,
    done: oneshot::Sender<io::Result<()>>,
    _room: Option<OwnedSemaphorePermit>,
}

impl Writer {
    /// Without `packs` to write to, every write fails.
    pub fn start(
        disk: Arc<dyn Disk>,
        packs: Option<Arc<Packs>>,
        clock: Arc<WallClock>,
        reserve_bytes: u64,
        workers: &mut Workers,
    ) -> Arc<Self> {
        let (queue, writes) = mpsc::unbounded_channel();
        let writer = Arc::new(Self {
            reserve_bytes,
            written: Notify::new(),
            clock,
            queue,
            room: Arc::new(Semaphore::new(WRITING_BYTES)),
            repair_room: Semaphore::new(REPAIR_BYTES),
        });
        if let Some(packs) = packs {
            workers.spawn((writer.clone()).write_batches(disk.clone(), packs.clone(), writes));
            workers.spawn(writer.clone().keep_indexed(disk, packs));
        }
        writer
    }

    pub fn now(&self) -> Timestamp {
        (self.clock)()
    }

    pub async fn write(
        &self,
        payloads: Vec<Payload>,
        purpose: Purpose,
        destination: Option<Destination>,
    ) -> io::Result<()> {
        let bytes: usize = payloads.iter().map(|it| it.bytes.len()).sum();
        let repair_bytes = match (purpose, destination) {
            (Purpose::Summary, None) => bytes.min(REPAIR_BYTES),
            _ => 0,
        };
        let _repair_room = self.repair_room.acquire_many(repair_bytes as u32).await;
        let room = (self.room.clone()).acquire_many_owned(bytes.min(WRITING_BYTES) as u32);
        let (done, outcome) = oneshot::channel();
        _ = self.queue.send(Write {
            _room: match purpose {
                Purpose::Summary => room.await.ok(),
                Purpose::Schedule | Purpose::Page => None,
            },
            payloads,
            bytes,
            purpose,
            destination,
            done,
        });
        outcome.await.map_err(io::Error::other)?
    }

    pub fn check_room(&self, free: u64, purpose: Purpose, bytes: usize) -> io::Result<()> {
        let keep_free = match purpose {
            Purpose::Summary => self.reserve_bytes,
            Purpose::Schedule => self.reserve_bytes / 4,
            Purpose::Page => 0,
        };
        if free < keep_free.saturating_add(bytes as u64) {
            let message = "the disk's last free space is kept for the log and for schedules";
            return Err(io::Error::new(ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    async fn write_batches(
        self: Arc<Self>,
        disk: Arc<dyn Disk>,
        packs: Arc<Packs>,
        mut writes: mpsc::UnboundedReceiver<Write>,
    ) {
        let mut due = Instant::now();
        while let Some(first) = writes.recv().await {
            let waiting = WRITING_BYTES - self.room.available_permits();
            if first.purpose == Purpose::Summary && waiting < FEW_BYTES && Instant::now() < due {
                sleep_until(due).await;
            }
            due = Instant::now() + GAP;
            let (mut bytes, mut batch) = (first.bytes, vec![first]);
            while bytes < BATCH_BYTES
                && let Ok(write) = writes.try_recv()
            {
                bytes += write.bytes;
                batch.push(write);
            }
            let (own, packs) = (self.clone(), packs.clone());
            let saved = offload(&disk, move |disk| {
                Ok((own.save(disk, &packs, &batch), batch))
            });
            // The answers are sent from here, so that the disk's thread has only one task to wake.
            let (outcomes, batch) = saved.await.unwrap_or_default();
            for (write, outcome) in batch.into_iter().zip(outcomes) {
                _ = write.done.send(outcome);
            }
            self.written.notify_one();
        }
    }

    /// The outcome of each write.
    fn save(&self, disk: &dyn Disk, packs: &Packs, batch: &[Write]) -> Vec<io::Result<()>> {
        let free = disk.free_bytes();
        let (mut payloads, mut bytes) = (Vec::new(), 0);
        let admit = |write: &Write| {
            let free = *free.as_ref().map_err(copy)?;
            self.check_room(free, write.purpose, bytes + write.bytes)?;
            if let Some(destination) = write.destination {
                (write.payloads.iter()).try_for_each(|it| destination.note(disk, it.digest))?;
            }
            payloads.extend_from_slice(&write.payloads);
            bytes += write.bytes;
            Ok(())
        };
        let admitted: Vec<io::Result<()>> = batch.iter().map(admit).collect();
        let source = |write: &Write| match (write.destination, write.purpose) {
            (Some(_), _) => Source::Unknown,
            _ if bytes < HISTORY_BYTES => Source::Repair,
            (None, Purpose::Summary) => Source::Repair,
            (None, Purpose::Schedule | Purpose::Page) => Source::History,
        };
        let source = batch.iter().map(source).min().unwrap_or(Source::Unknown);
        let added = packs.add(disk, &payloads, source, self.now());
        let outcome =
            |admitted: io::Result<()>| admitted.and(added.as_ref().copied().map_err(copy));
        admitted.into_iter().map(outcome).collect()
    }

    async fn keep_indexed(self: Arc<Self>, disk: Arc<dyn Disk>, packs: Arc<Packs>) {
        loop {
            let packs = packs.clone();
            if let Err(error) = offload(&disk, move |disk| packs.index(disk)).await {
                tracing::warn!(%error, "payloads could not be indexed");
            }
            sleep(INDEX_EVERY).await;
            self.written.notified().await;
        }
    }
}

fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}
