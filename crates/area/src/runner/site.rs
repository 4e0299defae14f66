//! The station as its agent sees it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use agent::{Files, Input, Pass, Progress, Proof, Rejection, Setting, Site, Study};
use certificate::Evidence;
use dispatcher::Pause;
use futures::future::maybe_done;
use grid::Doubt;
use jiff::Timestamp;
use ledger::Fallback;
use proofs::archive::PrivateProof;
use proofs::store::proof_path;
use serde_bytes::ByteBuf;
use station::Urgency;
use station::inputs::CHARGE;
use station::record::{Duty, Orders};
use station::search::{self, Case, Checked, Passed, Rehearsal};
use station::state::{Event, Note, State};
use station::status::{GENEROUS, TWIN};
use summary::{Delivery, Digest};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use super::solver::Allowance;
use super::{StationRunner, lock};
use crate::turns::Claim;

/// How long a verification waits for the outputs of the periods before its own.
const CATCHING_UP: Duration = Duration::from_secs(10);
/// The same for a summary.
const SETTLING: Duration = Duration::from_secs(5);
/// How long a pass's outputs may wait for other areas' verifications, if their period is this far off. The rest of
/// 2 s is for choosing and writing them.
const GIVING_WAY: Duration = Duration::from_millis(1500);
const NOTICE: Duration = Duration::from_secs(30);
/// How soon a wait notices what only time has changed.
const POLL: Duration = Duration::from_millis(200);

impl StationRunner {
    /// A trial that is dated today looks live to the agent.
    pub(super) fn own(&self, setting: &Setting) -> Setting {
        Setting {
            is_live: setting.is_live && !self.config.trial,
            ..setting.clone()
        }
    }

    /// It blocks.
    pub(super) fn hear(&self, setting: &Setting) {
        // No later withdrawal or result may wait for a look at the disk.
        let proof = (setting.saved)
            .filter(|_| self.step(|it| it.is_new_to(setting.incarnation)))
            .map(|(cycle, summary)| proof_path(cycle, summary));
        let lacks_proof = proof.is_some_and(|it| self.around.disk.exists(&it).is_ok_and(|it| !it));
        let (setting, before) = (setting.clone().into(), self.horizon.borrow().clone());
        self.post
            .0
            .send(Event::Heard {
                setting,
                lacks_proof,
            })
            .ok();
        if self.step(|_| *self.horizon.borrow() != before) {
            self.judge();
        }
    }

    /// Returns once the state machine can answer for that setting.
    async fn turn_to(self: &Arc<Self>, setting: &Setting) -> Setting {
        let setting = self.own(setting);
        let heard = setting.clone();
        self.blocking(move |station| station.hear(&heard)).await;
        self.until(State::is_ready).await;
        setting
    }

