//! Runs the summariser on a thread that can be abandoned, and that yields to more urgent work.

mod allowance;
mod cover;
mod effort;
mod leisure;
mod notebook;
mod pace;
mod pages;
mod quota_budget;

use std::cell::Cell;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use agent::Proof;
use anyhow::ensure;
use certificate::{Certified, Evidence, Spool};
use disk::Lanes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use proofs::archive::{self, Origin, PAGES, PrivateProof};
use station::search::Case;
use station::{Config, inputs};
use summariser::{Error, Progress, Run, Settings, WarmStart};
use tokio::sync::oneshot;

pub use allowance::Allowance;
use cover::Cover;
use effort::Effort;
pub use leisure::Patience;
use notebook::Notebook;
use pace::{Outlook, Pace, SHORT_RUN};
use pages::{Damaged, Pages};
use quota_budget::QuotaBudget;

use super::lock;
use crate::turns::Board;

/// Input is restless if it has come this soon after the last, twice running. It has settled once
/// it has stood this long.
const SETTLING: Duration = Duration::from_secs(1);

/// A coarse summary is made if the full one looks like taking longer than this, since an administrator may
/// close the gate at any time. The second is for gates that wait.
const ALLOWED: [Duration; 2] = [Duration::from_secs(1), Duration::from_mins(1)];
/// How often that is judged again while it runs.
const LOOK: Duration = Duration::from_millis(200);
/// What a coarse summary took is believed for this long. An area that makes none for that reason then measures it again.
const COARSE_COST_LASTS: Duration = Duration::from_hours(1);
/// How often a summary is made again, for a reading that came meanwhile and is outside it.
const MOST_AGAIN: usize = 3;

/// After a long summary, an area with more free heap than this gives it back, for the others that are making
/// theirs. To take it again costs the next summary about a millisecond for each megabyte.
const SPARE_IN_A_RUSH: usize = 32 << 20;

pub struct Solver {
    /// How many proofs' pages are being synced.
    pub securing: tokio::sync::watch::Sender<usize>,
    /// That of the last run to begin.
    pub plan: tokio::sync::watch::Sender<agent::Plan>,
    /// The folder that evidence is spooled to.
    pub pages: PathBuf,
    pub board: Board,
    /// Whether a new schedule is on its way.
    pub is_gate_closed: AtomicBool,
    pub owed: Mutex<leisure::Owed>,
    pub packs: Pages,
    /// A small area's, for a verification.
    pub allowance: Mutex<Allowance>,
    /// The periods that its full summaries have set out to prove, by cause.
    pub proved: Family<[(&'static str, &'static str); 1], Counter>,
    /// The last coarse summary's, which keeps its pages while its proof is on the way to the disk.
    coarse: Mutex<Option<Evidence>>,
    cover: Mutex<Option<Cover>>,
    pub(super) quota_budget: Mutex<QuotaBudget>,
    settings: Settings,
    threads: Option<usize>,
    gate_waits: bool,
    pub has_threads: bool,
    archives: bool,
    runs: Lanes,
    /// Its lock also makes a new run wait until an abandoned one has let go of its memory.
    warm: Mutex<WarmStart>,
    notebook: Mutex<Notebook>,
    /// When the last two runs began.
    began: Mutex<[Option<Instant>; 2]>,
    /// What a period took in the last long run.
    per_period: Mutex<Option<Duration>>,
    /// When the last coarse summary was made, and what it took.
    coarse_cost: Mutex<Option<(Instant, Duration)>>,
    /// The processor time of a whole day, by the last run that proved most of one.
    pub cost: Mutex<Option<Duration>>,
}

impl Solver {
    pub fn new(config: &Config, has_threads: bool) -> Self {
        let mut settings = Settings::default();
        settings.threads = config.threads();
        settings.tolerance = config.tolerance.unwrap_or(settings.tolerance);
        Self {
            securing: Default::default(),
            plan: Default::default(),
            pages: config.state.join(PAGES),
            board: if has_threads {
                Board::of_this_machine()
            } else {
                Board::NONE
            },
            is_gate_closed: false.into(),
            owed: Mutex::default(),
            has_threads,
            packs: Pages::new(&config.state),
            allowance: Allowance::USUAL.into(),
            proved: Family::default(),
            coarse: Mutex::default(),
            cover: Mutex::default(),
            quota_budget: Mutex::default(),
            settings,
            threads: config.threads.map(|_| config.threads()),
            gate_waits: config.gate_waits,
            archives: config.archive.is_some(),
            runs: Lanes::new(super::LANE_WIDTH),
            warm: Mutex::default(),
            notebook: Notebook::new(&config.state).into(),
            began: Mutex::default(),
            per_period: Mutex::default(),
            coarse_cost: Mutex::default(),
            cost: Mutex::default(),
        }
    }

