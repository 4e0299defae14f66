//! Runs the summariser on a thread that can be abandoned, and that yields to more urgent work.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use certificate::{Certified, Spool};
use grid::Day;
use summariser::{Run, Settings, WarmStart};
use summary::Quality;
use tokio::sync::oneshot;

use crate::Config;

pub struct Solver {
    /// The folder that evidence is spooled to.
    pub pages: PathBuf,
    /// The files in it that the last full summary needs.
    needed: Mutex<BTreeSet<PathBuf>>,
    settings: Settings,
    /// Its lock also makes a new full run wait until an abandoned one has let go of its memory.
    warm: Arc<Mutex<WarmStart>>,
    nearly_done: Arc<AtomicBool>,
    slow_file: Option<PathBuf>,
}

impl Solver {
    pub fn new(config: &Config) -> Self {
        let mut settings = Settings::default();
        settings.threads = config.threads();
        settings.tolerance = config.tolerance.unwrap_or(settings.tolerance);
        Self {
            pages: config.state.join("pages"),
            needed: Mutex::default(),
            settings,
            warm: Arc::default(),
            nearly_done: Arc::default(),
            slow_file: config.simulation.as_ref().map(|it| it.slow_file.clone()),
        }
    }

    pub fn nearly_done(&self) -> bool {
        self.nearly_done.load(Relaxed)
    }

    /// Call once the last full summary is saved, when no schedule can name an earlier one.
    pub fn remove_other_pages(&self) {
        let needed = super::lock(&self.needed);
        let files = self.pages.read_dir().into_iter().flatten().flatten();
        let others = files.filter(|file| !needed.contains(Path::new(&file.file_name())));
        // Listed now, since the next run may begin before they are gone.
        let others: Vec<_> = others.map(|file| file.path()).collect();
        tokio::task::spawn_blocking(|| others.into_iter().try_for_each(std::fs::remove_file));
    }

    /// `finish` runs on the same thread, since encoding a proof takes a while.
    pub async fn summarise<T: Send + 'static>(
        &self,
        day: Arc<Day>,
        quality: Quality,
        finish: impl FnOnce(Certified) -> Result<T, String> + Send + 'static,
    ) -> Result<T, String> {
        let settings = Settings {
            quality,
            ..self.settings
        };
        let (warm, nearly_done) = match quality {
            Quality::Full => (self.warm.clone(), self.nearly_done.clone()),
            Quality::Coarse => Default::default(),
        };
        nearly_done.store(false, Relaxed);
        let (slow_file, pages) = (self.slow_file.clone(), self.pages.clone());
        let (sender, receiver) = oneshot::channel();
        std::thread::spawn(move || {
            lower_priority(quality);
            let mut warm = warm.lock().unwrap_or_else(PoisonError::into_inner);
            let spool = Spool::in_folder(&pages).unwrap_or_default();
            let pace = Pace::new(slow_file);
            let progress = |done: usize, periods: usize| {
                pace.sleep();
                if sender.is_closed() {
                    return ControlFlow::Break(());
                }
                nearly_done.store(2 * done > periods, Relaxed);
                ControlFlow::Continue(())
            };
            let certified = Run::new(&day, spool, &progress).and_then(|run| match quality {
                Quality::Coarse => run.coarse(),
                Quality::Full => run.full(&settings, &mut warm),
            });
            drop(warm);
            let outcome = certified
                .map_err(|error| error.to_string())
                .and_then(|certified| {
                    let files = certified.evidence().files().filter_map(Path::file_name);
                    Ok((files.map(PathBuf::from).collect(), finish(certified)?))
                });
            sender.send(outcome).ok();
            crate::os::release();
        });
        let crashed = |_| Err("the summariser stopped unexpectedly".to_owned());
        let (files, finished) = receiver.await.unwrap_or_else(crashed)?;
        if quality == Quality::Full {
            *super::lock(&self.needed) = files;
        }
        Ok(finished)
    }
}

/// Where areas share a machine, verification and the registry come first, then every area's coarse
/// summary, then the full ones.
fn lower_priority(quality: Quality) {
    let niceness = match quality {
        Quality::Coarse => 3,
        Quality::Full => 10,
    };
    crate::os::work_in_background(niceness);
}

/// Plays a drill's `slow` event, by sleeping in proportion to the time spent working.
struct Pace {
    file: Option<PathBuf>,
    started: Instant,
}

impl Pace {
    fn new(file: Option<PathBuf>) -> Self {
        let started = Instant::now();
        Self { file, started }
    }

    fn sleep(&self) {
        thread_local!(static WOKE: Cell<Option<Instant>> = const { Cell::new(None) });
        let Some(file) = &self.file else { return };
        let text = std::fs::read_to_string(file).unwrap_or_default();
        if let Some(factor) = text
            .trim()
            .parse()
            .ok()
            .filter(|x: &f64| (1.0..1e6).contains(x))
        {
            let worked = WOKE.get().max(Some(self.started)).map(|at| at.elapsed());
            std::thread::sleep(worked.unwrap_or_default().mul_f64(factor - 1.0));
        }
        WOKE.set(Some(Instant::now()));
    }
}
