//! A real area: its input folder, its solver and its outputs.
//!
//! [`station::state`] makes every decision. A [`StationRunner`] only brings it events, from its documents and the agent, and
//! carries out its commands.

mod early_pages;
mod exit;
mod intake;
mod jobs;
mod meter;
mod opening;
mod outputs_timestamp;
mod pair;
mod pooled;
mod readers;
mod rehearsals;
mod site;
mod solver;
pub(crate) mod telecontrol;
#[cfg(test)]
mod tests;
mod upkeep;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use agent::MeterLog;
use disk::{Disk, Lanes, RealDisk};
use documents::Kept;
use station::clock::{Now, this_boot};
use station::inputs::{self, Current, Horizon};
use station::outputs::Output;
use station::past;
use station::record::Journal;
use station::search::Case;
use station::state::{Command, Event, Job, Note, State};
use station::{Config, Status};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::sync::{Notify, watch};

pub(crate) use exit::OutputsLock;
pub use exit::stop_early;
use intake::Intake;
use outputs_timestamp::OutputsTimestamp;
use pair::Pair;
pub use pair::{Remote, hand_over, relieve};
use readers::Trust;
use rehearsals::Rehearsals;
use solver::Solver;

/// How many threads one kind of work may have. Sixty kinds that all hang leave half of the runtime's 512.
const LANE_WIDTH: usize = 4;
/// An urgent search must not queue behind those that wait for a core.
const SEARCHES_AT_ONCE: usize = 32;

type Clocks = Arc<dyn Fn() -> Now + Send + Sync>;

/// All that a simulation replaces, besides the disk of the input folder.
pub struct Surroundings {
    pub clocks: Clocks,
    /// The state folder. It also runs whatever blocks.
    pub disk: Arc<dyn Disk>,
    /// Whether summaries get threads, and work takes turns with other areas.
    pub has_threads: bool,
    /// The area's other copy.
    pub other: Option<Remote>,
    /// This machine's place in a pool. `other` then takes machines' names for addresses, and
    /// has the one to begin with, or an empty one.
    pub seat: Option<pool::Seat>,
    /// Differs for each machine, and each time that it boots.
    pub boot: String,
    /// A folder in the machine's memory, which outlasts the process.
    pub memory: Option<PathBuf>,
}

impl Surroundings {
    pub fn real(config: &Config) -> std::io::Result<Self> {
        Ok(Self {
            clocks: Arc::new(Now::of_this_machine),
            disk: Arc::new(RealDisk::open(&config.state)?),
            has_threads: true,
            other: None,
            seat: None,
            boot: this_boot(),
            memory: Some("/dev/shm".into()),
        })
    }
}

/// Brings events to the state machine, from any thread and without waiting.
#[derive(Clone)]
struct EventSender(mpsc::Sender<Event>, Arc<Notify>);

impl EventSender {
    fn send(&self, event: Event) {
        self.0.send(event).ok();
        self.1.notify_one();
    }
}

/// What a station has been ordered to do. [`StationRunner::run`] does it.
pub struct Jobs(UnboundedReceiver<Job>);

pub struct StationRunner {
    pub status: watch::Sender<Status>,
    /// Changes when the day's files have been replaced. It has what stands for them while they can't be.
    pub(crate) instructed: watch::Sender<Option<String>>,
    /// Changes when `running.csv` may have.
    pub(crate) running_changed: watch::Sender<()>,
    /// Changes when any output file may have.
    written: watch::Sender<()>,
    trust: watch::Sender<Trust>,
    /// Whether the last note that it heard was a pool's.
    has_homes: AtomicBool,
    /// The incarnation of its last claim.
    claimed: watch::Sender<Option<u64>>,

    state: Mutex<(State, mpsc::Receiver<Event>)>,
    post: EventSender,
    jobs: UnboundedSender<Job>,
    /// When the next step is due, by the boot clock.
    wake: watch::Sender<Duration>,
    /// Changes after each step that had an event.
    stepped: watch::Sender<()>,
    changes: watch::Sender<()>,
    horizon: watch::Sender<Horizon>,
    /// Has the replicas asked the time at once.
    ask_time: Notify,
    /// When the last such question that has ended was put, by the boot clock. `None` if none is ever put.
    time_asked: watch::Sender<Option<Duration>>,
    revision: watch::Sender<Current>,
    rehearsals: Rehearsals,
    /// As [`agent::frozen_summary`].
    frozen: watch::Sender<Option<(u64, summary::Digest)>>,
    /// More may join them while one is on its way.
    queued_switches: Mutex<Vec<inputs::Switch>>,
    /// What the registry should note, once this copy is active.
    to_note: watch::Sender<Option<Note>>,
    note_requests: pair::NoteRequests,

