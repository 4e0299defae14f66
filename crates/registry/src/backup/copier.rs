//! Gives one folder a sound copy of each page and payload, from another.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use disk::Disk;
use jiff::Timestamp;
use summary::Digest;

use crate::Tuning;
use crate::archive::{Held, Page};
use crate::store::{Holding, Packs, Payload, Source};

/// How long a running replica gets to fetch a payload that its log already names.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const BATCH_BYTES: usize = 16 << 20;

/// What to do about a payload that neither folder has.
pub enum Lacking {
    /// Wait for it and then fail, unless it is among these, which no replica has.
    WaitUnless(BTreeSet<Digest>),
    GoOn,
}

pub struct Copier<'a> {
    source: (&'a dyn Disk, Packs),
    pub target: (&'a dyn Disk, Packs),
    lacking: Lacking,
    pub held: &'a Held,
    has_lost_a_page: bool,
    pub copied: u64,
    pub lost: BTreeSet<Digest>,
}

impl<'a> Copier<'a> {
    pub fn new(
        source: &'a dyn Disk,
        target: &'a dyn Disk,
        held: &'a Held,
        lacking: Lacking,
    ) -> Result<Self> {
        Ok(Self {
            source: (source, Packs::read(source)?),
            target: (target, Packs::open(target, Tuning::default().pack_bytes)?),
            lacking,
            held,
            has_lost_a_page: false,
            copied: 0,
            lost: BTreeSet::new(),
        })
    }

    /// It reads all that the target has already, since that may have gone bad.
    pub fn copy_all(&mut self) -> Result<()> {
        self.copy_pages(self.held.pages.clone())?;
        self.copy_payloads(self.held.payloads.clone())?;
        self.copy_orphans()
    }

    fn copy_pages(&mut self, pages: Vec<Digest>) -> Result<()> {
        (self.held.unmoved(pages).into_iter()).try_for_each(|it| self.copy_page(it))
    }

    fn copy_page(&mut self, digest: Digest) -> Result<()> {
        let (bytes, is_new) = match self.kept(digest)? {
            Some(bytes) => (Some(bytes), false),
            None => (self.read(digest)?, true),
        };
        let Some(bytes) = bytes else {
            self.has_lost_a_page = true;
            return Ok(());
        };
        let (pages, payloads) = Page::decode(digest, &bytes)?.contents();
        self.copy_pages(pages)?;
        self.copy_payloads(payloads)?;
        if is_new {
            self.write(&[Payload::new(bytes)])?;
        }
        Ok(())
    }

    fn copy_payloads(&mut self, mut digests: Vec<Digest>) -> Result<()> {
        let mut seen = BTreeSet::new();
        digests.retain(|&digest| seen.insert(digest));
        let (mut batch, mut size) = (Vec::new(), 0);
        for digest in digests {
            if self.kept(digest)?.is_none()
                && let Some(bytes) = self.read(digest)?
            {
                size += bytes.len();
                batch.push(Payload::new(bytes));
                self.copied += 1;
            }
            if size >= BATCH_BYTES {
                self.write(&std::mem::take(&mut batch))?;
                size = 0;
            }
        }
        self.write(&batch)
    }

    /// Nothing says which payloads a lost page named, so this then copies every one that is sound.
    fn copy_orphans(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_lost_a_page) {
            let named = std::mem::take(&mut self.lost);
            self.lacking = Lacking::GoOn;
            self.copy_payloads(Packs::list(self.source.0)?)?;
            self.lost = named;
        }
        Ok(())
    }

    /// The target's own copy, if it is sound.
    fn kept(&self, digest: Digest) -> Result<Option<Bytes>> {
        let (disk, packs) = &self.target;
        let mut holding = packs.holding(*disk, digest);
        if holding == Holding::Damaged {
            // It may be only the index that is.
            packs.index(*disk)?;
            holding = packs.holding(*disk, digest);
        }
        Ok(match holding {
            Holding::Intact(bytes) => Some(bytes),
            _ => None,
        })
    }

    /// A running replica stores and indexes as this goes, so a miss calls for a fresh look.
    fn read(&mut self, digest: Digest) -> Result<Option<Bytes>> {
        let (disk, packs) = &mut self.source;
        let (deadline, mut pause) = (Instant::now() + ARRIVAL_LIMIT, Duration::ZERO);
        loop {
            let holding = match &self.lacking {
                Lacking::WaitUnless(_) if pause.is_zero() => packs.holding(*disk, digest),
                _ => packs.salvage(*disk, digest)?,
            };
            if let Holding::Intact(bytes) = holding {
                return Ok(Some(bytes));
            }
            if !matches!(&self.lacking, Lacking::WaitUnless(lost) if !lost.contains(&digest)) {
                self.lost.insert(digest);
                return Ok(None);
            }
            ensure!(
                Instant::now() < deadline,
                "payload {digest} is missing or damaged: back up another replica"
            );
            std::thread::sleep(std::mem::replace(&mut pause, POLL));
            *packs = Packs::read(*disk)?;
        }
    }

    fn write(&self, payloads: &[Payload]) -> Result<()> {
        let (disk, packs) = &self.target;
        packs.add(*disk, payloads, Source::History, Timestamp::now())?;
        Ok(packs.index(*disk)?)
    }
}
