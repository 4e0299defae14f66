//! Runs the summariser on a thread that can be abandoned, and that yields to more urgent work.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use certificate::{Certified, Evidence, Spool};
use summariser::{Error, Run, Settings, WarmStart};
use tokio::sync::oneshot;

use super::pace::Pace;
use super::study::Case;
use super::{inputs, lock};
use crate::Config;
use crate::agent::Proof;
use crate::archive::{Origin, PAGES, Private};
use crate::turns::Board;

/// Input is restless if it has come this soon after the last, twice running. It has settled once
/// it has stood this long.
const SETTLING: Duration = Duration::from_secs(1);

/// A full summary with no more periods than this left to prove is too quick to need a coarse one.
const SHORT_RUN: usize = 16;

pub struct Solver {
    /// The folder that evidence is spooled to.
    pub pages: PathBuf,
    pub board: Board,
    /// The files that the last full summary needs, until the others have been removed.
    needed: Mutex<Option<BTreeSet<PathBuf>>>,
    settings: Settings,
    archives: bool,
    /// Its lock also makes a new run wait until an abandoned one has let go of its memory.
    warm: Mutex<WarmStart>,
    /// When the last two runs began.
    began: Mutex<[Option<Instant>; 2]>,
    slow_file: Option<PathBuf>,
}

/// The names of the files that hold its pages.
pub fn page_files(evidence: &Evidence) -> BTreeSet<PathBuf> {
    let names = evidence.files().filter_map(Path::file_name);
    names.map(PathBuf::from).collect()
}

impl Solver {
    pub fn new(config: &Config) -> Self {
        let mut settings = Settings::default();
        settings.threads = config.threads();
        settings.tolerance = config.tolerance.unwrap_or(settings.tolerance);
        Self {
            pages: config.state.join(PAGES),
            board: Board::of_this_machine(),
            needed: Mutex::default(),
            settings,
            archives: config.archive.is_some(),
            warm: Mutex::default(),
            began: Mutex::default(),
            slow_file: config.simulation.as_ref().map(|it| it.slow_file.clone()),
        }
    }

    /// Call once the last full summary is saved, when no schedule can name an earlier one. The
    /// pages of the schedule being `followed` stay too.
    pub fn remove_other_pages(&self, followed: Option<&Evidence>) {
        let Some(mut needed) = lock(&self.needed).take() else {
            return;
        };
        needed.extend(followed.into_iter().flat_map(page_files));
        let files = self.pages.read_dir().into_iter().flatten().flatten();
        let others = files.filter(|file| !needed.contains(Path::new(&file.file_name())));
        // Listed now, since the next run may begin before they are gone.
        let others: Vec<_> = others.map(|file| file.path()).collect();
        tokio::task::spawn_blocking(|| others.into_iter().try_for_each(std::fs::remove_file));
    }

    /// As [`crate::agent::Site::summarise`].
    pub async fn summarise(
        self: &Arc<Self>,
        case: Case,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> Result<Proof, String> {
        let (solver, restless_until) = (self.clone(), self.note_new_run());
        let (sender, receiver) = oneshot::channel();
        std::thread::spawn(move || {
            crate::os::work_in_background();
            let claim = solver.board.claim(case.day.network.buses.len());
            let is_abandoned = || sender.is_closed();
            let slow_file = solver.slow_file.clone();
            let pace = Pace::new(claim, restless_until, slow_file, &is_abandoned);
            let outcome = solver
                .solve(&case, &pace, coarse)
                .and_then(|full| Ok((page_files(full.evidence()), solver.pack(&full, &case)?)));
            drop(pace);
            sender.send(outcome).ok();
        });
        let crashed = |_| Err(anyhow::anyhow!("the summariser stopped unexpectedly"));
        let outcome = receiver.await.unwrap_or_else(crashed);
        let (files, proof) = outcome.map_err(|error| format!("{error:#}"))?;
        *lock(&self.needed) = Some(files);
        Ok(proof)
    }

    /// Returns the instant from which its input counts as settled.
    fn note_new_run(&self) -> Instant {
        let (mut began, now) = (lock(&self.began), Instant::now());
        let runs = [began[0], began[1], Some(now)];
        *began = [runs[1], runs[2]];
        match runs {
            [Some(first), Some(second), _] if (second - first).max(now - second) < SETTLING => {
                now + SETTLING
            }
            _ => now,
        }
    }

    fn solve(
        &self,
        case: &Case,
        pace: &Pace,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> anyhow::Result<Certified> {
        let mut warm = lock(&self.warm);
        pace.await_turn()?;
        let spool = Spool::in_folder(&self.pages).unwrap_or_default();
        let run = Run::new(&case.day, spool, pace)?;
        let full = run.begin_full(&self.settings, &mut warm);
        if let Some(sender) = coarse.filter(|_| full.open_periods() > SHORT_RUN) {
            match run.coarse() {
                Ok(coarse) => {
                    let proof = self.pack(&coarse, case)?;
                    pace.await_turn()?;
                    sender.send(proof).ok();
                    pace.refine()?;
                }
                Err(Error::Cancelled) => return Err(Error::Cancelled.into()),
                Err(error) => tracing::warn!(%error, "there is no coarse summary"),
            }
        }
        let full = full.finish()?;
        pace.await_turn()?;
        Ok(full)
    }

    fn pack(&self, certified: &Certified, case: &Case) -> anyhow::Result<Proof> {
        let summary = certified.summary().encode();
        let origin = self.archives.then(|| {
            anyhow::Ok(Origin {
                files: inputs::area_files(&case.snapshot.files)?,
                conditions: (*case.conditions).clone(),
                summary: summary.clone().into(),
            })
        });
        let private = Private {
            evidence: certified.evidence().to_index()?.into(),
            origin: origin.transpose()?,
        };
        let private = private.encode()?;
        Ok(Proof { summary, private })
    }
}
