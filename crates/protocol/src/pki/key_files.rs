//! Passes an area's new certificate, with its keys, to a copy whose own the registry refuses.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::{PRIVATE, decode, read_private, spares, write};
use crate::{Caller, Credentials};

/// The texts of `identity.pem` and, once that has been renewed, of `first.pem`.
#[derive(Serialize, Deserialize)]
pub struct KeyFiles {
    identity: String,
    first: Option<String>,
}

impl KeyFiles {
    pub fn read(from: &Credentials) -> Result<Self> {
        let identity = read_private(&from.identity())?;
        let renewal = Caller::from_certificate(&decode(&identity)?)?.renewal;
        let first = renewal.map(|_| read_private(&from.first_identity()));
        let first = first.transpose()?;
        Ok(Self { identity, first })
    }

    /// Only a later certificate of the same identity replaces one, which becomes a spare.
    pub fn install(&self, to: &Credentials) -> Result<()> {
        let new = Caller::from_certificate(&decode(&self.identity)?)?;
        let old = to.holder()?;
        if new.certificate() == old.certificate() {
            return Ok(());
        }
        ensure!(
            new.identity == old.identity && new.issued >= old.issued,
            "it has a later certificate, or another area's"
        );
        spares::keep_present(to)?;
        if let Some(first) = &self.first {
            write(&to.first_identity(), first, PRIVATE)?;
        }
        write(&to.identity(), &self.identity, PRIVATE)
    }
}
