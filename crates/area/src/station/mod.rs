//! A real area: its input folder, its solver and its outputs.

mod ages;
mod aim;
mod arrival;
mod charge;
mod clock;
mod course;
mod cover;
mod desk;
mod effort;
mod exit;
mod first;
mod followed;
mod gain;
mod gauges;
mod guard;
mod inherited;
mod inputs;
mod meter;
mod orders;
mod outputs;
mod pace;
mod pages;
mod plain;
mod ration;
mod recall;
mod rest;
mod rows;
mod scales;
mod solver;
mod steering;
mod study;
mod switches;
#[cfg(test)]
mod tests;
mod unordered;
mod upkeep;
mod verify;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use disk::RealDisk;
use inbox::Inbox;
use jiff::Timestamp;
use ledger::Fallback;
use summary::Delivery;
use tokio::sync::{Notify, oneshot, watch};

use crate::agent::{Files, Input, Pass, Progress, Proof, Rejection, Setting, Site, proof_path};
use crate::turns::{Claim, Urgency};
use crate::{Config, Status};
use clock::Clock;
pub use exit::{outputs_folder, stop_early};
use followed::Followed;
use orders::{Duty, Orders};
pub(crate) use outputs::HEADER;
use solver::Solver;
use study::Case;
use verify::Passed;

/// How long a start waits for its token to reach the disk.
const NOTING: Duration = Duration::from_millis(500);

pub struct Station {
    pub inbox: Arc<Inbox<inputs::Reader>>,
    pub status: watch::Sender<Status>,
    /// Changes when the outputs have been replaced.
    pub instructed: watch::Sender<()>,
    /// Changes when `running.csv` may have.
    pub running_changed: watch::Sender<()>,
    area: String,
    config: Config,
    state: RealDisk,
    outputs: PathBuf,
    /// `None` for one that only looks.
    share: Option<exit::Share>,
    clock: Arc<Clock>,
    opened: Instant,
    solver: Arc<Solver>,
    changes: watch::Sender<()>,
    /// Tells the guard of the outputs to look again.
    stir: Notify,
    /// The setting that the agent gave last, for its ties.
    ties: Mutex<Option<Setting>>,
    switches: Mutex<switches::Switches>,
    meter: Mutex<meter::Meter>,
    /// Why each file that the inbox accepted is still not acted on.
    unused: Mutex<BTreeMap<&'static str, Option<String>>>,
    last_case: Mutex<Option<Case>>,
    /// When a new input file last changed what some period's outputs must be.
    unsettled_at: Mutex<Timestamp>,
    /// Those of `steering`, for whoever can't wait for its lock.
    orders: Mutex<Vec<Arc<Orders>>>,
    steering: Mutex<steering::Steering>,
    jobs: guard::Jobs,
    /// The orders and any outputs for the schedule that failed last, until its result is acknowledged.
    unheld: Mutex<Option<Passed>>,
    /// What the local API gives while the day's files can't be written.
    unwritten: Mutex<Option<String>>,
    followed: Mutex<Followed>,
    /// The last that were sent to be saved.
    gauges: Mutex<Option<Arc<Mutex<gauges::Gauges>>>>,
    /// Each tie's revision, and when this process first saw it.
    noticed: Mutex<BTreeMap<String, (u64, Timestamp)>>,
}

