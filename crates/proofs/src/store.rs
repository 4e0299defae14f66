//! What an area keeps on its own disk. It can lose all of it and still answer truthfully. Only proofs
//! are synced, since nothing could make one again.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Format, Lanes};
use ledger::Verification;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use summary::{Digest, ScheduleId};
use tokio::time::timeout;

pub const PROOFS: &str = "proofs";
const RESULTS: &str = "results";
/// A day's. The registry has them all.
const RESULTS_KEPT: usize = 96;
const PROOF: Format = Format {
    name: "area proof",
    version: 1,
};
const RESULT: Format = Format {
    name: "area result",
    version: 2,
};

/// Results can be lost, so no report waits longer for their files.
const PATIENCE: Duration = Duration::from_secs(2);

pub struct Store {
    disk: Arc<dyn Disk>,
    lanes: Lanes,
}

/// Sorts by cycle. The digest, unlike a version number, can't be mistaken after a rollback.
pub fn proof_path(cycle: u64, summary: Digest) -> String {
    format!("{PROOFS}/{cycle:020}-{summary}")
}

/// The cycle and the digest that name one of its files or their drafts. Other files are not its own.
pub fn parse_name(name: &str) -> Option<(u64, Digest)> {
    let (cycle, digest) = name.trim_end_matches(".draft").split_once('-')?;
    Some((cycle.parse().ok()?, digest.parse().ok()?))
}

pub fn is_proof(name: &str) -> bool {
    !name.ends_with(".draft") && parse_name(name).is_some()
}

/// What a proof's file holds, unless it is damaged.
pub fn decode_proof(file: &[u8]) -> Option<Vec<u8>> {
    PROOF.decode(PROOFS, file).ok().map(ByteBuf::into_vec)
}

impl Store {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let lanes = Lanes::new(4);
        Self { disk, lanes }
    }

    async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.lanes.offload(&self.disk, work).await
    }

    /// Returns whether it is new.
    pub async fn save_proof(&self, cycle: u64, summary: Digest, proof: &[u8]) -> io::Result<bool> {
        let path = proof_path(cycle, summary);
        let proof = ByteBuf::from(proof);
        self.offload(move |disk| {
            let is_new = !disk.exists(&path)?;
            PROOF.save(disk, &path, &proof).map(|()| is_new)
        })
        .await
    }

    /// The cycles that it has proofs for.
    pub async fn cycles(&self) -> io::Result<BTreeSet<u64>> {
        let names = self.offload(|disk| disk.list(PROOFS)).await?;
        Ok(names
            .iter()
            .filter_map(|it| Some(parse_name(it)?.0))
            .collect())
    }

    /// Unlike [`Self::proof`], this tells a failed read from a proof that is lost or damaged.
    pub async fn read_proof(&self, cycle: u64, summary: Digest) -> io::Result<Option<Vec<u8>>> {
        let path = proof_path(cycle, summary);
        self.offload(move |disk| {
            let proof = disk.read(&path)?;
            Ok(proof.and_then(|it| decode_proof(&it)))
        })
        .await
    }

    pub async fn proof(&self, cycle: u64, summary: Digest) -> Option<Vec<u8>> {
        let path = proof_path(cycle, summary);
        self.load(PROOF, path).await.map(ByteBuf::into_vec)
    }

    /// Removes those that `is_spent` picks, by cycle and summary.
    pub async fn remove_proofs(&self, is_spent: impl Fn(u64, Digest) -> bool) {
        let is_spent = |name: &String| parse_name(name).is_some_and(|it| is_spent(it.0, it.1));
        self.remove(PROOFS, |names| names.retain(is_spent)).await;
    }

    pub async fn remove_old_results(&self) {
        let removed = self.remove(RESULTS, |names| {
            names.retain(|name| parse_name(name).is_some());
            names.sort_by_key(|name| parse_name(name).map(|it| it.0));
            names.truncate(names.len().saturating_sub(RESULTS_KEPT));
        });
        _ = timeout(PATIENCE, removed).await;
    }

    /// Removes the files of a folder that `choose` leaves in the list.
    async fn remove(&self, folder: &'static str, choose: impl FnOnce(&mut Vec<String>)) {
        let removed = async {
            // Listed first, so that a removal that outlives this call can't hit a later file.
            let mut names = self.offload(move |disk| disk.list(folder)).await?;
            choose(&mut names);
            let mut paths = names
                .into_iter()
                .map(move |name| format!("{folder}/{name}"));
            self.offload(move |disk| paths.try_for_each(|it| disk.remove(&it)))
                .await
        };
        if let Err(error) = removed.await {
            tracing::warn!(%error, "old {folder} could not be removed");
        }
    }

    /// A failure is only logged: the registry remembers what is owed, so no result depends on it.
    pub async fn save_result(&self, cycle: u64, id: ScheduleId, ties: u64, result: Verification) {
        let saved = self.save(RESULT, result_path(cycle, id), (ties, result));
        if let Err(error) = timeout(PATIENCE, saved)
            .await
            .map_err(io::Error::from)
            .flatten()
        {
            tracing::warn!(%error, "a result could not be saved");
        }
    }

    /// The saved result, if it was verified under this revision of the ties.
    pub async fn result(&self, cycle: u64, id: ScheduleId, ties: u64) -> Option<Verification> {
        let load = timeout(PATIENCE, self.load(RESULT, result_path(cycle, id)));
        let (under, result): (u64, _) = load.await.ok()??;
        (under == ties).then_some(result)
    }

    async fn save<T>(&self, format: Format, path: String, value: T) -> io::Result<()>
    where
        T: Serialize + Send + 'static,
    {
        self.offload(move |disk| disk.write(&path, 0, &format.encode(&value)?))
            .await
    }

    /// A damaged file counts as lost.
    async fn load<T>(&self, format: Format, path: String) -> Option<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let loaded = self.offload(move |disk| format.load(disk, &path)).await;
        loaded.unwrap_or_else(|error| {
            tracing::warn!(%error, "a saved file is unusable");
            None
        })
    }
}

fn result_path(cycle: u64, id: ScheduleId) -> String {
    format!("{RESULTS}/{cycle}-{id}")
}

#[cfg(test)]
mod tests {
    use disk::SimulatedDisk;

    use super::*;

    #[tokio::test]
    async fn only_the_newest_results_are_kept() {
        let store = Store::new(Arc::new(SimulatedDisk::new(1)));
        let id = Digest::of(b"");
        let names = (1..=200).map(|cycle| format!("{cycle}-{id}"));
        for name in names.chain(["1-notes.txt".into()]) {
            store
                .disk
                .write(&format!("{RESULTS}/{name}"), 0, b"")
                .unwrap();
        }
        store.remove_old_results().await;
        let names = store.disk.list(RESULTS).unwrap();
        assert_eq!(names.len(), RESULTS_KEPT + 1);
        assert_eq!(names[..2], ["1-notes.txt".into(), format!("105-{id}")]);
    }

    #[tokio::test]
    async fn a_saved_proof_outlasts_a_power_cut() {
        for seed in 0..20 {
            let (disk, summary) = (Arc::new(SimulatedDisk::new(seed)), Digest::of(b""));
            let store = Store::new(disk.clone());
            store.save_proof(1, summary, b"proof").await.unwrap();
            let store = Store::new(Arc::new(disk.after_power_cut()));
            assert_eq!(store.proof(1, summary).await.unwrap(), b"proof");
        }
    }
}
