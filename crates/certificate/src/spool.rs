//! Where pages of evidence go as they are proved. A large area's day is tens of megabytes, most of
//! which is never read again, so a running area keeps it in files.
//!
//! Whoever saves evidence that refers to these files syncs them.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

const PREFIX: &str = "pages-";
const RANDOM_LETTERS: usize = 12;
const LOST: &str = "its pages are lost";
const UNOPENED: &str = "its pages can't be opened: check their permissions and `ulimit -n`";
/// Once a folder has over this many packs in use, others are opened only for each read. Every period of
/// a week may have its own, in an area's state and again in its archive.
const MOST_HELD: usize = 128;

/// A pack that this process has in use.
#[derive(Default)]
struct Open {
    users: usize,
    /// They share it: each period of a day may have its own pack, and an area holds several proofs.
    file: Weak<File>,
}

fn open_packs() -> MutexGuard<'static, BTreeMap<PathBuf, Open>> {
    static OPEN: Mutex<BTreeMap<PathBuf, Open>> = Mutex::new(BTreeMap::new());
    OPEN.lock().unwrap_or_else(PoisonError::into_inner)
}

thread_local! {
    /// A day's pages are in a few packs. With a descriptor for each page, the process's table of
    /// them must grow, and the kernel stops the thread for many milliseconds each time.
    static LAST_OPENED: RefCell<Weak<Pack>> = const { RefCell::new(Weak::new()) };
}

/// Takes one run's pages. The default holds them in memory.
#[derive(Clone, Debug, Default)]
pub struct Spool(Option<(Arc<Pack>, Arc<File>)>);

/// A file of pages. It is removed with its last page, unless saved evidence refers to it.
#[derive(Debug)]
pub(crate) struct Pack {
    path: PathBuf,
    /// `None` past [`MOST_HELD`].
    file: Option<Arc<File>>,
    length: AtomicU64,
    is_kept: AtomicBool,
}

impl Drop for Pack {
    fn drop(&mut self) {
        if !self.is_kept.load(Relaxed) {
            fs::remove_file(&self.path).ok();
        }
        let mut open = open_packs();
        match open.get_mut(&self.path) {
            Some(pack) if pack.users > 1 => pack.users -= 1,
            _ => drop(open.remove(&self.path)),
        }
    }
}

/// One page's bytes.
#[derive(Clone, Debug)]
pub(crate) enum Blob {
    Held(Arc<[u8]>),
    Spooled(Arc<Pack>, Place),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The pack's name within its folder.
    file: String,
    offset: u64,
    length: u32,
    /// Quick to check at each read.
    checksum: u32,
    /// What holds an operator to the page. Older evidence has none.
    #[serde(skip)]
    digest: Option<Digest>,
}

/// A blob in saved evidence.
#[derive(Serialize, Deserialize)]
pub(crate) enum Saved {
    Whole(ByteBuf),
    At(Place),
    Hashed(Place, Digest),
}

impl Spool {
    /// Spools to a new file in `folder`.
    pub fn in_folder(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let mut builder = tempfile::Builder::new();
        let builder = builder.prefix(PREFIX).rand_bytes(RANDOM_LETTERS);
        let (file, path) = builder.tempfile_in(std::path::absolute(folder)?)?.keep()?;
        let file = Arc::new(file);
        Ok(Self(Some((Pack::new(path, file.clone(), false), file))))
    }

    /// The names of the packs in `folder` of which no evidence in this process has a page. One that
    /// [`Self::in_folder`] is making at that moment may be among them.
    pub fn idle_in(folder: &Path) -> Vec<String> {
        let folder = std::path::absolute(folder).unwrap_or_default();
        let files = folder.read_dir().into_iter().flatten().flatten();
        let mut names = Vec::from_iter(files.filter_map(|it| it.file_name().into_string().ok()));
        let open = open_packs();
        names.retain(|name| {
            name.strip_prefix(PREFIX).map(str::len) == Some(RANDOM_LETTERS)
                && !open.contains_key(&folder.join(name))
        });
        names
    }

