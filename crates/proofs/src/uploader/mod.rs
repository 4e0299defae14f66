//! Copies the archive to the operator's own object store, prunes it, and brings proofs back.
//!
//! ```text
//! AREA/pages/ab/DIGEST   one page of evidence, which many cycles may share
//! AREA/cycle-N.proof     the archived file, and where each of its pages goes
//! ```

mod pruning;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use certificate::Evidence;
use disk::{Disk, Format, RealDisk};
use futures::executor::block_on;
use objects::Store;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;
use tokio::sync::watch;

use crate::archive::{PAGES, PrivateProof, name_aside};

const STORED_PROOF: Format = Format {
    name: "stored proof",
    version: 1,
};
/// One of version 1 could be for a part of a proof, and so counts for nothing.
const RECEIPT: Format = Format {
    name: "receipt for a stored proof",
    version: 2,
};
/// The archive's folder of receipts, each named as its proof is. Without one, that is sent again.
const RECEIPTS: &str = "stored";
const LOOK_EVERY: Duration = Duration::from_mins(1);
/// A standby may get a proof before its pages. Any that it lacks after this long are lost.
const ARRIVING: Duration = Duration::from_hours(1);
/// Each look asks the store for this many of the proofs that it has taken, in turn.
const SOUGHT_A_LOOK: usize = 32;
/// One of them is read back with its pages at every so many looks: three times as often as one comes.
const LOOKS_AN_AUDIT: usize = 5;

/// With their dates, oldest first.
type Proofs = BTreeSet<(SystemTime, String)>;
/// The pages that the store has given back during one look. The next proof mostly shares them.
type ReadBack = BTreeSet<Digest>;

#[derive(PartialEq, Serialize, Deserialize)]
struct StoredProof {
    proof: ByteBuf,
    /// Each one's file, and its offset there.
    pages: BTreeSet<(String, u64, Digest)>,
}

/// A proof that the store has given back, with every page. Nothing else may be pruned.
struct Verified(StoredProof);

/// It only spares sending the proof again.
#[derive(Serialize, Deserialize)]
struct Receipt {
    store: String,
    /// That of the proof. Another may take its name.
    modified: SystemTime,
    page_files: BTreeSet<String>,
}

/// One area's part of a store. Every call blocks.
struct AreaObjects {
    store: Arc<dyn Store>,
    area: String,
}

impl AreaObjects {
    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(block_on(
            self.store.get(&format!("{}/{name}", self.area), None),
        )?)
    }

    fn has(&self, name: &str) -> Result<bool> {
        let key = format!("{}/{name}", self.area);
        let first = block_on(self.store.get(&key, Some(0..1)));
        // An empty object has no first byte, and asking for it is an error.
        let found = first.or_else(|_| self.get(name)).context(key)?;
        Ok(found.is_some_and(|it| !it.is_empty()))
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

    /// Whether that name has a whole proof, and no other than `meant`.
    fn has_whole(&self, name: &str, meant: Option<Vec<u8>>) -> Result<bool> {
        let Some(Ok(stored_proof)) = self
            .get(name)?
            .map(|it| STORED_PROOF.decode::<StoredProof>(name, &it))
        else {
            return Ok(false);
        };
        let is_meant = meant.is_none_or(|it| it == *stored_proof.proof);
        (stored_proof.pages.iter())
            .try_fold(is_meant, |all, it| Ok(all && self.page(it.2)?.is_some()))
    }

    fn bring_pages(&self, stored_proof: &StoredProof, to: &dyn Disk) -> Result<()> {
        let mut outcome = Ok(());
        for (file, offset, digest) in &stored_proof.pages {
            ensure!(is_plain(file), "it names the file {file:?}");
            match self.page(*digest)? {
                Some(page) => to.write(&format!("{PAGES}/{file}"), *offset, &page)?,
                None => {
                    outcome = Err(anyhow!(
                        self.lacks(&(page_name(*digest) + " that is sound"))
                    ))
                }
            }
        }
        outcome
    }

    fn lacks(&self, what: &str) -> String {
        format!("{} has no {}/{what}", self.store.name(), self.area)
    }
}

fn is_plain(name: &str) -> bool {
    Path::new(name).file_name().is_some_and(|it| it == name)
}

fn page_name(digest: Digest) -> String {
    format!("{PAGES}/{digest:.2}/{digest}")
}

/// What an area's config file says of its archive, under that file's names.
pub struct Settings<'a> {
    pub archive: Option<&'a Path>,
    pub archive_store: Option<&'a objects::Config>,
    pub archive_days: Option<f64>,
    pub state: &'a Path,
    pub is_rehearsal: bool,
}

pub struct ArchiveUploader {
    area_objects: AreaObjects,
    archive: PathBuf,
    disk: RealDisk,
    /// The pages in the area's state.
    working: PathBuf,
    keep: Option<Duration>,
    /// It starts by the clock, so that the audit goes on after a restart.
    looks: usize,
    /// How long a backlog is sent for, between two looks for new proofs.
    pub stint: Duration,
    /// Whether a proof may displace another in the store, which both copies of a pair may use.
    pub may_take_names: Box<dyn Fn() -> bool + Send>,
    fault: watch::Sender<Option<String>>,
}

