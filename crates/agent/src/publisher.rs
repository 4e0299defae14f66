//! Keeps the registry's copy of the summary true to the newest input.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::maybe_done;
use ledger::{AreaView, Limits, Rule};
use protocol::{Error, Submission};
use summary::{Basis, Digest, FallbackReason, Quality, Summary};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::{
    Agent, Confine, Files, Input, Progress, Proof, RETRY, Saved, Setting, Site, Study, persist,
    survive,
};

/// How long a summary that was refused for what it is waits before it is offered again.
const REFUSED_FOR: Duration = Duration::from_mins(1);

/// How long a withdrawal may go unanswered before the area's own status says so. The second is for
/// input that gives no summary, since that may be the only sign of a period that can't be judged.
const CUT_OFF_AFTER: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(1)];

/// One question put to the area. Any difference calls for a new summary.
#[derive(Clone, PartialEq)]
struct Task {
    cycle: u64,
    /// By revision, since a tie that switches and switches back has still made the summary stale.
    ties: u64,
    input: Result<Digest, String>,
    /// What its set is cut to.
    limits: Option<Limits>,
}

/// What outlives one task.
struct Sent {
    /// The highest version ever sent, acknowledged or not.
    version: AtomicU64,
    /// The cycle for which the registry may hold a current summary, or 0.
    current_in: AtomicU64,
    /// No earlier cycle's proof is waiting to be archived.
    archived_before: AtomicU64,
    /// The registry may hold that no summary is coming, so that no gate waits for one.
    has_given_up: AtomicBool,
    /// The last attempt at a summary failed, and so may the next. An input that can't be used is no attempt.
    is_failing: AtomicBool,
}

impl<S: Site> Agent<'_, S> {
    pub(super) async fn publish_summaries(&self) -> Result<Infallible, Error> {
        let status = self.view().status;
        let last_version = status.last_version;
        let sent = Sent {
            version: last_version.as_ref().map_or(0, |last| last.number).into(),
            current_in: (last_version.filter(|_| self.may_have_kept))
                .map_or(0, |it| it.cycle)
                .into(),
            archived_before: 0.into(),
            has_given_up: (status.basis.reason() == Some(FallbackReason::Uncertified)).into(),
            is_failing: false.into(),
        };
        tokio::select! {
            biased;
            stop = self.answer_tasks(&sent) => stop,
            never = self.pass_on_plans(&sent.version) => match never {},
            never = self.archive_proofs(&sent.archived_before) => match never {},
        }
    }

    async fn answer_tasks(&self, sent: &Sent) -> Result<Infallible, Error> {
        let mut is_first = true;
        loop {
            let view = self.settled_view().await;
            let setting = Setting::of(&view);
            let inherited = match std::mem::take(&mut is_first) {
                true => self.site.inherit(&setting).await,
                false => None,
            };
            let input = self.site.input(&setting).await;
            let reach_mva = (input.study.as_ref()).map_or(0.0, |it| it.day.reach_mva());
            let task = Task {
                cycle: view.cycle.number,
                ties: view.ties_revision,
                input: digest(&input),
                limits: limits_within(&view, reach_mva),
            };
            let inherited = inherited.filter(|it| task.input == Ok(it.0));
            // Only a summary that is offered makes the neighbour confirm a tie.
            let is_kept = inherited.is_some()
                && view.status.basis.reason().is_none()
                && setting.dispute.is_none();
            self.site.progress(input.files.clone(), Progress::Working);
            let work = Work {
                agent: self,
                sent,
                task,
                setting,
                reach_mva,
                is_kept,
                told: Mutex::new((input.files, Progress::Working)),
            };
            // Dropping the work abandons it, so a busy feed builds no backlog.
            tokio::select! {
                biased;
                () = work.outdated() => {}
                stop = work.answer(input.study, inherited.map(|it| it.1)) => return stop,
            }
        }
    }

    /// The present view, once the cycle before it has been dealt with.
    async fn settled_view(&self) -> AreaView {
        let mut settled = self.settled.subscribe();
        loop {
            let view = self.view();
            if *settled.borrow_and_update() >= view.cycle.number {
                return view;
            }
            settled.changed().await.ok();
        }
    }
}

