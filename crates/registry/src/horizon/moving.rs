//! The leader's part: copies the pages that are old enough, with their payloads, and records that.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use ledger::{Command, Extent, Record};
use summary::Digest;

use super::{Keeper, Witness};
use crate::archive::{Link, Page, cover};
use crate::config::Retention;
use crate::payloads::Missing;
use crate::rule::is_majority;
use crate::store::lock;
use crate::vault::Shipment;

/// A backlog moves a week at a time, since clearing reads every page that is due and has yet to move.
const CYCLES_AT_ONCE: usize = 672;

impl Keeper {
    /// Only a leader knows.
    pub fn has_moved_all_that_is_due(&self) -> bool {
        let due = self.retention.as_ref().map(|it| it.due(self.cycle()));
        due == *lock(&self.moved_before)
    }

    pub(super) async fn move_what_is_due(&self, retention: &Retention) -> Result<()> {
        if self.has_moved_all_that_is_due() || !self.leads() || !self.are_stores_well() {
            return Ok(());
        }
        self.leader.catch_up().await?;
        let due = retention.due(self.cycle());
        let shelves = self.peek(|it| it.archive.unsealed(due));
        if !shelves.is_empty() {
            self.record(Command::Seal(shelves, due)).await?;
        }
        let reached = self.vault().horizon(|it| it.extent.due);
        for before in (reached..due).step_by(CYCLES_AT_ONCE).chain([due]) {
            while self.move_some(before).await? {}
        }
        *lock(&self.moved_before) = Some(due);
        Ok(())
    }

    /// Returns whether there was anything to move.
    async fn move_some(&self, due: u64) -> Result<bool> {
        let (links, earlier) = self.peek(|it| {
            let links = Vec::from_iter(it.archive.links().cloned());
            (links, it.ledger.horizon().clone())
        });
        self.watch().await?;
        let mut walk = Walk {
            keeper: self,
            shipment: Shipment::new(self.stores(), self.page_bytes),
            lost: self.stocktake.lost(),
            moved: earlier.extent.pages.clone(),
            due,
            first_left: due,
        };
        walk.take_all(&links).await?;
        if walk.shipment.is_empty() {
            return Ok(false);
        }
        let extent = Extent {
            cycle: walk.first_left.max(earlier.extent.cycle),
            due: due.max(earlier.extent.due),
            pages: walk.moved,
            ..Extent::default()
        };
        let made = walk.shipment.finish(&earlier, extent).await?;
        // A store that was emptied meanwhile would have only the end of it.
        self.stores().witness(made.previous).await?;
        self.find_witnesses(made.manifest).await?;
        let horizon = made.extent.cycle;
        self.record(Command::Move(made)).await?;
        tracing::info!(horizon, "moved old history to the stores");
        Ok(true)
    }

    /// A folder that only the leader sees would be lost with its machine.
    async fn find_witnesses(&self, manifest: Digest) -> Result<()> {
        let ask = |id| async move { (id, self.peers.call(id, Witness(manifest)).await) };
        let mut answers = FuturesUnordered::from_iter(self.peers.others().into_iter().map(ask));
        let (mut agreed, mut causes) = (vec![self.node.id], Vec::new());
        let is_agreed = |ids: &[u64]| is_majority(&self.node.log.voters(), |id| ids.contains(&id));
        while !is_agreed(&agreed)
            && let Some((id, answer)) = answers.next().await
        {
            match answer {
                Ok(()) => agreed.push(id),
                Err(error) => causes.push(format!("replica {id}: {error}")),
            }
        }
        ensure!(
            is_agreed(&agreed),
            "most replicas must see the same stores ({})",
            causes.join("; ")
        );
        Ok(())
    }
}

struct Walk<'a> {
    keeper: &'a Keeper,
    shipment: Shipment<'a>,
    lost: BTreeSet<Digest>,
    moved: BTreeSet<Digest>,
    due: u64,
    /// The first cycle on any page that is left for a later move.
    first_left: u64,
}

impl Walk<'_> {
    /// These two return whether all that is beneath the links has now moved.
    fn take_all<'a>(&'a mut self, links: &'a [Link]) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            let mut all = true;
            for link in links {
                all &= self.moved.contains(&link.digest) || self.take(link).await?;
            }
            Ok(all)
        })
    }

    async fn take(&mut self, link: &Link) -> Result<bool> {
        if *link.cycles.start() >= self.due || self.shipment.is_full() {
            return Ok(self.leave(link));
        }
        let Some(bytes) = self.read(link.digest).await? else {
            return Ok(false);
        };
        let page = Page::decode(link.digest, &bytes)?;
        let (linked, named) = page.contents();
        if linked.is_empty() && *link.cycles.end() >= self.due {
            return Ok(self.leave(link));
        }
        // A page with a lost payload stays, so that the alarm does, and the payload may yet return.
        if named.iter().any(|it| self.lost.contains(it)) || !self.take_all(&page.links).await? {
            return Ok(false);
        }
        for record in &page.records {
            for digest in record.payloads() {
                self.keeper.give_way().await;
                let payload = self.keeper.fetcher.look_everywhere(digest).await?;
                self.shipment.add(digest, payload, series(record)).await?;
            }
        }
        self.shipment.add(link.digest, bytes, None).await?;
        cover(&mut self.moved, link.digest, &linked);
        Ok(true)
    }

    fn leave(&mut self, link: &Link) -> bool {
        self.first_left = self.first_left.min(*link.cycles.start());
        false
    }

    /// `None` if no replica has the page.
    async fn read(&self, page: Digest) -> Result<Option<Bytes>> {
        ensure!(self.keeper.leads(), "another replica leads now");
        self.keeper.give_way().await;
        match self.keeper.fetcher.look_everywhere(page).await {
            Err(Missing::ForGood(_)) => Ok(None),
            Err(_) if self.lost.contains(&page) => Ok(None),
            read => Ok(Some(read?)),
        }
    }
}

/// Payloads of one series may be much alike.
fn series(record: &Record) -> Option<String> {
    match record {
        Record::Version { area, version } => Some(format!("{area} {:?}", version.quality)),
        _ => None,
    }
}
