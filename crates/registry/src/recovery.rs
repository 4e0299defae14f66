//! Brings a starting replica up to date before it takes any part in Raft.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use planted::Bug;
use protocol::Revoked;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::Unavailable;
use crate::archive::Held;
use crate::belonging::Belonging;
use crate::consensus::{Image, LogStore, Node};
use crate::payloads::{Fetcher, Stocktake};
use crate::peers::{Peers, call};
use crate::rule::{
    Answer, Census, Choice, ClusterId, ReplicaId, Round, Unsure, Verdict, is_majority,
};
use crate::store::{Purpose, lock};

const RETRY: Duration = Duration::from_millis(100);
const REPORT_EVERY: Duration = Duration::from_secs(10);
const REVIEW_EVERY: Duration = Duration::from_secs(5);

/// Passes an administrator's override on to another waiting replica.
#[derive(Serialize, Deserialize)]
pub struct Override;
call!(Override -> (), Control, 1);

/// Asks a replica what it holds.
#[derive(Serialize, Deserialize)]
pub struct Recover;
call!(Recover -> Holdings, Control, 1);

#[derive(Serialize, Deserialize)]
pub struct Holdings {
    answer: Answer,
    /// The addresses in its log.
    addresses: BTreeMap<ReplicaId, String>,
    log_bytes: usize,
}

/// Asks for a log of about this many bytes.
#[derive(Serialize, Deserialize)]
pub struct CopyLog(usize);
call!(CopyLog -> Image, Bulk, 5, fn reply_bytes(&self) -> usize {
    self.0
});

impl CopyLog {
    /// Asks that replica how large its log is.
    pub async fn of(peers: &Peers, source: ReplicaId) -> io::Result<Self> {
        Ok(Self(peers.call(source, Recover).await?.log_bytes))
    }
}

pub struct Recovery {
    id: ReplicaId,
    log: LogStore,
    node: Arc<Node>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
    stocktake: Arc<Stocktake>,
    pub belonging: Belonging,
    revoked: Revoked,
    /// Held while recovery or the forming of a cluster may replace the log.
    starting: Mutex<()>,
    /// Whether an administrator has told it to stop waiting.
    forced: AtomicBool,
    /// Whether its last census left even an override no cluster to enter.
    is_torn: AtomicBool,
    /// The size of the largest log that it has heard of.
    log_bytes: AtomicUsize,
}

impl Recovery {
    pub fn new(
        node: &Arc<Node>,
        peers: &Arc<Peers>,
        fetcher: &Arc<Fetcher>,
        stocktake: &Arc<Stocktake>,
        belonging: Belonging,
        revoked: Revoked,
    ) -> Self {
        Self {
            id: node.id,
            log: node.log.clone(),
            node: node.clone(),
            peers: peers.clone(),
            fetcher: fetcher.clone(),
            stocktake: stocktake.clone(),
            belonging,
            revoked,
            starting: Mutex::new(()),
            forced: AtomicBool::new(false),
            is_torn: AtomicBool::new(false),
            log_bytes: AtomicUsize::new(0),
        }
    }

    /// This replica's answer to one that is starting.
    pub async fn answer(&self) -> io::Result<Holdings> {
        let life = self.peers.life();
        (self.belonging.memory).update(|it| it.starts.note_answer(&life))?;
        let may_forget = !self.peers.has_saved_boots().await;
        Ok(Holdings {
            answer: Answer {
                may_forget,
                ..self.belonging.answer()
            },
            addresses: self.log.addresses(),
            log_bytes: self.log.bytes()?,
        })
    }

    /// Makes it join with the answers that it can get, though they are too few.
    pub fn force(&self) {
        self.forced.store(true, Ordering::Relaxed);
    }

    /// The same, at another replica's word. One that couldn't obey refuses, so that the next is asked.
    pub fn take_override(&self) -> anyhow::Result<()> {
        ensure!(
            !self.is_torn.load(Ordering::Relaxed),
            "it can't tell which cluster is meant"
        );
        self.force();
        Ok(())
    }