/// Every value behind these locks is replaced whole, so a panic can't leave one half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Station {
    pub fn open(area: &str, config: &Config) -> anyhow::Result<Arc<Self>> {
        Self::with_clock(area, config, Clock::new(protocol::clock::now))
    }

    fn with_clock(area: &str, config: &Config, clock: Clock) -> anyhow::Result<Arc<Self>> {
        let reader = inputs::Reader::new(area, config, clock)?;
        let inbox = Inbox::open(&config.folder, &config.state, reader);
        inbox.reader().is_starting.store(false, SeqCst);
        let outputs = exit::outputs_folder(config);
        RealDisk::open(&outputs)?;
        Self::with(inbox, config, Some(exit::Share::take(&outputs)?))
    }

    /// One that only looks, beside the area's own process.
    pub fn glance(area: &str, config: &Config, setting: &Setting) -> anyhow::Result<Arc<Self>> {
        let reader = inputs::Reader::new(area, config, Clock::new(protocol::clock::now))?;
        reader.arrivals.note(setting);
        let inbox = Inbox::glance(&config.folder, Some(&config.state), reader);
        Self::with(inbox, config, None)
    }

    fn with(
        inbox: Arc<Inbox<inputs::Reader>>,
        config: &Config,
        share: Option<exit::Share>,
    ) -> anyhow::Result<Arc<Self>> {
        let clock = inbox.reader().clock.clone();
        let outputs = exit::outputs_folder(config);
        let state = RealDisk::open(&config.state)?;
        let solver = Solver::new(config);
        *lock(&solver.ration) = ration::Ration::load(&state);
        let orders = Orders::load(&state, &solver.pages, clock.now());
        let newest = orders.last().map(|it| it.cycle);
        let standing = outputs::standing(&outputs);
        let steering = steering::Steering::of(&orders, &standing, &outputs);
        let followed = Followed::load(&state, &config.state, standing, &clock);
        Ok(Arc::new(Self {
            area: inbox.reader().area.clone(),
            inbox,
            status: watch::Sender::new(Status::fresh()),
            instructed: watch::Sender::new(()),
            running_changed: watch::Sender::new(()),
            config: config.clone(),
            share,
            clock,
            outputs,
            opened: Instant::now(),
            steering: steering.into(),
            orders: orders.into(),
            solver: solver.into(),
            changes: watch::Sender::new(()),
            stir: Notify::new(),
            ties: Mutex::default(),
            switches: switches::Switches::load(&state).into(),
            meter: Mutex::default(),
            unused: Mutex::default(),
            last_case: Mutex::default(),
            unsettled_at: Mutex::default(),
            jobs: guard::Jobs::after(newest),
            unheld: Mutex::default(),
            unwritten: Mutex::default(),
            followed: followed.into(),
            gauges: Mutex::default(),
            noticed: Mutex::default(),
            state,
        }))
    }

    /// The newest instruction, as JSON. It may be megabytes, so it is read only when asked for.
    pub async fn latest(self: &Arc<Self>) -> Option<String> {
        let unwritten = lock(&self.unwritten).clone();
        self.blocking(|station| unwritten.or_else(|| outputs::read(&station.outputs)))
            .await
    }

    /// `running.csv`, if there is one.
    pub async fn running(self: &Arc<Self>) -> Option<String> {
        self.blocking(|station| outputs::read_running(&station.outputs))
            .await
    }

    fn now(&self) -> Timestamp {
        self.clock.now()
    }

    /// Keeps heavy work off the thread that talks to the registry.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let station = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&station)).await;
        done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// A trial that is dated today looks live to the agent.
    fn own(&self, setting: &Setting) -> Setting {
        Setting {
            is_live: setting.is_live && !self.config.trial,
            ..setting.clone()
        }
    }

    /// Whether the registry knows of anything that the state lacks.
    fn is_rolled_back(&self, setting: &Setting) -> bool {
        let lacks_proof = setting.saved.is_some_and(|(cycle, summary)| {
            let path = self.config.state.join(proof_path(cycle, summary));
            path.try_exists().is_ok_and(|it| !it)
        });
        lacks_proof || lock(&self.followed).is_belied_by(setting)
    }

    fn note_ties(&self, setting: &Setting) {
        let mut ties = lock(&self.ties);
        let before = ties.replace(setting.clone());
        if before.is_none() {
            let is_rolled_back = self.is_rolled_back(setting);
            let mut followed = lock(&self.followed);
            followed.settle(setting, is_rolled_back, &self.clock);
            // A row that the forecast has since dropped may have changed first.
            if setting.is_live && (is_rolled_back || followed.is_copy) {
                lock(&self.inbox.reader().recalled).forget(&self.inbox.snapshot());
            }
        }
        if lock(&self.followed).take_incarnation(setting.incarnation) && setting.is_live {
            self.ask(guard::Job::Book);
        }
        let mut noticed = lock(&self.noticed);
        for (id, tie) in &setting.ties {
            if noticed.get(id).is_none_or(|it| it.0 != tie.revision) {
                noticed.insert(id.clone(), (tie.revision, self.now()));
            }
        }
        if before.is_none_or(|before| before.ties_revision != setting.ties_revision) {
            self.stir.notify_one();
        }
    }

    /// It blocks. The turn lasts until the claim is dropped, or lapses.
    fn await_turn(&self, urgency: Urgency) -> Claim {
        self.await_turn_at(|| urgency)
    }

    /// The same, for work whose urgency may change while it waits.
    fn await_turn_at(&self, urgency: impl Fn() -> Urgency) -> Claim {
        let effort = lock(&self.last_case)
            .as_ref()
            .map(|it| self.solver.effort(it));
        let takes = effort.map(|it| it.time_left()).unwrap_or_default();
        let mut claim = self.solver.board.claim(takes);
        claim.await_turn(urgency);
        claim
    }
}

impl Site for Arc<Station> {
    type Day = Case;
    type Checked = Passed;

    fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    fn unanswered_start(&self, setting: &Setting) -> Option<u64> {
        let followed = lock(&self.followed);
        (followed.start_token).filter(|_| followed.incarnation + 1 == setting.incarnation)
    }

    async fn note_start(&self, setting: &Setting, was_own: bool, token: u64) {
        if was_own {
            lock(&self.followed).take_incarnation(setting.incarnation);
        }
        // A process that finds a rollback may remove the other signs of it before that is saved.
        let is_sound = self.own(setting).is_live && !self.is_rolled_back(setting);
        if lock(&self.followed).note_start(setting, is_sound.then_some(token)) {
            let saved = self.blocking(|station| station.attempt(guard::Job::Book));
            if tokio::time::timeout(NOTING, saved).await != Ok(true) {
                self.ask(guard::Job::Book);
            }
        }
    }

