//! Documents that were sent and found valid, and that the disk has yet to take.
//!
//! Their senders may give up, and outputs that they make wrong must not wait for a sync. So they are shown
//! to the role once they are overdue, and are tried until they are saved.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::MutexGuard;
use tokio::time::{sleep, timeout};

use super::Inlet;
use crate::{Document, Holdings};

/// How long the disk may keep others waiting.
const OVERDUE: Duration = Duration::from_millis(400);
const TRY_AGAIN: Duration = Duration::from_secs(1);
/// Of each file. The senders of lower ones have been told to send them again.
const MOST: usize = 8;

type Turn<'a> = Vec<MutexGuard<'a, ()>>;

impl Inlet {
    pub(super) async fn turn_for(&self, files: &[&str]) -> Turn<'_> {
        let mut held = Vec::new();
        for (turn, is_reading) in self.turns.iter().zip([true, false]) {
            if files
                .iter()
                .any(|it| self.kept.rules().is_reading(it) == is_reading)
            {
                held.push(turn.lock().await);
            }
        }
        held
    }

    /// What a new document comes after. It waits a moment for a change that is under way.
    pub(super) async fn received(&self) -> Holdings {
        _ = timeout(OVERDUE, self.kept.settled()).await;
        let unsaved = self.unsaved.borrow().clone();
        self.holdings_with(unsaved)
    }

    /// What is kept, and what is shown to the role though it isn't. Another copy needs both.
    pub fn shown(&self) -> Arc<Holdings> {
        let overdue = self.troubles.borrow().unsaved.clone();
        match overdue.is_empty() {
            true => self.kept.holdings(),
            false => self.holdings_with(overdue).into(),
        }
    }

    fn holdings_with(&self, unsaved: Vec<Document>) -> Holdings {
        let mut all = Holdings::clone(&self.kept.holdings());
        for document in unsaved {
            if !all.knows(&document.id) {
                all.hold(document);
            }
        }
        all
    }

    /// Gives up the `turn` if the disk is slow.
    pub(super) async fn keep_in_turn(
        &self,
        documents: Vec<Document>,
        turn: Turn<'_>,
    ) -> io::Result<()> {
        let mut keep = std::pin::pin!(self.kept.keep(documents));
        let kept = timeout(OVERDUE, &mut keep).await;
        drop(turn);
        match kept {
            Ok(kept) => kept,
            Err(_) => keep.await,
        }
    }

    pub(super) fn expect(&self, documents: &[Document]) {
        let holdings = self.kept.holdings();
        self.unsaved.send_modify(|all| {
            all.extend_from_slice(documents);
            all.retain(|it| !holdings.knows(&it.id));
            all.sort_by(|a, b| a.id.cmp(&b.id));
            all.dedup_by(|a, b| a.id == b.id);
            let files = all.chunk_by(|a, b| a.id.name.file == b.id.name.file);
            let highest = files.flat_map(|it| &it[it.len().saturating_sub(MOST)..]);
            *all = highest.cloned().collect();
        });
    }

    pub(super) async fn keep_showing_unsaved(&self) -> Infallible {
        let mut unsaved = self.unsaved.subscribe();
        loop {
            let is_shown = !self.troubles.borrow().unsaved.is_empty();
            _ = unsaved.wait_for(|it| is_shown || !it.is_empty()).await;
            let seen = Vec::from_iter(unsaved.borrow().iter().map(|it| it.id.clone()));
            sleep(OVERDUE).await;
            self.expect(&[]);
            let mut overdue = unsaved.borrow().clone();
            overdue.retain(|it| seen.contains(&it.id));
            self.troubles.send_if_modified(|it| {
                it.unsaved_cause.take_if(|_| overdue.is_empty());
                std::mem::replace(&mut it.unsaved, overdue) != it.unsaved
            });
        }
    }

    pub(super) async fn keep_saving_unsaved(&self) -> Infallible {
        let mut troubles = self.troubles.subscribe();
        loop {
            _ = troubles.wait_for(|it| !it.unsaved.is_empty()).await;
            sleep(TRY_AGAIN).await;
            let overdue = troubles.borrow().unsaved.clone();
            let failure = self.kept.keep(overdue).await.err();
            let failure =
                failure.map(|it| format!("documents that were sent can't be saved: {it}"));
            (self.troubles).send_if_modified(|it| {
                let failure = failure.filter(|_| !it.unsaved.is_empty());
                std::mem::replace(&mut it.unsaved_cause, failure) != it.unsaved_cause
            });
        }
    }
}
