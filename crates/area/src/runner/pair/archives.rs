//! The two archives are compared by digest, and the active copy takes what only the other has.
//!
//! The other way, files go as any do that are offered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use disk::{Disk, RealDisk};
use proofs::archive::{self, PrivateProof, in_turn, name_aside, refers_to};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

use super::Pair;
use super::messages::{FileBatch, Item, Request};
use super::proof_files::PART;
use super::sender::PIECE_BYTES;
use crate::runner::{StationRunner, lock};

/// An answer names no more, so that new proofs don't wait behind a whole archive.
const MOST_OWED: usize = 96;

/// The digests of an archive's sound proofs, by their names.
pub type Catalogue = BTreeMap<String, Digest>;

/// The same for each name and date, so that a proof is read once. `None` if it is damaged.
pub type Digests = BTreeMap<(String, SystemTime), Option<Digest>>;

/// A proof that the active copy lacks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Owed {
    proof: Item,
    digest: Digest,
    packs: Vec<Item>,
}

impl StationRunner {
    /// A copy that has been away may have an abandoned proof under a name that now means another.
    pub(crate) fn is_sure_of_names(&self) -> bool {
        let is_active = self.to_note.borrow().is_some();
        is_active || (self.pair.as_ref()).is_none_or(|it| lock(&it.stock).is_compared)
    }

    /// The active copy's call. Afterwards a name means the same proof in both archives.
    pub(super) async fn compare_archives(
        self: &Arc<Self>,
        pair: &Pair,
        other: &str,
    ) -> Result<Vec<Owed>> {
        let Some(folder) = self.config.archive.clone() else {
            return Ok(Vec::new());
        };
        let own = self
            .blocking(move |it| anyhow::Ok((it.catalogue(&folder)?, archive::pruned(&folder)?)));
        let (own, pruned) = own.await?;
        let mut others: BTreeSet<Digest> = pair.call_at(other, Request::Compare(own)).await?;
        others.retain(|it| !pruned.contains(it));
        match others.is_empty() {
            true => Ok(Vec::new()),
            false => pair.call_at(other, Request::Describe(others)).await,
        }
    }

    /// Sets aside each proof whose name the active copy gives to another. Gives those that it lacks.
    pub(super) fn take_catalogue(
        &self,
        pair: &Pair,
        active: &Catalogue,
    ) -> Result<BTreeSet<Digest>> {
        let Some(folder) = &self.config.archive else {
            return Ok(BTreeSet::new());
        };
        let (disk, own) = (RealDisk::open(folder)?, self.catalogue(folder)?);
        in_turn(folder, || {
            pair.check_waiting()?;
            let differs = |name: &str| active.get(name).is_some_and(|it| own.get(name) != Some(it));
            for Item { name, .. } in self.items(FileBatch::Archive, false, differs)? {
                if let Some(other) = read_or_set_aside(&disk, &name)?
                    .map(|it| Digest::of(&it))
                    .filter(|it| *it != active[&name])
                {
                    disk.rename(&name, &name_aside(&name, other))?;
                }
            }
            anyhow::Ok(())
        })?;
        lock(&pair.stock).is_compared = true;
        let shared = BTreeSet::from_iter(active.values());
        Ok(own
            .into_values()
            .filter(|it| !shared.contains(it))
            .collect())
    }

    pub(super) fn describe(&self, wanted: &BTreeSet<Digest>) -> Result<Vec<Owed>> {
        let folder = (self.config.archive.as_ref()).context("its config has no archive")?;
        let (own, packs) = (
            self.catalogue(folder)?,
            self.items(FileBatch::Archive, true, |it| !it.contains('.'))?,
        );
        let is_wanted = |name: &str| own.get(name).is_some_and(|it| wanted.contains(it));
        let describe = |proof: Item| {
            let bytes = self.read_piece(&proof, 0..proof.length)?;
            let packs = packs.iter().filter(|it| refers_to(&bytes, &it.name));
            anyhow::Ok(Owed {
                digest: Digest::of(&bytes),
                packs: packs.cloned().collect(),
                proof,
            })
        };
        let proofs = self
            .items(FileBatch::Archive, false, is_wanted)?
            .into_iter();
        // One that can no longer be read must not keep the others back.
        Ok(proofs.flat_map(describe).take(MOST_OWED).collect())
    }