    pub fn effort(&self, case: &Case) -> Effort {
        Effort::expected(&case.day, *lock(&self.per_period))
    }

    /// As [`agent::Site::summarise`], with the time until the gate, if that is known. It starts once the
    /// outputs of the periods before its day have `settled`.
    pub async fn summarise(
        self: &Arc<Self>,
        case: Case,
        to_gate: Option<Duration>,
        coarse: Option<oneshot::Sender<Proof>>,
        settled: impl Future<Output = ()>,
    ) -> Result<Proof, String> {
        let wait = lock(&self.quota_budget).wait(case.day.start, to_gate);
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        if !self.has_threads {
            let full =
                summariser::summarise(&case.day, &self.settings, &mut lock(&self.warm), &|_, _| {
                    ControlFlow::Continue(())
                });
            let proof = full
                .map_err(Into::into)
                .and_then(|it| self.pack(&it, &case));
            return proof.map_err(|error| format!("{error:#}"));
        }
        let outlook = Outlook {
            restless_until: self.note_new_run(),
            allowed: coarse
                .as_ref()
                .map(|_| ALLOWED[usize::from(self.gate_waits)]),
            coarse_takes: lock(&self.coarse_cost)
                .filter(|it| it.0.elapsed() < COARSE_COST_LASTS)
                .map(|it| it.1),
            threads: self.threads,
        };
        self.renew_cover(&case, coarse.is_none());
        *lock(&self.coarse) = None;
        settled.await;
        let outcome = self.run(case.clone(), outlook, coarse).await;
        let (mut proof, full) = outcome.map_err(|error| {
            lock(&self.cover).take_if(|it| !it.has_summary());
            format!("{error:#}")
        })?;
        let take_full = |of: &Case, full| lock(&self.cover).as_mut()?.take_full(of, full);
        // A reading that the coarse summary covers is no news, so the full one must cover it too.
        let mut newest = take_full(&case, full);
        for _ in 0..MOST_AGAIN {
            let Some(case) = newest else { break };
            let outlook = Outlook {
                allowed: None,
                ..outlook
            };
            let Ok((newer, full)) = self.run(case.clone(), outlook, None).await else {
                break;
            };
            (proof, newest) = (newer, take_full(&case, full));
        }
        Ok(proof)
    }