    /// Tells as many waiting replicas to do the same as it takes for a majority to run. The rest
    /// then join by the ordinary rule.
    pub async fn pass_on_override(&self) {
        let ask = |id| async move { Some((id, self.peers.call(id, Recover).await.ok()?)) };
        let answers = join_all(self.peers.others().into_iter().map(ask)).await;
        let (running, waiting): (Vec<_>, Vec<_>) =
            (answers.into_iter().flatten()).partition(|(_, it)| it.answer.running);
        let mut running = BTreeSet::from_iter(running.iter().map(|it| it.0).chain([self.id]));
        let voters = self.log.voters();
        for (id, _) in waiting {
            let is_needed = voters.iter().any(|set| set.contains(&id))
                && !is_majority(&voters, |id| running.contains(&id));
            if is_needed && self.peers.call(id, Override).await.is_ok() {
                running.insert(id);
            }
        }
    }

    /// Gives this replica the log of a new cluster, unless any of them has a log. All must answer.
    pub async fn found(&self, members: BTreeMap<ReplicaId, String>) -> anyhow::Result<()> {
        let _turn = self.starting.lock().await;
        if self.node.has_joined() {
            return Ok(());
        }
        // A replica with an empty disk has only its config to find the others by.
        let (me, known) = (self.id, self.peers.others());
        for id in members.keys().filter(|&&id| id != me) {
            ensure!(
                known.contains(id),
                "`replicas` in replica {me}'s config lacks {id}"
            );
        }
        let census = self.belonging.census(|_| false).await;
        if census.verdict(false) == Err(Unsure::Unformed) {
            let silent = self.silent(|id| census.cards.contains_key(&id));
            ensure!(silent.is_empty(), "replicas {silent:?} don't answer");
            let mut image = Image::founding(members)?;
            let random = self.peers.own_boot().next_process() as u64;
            let cluster = ClusterId::minted(image.cluster.name, random);
            // A disk of an earlier cluster with the same certificates may yet turn up.
            (image.cluster, image.ballot) = (cluster, census.preview(None).new_era());
            self.log.adopt(image).await?;
            tracing::info!(%cluster, "formed a new cluster");
        }
        Ok(())
    }

    /// Returns once this replica holds all that it may have forgotten.
    ///
    /// Whatever else a start waits for comes `meanwhile`, since the last look at the disk must be last.
    pub async fn recover(&self, meanwhile: impl Future<Output = ()>) -> io::Result<()> {
        self.recover_log().await?;
        meanwhile.await;
        let replayed = self.log.image().replay()?;
        self.revoked.suspect(&replayed.state.ledger);
        if !Bug::VoteBeforePayloads.is_planted() {
            self.recover_payloads(&replayed.held()?).await;
        }
        self.stocktake.end_recovery();
        Ok(())
    }

    /// Fetches the payloads that the recovered log names, and not those of later entries, so this
    /// ends however busy the cluster is. A replica gives out payloads whether it runs or not, so
    /// those that start together never wait for each other here.
    async fn recover_payloads(&self, held: &Held) {
        let mut next_report = Instant::now();
        loop {
            // All disks fill together, so it may take the reserve to get a majority running.
            let lack = self.stocktake.sweep(held, Purpose::Schedule).await;
            // The disk may have lost what was fetched, in all the time that this can take.
            let store = &self.fetcher.store;
            let has_kept =
                store.check_packs(usize::MAX).await.is_ok() && store.losses() == lack.losses;
            if (lack.delayed == 0 && has_kept) || self.forced.load(Ordering::Relaxed) {
                if lack.total() > 0 {
                    tracing::error!(count = lack.total(), "joining without some payloads");
                }
                return;
            }
            if Instant::now() >= next_report {
                next_report = Instant::now() + REPORT_EVERY;
                tracing::warn!(count = lack.delayed, lack.cause, "waiting for payloads");
            }
            sleep(RETRY).await;
        }
    }