impl ArchiveUploader {
    /// `None` if the config names no store, or is a rehearsal's.
    pub fn open(area: &str, config: Settings) -> Result<Option<Self>> {
        let Some(store) = config.archive_store else {
            ensure!(
                config.archive_days.is_none(),
                "archive_days needs an archive_store"
            );
            return Ok(None);
        };
        let archive = config.archive.context("archive_store needs an archive")?;
        // Its config is a copy of the live one, and it uses the same cycles' numbers.
        if config.is_rehearsal {
            tracing::info!("a rehearsal writes nothing to archive_store, and prunes nothing");
            return Ok(None);
        }
        let keep = (config.archive_days).map(|days| Duration::try_from_secs_f64(days * 86_400.0));
        Ok(Some(Self {
            area_objects: AreaObjects {
                store: store.open().context("archive_store")?,
                area: area.into(),
            },
            disk: RealDisk::open(archive)?,
            archive: archive.into(),
            working: config.state.join(PAGES),
            keep: keep.transpose().context("archive_days")?,
            looks: age(SystemTime::UNIX_EPOCH).div_duration_f64(LOOK_EVERY) as usize,
            stint: LOOK_EVERY / 2,
            may_take_names: Box::new(|| true),
            fault: watch::Sender::default(),
        }))
    }

    /// Sends whatever the store lacks, and removes nothing. It is for an area that will never run again.
    pub fn finish(area: &str, mut config: Settings) -> Result<()> {
        config.archive_days = None;
        let is_there = config.archive.is_some_and(Path::exists);
        let Some(mut own) = Self::open(area, config)?.filter(|_| is_there) else {
            return Ok(());
        };
        own.may_take_names = Box::new(|| false);
        own.tidy()
    }

    /// Works on a thread of its own, for as long as the result is kept. That says what is wrong.
    pub fn keep_uploading(mut self) -> Result<watch::Receiver<Option<String>>> {
        let faults = self.fault.subscribe();
        std::thread::Builder::new().spawn(move || {
            while !self.fault.is_closed() {
                let (began, outcome) = (Instant::now(), self.tidy());
                self.report(&outcome);
                std::thread::sleep(LOOK_EVERY.saturating_sub(began.elapsed()));
            }
        })?;
        Ok(faults)
    }

    fn report(&self, outcome: &Result<()>) {
        let name = self.area_objects.store.name();
        let describe = |error| format!("the archive can't be copied to {name}: {error:#}");
        self.fault
            .send_replace(outcome.as_ref().err().map(describe));
    }

    /// For tests, whose stores misbehave.
    pub fn use_store(&mut self, store: Arc<dyn Store>) {
        self.area_objects.store = store;
    }

    /// For tests, which change `archive_days` as they go.
    pub fn keep_for(&mut self, time: Option<Duration>) {
        self.keep = time;
    }

    pub fn tidy(&mut self) -> Result<()> {
        let (proofs, mut read_back) = (self.proofs()?, ReadBack::new());
        self.looks += 1;
        // An old object that can't be read must not keep new proofs out.
        let (mut old, mut outcome) = (Vec::new(), self.audit(&proofs));
        let mut looked = Instant::now();
        let mut send = |(modified, name): &(SystemTime, String)| {
            (self.receipt(name, *modified, &mut read_back)).with_context(|| name.clone())
        };
        // The newest first, since all the others may have to be sent again.
        for proof in proofs.iter().rev() {
            // One that can't be sent must not keep the others out.
            match send(proof) {
                Ok(Some(_)) if self.is_old(proof.0) => old.push(proof.1.clone()),
                other => outcome = outcome.and(other.map(drop)),
            }
            if looked.elapsed() >= self.stint {
                for new in self.proofs()?.difference(&proofs) {
                    outcome = outcome.and(send(new).map(drop));
                }
                if outcome.is_err() {
                    self.report(&outcome);
                }
                looked = Instant::now();
            }
        }
        outcome.and(self.prune(old))
    }

    /// A store that has lost one thing may have lost any, so every receipt is then void.
    fn audit(&self, proofs: &Proofs) -> Result<()> {
        let sent = (proofs.iter()).filter(|it| self.saved_receipt(&it.1, it.0).is_some());
        let sent = Vec::from_iter(sent.map(|it| &it.1));
        let nth = |turn: usize| sent[turn % sent.len()];
        let mut is_sound = true;
        for turn in 0..SOUGHT_A_LOOK.min(sent.len()) {
            is_sound = is_sound
                && self
                    .area_objects
                    .has(nth(self.looks * SOUGHT_A_LOOK + turn))?;
        }
        if !sent.is_empty() && self.looks.is_multiple_of(LOOKS_AN_AUDIT) {
            let name = nth(self.looks / LOOKS_AN_AUDIT);
            let own = self.disk.read(name).ok().flatten();
            let own = own.filter(|it| PrivateProof::decode(name, it).is_ok());
            is_sound = is_sound && self.area_objects.has_whole(name, own)?;
        }
        if !is_sound {
            tracing::warn!("the archive's store has lost something, so every proof is sent again");
            (sent.iter()).try_for_each(|name| self.disk.remove(&format!("{RECEIPTS}/{name}")))?;
        }
        Ok(())
    }

