//! Copies a replica's state, even while it runs. The copy is itself a state folder.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use disk::{Disk, RealDisk};
use summary::Digest;

use crate::archive::Page;
use crate::consensus::{Image, LOG_FILE};
use crate::payloads::{self, payload_path};

/// How long a running replica gets to fetch a payload that its log already names.
const ARRIVAL_LIMIT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);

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
    let mut copier = Copier {
        source,
        target,
        copied: 0,
    };
    let image = Image::load(source)?;
    let last_log_index = image.last().context("its log is empty or damaged")?.index;

    let replayed = image.replay()?;
    replayed
        .state
        .archive
        .pages()
        .try_for_each(|page| copier.copy(page, true))?;
    (replayed.recent_payloads()).try_for_each(|payload| copier.copy(payload, false))?;
    image.save(target)?;
    Ok(Backup {
        last_log_index,
        payloads_copied: copier.copied,
    })
}

struct Copier<'a> {
    source: &'a dyn Disk,
    target: &'a dyn Disk,
    copied: u64,
}

impl Copier<'_> {
    /// A page is copied after all that is beneath it, so one that is there ends the search.
    fn copy(&mut self, digest: Digest, is_page: bool) -> Result<()> {
        let path = payload_path(digest);
        if self.target.exists(&path)? {
            return Ok(());
        }
        let deadline = Instant::now() + ARRIVAL_LIMIT;
        while !self.source.exists(&path)? && Instant::now() < deadline {
            std::thread::sleep(POLL);
        }
        let lacking = || format!("{path} is missing or damaged: back up another replica");
        let bytes = payloads::read(self.source, digest)?.with_context(lacking)?;
        if is_page {
            let (pages, payloads) = Page::decode(digest, &bytes)?.contents();
            pages
                .into_iter()
                .try_for_each(|page| self.copy(page, true))?;
            payloads
                .into_iter()
                .try_for_each(|payload| self.copy(payload, false))?;
        }
        self.copied += u64::from(!is_page);
        Ok(disk::replace(self.target, &path, &bytes)?)
    }
}