    async fn recover_log(&self) -> io::Result<()> {
        let (mut next_report, mut before_override) = (Instant::now() + REPORT_EVERY, None);
        let is_forced = || self.forced.load(Ordering::Relaxed);
        loop {
            let turn = self.starting.lock().await;
            self.peers.unsettle();
            // A silent replica costs a census and a round a timeout each, and an override can't wait for both.
            let mut census = match before_override.take().filter(|_| is_forced()) {
                Some(census) => census,
                None => self.belonging.census(Census::is_settled).await,
            };
            let forced = is_forced();
            let entered = self.belonging.enter(&mut census, forced).await?;
            (self.is_torn).store(census.verdict(true).is_err(), Ordering::Relaxed);
            let round = match entered {
                Ok(_) => Ok(self.ask_around(&census).await),
                Err(unsure) => Err(unsure),
            };
            if let (Ok(cluster), Ok(round)) = (entered, &round)
                && let Some(choice) = self.choose(round, forced)
                && self.peers.settle(round.boots())
                && let Some(image) = self.copy(round, choice, forced).await?
            {
                let (source, index) = (choice.source, choice.last.index);
                tracing::info!(source, index, %cluster, "recovered");
                self.peers.set_era(image.ballot.era(), false);
                self.log.adopt(Image { cluster, ..image }).await?;
                *lock(&self.belonging.founded) = round.founded(choice);
                let life = self.peers.life();
                return (self.belonging.memory).update(|it| it.starts.settle(&life, round));
            }
            drop(turn);
            if Instant::now() >= next_report {
                next_report += REPORT_EVERY;
                match round {
                    Ok(round) => self.report_wait(&round),
                    Err(unsure) => self.report_unsure(&census, unsure),
                }
            }
            before_override = (!forced).then_some(census);
            sleep(RETRY).await;
        }
    }

    /// Where acknowledged entries may be given up, a new era begins. Otherwise a disk that turned
    /// up with them could have the better log, and undo all that came since.
    fn choose(&self, round: &Round, forced: bool) -> Option<Choice> {
        let mut choice = match self.safe_choice(round) {
            // A newly formed cluster has one entry, which only one replica holds at first.
            Some(choice) if choice.last.index > 0 && round.majority_is_empty(choice) => {
                tracing::warn!("most disks are empty: whatever only they held is lost");
                choice
            }
            // The history that it replaces may have begun an era since `restore` was run.
            Some(choice) if choice.is_restored() => choice,
            None if forced => {
                // An override says to stop waiting, but not which of two clusters is meant.
                let best = (round.best_so_far()).filter(|&it| round.rival(it).is_none())?;
                tracing::warn!(
                    "joining on an administrator's override: whatever only the silent replicas hold is lost"
                );
                best
            }
            choice => return choice,
        };
        choice.ballot = round.new_era();
        Some(choice)
    }

    /// A lone founder's disk may be from before the cluster grew. If its landmark went back with
    /// it, only its config can show that.
    fn safe_choice(&self, round: &Round) -> Option<Choice> {
        let listed = || self.peers.listed().into_keys();
        let has_heard_all = || listed().all(|id| round.has_heard(id));
        let is_founder = |choice| round.is_lone_voter(choice) && self.log.image().is_as_founded();
        let fits = |&choice: &Choice| round.fits_config(choice, listed());
        (round.safe_choice().filter(fits)).filter(|&choice| !is_founder(choice) || has_heard_all())
    }

    /// Asks the other replicas until the answers are enough, or all have answered or failed.
    ///
    /// Unless the choice is plain, it first hears all that have just answered the census.
    async fn ask_around(&self, census: &Census) -> Round {
        loop {
            let boots = self.peers.fingerprint();
            let mut round = Round::new(self.id, boots, self.belonging.answer());
            let mut asked = BTreeSet::new();
            let mut awaited = BTreeSet::from_iter(census.cards.keys().copied());
            awaited.remove(&self.id);
            let mut calls = FuturesUnordered::new();
            let ask = async |id| (id, self.peers.call_under(boots, id, Recover).await);
            while self.peers.fingerprint() == boots
                && !(self.safe_choice(&round))
                    .is_some_and(|it| round.is_plain(it) || awaited.is_empty())
            {
                let others = self.peers.others().into_iter();
                calls.extend(others.filter(|&id| asked.insert(id)).map(&ask));
                let Some((id, answer)) = calls.next().await else {
                    break;
                };
                awaited.remove(&id);
                if let Ok(theirs) = answer {
                    (self.log_bytes).fetch_max(theirs.log_bytes, Ordering::Relaxed);
                    round.record(id, boots, theirs.answer);
                    if round.has_heard(id) {
                        self.peers.learn_addresses(theirs.addresses);
                    }
                }
            }
            if self.peers.fingerprint() == boots {
                return round;
            }
        }
    }

