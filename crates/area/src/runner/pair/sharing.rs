//! Each copy gives the other the documents that it lacks, with the verdicts on them.
//!
//! It is the same in every role, and any part of it may be lost, repeated or late. So a document gets
//! to the copy that runs the area even while neither reaches the registry.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::SystemTime;

use agent::Site;
use anyhow::{Result, ensure};
use documents::{Document, Holdings, Id, Inventory};
use station::inputs::{METER, TIE_SWITCHES, is_noted};
use station::state::{Event, NoteCitations, TICK};
use tokio::time::{sleep, timeout_at};

use super::messages::{Offer, Origin, Reply, Request, Role, Stock};
use super::sender::UPDATE_EVERY;
use super::{Pair, first};
use crate::runner::{StationRunner, lock};

/// A call carries at least one document, and otherwise no more than this.
const BATCH_BYTES: usize = 256 << 20;
/// After so many calls in a row, the journal gets its turn.
const MOST_CALLS: usize = 4;

impl Stock {
    /// Whether its copy has accepted this, and holds it or what has replaced it.
    pub fn has_accepted(&self, id: &Id) -> bool {
        self.inventory.held.get(id) == Some(&true) || self.spent.contains(&(id.clone(), true))
    }

    pub fn has_had(&self, id: &Id) -> bool {
        self.inventory.holds(id) || self.spent.iter().any(|it| it.0 == *id)
    }

    /// Whether its copy lacks a document of these, or the verdict on one.
    fn lacks_some_of(&self, own: &Holdings) -> bool {
        self.inventory.lacks_facts_of(own)
            || own.documents().any(|Document { id, .. }| {
                let is_held = self.inventory.holds(id) && !own.is_accepted(id);
                !(is_held || self.inventory.held.get(id) == Some(&true))
                    && self.spent.iter().all(|it| it.0 != *id)
            })
    }
}

impl Pair {
    /// Only a copy that has heard the note, and waits, knows that the other is the one to follow.
    fn weigh(&self, mut theirs: Stock) -> Stock {
        theirs.is_active &= self.is_waiting();
        theirs
    }

    fn stock_of(&self, own: &Holdings, theirs: &Inventory) -> Stock {
        Stock {
            is_active: matches!(*self.role.borrow(), Role::Active { .. }),
            inventory: own.inventory(),
            spent: spent_for(own, theirs),
            strangers: first::strangers(own, theirs),
            replaced: lock(&self.replaced).clone(),
        }
    }

    fn their_inventory(&self) -> Inventory {
        let heard = self.heard.borrow();
        (heard.as_ref()).map_or_else(Inventory::default, |it| it.inventory.clone())
    }

    /// Whether the other copy has yet to hear of a document, a verdict or a retirement.
    pub(super) fn has_news(&self, own: &Holdings) -> bool {
        (self.heard.borrow().iter())
            .all(|it| it.lacks_some_of(own) || !own.spent_in(&it.inventory).is_empty())
    }

    /// Whether the other copy was last known to hold the same documents, but for the meter's.
    pub(super) fn has_same_documents(&self, own: &Holdings) -> bool {
        let [mut own, mut theirs] = [own.inventory().held, self.their_inventory().held];
        for held in [&mut own, &mut theirs] {
            held.retain(|id, _| id.name.file != METER);
        }
        own == theirs
    }

    /// The delivered documents that the other copy was last known to lack.
    pub(super) fn unshared(&self, own: &Holdings) -> Vec<Id> {
        let heard = self.heard.borrow();
        let is_lacking = |id: &&Id| !first::is_first(id) && heard.iter().any(|it| !it.has_had(id));
        let ids = own.documents().map(|it| &it.id);
        ids.filter(is_lacking).cloned().collect()
    }

    /// A document that the other copy has been unable to pass on.
    pub(super) fn awaited(&self, own: &Holdings) -> Option<Id> {
        let mut theirs = self.their_inventory().held.into_keys();
        theirs.find(|it| !own.knows(it))
    }
}

impl StationRunner {
    /// Whether the other copy has no need of this one's bytes.
    pub(in crate::runner) fn is_passed_on(&self, id: &Id) -> bool {
        let is_alone = self.pool_place().is_some_and(|it| it.is_alone);
        is_alone
            || (self.pair.iter()).all(|it| it.heard.borrow().iter().any(|it| it.has_accepted(id)))
    }