    /// Makes a full summary on a thread of its own, which stops once this is dropped.
    async fn run(
        self: &Arc<Self>,
        case: Case,
        outlook: Outlook,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> anyhow::Result<(Proof, Certified)> {
        let (solver, effort) = (self.clone(), self.effort(&case));
        let (sender, receiver) = oneshot::channel();
        // Runs that are abandoned wait for the one at work, and that may hang on the disk.
        let place = self.runs.admit(&()).await;
        std::thread::spawn(move || {
            let _place = place;
            crate::os::work_in_background();
            let is_abandoned = || sender.is_closed();
            let was_long = Cell::new(false);
            let attempt = |coarse| {
                let claim = solver.board.claim(effort.time_left());
                let pace = Pace::new(claim, effort, outlook, &is_abandoned);
                let full = solver.solve(&case, &pace, coarse);
                for cause in lock(&pace.causes).iter() {
                    solver
                        .proved
                        .get_or_create(&[("cause", cause.name())])
                        .inc();
                }
                was_long.set(lock(&pace.causes).len() > SHORT_RUN);
                let full = full?;
                // Waiting for the disk takes no turn.
                drop(pace);
                ensure!(!is_abandoned(), Error::Cancelled);
                Ok((solver.pack(&full, &case)?, full))
            };
            let outcome = attempt(coarse).or_else(|error| match error.is::<Damaged>() {
                true => {
                    tracing::warn!("{error}, so every period is proved again");
                    *lock(&solver.warm) = WarmStart::default();
                    attempt(None)
                }
                false => Err(error),
            });
            // Unless a newer run is at work already, which will note them with its own.
            let warm = solver.warm.try_lock().ok().filter(|_| outcome.is_ok());
            sender.send(outcome).ok();
            if let Some(mut warm) = warm {
                lock(&solver.notebook).note(&mut warm);
                if was_long.get() {
                    crate::os::release_heap(SPARE_IN_A_RUSH);
                }
            }
        });
        let crashed = |_| Err(anyhow::anyhow!("the summariser stopped unexpectedly"));
        receiver.await.unwrap_or_else(crashed)
    }

    /// Does nothing while a summary is being made.
    pub fn unless_at_work(&self, work: impl FnOnce()) {
        if let Ok(_idle) = self.warm.try_lock() {
            work();
        }
    }

    /// Removes the pages that nothing needs, in the background.
    pub fn tidy(self: &Arc<Self>) {
        let solver = self.clone();
        if self.has_threads {
            tokio::task::spawn_blocking(move || solver.packs.remove_unused());
        }
    }

    /// The case of the last run, if its summary answers this one too. It blocks.
    pub fn covering(&self, case: &Case) -> Option<Case> {
        let mut cover = lock(&self.cover);
        let cover = cover.as_mut()?;
        cover.covers(case).then(|| cover.case.clone())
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
        mut coarse: Option<oneshot::Sender<Proof>>,
    ) -> anyhow::Result<Certified> {
        let mut warm = lock(&self.warm);
        // Before its turn, so that the schedulers can start on the whole fleet's plans.
        (self.plan).send_replace((case.day.start, warm.plan(&case.day)));
        self.packs.remove_unused();
        pace.set_up();
        pace.await_turn()?;
        lock(&self.notebook).restore(&mut warm);
        let spool = self.packs.spool();
        // A coarse summary has no room beside a store that its plan fills, so it would only be made twice.
        let is_due = coarse.is_some() && pace.needs_coarse();
        let newest = (lock(&self.cover).as_ref())
            .filter(|it| is_due && it.has_news_for(case))
            .map(Cover::newest)
            // Until a run has begun it counts as long, but a calm cycle's seldom is.
            .filter(|it| warm.new_periods(&it.day) > SHORT_RUN);
        if let Some(newest) = &newest
            && let Ok(run) = Run::resuming(&newest.day, spool.clone(), pace, &mut warm)
        {
            self.send_coarse((&run, &spool), [case, newest], pace, &mut coarse);
        }
        let run = Run::resuming(&case.day, spool.clone(), pace, &mut warm)?;
        let full = run.begin_full(&self.settings, &mut warm);
        let (share, began) = (
            full.open_periods() as f64 / case.day.periods as f64,
            crate::os::processor_time(),
        );
        let is_long = full.open_periods() > SHORT_RUN;
        if is_long {
            crate::os::regain_heap();
        }
        pace.open(full.open_periods());
        coarse.take_if(|_| !is_long);
        let is_beside = pace.has_slow_coarse();
        if !is_beside && pace.needs_coarse() {
            self.send_coarse((&run, &spool), [case; 2], pace, &mut coarse);
        }
        let full = std::thread::scope(|scope| {
            let (running, ended) = mpsc::channel::<()>();
            let (run, coarse) = ((&run, &spool), &mut coarse);
            if coarse.is_some() {
                scope.spawn(move || {
                    let mut wait = if is_beside { Duration::ZERO } else { LOOK };
                    while ended.recv_timeout(wait) == Err(RecvTimeoutError::Timeout) {
                        if pace.needs_coarse() {
                            return self.send_coarse(run, [case; 2], pace, coarse);
                        }
                        wait = LOOK;
                    }
                });
            }
            let full = full.finish().inspect(|_| pace.end());
            drop(running);
            full
        });
        if is_long && full.is_ok() {
            *lock(&self.per_period) = Some(lock(&pace.effort).per_period());
        }
        if share > 0.5 && full.is_ok() {
            *lock(&self.cost) = Some((crate::os::processor_time() - began).div_f64(share));
        }
        Ok(full?)
    }

    /// The run is `of` the case, or of a newer reading. It does nothing without a sender, and keeps it if the run is stopped.
    fn send_coarse(
        &self,
        (run, spool): (&Run, &Spool),
        [case, of]: [&Case; 2],
        pace: &Pace,
        sender: &mut Option<oneshot::Sender<Proof>>,
    ) {
        let Some(taken) = sender.take() else { return };
        let packed = pace.coarsely(|| self.counting_coarse((run, spool), [case, of], pace));
        let packed = packed.and_then(|(coarse, case)| {
            *lock(&self.coarse) = Some(coarse.evidence().clone());
            *lock(&self.coarse_cost) = Some((Instant::now(), *lock(&pace.on_coarse)));
            // Waiting for the disk takes no turn.
            pace.rest();
            self.pack(&coarse, &case)
        });
        match packed {
            Ok(proof) => drop(taken.send(proof)),
            Err(error) if error.downcast_ref() == Some(&Error::Cancelled) => *sender = Some(taken),
            Err(error) => {
                pace.lacks_coarse();
                tracing::warn!(%error, "there is no coarse summary");
            }
        }
    }

    /// One that covers the newest reading, and the case that it was proved for.
    fn counting_coarse(
        &self,
        (run, spool): (&Run, &Spool),
        [case, of]: [&Case; 2],
        pace: &Pace,
    ) -> anyhow::Result<(Certified, Case)> {
        let (mut coarse, mut of) = (run.coarse()?, of.clone());
        for again in 0.. {
            let mut cover = lock(&self.cover);
            let own = cover.as_mut().filter(|it| it.case.digest == case.digest);
            let Some(newest) = own.and_then(|it| it.take_coarse(&of, &coarse)) else {
                break;
            };
            drop(cover);
            ensure!(again < MOST_AGAIN, "the stores' readings keep changing");
            coarse = Run::new(&newest.day, spool.clone(), pace)?.coarse()?;
            of = newest;
        }
        Ok((coarse, of))
    }

    fn pack(&self, certified: &Certified, case: &Case) -> anyhow::Result<Proof> {
        let evidence = certified.evidence().to_index()?;
        self.securing.send_modify(|it| *it += 1);
        let secured = self.packs.secure(certified.evidence());
        self.securing.send_modify(|it| *it -= 1);
        secured?;
        let inputs = case.revision.value.clone().map_err(anyhow::Error::msg)?;
        let proof = archive::proof_digest(inputs.files, &case.conditions, &evidence);
        let summary = certified.encoded().naming(proof);
        lock(&self.quota_budget).note(case.day.start, summary.len() as u64);
        let origin = self.archives.then(|| {
            anyhow::Ok(Origin {
                files: inputs::area_files(&case.revision.files)?,
                conditions: (*case.conditions).clone(),
                summary: summary.clone().into(),
            })
        });
        let private = PrivateProof {
            evidence: evidence.into(),
            origin: origin.transpose()?,
        };
        let private = private.encode()?;
        Ok(Proof { summary, private })
    }
}

#[cfg(test)]
impl Solver {
    /// How many periods it has proved, once those are in its notes.
    pub fn periods_proved(&self) -> u64 {
        let _warm = lock(&self.warm);
        let count =
            |cause: summariser::Cause| self.proved.get_or_create(&[("cause", cause.name())]).get();
        summariser::Cause::ALL.map(count).iter().sum()
    }

    /// As if its last summaries had taken so long.
    pub fn remember(&self, coarse: Duration, per_period: Duration) {
        *lock(&self.coarse_cost) = Some((Instant::now(), coarse));
        *lock(&self.per_period) = Some(per_period);
    }

    pub fn has_timed_coarse(&self) -> bool {
        lock(&self.coarse_cost).is_some_and(|it| !it.1.is_zero())
    }

    /// Makes a run that is started now wait long.
    pub fn hold_up(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let (solver, (locked, is_locked)) = (self.clone(), mpsc::channel());
        let holder = tokio::task::spawn_blocking(move || {
            let _warm = lock(&solver.warm);
            locked.send(()).unwrap();
            std::thread::sleep(3 * ALLOWED[0]);
        });
        is_locked.recv().unwrap();
        async { holder.await.unwrap() }
    }
}
