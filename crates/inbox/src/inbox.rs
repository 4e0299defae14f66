//! Keeping the right files in force, and noticing when that can't be done.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use summary::Digest;
use tokio::sync::watch;

use crate::bell::Bell;
use crate::deadline::Deadline;
use crate::draft::Draft;
use crate::entry::{STANDING, likeness};
use crate::folder::{Folder, Found};
use crate::pulse::Pulse;
use crate::saved::Saved;
use crate::tether::Tether;
use crate::{Arrival, Content, File, Files, Reader, Snapshot, Way, judge};

/// How often every file is looked at regardless, in case one was written in place or over a network.
const POLL: Duration = Duration::from_millis(400);
/// After this many polls with no look at the folder finished, its files are no longer trusted.
const STUCK_AFTER: u32 = 25;
/// After this many, only a new process may help.
const LOST_AFTER: u32 = 60 * STUCK_AFTER;
/// A write that takes this many has failed.
const HUNG_AFTER: u32 = 75;
/// Stands for every file, among those that are refused.
pub const WHOLE_FOLDER: &str = "folder";

/// Is asked of a name, and of the file that the folder has there, if that can be read.
pub type GivesWay<'a> = dyn Fn(&str, Option<&File>) -> bool + 'a;

pub struct Inbox<R: Reader> {
    path: PathBuf,
    state: Option<PathBuf>,
    reader: R,
    /// The folder, and what was last judged of it. Held for a whole scan or judgement, but over no sync.
    scanned: Mutex<(Folder, Option<Found>)>,
    /// Held for a whole delivery.
    delivering: Mutex<()>,
    tying: Mutex<()>,
    scans: AtomicU64,
    pulse: Mutex<Pulse>,
    /// Whether refused files are to be judged again, though they have not changed.
    is_in_doubt: AtomicBool,
    snapshots: watch::Sender<Arc<Snapshot<R::Value>>>,
    saved: Mutex<Option<Saved>>,
    pub(crate) deadline: Deadline,
    unsaved: watch::Sender<Option<String>>,
    /// Wakes the thread that saves. A slow disk must not keep a file out of force.
    save_soon: mpsc::SyncSender<()>,
    failure: watch::Sender<Option<String>>,
}