/// Its enrolment's, unless its set can't reach them. A limit costs work even where it cuts nothing, and so does a change in it.
fn limits_within(view: &AreaView, reach_mva: f64) -> Option<Limits> {
    let is_clear = |[least, most]: [f64; 2]| least <= -reach_mva && reach_mva <= most;
    let limits = view.status.terms.limits;
    limits.filter(|it| !(is_clear(it.p_mw) && is_clear(it.q_mvar)))
}

fn digest<Day>(input: &Input<Day>) -> Result<Digest, String> {
    let study = input.study.as_ref();
    study.map(|study| study.digest).map_err(String::clone)
}

struct Work<'a, S> {
    agent: &'a Agent<'a, S>,
    sent: &'a Sent,
    task: Task,
    setting: Setting,
    reach_mva: f64,
    /// Whether the summary that a handover left current answers it.
    is_kept: bool,
    /// The newest files that gave this task, and how far it has got.
    told: Mutex<(Files, Progress)>,
}

impl<S: Site> Work<'_, S> {
    fn tell(&self, progress: Progress) {
        self.update(|told| told.1 = progress);
    }

    fn note_saved(&self, version: u64, quality: Quality) {
        self.sent.has_given_up.store(false, Relaxed);
        self.sent.is_failing.store(false, Relaxed);
        self.tell(Progress::Saved(Saved {
            version,
            cycle: self.task.cycle,
            quality,
            at: protocol::clock::now(),
        }));
    }

    fn update(&self, change: impl FnOnce(&mut (Files, Progress))) {
        let mut told = self.told.lock().expect("no holder panics");
        change(&mut told);
        self.agent.site.progress(told.0.clone(), told.1.clone());
    }

    /// Returns once the task no longer matches the registry or the input.
    async fn outdated(&self) {
        let mut views = self.agent.views.subscribe();
        let earlier = self.sent.version.load(Relaxed);
        let moved_on = views.wait_for(|view| {
            // A new enrolment can withdraw what this work has saved. So can a revocation, of which
            // an area that was cut off hears only after the release.
            let is_own = (view.status.last_version.as_ref()).is_some_and(|it| it.number > earlier);
            let is_undone = match view.status.basis.reason() {
                Some(FallbackReason::Revoked | FallbackReason::Retired) => {
                    view.status.standing == ledger::Standing::Active
                }
                reason => reason == Some(FallbackReason::Withdrawn),
            };
            view.cycle.number != self.task.cycle
                || view.ties_revision != self.task.ties
                || limits_within(view, self.reach_mva) != self.task.limits
                || (is_own || self.is_kept) && is_undone
        });
        let changed = async {
            let mut changes = self.agent.site.changes();
            loop {
                let input = self.agent.site.input(&self.setting).await;
                if digest(&input) != self.task.input {
                    return;
                }
                self.update(|told| told.0 = input.files);
                changes.changed().await.ok();
            }
        };
        tokio::select! {
            biased;
            _ = moved_on => {}
            () = changed => {}
        }
    }

    async fn answer(
        &self,
        study: Result<Study<S::Day>, String>,
        inherited: Option<Proof>,
    ) -> Result<Infallible, Error> {
        if let (Ok(study), Some(proof)) = (&study, inherited) {
            let quality = Summary::decode(&proof.summary).map_or(Quality::Full, |it| it.quality);
            match self.is_kept {
                true => self.note_saved(self.sent.version.load(Relaxed), quality),
                false => self.save(study, quality, proof).await?,
            }
            tracing::info!("the last summary still answers its input");
            if quality == Quality::Coarse {
                let confined = self.task.limits.map(|it| study.day.within(it));
                let day = confined.as_ref().unwrap_or(&study.day);
                match self.agent.site.summarise(day, None).await {
                    Ok(proof) => self.save(study, Quality::Full, proof).await?,
                    Err(cause) => tracing::warn!(cause, "only a coarse summary stands"),
                }
            }
            return pending().await;
        }
        let cause = match study {
            Ok(study) => {
                let cause = self.summarise(&study).await?;
                self.sent.is_failing.store(true, Relaxed);
                cause
            }
            Err(cause) => cause,
        };
        tracing::warn!(cause, "there is no summary");
        self.withdraw(true, &cause).await?;
        self.tell(Progress::Uncertified(cause));
        pending().await
    }

    /// Returns only if there is no summary, with the cause.
    async fn summarise(&self, study: &Study<S::Day>) -> Result<String, Error> {
        let (sender, coarse) = oneshot::channel();
        let sender = (self.agent.coarse && !self.is_too_late()).then_some(sender);
        let confined = self.task.limits.map(|it| study.day.within(it));
        let day = confined.as_ref().unwrap_or(&study.day);
        let mut full = pin!(maybe_done(self.agent.site.summarise(day, sender)));
        // The work starts while the withdrawal is on its way.
        _ = futures::poll!(&mut full);
        if self.may_be_current() {
            self.withdraw(false, "its input changed").await?;
        } else if self.sent.has_given_up.load(Relaxed) && !self.sent.is_failing.load(Relaxed) {
            self.withdraw(false, "its input is mended, and a new one is coming")
                .await?;
        }
        let full = async {
            full.as_mut().await;
            full.take_output().expect("it is done")
        };
        match self.work_towards_full(study, full, coarse).await? {
            (Ok(proof), _) => self.save(study, Quality::Full, proof).await?,
            // The coarse summary is just as proven, and better than a fallback.
            (Err(cause), true) => tracing::warn!(cause, "only a coarse summary stands"),
            (Err(cause), false) => return Ok(cause),
        }
        pending().await
    }

    /// Gives the full summary and, if that failed, whether a coarse one was saved.
    async fn work_towards_full(
        &self,
        study: &Study<S::Day>,
        full: impl Future<Output = Result<Proof, String>>,
        coarse: oneshot::Receiver<Proof>,
    ) -> Result<(Result<Proof, String>, bool), Error> {
        let mut full = pin!(full);
        let mut save_coarse = pin!(async {
            match coarse.await {
                Ok(proof) => self
                    .save(study, Quality::Coarse, proof)
                    .await
                    .map(|()| true),
                Err(_) => Ok(false),
            }
        });
        Ok(tokio::select! {
            biased;
            full = &mut full => match full {
                Ok(_) => (full, false),
                Err(_) => (full, save_coarse.await?),
            },
            saved = &mut save_coarse => {
                let saved = saved?;
                (full.await, saved)
            }
        })
    }

    /// Whether no summary is of use to this cycle's gate. One that comes after it still confirms the ties, and a
    /// neighbour's outputs may wait for that.
    fn is_too_late(&self) -> bool {
        let view = self.agent.view();
        view.cycle.closed_at.is_some() && !view.has_tie_to_confirm()
    }

    /// After a switch there is nothing left to withdraw, and the reason on record should stand.
    fn may_be_current(&self) -> bool {
        let status = self.agent.view().status;
        let last = status.last_version.map(|last| last.number);
        let switched = status.basis == Basis::Fallback(FallbackReason::TieSwitched)
            && last == Some(self.sent.version.load(Relaxed));
        self.sent.current_in.load(Relaxed) == self.task.cycle && !switched
    }

    async fn withdraw(&self, uncertified: bool, cause: &str) -> Result<(), Error> {
        // It may arrive though this work is abandoned.
        self.sent.has_given_up.fetch_or(uncertified, Relaxed);
        let withdraw = || self.agent.session.withdraw(uncertified, cause);
        let mut withdrawn = pin!(async {
            while survive(persist(withdraw).await)?.is_none() {
                sleep(RETRY).await;
            }
            Ok::<_, Error>(())
        });
        match timeout(CUT_OFF_AFTER[usize::from(uncertified)], &mut withdrawn).await {
            Ok(done) => done?,
            Err(_) => {
                let cause = format!("{cause}, and it has not reached the registry");
                self.tell(Progress::Uncertified(cause));
                withdrawn.await?;
                self.tell(Progress::Working);
            }
        }
        self.sent.current_in.store(0, Relaxed);
        self.sent.has_given_up.store(uncertified, Relaxed);
        Ok(())
    }

    /// Returns once the summary is acknowledged. If it is too late, waits for the task to end.
    async fn save(
        &self,
        study: &Study<S::Day>,
        quality: Quality,
        proof: Proof,
    ) -> Result<(), Error> {
        let (cycle, store) = (self.task.cycle, &self.agent.store);
        let summary = Digest::of(&proof.summary);
        // If this summary goes stale, the area must not fall back on an exchange from before it.
        self.agent.declare_for(&study.day, &proof.summary).await?;
        // A proof must be kept once it may have been sent, so none is saved that can't be.
        if self.is_too_late() {
            return pending().await;
        }
        let mut submission = Submission {
            version: 0,
            cycle,
            ties: self.setting.feeders.clone(),
            terms: study.terms.clone(),
            payload: proof.summary.into(),
        };
        loop {
            // The proof goes first, so that no schedule can name a summary that can't be verified.
            let may_be_named = !self.save_proof(summary, &proof.private).await;
            submission.version = self.sent.version.fetch_add(1, Relaxed) + 1;
            self.sent.current_in.store(cycle, Relaxed);
            match self.agent.session.submit(submission.clone()).await {
                Err(error) if is_late(&error) => return pending().await,
                Ok(()) => break,
                Err(error) if will_stand(&error) => {
                    let is_spent = |at, own| (at, own) == (cycle, summary) && !may_be_named;
                    store.remove_proofs(is_spent).await;
                    self.await_leave(error.to_string()).await?;
                }
                outcome => drop(survive(outcome)?),
            }
            sleep(RETRY).await;
        }
        let version = submission.version;
        tracing::info!(cycle, version, %quality, "saved a summary");
        self.note_saved(version, quality);
        // No schedule yet to be verified can name an earlier one.
        let archived_before = self.sent.archived_before.load(Relaxed);
        let is_spent = |at, other| match at == cycle {
            true => other != summary,
            false => at < archived_before || !self.agent.site.has_archive(),
        };
        store.remove_proofs(is_spent).await;
        self.agent.site.proofs_removed();
        Ok(())
    }

    /// Tries until it can. Returns whether it is new.
    async fn save_proof(&self, summary: Digest, private: &[u8]) -> bool {
        let Agent { store, site, .. } = self.agent;
        loop {
            let saved = store.save_proof(self.task.cycle, summary, private);
            let saved = super::watch_disk(self.agent.site, "proof", saved).await;
            let cause = saved.as_ref().err();
            site.fault(
                "proof",
                cause.map(|it| format!("a proof can't be saved: {it}")),
            );
            match saved {
                Ok(is_new) => return is_new,
                Err(_) => sleep(RETRY).await,
            }
        }
    }

    /// Says why the summary was refused, and waits until the registry might think otherwise.
    async fn await_leave(&self, cause: String) -> Result<(), Error> {
        tracing::warn!(cause, "there is no summary");
        let (mut views, terms) = (self.agent.views.subscribe(), self.agent.view().status.terms);
        self.sent.is_failing.store(true, Relaxed);
        self.withdraw(true, &cause).await?;
        self.tell(Progress::Uncertified(cause));
        let enrolled_anew = views.wait_for(|view| view.status.terms != terms);
        _ = timeout(REFUSED_FOR, enrolled_anew).await;
        Ok(())
    }
}

/// The registry has moved on, and the next view will say so.
fn is_late(error: &Error) -> bool {
    matches!(
        error.rule(),
        Some(Rule::GateClosed | Rule::Cycle | Rule::Ties)
    )
}

/// The same summary would be refused again.
fn will_stand(error: &Error) -> bool {
    matches!(error, Error::Invalid(_))
        || matches!(error.rule(), Some(Rule::Limits | Rule::Malformed))
}
