//! The payloads on this replica's own disk: one file each, named by the hash that checks it.
//!
//! There is no index to load or to keep in step, so a start takes no longer as payloads pile up.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use disk::{Disk, offload};
use planted::Bug;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::sync::Semaphore;

use super::Destination;

/// The folder of payloads, within a replica's state folder.
pub const PAYLOAD_FOLDER: &str = "payloads";
/// How many bytes of summaries go to the disk at once. A sync of the log waits behind all of them.
const WRITING_BYTES: usize = 4 << 20;
/// What even the smallest write counts as, since it has a thread and syncs of its own.
const LEAST_WRITE_BYTES: usize = WRITING_BYTES / 16;

/// What a payload is for, which decides how full a disk may be and still take it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Refused once free space is down to the reserve.
    Summary,
    /// May use the reserve, apart from a last quarter that is kept for the log.
    Schedule,
}

/// A payload that no entry names yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    pub purpose: Purpose,
    pub destination: Destination,
    pub bytes: Bytes,
}

pub struct LocalPayloads {
    pub disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    /// One for each first byte of a digest, so that two writes of one payload never overlap.
    shards: Arc<[Mutex<()>; 256]>,
    writes: Semaphore,
    /// Archive pages that wait for the next snapshot, each before the page that links to it.
    pages: Mutex<Vec<(Digest, Bytes)>>,
}

/// Where a payload is, within a replica's state folder.
pub fn payload_path(digest: Digest) -> String {
    format!("{PAYLOAD_FOLDER}/{digest:.2}/{digest}")
}

/// A payload's bytes, or `None` if they are missing or damaged.
pub fn read(disk: &dyn Disk, digest: Digest) -> io::Result<Option<Bytes>> {
    let Some(bytes) = disk.read(&payload_path(digest))? else {
        return Ok(None);
    };
    if Digest::of(&bytes) != digest {
        tracing::warn!(%digest, "a stored payload is damaged");
        return Ok(None);
    }
    Ok(Some(bytes.into()))
}

impl LocalPayloads {
    pub fn new(disk: Arc<dyn Disk>, reserve_bytes: u64) -> Self {
        Self {
            disk,
            reserve_bytes,
            shards: Arc::new([const { Mutex::new(()) }; 256]),
            writes: Semaphore::new(WRITING_BYTES),
            pages: Mutex::default(),
        }
    }

    pub fn is_down_to_reserve(&self) -> bool {
        self.disk
            .free_bytes()
            .is_ok_and(|free| free < self.reserve_bytes)
    }

    /// Saves a payload durably under its own hash, and returns that.
    pub async fn put(&self, bytes: Bytes, purpose: Purpose) -> io::Result<Digest> {
        self.save(bytes, purpose, None).await
    }

    /// [`Self::put`], for a payload that is removed again unless its cycle accepts it.
    pub async fn put_upload(&self, upload: Upload) -> io::Result<Digest> {
        let destination = Some(upload.destination);
        self.save(upload.bytes, upload.purpose, destination).await
    }

    async fn save(
        &self,
        bytes: Bytes,
        purpose: Purpose,
        destination: Option<Destination>,
    ) -> io::Result<Digest> {
        let weight = bytes.len().clamp(LEAST_WRITE_BYTES, WRITING_BYTES) as u32;
        let (keep_free, _turn) = match purpose {
            Purpose::Summary => (
                self.reserve_bytes,
                self.writes.acquire_many(weight).await.ok(),
            ),
            Purpose::Schedule => (self.reserve_bytes / 4, None),
        };
        let shards = self.shards.clone();
        offload(&self.disk, move |disk| {
            if disk.free_bytes()? < keep_free + bytes.len() as u64 {
                let message = "the disk's last free space is kept for the log and for schedules";
                return Err(io::Error::new(ErrorKind::StorageFull, message));
            }
            let digest = Digest::of(&bytes);
            destination.map_or(Ok(()), |it| it.note(disk, digest))?;
            let _only_writer = shards[usize::from(digest.0[0])].lock();
            if Bug::PayloadAcknowledgedBeforeSync.is_planted() {
                return disk
                    .write(&payload_path(digest), 0, &bytes)
                    .map(|()| digest);
            }
            disk::replace(disk, &payload_path(digest), &bytes).map(|()| digest)
        })
        .await
    }

    pub async fn get(&self, digest: Digest) -> io::Result<Option<Bytes>> {
        let page = self.pages().iter().find(|page| page.0 == digest).cloned();
        match page {
            Some((_, bytes)) => Ok(Some(bytes)),
            None => offload(&self.disk, move |disk| read(disk, digest)).await,
        }
    }

    /// Those of the payloads that have no file. Their contents are not checked.
    pub async fn absent(&self, digests: Vec<Digest>) -> io::Result<Vec<Digest>> {
        offload(&self.disk, move |disk| {
            let mut absent = Vec::new();
            for digest in digests {
                if !disk.exists(&payload_path(digest))? {
                    absent.push(digest);
                }
            }
            Ok(absent)
        })
        .await
    }

    /// Makes a newly filled archive page readable, without waiting for the disk.
    pub fn keep_page(&self, page: Bytes) {
        self.pages().push((Digest::of(&page), page));
    }

    /// Saves the pages kept so far.
    pub async fn save_pages(&self) -> io::Result<()> {
        let pages = self.pages().clone();
        for (digest, bytes) in pages {
            self.put(bytes, Purpose::Schedule).await?;
            self.pages().retain(|page| page.0 != digest);
        }
        Ok(())
    }

    fn pages(&self) -> MutexGuard<'_, Vec<(Digest, Bytes)>> {
        self.pages.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
