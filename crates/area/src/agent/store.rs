//! What an area keeps on its own disk. It can lose all of it and still answer truthfully, so
//! nothing is synced: a kill loses nothing, and a checksum shows what a power cut has torn.

use std::io;
use std::sync::Arc;

use disk::{Disk, Format, offload};
use ledger::Verification;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use summary::{Digest, ScheduleId};

const PROOFS: &str = "proofs";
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

pub struct Store(pub Arc<dyn Disk>);

/// Sorts by cycle. The digest, unlike a version number, can't be mistaken after a rollback.
fn proof_name(cycle: u64, summary: Digest) -> String {
    format!("{cycle:020}-{summary}")
}

impl Store {
    pub async fn save_proof(&self, cycle: u64, summary: Digest, proof: &[u8]) -> io::Result<()> {
        let path = format!("{PROOFS}/{}", proof_name(cycle, summary));
        self.save(PROOF, path, ByteBuf::from(proof)).await
    }

    pub async fn proof(&self, cycle: u64, summary: Digest) -> Option<Vec<u8>> {
        let path = format!("{PROOFS}/{}", proof_name(cycle, summary));
        self.load(PROOF, path).await.map(ByteBuf::into_vec)
    }

    /// Once a summary is acknowledged, no schedule yet to be verified can name an earlier one.
    pub async fn keep_only_proof(&self, cycle: u64, summary: Digest) {
        let kept = proof_name(cycle, summary);
        self.remove(PROOFS, |names| names.retain(|name| *name != kept))
            .await;
    }

    pub async fn remove_old_results(&self) {
        let cycle = |name: &String| name.split('-').next()?.parse::<u64>().ok();
        self.remove(RESULTS, |names| {
            names.sort_by_key(cycle);
            names.truncate(names.len().saturating_sub(RESULTS_KEPT));
        })
        .await;
    }

    /// Removes the files of a folder that `choose` leaves in the list.
    async fn remove(&self, folder: &'static str, choose: impl FnOnce(&mut Vec<String>)) {
        let removed = async {
            // Listed first, so that a removal that outlives this call can't hit a later file.
            let mut names = offload(&self.0, move |disk| disk.list(folder)).await?;
            choose(&mut names);
            let mut paths = names
                .into_iter()
                .map(move |name| format!("{folder}/{name}"));
            offload(&self.0, move |disk| {
                paths.try_for_each(|it| disk.remove(&it))
            })
            .await
        };
        if let Err(error) = removed.await {
            tracing::warn!(%error, "old {folder} could not be removed");
        }
    }

    /// A failure is only logged: the registry remembers what is owed, so no result depends on it.
    pub async fn save_result(&self, cycle: u64, id: ScheduleId, ties: u64, result: Verification) {
        let saved = self.save(RESULT, result_path(cycle, id), (ties, result));
        if let Err(error) = saved.await {
            tracing::warn!(%error, "a result could not be saved");
        }
    }

    /// The saved result, if it was verified under this revision of the ties.
    pub async fn result(&self, cycle: u64, id: ScheduleId, ties: u64) -> Option<Verification> {
        let (under, result): (u64, _) = self.load(RESULT, result_path(cycle, id)).await?;
        (under == ties).then_some(result)
    }

    async fn save<T>(&self, format: Format, path: String, value: T) -> io::Result<()>
    where
        T: Serialize + Send + 'static,
    {
        offload(&self.0, move |disk| {
            disk.write(&path, 0, &format.encode(&value)?)
        })
        .await
    }

    /// A damaged file counts as lost.
    async fn load<T>(&self, format: Format, path: String) -> Option<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let loaded = offload(&self.0, move |disk| format.load(disk, &path)).await;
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
        let store = Store(Arc::new(SimulatedDisk::new(1)));
        for cycle in 1..=200 {
            store
                .0
                .write(&format!("{RESULTS}/{cycle}-id"), 0, b"")
                .unwrap();
        }
        store.remove_old_results().await;
        let names = store.0.list(RESULTS).unwrap();
        assert_eq!((names.len(), &*names[0]), (RESULTS_KEPT, "105-id"));
    }
}
