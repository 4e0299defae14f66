//! The files of evidence in an area's state. Each stays for as long as this process or a saved proof
//! has a page in it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fmt, io};

use certificate::{Evidence, Spool};
use disk::{Disk, RealDisk};
use proofs::archive::{PAGES, refers_to};
use proofs::store::PROOFS;

use crate::runner::lock;

/// Periods are carried from one summary to the next, and with them any damage to their pages.
#[derive(Debug)]
pub struct Damaged;

impl fmt::Display for Damaged {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "some evidence in its state is lost or damaged")
    }
}

impl std::error::Error for Damaged {}

pub struct Pages {
    state: PathBuf,
    folder: PathBuf,
    /// Held while a file is made, so that it isn't taken for one that is unused.
    making: Mutex<()>,
}

impl Pages {
    pub fn new(state: &Path) -> Self {
        Self {
            state: state.into(),
            folder: state.join(PAGES),
            making: Mutex::default(),
        }
    }

    /// Where a file can't be made, the pages stay in memory and go into the proof itself.
    pub fn spool(&self) -> Spool {
        let _making = lock(&self.making);
        let folder = RealDisk::open(&self.folder);
        (folder.and_then(|_| Spool::in_folder(&self.folder))).unwrap_or_default()
    }

    /// Returns once another process could read all of it, even after a power cut. It blocks.
    pub fn secure(&self, evidence: &Evidence) -> anyhow::Result<()> {
        let files = BTreeSet::from_iter(evidence.files());
        if !(files.iter().all(|file| file.exists()) && evidence.is_readable()) {
            return Err(Damaged.into());
        }
        let folder = (!files.is_empty()).then_some(&*self.folder);
        for path in files.into_iter().chain(folder) {
            // After a sync has failed, what the file holds is unknown.
            let synced = File::open(path)?.sync_all();
            synced.map_err(|error| anyhow::Error::new(error).context(Damaged))?;
        }
        Ok(())
    }

    /// It blocks.
    pub fn remove_unused(&self) {
        if let Err(error) = self.try_to_remove_unused() {
            tracing::warn!(%error, "old evidence could not be removed");
        }
    }

    fn try_to_remove_unused(&self) -> io::Result<()> {
        let idle = || {
            let _making = lock(&self.making);
            Spool::idle_in(&self.folder)
        };
        // Listed first: a proof is saved before its files are idle, and verified before it is removed.
        let (mut unused, state) = (idle(), RealDisk::open(&self.state)?);
        for name in state.list(PROOFS)? {
            if !unused.is_empty()
                && let Some(proof) = state.read(&format!("{PROOFS}/{name}"))?
            {
                unused.retain(|pack| !refers_to(&proof, pack));
            }
        }
        for pack in idle().iter().filter(|pack| unused.contains(pack)) {
            fs::remove_file(self.folder.join(pack)).ok();
        }
        Ok(())
    }
}
