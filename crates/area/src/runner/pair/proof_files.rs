//! The proofs and their files of pages, in the state and in the archive, as both copies handle them.
//!
//! Such a file only grows, so its name and length say whether the standby has it. Every call blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use certificate::{Evidence, Spool};
use disk::{Disk, RealDisk};
use proofs::archive::{self, PAGES, PrivateProof, refers_to};
use proofs::store::{PROOFS, decode_proof, is_proof};
use summary::Digest;

use super::Pair;
use super::messages::{FileBatch, Item};
use crate::runner::{StationRunner, lock};

/// Ends the name of a file that is still arriving.
pub(super) const PART: &str = ".part";

/// What a waiting copy knows of the files in its state.
#[derive(Default)]
pub struct Stock {
    /// The proofs that this process was sent. Any other is asked for again, which checks its pages.
    received: BTreeSet<String>,
    /// The last proof whose pages were damaged, and those of its files that have yet to come again.
    damaged: (String, BTreeSet<String>),
    /// The archived proofs whose pages were damaged here, and the files that have yet to come again.
    damaged_in_archive: (BTreeSet<String>, BTreeSet<String>),
    /// How many offers of the archive have come, and the number of the last of which it lacked nothing.
    archive_offers: (u64, u64),
    /// How many had come when each received proof was first left out of an offer.
    dropped_at: BTreeMap<String, u64>,
    /// Of its archive, in either role.
    pub digests: super::archives::Digests,
    /// Whether its archive's names have been held against the active copy's.
    pub is_compared: bool,
}

impl Stock {
    /// Whether the proof of this summary has come.
    pub fn has(&self, summary: Digest) -> bool {
        (self.received.iter()).any(|it| it.ends_with(&summary.to_string()))
    }

    pub fn was_sent(&self, proof: &str) -> bool {
        self.received.contains(proof)
    }

    /// Whether it keeps a proof that the active copy has dropped, and that more offers would let it drop.
    pub fn awaits_offers(&self) -> bool {
        !self.dropped_at.is_empty()
    }

    /// Whether it keeps this proof only until the next offer.
    pub fn is_spent(&self, proof: &str) -> bool {
        (self.dropped_at.get(proof)).is_some_and(|it| self.archive_offers.1 > it + 1)
    }

    /// Whether this archive has a proof that the active copy has dropped, if a schedule named it. That
    /// copy archives it first, but the next offer of its archive may have been listed earlier.
    fn is_archived_if_named(&mut self, proof: &str) -> bool {
        (self.dropped_at.entry(proof.into())).or_insert(self.archive_offers.0);
        self.is_spent(proof)
    }
}

/// By file of pages, the proofs and orders that referred to it at the last offer, and the length that was offered.
///
/// A full summary adds to the file that its coarse one is in. To offer each new length would send the whole file
/// again and again meanwhile.
#[derive(Default)]
pub struct Offered(BTreeMap<String, (BTreeSet<Digest>, u64)>);

impl StationRunner {
    /// The disk that such files are on, and what their paths begin with.
    fn place_of(&self, batch: FileBatch, is_pack: bool) -> Result<(Arc<dyn Disk>, String)> {
        let folder = match batch {
            FileBatch::Proofs if !is_pack => {
                return Ok((self.around.disk.clone(), format!("{PROOFS}/")));
            }
            FileBatch::Proofs => &self.config.state,
            FileBatch::Archive => {
                (self.config.archive.as_ref()).context("its config has no archive")?
            }
        };
        let disk = RealDisk::open(folder.join(if is_pack { PAGES } else { "" }))?;
        Ok((Arc::new(disk), String::new()))
    }

    pub(super) fn place(&self, item: &Item) -> Result<(Arc<dyn Disk>, String)> {
        let name = &item.name;
        ensure!(
            !name.contains('/') && !name.starts_with('.'),
            "{name:?} is no file's name"
        );
        let (disk, folder) = self.place_of(item.batch, item.is_pack)?;
        Ok((disk, folder + name))
    }

