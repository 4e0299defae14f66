//! The archive's pages, as payloads.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Record, Shelf};
use summary::Digest;

use super::fetch::GRACE;
use super::{Fetcher, Missing};
use crate::archive::{self, Held, Page};
use crate::consensus::Machine;
use crate::rule::ReplicaId;
use crate::store::{Payload, Purpose};

/// How long one replica has to supply a few pages before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(300);
const PAGES_A_CALL: usize = 8;
const CALLS_AT_ONCE: usize = 4;

type Voters = [BTreeSet<ReplicaId>];

impl Fetcher {
    /// The newest `limit` records on a shelf that are about these cycles and that `keep` picks,
    /// oldest first. It sees all that the machine has applied.
    pub async fn history(
        &self,
        machine: &Machine,
        shelf: Shelf,
        cycles: &[RangeInclusive<u64>],
        limit: usize,
        keep: impl Fn(&Record) -> bool,
    ) -> io::Result<Vec<Record>> {
        let keep =
            |record: &Record| cycles.iter().any(|it| it.contains(&record.cycle())) && keep(record);
        let top = {
            let archive = &machine.applied().state.archive;
            let ends = (shelf == Shelf::Ended).then(|| archive.lookback.ends_of(cycles));
            match ends.flatten() {
                Some(records) => Page {
                    links: Vec::new(),
                    records,
                },
                None => archive.top(shelf, keep),
            }
        };
        let read = |digest| async move {
            match self.vault.horizon(|it| it.moves.is_empty()) {
                true => self.page(digest).await,
                false => Page::decode(digest, &self.look_everywhere(digest).await?),
            }
        };
        archive::search(read, top, cycles, limit, keep).await
    }

    pub async fn page(&self, digest: Digest) -> io::Result<Page> {
        Page::decode(digest, &self.get(digest).await?)
    }

    /// [`Self::page`], which fails unless this replica then has the page too.
    pub(super) async fn keep_page(&self, digest: Digest) -> io::Result<Page> {
        let bytes = self.get(digest).await?;
        let page = Page::decode(digest, &bytes)?;
        if !self.store.absent(vec![digest]).await?.is_empty() {
            (self.store.put(vec![Payload::new(bytes)], Purpose::Page)).await?;
        }
        Ok(page)
    }

    /// Fetches the archive's missing pages, which must come before taking another's snapshot.
    ///
    /// A page is saved only after all that it links to, so one that is here ends the search. One
    /// that none of the snapshot's `voters` has is left out, since no wait would bring it back.
    pub async fn fetch_archive(&self, held: &Held, voters: &Voters) -> io::Result<()> {
        self.store.save_pages().await?;
        self.fetch_pages(held.pages.clone(), held, voters).await
    }

    async fn fetch_pages(
        &self,
        pages: Vec<Digest>,
        held: &Held,
        voters: &Voters,
    ) -> io::Result<()> {
        let absent = self.store.absent(held.unmoved(pages)).await?;
        let lots: Vec<_> = absent.chunks(PAGES_A_CALL).map(<[_]>::to_vec).collect();
        let fetches = stream::iter(lots).map(|lot| self.fetch_lot(lot, held, voters));
        fetches.buffer_unordered(CALLS_AT_ONCE).try_collect().await
    }

    fn fetch_lot<'a>(
        &'a self,
        mut wanted: Vec<Digest>,
        held: &'a Held,
        voters: &'a Voters,
    ) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async move {
            while !wanted.is_empty() {
                let pages = match self.fetch_some(&wanted, PATIENCE, GRACE).await {
                    Ok(pages) => pages,
                    Err(denials) => {
                        let mut missing = self.judge(&wanted, denials, voters).await.into_iter();
                        let delayed = missing.find(|it| matches!(it, Missing::ForNow(_)));
                        return delayed.map_or(Ok(()), |it| Err(it.into()));
                    }
                };
                for page in &pages {
                    let (linked, _) = Page::decode(page.digest(), page.bytes())?.contents();
                    self.fetch_pages(linked, held, voters).await?;
                    wanted.retain(|&it| it != page.digest());
                }
                self.store.put(pages, Purpose::Page).await?;
            }
            Ok(())
        })
    }
}
