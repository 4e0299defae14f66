//! The private part of a summary, and proving it again long after.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use certificate::{Certified, Evidence};
use disk::{Format, RealDisk};
use grid::{AreaFiles, Conditions, Standing};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::{Digest, Summary};

const FORMAT: Format = Format {
    name: "private summary",
    version: 1,
};

/// The folder that holds pages of evidence, in an area's state and in its archive.
pub(crate) const PAGES: &str = "pages";

#[derive(Serialize, Deserialize)]
pub(crate) struct Private {
    /// An index of the pages in the [`PAGES`] folder beside it.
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
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        FORMAT.encode(self)
    }

    pub fn decode(name: &str, bytes: &[u8]) -> io::Result<Self> {
        FORMAT.decode(name, bytes)
    }
}

/// What a summary names as its proof: the [`AreaFiles::digest`] and the conditions that it was
/// proved for, and the index of its evidence, which holds a digest of each page.
pub(crate) fn proof_digest(files: Digest, conditions: &Conditions, evidence: &[u8]) -> Digest {
    let parts = postcard::to_stdvec(&(files, conditions, Digest::of(evidence)));
    Digest::of(&parts.expect("these types always encode"))
}

/// Archives a summary's encoded private part, after the files that its `evidence` is in. They are
/// copied by the kernel, and only once, though many cycles may share them.
pub(crate) fn keep(
    archive: &Path,
    cycle: u64,
    private: &[u8],
    evidence: &Evidence,
) -> io::Result<()> {
    let folder = archive.join(PAGES);
    let pages = RealDisk::open(&folder)?;
    for file in BTreeSet::from_iter(evidence.files()) {
        let name = file.file_name().unwrap_or_default().to_string_lossy();
        // A file only grows, as it does when a full summary follows an archived coarse one.
        let copied = folder.join(&*name).metadata().map_or(0, |copy| copy.len());
        if copied < file.metadata()?.len() {
            disk::replace_with(&pages, &name, |draft| {
                fs::copy(file, folder.join(draft)).map(drop)
            })?;
        }
    }
    disk::replace(
        &RealDisk::open(archive)?,
        &format!("cycle-{cycle}.proof"),
        private,
    )
}

/// Proves an archived summary again, from the inputs archived with it. Also gives the digest by
/// which a schedule names it.
pub fn reprove(file: &Path) -> anyhow::Result<(Certified, Standing, Digest)> {
    let name = file.display().to_string();
    let bytes = fs::read(file).with_context(|| name.clone())?;
    let private = Private::decode(&name, &bytes)?;
    let origin = private.origin.with_context(|| {
        format!("{name} holds no inputs: the summary was made before the archive was set")
    })?;
    let files = Digest(origin.files.digest());
    let found = proof_digest(files, &origin.conditions, &private.evidence);
    ensure!(
        Summary::named_proof(&origin.summary).is_none_or(|named| named == found),
        "{name} holds other inputs or evidence than its summary names"
    );
    let evidence = Evidence::from_bytes(&private.evidence, Some(&file.with_file_name(PAGES)))
        .with_context(|| name.clone())?;
    ensure!(
        evidence.is_intact(),
        "{name}: its pages are damaged, or not those that it names"
    );
    let summary = Summary::decode(&origin.summary)?;
    let edition = evidence.edition();
    let (certified, standing) = origin
        .files
        .prove_stored(edition, &origin.conditions, |day| {
            anyhow::Ok(certificate::check(day, summary.clone(), evidence.clone())?)
        })?;
    Ok((certified, standing, Digest::of(&origin.summary)))
}
