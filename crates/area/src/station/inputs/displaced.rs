//! What a start judges new files against, if it can't put the last good ones in force.
//!
//! They may no longer fit the config file, or have missed a save, or have been lost with `state`. A refused
//! network must stay refused all the same, so while there is one they are also kept beside it.
//! So are files that are in force only because an earlier release accepted them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::UNIX_EPOCH;

use disk::{Format, RealDisk};
use grid::AreaFiles;
use inbox::{File, Files};
use tokio::sync::watch;

use super::{FORECAST, Inputs, LIVE, OUTAGES, Reader, Revision, SWITCHING};
use crate::Config;

const KEPT: &str = ".last-good";
const FORMAT: Format = Format {
    name: "last good inputs",
    version: 1,
};

type Stored = BTreeMap<String, Vec<u8>>;

pub struct Displaced {
    folder: PathBuf,
    state: PathBuf,
    /// Those that were saved, if they don't fit.
    saved: OnceLock<Option<Files>>,
    inputs: OnceLock<Option<Inputs>>,
}

impl Displaced {
    pub fn new(config: &Config) -> Self {
        Self {
            folder: config.folder.clone(),
            state: config.state.clone(),
            saved: OnceLock::new(),
            inputs: OnceLock::new(),
        }
    }

    /// Only the first revision counts, which is the saved one.
    pub(super) fn note(&self, revision: &Revision) {
        let is_misfit = revision.value.is_err() && !revision.files.is_empty();
        (self.saved).get_or_init(|| is_misfit.then(|| revision.files.clone()));
    }

    pub(super) fn inputs(&self, reader: &Reader) -> Option<&Inputs> {
        let read = || {
            let saved = self.saved.get().cloned().flatten();
            let files =
                (saved.or_else(|| load(&self.folder))).or_else(|| inbox::outdated(&self.state))?;
            reader.read(&judged(files), None, &[]).ok()
        };
        self.inputs.get_or_init(read).as_ref()
    }

    /// Keeps the files in force in the `folder` for as long as a network there is refused, or they would be as new ones.
    pub async fn keep_beside(
        folder: &Path,
        mut revisions: watch::Receiver<Revision>,
    ) -> anyhow::Result<()> {
        let mut kept = None;
        loop {
            let revision = revisions.borrow_and_update().clone();
            if let Some((files, inputs)) = revision.in_force() {
                let is_refused = |name: &str| revision.refused.contains_key(name);
                let is_needed = is_refused(&inputs.network_file)
                    || is_refused(AreaFiles::SETTINGS)
                    || inputs.area.misread.is_some()
                    || inputs.misread_switching.is_some();
                let wanted = is_needed.then(|| judged(files.clone()));
                if kept.as_ref() != Some(&wanted) {
                    let folder = folder.to_owned();
                    let put = move || store(&folder, wanted.as_ref()).map(|()| wanted);
                    // The folder may be one that the area can only read.
                    kept = tokio::task::spawn_blocking(put).await?.ok();
                }
            }
            revisions.changed().await?;
        }
    }
}

/// Those that a new model is judged by.
fn judged(mut files: Files) -> Files {
    files.retain(|name, _| !LIVE.contains(&&**name) || [SWITCHING, OUTAGES].contains(&&**name));
    files
}

fn load(folder: &Path) -> Option<Files> {
    let stored: Stored = FORMAT
        .decode(KEPT, &std::fs::read(folder.join(KEPT)).ok()?)
        .ok()?;
    let file = |(name, bytes): (String, Vec<u8>)| (name, File::new(bytes.into(), UNIX_EPOCH));
    Some(stored.into_iter().map(file).collect())
}

fn store(folder: &Path, files: Option<&Files>) -> io::Result<()> {
    let Some(files) = files else {
        return match std::fs::remove_file(folder.join(KEPT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        };
    };
    // A folder that is gone, or isn't mounted, must stay as it is.
    folder.join(FORECAST).metadata()?;
    let stored = Stored::from_iter(
        files
            .iter()
            .map(|(name, it)| (name.clone(), it.bytes.to_vec())),
    );
    FORMAT.save(&RealDisk::open(folder)?, KEPT, &stored)
}
