//! A machine on which nothing happens unless a test makes it: no time passes, and no job is done.

use std::sync::LazyLock;

use jiff::SignedDuration;
use tokio::runtime::Runtime;

use super::*;

pub struct Machine {
    /// The true time, and how far the machine's clock is ahead of that.
    pub time: Arc<Mutex<(Timestamp, SignedDuration)>>,
    /// How much of that its boot clock has missed.
    pub paused: Arc<Mutex<Duration>>,
    /// How far the clock that stamps files is ahead of the real one.
    pub stamps_ahead: Arc<Mutex<SignedDuration>>,
    /// Whether that clock stands with the others, so that a slow disk makes no document look old.
    pub are_stamps_still: bool,
    pub other: Option<Remote>,
    pub boots: u32,
    /// Where its areas take turns, if not with every other test's.
    pub board: Option<crate::turns::Board>,
    /// From then on its other clocks run too, as the one that stamps files always does.
    pub runs_since: Option<SystemTime>,
}

pub struct Process {
    pub station: Arc<StationRunner>,
    jobs: Mutex<Jobs>,
    /// While searches are held up, those that have been ordered.
    held_up: Mutex<Option<Vec<Job>>>,
}

/// Waits for work that needs a runtime, whether or not the test has one.
pub fn finish<T: Send>(work: impl Future<Output = T> + Send) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    let done = std::thread::scope(|scope| scope.spawn(|| RUNTIME.block_on(work)).join());
    done.unwrap()
}

/// Looks at the folder, judges what is kept, and saves the verdicts.
pub fn take_in(station: &Arc<StationRunner>) {
    finish(async {
        // However slow the disk is, no test has to wait for a second look.
        station.inlet().look().await;
        station.take_in().await;
        // A test may have broken the disk.
        station.save_verdicts().await.ok();
    });
    station.step(|_| ());
}

impl Machine {
    pub fn start(&self, config: &Config) -> Process {
        let (time, paused) = (self.time.clone(), self.paused.clone());
        let (runs_since, stamps_ahead) = (self.runs_since, self.stamps_ahead.clone());
        let are_stamps_still = self.are_stamps_still;
        let clocks = move || {
            let (time, error) = *lock(&time);
            let (files, ahead) = (SystemTime::now(), *lock(&stamps_ahead));
            let run = runs_since.and_then(|it| files.duration_since(it).ok());
            let time = time + run.unwrap_or_default();
            let still = SystemTime::UNIX_EPOCH + time.as_duration().unsigned_abs();
            let files = if are_stamps_still { still } else { files };
            Now {
                steady: time.as_duration().unsigned_abs() - *lock(&paused),
                wall: time + error,
                files: files + ahead.max(SignedDuration::ZERO).unsigned_abs()
                    - ahead.min(SignedDuration::ZERO).unsigned_abs(),
            }
        };
        let around = Surroundings {
            clocks: Arc::new(clocks),
            other: self.other.clone(),
            boot: self.boots.to_string(),
            // It keeps nothing unless a test makes that folder.
            memory: Some(config.state.join("memory")),
            ..Surroundings::real(config).unwrap()
        };
        let folder = Arc::new(RealDisk::open(&config.folder).unwrap());
        let kept = finish(Kept::open(folder, station::inputs::RULES)).unwrap();
        let mut solver = Solver::new(config, true);
        solver.board = self.board.unwrap_or(solver.board);
        let (station, jobs) = StationRunner::with_solver("a", config, around, kept, solver);
        take_in(&station);
        Process {
            station,
            jobs: jobs.into(),
            held_up: Mutex::default(),
        }
    }
}

impl std::ops::Deref for Rig {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Rig {
    /// The replicas tell the true time.
    pub fn compare_clocks(&self) {
        let (asked, error) = (self.station.now(), lock(&self.machine.time).1);
        let time = asked.wall - error;
        self.station.post.send(Event::Time(clock::Answers {
            times: vec![time],
            replicas: 1,
            ..clock::Answers::of_nobody(asked)
        }));
        self.station.step(|_| ());
    }

    /// A process that reaches the registry has been told the time.
    pub fn reach(&self) {
        if !self.station.horizon.borrow().clock.is_set() {
            self.compare_clocks();
        }
    }

    pub fn study(&self, setting: &Setting) -> Input<Case> {
        self.reach();
        self.station.hear(setting);
        self.station.study(setting)
    }

    /// Steps once, and does the jobs so far. Returns how many of them changed outputs, if there were any.
    pub fn work(&self) -> Option<usize> {
        self.station.step(|_| ());
        let mut changes = None;
        while let Ok(job) = lock(&self.jobs).0.try_recv() {
            let is_change = matches!(&job, Job::Write(it) if it.changes.contains(&true));
            *changes.get_or_insert(0) += usize::from(is_change);
            match (job, &mut *lock(&self.held_up)) {
                (Job::AskTime | Job::Switch(_), _) => {}
                (job @ Job::Search(..), Some(held_up)) => held_up.push(job),
                (job, _) => self.station.work(job),
            }
        }
        changes
    }

    /// Works until nothing is left to do.
    pub fn guard(&self) -> Option<Alarm> {
        let mut changes = 0;
        for (round, more) in std::iter::from_fn(|| self.work()).enumerate() {
            changes += more;
            assert!(
                changes < 10 && round < 200,
                "it keeps working with no new input"
            );
        }
        self.status().alarm
    }

    /// Works until a call of the agent's has returned.
    pub async fn drive<T>(&self, call: impl Future<Output = T>) -> T {
        self.reach();
        let mut call = std::pin::pin!(call);
        loop {
            match tokio::time::timeout(Duration::from_millis(1), &mut call).await {
                Ok(done) => return done,
                Err(_) => drop(self.guard()),
            }
        }
    }

    /// With no plant to run meanwhile.
    pub fn wait(&self, time: Duration) -> Option<Alarm> {
        self.guard();
        lock(&self.machine.time).0 += time;
        self.guard()
    }

    pub fn hold_up_searches(&self) {
        *lock(&self.held_up) = Some(Vec::new());
    }

    /// Later ones are done as usual.
    pub fn held_up_searches(&self) -> Vec<Job> {
        lock(&self.held_up).take().unwrap()
    }

    pub fn finish(&self, jobs: impl IntoIterator<Item = Job>) -> Option<Alarm> {
        jobs.into_iter().for_each(|job| self.station.work(job));
        self.guard()
    }
}
