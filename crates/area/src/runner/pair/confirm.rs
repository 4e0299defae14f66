//! When a sender gets 200: the active copy has accepted its document, both copies have synced it and,
//! unless it holds readings or switches, the registry has then noted it. Otherwise it gets 202.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use documents::{Answer, Holdings, Id, Kept, Name, Numbering};
use planted::Bug;
use station::inputs::{METER, is_noted};
use station::state::{Homes, Note, State, TICK};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::messages::{Request, Role, Stock};
use super::{Pair, Place};
use crate::runner::{StationRunner, lock};

/// How long the active copy waits for the other and for the registry.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a standby waits for the active copy's answer.
const RELAYING: Duration = Duration::from_millis(4500);
/// How long a document may take to reach the standby during a handover, before the note goes ahead of it.
const CROSSING: Duration = Duration::from_secs(5);

/// Counts the wishes for a fresh note. The registry takes one only from the active copy, so a note
/// that is written after a wish shows that no other had claimed the area before it.
#[derive(Default)]
pub struct NoteRequests {
    wished: watch::Sender<u64>,
    /// How many the note that is on its way answers, with its homes, and how many the registry has answered.
    sent: std::sync::Mutex<(u64, Option<Homes>)>,
    granted: watch::Sender<u64>,
}

impl NoteRequests {
    /// The registry has taken the last of [`StationRunner::next_note`], which had these homes.
    pub fn grant(&self) -> Option<Homes> {
        let (wished, homes) = lock(&self.sent).clone();
        self.granted.send_replace(wished);
        homes
    }

    async fn wish(&self) {
        let mut own = 0;
        self.wished
            .send_modify(|it| (*it, own) = (*it + 1, *it + 1));
        _ = self.granted.subscribe().wait_for(|it| *it >= own).await;
    }
}

impl StationRunner {
    /// As [`agent::Site::next_inputs`].
    pub(in crate::runner) async fn next_note(self: &Arc<Self>, noted: &[u8]) -> Vec<u8> {
        let (note_requests, noted) = (&self.note_requests, Note::decode(noted));
        let (mut wishes, mut notes) = (note_requests.wished.subscribe(), self.to_note.subscribe());
        let mut moves = self.watch_whereabouts();
        loop {
            let wished = *wishes.borrow_and_update();
            notes.mark_unchanged();
            let is_wished = wished > *note_requests.granted.borrow();
            let mut own = self.ask(State::to_note).await;
            if let Some(own) = &mut own {
                own.homes = moves.borrow_and_update().proposed.clone();
            }
            if let Some(own) = own.filter(|it| is_wished || *it != noted) {
                if let Some(pair) = self.pair.as_ref().filter(|_| own.cited() != noted.cited()) {
                    let cited = own.cited().iter();
                    let cited = Vec::from_iter(cited.map(|it| Name::new(&it.file, it.revision)));
                    pair.await_sharing(&cited, &self.inlet().shown()).await;
                    *lock(&pair.noted) = cited;
                }
                *lock(&note_requests.sent) = (wished, own.homes.clone());
                return own.encode();
            }
            tokio::select! {
                biased;
                _ = wishes.changed() => {}
                _ = notes.changed() => {}
                Ok(()) = moves.changed() => {}
            }
        }
    }

    /// How to number a plain name. Only the active copy does, so that no two get one revision.
    pub(in crate::runner) fn numbering(&self, file: &str) -> Result<Numbering, Answer> {
        let (is_waiting, incarnation, above) =
            self.step(|it| (it.is_waiting(), it.runs_as(), it.noted_revision(file)));
        let above = above.unwrap_or_default();
        match (incarnation, &self.pair) {
            (Some(incarnation), _) => Ok(Numbering { incarnation, above }),
            // No other copy numbers its files, so its senders needn't wait for the registry.
            (None, None) if !is_waiting => Ok(Numbering {
                incarnation: 0,
                above,
            }),
            (None, Some(pair)) if is_waiting => Err(Answer::Elsewhere(format!(
                "{file}: this copy is the standby. Send it to the active one, which this one \
                 reaches at {}, or number it and send it to either",
                pair.address()
            ))),
            _ => Err(Answer::Unsaved(format!(
                "{file}: this copy doesn't know yet that it runs the area. Send it again, or number it"
            ))),
        }
    }

    /// The answer to a document that this machine has synced, and has not refused.
    pub(in crate::runner) async fn confirm(self: &Arc<Self>, id: &Id) -> Answer {
        let role = self.pair.as_ref().map(|it| (it, *it.role.borrow()));
        let outcome = match role {
            Some((pair, Role::Waiting { .. })) => return self.relay(pair, id).await,
            // Its disk is from before the pool, and nothing would pass the document on.
            None if self.has_homes.load(Relaxed) && self.status.borrow().waiting.is_some() => {
                Err("a pool runs this area, and this machine has no pool.toml".into())
            }
            Some((_, Role::Unknown)) => Err("this copy has yet to reach the registry".into()),
            _ => self.secure(id).await,
        };
        outcome.map_or_else(pending, |()| Answer::Accepted)
    }