    pub(super) async fn ask<T: Send + 'static>(
        self: &Arc<Self>,
        question: impl FnOnce(&State) -> T + Send + 'static,
    ) -> T {
        self.blocking(|station| station.step(question)).await
    }

    pub(super) async fn until(
        self: &Arc<Self>,
        holds: impl Fn(&State) -> bool + Copy + Send + 'static,
    ) {
        let mut stepped = self.stepped.subscribe();
        while !self.ask(holds).await {
            _ = timeout(POLL, stepped.changed()).await;
        }
    }

    /// Whether nobody needs outputs for that setting's first period yet.
    fn has_time(&self, setting: &Setting) -> bool {
        let time = self.horizon.borrow().clock.time(self.now());
        !setting.is_live || time + NOTICE < setting.start
    }

    async fn follow_pass(self: &Arc<Self>, setting: &Setting, passed: Passed) {
        // Outputs that nobody needs yet, and the readings that answer them, must not slow other areas' results.
        let turn = match self.has_time(setting) {
            true => timeout(
                GIVING_WAY,
                self.blocking(|it| it.await_turn(Urgency::Errand)),
            )
            .await
            .ok(),
            false => None,
        };
        let decided = self.blocking(|_| passed.choose_outputs()).await;
        self.carry_out(decided, turn).await;
    }

    async fn carry_out(self: &Arc<Self>, decided: Checked, turn: Option<Claim>) {
        self.post.send(Event::Decided(decided.into()));
        // The next cycle's stores start from there.
        self.until(State::has_carried_out).await;
        drop(turn);
        self.blocking(|station| {
            station.judge();
            // The next cycle's work must not slow the others' verification.
            station.await_turn(Urgency::Errand);
        })
        .await;
    }

    /// The input to certify from. It blocks.
    pub(super) fn study(&self, setting: &Setting) -> Input<Case> {
        let like = self.studied.borrow().clone().map(|it| it.0);
        let (revision, case) =
            self.step(|state| (state.revision(), state.study(setting, like.as_ref())));
        let study = case.map(|(case, remarks)| {
            self.warn(CHARGE, remarks);
            if like.is_none_or(|it| !Arc::ptr_eq(&it.day, &case.day)) {
                self.warn_of_doubts(&case);
            }
            self.studied
                .send_replace(Some((case.clone(), setting.gate)));
            let day = self.solver.covering(&case).unwrap_or(case);
            let (digest, terms) = (day.study(), day.terms().clone());
            Study { digest, terms, day }
        });
        let files = Files {
            model: (revision.value.as_ref()).map_or(Digest::of(&[]), |inputs| inputs.files),
            revisions: revision.highest(),
        };
        Input { files, study }
    }

    fn warn_of_doubts(&self, case: &Case) {
        let doubts = case.area.doubts(&case.conditions).unwrap_or_default();
        // The registry knows these from the terms, which it lets in only if it is told to.
        let is_term = |it: &Doubt| matches!(it, Doubt::NoBand | Doubt::NoForecastError);
        for (topic, of_terms) in [(GENEROUS, false), ("terms", true)] {
            let texts = doubts.iter().filter(|it| is_term(&it.0) == of_terms);
            let text = Vec::from_iter(texts.map(|it| it.1.to_string())).join("; ");
            self.warn(
                topic,
                (!text.is_empty()).then(|| format!("its sets may be generous: {text}")),
            );
        }
    }

    /// What a delivery is to be judged on, and the orders that it would give. It blocks.
    fn to_check(
        &self,
        setting: &Setting,
        delivery: Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<(search::Rest, Orders), Rejection> {
        let unpack = |bytes: Vec<u8>| {
            let index = PrivateProof::decode("the proof", &bytes)?.evidence;
            anyhow::Ok((
                Evidence::from_bytes(&index, Some(&self.solver.pages))?,
                index,
            ))
        };
        let proof = private.map(unpack).transpose();
        let (evidence, index) = proof
            .map_err(|it| Rejection::unverifiable(format!("{it:#}")))?
            .unzip();
        let mut orders = Orders::of(
            delivery,
            index.unwrap_or_default(),
            Duty::Follow,
            setting.is_live,
        );
        orders.schedule.as_mut().expect("it was delivered").evidence = evidence;

        let like = self.studied.borrow().clone().map(|it| it.0);
        let rest = self.step(|state| {
            let case = state.case_to_follow(setting, like.as_ref());
            case.map(|it| state.rest_of(it, setting.is_live))
        });
        Ok((rest.map_err(Rejection::unverifiable)?, orders))
    }

    fn allowance(&self) -> Allowance {
        let case = self.studied.borrow().clone();
        let takes = case.map(|it| self.solver.effort(&it.0).time_left());
        lock(&self.solver.allowance).for_summary_that(takes.unwrap_or_default())
    }

    /// It blocks.
    fn check(
        &self,
        setting: &Setting,
        delivery: Delivery,
        private: Option<Vec<u8>>,
        rehearsal: Option<Rehearsal>,
        pause: Pause,
    ) -> Result<Passed, Rejection> {
        let (rest, mut orders) = self.to_check(setting, delivery, private)?;
        if let Err(alarm) = self.step(|state| state.check_meter()) {
            // With no rows at all, a peak that the forecast rightly has would go unrelieved.
            let schedule = orders.schedule.as_mut().expect("it was delivered");
            (schedule.duty, schedule.evidence) = (Duty::Approach, None);
            schedule.index.clear();
            let rejection = Rejection::unverifiable(alarm);
            let verdict = rejection.verification.verdict;
            self.post
                .send(Event::Failed((orders, None).into(), verdict));
            return Err(rejection);
        }
        if let Some(checked) = rehearsal.and_then(|it| it.confirm(&rest, &orders)) {
            return Ok(Passed::Chosen(checked.into()));
        }
        match search::verify(&rest, orders, pause) {
            Ok(passed) if self.has_time(setting) => Ok(passed),
            Ok(passed) => Ok(Passed::Chosen(passed.choose_outputs().into())),
            Err(rejected) => {
                let (rejection, checked) = *rejected;
                if let Some(checked) = checked {
                    let verdict = rejection.verification.verdict;
                    self.post.send(Event::Failed(checked.into(), verdict));
                }
                Err(rejection)
            }
        }
    }
}

impl Site for StationRunner {
    type Day = Case;
    type Checked = Passed;

    fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    fn has_standby(&self) -> bool {
        self.pair.is_some()
    }

