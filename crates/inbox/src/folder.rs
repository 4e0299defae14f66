//! Watching a folder, and accepting or refusing what appears in it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use disk::RealDisk;
use tokio::sync::watch;

use crate::bell::Bell;

#[derive(Clone, Debug, PartialEq)]
pub struct File {
    pub bytes: Arc<[u8]>,
    /// When it was last modified, but no later than when it arrived.
    pub delivered: SystemTime,
}

/// By name. A file that isn't there has no entry.
pub type Files = BTreeMap<String, File>;

/// What a role makes of its input files.
pub trait Reader: Send + Sync + 'static {
    type Value: Send + Sync + 'static;

    /// The files to watch. It is asked again whenever one of them changes.
    fn names(&self, folder: &Path) -> Vec<String>;

    /// Validates a whole set of files. `previous` is the last set accepted, to save work.
    fn parse(
        &self,
        files: &Files,
        previous: Option<(&Files, &Self::Value)>,
    ) -> Result<Self::Value, String>;
}

/// The inputs in force.
pub struct Snapshot<T> {
    pub files: Files,
    /// An error until some set of files has been valid.
    pub value: Result<Arc<T>, String>,
    /// Files in the folder that are not in force, each with the cause.
    pub refused: BTreeMap<String, String>,
}

/// Tells whether a file has changed, without reading it.
type Stamp = Option<(u64, u64, i64, i64)>;

fn stamp(path: &Path) -> Stamp {
    let file = path.metadata().ok()?;
    Some((file.ino(), file.size(), file.ctime(), file.ctime_nsec()))
}

/// A sender can set any time of modification, but not the time at which the file last changed here.
fn delivered(file: &Metadata) -> std::io::Result<SystemTime> {
    let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    Ok((file.modified()?.min(UNIX_EPOCH + changed)).min(SystemTime::now()))
}

/// How often every file is looked at regardless, in case one was written in place or over a network.
const POLL: Duration = Duration::from_millis(500);

/// Until some set has been valid every file counts as changed, so the search must stop somewhere.
const MOST_REFUSED_AT_FIRST: u32 = 3;

pub struct Inbox<R: Reader> {
    folder: PathBuf,
    reader: R,
    /// Held for a whole scan or delivery, so that they don't interleave.
    stamps: Mutex<BTreeMap<String, Stamp>>,
    snapshots: watch::Sender<Arc<Snapshot<R::Value>>>,
}

impl<R: Reader> Inbox<R> {
    /// Reads the folder, then watches it from a thread until the inbox is dropped.
    pub fn open(folder: PathBuf, reader: R) -> Arc<Self> {
        let empty = Snapshot {
            files: Files::new(),
            value: Err(format!("{} holds no input", folder.display())),
            refused: BTreeMap::new(),
        };
        let inbox = Arc::new(Self {
            folder,
            reader,
            stamps: Mutex::default(),
            snapshots: watch::Sender::new(Arc::new(empty)),
        });
        inbox.scan();
        let (weak, folder) = (Arc::downgrade(&inbox), inbox.folder.clone());
        std::thread::spawn(move || Self::poll(&weak, &folder));
        inbox
    }

    fn poll(inbox: &Weak<Self>, folder: &Path) {
        let bell = Bell::on(folder);
        while let Some(inbox) = inbox.upgrade() {
            inbox.scan();
            drop(inbox);
            bell.wait(POLL);
        }
    }

