//! Copies the archive to the operator's own object store, prunes it, and brings proofs back.
//!
//! ```text
//! AREA/pages/ab/DIGEST   one page of evidence, which many cycles may share
//! AREA/cycle-N.proof     the archived file, and where each of its pages goes
//! ```

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use certificate::Evidence;
use disk::{Disk, Format, RealDisk};
use futures::executor::block_on;
use objects::Store;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;
use tokio::sync::watch;

use crate::Config;
use crate::archive::{PAGES, Private};

const PARCEL: Format = Format {
    name: "stored proof",
    version: 1,
};
const RECEIPT: Format = Format {
    name: "receipt for a stored proof",
    version: 1,
};
/// The archive's folder of receipts, each named as its proof is. Without one, that is sent again.
const RECEIPTS: &str = "stored";
const LOOK_EVERY: Duration = Duration::from_mins(1);
/// A standby may get a proof before its pages. Any that it lacks after this long are lost.
const ARRIVING: Duration = Duration::from_hours(1);

#[derive(PartialEq, Serialize, Deserialize)]
struct Parcel {
    proof: ByteBuf,
    /// Each one's file, and its offset there.
    pages: BTreeSet<(String, u64, Digest)>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    store: String,
    /// That of the proof. Another may take its name.
    modified: SystemTime,
    page_files: BTreeSet<String>,
}

/// One area's part of a store. Every call blocks.
struct Shelf {
    store: Arc<dyn Store>,
    area: String,
}

impl Shelf {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(block_on(
            self.store.get(&format!("{}/{name}", self.area), None),
        )?)
    }

    fn has(&self, name: &str) -> Result<bool> {
        let key = format!("{}/{name}", self.area);
        Ok(block_on(self.store.get(&key, Some(0..1)))?.is_some())
    }

    fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        Ok(block_on(
            self.store
                .put_checked(&format!("{}/{name}", self.area), bytes),
        )?)
    }

    /// `None` if it is missing or damaged.
    fn page(&self, digest: Digest) -> Result<Option<Bytes>> {
        Ok(self
            .get(&page_name(digest))?
            .filter(|it| Digest::of(it) == digest))
    }
}

fn page_name(digest: Digest) -> String {
    format!("{PAGES}/{digest:.2}/{digest}")
}

pub(crate) struct Depot {
    shelf: Shelf,
    archive: PathBuf,
    disk: RealDisk,
    /// The pages in the area's state.
    working: PathBuf,
    keep: Option<Duration>,
    /// The pages of the last proof that was sent. The next mostly shares them.
    confirmed: BTreeSet<Digest>,
}

impl Depot {
    /// `None` if the config names no store.
    pub fn open(area: &str, config: &Config) -> Result<Option<Self>> {
        let Some(store) = &config.archive_store else {
            ensure!(
                config.archive_days.is_none(),
                "archive_days needs an archive_store"
            );
            return Ok(None);
        };
        let archive = (config.archive.clone()).context("archive_store needs an archive")?;
        let keep = (config.archive_days).map(|days| Duration::try_from_secs_f64(days * 86_400.0));
        Ok(Some(Self {
            shelf: Shelf {
                store: store.open().context("archive_store")?,
                area: area.into(),
            },
            disk: RealDisk::open(&archive)?,
            archive,
            working: config.state.join(PAGES),
            keep: keep.transpose().context("archive_days")?,
            confirmed: BTreeSet::new(),
        }))
    }