    area: String,
    config: Config,
    around: Surroundings,
    lanes: Lanes,
    search_lanes: Lanes,
    pub kept: Arc<Kept>,
    intake: Intake,
    journal: Mutex<Journal>,
    pair: Option<Arc<Pair>>,
    outputs: PathBuf,
    outputs_timestamp: Option<OutputsTimestamp>,
    past: past::PastFile,
    /// Held while output files are replaced.
    is_stopped: Mutex<bool>,
    /// Held while a pool's reader is given those files, so that a disk that hangs takes one thread.
    reading_outputs: Arc<tokio::sync::Mutex<()>>,
    /// Held while a gateway's readings are copied to the input folder.
    copying_samples: Mutex<()>,
    pub(crate) solver: Arc<Solver>,
    /// The day that the agent was given last, and when its gate is due.
    studied: watch::Sender<Option<(Case, Option<jiff::Timestamp>)>>,
    /// How long the last verification took.
    verified_in: Mutex<Duration>,
    meter_log: Arc<MeterLog>,
    /// Those that were worked out last.
    sections: watch::Sender<Option<Arc<meter::Sections>>>,
}

/// A panic ends the process, so nothing need be kept from what it left behind.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl StationRunner {
    /// Gives the state machine every event so far, and then a question. It blocks, but only briefly.
    fn step<T>(&self, question: impl FnOnce(&State) -> T) -> T {
        let (state, events) = &mut *lock(&self.state);
        let events = Vec::from_iter(events.try_iter());
        let has_news = !events.is_empty();
        for command in state.step(events, self.now()) {
            match command {
                Command::Wake(due) => drop(replace_other(&self.wake, due)),
                Command::Changed => self.changes.send_replace(()),
                Command::Horizon(horizon) => drop(self.horizon.send_replace(horizon)),
                Command::Report(_) if self.is_abandoned() => {}
                Command::Report(report) => {
                    let hold = report
                        .unwritten
                        .map(|(cycle, start)| Output::hold(cycle, start));
                    replace_other(&self.instructed, hold.map(|it| it.empty_json()));
                    (self.running_changed).send_if_modified(|()| report.fault.is_some());
                    let is_lost = report.unwritten.is_some() || state.has_lost_running();
                    replace_other(
                        &self.trust,
                        if is_lost {
                            Trust::Partial
                        } else {
                            Trust::Whole
                        },
                    );
                    replace_other(&self.to_note, report.to_note.clone());
                    self.status.send_modify(|status| report.enter(status));
                }
                Command::Do(job) => drop(self.jobs.send(job)),
            }
        }
        self.revision
            .send_if_modified(|own| !Arc::ptr_eq(&std::mem::replace(own, state.revision()), own));
        *lock(&self.queued_switches) = state.queued_switches();
        self.stepped.send_if_modified(|()| has_news);
        question(state)
    }

    /// Keeps heavy work off the thread that talks to the registry.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        self.blocking_in(&self.lanes, work).await
    }

    async fn blocking_in<T: Send + 'static>(
        self: &Arc<Self>,
        lanes: &Lanes,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let place = lanes.admit(&work).await;
        let (station, (sender, done)) = (self.clone(), tokio::sync::oneshot::channel());
        let work = move || drop((sender.send(work(&station)), place));
        self.around.disk.spawn_apart(Box::new(work)).await;
        done.await.expect("some of the station's work has crashed")
    }

    /// The same for work that waits for the disk.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let station = self.clone();
        let done = self
            .lanes
            .offload(&self.around.disk, move |_| Ok(work(&station)))
            .await;
        done.expect("some of the station's work has crashed")
    }

    fn now(&self) -> Now {
        (self.around.clocks)()
    }

    /// The incarnation that the registry has given it, unless it has heard of a later one.
    pub fn confirmed_as(&self) -> Option<u64> {
        self.step(|it| it.to_note().and(it.runs_as()))
    }

    /// Those of the model, the lists and the forecast's rows, and those with the latest readings.
    pub fn documents_in_use(&self) -> Vec<documents::Id> {
        let (own, holdings) = (self.revision.borrow().clone(), self.kept.holdings());
        let meter = holdings
            .of(inputs::METER)
            .find(|it| it.id.name.revision == own.meter.0);
        let charges = own.charges.used().map(|it| &it.id);
        let ids = own.used.iter().map(|it| &it.id).chain(charges);
        ids.chain(meter.map(|it| &it.id)).cloned().collect()
    }
}

/// By file, the highest revision in a note of the registry's.
pub fn noted_revisions(note: &[u8]) -> std::collections::BTreeMap<String, documents::Revision> {
    let note = Note::decode(note);
    note.cited()
        .iter()
        .map(|it| (it.file.clone(), it.revision))
        .collect()
}

/// Wakes nobody if the value is the same.
fn replace_other<T: PartialEq>(sender: &watch::Sender<T>, value: T) -> bool {
    sender.send_if_modified(|own| std::mem::replace(own, value) != *own)
}
