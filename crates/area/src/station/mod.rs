//! A real area: its input folder, its solver and its outputs.
//!
//! [`state`] makes every decision. A [`Station`] only brings it events, from the inbox and the agent, and
//! carries out its commands.

mod clock;
mod confirm;
mod exit;
mod inputs;
mod jobs;
mod meter;
mod meter_files;
mod outputs;
mod pair;
mod past;
mod receipts;
mod record;
mod search;
mod site;
mod solver;
mod state;
pub mod telecontrol;
#[cfg(test)]
mod tests;
mod upkeep;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use disk::{Disk, RealDisk};
use grid::Day;
use inbox::{Files, GivesWay, Inbox};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{Notify, watch};

pub use clock::Now;
pub(crate) use exit::{Share, outputs_folder, stop_early};
pub(crate) use inputs::Displaced;
use inputs::Horizon;
pub use inputs::{Reader, Revision, with_lists};
pub(crate) use outputs::HEADER;
use outputs::{Output, Seal, Told};
use pair::Pair;
pub use pair::{Remote, hand_over};
use record::Journal;
use search::Case;
use solver::Solver;
use state::{Command, Event, Job, Start, State, Witnessed};

use crate::agent::{MeterLog, Setting};
use crate::{Config, Status};

type Clocks = Arc<dyn Fn() -> Now + Send + Sync>;

/// All that a simulation replaces, besides the [`Folder`].
pub struct Surroundings {
    pub clocks: Clocks,
    /// The state folder. It also runs whatever blocks.
    pub disk: Arc<dyn Disk>,
    /// Whether summaries get threads, and work takes turns with other areas.
    pub has_threads: bool,
    /// The area's other copy.
    pub other: Option<Remote>,
    /// Differs for each machine, and each time that it boots.
    pub boot: String,
    /// A folder in the machine's memory, which outlasts the process.
    pub memory: Option<PathBuf>,
}

fn this_boot() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

impl Surroundings {
    pub fn real(config: &Config) -> std::io::Result<Self> {
        Ok(Self {
            clocks: Arc::new(Now::of_this_machine),
            disk: Arc::new(RealDisk::open(&config.state)?),
            has_threads: true,
            other: None,
            boot: this_boot(),
            memory: Some("/dev/shm".into()),
        })
    }
}

/// Where the inputs come from. Its calls block until the [`Reader`] has been given the outcome.
pub trait Folder: Send + Sync + 'static {
    /// Takes in whatever has just come.
    fn take_in(self: Arc<Self>);
    /// Judges the refused files again.
    fn reconsider(self: Arc<Self>);
    /// Returns once a restart can bring back no older files than those in force.
    fn save(&self);
    /// As [`Inbox::impose`].
    fn impose(&self, files: &Files, gives_way: &GivesWay) -> Result<(), String>;

    /// As [`Inbox::can_read`].
    fn can_read(&self, name: &str) -> bool;
    /// As [`Inbox::tether`]. Without it, a forecast that is found may have followed any other.
    fn tether(&self, _name: &str, _digest: summary::Digest) {}
}

impl Folder for Inbox<Reader> {
    fn can_read(&self, name: &str) -> bool {
        Inbox::can_read(self, name)
    }

    fn tether(&self, name: &str, digest: summary::Digest) {
        if let Err(error) = Inbox::tether(self, name, digest) {
            tracing::debug!(name, %error, "an input can't be given a second name");
        }
    }

    fn take_in(self: Arc<Self>) {
        self.scan();
    }

    fn reconsider(self: Arc<Self>) {
        self.judge_again();
    }

    fn save(&self) {
        // A failure removes the older files, and is reported.
        self.sync().ok();
    }

    fn impose(&self, files: &Files, gives_way: &GivesWay) -> Result<(), String> {
        Inbox::impose(self, files, gives_way)
    }
}

/// Brings events to the state machine, from any thread and without waiting.
#[derive(Clone)]
struct Post(mpsc::Sender<Event>, Arc<Notify>);

