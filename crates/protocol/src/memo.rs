//! What a process has learnt about reaching the registry, kept beside its key for its next start.

use std::path::PathBuf;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Credentials, pki};

/// A small JSON file that several processes may share. It can all be learnt again, so one that
/// can't be read or written stops nothing.
#[derive(Clone)]
pub struct Memo(PathBuf);

impl Memo {
    /// `name` ends with the format's version.
    pub fn new(credentials: &Credentials, name: &str) -> Self {
        Self(credentials.0.join(name).with_extension("json"))
    }

    pub fn read<T: DeserializeOwned + Default>(&self) -> T {
        let bytes = std::fs::read(&self.0).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Blocks until the change, if it is one, is on the disk.
    pub fn update<T>(&self, change: impl FnOnce(&mut T))
    where
        T: Serialize + DeserializeOwned + Default + Clone + PartialEq,
    {
        let save = || {
            // Other writers, in this process too, wait until this handle closes.
            let folder = std::fs::File::open(self.0.with_file_name("."))?;
            folder.lock()?;
            let before: T = self.read();
            let mut after = before.clone();
            change(&mut after);
            match after == before {
                true => Ok(()),
                false => pki::write(&self.0, serde_json::to_vec_pretty(&after)?, pki::PRIVATE),
            }
        };
        if let Err(error) = save() {
            let file = self.0.display();
            tracing::warn!(%file, "the next start won't know what this one learnt: {error:#}");
        }
    }
}