    pub fn snapshot(&self) -> Arc<Snapshot<R::Value>> {
        self.snapshots.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Snapshot<R::Value>>> {
        self.snapshots.subscribe()
    }

    /// Validates a file, then saves it in the folder and puts it in force. It blocks.
    pub fn deliver(&self, name: &str, bytes: &[u8]) -> Result<(), String> {
        self.scan();
        let stamps = self.stamps.lock().expect("a scan doesn't panic");
        if !stamps.contains_key(name) {
            let names: Vec<_> = stamps.keys().map(String::as_str).collect();
            return Err(format!("the inputs are {}", names.join(", ")));
        }
        let old = self.snapshot();
        let mut files = match old.value {
            Ok(_) => old.files.clone(),
            Err(_) => self.read(stamps.keys(), &old.files).0,
        };
        let file = File {
            bytes: bytes.into(),
            delivered: SystemTime::now(),
        };
        files.insert(name.to_owned(), file);
        self.parse(&files, &old)?;
        RealDisk::open(&self.folder)
            .and_then(|folder| disk::replace(&folder, name, bytes))
            .map_err(|error| format!("it could not be saved: {error}"))?;
        drop(stamps);
        self.scan();
        Ok(())
    }

    /// Takes in whatever has changed since the last scan. It blocks.
    pub fn scan(&self) {
        let mut stamps = self.stamps.lock().expect("a scan doesn't panic");
        let same = |(name, stamp): (&String, &Stamp)| self.stamp(name) == *stamp;
        if !stamps.is_empty() && stamps.iter().all(same) {
            return;
        }
        // Stamping before reading means that a write in between is seen by the next scan.
        let names = self.reader.names(&self.folder).into_iter();
        let new: BTreeMap<_, _> = names
            .map(|name| (name.clone(), self.stamp(&name)))
            .collect();
        let old = self.snapshot();
        let fresh = new
            .iter()
            .filter(|(name, now)| stamps.get(*name) != Some(now));
        let fresh: Vec<_> = fresh.map(|(name, _)| name.clone()).collect();
        let is_in_force = |name: &String| {
            new.contains_key(name) && !fresh.contains(name) && !old.refused.contains_key(name)
        };
        let (mut found, unreadable) =
            self.read(new.keys().filter(|it| !is_in_force(it)), &old.files);
        let kept = old.files.iter().filter(|(name, _)| is_in_force(name));
        found.extend(kept.map(|(name, file)| (name.clone(), file.clone())));
        let mut snapshot = self.accept(&found, &fresh, &old);
        snapshot.refused.extend(unreadable);
        for (name, cause) in &snapshot.refused {
            if fresh.contains(name) {
                tracing::warn!(file = name, cause, "an input was refused");
            }
        }
        *stamps = new;
        self.snapshots.send_replace(Arc::new(snapshot));
    }

    /// Accepts as many of the files as are valid together, so bad files don't block the rest. It tries
    /// leaving out none of those that changed, then each, then each two, and so on.
    fn accept(
        &self,
        found: &Files,
        fresh: &[String],
        old: &Snapshot<R::Value>,
    ) -> Snapshot<R::Value> {
        let none = Files::new();
        let (before, most) = match old.value {
            Ok(_) => (&old.files, u32::MAX),
            Err(_) => (&none, MOST_REFUSED_AT_FIRST),
        };
        // Those that were refused before are the first to be left out again.
        let names = BTreeSet::from_iter(found.keys().chain(before.keys()));
        let mut changed = Vec::from_iter(
            names
                .into_iter()
                .filter(|it| found.get(*it) != before.get(*it)),
        );
        changed.sort_by_key(|name| fresh.contains(name));
        let left_out = |mask: u32| (0..changed.len()).filter(move |bit| mask >> bit & 1 == 1);
        let mut masks =
            Vec::from_iter((0..1_u32 << changed.len()).filter(|it| it.count_ones() <= most));
        masks.sort_by_key(|mask| mask.count_ones());
        let mut causes = BTreeMap::<u32, String>::new();
        for mask in masks {
            let mut files = found.clone();
            for name in left_out(mask).map(|bit| changed[bit]) {
                files.remove(name);
                files.extend(before.get(name).map(|file| (name.clone(), file.clone())));
            }
            match self.parse(&files, old) {
                Err(cause) => drop(causes.insert(mask, cause)),
                Ok(value) => {
                    let refusal =
                        |bit: usize| (changed[bit].clone(), causes[&(mask ^ 1 << bit)].clone());
                    return Snapshot {
                        files,
                        value: Ok(value.into()),
                        refused: left_out(mask).map(refusal).collect(),
                    };
                }
            }
        }
        Snapshot {
            files: found.clone(),
            value: Err(causes.remove(&0).unwrap_or_default()),
            refused: BTreeMap::new(),
        }
    }

    fn parse(&self, files: &Files, old: &Snapshot<R::Value>) -> Result<R::Value, String> {
        let previous = old.value.as_deref().ok().map(|value| (&old.files, value));
        self.reader.parse(files, previous)
    }

    /// A file that is there but can't be read keeps its old contents, and is listed with the cause.
    fn read<'a>(
        &self,
        names: impl Iterator<Item = &'a String>,
        old: &Files,
    ) -> (Files, BTreeMap<String, String>) {
        let (mut files, mut unreadable) = (Files::new(), BTreeMap::new());
        for name in names {
            match self.read_one(name) {
                Ok(file) => files.extend(file.map(|file| (name.clone(), file))),
                Err(cause) => {
                    files.extend(old.get(name).map(|file| (name.clone(), file.clone())));
                    unreadable.insert(name.clone(), cause);
                }
            }
        }
        (files, unreadable)
    }

    fn read_one(&self, name: &str) -> Result<Option<File>, String> {
        let path = self.folder.join(name);
        let delivered = match path.metadata().and_then(|file| delivered(&file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            found => found.map_err(|error| format!("{name}: {error}"))?,
        };
        let bytes = grid::read_file(&path).map_err(|error| error.to_string())?;
        let bytes = bytes.into();
        Ok(Some(File { bytes, delivered }))
    }

    fn stamp(&self, name: &str) -> Stamp {
        stamp(&self.folder.join(name))
    }
}