/// What these locks guard is checked against the disk at each use, so a panic spoils nothing.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<R: Reader> Inbox<R> {
    /// Starts from the files saved in `state`, and watches the folder until the inbox is dropped.
    pub fn open(folder: &Path, state: &Path, reader: R) -> Arc<Self> {
        let (inbox, calls) = Self::new(folder, Some(state), reader);
        lock(&inbox.scanned).0.is_watched = true;
        let [watching, saving, guarding] = [(); 3].map(|()| Arc::downgrade(&inbox));
        let folder = folder.to_owned();
        let workers = [
            thread::spawn(move || Self::watch(&watching, &folder)),
            thread::spawn(move || Self::keep_saved(&saving, &calls)),
        ];
        thread::spawn(move || Self::guard(&guarding, &workers));
        inbox.scan();
        inbox
    }

    /// The same, but it looks and saves only when it is told to.
    pub fn unwatched(folder: &Path, state: &Path, reader: R) -> Arc<Self> {
        let (inbox, _) = Self::new(folder, Some(state), reader);
        inbox.take_in(&mut lock(&inbox.scanned));
        inbox
    }

    /// What a role with that folder and `state` would have in force. It writes and watches nothing.
    pub fn glance(folder: &Path, state: Option<&Path>, reader: R) -> Arc<Self> {
        let (inbox, _) = Self::new(folder, state, reader);
        lock(&inbox.saved).take();
        inbox.take_in(&mut lock(&inbox.scanned));
        inbox
    }

    fn new(folder: &Path, state: Option<&Path>, reader: R) -> (Arc<Self>, mpsc::Receiver<()>) {
        let mut saved = state.map(|state| Saved::new(folder, state));
        let files = saved.as_mut().and_then(Saved::load);
        let value = match &files {
            Some(files) => judge::parse(&reader, files, None)
                .inspect_err(|cause| tracing::warn!(cause, "the saved inputs no longer fit")),
            None => Err(format!("{} has not been read", folder.display())),
        };
        let first = Arc::new(Snapshot::of(files.unwrap_or_default(), value.map(Arc::new)));
        reader.take(&first);
        let (save_soon, calls) = mpsc::sync_channel(1);
        let inbox = Self {
            path: folder.into(),
            state: state.map(Into::into),
            reader,
            scanned: Mutex::new((Folder::new(folder.into(), state), None)),
            delivering: Mutex::default(),
            tying: Mutex::default(),
            scans: 0.into(),
            pulse: Mutex::default(),
            is_in_doubt: false.into(),
            snapshots: watch::Sender::new(first),
            saved: saved.into(),
            deadline: Deadline::default(),
            unsaved: watch::Sender::new(None),
            save_soon,
            failure: watch::Sender::new(None),
        };
        (inbox.into(), calls)
    }

    fn watch(inbox: &Weak<Self>, folder: &Path) {
        let bell = Bell::on(folder);
        while let Some(inbox) = inbox.upgrade() {
            let mut scanned = lock(&inbox.scanned);
            inbox.take_in(&mut scanned);
            let is_unsettled = scanned.0.is_unsettled();
            drop(scanned);
            drop(inbox);
            bell.wait(if is_unsettled { STANDING } else { POLL });
        }
    }

    /// It also tries again after a failure, and notices a copy that has been removed.
    fn keep_saved(inbox: &Weak<Self>, calls: &mpsc::Receiver<()>) {
        while calls.recv_timeout(5 * POLL) != Err(RecvTimeoutError::Disconnected)
            && let Some(inbox) = inbox.upgrade()
        {
            inbox.sync().ok();
        }
    }

    /// It counts its own polls, so a process that was paused doesn't take itself for stuck.
    fn guard(inbox: &Weak<Self>, workers: &[thread::JoinHandle<()>]) {
        let (mut seen, mut polls) = (0, 0);
        while let Some(inbox) = inbox.upgrade() {
            lock(&inbox.pulse).beat(Instant::now());
            inbox.deadline.poll(HUNG_AFTER);
            if let Err(cause) = inbox.deadline.check() {
                inbox.set_unsaved(Some(cause));
            }
            let scans = inbox.scans.load(SeqCst);
            (seen, polls) = (scans, if scans == seen { polls + 1 } else { 0 });
            let (folder, waited) = (inbox.path.display(), (POLL * polls).as_secs());
            let stuck = || format!("reading {folder} has taken over {waited} s");
            if polls == STUCK_AFTER {
                tracing::error!("{}", stuck());
                inbox.snapshots.send_modify(|snapshot| {
                    Arc::make_mut(snapshot)
                        .refused
                        .insert(WHOLE_FOLDER.into(), stuck());
                    inbox.reader.take(snapshot);
                });
            } else if polls == LOST_AFTER {
                inbox.failure.send_replace(Some(stuck()));
            } else if workers.iter().any(|it| it.is_finished()) {
                let cause = format!("a thread that watches {folder} has crashed");
                inbox.failure.send_replace(Some(cause));
            }
            drop(inbox);
            thread::sleep(POLL);
        }
    }

    pub fn reader(&self) -> &R {
        &self.reader
    }

    pub fn snapshot(&self) -> Arc<Snapshot<R::Value>> {
        self.snapshots.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Snapshot<R::Value>>> {
        self.snapshots.subscribe()
    }

    /// Why the files in force would not outlast a restart.
    pub fn unsaved(&self) -> watch::Receiver<Option<String>> {
        self.unsaved.subscribe()
    }

    /// Returns, with the cause, only once no more input will be noticed. The process must then end.
    pub async fn failed(&self) -> String {
        let mut failure = self.failure.subscribe();
        let cause = failure.wait_for(Option::is_some).await;
        cause.ok().and_then(|it| it.clone()).unwrap_or_default()
    }

    /// Returns once the files in force would outlast a power cut. It blocks.
    pub fn sync(&self) -> Result<(), String> {
        let (mut saved, snapshot) = (lock(&self.saved), self.snapshot());
        let (Some(saved), Some((files, _))) = (saved.as_mut(), snapshot.in_force()) else {
            self.set_unsaved(self.deadline.check().err());
            return Ok(());
        };
        let outcome = (self.deadline.time(|| saved.save(files)))
            .map_err(|error| format!("the inputs in force can't be saved: {error}"));
        self.set_unsaved(self.deadline.check().and(outcome.clone()).err());
        outcome
    }

    fn set_unsaved(&self, cause: Option<String>) {
        self.unsaved.send_if_modified(|before| {
            if let (None, Some(cause)) = (&before, &cause) {
                tracing::error!("{cause}");
            }
            std::mem::replace(before, cause.clone()) != cause
        });
    }

    /// Returns once a file is valid, in the folder and in force. After an error nothing has
    /// changed, unless it says so. It blocks.
    pub fn deliver(&self, name: &str, bytes: &[u8]) -> Result<(), String> {
        self.deliver_if(name, bytes, || true)
    }

    /// The same, provided that its sender still waits once it has been judged.
    pub(crate) fn deliver_if(
        &self,
        name: &str,
        bytes: &[u8],
        is_awaited: impl FnOnce() -> bool,
    ) -> Result<(), String> {
        if let Some(cause) = self.snapshot().refused.get(WHOLE_FOLDER) {
            return Err(cause.clone());
        }
        let sent = lock(&self.pulse).earliest(Instant::now(), SystemTime::now());
        if self.delivering.try_lock().is_err() {
            self.deadline.check()?;
        }
        let delivering = lock(&self.delivering);
        let draft = self.deadline.time(|| Draft::write(&self.path, bytes));
        let mut scanned = lock(&self.scanned);
        self.take_in(&mut scanned);
        let (old, found) = (self.snapshot(), scanned.1.clone().unwrap_or_default());
        let mut names = [&old.files, &found.files]
            .map(|it| self.reader.names(it))
            .concat();
        if !names.iter().any(|it| it == name) {
            names.sort();
            names.dedup();
            return Err(format!("the inputs are {}", names.join(", ")));
        }
        let file = File::new(bytes.into(), SystemTime::now());
        let arrival = Arrival {
            between: Some([sent.min(file.delivered), file.delivered]),
            ..Arrival::at(Content::of(bytes), Way::Watched, file.delivered)
        };
        // It may name other files than the one that it replaces does.
        let in_force = old.in_force().map(|it| it.0.clone()).unwrap_or_default();
        let mut found = scanned.0.look(&self.reader, &in_force, Some((name, &file)));
        let last = scanned.1.clone().unwrap_or_default();
        let old = self.replay(&mut scanned, &last, &old).unwrap_or(old);
        found.arrivals.insert(name.into(), arrival);
        self.reader.arrived(&found.arrivals);
        let mut new = judge::accept(&self.reader, &found, |it| it == name, &old);
        new.value.clone()?;
        if let Some(cause) = new.refused.get(name) {
            return Err(cause.clone());
        }
        if let (Ok(value), Ok(previous)) = (&new.value, &old.value) {
            (self.reader.admit_sent(value, previous))
                .map_err(|cause| format!("{name}: {cause}"))?;
        }
        let undoes_nothing = (new.value.iter()).any(|it| self.reader.undoes_nothing(name, it));
        if !undoes_nothing && !is_awaited() {
            return Err("its sender has hung up".into());
        }
        let placed = draft.and_then(|it| it.dated(file.delivered)?.place(name));
        let placed = placed.map_err(|error| format!("it could not be saved: {error}"))?;
        scanned.0.note(name, Some((&file, placed)), arrival);
        found
            .arrivals
            .extend(scanned.0.entry(name).arrival.map(|it| (name.into(), it)));
        new.arrivals = found.arrivals.clone();
        scanned.1 = Some(found);
        self.publish(new);
        drop((scanned, delivering));
        let save = |()| self.deadline.time(|| self.save_delivery(name));
        let saved = self.deadline.check().and_then(save);
        saved.map_err(|cause| format!("it is in force, but {cause}"))
    }

    fn save_delivery(&self, name: &str) -> Result<(), String> {
        let synced = std::fs::File::open(&self.path).and_then(|it| it.sync_all());
        synced.map_err(|error| format!("could not be synced: {error}"))?;
        // It is synced in the folder, so it outlasts a restart even if this fails.
        self.sync().ok();
        self.reader.save(name)
    }

    /// Puts in force, and in the folder, a set that another inbox has judged. It replaces only what the
    /// reader has been given, and then `gives_way`. The rest is judged as if it came afterwards. It blocks.
    pub fn impose(&self, files: &Files, gives_way: &GivesWay) -> Result<(), String> {
        let (_delivering, mut scanned) = (lock(&self.delivering), lock(&self.scanned));
        self.take_in(&mut scanned);
        let (old, mut files) = (self.snapshot(), files.clone());
        let mut replaced = self.reader.names(&files);
        replaced.retain(|name| {
            let entry = scanned.0.entry(name);
            let own = entry.taken.as_ref().map(|it| &it.file);
            let is_replaced = !entry.is_unsettled() && gives_way(name, own);
            // A removal that stands must not be judged again.
            if !is_replaced && entry.likeness.is_none() && !old.files.contains_key(name) {
                files.remove(name);
            }
            is_replaced
        });
        let value = judge::parse(&self.reader, &files, old.in_force())?;
        for name in &replaced {
            let is_refused = old.refused.contains_key(name);
            (self.replace(&mut scanned.0, name, files.get(name), is_refused))
                .map_err(|error| format!("{name} could not be saved: {error}"))?;
        }
        scanned.1 = None;
        self.take_in_after(&mut scanned, &Snapshot::of(files, Ok(value.into())));
        Ok(())
    }

    /// Replaces what the last look found, unless another file has come since.
    fn replace(
        &self,
        folder: &mut Folder,
        name: &str,
        new: Option<&File>,
        is_refused: bool,
    ) -> std::io::Result<()> {
        let entry = folder.entry(name);
        let own = entry.taken.as_ref().map(|it| &it.file);
        if own == new && !is_refused {
            return Ok(());
        }
        // New settings may name a network that was not being watched.
        let is_watched = self.snapshot().arrivals.contains_key(name);
        let seen = if is_watched {
            entry.likeness
        } else {
            likeness(&self.path.join(name))
        };
        let arrival = |content| Arrival::at(content, Way::Imposed, SystemTime::now());
        if let Some(file) = new {
            let draft = Draft::write(&self.path, &file.bytes)?.dated(file.delivered)?;
            if let Some(placed) = draft.place_over(name, seen)? {
                folder.note(
                    name,
                    Some((file, placed)),
                    arrival(Content::of(&file.bytes)),
                );
            }
        } else if Draft::take_out(&self.path, name, seen)? {
            folder.note(name, None, arrival(Content::Removed));
        }
        Ok(())
    }

    /// Lets a later look, or process, tell whether a file directly replaced this one. It blocks.
    pub fn tether(&self, name: &str, digest: Digest) -> std::io::Result<()> {
        let (_tying, folder) = (lock(&self.tying), &self.path);
        match self.snapshot().arrivals.get(name) {
            Some(it) if it.content == Content::File(digest) => {
                let spare = self.state.as_deref();
                Tether {
                    folder,
                    name,
                    spare,
                }
                .tie(it.stamp)
            }
            _ => Ok(()),
        }
    }

    /// Whether the folder has such a file, and it can be read. It blocks.
    pub fn can_read(&self, name: &str) -> bool {
        let path = self.path.join(name);
        let read = |mut file| std::io::Read::read(&mut file, &mut [0]);
        path.is_file() && std::fs::File::open(path).and_then(read).is_ok()
    }

    /// Takes in whatever has changed since the last scan. It blocks, unless the folder is stuck.
    pub fn scan(self: &Arc<Self>) {
        let (inbox, (scanning, ended)) = (self.clone(), mpsc::channel::<()>());
        let is_stuck = || self.snapshot().refused.contains_key(WHOLE_FOLDER);
        if !is_stuck() {
            thread::spawn(move || {
                inbox.take_in(&mut lock(&inbox.scanned));
                drop((inbox, scanning));
            });
            while ended.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) && !is_stuck() {}
        }
    }

    /// Call when [`Reader::admit`] may have changed its mind. It blocks.
    pub fn judge_again(self: &Arc<Self>) {
        self.is_in_doubt.store(true, SeqCst);
        if self.snapshot().has_refusal() {
            self.scan();
        }
    }

    fn publish(&self, new: Snapshot<R::Value>) {
        self.snapshots.send_modify(|snapshot| {
            *snapshot = new.into();
            self.reader.take(snapshot);
        });
    }

    fn take_in(&self, scanned: &mut (Folder, Option<Found>)) {
        self.take_in_after(scanned, &self.snapshot());
    }

    fn take_in_after(&self, scanned: &mut (Folder, Option<Found>), old: &Snapshot<R::Value>) {
        let none = Files::new();
        let in_force = old.in_force().map_or(&none, |(files, _)| files);
        let found = scanned.0.look(&self.reader, in_force, None);
        let replayed = self.replay(scanned, &found, old);
        self.judge(&mut scanned.1, found, replayed.as_deref().unwrap_or(old));
        self.scans.fetch_add(1, SeqCst);
    }

    /// Judges in turn the files that the last look came too late for, each with as much of what was `found`
    /// as had come before it. Gives what is then in force, if there were any.
    fn replay(
        &self,
        (folder, judged): &mut (Folder, Option<Found>),
        found: &Found,
        old: &Snapshot<R::Value>,
    ) -> Option<Arc<Snapshot<R::Value>>> {
        let mut queue = Vec::new();
        for (name, files) in std::mem::take(&mut folder.overtaken) {
            queue.extend(files.into_iter().map(|it| (name.clone(), it)));
        }
        queue.sort_by_key(|it| it.1.turn);
        queue.first()?;
        let (mut then, mut new) = (judged.as_ref().unwrap_or(found).clone(), None);
        for (name, overtaken) in queue {
            for other in found.arrivals.keys() {
                if folder.turn(other) < overtaken.turn {
                    then.follow(found, other);
                }
            }
            then.unreadable.remove(&name);
            then.files.insert(name.clone(), overtaken.file);
            then.arrivals.insert(name, overtaken.arrival);
            self.judge(judged, then.clone(), new.as_deref().unwrap_or(old));
            new = Some(self.snapshot());
        }
        new
    }

    /// Publishes what follows from a look, unless that found what was last `judged`.
    fn judge(&self, judged: &mut Option<Found>, found: Found, old: &Snapshot<R::Value>) {
        let none = Files::new();
        let in_force = old.in_force().map_or(&none, |(files, _)| files);
        let is_in_doubt = self.is_in_doubt.swap(false, SeqCst) && old.has_refusal();
        if is_in_doubt || judged.as_ref() != Some(&found) || old.refused.contains_key(WHOLE_FOLDER)
        {
            let before = judged.take().unwrap_or_default().files;
            let is_fresh = |name: &str| before.get(name) != found.files.get(name);
            self.reader.arrived(&found.arrivals);
            let new = judge::accept(&self.reader, &found, is_fresh, old);
            for (name, cause) in &new.refused {
                if is_fresh(name) || old.refused.get(name) != Some(cause) {
                    tracing::warn!(file = name, cause, "an input was refused");
                }
            }
            for name in in_force.keys().filter(|it| !new.files.contains_key(*it)) {
                if self.reader.absence(name) == crate::Absence::Meaningful {
                    tracing::warn!(
                        file = name,
                        "an input was removed, and is no longer in force"
                    );
                }
            }
            *judged = Some(found);
            self.publish(new);
            self.save_soon.try_send(()).ok();
        }
    }
}
