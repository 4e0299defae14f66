//! Brings the kept documents before the [`Judge`], and saves its verdicts beside them.
//!
//! A verdict counts at once. If a crash comes before it is saved, the document is judged again.

mod answers;
mod aside;
mod early;
mod first;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use agent::{Site, watch_disk};
use documents::{Document, Holdings, Id, Inlet, Kept, Troubles};
use grid::AreaFiles;
use idling::Branch;
use station::Config;
use station::inputs::{Current, First, Judge, METER, Review, TIE_SWITCHES, is_noted, meter};
use station::state::{Event, TICK};
use station::status::{REVISIONS, UPGRADE};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub(super) use first::read as read_first;

use super::{StationRunner, lock};

/// Stands for every file, among those that are refused.
const WHOLE_FOLDER: &str = "folder";
/// How often the plain files are read, until the area has begun with them.
const FIRST_POLL: Duration = Duration::from_millis(200);
/// How long the inlet gets to keep what is ready, before that is read early.
const KEEPING: Duration = Duration::from_millis(500);
/// By then a folder that hangs counts as refused.
const GIVING_UP: Duration = Duration::from_secs(11);
/// How many spent meter documents wait for the other copy.
const MOST_UNSHARED: usize = 256;

pub(super) struct Intake {
    /// Held for a whole review, so that its outcomes reach the state machine in order.
    review_state: Mutex<ReviewState>,
    inlet: Arc<Inlet>,
    /// Whether the folder has been looked at. Until then it may have news from a stop.
    has_looked: AtomicBool,
    /// Held for a review of large documents.
    aside_turn: Mutex<()>,
    /// What the last review left to do.
    left: watch::Sender<Left>,
    /// For each `area.toml` that is held, its network if that lies in a subfolder.
    nested: Mutex<BTreeMap<Id, Option<String>>>,
    /// Why the first files can't be kept. Nothing could be delivered after them, so the area holds.
    unbegun: Mutex<Option<String>>,
    /// Held from reading the first files until they are moved, or one that is on its way would seem missing.
    first_turn: Arc<tokio::sync::Mutex<()>>,
    early: Mutex<early::Early>,
    /// A folder that hangs takes only one thread.
    early_turn: tokio::sync::Mutex<()>,
    /// Changes after each review.
    heard: watch::Sender<()>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Left {
    has_large_documents: bool,
    /// Whether the mere passing of time will change a verdict.
    is_impatient: bool,
}

struct ReviewState {
    judge: Judge,
    first: First,
    /// Whether those files may still be on their way.
    is_first_changing: bool,
    /// The meter documents whose rows the log has been given.
    logged: BTreeSet<Id>,
    /// What was kept when the last review began.
    heard: Arc<Holdings>,
}

impl Intake {
    pub fn new(
        mut judge: Judge,
        first: First,
        kept: Arc<Kept>,
        station: Weak<StationRunner>,
    ) -> Self {
        judge.spare_itself(&[]);
        let review_state = ReviewState {
            judge,
            first,
            is_first_changing: false,
            logged: BTreeSet::new(),
            heard: Arc::default(),
        };
        Self {
            review_state: review_state.into(),
            inlet: Inlet::new(kept, Arc::new(answers::InletRole(station))),
            has_looked: false.into(),
            first_turn: Arc::default(),
            early: Mutex::default(),
            early_turn: Default::default(),
            unbegun: Mutex::default(),
            aside_turn: Mutex::default(),
            left: watch::Sender::default(),
            nested: Mutex::default(),
            heard: watch::Sender::default(),
        }
    }
}

/// By file. A stray below the revision that stands may still have had rows that nothing replaces.
fn strays(troubles: &Troubles, config: &Config) -> BTreeMap<String, String> {
    let strays = troubles.strays.iter().filter(|it| {
        !(it.is_passed && is_noted(&it.file) || it.file == TIE_SWITCHES && config.ties.is_empty())
    });
    strays
        .map(|it| (it.file.clone(), it.cause.clone()))
        .collect()
}

impl StationRunner {
    /// The ways in, for the API and for a simulation.
    pub fn inlet(&self) -> &Arc<Inlet> {
        &self.intake.inlet
    }

    /// By file, why what lies in the folder can't be taken.
    pub(super) fn strays(&self) -> BTreeMap<String, String> {
        strays(&self.inlet().troubles().borrow(), &self.config)
    }

    /// A copy that can't save a verdict gives it only by its note.
    pub(super) fn look_for_verdicts(&self) {
        let own = self.kept.holdings();
        if own.documents().any(|it| !own.is_accepted(&it.id)) {
            self.intake.heard.send_replace(());
        }
    }

