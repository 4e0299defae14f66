//! A folder on the machine's own file system.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use rustix::fs::{Advice, FallocateFlags, fadvise};
use rustix::io::Errno;
use tokio::sync::watch;

use crate::bell::Bell;
use crate::{Disk, check_reach};

/// The least that a disk fails to read.
const SECTOR_BYTES: usize = 512;

/// Starting writes and freeing pages is half of the work of a long copy, so it has its own thread.
static EVICTIONS: LazyLock<Sender<(PathBuf, Range<u64>)>> = LazyLock::new(|| {
    let (sender, spans) = channel::<(PathBuf, Range<u64>)>();
    std::thread::spawn(|| {
        for (path, span) in spans {
            let length = (span.end - span.start).try_into().ok();
            _ = File::open(path).map(|it| fadvise(it, span.start, length, Advice::DontNeed));
        }
    });
    sender
});

/// No file system rounds its times by more.
const COARSEST_TIME: Duration = Duration::from_secs(3);

/// A real folder, with real syncs.
#[derive(Debug)]
pub struct RealDisk {
    root: PathBuf,
    bell: Bell,
}

impl RealDisk {
    /// Opens a folder, creating it if need be.
    pub fn open(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        create_folder(&root).map_err(|error| naming(&root, error))?;
        Ok(Self::of(root))
    }

    fn of(root: PathBuf) -> Self {
        let bell = Bell::default();
        Self { root, bell }
    }

    /// Fails if another process has locked the folder. The lock lasts as long as the result.
    pub fn lock(&self) -> io::Result<impl Sized + use<>> {
        let folder = self.at("", |root| File::open(root))?;
        folder.try_lock()?;
        Ok(folder)
    }

    /// Runs `call` on a file's full path, and names that path in any error.
    fn at<T>(&self, path: &str, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let path = self.root.join(path);
        call(&path).map_err(|error| naming(&path, error))
    }
}

impl Disk for RealDisk {
    fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.at(path, |path| if_found(fs::read(path)))
    }

    fn salvage(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.at(path, |path| if_found(File::open(path).and_then(salvage)))
    }

    fn length(&self, path: &str) -> io::Result<Option<u64>> {
        self.at(path, |path| if_found(fs::metadata(path).map(|it| it.len())))
    }

    fn modified(&self, path: &str) -> io::Result<Option<SystemTime>> {
        self.at(path, |path| {
            if_found(fs::metadata(path).and_then(|it| it.modified()))
        })
    }

    fn changed(&self, path: &str) -> io::Result<Option<SystemTime>> {
        let since =
            |it: fs::Metadata| Duration::new(it.ctime().max(0) as u64, it.ctime_nsec() as u32);
        self.at(path, |path| {
            if_found(fs::metadata(path).map(|it| SystemTime::UNIX_EPOCH + since(it)))
        })
    }

    fn read_spans(&self, path: &str, spans: &[Range<u64>]) -> io::Result<Vec<Vec<u8>>> {
        self.at(path, |path| {
            let file = File::open(path)?;
            spans.iter().map(|span| read_span(&file, span)).collect()
        })
    }

    fn exists(&self, path: &str) -> io::Result<bool> {
        self.at(path, Path::try_exists)
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.at(path, |path| {
            create(path, File::options().write(true))?.write_all_at(bytes, offset)
        })
    }

    fn extend(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.at(path, |path| {
            let file = File::options().write(true).open(path)?;
            check_reach(file.metadata()?.len(), offset)?;
            file.write_all_at(bytes, offset)
        })
    }

    fn append(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.at(path, |path| {
            create(path, File::options().append(true))?.write_all(bytes)
        })
    }

    fn erase(&self, path: &str, span: Range<u64>) -> io::Result<()> {
        self.at(path, |path| {
            let file = File::options().write(true).open(path)?;
            let (hole, length) = (FallocateFlags::PUNCH_HOLE, span.end - span.start);
            rustix::fs::fallocate(file, hole | FallocateFlags::KEEP_SIZE, span.start, length)?;
            Ok(())
        })
    }

    fn evict(&self, path: &str, span: Range<u64>) {
        _ = EVICTIONS.send((self.root.join(path), span));
    }

    fn uncache(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| {
            Ok(fadvise(File::open(path)?, 0, None, Advice::DontNeed)?)
        })
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| File::open(path)?.sync_data())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.at(to, |to| {
            create_folder(folder_of(to))?;
            fs::rename(self.root.join(from), to)?;
            File::open(folder_of(to))?.sync_all()
        })
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| if_found(fs::remove_file(path)).map(drop))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.at(folder, |folder| {
            let mut names = Vec::new();
            for entry in if_found(fs::read_dir(folder))?.into_iter().flatten() {
                let entry = entry?;
                if entry.file_type()?.is_file() {
                    names.push(entry.file_name().to_string_lossy().into_owned());
                }
            }
            names.sort();
            Ok(names)
        })
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let space = self.at("", |root| Ok(rustix::fs::statvfs(root)?))?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn spawn(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        tokio::task::spawn_blocking(work).map(drop).boxed()
    }

    fn watch_names(&self) -> Option<watch::Receiver<()>> {
        self.bell.watch(&self.root)
    }

    /// One thread does all the looking. To hand each look to it and back takes three times the wake-ups.
    fn await_other_names(
        &self,
        names: Vec<String>,
        poll: Duration,
        more: u32,
    ) -> BoxFuture<'static, ()> {
        let root = self.root.clone();
        let ((wanted, ended), (looks, looking)) = (channel::<()>(), oneshot::channel::<()>());
        let look = move || {
            let own = Self::of(root);
            let mut listed = None;
            while ended.recv_timeout(poll) == Err(RecvTimeoutError::Timeout) {
                let stamp = settled_stamp(&own.root);
                let is_same = stamp.is_some() && stamp == listed;
                if !is_same && !own.list("").is_ok_and(|it| it == names) {
                    break;
                }
                listed = stamp;
            }
            drop(looks);
        };
        // One of tokio's would keep a paused clock from moving on.
        if std::thread::Builder::new().spawn(look).is_err() {
            return tokio::time::sleep(poll).boxed();
        }
        async move {
            // A folder that hangs is for the caller's own look to find.
            _ = tokio::time::timeout(poll * (more + 1) - poll / 2, looking).await;
            drop(wanted);
        }
        .boxed()
    }
}

