//! Has [`proofs::early`] copy the pages of the summary that a gate has frozen, in either role.

use std::convert::Infallible;
use std::sync::Arc;

use proofs::store::proof_path;
use summary::Digest;

use super::StationRunner;

impl StationRunner {
    pub(super) async fn keep_copying_early(self: &Arc<Self>) -> Infallible {
        let mut frozen = self.frozen.subscribe();
        loop {
            let summary = *frozen.borrow_and_update();
            if let Some(summary) = summary.filter(|_| self.config.archive.is_some())
                && let Err(error) = self.on_disk(move |it| it.copy_early(summary)).await
            {
                tracing::debug!(%error, "its pages will be archived once the schedule has come");
            }
            _ = frozen.changed().await;
        }
    }

    /// It blocks.
    pub(super) fn copy_early(&self, (cycle, summary): (u64, Digest)) -> std::io::Result<()> {
        // A standby doesn't check its archive's pages, so it copies only those that it checked as they came.
        let is_unchecked =
            (self.pair.iter()).any(|it| it.is_waiting() && !it.has_proof_of(summary));
        let proof = self.around.disk.read(&proof_path(cycle, summary))?;
        match self
            .config
            .archive
            .as_ref()
            .zip(proof)
            .filter(|_| !is_unchecked)
        {
            Some((folder, proof)) => {
                proofs::early::copy(folder, &self.area, &proof, &self.solver.pages)
            }
            None => Ok(()),
        }
    }
}
