//! The archive's pages, as payloads.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Record, Shelf};
use summary::Digest;

use super::Fetcher;
use crate::archive::{self, Archive, Page};
use crate::consensus::Machine;
use crate::store::Purpose;

/// How long one replica has to supply a few pages before the next is asked as well.
const PATIENCE: Duration = Duration::from_millis(300);
const PAGES_A_CALL: usize = 8;
const CALLS_AT_ONCE: usize = 4;

impl Fetcher {
    /// The newest `limit` records on a shelf that are about these cycles and that `keep` picks,
    /// oldest first. It sees all that the machine has applied.
    pub async fn history(
        &self,
        machine: &Machine,
        shelf: Shelf,
        cycles: RangeInclusive<u64>,
        limit: usize,
        keep: impl Fn(&Record) -> bool,
    ) -> io::Result<Vec<Record>> {
        let keep = |record: &Record| cycles.contains(&record.cycle()) && keep(record);
        let top = machine.applied().state.archive.top(shelf, keep);
        archive::search(|digest| self.page(digest), top, &cycles, limit, keep).await
    }

    pub(super) async fn page(&self, digest: Digest) -> io::Result<Page> {
        Page::decode(digest, &self.get(digest).await?)
    }

    /// Fetches the archive's missing pages, which must come before taking another's snapshot.
    ///
    /// A page is saved only after all that it links to, so one that is here ends the search.
    pub async fn fetch_archive(&self, archive: &Archive) -> io::Result<()> {
        self.store.save_pages().await?;
        self.fetch_pages(archive.pages().collect()).await
    }

    async fn fetch_pages(&self, pages: Vec<Digest>) -> io::Result<()> {
        let absent = self.store.absent(pages).await?;
        let lots: Vec<_> = absent.chunks(PAGES_A_CALL).map(<[_]>::to_vec).collect();
        let fetches = stream::iter(lots).map(|lot| self.fetch_lot(lot));
        fetches.buffer_unordered(CALLS_AT_ONCE).try_collect().await
    }

    fn fetch_lot(&self, mut wanted: Vec<Digest>) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            while !wanted.is_empty() {
                let fetched = self.fetch_some(&wanted, false, PATIENCE).await;
                let pages = fetched.map_err(|mut missing| missing.remove(0))?;
                for page in &pages {
                    let (linked, _) = Page::decode(page.digest(), page.bytes())?.contents();
                    self.fetch_pages(linked).await?;
                    wanted.retain(|&it| it != page.digest());
                }
                self.store.put(pages, Purpose::Schedule).await?;
            }
            Ok(())
        })
    }
}