    /// The active copy shares before each update, and any other whenever it has something to give.
    pub(super) async fn keep_sharing(self: &Arc<Self>, pair: &Pair) -> Infallible {
        let (mut holdings, mut heard) = (self.kept.watch(), pair.heard.subscribe());
        loop {
            holdings.mark_unchanged();
            let own = self.inlet().shown();
            let is_due = (heard.borrow_and_update().iter()).all(|it| it.lacks_some_of(&own));
            if is_due && self.share(pair).await.is_err() {
                sleep(TICK).await;
                continue;
            }
            if is_due {
                heard.mark_unchanged();
            }
            let change = async {
                tokio::select! {
                    biased;
                    _ = holdings.changed() => {}
                    _ = heard.changed() => {}
                }
            };
            _ = timeout_at(idling::rest(UPDATE_EVERY).deadline(), change).await;
        }
    }

    pub(super) async fn share(self: &Arc<Self>, pair: &Pair) -> Result<()> {
        let (mut wanted, partner) = (Vec::new(), pair.partner());
        for _ in 0..MOST_CALLS {
            let own = self.inlet().shown();
            let theirs = pair.their_inventory();
            let stock = pair.stock_of(&own, &theirs);
            // A feed that is quicker than the link would replace each document before it is asked for.
            if wanted.iter().any(|it| own.is_retired(it)) {
                let newer = own.lacking_in(&theirs).into_iter().map(|it| it.id);
                wanted.extend(newer.filter(|it| !first::is_first(it)));
            }
            let offer = Offer {
                documents: own.batch(&wanted, BATCH_BYTES),
                stock: stock.clone(),
                clock: self.now().files,
            };
            let reply: Reply = pair.call(Request::OutputsLock(offer)).await?;
            ensure!(pair.partner() == partner, "it has another standby now");
            wanted = reply.wanted;
            let is_told = spent_for(&own, &reply.stock.inventory) == stock.spent
                && first::strangers(&own, &reply.stock.inventory) == stock.strangers;
            pair.heard.send_replace(Some(reply.stock.clone()));
            pair.replied.send_replace(Some(reply.stock));
            if wanted.is_empty() && is_told {
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn take_share(
        self: &Arc<Self>,
        pair: &Pair,
        origin: &Origin,
        offer: Offer,
    ) -> Result<Reply> {
        let (theirs, now) = (pair.weigh(offer.stock), self.now().files);
        let mut documents = offer.documents;
        for document in &mut documents {
            // The clocks may differ, so it keeps its age.
            let age = offer.clock.duration_since(document.arrived);
            let arrived = now.checked_sub(age.unwrap_or_default());
            document.arrived = arrived.unwrap_or(now).max(SystemTime::UNIX_EPOCH);
        }
        let note = (self.take_stock(pair, &theirs, documents, pair.is_partner(origin))).await;
        if pair.is_partner(origin) {
            pair.heard.send_replace(Some(theirs.clone()));
        }
        let note = note?;
        let own = self.kept.holdings();
        let is_wanted = |it: &&Id| !own.knows(it) && is_welcome(it, &own, &theirs, &note);
        let wanted = theirs.inventory.held.keys().filter(is_wanted).cloned();
        Ok(Reply {
            wanted: (wanted.chain(own.bases_wanted_from(&theirs.inventory))).collect(),
            stock: pair.stock_of(&own, &theirs.inventory),
        })
    }

    /// Takes the verdicts in the other copy's replies. It is apart from [`Self::share`], since a disk that
    /// is full or hangs here must not keep the journal from the copy that would take over.
    pub(super) async fn keep_following(self: &Arc<Self>, pair: &Pair) -> Infallible {
        let mut replied = pair.replied.subscribe();
        loop {
            let theirs = replied.borrow_and_update().clone();
            if let Some(theirs) = theirs {
                // A failure raises a fault, and the next reply is another try.
                _ = self
                    .take_stock(pair, &pair.weigh(theirs), Vec::new(), true)
                    .await;
            }
            _ = replied.changed().await;
        }
    }

    async fn note_citations(self: &Arc<Self>, others: impl Iterator<Item = Id>) -> NoteCitations {
        let own = self.kept.holdings();
        let all = own.documents().map(|it| it.id.clone()).chain(others);
        let networks = Vec::from_iter(all.filter(|it| !it.name.file.ends_with(".csv")));
        self.ask(|it| it.note_citations(networks)).await
    }

    /// Only an active copy's verdict gets a document into the note, so that is a verdict too.
    pub(in crate::runner) async fn accept_noted(self: &Arc<Self>) -> std::io::Result<()> {
        let own = self.kept.holdings();
        let mut ids = Vec::from_iter(own.documents().map(|it| it.id.clone()));
        ids.retain(|it| !own.is_accepted(it));
        if !ids.is_empty() {
            let note = self.note_citations(std::iter::empty()).await;
            ids.retain(|it| note.vouches_for(it));
            self.kept.accept(ids).await?;
        }
        Ok(())
    }

    /// Gives the note that it went by.
    async fn take_stock(
        self: &Arc<Self>,
        pair: &Pair,
        stock: &Stock,
        documents: Vec<Document>,
        is_partner: bool,
    ) -> Result<NoteCitations> {
        let note = self
            .note_citations(stock.inventory.held.keys().cloned())
            .await;
        let before = self.kept.holdings();
        let saved = self.save_stock(stock, documents, &note).await;
        let own = self.kept.holdings();
        let mut ties = stock.inventory.held.keys();
        let has_ties = ties.all(|it| it.name.file != TIE_SWITCHES || own.knows(it));
        if let Err(error) = &saved {
            self.fault(OTHERS, Some(format!("the {OTHERS} can't be kept: {error}")));
        } else if stock
            .inventory
            .held
            .keys()
            .all(|it| own.knows(it) || first::is_first(it))
        {
            self.fault(OTHERS, None);
        }
        saved?;
        self.inlet().show_conflicts();
        let replaced = self.kept.replaced().await.unwrap_or_default();
        *lock(&pair.replaced) = first::unsettled(&own, replaced);
        if own != before {
            self.blocking(StationRunner::judge).await;
        }
        if has_ties && is_partner {
            self.post.send(Event::NoOtherSwitches);
        }
        Ok(note)
    }

    async fn save_stock(
        self: &Arc<Self>,
        theirs: &Stock,
        mut documents: Vec<Document>,
        note: &NoteCitations,
    ) -> std::io::Result<()> {
        if theirs.inventory.has_begun {
            self.keep_first_files().await?;
        }
        for id in first::losers(&self.kept.holdings(), theirs, note) {
            tracing::warn!(file = id.name.file, "the other copy began with another");
            self.kept.set_aside(id).await?;
        }
        let own = self.kept.holdings();
        let bases = Vec::from_iter(documents.extract_if(.., |it| !theirs.inventory.holds(&it.id)));
        documents.retain(|it| is_welcome(&it.id, &own, theirs, note));
        // First, so that no crash leaves the two with no alarm.
        let noted = documents.iter().filter(|it| is_noted(&it.id.name.file));
        self.kept
            .note_rivals(noted, |it| theirs.has_had(it))
            .await?;
        self.kept.keep(documents).await?;
        if !bases.is_empty() {
            self.kept.keep_bases(bases).await?;
        }
        // The meter's log must have a document's rows before its bytes go.
        let spent = theirs
            .spent
            .iter()
            .filter(|it| it.1 && it.0.name.file == METER);
        let spent = Vec::from_iter(spent.filter_map(|it| own.get(&it.0)).cloned());
        if !spent.is_empty() {
            let log = move |station: &Self| {
                spent.iter().for_each(|it| station.log_meter(it));
                station.save_meter_log()
            };
            self.on_disk(log).await.map_err(std::io::Error::other)?;
        }
        (self.kept.follow(&theirs.inventory, theirs.spent.clone())).await
    }
}

/// What a fault says can't be saved.
pub(super) const OTHERS: &str = "other copy's inputs";

/// A copy that knows a meter document's name is taken to have its rows, so those names don't go alone.
fn spent_for(own: &Holdings, theirs: &Inventory) -> Vec<(Id, bool)> {
    [
        own.unknown_in(theirs, |it| it != METER),
        own.spent_in(theirs),
    ]
    .concat()
}

fn is_welcome(id: &Id, own: &Holdings, theirs: &Stock, note: &NoteCitations) -> bool {
    !first::is_first(id) || first::is_welcome(id, own, theirs, note)
}