    /// Only the active copy does. One that is alone needn't wait to hear that it is.
    fn may_judge(&self) -> bool {
        self.pair.is_none() || self.horizon.borrow().is_active
    }

    /// Documents that are `sent` are on trial, for which any copy may judge.
    fn hear_documents(&self, judge: &mut Judge, first: &First, sent: &[Document]) -> Vec<Current> {
        let troubles = self.inlet().troubles().borrow().clone();
        let mut strays = strays(&troubles, &self.config);
        if !troubles.has_plain_files {
            strays.extend(first.strays.clone());
        }
        let (holdings, horizon) = (self.kept.holdings(), self.horizon.borrow().clone());
        let doubts = holdings.conflicts().filter(|it| it.holds);
        strays.extend(doubts.map(|it| (it.above.file.clone(), it.cause.clone())));
        let unbegun = lock(&self.intake.unbegun).clone();
        let early = lock(&self.intake.early);
        let fault = (early.fault.clone()).or(unbegun.filter(|_| !holdings.has_begun()));
        strays.extend(fault.map(|it| (WHOLE_FOLDER.into(), it)));
        let unkept = (early.documents().chain(&troubles.unsaved))
            .filter(|it| holdings.digests(&it.id.name).is_empty());
        let unkept = Vec::from_iter(unkept.chain(sent).cloned());
        drop(early);
        judge.hear(Review {
            is_complete: self.intake.has_looked.load(SeqCst),
            holdings: &holdings,
            first,
            unkept: &unkept,
            strays: &strays,
            horizon: &horizon,
            now: self.now(),
            may_judge: self.may_judge() || !sent.is_empty(),
            is_metered: &|revision, rows| self.meter_log.is_replaced(revision, rows),
        })
    }

    /// Brings the inputs up to date with the documents that are kept. It blocks.
    pub(super) fn judge(&self) {
        let ReviewState {
            judge,
            first,
            logged,
            heard,
            ..
        } = &mut *lock(&self.intake.review_state);
        *heard = self.kept.holdings();
        let states = self.hear_documents(judge, first, &[]);
        // A first file may yet be mended in place, under the same revision.
        let holdings = self.kept.holdings();
        logged.retain(|it| judge.meter_rows().contains_key(it));
        for (id, rows) in judge.meter_rows() {
            if holdings.knows(id) && logged.insert(id.clone()) {
                self.meter_log.add_document(id.name.revision, rows);
            }
        }
        (states.into_iter()).for_each(|it| self.post.send(Event::Inputs(it)));
        let left = Left {
            has_large_documents: judge.due().iter().any(|it| holdings.get(it).is_some()),
            is_impatient: judge.is_impatient(),
        };
        super::replace_other(&self.intake.left, left);
        self.intake.heard.send_replace(());
    }

    /// Settings that are refused may only lack the network that they name.
    fn nested_networks(&self) -> Vec<String> {
        let (holdings, known) = (self.kept.holdings(), &mut *lock(&self.intake.nested));
        known.retain(|id, _| holdings.get(id).is_some());
        for Document { id, bytes, .. } in holdings.of(AreaFiles::SETTINGS) {
            let read = || {
                AreaFiles::network_file(bytes)
                    .ok()
                    .filter(|it| it.contains('/'))
            };
            known.entry(id.clone()).or_insert_with(read);
        }
        known.values().flatten().cloned().collect()
    }

    /// In both of its places, after which its documents may go. It blocks.
    pub(super) fn save_meter_log(&self) -> Result<(), String> {
        self.meter_log.save()?;
        let copied = self.meter_log.save_copy(&**self.kept.disk());
        copied.map_err(|it| format!("the meter's readings can't be kept: {it}"))
    }

    /// The same, unless they are as they were. Each document of a backlog asks for it.
    pub(super) fn judge_news(&self) {
        let heard = lock(&self.intake.review_state).heard.clone();
        if !Arc::ptr_eq(&heard, &self.kept.holdings()) {
            self.judge();
        }
    }

    /// For a document that the other copy has accepted, and that may be retired before a review.
    pub(super) fn log_meter(&self, document: &Document) {
        let name = &document.id.name;
        if let Some(Ok(rows)) = (name.file == METER).then(|| meter::parse(&document.bytes)) {
            self.meter_log.add_document(name.revision, &rows);
        }
    }

    /// Judges whatever is ready in the folder, unless that can't be read.
    pub(super) async fn take_in(self: &Arc<Self>) {
        if timeout(KEEPING, self.inlet().look()).await.is_err() {
            self.glimpse().await;
        }
        self.intake.has_looked.store(true, SeqCst);
        self.blocking(StationRunner::judge).await;
    }