    async fn confer(
        self: &Arc<Self>,
        previous: u64,
        tokens: Vec<u64>,
    ) -> Result<Vec<u64>, &'static str> {
        match &self.pair {
            Some(pair) => {
                let has_missed = self.ask(State::has_missed_input).await;
                (pair.confer(previous, tokens, self.has_inputs(), has_missed)).await
            }
            // A copy of a state folder has its original's tokens too.
            None if self.ask(State::is_foreign).await => Ok(Vec::new()),
            None => Ok(tokens),
        }
    }

    async fn last_writer(self: &Arc<Self>) -> u64 {
        let theirs = self.pair.as_ref().map_or(0, |it| it.others_writer());
        self.ask(State::last_writer).await.max(theirs)
    }

    fn is_at_home(&self) -> Option<bool> {
        self.pool_place().map(|it| it.may_claim())
    }

    async fn keeps(self: &Arc<Self>, is_takeover: bool) -> Option<Digest> {
        let pair = self.pair.clone()?;
        let left = match is_takeover {
            true => pair.left_by_lost_copy()?,
            false => (*lock(&pair.keeps))?,
        };
        self.catch_up(&pair).await;
        let answers = self.blocking(move |it| it.has_inputs_of_summary(&pair));
        answers.await.then_some(left)
    }

    async fn inherit(self: &Arc<Self>, setting: &Setting) -> Option<(Digest, Proof)> {
        let setting = self.turn_to(setting).await;
        self.blocking(move |it| it.inherited(&setting)).await
    }

    fn hear_inputs(&self, noted: &[u8]) {
        let mut note = Note::decode(noted);
        if self.kept.holdings().was_noted() {
            note.forget_earlier_release();
        }
        self.has_homes.store(note.homes.is_some(), Relaxed);
        self.pool_place().inspect(|it| it.hear(note.homes.clone()));
        self.post.send(Event::Noted(note));
        self.look_for_verdicts();
    }

    async fn next_inputs(self: &Arc<Self>, noted: &[u8]) -> Vec<u8> {
        self.next_note(noted).await
    }

    fn inputs_noted(&self) {
        let homes = self.note_requests.grant();
        self.pool_place().inspect(|it| it.hear(homes));
    }

    async fn given_way(self: &Arc<Self>) {
        match &self.pair {
            Some(pair) => pair.was_given_way.notified().await,
            None => std::future::pending().await,
        }
    }

    fn note_view(&self, setting: &Setting) {
        self.post.send(Event::Viewed(self.own(setting).into()));
    }

    fn note_gate(&self, is_closed: bool) {
        self.solver.is_gate_closed.store(is_closed, Relaxed);
    }

    fn note_unheeded(&self, ties: BTreeMap<String, agent::Unheeded>) {
        self.post.send(Event::Unheeded(ties));
    }

    fn note_voids(&self, voids: &[ledger::Void]) {
        if !voids.is_empty() {
            self.post.send(Event::Voids(voids.into()));
        }
    }

    fn note_unconfirmed(&self, is_awaited: bool) {
        self.post.send(Event::Unconfirmed(is_awaited));
    }

    fn note_twin(&self, is_waiting: bool) {
        let text = "A second copy of it is running, and nothing keeps that up to date";
        self.warn(
            TWIN,
            (is_waiting && self.pair.is_none()).then(|| text.into()),
        );
    }

    fn note_findings(&self, text: Option<String>) {
        self.warn(station::status::PLANT, text);
    }

    fn stand_by(&self, cause: String) {
        self.note_findings(None);
        self.pair.iter().for_each(|it| self.check_updates(it));
        self.post.send(Event::StandBy(cause));
        // Only an agent at work could clear these.
        ["proof", "archive"]
            .into_iter()
            .for_each(|it| self.fault(it, None));
        self.warn(CHARGE, None);
    }

    async fn take_over(self: &Arc<Self>, incarnation: u64, token: u64) {
        self.claimed.send_replace(Some(incarnation));
        if let Some(pair) = &self.pair {
            let now = self.horizon.borrow().clock.time(self.now());
            pair.take_over(incarnation, token, now);
        }
        self.blocking(|station| {
            // No update may come between these steps.
            let _mirror = station.pair.as_ref().map(|it| lock(&it.mirror));
            let Some(mut record) = station.step(|it| it.is_waiting().then(|| it.record())) else {
                return;
            };
            record.open_evidence(&station.solver.pages);
            lock(&station.solver.quota_budget).resume(record.quota);
            station.post.send(Event::TookOver(record.orders));
        })
        .await;
    }

    async fn input(self: &Arc<Self>, setting: &Setting) -> Input<Case> {
        let setting = self.turn_to(setting).await;
        self.blocking(move |station| station.study(&setting)).await
    }

    fn plans(&self) -> Option<tokio::sync::watch::Receiver<agent::Plan>> {
        Some(self.solver.plan.subscribe())
    }

    async fn summarise(
        self: &Arc<Self>,
        case: &Case,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> Result<Proof, String> {
        let settled = async {
            let (start, basis) = (case.day.start, self.ask(State::basis).await);
            let settled = self.until(move |it| it.has_settled(start, basis));
            _ = timeout(SETTLING, settled).await;
        };
        let time = self.horizon.borrow().clock.time(self.now());
        let gate = self.studied.borrow().as_ref().and_then(|it| it.1);
        let to_gate = gate.and_then(|it| it.duration_since(time).try_into().ok());
        let (sender, made) = oneshot::channel();
        let sender = coarse.as_ref().map(|_| sender);
        let mut pass_on_coarse = std::pin::pin!(maybe_done(async {
            if let Some((coarse, proof)) = coarse.zip(made.await.ok()) {
                self.note_made(case, summary::Quality::Coarse, &proof);
                _ = coarse.send(proof);
            }
        }));
        let mut full =
            std::pin::pin!((self.solver).summarise(case.clone(), to_gate, sender, settled));
        let proof = std::future::poll_fn(|context| {
            let full = full.as_mut().poll(context);
            // A coarse one stands if the full one fails.
            _ = pass_on_coarse.as_mut().poll(context);
            full
        })
        .await;
        if let Some((start, used)) = lock(&self.solver.quota_budget).to_save() {
            self.post.send(Event::Quota(start, used));
        }
        proof
            .iter()
            .for_each(|it| self.note_made(case, summary::Quality::Full, it));
        // Which readings are covered has changed with it.
        self.changes.send_replace(());
        proof
    }

    fn progress(&self, files: Files, progress: Progress) {
        let (saved, uncertified) = match progress {
            Progress::Working => {
                self.pair.iter().for_each(|it| it.note_new_summary());
                (None, None)
            }
            Progress::Saved(saved) => {
                if saved.quality == summary::Quality::Full && self.solver.note_full_saved() {
                    self.changes.send_replace(());
                }
                if let Some(pair) = &self.pair {
                    self.leave_for_successor(pair, saved.quality);
                    pair.proofs.send_replace(());
                }
                (Some(saved), None)
            }
            Progress::Uncertified(cause) => (None, Some(cause)),
        };
        self.status.send_modify(|status| {
            (status.files, status.saved, status.uncertified) =
                (Some(files.model), saved, uncertified);
            let revisions = files.revisions.into_iter();
            status.revisions = revisions.map(|it| (it.0, it.1.to_string())).collect();
        });
    }

    async fn verify(
        self: &Arc<Self>,
        setting: &Setting,
        delivery: &Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<Passed, Rejection> {
        let (setting, delivery) = (self.turn_to(setting).await, delivery.clone());
        if setting.is_live {
            self.compare_clocks().await;
        }
        // A document that came a moment ago is part of the input as it is now.
        self.glimpse().await;
        if setting.is_live {
            let (start, basis) = (setting.start, self.ask(State::basis).await);
            _ = timeout(
                CATCHING_UP,
                self.until(move |it| it.has_caught_up(start, basis)),
            )
            .await;
        }
        self.blocking(move |station| {
            let rehearsal = station.rehearsals.take(&delivery.part);
            // A few areas take ten times the usual, and the last result must not wait for one of those to begin.
            let mut turn = station.solver.board.claim(*lock(&station.verified_in));
            turn.await_turn(Urgency::Verification);
            let began = Instant::now();
            let check = |pause: Pause| station.check(&setting, delivery, private, rehearsal, pause);
            let turn = (turn, Urgency::Verification);
            let checked = station.solver.within(station.allowance(), turn, check);
            *lock(&station.verified_in) = began.elapsed();
            checked
        })
        .await
    }

    fn takes_drafts(&self) -> bool {
        self.solver.has_threads
    }

    /// A pass is kept for a schedule with the same setpoints and proof, on the same input.
    async fn rehearse(self: &Arc<Self>, setting: &Setting, draft: Delivery, private: Vec<u8>) {
        let (setting, wanted) = (self.own(setting), Arc::new(()));
        let (is_wanted, finding) = (Arc::downgrade(&wanted), self.rehearsals.begin(&draft.part));
        self.blocking(move |station| {
            let turn = (station.await_turn(Urgency::Errand), Urgency::Errand);
            let mut rehearsal = lock(&finding);
            if is_wanted.strong_count() > 0
                && let Ok((rest, orders)) = station.to_check(&setting, draft, Some(private))
            {
                let rehearse = |pause: Pause| Rehearsal::new(&rest, orders, pause);
                *rehearsal =
                    (station.solver).within(station.allowance().for_draft(), turn, rehearse);
            }
        })
        .await;
    }

    fn reported(&self, cycle: u64, verdict: ledger::Verdict) {
        if verdict == ledger::Verdict::Unverifiable {
            self.post.send(Event::Unverifiable(cycle));
        }
        let result = Some(station::Reported { cycle, verdict });
        self.status
            .send_if_modified(|it| std::mem::replace(&mut it.result, result) != result);
    }

    async fn follow(self: &Arc<Self>, cycle: u64, setting: &Setting, pass: Option<Pass<Passed>>) {
        let setting = self.turn_to(setting).await;
        let Setting { start, is_live, .. } = setting;
        let decided = match pass {
            Some(Pass::Checked(passed)) => return self.follow_pass(&setting, passed).await,
            Some(Pass::Earlier(delivery)) => (
                Orders::of(*delivery, ByteBuf::new(), Duty::Follow, is_live),
                None,
            ),
            None => (Orders::hold(cycle, start, is_live), None),
        };
        self.carry_out(decided, None).await;
    }

    async fn make_do(self: &Arc<Self>, setting: &Setting, schedule: Delivery, gave_up: bool) {
        let is_live = self.turn_to(setting).await.is_live;
        let duty = if gave_up { Duty::Approach } else { Duty::Watch };
        let orders = Orders::of(schedule, ByteBuf::new(), duty, is_live);
        self.carry_out((orders, None), None).await;
    }

    fn note_frozen(&self, summary: Option<(u64, Digest)>) {
        super::replace_other(&self.frozen, summary);
    }

    fn has_archive(&self) -> bool {
        self.config.archive.is_some()
    }

    async fn archive(self: &Arc<Self>, cycle: u64, private: Vec<u8>) -> std::io::Result<()> {
        self.blocking(move |station| {
            let (area, pages) = (&station.area, &station.solver.pages);
            (station.config.archive.iter())
                .try_for_each(|folder| proofs::archive::keep(folder, area, cycle, &private, pages))
        })
        .await?;
        self.pair.iter().for_each(|it| it.archive.send_replace(()));
        Ok(())
    }

    async fn has_archived(self: &Arc<Self>, cycle: u64) -> bool {
        let name = proofs::archive::name_of(cycle);
        let has = move |it: &Self| it.config.archive.iter().any(|it| it.join(&name).exists());
        self.blocking(has).await
    }

    fn proofs_removed(&self) {
        self.solver.tidy();
        self.pair.iter().for_each(|it| it.proofs.send_replace(()));
    }

    fn fault(&self, what: &'static str, cause: Option<String>) {
        self.status
            .send_if_modified(|status| status.set_unsaved(what, cause));
    }

    async fn has_followed(self: &Arc<Self>, start: Timestamp) -> bool {
        self.ask(move |state| state.has_followed(start)).await
    }

    async fn lacks_orders(self: &Arc<Self>, setting: &Setting, start: Timestamp) -> bool {
        self.turn_to(setting).await;
        self.ask(move |state| state.lacks_orders(start)).await
    }

    async fn next_alarms(
        self: &Arc<Self>,
        saved: &BTreeMap<String, String>,
    ) -> BTreeMap<String, String> {
        let mut status = self.status.subscribe();
        let news = status.wait_for(|it| it.alarms() != *saved).await;
        news.expect("the station holds the sender").alarms()
    }

    async fn awaits_switch(self: &Arc<Self>, setting: &Setting) -> bool {
        let setting = setting.clone();
        self.ask(move |state| state.awaits_switch(&setting)).await
    }

    async fn fallback(self: &Arc<Self>, setting: &Setting) -> Option<Fallback> {
        let setting = self.own(setting);
        self.blocking(move |it| it.metered(&setting)).await
    }

    fn meter_log(&self) -> Option<&agent::MeterLog> {
        Some(&self.meter_log)
    }

    fn drift_mva(&self, case: &Case) -> Option<f64> {
        let swing = certificate::swing_left_by_chargers(&case.day, &case.day.period(0));
        Some(station::state::drift_mva(&case.day) + swing)
    }

    fn fallback_refused(&self, cause: Option<String>) {
        self.post
            .send(Event::Unused(station::status::FALLBACK, cause));
    }
}
