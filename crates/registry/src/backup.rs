//! Copies a replica's state, even while it runs. The copy is itself a state folder.

use std::path::Path;

use anyhow::{Context, ensure};
use disk::{Disk, RealDisk};
use summary::Digest;

use crate::consensus::{Image, LOG_FILE};
use crate::payloads::{self, PAYLOAD_FOLDER};

/// What a backup did.
#[derive(Debug, PartialEq, Eq)]
pub struct Backup {
    pub last_log_index: u64,
    /// Payloads that an earlier backup to the same folder didn't have.
    pub payloads_copied: u64,
}

/// Brings the backup in the folder `to` up to date with the state folder `from`.
pub fn back_up(from: &Path, to: &Path) -> anyhow::Result<Backup> {
    let no_log = || format!("{} holds no registry log", from.display());
    ensure!(from.join(LOG_FILE).is_file(), no_log());
    let (source, target) = (RealDisk::open(from)?, RealDisk::open(to)?);
    let folder = std::fs::File::open(to)?;
    let in_use = || format!("a replica or another backup is using {}", to.display());
    folder.try_lock().with_context(in_use)?;
    // The log is read first and saved last, so the copy never names a payload that came too late.
    let image = Image::load(&source)?;
    let last_log_index = image.last().with_context(no_log)?.index;
    let mut payloads_copied = 0;
    for shard in 0..=u8::MAX {
        for name in source.list(&format!("{PAYLOAD_FOLDER}/{shard:02x}"))? {
            let digest: Digest = name
                .parse()
                .with_context(|| format!("{name} is no payload"))?;
            let path = payloads::payload_path(digest);
            if !target.exists(&path)? {
                let damaged = || format!("{path} is damaged: back up another replica");
                let bytes = payloads::read(&source, digest)?.with_context(damaged)?;
                disk::replace(&target, &path, &bytes)?;
                payloads_copied += 1;
            }
        }
    }
    image.save(&target)?;
    Ok(Backup {
        last_log_index,
        payloads_copied,
    })
}