    pub(super) fn items(
        &self,
        batch: FileBatch,
        is_pack: bool,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Item>> {
        let (disk, folder) = self.place_of(batch, is_pack)?;
        let names = disk.list(folder.trim_end_matches('/'))?.into_iter();
        let item = |name: String| {
            let length = disk.length(&format!("{folder}{name}")).ok()??;
            (length > 0).then_some(Item {
                batch,
                is_pack,
                name,
                length,
            })
        };
        Ok(names.filter(|it| is_wanted(it)).filter_map(item).collect())
    }

    /// Pages come before the proofs that refer to them. What a file has grown by counts once a new one does.
    pub(super) fn list(&self, batch: FileBatch, offered: &mut Offered) -> Result<Vec<Item>> {
        if batch == FileBatch::Archive && self.config.archive.is_none() {
            return Ok(Vec::new());
        } else if batch == FileBatch::Archive {
            let proofs = self.items(batch, false, archive::is_proof)?;
            return Ok([self.items(batch, true, |it| !it.contains('.'))?, proofs].concat());
        }
        let (proofs, mut users) = (self.items(batch, false, is_proof)?, Vec::new());
        for proof in &proofs {
            let (disk, path) = self.place(proof)?;
            users.extend(disk.read(&path)?);
        }
        // Orders outlast their proof.
        let orders = self
            .pair
            .iter()
            .flat_map(|it| it.outbox.borrow().0.orders.clone());
        users.extend(orders.filter_map(|it| Some(it.schedule.as_ref()?.index.to_vec())));
        let is_used = |name: &str| users.iter().any(|it| refers_to(it, name));
        let (mut packs, before) = (self.items(batch, true, is_used)?, take(&mut offered.0));
        for pack in &mut packs {
            let own = users.iter().filter(|it| refers_to(it, &pack.name));
            let own = BTreeSet::from_iter(own.map(|it| Digest::of(it)));
            if let Some((_, length)) = before.get(&pack.name).filter(|it| own.is_subset(&it.0)) {
                pack.length = pack.length.min(*length);
            }
            offered.0.insert(pack.name.clone(), (own, pack.length));
        }
        Ok([packs, proofs].concat())
    }

    pub(super) fn read_piece(&self, item: &Item, span: Range<u64>) -> Result<Vec<u8>> {
        let (disk, path) = self.place(item)?;
        Ok(disk.read_span(&path, span)?)
    }

    /// Gives those that it lacks.
    pub(super) fn take_offer(
        &self,
        pair: &Pair,
        batch: FileBatch,
        items: Vec<Item>,
    ) -> Result<Vec<Item>> {
        pair.check_waiting()?;
        let number = {
            let count = &mut lock(&pair.stock).archive_offers.0;
            *count += u64::from(batch == FileBatch::Archive);
            *count
        };
        let mut lacking = Vec::new();
        for item in &items {
            let is_sound = batch == FileBatch::Archive
                || match item.is_pack {
                    true => !lock(&pair.stock).damaged.1.contains(&item.name),
                    false => lock(&pair.stock).received.contains(&item.name),
                };
            let is_damaged = batch == FileBatch::Archive
                && lock(&pair.stock).damaged_in_archive.1.contains(&item.name);
            if is_damaged || !(is_sound && self.has(item)? || self.copy_from_state(item).is_ok()) {
                lacking.push(item.clone());
            }
        }
        match batch {
            _ if !lacking.is_empty() => {}
            FileBatch::Proofs => self.remove_all_but(pair, &items)?,
            FileBatch::Archive => lock(&pair.stock).archive_offers.1 = number,
        }
        Ok(lacking)
    }

    pub(super) fn has(&self, item: &Item) -> Result<bool> {
        let (disk, path) = self.place(item)?;
        Ok((disk.length(&path)?).is_some_and(|it| it >= item.length))
    }

    /// Most pages of the archive have crossed the link before.
    fn copy_from_state(&self, item: &Item) -> Result<()> {
        let original = Item {
            batch: FileBatch::Proofs,
            ..item.clone()
        };
        ensure!(item.batch == FileBatch::Archive && item.is_pack && self.has(&original)?);
        let (disk, path) = self.place(item)?;
        let folder = self.config.archive.as_ref().context("it has a place")?;
        if proofs::early::take(folder, &item.name, item.length)? {
            return Ok(());
        }
        Ok(disk::replace_with(&*disk, &path, |draft| {
            std::fs::copy(
                self.solver.pages.join(&path),
                folder.join(PAGES).join(draft),
            )?;
            archive::carry_over_pages(folder, &path, draft)
        })?)
    }

    fn remove_all_but(&self, pair: &Pair, offered: &[Item]) -> Result<()> {
        // Each list is made before the role is checked, so it has no file of this copy's own making.
        let remove = |items: Vec<Item>| {
            pair.check_waiting()?;
            items.iter().try_for_each(|item| {
                let (disk, path) = self.place(item)?;
                lock(&pair.stock).received.remove(&item.name);
                lock(&pair.stock).dropped_at.remove(&item.name);
                anyhow::Ok(disk.remove(&path)?)
            })
        };
        let is_in = |items: &[Item], name: &str| items.iter().any(|it| it.name == name);
        {
            let Stock {
                received,
                dropped_at,
                ..
            } = &mut *lock(&pair.stock);
            dropped_at.retain(|name, _| received.contains(name) && !is_in(offered, name));
        }
        // A proof that only this copy has stays until it is active again, and can archive it.
        let is_spare = |name: &str| {
            let stock = &mut lock(&pair.stock);
            is_proof(name)
                && !is_in(offered, name)
                && (self.config.archive.is_none()
                    || stock.received.contains(name) && stock.is_archived_if_named(name))
        };
        remove(self.items(FileBatch::Proofs, false, |it| {
            it.ends_with(PART) || is_spare(it)
        })?)?;
        let (idle, used) = (
            Spool::idle_in(&self.solver.pages),
            self.list(FileBatch::Proofs, &mut Offered::default())?,
        );
        let is_unused = |name: &str| {
            idle.iter().any(|it| it == name) && !is_in(offered, name) && !is_in(&used, name)
        };
        remove(self.items(FileBatch::Proofs, true, |it| {
            it.ends_with(PART) || is_unused(it)
        })?)
    }

    pub(super) fn take_piece(
        &self,
        pair: &Pair,
        item: &Item,
        offset: u64,
        bytes: &[u8],
    ) -> Result<()> {
        pair.check_waiting()?;
        let (disk, path) = self.place(item)?;
        let part = format!("{path}{PART}");
        let written = match offset {
            0 => disk
                .remove(&part)
                .and_then(|()| disk.write(&part, 0, bytes)),
            _ => disk.extend(&part, offset, bytes),
        };
        written.inspect_err(|_| drop(disk.remove(&part)))?;
        if offset + (bytes.len() as u64) < item.length {
            return Ok(());
        }
        if let (FileBatch::Archive, Some(folder)) = (item.batch, &self.config.archive) {
            if item.is_pack {
                archive::carry_over_pages(folder, &path, &part)?;
            } else if !self.check_archived(&item.name, &disk.read(&part)?.unwrap_or_default())? {
                return Ok(disk.remove(&part)?);
            }
        }
        disk.sync(&part)?;
        disk.rename(&part, &path)?;
        match (item.batch, item.is_pack) {
            (FileBatch::Archive, _) => {
                _ = lock(&pair.stock).damaged_in_archive.1.remove(&item.name)
            }
            (FileBatch::Proofs, true) => drop(lock(&pair.stock).damaged.1.remove(&item.name)),
            (FileBatch::Proofs, false) => {
                let proof = disk.read(&path)?.unwrap_or_default();
                self.check_pages(pair, &item.name, &proof)?;
            }
        }
        Ok(())
    }

    /// An archived proof's pages may have come from this copy's own disk. If they are damaged, they are asked
    /// for once. Returns whether that is over.
    pub(super) fn check_archived(&self, name: &str, proof: &[u8]) -> Result<bool> {
        let (Some(pair), Some(folder)) = (&self.pair, &self.config.archive) else {
            return Ok(true);
        };
        if is_intact(name, proof, &folder.join(PAGES)) {
            return Ok(true);
        }
        let packs = self.items(FileBatch::Archive, true, |it| refers_to(proof, it))?;
        let (proofs, wanted) = &mut lock(&pair.stock).damaged_in_archive;
        let is_first = proofs.insert(name.into());
        wanted.extend(packs.into_iter().map(|it| it.name).filter(|_| is_first));
        Ok(!is_first)
    }

    /// Damaged pages are asked for once more. After that, the damage is the active copy's too.
    fn check_pages(&self, pair: &Pair, name: &str, proof: &[u8]) -> Result<()> {
        let pages = &self.solver.pages;
        let is_whole = decode_proof(proof).is_some_and(|it| is_intact(name, &it, pages));
        if is_whole || lock(&pair.stock).damaged.0 == name {
            lock(&pair.stock).received.insert(name.into());
        } else {
            let packs = self.items(FileBatch::Proofs, true, |it| refers_to(proof, it))?;
            lock(&pair.stock).damaged =
                (name.into(), packs.into_iter().map(|it| it.name).collect());
        }
        Ok(())
    }
}

fn is_intact(name: &str, proof: &[u8], pages: &Path) -> bool {
    let open = |it: PrivateProof| Evidence::from_bytes(&it.evidence, Some(pages)).ok();
    (PrivateProof::decode(name, proof).ok().and_then(open)).is_some_and(|it| it.is_intact())
}
