//! What an area keeps on its own disk. It can lose all of it and still answer truthfully.

use std::io;
use std::sync::Arc;

use disk::{Disk, Format, offload};
use ledger::Verification;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use summary::{Digest, ScheduleId};

const PROOFS: &str = "proofs";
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
        // Listed first, so that a removal that outlives this call can't hit a later proof.
        let names = offload(&self.0, |disk| disk.list(PROOFS)).await;
        let removed = offload(&self.0, move |disk| {
            let mut others = names?.into_iter().filter(|name| *name != kept);
            others.try_for_each(|name| disk.remove(&format!("{PROOFS}/{name}")))
        });
        if let Err(error) = removed.await {
            tracing::warn!(%error, "old proofs could not be removed");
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
        offload(&self.0, move |disk| format.save(disk, &path, &value)).await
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
    format!("results/{cycle}-{id}")
}