impl Post {
    fn send(&self, event: Event) {
        self.0.send(event).ok();
        self.1.notify_one();
    }
}

/// What a station has been ordered to do. [`Station::run`] does it.
pub struct Jobs(UnboundedReceiver<Job>);

pub struct Station {
    pub status: watch::Sender<Status>,
    /// Changes when the day's files have been replaced. It has what stands for them while they can't be.
    pub(crate) instructed: watch::Sender<Option<String>>,
    /// Changes when `running.csv` may have.
    pub(crate) running_changed: watch::Sender<()>,

    state: Mutex<(State, mpsc::Receiver<Event>)>,
    post: Post,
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
    revision: watch::Sender<Revision>,
    /// More may join them while one is on its way.
    queued_switches: Mutex<Vec<inputs::Switch>>,
    /// What the registry should witness, once this copy is active.
    to_witness: watch::Sender<Option<Witnessed>>,

    area: String,
    config: Config,
    around: Surroundings,
    folder: Arc<dyn Folder>,
    journal: Mutex<Journal>,
    pair: Option<Arc<Pair>>,
    outputs: PathBuf,
    seal: Option<Seal>,
    past: past::Keeper,
    /// Held while output files are replaced.
    is_stopped: Mutex<bool>,
    solver: Arc<Solver>,
    /// The day that the agent was given last, and when its gate is due.
    studied: watch::Sender<Option<(Case, Option<jiff::Timestamp>)>>,
    meter_log: Arc<MeterLog>,
    /// The last reading that was declared.
    metered: watch::Sender<Option<ledger::Fallback>>,
}