    /// The same with no wait for a sync, which a busy feed would always have under way.
    pub(super) async fn glimpse(self: &Arc<Self>) {
        _ = timeout(GIVING_UP, self.read_early(true)).await;
        self.blocking(StationRunner::judge).await;
    }

    pub(super) async fn keep_taking_in(self: &Arc<Self>) -> Infallible {
        self.take_in().await;
        tokio::select! {
            biased;
            never = self.inlet().run().if_woken() => never,
            never = self.keep_judging().if_woken() => never,
            never = self.keep_reading_early().if_woken() => never,
            never = self.keep_judging_aside().if_woken() => never,
            never = self.keep_verdicts_saved().if_woken() => never,
        }
    }

    async fn keep_judging(self: &Arc<Self>) -> Infallible {
        let (mut holdings, mut troubles) = (self.kept.watch(), self.inlet().troubles());
        loop {
            holdings.mark_unchanged();
            let Troubles {
                alarms,
                fault,
                unsaved_cause,
                ..
            } = troubles.borrow_and_update().clone();
            let alarms = Vec::from_iter(alarms.into_values());
            self.fault(WHOLE_FOLDER, fault.or(unsaved_cause));
            self.warn(REVISIONS, (!alarms.is_empty()).then(|| alarms.join("; ")));
            self.blocking(StationRunner::judge).await;
            let mut left = self.intake.left.subscribe();
            let time_passes = async {
                _ = left.wait_for(|it| it.is_impatient).await;
                sleep(TICK).await;
            };
            tokio::select! {
                biased;
                () = time_passes => {}
                _ = holdings.changed() => {}
                _ = troubles.changed() => {}
            }
        }
    }

    async fn keep_verdicts_saved(self: &Arc<Self>) -> Infallible {
        const WHAT: &str = "inputs";
        let (mut heard, mut is_tidy) = (self.intake.heard.subscribe(), false);
        loop {
            heard.mark_unchanged();
            let saved = watch_disk(self, WHAT, self.save_verdicts()).await;
            let cause = saved.as_ref().err();
            self.fault(
                WHAT,
                cause.map(|it| format!("the inputs can't be kept: {it}")),
            );
            match (saved, self.kept.holdings().has_begun()) {
                (Err(_), _) => sleep(TICK).await,
                (Ok(_), false) => sleep(FIRST_POLL).await,
                (Ok(_), true) if !std::mem::replace(&mut is_tidy, true) => {
                    self.on_disk(StationRunner::remove_earlier_inputs).await;
                }
                (Ok(true), true) => _ = heard.changed().await,
                (Ok(false), true) => _ = timeout(TICK, heard.changed()).await,
            }
        }
    }

    /// Returns whether every spent document could be retired.
    pub(super) async fn save_verdicts(self: &Arc<Self>) -> io::Result<bool> {
        if !self.kept.holdings().has_begun() {
            self.begin().await?;
        }
        self.accept_noted().await?;
        if self.pair.is_some() {
            self.prepare_for_restores().await?;
        }
        let holdings = self.kept.holdings();
        let (accepted, spent) = self
            .blocking(move |it| it.verdicts_to_save(&holdings))
            .await;
        if !accepted.is_empty() {
            self.kept.accept(accepted).await?;
        }
        let (holdings, backlog, count) =
            (self.kept.holdings(), self.inlet().backlog(), spent.len());
        let spent = Vec::from_iter(spent.into_iter().filter(|it| !backlog.contains(it)));
        let are_answered = spent.len() == count;
        let is_reading = |id: &Id| id.name.file == METER && holdings.is_accepted(id);
        let (mut readings, mut spent): (Vec<_>, Vec<_>) = spent.into_iter().partition(is_reading);
        let (count, excess) = (readings.len(), readings.len().saturating_sub(MOST_UNSHARED));
        let mut places = 0..;
        readings.retain(|id| places.next() < Some(excess) || self.is_passed_on(id));
        let is_all = readings.len() == count;
        // The log has its own alarm for a failure.
        let is_logged = readings.is_empty() || self.on_disk(Self::save_meter_log).await.is_ok();
        spent.extend(readings.into_iter().filter(|_| is_logged));
        if !spent.is_empty() {
            self.kept.retire(spent).await?;
        }
        Ok(is_all && is_logged && are_answered)
    }

    /// A registry that is restored has an old note, and gives incarnations that it has given before.
    async fn prepare_for_restores(self: &Arc<Self>) -> io::Result<()> {
        let (has_all, incarnation) = self
            .ask(|it| (it.has_all_that_is_noted(), it.runs_as()))
            .await;
        if has_all && !self.kept.holdings().was_noted() {
            self.kept.mark_noted().await?;
        }
        self.kept.outrun(incarnation.unwrap_or(u64::MAX)).await
    }

