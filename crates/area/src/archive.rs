//! The private part of a summary, and proving it again long after.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, ensure};
use certificate::{Certified, Evidence};
use disk::{Disk, Format, RealDisk};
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

/// How an area marks the folders that are its own.
pub(crate) fn owner(area: &str) -> String {
    format!("area {area}")
}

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

/// Archives a summary's encoded private part, after the files in `pages` that its evidence is in.
/// Where some of that is lost for good, it keeps the rest.
pub(crate) fn keep(
    archive: &Path,
    area: &str,
    cycle: u64,
    private: &[u8],
    pages: &Path,
) -> io::Result<()> {
    disk::mark(archive, &owner(area))?;
    let (disk, folder) = (RealDisk::open(archive)?, archive.join(PAGES));
    let (copies, originals) = (RealDisk::open(&folder)?, RealDisk::open(pages)?);
    let index = Private::decode("the proof", private)?.evidence;
    let is_intact =
        |folder| Evidence::from_bytes(&index, Some(folder)).is_ok_and(|it| it.is_intact());
    let mut names = originals.list("")?;
    names.retain(|name| refers_to(&index, name));
    let length = |path: PathBuf| path.metadata().map(|file| file.len());
    let copy = |name: &String| {
        disk::replace_with(&copies, name, |draft| {
            fs::copy(pages.join(name), folder.join(draft)).map(drop)
        })
    };
    // Many cycles may share a file, which is copied once. It grows, though, when a full summary
    // follows a coarse one.
    for name in &names {
        if length(folder.join(name)).unwrap_or(0) < length(pages.join(name))? {
            copy(name)?;
        }
    }
    if !is_intact(&folder) {
        match is_intact(pages) {
            true => names.iter().try_for_each(copy)?,
            false => tracing::error!(cycle, "some of a proof's pages were lost before archiving"),
        }
    }
    let name = format!("cycle-{cycle}.proof");
    match disk.read(&name)? {
        Some(earlier) if earlier == private => return Ok(()),
        // A registry that is restored from a backup uses some cycles' numbers again.
        Some(earlier) => {
            let aside = format!("cycle-{cycle}-{:.12}.proof", Digest::of(&earlier));
            disk.rename(&name, &aside)?;
        }
        None => {}
    }
    disk::replace(&disk, &name, private)
}

/// Whether a proof, or its index of evidence, has pages in the file of that name. Such names are
/// random and are stored as they are, so this needs no file opened and holds for damaged proofs too.
pub(crate) fn refers_to(proof: &[u8], pack: &str) -> bool {
    memchr::memmem::find(proof, pack.as_bytes()).is_some()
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
