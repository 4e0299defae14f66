//! The private part of a summary, and proving it again long after.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, ensure};
use certificate::Evidence;
use disk::{Disk, Format, RealDisk};
use grid::{AreaFiles, Conditions};
use recheck::{Options, Verdict};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::{Digest, Summary};

const FORMAT: Format = Format {
    name: "private summary",
    version: 2,
};
/// It lacks [`Conditions::spreads`], which now follow the rest.
const FIRST_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};

/// The folder that holds pages of evidence, in an area's state and in its archive.
pub const PAGES: &str = "pages";
/// Digests, end to end.
const PRUNED: &str = "stored/pruned";
const COMPARED_BYTES: u64 = 1 << 20;

/// How an area marks the folders that are its own.
pub fn owner(area: &str) -> String {
    format!("area {area}")
}

#[derive(Serialize, Deserialize)]
pub struct PrivateProof {
    /// An index of the pages in the [`PAGES`] folder beside it.
    pub evidence: ByteBuf,
    /// Kept only by an area that has an archive.
    pub origin: Option<Origin>,
}

/// The inputs, and the encoded summary that came of them.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub files: AreaFiles,
    pub conditions: Conditions,
    pub summary: ByteBuf,
}

impl PrivateProof {
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        let spreads = self.origin.as_ref().map(|it| &it.conditions.spreads);
        FORMAT.encode(&(self, spreads))
    }

    pub fn decode(name: &str, bytes: &[u8]) -> io::Result<Self> {
        let (mut private, spreads) = match FORMAT.decode::<(Self, Option<_>)>(name, bytes) {
            Ok(both) => both,
            Err(error) => return FIRST_FORMAT.decode(name, bytes).or(Err(error)),
        };
        if let (Some(origin), Some(spreads)) = (&mut private.origin, spreads) {
            origin.conditions.spreads = spreads;
        }
        Ok(private)
    }
}

/// What a summary names as its proof: the [`AreaFiles::digest`] and the conditions that it was
/// proved for, and the index of its evidence, which holds a digest of each page.
pub fn proof_digest(files: Digest, conditions: &Conditions, evidence: &[u8]) -> Digest {
    let parts = postcard::to_stdvec(&(files, conditions, Digest::of(evidence)));
    Digest::of(&parts.expect("these types always encode"))
}

/// Archiving and pruning take turns, since a new proof may share the files of one that is leaving.
pub fn in_turn<T>(archive: &Path, work: impl FnOnce() -> T) -> T {
    static TURNS: Mutex<BTreeMap<PathBuf, Arc<Mutex<()>>>> = Mutex::new(BTreeMap::new());
    let mut turns = TURNS.lock().unwrap_or_else(PoisonError::into_inner);
    let turn = turns.entry(archive.into()).or_default().clone();
    drop(turns);
    let _turn = turn.lock();
    work()
}

/// Archives a summary's encoded private part, after the files in `pages` that its evidence is in.
/// Where some of that is lost for good, it keeps the rest.
pub fn keep(
    archive: &Path,
    area: &str,
    cycle: u64,
    private: &[u8],
    pages: &Path,
) -> io::Result<()> {
    disk::mark(archive, &owner(area))?;
    in_turn(archive, || {
        copy_pages(pages, archive, cycle, private)?;
        let (disk, name) = (RealDisk::open(archive)?, name_of(cycle));
        file(&disk, &name, private)
    })
}

fn copy_pages(pages: &Path, archive: &Path, cycle: u64, private: &[u8]) -> io::Result<()> {
    let folder = archive.join(PAGES);
    let (copies, originals) = (RealDisk::open(&folder)?, RealDisk::open(pages)?);
    let index = PrivateProof::decode("the proof", private)?.evidence;
    let open = |folder| Evidence::from_bytes(&index, Some(folder)).ok();
    let is_archived = || open(&folder).is_some_and(|it| it.is_intact());
    let mut names = originals.list("")?;
    names.retain(|name| refers_to(&index, name));
    // Many cycles may share a file, which is copied once. Its original may have been damaged since,
    // so the copy only gains what it has grown by, and pages that have been checked.
    for name in &names {
        let (original, copy) = (pages.join(name), folder.join(name));
        crate::early::take(archive, name, 0)?;
        if !copy.try_exists()? {
            disk::replace_with(&copies, name, |draft| {
                fs::copy(&original, folder.join(draft)).map(drop)
            })?;
        } else if let have = copy.metadata()?.len()
            && have < original.metadata()?.len()
        {
            let mut rest = File::open(original)?;
            rest.seek(SeekFrom::Start(have))?;
            io::copy(&mut rest, &mut File::options().append(true).open(copy)?)?;
        }
    }
    let was_whole = is_archived();
    if let Some(evidence) = open(pages).filter(|_| !was_whole) {
        for (name, offset, bytes) in evidence.intact_pages() {
            let copy = File::options().write(true).open(folder.join(name))?;
            copy.write_all_at(&bytes, offset)?;
        }
    }
    names.iter().try_for_each(|name| copies.sync(name))?;
    if !was_whole && !is_archived() {
        tracing::error!(cycle, "some of a proof's pages were lost before archiving");
    }
    Ok(())
}

