//! Two schedulers' deliveries on real folders, and what can be done to them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use disk::RealDisk;
use documents::{Document, Kept, MARKER};
use jiff::{SignedDuration, Timestamp};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::registry::Registry;
use crate::alarms::Alarms;
use crate::deliveries::{Deliveries, RULES};
use crate::inputs::CASE;
use crate::inputs::tests::GRID;
use crate::time::Time;

pub const START: Timestamp = Timestamp::constant(1_811_872_800, 0);

struct Running {
    deliveries: Arc<Deliveries>,
    tasks: JoinSet<()>,
}

pub struct World {
    pub registry: Registry,
    root: TempDir,
    running: [Option<Running>; 2],
    began: Instant,
    seed: u64,
}

impl World {
    /// Both have had their first start, the second on an empty folder.
    pub async fn new(seed: u64) -> Self {
        // Syncs would take most of the time, and no power is cut here.
        let root = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new());
        let mut world = Self {
            registry: Registry::default(),
            root: root.unwrap(),
            running: [None, None],
            began: Instant::now(),
            seed,
        };
        fs::create_dir_all(world.folder(0)).unwrap();
        for (file, text) in [(CASE, GRID), ("interfaces.csv", "area,bus\na,2")] {
            fs::write(world.folder(0).join(file), text).unwrap();
        }
        for scheduler in 0..2 {
            world.start(scheduler, SignedDuration::ZERO).await;
            sleep(Duration::from_secs(1)).await;
        }
        world
    }

    fn home(&self, scheduler: usize) -> PathBuf {
        self.root.path().join(scheduler.to_string())
    }

    fn folder(&self, scheduler: usize) -> PathBuf {
        self.home(scheduler).join("input")
    }

    pub fn deliveries(&self, scheduler: usize) -> Option<Arc<Deliveries>> {
        Some(self.running[scheduler].as_ref()?.deliveries.clone())
    }

    /// Its idea of the time is `ahead` by so much. It does nothing to one that runs.
    pub async fn start(&mut self, scheduler: usize, ahead: SignedDuration) {
        if self.running[scheduler].is_some() {
            return;
        }
        let (time, now) = (Time::default(), START + self.began.elapsed() + ahead);
        time.read_alone(now, now);
        self.seed = self.seed.wrapping_mul(31).wrapping_add(1);
        let client = self.registry.client(scheduler, self.seed);
        let (folder, state) = (self.folder(scheduler), self.home(scheduler).join("state"));
        let deliveries = Deliveries::open(&folder, &state, client, time).await;
        let (deliveries, mut tasks) = (Arc::new(deliveries.unwrap()), JoinSet::new());
        deliveries.hear_cluster("live");
        let own = deliveries.clone();
        tasks.spawn(async move { match own.run(&Alarms::default()).await {} });
        self.running[scheduler] = Some(Running { deliveries, tasks });
    }

    pub async fn stop(&mut self, scheduler: usize) {
        if let Some(Running { mut tasks, .. }) = self.running[scheduler].take() {
            tasks.abort_all();
            while let Some(ended) = tasks.join_next().await {
                assert!(!ended.is_err_and(|it| it.is_panic()));
            }
            // The paused clock moves on only once its last writes have ended.
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// The answer's code is `heard` unless the scheduler is down, or stops first.
    pub fn put(
        &mut self,
        scheduler: usize,
        (name, text): (&str, &str),
        heard: impl FnOnce(u16) + Send + 'static,
    ) {
        if let Some(Running { deliveries, tasks }) = &mut self.running[scheduler] {
            let inlet = deliveries.inlet.clone();
            let files = vec![(name.into(), text.as_bytes().into())];
            tasks.spawn(async move { heard(inlet.send(files).await[0].code()) });
        }
    }

    pub async fn answer(&mut self, scheduler: usize, document: (&str, &str)) -> u16 {
        let (sender, code) = tokio::sync::oneshot::channel();
        self.put(scheduler, document, |it| sender.send(it).unwrap());
        code.await.unwrap()
    }

    /// Writes it in the folder, unless it still waits there.
    pub fn drop_in(&self, scheduler: usize, (name, text): (&str, &str)) {
        let marker = self.folder(scheduler).join(format!("{name}{MARKER}"));
        if !marker.exists() {
            fs::write(self.folder(scheduler).join(name), text).unwrap();
            fs::write(marker, "").unwrap();
        }
    }

    pub fn now(&self) -> SystemTime {
        crate::deliveries::desk::system_time(START + self.began.elapsed())
    }

    /// Keeps them as one look at a stopped scheduler's folder does.
    pub async fn find(&self, scheduler: usize, documents: Vec<Document>) {
        let disk = Arc::new(RealDisk::open(self.folder(scheduler)).unwrap());
        let kept = Kept::open(disk, RULES).await.unwrap();
        kept.keep(documents).await.unwrap();
    }

    /// Stops it, and copies its folder and its state.
    pub async fn back_up(&mut self, scheduler: usize) {
        self.stop(scheduler).await;
        let home = self.home(scheduler);
        replace_folder(&home.with_extension("backup"), &home);
    }

    pub async fn restore(&mut self, scheduler: usize) {
        self.stop(scheduler).await;
        let home = self.home(scheduler);
        replace_folder(&home, &home.with_extension("backup"));
    }

    /// Ends every fault, and leaves both time to pass on what they have.
    pub async fn heal(&mut self) {
        self.registry.state().is_cut = [false; 2];
        self.registry.state().is_rough = false;
        for scheduler in 0..2 {
            self.start(scheduler, SignedDuration::ZERO).await;
        }
        sleep(Duration::from_secs(15)).await;
    }
}

fn replace_folder(target: &Path, source: &Path) {
    _ = fs::remove_dir_all(target);
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), target.join(entry.file_name()));
        match from.is_dir() {
            true => replace_folder(&to, &from),
            false => drop(fs::copy(from, to).unwrap()),
        }
    }
}
