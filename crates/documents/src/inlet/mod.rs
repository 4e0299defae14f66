//! The ways in. Each ends in the same store, and gets the same answers.

mod acks;
mod conflicts;
mod folder;
pub mod request;
mod sending;
mod strays;
mod unsaved;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use idling::Branch;
use ledger::Revision;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Answer, Conflict, Document, Id, Kept, Numbering, Sent};
pub use strays::Stray;

const POLL: Duration = Duration::from_millis(100);
/// While nothing in the folder awaits anything, so many polls in a row only compare its names.
const QUIET_POLLS: u32 = 9;
/// A marker follows its document within this, as a rule, so one look finds both.
const AFTER_RING: Duration = Duration::from_millis(10);
/// A folder that takes longer than this to look at has hung.
const LOOK_PATIENCE: Duration = Duration::from_secs(10);

/// An area or a scheduler, as far as its senders are concerned.
pub trait Role: Send + Sync + 'static {
    fn now(&self) -> SystemTime;

    /// Whether a plain name is one of its inputs. A numbered document of any name is kept, since a
    /// network may come before the settings that name it.
    fn reads(&self, file: &str) -> bool;

    /// Refuses a file that can never be an input, so that none of its documents is kept.
    fn check_file(&self, _file: &str) -> Result<(), String> {
        Ok(())
    }

    /// The files in subfolders that are inputs, or may be about to be.
    fn nested(&self) -> Vec<String> {
        Vec::new()
    }

    /// Learns what has been delivered elsewhere, before sent files are numbered and judged.
    fn catch_up(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// What a plain name is numbered by, or why this copy can't number it.
    fn numbering(&self, file: &str) -> Result<Numbering, Answer>;

    /// The revision of a file that is in force, if that may not be among this copy's documents.
    fn standing(&self, _file: &str) -> Revision {
        Revision::FIRST
    }

    /// Is given the retry of a retired document before that is answered, in case its effect has been lost.
    fn reread<'a>(&'a self, _document: &'a Document) -> BoxFuture<'a, Result<(), String>> {
        Box::pin(async { Ok(()) })
    }

    /// Judges new documents that were sent together, before they are kept. An error keeps none.
    /// Calls don't overlap, but for one that has only readings.
    fn vet<'a>(&'a self, documents: &'a [Document]) -> BoxFuture<'a, Result<(), Answer>>;

    /// The same for one that a feed sent under a plain name, and that may so be a late retry.
    fn vet_plain<'a>(&'a self, _document: &'a Document) -> BoxFuture<'a, Result<(), Answer>> {
        Box::pin(async { Ok(()) })
    }

    /// What has come of a document that is kept or retired. It waits a few seconds at most.
    fn answer<'a>(&'a self, id: &'a Id) -> BoxFuture<'a, Answer>;

    /// Is given a plain file that was dropped, since its sender had hung up. It must not block.
    fn salvage(&self, _file: &str, _bytes: &Arc<[u8]>) {}
}

/// What needs a person.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Troubles {
    /// Files that were meant as inputs and can't be taken. They count as invalid ones.
    pub strays: Vec<Stray>,
    /// By file, its last 409, until a higher revision is accepted.
    pub alarms: BTreeMap<String, String>,
    /// Documents that were sent and found valid, and that a slow or full disk has yet to take.
    pub unsaved: Vec<Document>,
    /// Why the last try to save those failed.
    pub unsaved_cause: Option<String>,
    /// Whether the `strays` include plain files, which they do once the first start is over.
    pub has_plain_files: bool,
    /// Why documents in the folder may be going unread.
    pub fault: Option<String>,
}

/// Work that waits for the role, and so must not hold up a look at the folder.
enum Errand {
    /// Answers a document that was taken from the folder, where it may still lie.
    Acknowledge { entry: String, id: Id },
    /// Serves the request in this file.
    Serve(String),
}

pub struct Inlet {
    kept: Arc<Kept>,
    role: Arc<dyn Role>,
    /// Held from the check of a document's name until it is kept, or the disk proves slow. Readings have
    /// their own.
    turns: [Mutex<()>; 2],
    folder: Mutex<folder::Folder>,
    errands: mpsc::UnboundedSender<Errand>,
    waiting_errands: Mutex<mpsc::UnboundedReceiver<Errand>>,
    lanes: acks::Lanes,
    /// Those that were sent, from their vetting until they are kept.
    unsaved: watch::Sender<Vec<Document>>,
    /// By file, those that have yet to be saved.
    conflicts: watch::Sender<BTreeMap<String, Conflict>>,
    troubles: watch::Sender<Troubles>,
    is_quiet: watch::Sender<bool>,
}

impl Inlet {
    pub fn new(kept: Arc<Kept>, role: Arc<dyn Role>) -> Arc<Self> {
        let (errands, waiting_errands) = mpsc::unbounded_channel();
        let inlet = Self {
            kept,
            role,
            turns: Default::default(),
            folder: Mutex::default(),
            errands,
            waiting_errands: waiting_errands.into(),
            lanes: acks::Lanes::default(),
            unsaved: watch::Sender::default(),
            conflicts: watch::Sender::default(),
            troubles: watch::Sender::default(),
            is_quiet: watch::Sender::default(),
        };
        inlet.show_conflicts();
        inlet.into()
    }

