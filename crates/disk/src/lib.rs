//! Durable, checksummed and versioned files, on a real or simulated disk.
//!
//! A process reaches its folder only through [`Disk`], so a simulation can cut its power between
//! any two calls. [`Format`] keeps one value in a file that is replaced whole, and [`Log`] keeps a
//! growing series of records.

mod bell;
mod claim;
mod format;
mod lanes;
mod log;
mod real;
mod simulated;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;

pub use claim::{Claim, is_same_folder, mark, owner_of};
pub use format::Format;
pub use lanes::Lanes;
pub use log::Log;
pub use real::RealDisk;
pub use simulated::SimulatedDisk;

/// One process's folder. Paths are relative to it, with `/` between their parts.
///
/// Every call blocks, so async code wraps its calls in [`offload`]. What is written to a file is
/// durable only after [`Disk::sync`], and a file's name only after [`Disk::rename`].
pub trait Disk: Send + Sync + 'static {
    /// The whole file, or `None` if there is no such file.
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>>;

    /// [`Disk::read`], with zeros for any sectors that can't be read.
    fn salvage(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.read(path)
    }

    /// How long a file is, or `None` if there is no such file.
    fn length(&self, path: &str) -> io::Result<Option<u64>> {
        Ok(self.read(path)?.map(|bytes| bytes.len() as u64))
    }

    /// When a file was last written, if there is one and the disk keeps dates.
    fn modified(&self, _path: &str) -> io::Result<Option<SystemTime>> {
        Ok(None)
    }

    /// When a file was last written or moved. Unlike [`Disk::modified`], no copy can carry this over.
    fn changed(&self, path: &str) -> io::Result<Option<SystemTime>> {
        self.modified(path)
    }

    /// Parts of a file, each cut short where the file ends. A missing file is an error, and a
    /// sector that can't be read is one of kind [`io::ErrorKind::InvalidData`].
    fn read_spans(&self, path: &str, spans: &[Range<u64>]) -> io::Result<Vec<Vec<u8>>>;

    /// [`Disk::read_spans`], for one part.
    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        Ok(self.read_spans(path, &[span])?.pop().unwrap_or_default())
    }

    /// Whether there is such a file.
    fn exists(&self, path: &str) -> io::Result<bool>;

    /// Writes at an offset, creating the file and its folders if need be.
    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// [`Disk::write`], to a file that must reach the offset. One that has been deleted or cut
    /// short is an error, since what was written before would otherwise seem to be there.
    fn extend(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        check_reach(self.length(path)?.ok_or(io::ErrorKind::NotFound)?, offset)?;
        self.write(path, offset, bytes)
    }

    /// Writes at the end of a file, creating it and its folders if need be. Calls may overlap.
    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()>;

    /// Turns part of a file to zeros, and gives its space back. The file keeps its length.
    fn erase(&self, path: &str, span: Range<u64>) -> io::Result<()>;

    /// Says that part of a file won't be read soon. What is unwritten starts on its way to the
    /// disk, and the rest leaves the page cache.
    fn evict(&self, _path: &str, _span: Range<u64>) {}

    /// Drops a synced file from the page cache, so that a read shows what the disk holds.
    fn uncache(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    /// Makes everything written to the file so far durable.
    fn sync(&self, path: &str) -> io::Result<()>;

    /// Moves a file over any other of that name, atomically and durably.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a file, if there is one.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// The names of the files in a folder, sorted. A missing folder has none.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// How many more bytes fit.
    fn free_bytes(&self) -> io::Result<u64>;

    /// Runs blocking work where it holds up no other task.
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;

    /// The same for work that writes nothing, and so goes on while a simulated disk hangs.
    fn spawn_apart(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        self.spawn(work)
    }

    /// What changes once its top folder may have gained or lost a name since this call. `None` if it can't tell, as on
    /// a network share. It doesn't change if another folder takes that one's place.
    fn watch_names(&self) -> Option<watch::Receiver<()>> {
        None
    }

    /// Pauses for one `poll`. It may go on for so many more, while its top folder still lists these `names`.
    fn await_other_names(
        &self,
        _names: Vec<String>,
        poll: Duration,
        _more: u32,
    ) -> BoxFuture<'static, ()> {
        tokio::time::sleep(poll).boxed()
    }
}

fn check_reach(length: u64, offset: u64) -> io::Result<()> {
    match length < offset {
        true => Err(io::Error::other("the file has been cut short")),
        false => Ok(()),
    }
}

/// Runs blocking disk calls from async code. The work may finish even if the future is dropped.
pub async fn offload<T: Send + 'static>(
    disk: &Arc<dyn Disk>,
    work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let own = disk.clone();
    disk.spawn(Box::new(move || drop(sender.send(work(&*own)))))
        .await;
    receiver.await.map_err(io::Error::other)?
}

/// Replaces a file durably: after a crash it holds either all the old bytes or all the new.
///
/// Two calls for the same path must not overlap.
pub fn replace(disk: &dyn Disk, path: &str, bytes: &[u8]) -> io::Result<()> {
    replace_with(disk, path, |draft| disk.write(draft, 0, bytes))
}

/// [`replace`], with whatever `fill` writes to the path that it is given.
pub fn replace_with(
    disk: &dyn Disk,
    path: &str,
    fill: impl FnOnce(&str) -> io::Result<()>,
) -> io::Result<()> {
    let draft = format!("{path}.draft");
    disk.remove(&draft)?;
    let written = fill(&draft).and_then(|()| disk.sync(&draft));
    if written.is_err() {
        // On a full disk, the part that did fit would hold on to the last free space.
        disk.remove(&draft)?;
    }
    written?;
    disk.rename(&draft, path)
}
