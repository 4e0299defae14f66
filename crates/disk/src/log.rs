//! A file of records that only grows, until it is replaced whole.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::{parse, push_frame, take_frame};
use crate::{Disk, Format};

/// Room is written in pieces, since the thread that allocated it whole would keep that memory.
static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// The writing end of a log.
///
/// There is no way to reopen one. Its owner reads it and creates it afresh, which also drops
/// whatever a crash left behind the last whole record.
#[derive(Debug)]
pub struct Log {
    path: String,
    end: u64,
}

impl Log {
    /// The records up to the first one that is torn or damaged. A missing file has none.
    pub fn read<T: DeserializeOwned>(
        disk: &dyn Disk,
        path: &str,
        format: Format,
    ) -> io::Result<Vec<T>> {
        let Some(bytes) = disk.salvage(path)? else {
            return Ok(Vec::new());
        };
        let mut rest = format.skip_header(path, &bytes)?;
        std::iter::from_fn(|| take_frame(&mut rest))
            .map(|frame| parse(path, frame))
            .collect()
    }

    /// Whether a sound record follows one that isn't. A crash tears only the last, so that is damage.
    pub fn has_gap(disk: &dyn Disk, path: &str) -> io::Result<bool> {
        let bytes = disk.salvage(path)?.unwrap_or_default();
        let mut rest = &bytes[..];
        while take_frame(&mut rest).is_some() {}
        let is_record = |mut it: &[u8]| !it.starts_with(&[0; 4]) && take_frame(&mut it).is_some();
        Ok((0..rest.len()).any(|at| is_record(&rest[at..])))
    }

    /// Replaces the file with these records, atomically and durably.
    ///
    /// `room` zero bytes follow them. Appends that fit there can't run out of space, and their
    /// syncs don't wait for the file system's journal, which other files keep busy.
    pub fn create<T: Serialize>(
        disk: &dyn Disk,
        path: &str,
        format: Format,
        records: &[T],
        room: usize,
    ) -> io::Result<Self> {
        let bytes = frames(format.header()?, records)?;
        let end = bytes.len();
        crate::replace_with(disk, path, |draft| {
            disk.write(draft, 0, &bytes)?;
            (0..room).step_by(ZEROS.len()).try_for_each(|done| {
                let zeros = &ZEROS[..ZEROS.len().min(room - done)];
                disk.write(draft, (end + done) as u64, zeros)
            })
        })?;
        Ok(Self {
            path: path.to_owned(),
            end: end as u64,
        })
    }

    /// Adds records durably, with one sync for all. After an error, create the log afresh.
    pub fn append<T: Serialize>(&mut self, disk: &dyn Disk, records: &[T]) -> io::Result<()> {
        self.append_unsynced(disk, records)?;
        disk.sync(&self.path)
    }

    /// The same, but a power cut before the next sync may lose them.
    pub fn append_unsynced<T: Serialize>(
        &mut self,
        disk: &dyn Disk,
        records: &[T],
    ) -> io::Result<()> {
        let bytes = frames(Vec::new(), records)?;
        disk.extend(&self.path, self.end, &bytes)?;
        self.end += bytes.len() as u64;
        Ok(())
    }

    /// In bytes, without its room.
    pub fn length(&self) -> u64 {
        self.end
    }
}

fn frames<T: Serialize>(mut bytes: Vec<u8>, records: &[T]) -> io::Result<Vec<u8>> {
    for record in records {
        push_frame(&mut bytes, record)?;
    }
    Ok(bytes)
}
