//! A real area: its input folder, its solver and its outputs.

mod followed;
mod freshness;
mod inputs;
mod meter;
mod outputs;
mod pace;
mod plant;
mod recheck;
mod solver;
mod study;
#[cfg(test)]
mod tests;
mod upkeep;
mod verify;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use disk::RealDisk;
use inbox::Inbox;
use jiff::Timestamp;
use ledger::Fallback;
use summary::{Delivery, Quality};
use tokio::sync::{oneshot, watch};

use crate::agent::{Files, Input, Progress, Proof, Rejection, Setting, Site};
use crate::turns::{Claim, Urgency};
use crate::{Alarm, Config, Status};
use followed::Followed;
use plant::Plant;
pub use plant::with_sections;
use recheck::Following;
use solver::Solver;
use study::Case;
use verify::Passed;

pub struct Station {
    pub inbox: Arc<Inbox<inputs::Reader>>,
    pub status: watch::Sender<Status>,
    /// Changes when the outputs have been replaced.
    pub instructed: watch::Sender<()>,
    area: String,
    config: Config,
    state: RealDisk,
    outputs: Option<std::path::PathBuf>,
    plant: Option<(Plant, Arc<Inbox<Plant>>)>,
    solver: Arc<Solver>,
    changes: watch::Sender<()>,
    /// The setting that the agent last asked about.
    setting: watch::Sender<Option<Setting>>,
    last_case: Mutex<Option<Case>>,
    followed: Mutex<Followed>,
    following: Mutex<Option<Arc<Following>>>,
    /// The [`grid::Day::digest`] that the schedule being followed was last verified again for.
    rechecked: Mutex<Option<[u8; 32]>>,
}

/// Every value behind these locks is replaced whole, so a panic can't leave one half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Station {
    pub fn open(area: &str, config: &Config) -> anyhow::Result<Arc<Self>> {
        let (area, ties) = (area.to_owned(), config.ties.clone());
        let plant = config.simulation.as_ref().map(|simulation| Plant {
            folder: simulation.plant.clone(),
            area: area.clone(),
            ties: ties.clone(),
        });
        // A drill has no control systems to read outputs, unless it names a folder for them.
        let default = plant.is_none().then(|| config.state.join("outputs"));
        let outputs = config.outputs.clone().or(default);
        let state = RealDisk::open(&config.state)?;
        let status = Status {
            format: 1,
            pid: std::process::id(),
            ..Status::default()
        };
        outputs.as_ref().map(RealDisk::open).transpose()?;
        let solver = Solver::new(config);
        Ok(Arc::new(Self {
            area: area.clone(),
            inbox: Inbox::open(config.folder.clone(), inputs::Reader { area, ties }),
            status: watch::Sender::new(status),
            instructed: watch::Sender::new(()),
            config: config.clone(),
            outputs,
            plant: plant.map(|plant| (plant.clone(), Inbox::open(plant.folder.clone(), plant))),
            following: Mutex::new(Following::load(&state, &solver.pages).map(Arc::new)),
            solver: solver.into(),
            changes: watch::Sender::new(()),
            setting: watch::Sender::new(None),
            last_case: Mutex::default(),
            followed: Mutex::new(Followed::load(&state)),
            rechecked: Mutex::default(),
            state,
        }))
    }

    /// The newest instruction, as JSON. It may be megabytes, so it is read only when asked for.
    pub async fn latest(self: &Arc<Self>) -> Option<String> {
        self.blocking(|station| outputs::read(station.outputs.as_ref()?))
            .await
    }

    /// Keeps heavy work off the thread that talks to the registry.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let station = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&station)).await;
        done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }

    /// It blocks. The turn lasts until the claim is dropped, or lapses.
    fn await_turn(&self, urgency: Urgency) -> Claim {
        let last = lock(&self.last_case).as_ref().map(|case| case.day.clone());
        let buses = last.map_or(0, |day| day.network.buses.len());
        let mut claim = self.solver.board.claim(buses);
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

    async fn input(&self, setting: &Setting) -> Input<Case> {
        let setting = setting.clone();
        let asked = Some(setting.clone());
        self.setting
            .send_if_modified(|last| std::mem::replace(last, asked) != *last);
        self.blocking(move |station| station.study(&setting)).await
    }

    async fn summarise(
        &self,
        case: &Case,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> Result<Proof, String> {
        self.solver.summarise(case.clone(), coarse).await
    }

    fn progress(&self, files: Files, progress: Progress) {
        if matches!(&progress, Progress::Saved(saved) if saved.quality == Quality::Full) {
            let following = lock(&self.following).clone();
            self.solver
                .remove_other_pages(following.as_ref().map(|it| &it.evidence));
        }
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
        let (setting, delivery) = (setting.clone(), delivery.clone());
        self.blocking(move |station| {
            let _turn = station.await_turn(Urgency::Verification);
            station.check(&setting, delivery, private)
        })
        .await
    }

    async fn follow(
        &self,
        cycle: u64,
        setting: &Setting,
        passed: Option<Passed>,
    ) -> Result<(), String> {
        let setting = setting.clone();
        let acted = self.blocking(move |station| {
            // The next cycle's work starts from here, and must not slow the others' verification.
            drop(station.await_turn(Urgency::FirstSummary));
            station.act(cycle, &setting, passed)
        });
        acted.await.map_err(|error| format!("{error:#}"))
    }

    fn raise(&self, alarm: Alarm) {
        self.status.send_modify(|status| status.alarm = Some(alarm));
    }

    fn has_followed(&self, start: Timestamp) -> bool {
        match &self.plant {
            Some((_, readings)) => {
                let readings = readings.snapshot();
                readings.value.as_deref().ok().and_then(Plant::time) > Some(start)
            }
            None => lock(&self.followed).has(start),
        }
    }

    async fn fallback(&self, setting: &Setting, since: Timestamp) -> Option<Fallback> {
        let setting = setting.clone();
        let metered = self.blocking(move |station| station.metered(&setting, since));
        metered.await.unwrap_or_else(|cause| {
            tracing::warn!(cause, "the fallback could not be declared");
            None
        })
    }
}
