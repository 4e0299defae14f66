//! The copy of its files in force that a role kept in its `state` until release 0.5.0.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use disk::Format;
use serde::Deserialize;
use summary::Digest;

use crate::{File, Files};

const FOLDER: &str = "in-force";
const FORMAT: Format = Format {
    name: "inputs in force",
    version: 1,
};

/// Each file, with when it was delivered.
type Index = BTreeMap<String, (Contents, Duration)>;

#[derive(Deserialize)]
enum Contents {
    Inline(Vec<u8>),
    /// In a file that is named after its digest.
    Apart(String),
}

/// The files that were in force. A damaged copy counts as none.
pub fn in_force(state: &Path) -> Option<Files> {
    let files = read(&state.join(FOLDER), "index");
    if let Err(error) = &files
        && state.join(FOLDER).join("index").exists()
    {
        tracing::warn!(%error, "the inputs that the last release saved are unusable");
    }
    files.ok()
}

/// The files that were last saved, if later ones could not be. They must not come back into force.
pub fn outdated(state: &Path) -> Option<Files> {
    read(&state.join(FOLDER), "outdated").ok()
}

/// Removes both, once the first start is over.
pub fn remove(state: &Path) {
    _ = std::fs::remove_dir_all(state.join(FOLDER));
}

fn read(folder: &Path, index: &str) -> io::Result<Files> {
    let index: Index = FORMAT.decode(index, &std::fs::read(folder.join(index))?)?;
    let mut files = Files::new();
    for (name, (contents, delivered)) in index {
        let bytes = match contents {
            Contents::Inline(bytes) => bytes,
            Contents::Apart(named) => Some(std::fs::read(folder.join(&named))?)
                .filter(|bytes| Digest::of(bytes).to_string() == named)
                .ok_or_else(|| io::Error::other(format!("its {name} is damaged")))?,
        };
        files.insert(name, File::new(bytes.into(), UNIX_EPOCH + delivered));
    }
    Ok(files)
}