    /// The chosen log under the chosen ballot, or `None` if it can't be had just now.
    async fn copy(&self, round: &Round, choice: Choice, forced: bool) -> io::Result<Option<Image>> {
        if Bug::VoteAfterWipe.is_planted() && self.log.last_index().is_some() {
            return Ok(Some(self.log.image()));
        }
        let Some(mut image) = self.chosen_log(round, choice).await else {
            return Ok(None);
        };
        image.ballot = image.ballot.max(choice.ballot);
        if image.snapshot.is_some() {
            let held = image.replay()?.held()?;
            if let Err(error) = self.fetcher.fetch_archive(&held, &image.voters()).await {
                tracing::warn!(%error, "part of the archive is out of reach");
                return Ok(forced.then_some(image));
            }
        }
        Ok(Some(image))
    }

    async fn chosen_log(&self, round: &Round, choice: Choice) -> Option<Image> {
        if choice.source == self.id {
            return Some(self.log.image());
        }
        let copy = CopyLog(self.log_bytes.load(Ordering::Relaxed));
        let image = self.peers.call_under(round.boots(), choice.source, copy);
        // A follower's log shrinks for a moment when a new leader overwrites its end.
        (image.await.ok()).filter(|image| image.last() >= Some(choice.last))
    }

    /// A revocation that was never committed may name a replica that this one needs to hear, and
    /// so to find that out. Another's newer log then settles it.
    pub async fn review_suspicions(&self) {
        loop {
            sleep(REVIEW_EVERY).await;
            if self.revoked.has_shunned_a_suspect() {
                _ = self.learn_revocations().await;
            }
        }
    }

    /// The revocations of the log that an override would start from.
    pub async fn learn_revocations(&self) -> anyhow::Result<Revoked> {
        let census = self.belonging.census(|_| false).await;
        let cluster = match census.verdict(true) {
            Ok(Verdict::Enter(cluster) | Verdict::GiveWay(cluster)) => cluster,
            Err(unsure) => bail!("an override has no log to start from, since {unsure}"),
        };
        let choice = census.preview(Some(cluster)).best_so_far();
        let source = choice
            .context("an override has no log to start from")?
            .source;
        let image = match source == self.id {
            true => self.log.image(),
            false => (self.log_of(source).await)
                .map_err(|_| Unavailable::because("the best log is out of reach"))?,
        };
        let (ledger, all) = (image.replay()?.state.ledger, Revoked::default());
        self.revoked.suspect(&ledger);
        all.learn(&ledger);
        Ok(all)
    }

    async fn log_of(&self, source: ReplicaId) -> io::Result<Image> {
        let bytes = self
            .peers
            .call_any_cluster(source, Recover)
            .await?
            .log_bytes;
        self.peers.call_any_cluster(source, CopyLog(bytes)).await
    }

    fn silent(&self, has_heard: impl Fn(ReplicaId) -> bool) -> Vec<ReplicaId> {
        let others = self.peers.others().into_iter();
        others.filter(|&id| !has_heard(id)).collect()
    }

    fn report_unsure(&self, census: &Census, unsure: Unsure) {
        if self.peers.others().is_empty() {
            tracing::warn!("waiting to be formed: `replicas` in the config lists no other to ask");
        } else {
            let silent = self.silent(|id| census.cards.contains_key(&id));
            tracing::warn!(?silent, "waiting, since {unsure}");
        }
    }

    fn report_wait(&self, round: &Round) {
        let silent = self.silent(|id| round.has_heard(id));
        let foreign = self.peers.foreign();
        if !foreign.is_empty() {
            tracing::warn!(
                ?silent,
                "waiting: replicas {foreign:?} hold another cluster's history than this one does. Empty the state folder of any that is from a test cluster"
            );
        } else if let Some(doubt) = round.best_so_far().and_then(|best| round.doubt(best)) {
            tracing::warn!(
                ?silent,
                "waiting, since {doubt}: if no other replica can start, see `admin force-join`"
            );
        } else if let Some(choice) = round.safe_choice()
            && !round.fits_config(choice, self.peers.listed().into_keys())
        {
            tracing::warn!(
                ?silent,
                "waiting, since {}",
                Unsure::Unlisted(choice.source)
            );
        } else if let Some(id) = round.forgetful().next() {
            tracing::warn!(
                ?silent,
                "waiting for replica {id} to save word of this start: is its disk full or stuck?"
            );
        } else {
            tracing::warn!(
                ?silent,
                "waiting for a running majority, or for all the others: if those are gone for good, see `admin force-join`"
            );
        }
    }
}