    async fn secure(self: &Arc<Self>, id: &Id) -> Result<(), String> {
        let deadline = Instant::now() + PATIENCE;
        // Just after a claim it may have yet to be judged, and be retired as invalid meanwhile.
        let mut holdings = self.kept.watch();
        let is_accepted = async { holdings.wait_for(|it| it.is_accepted(id)).await.is_ok() };
        if timeout_at(deadline, is_accepted).await != Ok(true) {
            return Err("has yet to be accepted".into());
        }
        if let Some(pair) = self
            .pair
            .as_ref()
            .filter(|_| !Bug::AnsweredOnOneDisk.is_planted())
        {
            let copied = timeout_at(deadline, pair.await_copy(&self.kept, id)).await;
            copied.map_err(|_| format!("the copy at {} has yet to sync it", pair.address()))?;
        }
        if !is_noted(&id.name.file) || Bug::AnsweredBeforeNote.is_planted() {
            return Ok(());
        }
        let noted = async {
            self.blocking(StationRunner::judge_news).await;
            let mut notes = self.to_note.subscribe();
            let reaches = |it: &Note| it.highest(&id.name.file) >= Some(id.name.revision);
            _ = notes.wait_for(|it| it.iter().any(reaches)).await;
            self.note_requests.wish().await;
        };
        (timeout_at(deadline, noted).await).map_err(|_| "the registry has yet to note it".into())
    }

    /// Only the active copy can tell.
    async fn relay(self: &Arc<Self>, pair: &Pair, id: &Id) -> Answer {
        let ask = async {
            self.share(pair).await?;
            pair.call(Request::Judge(id.clone())).await
        };
        let answer = timeout(RELAYING, ask).await.ok().and_then(Result::ok);
        answer.unwrap_or_else(|| {
            let address = pair.address();
            pending(format!("the copy at {address} has yet to accept it"))
        })
    }

    /// Whether this copy is a standby that has synced all of these, with their verdicts.
    pub(super) fn has_synced(&self, pair: &Pair, ids: &[Id]) -> bool {
        let own = self.kept.holdings();
        !matches!(*pair.role.borrow(), Role::Active { .. })
            && ids.iter().all(|it| own.knows(it) && own.is_accepted(it))
    }

    /// The answer to a document that was sent to the standby.
    pub(super) async fn answer_relayed(
        self: &Arc<Self>,
        pair: &Pair,
        id: &Id,
    ) -> anyhow::Result<Answer> {
        let is_active = matches!(*pair.role.borrow(), Role::Active { .. });
        anyhow::ensure!(is_active && self.kept.holdings().knows(id), "it can't tell");
        Ok(self.answer_for(id).await)
    }
}

impl Pair {
    pub fn note_correction(&self) {
        self.corrected_at.send_replace(Some(Instant::now()));
    }

    /// No note waits once rows have been taken back. A successor had better hold than bring them back.
    async fn await_sharing(&self, cited: &[Name], own: &Holdings) {
        let mut corrected_at = self.corrected_at.subscribe();
        tokio::select! {
            biased;
            _ = corrected_at.wait_for(|it| it.is_some_and(|it| it.elapsed() < CROSSING)) => {}
            () = self.await_standby(cited, own) => {}
        }
    }

    /// A successor holds while it lacks a noted document, so during a handover the standby has each one
    /// first. A pool may begin a handover at any time, so there that goes for any standby that keeps up.
    async fn await_standby(&self, cited: &[Name], own: &Holdings) {
        let has_record = lock(&self.shortfall).has_arrived(pool::Holding::Record);
        let keeps_up = has_record && !self.lacks_update() && !self.is_filling();
        if !(lock(&self.looks).is_under_way() || self.place.is_some() && keeps_up) {
            return;
        }
        let (mut heard, began) = (self.heard.subscribe(), Instant::now());
        let has_all = |it: &Option<Stock>| it.iter().all(|it| lacking(cited, own, it).is_none());
        while timeout(TICK, heard.wait_for(has_all)).await.is_err() {
            let has_failed = lock(&self.shortfall).has_failed(pool::Holding::Record);
            let looks = lock(&self.looks);
            let is_worth_it = looks.is_under_way() && !has_failed && began.elapsed() < CROSSING;
            if !(is_worth_it || looks.may_have_given_way()) {
                break;
            }
        }
    }

    /// Why a successor would hold, if the note has gone ahead of the standby all the same.
    pub fn lack_of_noted(&self, own: &Holdings) -> Option<String> {
        let (noted, heard) = (lock(&self.noted).clone(), self.heard.borrow().clone()?);
        let name = lacking(&noted, own, &heard)?;
        Some(format!("the copy at {} lacks {name}", self.address()))
    }

    /// It asks afresh, since the other copy may have lost its disk since it last spoke.
    async fn await_copy(&self, kept: &Kept, id: &Id) {
        let mut heard = self.heard.subscribe();
        loop {
            if self.place.iter().any(Place::needs_no_standby) {
                return;
            }
            let own = kept.holdings();
            // One that has been replaced is as safe as those that replaced it.
            let ids = match own.is_retired(id) && id.name.file != METER {
                true => Vec::from_iter(own.of(&id.name.file).map(|it| it.id.clone())),
                false => vec![id.clone()],
            };
            let ids = ids.into_iter().filter(|it| own.is_accepted(it));
            if let Ok(true) = self.call(Request::Has(ids.collect())).await {
                return;
            }
            _ = timeout(TICK / 2, heard.changed()).await;
        }
    }
}

/// One of the `cited` for which the other copy would wait, and this one doesn't.
fn lacking<'a>(cited: &'a [Name], own: &Holdings, theirs: &Stock) -> Option<&'a Name> {
    cited.iter().find(|cited| {
        let is_met = |it: &Id| it.name.file == cited.file && it.name.revision >= cited.revision;
        own.documents().any(|it| is_met(&it.id)) && !theirs.inventory.held.keys().any(is_met)
    })
}

fn pending(cause: String) -> Answer {
    Answer::Pending(format!("it is saved on this machine, but {cause}"))
}
