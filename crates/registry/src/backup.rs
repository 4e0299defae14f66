//! Copies a replica's state, even while it runs. The copy is itself a state folder.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use disk::{Disk, RealDisk};
use jiff::Timestamp;
use summary::Digest;

use crate::Tuning;
use crate::archive::Page;
use crate::consensus::{Image, LOG_FILE};
use crate::store::{Holding, Packs, Payload, Source};

/// How long a running replica gets to fetch a payload that its log already names.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const BATCH_BYTES: usize = 16 << 20;

/// What a backup did.
#[derive(Debug, PartialEq, Eq)]
pub struct Backup {
    pub last_log_index: u64,
    /// Payloads that an earlier backup to the same folder didn't have.
    pub payloads_copied: u64,
}

/// Brings the backup in the folder `to` up to date with the state folder `from`.
///
/// It fails unless it can copy everything that the log names, and an earlier backup then stands.
pub fn back_up(from: &Path, to: &Path) -> Result<Backup> {
    let has_log = from.join(LOG_FILE).is_file();
    ensure!(has_log, "{} holds no registry log", from.display());
    let (source, target) = (RealDisk::open(from)?, RealDisk::open(to)?);
    let in_use = || format!("a replica or another backup is using {}", to.display());
    let _lock = target.lock().with_context(in_use)?;
    copy_state(&source, &target).with_context(|| from.display().to_string())
}

/// [`back_up`], between any two disks.
pub fn copy_state(source: &dyn Disk, target: &dyn Disk) -> Result<Backup> {
    let image = Image::load(source)?;
    let last_log_index = image.last().context("its log is empty or damaged")?.index;
    let mut copier = Copier {
        source: (source, Packs::read(source)?),
        target: (target, Packs::open(target, Tuning::default().pack_bytes)?),
        copied: 0,
    };
    let replayed = image.replay()?;
    copier.copy_pages(replayed.state.archive.pages().collect())?;
    copier.copy_payloads(replayed.recent_payloads().collect())?;
    image.save(target)?;
    Ok(Backup {
        last_log_index,
        payloads_copied: copier.copied,
    })
}

struct Copier<'a> {
    source: (&'a dyn Disk, Packs),
    target: (&'a dyn Disk, Packs),
    copied: u64,
}

impl Copier<'_> {
    /// A page is copied after all that is beneath it, so one that is there ends the search.
    fn copy_pages(&mut self, pages: Vec<Digest>) -> Result<()> {
        for digest in self.target.1.absent(self.target.0, pages) {
            let page = self.read(digest)?;
            let (pages, payloads) = Page::decode(digest, page.bytes())?.contents();
            self.copy_pages(pages)?;
            self.copy_payloads(payloads)?;
            self.write(&[page])?;
        }
        Ok(())
    }

    fn copy_payloads(&mut self, mut digests: Vec<Digest>) -> Result<()> {
        let mut seen = BTreeSet::new();
        digests.retain(|&digest| seen.insert(digest));
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for digest in self.target.1.absent(self.target.0, digests) {
            let payload = self.read(digest)?;
            bytes += payload.bytes().len();
            batch.push(payload);
            self.copied += 1;
            if bytes >= BATCH_BYTES {
                self.write(&std::mem::take(&mut batch))?;
                bytes = 0;
            }
        }
        self.write(&batch)
    }

    /// A running replica stores and indexes as this goes, so a miss calls for a fresh look.
    fn read(&mut self, digest: Digest) -> Result<Payload> {
        let (disk, packs) = &mut self.source;
        let (deadline, mut pause) = (Instant::now() + ARRIVAL_LIMIT, Duration::ZERO);
        loop {
            if let Holding::Intact(bytes) = packs.holding(*disk, digest) {
                return Ok(Payload::new(bytes));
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
