//! Finds the damaged pages of an archived proof, and mends them from another archive's. Every call blocks.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use certificate::Evidence;
use disk::{Disk, RealDisk};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

use crate::archive::{PAGES, PrivateProof, in_turn, is_proof, refers_to};

/// One answer has no more, and the next one has the rest.
const MOST_BYTES: usize = 256 << 20;

/// Each is a file of pages, and an offset in it.
pub type Places = BTreeSet<(String, u64)>;

#[derive(Serialize, Deserialize)]
pub struct Page {
    pack: String,
    offset: u64,
    bytes: ByteBuf,
}

pub struct Archived<'a> {
    archive: &'a Path,
    index: ByteBuf,
}

impl<'a> Archived<'a> {
    /// `None` unless the proof of that name has that digest.
    pub fn read(archive: &'a Path, name: &str, digest: Digest) -> io::Result<Option<Self>> {
        if !is_proof(name) || name.contains('/') {
            return Ok(None);
        }
        let proof = RealDisk::open(archive)?.read(name)?;
        let proof = proof.filter(|it| Digest::of(it) == digest);
        let proof = proof
            .map(|it| PrivateProof::decode(name, &it))
            .transpose()?;
        Ok(proof.map(|it| Self {
            archive,
            index: it.evidence,
        }))
    }

    fn evidence(&self) -> Option<Evidence> {
        Evidence::from_bytes(&self.index, Some(&self.archive.join(PAGES))).ok()
    }

    /// `None` if all are sound.
    pub fn sound_if_damaged(&self) -> Option<Places> {
        let evidence = self.evidence();
        if evidence.as_ref().is_some_and(Evidence::is_intact) {
            return None;
        }
        let pages = evidence.iter().flat_map(Evidence::intact_pages);
        Some(pages.map(|it| (it.0.into(), it.1)).collect())
    }

    pub fn sound_but(&self, places: &Places) -> Vec<Page> {
        let (evidence, mut bytes) = (self.evidence(), 0);
        let pages = evidence.iter().flat_map(Evidence::intact_pages);
        let pages = pages.filter(|it| !places.contains(&(it.0.into(), it.1)));
        let pages = pages.take_while(|it| {
            bytes += it.2.len();
            bytes - it.2.len() < MOST_BYTES
        });
        let page = |(pack, offset, bytes): (&str, u64, Vec<u8>)| Page {
            pack: pack.into(),
            offset,
            bytes: bytes.into(),
        };
        pages.map(page).collect()
    }

    pub fn mend(&self, pages: &[Page]) -> io::Result<()> {
        let disk = RealDisk::open(self.archive.join(PAGES))?;
        let is_own = |it: &&Page| !it.pack.contains(['/', '.']) && refers_to(&self.index, &it.pack);
        in_turn(self.archive, || {
            let mut packs = BTreeSet::new();
            for page in pages.iter().filter(is_own) {
                disk.write(&page.pack, page.offset, &page.bytes)?;
                packs.insert(&page.pack);
            }
            packs.into_iter().try_for_each(|it| disk.sync(it))
        })
    }
}