    /// A page that the disk won't take stays in memory.
    pub(crate) fn put(&self, bytes: Vec<u8>) -> Blob {
        let spooled = self.0.as_ref().and_then(|(pack, file)| {
            let offset = pack.length.fetch_add(bytes.len() as u64, Relaxed);
            file.write_all_at(&bytes, offset).ok()?;
            let place = Place {
                file: pack.path.file_name()?.to_str()?.to_owned(),
                offset,
                length: bytes.len().try_into().ok()?,
                checksum: crc32fast::hash(&bytes),
                digest: Some(Digest::of(&bytes)),
            };
            Some(Blob::Spooled(pack.clone(), place))
        });
        spooled.unwrap_or_else(|| Blob::Held(bytes.into()))
    }
}

impl Pack {
    fn new(path: PathBuf, file: Arc<File>, is_kept: bool) -> Arc<Self> {
        let mut open = open_packs();
        let folder = path.parent().unwrap_or(&path);
        let neighbours = open.range(folder.to_owned()..);
        let mut neighbours = neighbours.take_while(|it| it.0.starts_with(folder));
        let file = neighbours.nth(MOST_HELD).is_none().then_some(file);
        let pack = open.entry(path.clone()).or_default();
        pack.users += 1;
        if let Some(file) = &file {
            pack.file = Arc::downgrade(file);
        }
        Arc::new(Self {
            path,
            file,
            length: 0.into(),
            is_kept: is_kept.into(),
        })
    }

    /// Shares the descriptor that is open, unless its file has since been removed or replaced.
    fn open(path: PathBuf) -> io::Result<Arc<Self>> {
        let identity = |it: fs::Metadata| (it.dev(), it.ino());
        let named = identity(fs::metadata(&path)?);
        let shared = open_packs().get(&path).and_then(|it| it.file.upgrade());
        let file = match shared {
            Some(file) if file.metadata().is_ok_and(|it| identity(it) == named) => file,
            _ => File::open(&path)?.into(),
        };
        Ok(Self::new(path, file, true))
    }
}

impl Blob {
    /// `None` if the bytes are lost or damaged.
    pub fn read(&self) -> Option<Cow<'_, [u8]>> {
        match self {
            Self::Held(bytes) => Some(Cow::Borrowed(bytes)),
            Self::Spooled(..) => {
                let mut bytes = Vec::new();
                self.read_into(&mut bytes)?;
                Some(bytes.into())
            }
        }
    }

    /// The same through a `buffer`, which is lengthened if need be.
    pub fn read_into<'a>(&'a self, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        match self {
            Self::Held(bytes) => Some(bytes),
            Self::Spooled(pack, place) => {
                let length = place.length as usize;
                buffer.resize(buffer.len().max(length), 0);
                let bytes = &mut buffer[..length];
                let opened = || File::open(&pack.path).ok().map(Arc::new);
                let file = pack.file.clone().or_else(opened)?;
                file.read_exact_at(bytes, place.offset).ok()?;
                (crc32fast::hash(bytes) == place.checksum).then_some(bytes)
            }
        }
    }

    /// Whether it can be read, and has the bytes that it was saved with. A checksum can be forged.
    pub fn is_intact(&self) -> bool {
        self.read().is_some_and(|bytes| match self {
            Self::Spooled(_, place) => place.digest.is_none_or(|it| it == Digest::of(&bytes)),
            Self::Held(_) => true,
        })
    }

    /// Of the bytes that it was saved with. Older evidence doesn't say.
    pub fn digest(&self) -> Option<Digest> {
        match self {
            Self::Held(bytes) => Some(Digest::of(bytes)),
            Self::Spooled(_, place) => place.digest,
        }
    }

    pub fn file(&self) -> Option<&Path> {
        match self {
            Self::Held(_) => None,
            Self::Spooled(pack, _) => Some(&pack.path),
        }
    }

    /// Its pack's name, its offset there and its bytes, if it is spooled and intact.
    pub fn placed(&self) -> Option<(&str, u64, Vec<u8>)> {
        match self {
            Self::Spooled(_, place) if self.is_intact() => {
                Some((&place.file, place.offset, self.read()?.into_owned()))
            }
            _ => None,
        }
    }

    pub fn copied(&self) -> Option<Saved> {
        Some(Saved::Whole(self.read()?.into_owned().into()))
    }

    /// Refers to its pack, which from now on outlives this process.
    pub fn referred_to(&self) -> Option<Saved> {
        let Self::Spooled(pack, place) = self else {
            return self.copied();
        };
        pack.is_kept.store(true, Relaxed);
        Some(match place.digest {
            Some(digest) => Saved::Hashed(place.clone(), digest),
            None => Saved::At(place.clone()),
        })
    }
}