/// A panic ends the process, so nothing need be kept from what it left behind.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Station {
    /// It writes nothing until its jobs are run.
    pub fn new<F: Folder>(
        area: &str,
        config: &Config,
        around: Surroundings,
        open: impl FnOnce(Reader) -> Arc<F>,
    ) -> (Arc<Self>, Jobs, Arc<F>) {
        Self::knowing(Horizon::default(), area, config, around, open)
    }

    fn knowing<F: Folder>(
        horizon: Horizon,
        area: &str,
        config: &Config,
        around: Surroundings,
        open: impl FnOnce(Reader) -> Arc<F>,
    ) -> (Arc<Self>, Jobs, Arc<F>) {
        let ((sender, events), (jobs, ordered)) = (mpsc::channel(), unbounded_channel());
        let (post, horizon) = (Post(sender, Arc::default()), watch::Sender::new(horizon));
        let meter_log = Arc::new(MeterLog::open(around.disk.clone()));
        let has_saved = inbox::has_saved(&config.state);
        let folder = open(Reader {
            meter_log: meter_log.clone(),
            logged: Mutex::default(),
            area: area.into(),
            ties: config.ties.clone(),
            clocks: around.clocks.clone(),
            horizon: horizon.subscribe(),
            post: post.clone(),
            sightings: Mutex::default(),
            switches: Mutex::default(),
            network_file: Mutex::default(),
            displaced: Displaced::new(config),
        });
        let outputs = outputs_folder(config);
        let seal = (around.memory.as_ref()).map(|it| Seal::new(it, &outputs, &around.boot));
        let boot = around.other.as_ref().map(|_| around.boot.clone());
        let journal = Journal::in_folder(&config.state, &outputs, boot);
        let (mut record, is_behind) = journal.load(&*around.disk);
        if !has_saved && record.deliveries.is_empty() && record.writer == 0 {
            let awaited = record::awaited_lists(&*around.disk, config);
            record.refusals.extend(awaited.unwrap_or_default());
        }
        let solver = Solver::new(config, around.has_threads);
        lock(&solver.ration).resume(record.quota);
        let revisions = events.try_iter().filter_map(|event| match event {
            Event::Inputs(revision) => Some(revision),
            _ => None,
        });
        let past = past::Keeper::new(config);
        let start = Start {
            record,
            past: past.read(),
            is_behind,
            is_paired: around.other.is_some(),
            told: Told::read(&outputs),
            sealed: seal.as_ref().and_then(Seal::unbroken_since),
            named: outputs::read_writer(&outputs),
            withdrawal: outputs::withdrawal(&outputs),
            revisions: revisions.collect(),
        };
        let pair = |other| Pair::new(other, &start.record).into();
        let station = Self {
            pair: around.other.clone().map(pair),
            revision: watch::Sender::new(start.revisions.last().expect("an inbox has one").clone()),
            status: watch::Sender::new(Status::fresh()),
            instructed: watch::Sender::default(),
            running_changed: watch::Sender::default(),
            state: Mutex::new((State::new(config, start, (around.clocks)()), events)),
            post,
            past,
            queued_switches: Mutex::default(),
            jobs,
            wake: watch::Sender::default(),
            stepped: watch::Sender::default(),
            changes: watch::Sender::default(),
            horizon,
            ask_time: Notify::new(),
            time_asked: watch::Sender::default(),
            to_witness: watch::Sender::default(),
            area: area.into(),
            config: config.clone(),
            around,
            folder: folder.clone(),
            journal: journal.into(),
            outputs,
            seal,
            is_stopped: Mutex::default(),
            solver: solver.into(),
            studied: watch::Sender::default(),
            meter_log,
            metered: watch::Sender::default(),
        };
        (station.into(), Jobs(ordered), folder)
    }

    /// The day that the area's own process would certify. It only looks.
    pub(crate) fn glance(
        area: &str,
        config: &Config,
        setting: &Setting,
    ) -> anyhow::Result<Arc<Day>> {
        let (mut horizon, around) = (Horizon::default(), Surroundings::real(config)?);
        horizon.note(setting);
        let open = |reader| Inbox::glance(&config.folder, Some(&config.state), reader);
        let (station, ..) = Self::knowing(horizon, area, config, around, open);
        station
            .post
            .send(Event::Time(clock::Answers::of_nobody(station.now())));
        station.hear(setting);
        let case = station.step(|state| state.open_case(setting, None));
        Ok(case.map_err(anyhow::Error::msg)?.0.day)
    }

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
                Command::Report(report) => {
                    let hold = report
                        .unwritten
                        .map(|(cycle, start)| Output::hold(cycle, start));
                    replace_other(&self.instructed, hold.map(|it| it.empty_json()));
                    (self.running_changed).send_if_modified(|()| report.fault.is_some());
                    replace_other(&self.to_witness, report.to_witness.clone());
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
        let (station, (sender, done)) = (self.clone(), tokio::sync::oneshot::channel());
        let work = move || drop(sender.send(work(&station)));
        self.around.disk.spawn_apart(Box::new(work)).await;
        done.await.expect("some of the station's work has crashed")
    }

    /// The same for work that waits for the disk.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let station = self.clone();
        let done = disk::offload(&self.around.disk, move |_| Ok(work(&station))).await;
        done.expect("some of the station's work has crashed")
    }

    fn now(&self) -> Now {
        (self.around.clocks)()
    }

    /// The newest instruction, as JSON. It may be megabytes, so it is read only when asked for.
    pub(crate) async fn latest(self: &Arc<Self>) -> Option<String> {
        let unwritten = self.instructed.borrow().clone();
        self.blocking(|station| unwritten.or_else(|| outputs::read(&station.outputs)))
            .await
    }

    /// `running.csv`, if there is one.
    pub(crate) async fn running(self: &Arc<Self>) -> Option<String> {
        if self.ask(State::has_lost_running).await {
            return None;
        }
        self.blocking(|station| outputs::read_running(&station.outputs))
            .await
    }
}

/// Wakes nobody if the value is the same.
fn replace_other<T: PartialEq>(sender: &watch::Sender<T>, value: T) -> bool {
    sender.send_if_modified(|own| std::mem::replace(own, value) != *own)
}