    /// Brings a proof from the other copy, after its pages.
    pub(super) async fn collect(
        self: &Arc<Self>,
        pair: &Pair,
        other: &str,
        owed: Owed,
    ) -> Result<()> {
        let read =
            |item: &Item, span| pair.call_at::<ByteBuf>(other, Request::Read(item.clone(), span));
        for pack in &owed.packs {
            let item = pack.clone();
            if self.blocking(move |it| it.has(&item)).await? {
                continue;
            }
            for span in pieces(pack) {
                let (item, bytes) = (pack.clone(), read(pack, span.clone()).await?);
                self.blocking(move |it| it.add_piece(&item, span, &bytes))
                    .await?;
            }
        }
        let mut proof = Vec::new();
        for span in pieces(&owed.proof) {
            proof.extend(read(&owed.proof, span).await?);
        }
        self.blocking(move |it| it.add_proof(&owed, &proof)).await
    }

    /// A file that is here already only gains what the other has grown by.
    fn add_piece(&self, pack: &Item, span: Range<u64>, bytes: &[u8]) -> Result<()> {
        let (disk, path) = self.place(pack)?;
        let part = format!("{path}{PART}");
        if span.start == 0 {
            disk.remove(&part)?;
        }
        disk.write(&part, span.start, bytes)?;
        if span.end < pack.length {
            return Ok(());
        }
        self.in_the_archives_turn(|| match disk.length(&path)? {
            None => Ok(disk.sync(&part).and_then(|()| disk.rename(&part, &path))?),
            Some(have) => {
                disk.write(
                    &path,
                    have,
                    &disk.read_span(&part, have.min(span.end)..span.end)?,
                )?;
                Ok(disk.sync(&path).and_then(|()| disk.remove(&part))?)
            }
        })
    }

    fn add_proof(&self, owed: &Owed, proof: &[u8]) -> Result<()> {
        let (disk, name) = self.place(&owed.proof)?;
        ensure!(
            Digest::of(proof) == owed.digest,
            "{name} changed on its way"
        );
        self.in_the_archives_turn(|| {
            for pack in &owed.packs {
                ensure!(self.has(pack)?, "the pages of {name} were pruned meanwhile");
            }
            let is_taken = read_or_set_aside(&*disk, &name)?
                .is_some_and(|it| it != proof && PrivateProof::decode(&name, &it).is_ok());
            let name = if is_taken {
                name_aside(&name, owed.digest)
            } else {
                name
            };
            Ok(archive::file(&*disk, &name, proof)?)
        })
    }

    fn in_the_archives_turn(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        in_turn(
            self.config.archive.as_ref().context("it has a place")?,
            work,
        )
    }

    pub(super) fn catalogue(&self, folder: &Path) -> Result<Catalogue> {
        let stock = &self.pair.as_ref().context("it is one of a pair")?.stock;
        let (known, mut now) = (lock(stock).digests.clone(), Digests::new());
        for Item { name, .. } in self.items(FileBatch::Archive, false, archive::is_proof)? {
            let path = folder.join(&name);
            let digest = || {
                let key = (name, path.metadata()?.modified()?);
                if let Some(&digest) = known.get(&key) {
                    return Ok((key, digest));
                }
                let bytes = std::fs::read(&path)?;
                let digest = PrivateProof::decode(&key.0, &bytes)
                    .ok()
                    .map(|_| Digest::of(&bytes));
                std::io::Result::Ok((key, digest))
            };
            // One that has just been pruned, or can't be read now, is left for the next comparison.
            now.extend(digest());
        }
        lock(stock).digests = now.clone();
        Ok(now
            .into_iter()
            .filter_map(|(key, it)| Some((key.0, it?)))
            .collect())
    }
}

/// Frees the name of a proof that can't be read, for the other copy's. Nothing says that they are the same.
fn read_or_set_aside(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    disk.read(name).or_else(|error| {
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        let aside = format!("{name}.unreadable-{now}");
        disk.rename(name, &aside)?;
        tracing::warn!("the archive's {name} can't be read, and is now {aside}: {error}");
        Ok(None)
    })
}

fn pieces(item: &Item) -> impl Iterator<Item = Range<u64>> + use<> {
    let length = item.length;
    (0..length)
        .step_by(PIECE_BYTES as usize)
        .map(move |at| at..length.min(at + PIECE_BYTES))
}