    /// Works on a thread of its own, for as long as the result is kept. That says what is wrong.
    pub fn keep_filled(mut self) -> Result<watch::Receiver<Option<String>>> {
        let (fault, faults) = watch::channel(None);
        std::thread::Builder::new().spawn(move || {
            let name = self.shelf.store.name().to_owned();
            let describe = |error| format!("the archive can't be copied to {name}: {error:#}");
            while fault.send(self.tidy().err().map(describe)).is_ok() {
                std::thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(faults)
    }

    fn tidy(&mut self) -> Result<()> {
        let (mut old, mut needed, mut outcome) = (Vec::new(), BTreeSet::new(), Ok(true));
        let page_files = self.disk.list(PAGES)?;
        let proofs = self.proofs()?;
        self.notice_an_emptied_store(&proofs)?;
        for (modified, name) in proofs {
            // One that can't be sent must not keep the later ones out.
            match self.receipt(&name, modified).with_context(|| name.clone()) {
                Ok(Some(_)) if self.is_old(modified) => old.push((name, modified)),
                Ok(Some(receipt)) => needed.extend(receipt.page_files),
                unsent => outcome = outcome.and(unsent.map(|_| false)),
            }
        }
        if !outcome? {
            return Ok(());
        }
        if !old.is_empty() {
            self.confirmed.clear();
        }
        for (name, modified) in old {
            // The store may have lost some of it since.
            if self
                .send(&name, modified)
                .with_context(|| name.clone())?
                .is_none()
            {
                return Ok(());
            }
            self.disk.remove(&name)?;
            self.disk.remove(&format!("{RECEIPTS}/{name}"))?;
        }
        // A proof that has yet to be archived may share a file that is still in the state.
        for file in page_files.iter().filter(|it| !needed.contains(*it)) {
            let path = self.archive.join(PAGES).join(file);
            let is_old = path
                .metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|it| self.is_old(it));
            if is_old && !self.working.join(file).try_exists()? {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// A new store may have the old one's name. The oldest receipt tells, so it is removed last.
    fn notice_an_emptied_store(&mut self, proofs: &BTreeSet<(SystemTime, String)>) -> Result<()> {
        let mut sent = (proofs.iter()).filter(|it| self.saved_receipt(&it.1, it.0).is_some());
        if let Some((_, oldest)) = sent.next()
            && !self.shelf.has(oldest)?
        {
            for name in sent.rev().map(|it| &it.1).chain([oldest]) {
                self.disk.remove(&format!("{RECEIPTS}/{name}"))?;
            }
            self.confirmed.clear();
        }
        Ok(())
    }

    fn saved_receipt(&self, name: &str, modified: SystemTime) -> Option<Receipt> {
        let saved = RECEIPT.load::<Receipt>(&self.disk, &format!("{RECEIPTS}/{name}"));
        (saved.ok()?).filter(|it| it.modified == modified && it.store == self.shelf.store.name())
    }

    /// Oldest first.
    fn proofs(&self) -> Result<BTreeSet<(SystemTime, String)>> {
        let names = self.disk.list("")?.into_iter();
        let dated = |name| Ok((self.archive.join(&name).metadata()?.modified()?, name));
        names
            .filter(|it| it.ends_with(".proof"))
            .map(dated)
            .collect()
    }

    fn is_old(&self, modified: SystemTime) -> bool {
        self.keep
            .is_some_and(|keep| age(modified) > keep.max(ARRIVING))
    }

    /// Sends the proof, unless that has been done.
    fn receipt(&mut self, name: &str, modified: SystemTime) -> Result<Option<Receipt>> {
        let path = format!("{RECEIPTS}/{name}");
        if let Some(receipt) = self.saved_receipt(name, modified) {
            return Ok(Some(receipt));
        }
        let receipt = self.send(name, modified)?;
        (receipt.iter()).try_for_each(|it| RECEIPT.save(&self.disk, &path, it))?;
        Ok(receipt)
    }

    /// Returns once the store has given back the proof and its pages. `None` if some may yet arrive.
    fn send(&mut self, name: &str, modified: SystemTime) -> Result<Option<Receipt>> {
        let proof = fs::read(self.archive.join(name))?;
        let index = Private::decode(name, &proof)?.evidence;
        let evidence = Evidence::from_bytes(&index, Some(&self.archive.join(PAGES)));
        let stored = self.shelf.get(name)?;
        let mut earlier = (stored.as_ref()).and_then(|it| PARCEL.decode::<Parcel>(name, it).ok());
        // A registry that is restored from a backup uses some cycles' numbers again.
        if let Some((other, bytes)) = earlier.take_if(|it| *it.proof != proof).zip(stored) {
            let ending = format!("-{:.12}.proof", Digest::of(&other.proof));
            self.shelf.put(&name.replace(".proof", &ending), bytes)?;
        }
        if !evidence.as_ref().is_ok_and(Evidence::is_intact) && age(modified) < ARRIVING {
            return Ok(None);
        }
        // Nothing else says which pages it has, and they must not be pruned unsent.
        let evidence = match earlier {
            Some(_) => evidence.ok(),
            None => Some(evidence?),
        };
        let mut pages = earlier
            .as_ref()
            .map(|it| it.pages.clone())
            .unwrap_or_default();
        let mut confirmed = BTreeSet::new();
        for (file, offset, bytes) in evidence.iter().flat_map(Evidence::intact_pages) {
            let digest = Digest::of(&bytes);
            if !self.confirmed.contains(&digest) && self.shelf.page(digest)?.is_none() {
                self.shelf.put(&page_name(digest), bytes.into())?;
            }
            pages.insert((file.into(), offset, digest));
            confirmed.insert(digest);
        }
        for (.., digest) in pages.iter().filter(|it| !confirmed.contains(&it.2)) {
            (self.shelf.page(*digest)?).context("neither it nor the archive has all the pages")?;
        }
        let page_files = pages.iter().map(|it| it.0.clone()).collect();
        let parcel = Parcel {
            proof: proof.into(),
            pages,
        };
        if earlier.as_ref() != Some(&parcel) {
            self.shelf.put(name, PARCEL.encode(&parcel)?.into())?;
        }
        self.confirmed = confirmed;
        Ok(Some(Receipt {
            store: self.shelf.store.name().into(),
            modified,
            page_files,
        }))
    }
}

fn age(modified: SystemTime) -> Duration {
    modified.elapsed().unwrap_or_default()
}

/// Writes one of an area's proofs, and its pages, from a store into a folder. Returns the proof's path.
pub fn retrieve(store: &objects::Config, area: &str, name: &str, to: &Path) -> Result<PathBuf> {
    let is_plain = |name: &str| Path::new(name).file_name().is_some_and(|it| it == name);
    ensure!(
        is_plain(name),
        "give only the proof's name, such as cycle-42.proof"
    );
    let (store, area) = (store.open()?, area.to_owned());
    let shelf = Shelf { store, area };
    let lacks = |what: &str| format!("{} has no {}/{what}", shelf.store.name(), shelf.area);
    let stored = shelf
        .get(name)
        .with_context(|| shelf.store.name().to_owned())?;
    let parcel: Parcel = PARCEL.decode(name, &stored.with_context(|| lacks(name))?)?;
    let disk = RealDisk::open(to)?;
    let is_free = disk.read(name)?.is_none_or(|there| there == *parcel.proof);
    ensure!(is_free, "{} holds another proof of that name", to.display());
    for (file, offset, digest) in parcel.pages {
        ensure!(is_plain(&file), "{name} names the file {file:?}");
        let page = shelf
            .page(digest)?
            .with_context(|| lacks(&(page_name(digest) + " that is sound")))?;
        disk.write(&format!("{PAGES}/{file}"), offset, &page)?;
    }
    disk::replace(&disk, name, &parcel.proof)?;
    Ok(to.join(name))
}