    pub fn kept(&self) -> &Arc<Kept> {
        &self.kept
    }

    pub fn troubles(&self) -> watch::Receiver<Troubles> {
        self.troubles.subscribe()
    }

    /// Whether nothing in the folder awaits anything, as of one poll ago.
    pub fn quiet(&self) -> watch::Receiver<bool> {
        self.is_quiet.subscribe()
    }

    /// Polls the folder, and answers what comes there.
    pub async fn run(&self) -> Infallible {
        let poll = async {
            loop {
                self.look().await;
                let quiet = self.folder.lock().await.quiet.take();
                match quiet {
                    Some(folder::Quiet { entries, ring }) => {
                        self.is_quiet.send_replace(true);
                        let disk = self.kept.disk();
                        match ring {
                            Some(ring) => await_ring(ring).await,
                            None => disk.await_other_names(entries, POLL, QUIET_POLLS).await,
                        }
                        self.is_quiet.send_replace(false);
                    }
                    None => sleep(POLL).await,
                }
            }
        };
        let serve = async {
            let mut waiting = self.waiting_errands.lock().await;
            let mut running = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    Some(()) = running.next() => {}
                    Some(errand) = waiting.recv() => running.push(self.do_errand(errand)),
                }
            }
        };
        tokio::select! {
            biased;
            never = poll.if_woken() => never,
            never = self.keep_showing_unsaved().if_woken() => never,
            never = self.keep_saving_unsaved().if_woken() => never,
            never = self.keep_conflicts().if_woken() => never,
            never = serve.if_woken() => never,
        }
    }

    /// [`Inlet::look`], if a new document has its marker. Otherwise it waits for no sync.
    pub async fn look_if_due(&self) {
        let entries = disk::offload(self.kept.disk(), |disk| disk.list("")).await;
        let holdings = self.kept.holdings();
        let is_new = |entry: &String| {
            let name = entry
                .strip_suffix(crate::MARKER)
                .and_then(|it| it.parse().ok());
            name.is_some_and(|it| holdings.digests(&it).is_empty())
        };
        if entries.is_ok_and(|it| it.iter().any(is_new)) {
            self.look().await;
        }
    }

    /// Returns once every document that was ready in the folder is kept, or has failed to be.
    pub async fn look(&self) {
        while self.look_once().await {}
    }

    /// Returns whether it has left some readings, so as to look for more urgent documents first.
    async fn look_once(&self) -> bool {
        let look = async { self.take_folder(&mut *self.folder.lock().await).await };
        let hang = async {
            wait_awake(LOOK_PATIENCE).await;
            self.set_fault(Some("the input folder doesn't answer".into()));
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = look => result,
            never = hang => never,
        };
        let failure = result.as_ref().err();
        self.set_fault(failure.map(|it| format!("the input folder can't be used: {it}")));
        result.unwrap_or(false)
    }

    async fn do_errand(&self, errand: Errand) {
        match errand {
            Errand::Acknowledge { entry, id } => self.acknowledge(entry, id).await,
            Errand::Serve(entry) => self.serve(entry).await,
        }
    }

    fn start(&self, errand: Errand) {
        // The receiver lives as long as this.
        _ = self.errands.send(errand);
    }

    fn parse_name(&self, text: &str) -> Result<Sent, String> {
        let name = Sent::parse(text, |it| self.role.reads(it))?;
        self.role.check_file(name.file()).map(|()| name)
    }

    fn set_fault(&self, fault: Option<String>) {
        (self.troubles).send_if_modified(|it| std::mem::replace(&mut it.fault, fault) != it.fault);
    }
}

/// Returns once the folder may have other names, or is due for a look all the same.
async fn await_ring(mut ring: watch::Receiver<()>) {
    let (began, due) = (
        Instant::now(),
        idling::rest(POLL * (QUIET_POLLS + 1)).deadline(),
    );
    if timeout_at(due, ring.changed()).await.is_ok() {
        // A folder that keeps changing gets no more looks than a polled one.
        sleep(POLL.saturating_sub(began.elapsed()).max(AFTER_RING)).await;
    }
}

/// Counts polls, so that a process which was paused doesn't blame its disk.
async fn wait_awake(time: Duration) {
    for _ in 0..time.as_millis() / POLL.as_millis() {
        sleep(POLL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ring_brings_a_look_and_a_lost_one_costs_a_second() {
    for (rings_at, looks_at) in [(0, 100), (500, 510), (5000, 1000)] {
        let ((bell, ring), began) = (watch::channel(()), Instant::now());
        tokio::spawn(async move {
            sleep(Duration::from_millis(rings_at)).await;
            bell.send(())
        });
        await_ring(ring).await;
        assert_eq!(began.elapsed().as_millis(), looks_at);
    }
}