/// Before a longer `draft` replaces one of the archive's files of pages, gives it those that are sound
/// there. It may have been damaged where it came from.
pub fn carry_over_pages(archive: &Path, pack: &str, draft: &str) -> io::Result<()> {
    let folder = archive.join(PAGES);
    let (proofs, pages) = (RealDisk::open(archive)?, RealDisk::open(&folder)?);
    let Some(length) = pages.length(pack)? else {
        return Ok(());
    };
    let is_same = |at: u64| {
        let read = |name| pages.read_span(name, at..length.min(at + COMPARED_BYTES));
        matches!((read(pack), read(draft)), (Ok(old), Ok(new)) if old == new)
    };
    if (0..length).step_by(COMPARED_BYTES as usize).all(is_same) {
        return Ok(());
    }
    let open = |name: String| {
        let proof = proofs.read(&name).ok()?.filter(|it| refers_to(it, pack))?;
        let index = PrivateProof::decode(&name, &proof).ok()?.evidence;
        Evidence::from_bytes(&index, Some(&folder)).ok()
    };
    let names = proofs.list("")?.into_iter().filter(|it| is_proof(it));
    for evidence in names.filter_map(open) {
        for (_, offset, page) in evidence.intact_pages().filter(|it| it.0 == pack) {
            pages.write(draft, offset, &page)?;
        }
    }
    Ok(())
}

/// Gives a proof this name. Any other that has it is set aside.
pub fn file(disk: &dyn Disk, name: &str, proof: &[u8]) -> io::Result<()> {
    match disk.read(name)? {
        Some(earlier) if earlier == proof => return Ok(()),
        Some(earlier) => disk.rename(name, &name_aside(name, Digest::of(&earlier)))?,
        None => {}
    }
    disk::replace(disk, name, proof)
}

/// A registry that is restored from a backup uses some cycles' numbers again.
pub fn name_aside(name: &str, proof: Digest) -> String {
    name.replace(".proof", &format!("-{proof:.12}.proof"))
}

/// The proofs that have left for the object store, which the other copy of a pair needn't give back.
pub fn pruned(archive: &Path) -> io::Result<BTreeSet<Digest>> {
    let bytes = RealDisk::open(archive)?.read(PRUNED)?.unwrap_or_default();
    Ok(bytes.as_chunks().0.iter().copied().map(Digest).collect())
}

pub fn note_pruned(disk: &dyn Disk, Digest(proof): Digest) -> io::Result<()> {
    let end = disk.length(PRUNED)?.unwrap_or(0);
    disk.write(PRUNED, end - end % proof.len() as u64, &proof)
}

pub fn name_of(cycle: u64) -> String {
    format!("cycle-{cycle}.proof")
}

pub fn is_proof(name: &str) -> bool {
    name.starts_with("cycle-") && name.ends_with(".proof")
}

/// Whether a proof, or its index of evidence, has pages in the file of that name. Such names are
/// random and are stored as they are, so this needs no file opened and holds for damaged proofs too.
pub fn refers_to(proof: &[u8], pack: &str) -> bool {
    memchr::memmem::find(proof, pack.as_bytes()).is_some()
}

/// Proves an archived summary again, from the inputs archived with it. Also gives the digest by
/// which a schedule names it.
pub fn reprove_with(file: &Path, options: Options) -> anyhow::Result<(Verdict, Digest)> {
    let name = file.display().to_string();
    let bytes = fs::read(file).with_context(|| name.clone())?;
    let private = PrivateProof::decode(&name, &bytes)?;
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
    let inputs = (&origin.files, &origin.conditions);
    let verdict = recheck::prove(inputs, evidence.basis()?, (&summary, &evidence), options)?;
    Ok((verdict, Digest::of(&origin.summary)))
}