    async fn input(&self, setting: &Setting) -> Input<Case> {
        let setting = self.own(setting);
        self.note_ties(&setting);
        self.blocking(move |station| station.study(&setting)).await
    }

    async fn summarise(
        &self,
        case: &Case,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> Result<Proof, String> {
        let gate = lock(&self.ties).as_ref().and_then(|it| it.gate);
        let gate = gate.map(|it| it - self.clock.correction());
        let proof = self.solver.summarise(case.clone(), gate, coarse).await;
        self.ask(guard::Job::Quota);
        // Which readings are covered has changed with it.
        self.changes.send_replace(());
        proof
    }

    fn progress(&self, files: Files, progress: Progress) {
        let (saved, uncertified) = match progress {
            Progress::Working => (None, None),
            Progress::Saved(saved) => (Some(saved), None),
            Progress::Uncertified(cause) => (None, Some(cause)),
        };
        self.status.send_modify(|status| {
            (status.files, status.saved, status.uncertified) =
                (Some(files.model), saved, uncertified);
            status.readings = files.readings;
        });
    }

    async fn verify(
        &self,
        setting: &Setting,
        delivery: &Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<Passed, Rejection> {
        let (setting, delivery) = (self.own(setting), delivery.clone());
        self.note_ties(&setting);
        self.blocking(move |station| {
            station.catch_up(&setting);
            let _turn = station.await_turn(Urgency::Verification);
            station.check(&setting, delivery, private)
        })
        .await
    }

    async fn follow(&self, cycle: u64, setting: &Setting, pass: Option<Pass<Passed>>) {
        let setting = &self.own(setting);
        let unheld = lock(&self.unheld).take().filter(|it| it.0.cycle == cycle);
        let (orders, aim) = match (pass, unheld) {
            (Some(Pass::Checked((orders, aim))), _) | (None, Some((orders, aim))) => {
                (orders, Some(aim))
            }
            (Some(Pass::Earlier(delivery)), _) => (
                Orders::of(*delivery, None, Duty::Follow, setting.is_live),
                None,
            ),
            (None, None) => (Orders::hold(cycle, setting.start, setting.is_live), None),
        };
        self.note_ties(setting);
        let next = Setting {
            start: setting.start + grid::PERIOD,
            ..setting.clone()
        };
        self.blocking(move |station| {
            station.note_cycle(&next);
            station.take_orders(orders, aim);
            // The next cycle's work starts from here, and must not slow the others' verification.
            station.await_turn(Urgency::Errand);
        })
        .await;
        self.stir.notify_one();
    }

    fn has_archive(&self) -> bool {
        self.config.archive.is_some()
    }

    async fn archive(&self, cycle: u64, private: Vec<u8>) -> std::io::Result<()> {
        self.blocking(move |station| {
            let (area, pages) = (&station.area, &station.solver.pages);
            (station.config.archive.iter())
                .try_for_each(|folder| crate::archive::keep(folder, area, cycle, &private, pages))
        })
        .await
    }

    fn proofs_removed(&self) {
        let solver = self.solver.clone();
        tokio::task::spawn_blocking(move || solver.packs.remove_unused());
    }

    fn fault(&self, what: &'static str, cause: Option<String>) {
        self.status
            .send_if_modified(|status| status.set_unsaved(what, cause));
    }

    fn has_followed(&self, start: Timestamp) -> bool {
        lock(&self.orders)
            .last()
            .is_some_and(|it| it.start == start)
    }

    fn lacks_orders(&self, start: Timestamp) -> bool {
        let is_due = !self.config.trial && self.now() < start + grid::PERIOD;
        is_due && lock(&self.orders).iter().all(|it| it.start != start)
    }

    async fn next_alarms(&self, saved: &BTreeMap<String, String>) -> BTreeMap<String, String> {
        let mut status = self.status.subscribe();
        loop {
            let alarms = status.borrow_and_update().alarms();
            let has_alarm = |it: &BTreeMap<_, _>| it.contains_key(crate::status::OUTPUTS);
            self.record_alarm(has_alarm(&alarms) || has_alarm(saved));
            if alarms != *saved {
                return alarms;
            }
            let changed = status.changed().await;
            changed.expect("the station holds the sender");
        }
    }

    fn awaits_switch(&self, setting: &Setting) -> bool {
        let inputs = self.inbox.snapshot().value.clone();
        inputs.is_ok_and(|inputs| lock(&self.switches).are_ahead(&inputs, setting))
    }

    async fn fallback(&self, setting: &Setting) -> Option<Fallback> {
        let setting = setting.clone();
        self.blocking(move |station| {
            station.note_first_cycle(&setting);
            station.metered(&setting)
        })
        .await
    }

    fn fallback_refused(&self, cause: Option<String>) {
        self.refuse(crate::status::FALLBACK, cause);
    }
}
