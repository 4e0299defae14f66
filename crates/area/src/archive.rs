//! The private part of a summary, and proving it again long after.

use std::path::Path;

use anyhow::Context;
use certificate::{Certified, Evidence};
use disk::Format;
use grid::{Area, AreaFiles, Conditions};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Summary;

const FORMAT: Format = Format {
    name: "private summary",
    version: 1,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct Private {
    /// In the area's state, an index of spooled pages. In the archive, the whole.
    pub evidence: ByteBuf,
    /// Kept only by an area that has an archive.
    pub origin: Option<Origin>,
}

/// The inputs, and the encoded summary that came of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origin {
    pub files: AreaFiles,
    pub conditions: Conditions,
    pub summary: ByteBuf,
}

impl Private {
    pub fn encode(&self) -> std::io::Result<Vec<u8>> {
        FORMAT.encode(self)
    }

    pub fn decode(name: &str, bytes: &[u8]) -> std::io::Result<Self> {
        FORMAT.decode(name, bytes)
    }
}

/// Proves an archived summary again, from the inputs archived with it.
pub fn reprove(file: &Path) -> anyhow::Result<Certified> {
    let name = file.display().to_string();
    let bytes = std::fs::read(file).with_context(|| name.clone())?;
    let private = Private::decode(&name, &bytes)?;
    let origin = private.origin.with_context(|| {
        format!("{name} holds no inputs: the summary was made before the archive was set")
    })?;
    let day = Area::parse(&origin.files)?.day(&origin.conditions)?;
    let evidence = Evidence::from_bytes(&private.evidence, None)?;
    let summary = Summary::decode(&origin.summary)?;
    Ok(certificate::check(&day, summary, evidence)?)
}