    fn saved_receipt(&self, name: &str, modified: SystemTime) -> Option<Receipt> {
        let saved = RECEIPT.load::<Receipt>(&self.disk, &format!("{RECEIPTS}/{name}"));
        (saved.ok()?)
            .filter(|it| it.modified == modified && it.store == self.area_objects.store.name())
    }

    fn proofs(&self) -> Result<Proofs> {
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
    fn receipt(
        &self,
        name: &str,
        modified: SystemTime,
        read_back: &mut ReadBack,
    ) -> Result<Option<Receipt>> {
        if let Some(receipt) = self.saved_receipt(name, modified) {
            return Ok(Some(receipt));
        }
        let Some(Verified(stored_proof)) = self.send(name, age(modified) < ARRIVING, read_back)?
        else {
            return Ok(None);
        };
        let receipt = Receipt {
            store: self.area_objects.store.name().into(),
            modified,
            page_files: stored_proof.pages.into_iter().map(|it| it.0).collect(),
        };
        RECEIPT.save(&self.disk, &format!("{RECEIPTS}/{name}"), &receipt)?;
        Ok(Some(receipt))
    }

    /// Stores all that can be read, and fails unless that is everything. `None` if it must wait for its
    /// pages or its name.
    fn send(
        &self,
        name: &str,
        is_arriving: bool,
        read_back: &mut ReadBack,
    ) -> Result<Option<Verified>> {
        let proof = fs::read(self.archive.join(name))?;
        let index = PrivateProof::decode(name, &proof)?.evidence;
        let open = || Evidence::from_bytes(&index, Some(&self.archive.join(PAGES)));
        let is_intact = open().is_ok_and(|it| it.is_intact());
        if !is_intact && is_arriving {
            return Ok(None);
        }
        let stored = self.area_objects.get(name)?;
        let mut earlier =
            (stored.as_ref()).and_then(|it| STORED_PROOF.decode::<StoredProof>(name, it).ok());
        if let Some((other, bytes)) = earlier.take_if(|it| *it.proof != proof).zip(stored) {
            if !(self.may_take_names)() {
                return Ok(None);
            }
            (self.area_objects).put(&name_aside(name, Digest::of(&other.proof)), bytes)?;
        }
        if let Some(earlier) = earlier.as_ref().filter(|_| !is_intact) {
            // The count below tells whether the two had it all between them.
            _ = self.area_objects.bring_pages(earlier, &self.disk);
        }
        let (evidence, mut count) = (open()?, 0);
        let mut pages = BTreeSet::from_iter(earlier.iter().flat_map(|it| it.pages.clone()));
        for (file, offset, bytes) in evidence.intact_pages() {
            let digest = Digest::of(&bytes);
            if !read_back.contains(&digest) && self.area_objects.page(digest)?.is_none() {
                self.area_objects.put(&page_name(digest), bytes.into())?;
            }
            read_back.insert(digest);
            pages.insert((file.into(), offset, digest));
            count += 1;
        }
        let stored_proof = StoredProof {
            proof: proof.into(),
            pages,
        };
        if earlier.as_ref() != Some(&stored_proof) {
            self.area_objects
                .put(name, STORED_PROOF.encode(&stored_proof)?.into())?;
        }
        let unread = evidence.spooled_pages() - count;
        ensure!(
            unread == 0,
            "{unread} of its pages can't be read: if they are lost for good, move it out of the archive"
        );
        Ok(Some(Verified(stored_proof)))
    }
}

fn age(modified: SystemTime) -> Duration {
    modified.elapsed().unwrap_or_default()
}

/// Writes one of an area's proofs, and its pages, from a store into a folder. Returns the proof's path.
pub fn retrieve(store: &objects::Config, area: &str, name: &str, to: &Path) -> Result<PathBuf> {
    ensure!(
        is_plain(name),
        "give only the proof's name, such as cycle-42.proof"
    );
    let (store, area) = (store.open()?, area.to_owned());
    let area_objects = AreaObjects { store, area };
    let stored = area_objects
        .get(name)
        .with_context(|| area_objects.store.name().to_owned())?;
    let stored_proof: StoredProof =
        STORED_PROOF.decode(name, &stored.with_context(|| area_objects.lacks(name))?)?;
    let disk = RealDisk::open(to)?;
    let is_free = disk
        .read(name)?
        .is_none_or(|there| there == *stored_proof.proof);
    ensure!(is_free, "{} holds another proof of that name", to.display());
    area_objects.bring_pages(&stored_proof, &disk)?;
    disk::replace(&disk, name, &stored_proof.proof)?;
    let index = PrivateProof::decode(name, &stored_proof.proof)?.evidence;
    ensure!(
        Evidence::from_bytes(&index, Some(&to.join(PAGES))).is_ok_and(|it| it.is_intact()),
        "{name} was stored without some of its pages"
    );
    Ok(to.join(name))
}
