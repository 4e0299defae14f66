//! Finds the payloads that the archive names and this disk lacks, and fetches them.

use std::collections::BTreeSet;
use std::io;

use disk::{Format, offload};
use futures::{StreamExt, stream};
use summary::Digest;

use super::{Holding, Missing, Payloads, Purpose};

/// Lists the pages beneath which nothing is missing, so that a start needn't walk the history.
const WHOLE_FILE: &str = "whole-pages";
const WHOLE_FORMAT: Format = Format {
    name: "whole pages",
    version: 1,
};
const FETCHES: usize = 8;

/// What is known to be on this disk, so that no sweep looks for it again.
pub struct Stocktake<'a> {
    payloads: &'a Payloads,
    /// Decides how full the disk may get.
    purpose: Purpose,
    whole: BTreeSet<Digest>,
    recent: BTreeSet<Digest>,
}

/// What a sweep couldn't get.
#[derive(Default)]
pub struct Lack {
    /// How many payloads no replica has.
    pub lost: u64,
    /// How many may yet be had.
    pub delayed: u64,
    /// Why the last of those wasn't.
    pub cause: String,
}

impl Lack {
    pub fn total(&self) -> u64 {
        self.lost + self.delayed
    }

    fn count(&mut self, error: &io::Error) {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(Missing::ForGood(_)) => self.lost += 1,
            _ => (self.delayed, self.cause) = (self.delayed + 1, error.to_string()),
        }
    }
}

impl<'a> Stocktake<'a> {
    pub async fn load(payloads: &'a Payloads, purpose: Purpose) -> Self {
        let disk = &payloads.local.disk;
        let saved = offload(disk, |disk| WHOLE_FORMAT.load(disk, WHOLE_FILE)).await;
        Self {
            payloads,
            purpose,
            whole: saved.ok().flatten().unwrap_or_default(),
            recent: BTreeSet::new(),
        }
    }

    /// Fetches the `recent` payloads and all that is beneath the pages, newest first.
    pub async fn sweep(&mut self, pages: Vec<Digest>, recent: Vec<Digest>) -> Lack {
        let (mut lack, before) = (Lack::default(), self.whole.clone());
        let new = recent.iter().filter(|it| !self.recent.contains(it));
        self.fetch_absent(new.copied().collect(), &mut lack).await;
        for &page in pages.iter().rev() {
            self.complete(page, &mut lack).await;
        }
        if lack.total() == 0 {
            (self.whole, self.recent) = (BTreeSet::from_iter(pages), BTreeSet::from_iter(recent));
        }
        if self.whole != before {
            let (disk, whole) = (&self.payloads.local.disk, self.whole.clone());
            // If this fails, the next start only has more to look through.
            _ = offload(disk, move |disk| {
                WHOLE_FORMAT.save(disk, WHOLE_FILE, &whole)
            })
            .await;
        }
        lack
    }

    async fn complete(&mut self, page: Digest, lack: &mut Lack) {
        if self.whole.contains(&page) {
            return;
        }
        let (linked, named) = match self.payloads.contents(page).await {
            Ok(contents) => contents,
            Err(error) => return lack.count(&error),
        };
        let before = lack.total();
        self.fetch_absent(named, lack).await;
        for &page in linked.iter().rev() {
            Box::pin(self.complete(page, lack)).await;
        }
        if lack.total() == before {
            self.whole.retain(|page| !linked.contains(page));
            self.whole.insert(page);
        }
    }

    async fn fetch_absent(&self, digests: Vec<Digest>, lack: &mut Lack) {
        let payloads = self.payloads;
        let absent = match payloads.local.absent(digests).await {
            Ok(absent) => absent,
            Err(error) => return lack.count(&error),
        };
        let fetch = |digest| async move {
            payloads.traffic.let_uploads_pass().await;
            let bytes = payloads.fetch(digest, &Holding::NotYet).await?;
            payloads.local.put(bytes, self.purpose).await
        };
        let mut fetched = stream::iter(absent).map(fetch).buffer_unordered(FETCHES);
        while let Some(outcome) = fetched.next().await {
            _ = outcome.inspect_err(|error| lack.count(error));
        }
    }
}