    /// The documents to accept, and those to retire after that. It blocks.
    fn verdicts_to_save(&self, holdings: &Holdings) -> (Vec<Id>, Vec<Id>) {
        let ReviewState { judge, .. } = &*lock(&self.intake.review_state);
        if !holdings.has_begun() || judge.is_provisional() || !self.may_judge() {
            return Default::default();
        }
        let accepted = judge.accepted().filter(|it| !holdings.is_accepted(it));
        let spent = judge.spent().iter().filter(|it| holdings.get(it).is_some());
        (accepted.cloned().collect(), spent.cloned().collect())
    }

    /// Moves the plain files into `kept` once they are valid. Until then they can be mended in place.
    async fn begin(self: &Arc<Self>) -> io::Result<()> {
        let _turn = self.intake.first_turn.lock().await;
        let read = self.blocking(|it| first::read(&**it.kept.disk(), &it.config, &it.around));
        let first = read.await;
        // A change that is removing them shows only once it has ended.
        self.kept.keep(Vec::new()).await?;
        let sorted = self.blocking(move |station| {
            let mut review_state = lock(&station.intake.review_state);
            // A file that has just been moved is no longer there to be read.
            if !station.kept.holdings().has_begun() {
                let ids = |it: &First| Vec::from_iter(it.documents.iter().map(|it| it.id.clone()));
                review_state.is_first_changing = ids(&review_state.first) != ids(&first);
                // A file that is dated ahead of the clock must not be new at each look.
                if review_state.is_first_changing
                    || (&review_state.first.doubts, &review_state.first.strays)
                        != (&first.doubts, &first.strays)
                {
                    review_state.first = first;
                }
            }
            drop(review_state);
            station.judge();
            station.first_to_keep()
        });
        let Some((accepted, others)) = sorted.await else {
            return Ok(());
        };
        let begun = async {
            self.kept.keep(others.clone()).await?;
            self.kept.begin(accepted).await?;
            disk::offload(self.kept.disk(), move |it| first::remove_plain(it, &others)).await
        };
        let begun = begun.await;
        *lock(&self.intake.unbegun) = begun
            .as_ref()
            .err()
            .map(|it| format!("the input folder can't be written: {it}"));
        self.blocking(StationRunner::judge).await;
        begun
    }

    /// For a waiting copy that is about to follow the other. Its plain files would count as refused from
    /// then on, so they are kept unjudged, and give way to the other's like any that it had begun with.
    pub(super) async fn keep_first_files(self: &Arc<Self>) -> io::Result<()> {
        if self.kept.holdings().has_begun() || self.may_judge() {
            return Ok(());
        }
        let turn = self.intake.first_turn.clone().lock_owned().await;
        if self.kept.holdings().has_begun() {
            return Ok(());
        }
        let read = self.blocking(|it| first::read(&**it.kept.disk(), &it.config, &it.around));
        let mut documents = read.await.documents;
        // What this folder lacks says nothing of the other copy's, so it passes on no mark of that.
        documents.retain(|it| !it.bytes.is_empty());
        self.kept.keep(documents.clone()).await?;
        let remove = move |disk: &dyn disk::Disk| {
            let _turn = turn;
            first::remove_plain(disk, &documents)
        };
        disk::offload(self.kept.disk(), remove).await
    }

    /// The first documents that are accepted and the others, if it is time to begin with them.
    fn first_to_keep(&self) -> Option<(Vec<Document>, Vec<Document>)> {
        let ReviewState {
            judge,
            first,
            is_first_changing,
            ..
        } = &*lock(&self.intake.review_state);
        let may_judge = self.may_judge();
        let is_upgraded = first.accepted.iter().any(|it| is_noted(&it.name.file));
        let is_invalid = |it: &Document| !is_upgraded && judge.refuses(&it.id);
        let is_sound = judge.has_model()
            && first.doubts.is_empty()
            && !is_first_changing
            && !first.documents.iter().any(is_invalid);
        let own = BTreeSet::from_iter(judge.accepted().filter(|_| may_judge));
        let is_accepted = |it: &Document| own.contains(&it.id) || first.accepted.contains(&it.id);
        (is_sound && (may_judge || is_upgraded))
            .then(|| first.documents.iter().cloned().partition(is_accepted))
    }

    /// Says once what an operator must change.
    pub(super) fn announce_upgrade(&self) {
        let text = "inputs are now numbered documents, and a plain file that appears in the folder is \
                    refused. Have each feed PUT its files, or write them as `meter@18.csv` and then an \
                    empty `meter@18.csv.ready`. By hand, run `flexgate deliver FILE`";
        self.warn(UPGRADE, Some(text.into()));
    }
}