/// What changes whenever a folder gains or loses a name. `None` while its time may be too coarse to show that.
fn settled_stamp(folder: &Path) -> Option<(u64, SystemTime)> {
    // On a network share, only opening it gets past the cache.
    let own = File::open(folder).ok()?.metadata().ok()?;
    let changed = own.modified().ok()?;
    (changed.elapsed().ok()? > COARSEST_TIME).then_some((own.ino(), changed))
}

/// Opens a file, creating it and its folders if need be.
fn create(path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    if let Some(file) = if_found(options.create(true).open(path))? {
        return Ok(file);
    }
    create_folder(folder_of(path))?;
    options.open(path)
}

fn read_span(file: &File, span: &Range<u64>) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; (span.end - span.start) as usize], 0);
    while filled < bytes.len() {
        match file.read_at(&mut bytes[filled..], span.start + filled as u64) {
            Ok(0) => bytes.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if is_bad_sector(&error) => {
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

/// A read stops short at a bad sector, and fails only if it starts there.
fn salvage(file: File) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; file.metadata()?.len() as usize], 0);
    while filled < bytes.len() {
        match file.read_at(&mut bytes[filled..], filled as u64) {
            Ok(0) => bytes.truncate(filled),
            Ok(count) => filled += count,
            Err(error) if is_bad_sector(&error) => {
                filled = (filled + 1).next_multiple_of(SECTOR_BYTES)
            }
            Err(error) => return Err(error),
        }
    }
    Ok(bytes)
}

fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Creates a folder and its parents so that they survive a power cut.
fn create_folder(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    create_folder(folder_of(folder))?;
    fs::create_dir_all(folder)?;
    File::open(folder_of(folder))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new("/"))
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn naming(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[tokio::test]
async fn a_wait_for_other_names_lasts_until_there_are_some() {
    let folder = tempfile::tempdir().unwrap();
    let (disk, poll) = (RealDisk::open(&folder).unwrap(), Duration::from_millis(1));
    let mut wait = disk.await_other_names(Vec::new(), poll, 60_000);
    assert!(tokio::time::timeout(20 * poll, &mut wait).await.is_err());
    disk.write("new", 0, b"").unwrap();
    assert!(tokio::time::timeout(30_000 * poll, wait).await.is_ok());
}
