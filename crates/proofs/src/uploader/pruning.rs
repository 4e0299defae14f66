//! Removes old proofs that the store has just given back, and the pages that no other proof needs.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use anyhow::{Context, Result};
use disk::Disk;
use summary::Digest;

use super::{ArchiveUploader, LOOK_EVERY, RECEIPTS, ReadBack, Verified};
use crate::archive::{PAGES, PrivateProof, in_turn, note_pruned, refers_to};

impl ArchiveUploader {
    /// Takes them from the last on. A backlog is left for later looks, so that new proofs don't wait.
    pub(super) fn prune(&self, mut old: Vec<String>) -> Result<()> {
        let (began, mut outcome) = (Instant::now(), Ok(()));
        while let Some(name) = old.pop().filter(|_| began.elapsed() < LOOK_EVERY) {
            match self.send(&name, false, &mut ReadBack::new()) {
                Ok(Some(stored)) => in_turn(&self.archive, || self.remove_proof(&name, stored))?,
                unsent => outcome = outcome.and(unsent.map(drop).context(name)),
            }
        }
        if self.keep.is_some() {
            in_turn(&self.archive, || self.remove_unused_pages())?;
        }
        outcome
    }

    fn remove_proof(&self, name: &str, Verified(stored): Verified) -> Result<()> {
        // Another may have taken its name meanwhile.
        if self.disk.read(name)?.is_some_and(|it| it == *stored.proof) {
            self.disk.remove(name)?;
            note_pruned(&self.disk, Digest::of(&stored.proof))?;
        }
        Ok(self.disk.remove(&format!("{RECEIPTS}/{name}"))?)
    }

    fn remove_unused_pages(&self) -> Result<()> {
        let (folder, mut unused) = (self.archive.join(PAGES), BTreeSet::<String>::new());
        for file in self.disk.list(PAGES)? {
            let modified = folder.join(&file).metadata().and_then(|it| it.modified());
            // A proof that has yet to be archived may share a file that is still in the state.
            if modified.is_ok_and(|it| self.is_old(it)) && !self.working.join(&file).try_exists()? {
                unused.insert(file);
            }
        }
        for (modified, name) in self.proofs()? {
            if unused.is_empty() {
                break;
            } else if let Some(receipt) = self.saved_receipt(&name, modified) {
                unused.retain(|it| !receipt.page_files.contains(it));
            } else {
                let index =
                    PrivateProof::decode(&name, &fs::read(self.archive.join(&name))?)?.evidence;
                unused.retain(|it| !refers_to(&index, it));
            }
        }
        Ok((unused.iter()).try_for_each(|it| fs::remove_file(folder.join(it)))?)
    }
}