impl Saved {
    /// Fails, with the cause, if it refers to a pack that can't be opened in `folder`.
    pub fn open(self, folder: Option<&Path>) -> Result<Blob, &'static str> {
        match self {
            Self::Whole(bytes) => Ok(Blob::Held(bytes.into_vec().into())),
            Self::Hashed(place, digest) => {
                let digest = Some(digest);
                Self::At(Place { digest, ..place }).open(folder)
            }
            Self::At(place) => {
                let path = folder.ok_or(LOST)?.join(&place.file);
                let path = std::path::absolute(path).or(Err(LOST))?;
                let last = LAST_OPENED.with_borrow(Weak::upgrade);
                let pack = match last.filter(|pack| pack.path == path) {
                    Some(pack) => pack,
                    None => Pack::open(path).map_err(|error| match error.kind() {
                        io::ErrorKind::NotFound => LOST,
                        _ => UNOPENED,
                    })?,
                };
                LAST_OPENED.set(Arc::downgrade(&pack));
                Ok(Blob::Spooled(pack, place))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_files_in(folder: &Path) -> usize {
        let links = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let files = links.filter_map(|it| fs::read_link(it.path()).ok());
        let folder = folder.canonicalize().unwrap();
        files.filter(|it| it.starts_with(&folder)).count()
    }

    /// An area holds its own packs and its archive's at once, and may have only 1,024 files open.
    #[test]
    fn a_week_of_packs_holds_few_files_open() {
        let folder = tempfile::tempdir().unwrap();
        let pages = Vec::from_iter((0..672_u16).map(|it| it.to_le_bytes().to_vec()));
        let put = |page: &Vec<u8>| Spool::in_folder(folder.path()).unwrap().put(page.clone());
        let check = |blobs: &[Blob]| {
            assert!(open_files_in(folder.path()) < 256);
            for (blob, page) in blobs.iter().zip(&pages) {
                assert!(blob.file().is_some() && blob.read().unwrap() == *page);
            }
        };
        let made = Vec::from_iter(pages.iter().map(put));
        check(&made);
        let saved = Vec::from_iter(made.into_iter().map(|it| it.referred_to().unwrap()));
        let load = |it: Saved| it.open(Some(folder.path())).unwrap();
        let loaded = Vec::from_iter(saved.into_iter().map(load));
        check(&loaded);
        assert!(Spool::idle_in(folder.path()).is_empty());
    }

    /// A rolling forecast leaves each period in a pack of its own, and an area holds several proofs.
    #[test]
    fn proofs_that_share_packs_hold_each_open_once() {
        let folder = tempfile::tempdir().unwrap();
        let put = |page| Spool::in_folder(folder.path()).unwrap().put(vec![page]);
        let made = [1, 2, 3].map(put);
        let load = |blob: &Blob| blob.referred_to().unwrap().open(Some(folder.path()));
        let proofs = [(); 4].map(|()| made.each_ref().map(|blob| load(blob).unwrap()));
        let open_files = || open_files_in(folder.path());
        assert_eq!(open_files(), 3);
        assert_eq!(*proofs[3][1].read().unwrap(), [2]);

        // What is loaded is what the folder has now, whatever is still open.
        let path = made[0].file().unwrap();
        fs::remove_file(path).unwrap();
        assert_eq!(load(&made[0]).unwrap_err(), LOST);
        fs::write(path, [9]).unwrap();
        assert!(!load(&made[0]).unwrap().is_intact());

        drop((made, proofs));
        assert_eq!(open_files(), 0);
        assert_eq!(Spool::idle_in(folder.path()).len(), 3);
    }

    #[test]
    fn another_page_with_the_same_checksum_is_found_out() {
        let [page, forged] = [b"plumless", b"buckeroo"];
        let folder = tempfile::tempdir().unwrap();
        let blob = Spool::in_folder(folder.path()).unwrap().put(page.into());
        let saved = postcard::to_stdvec(&blob.referred_to().unwrap()).unwrap();
        let saved: Saved = postcard::from_bytes(&saved).unwrap();
        let opened = saved.open(Some(folder.path())).unwrap();
        assert!(opened.is_intact());
        fs::write(blob.file().unwrap(), forged).unwrap();
        assert!(opened.read().is_some() && !opened.is_intact());
    }
}
