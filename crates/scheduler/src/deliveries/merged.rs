//! Lets every scheduler see that the outages in force are those of two lists, since the one that merged
//! them may be gone. The registry shows it by their date, which is a fixed step after the last list's.

use std::convert::Infallible;

use jiff::Timestamp;
use ledger::{BY_ADMIN, InputFile};
use tokio::time::{sleep, timeout};

use super::receipt::MOMENT;
use super::{Deliveries, HISTORY_PATIENCE};
use crate::inputs::OUTAGES;

/// A delivery since the registry's must outrank it. One moment is the step of a delivery with no known time.
pub fn date_after(last: Timestamp) -> Timestamp {
    last.saturating_add(MOMENT * 2).unwrap_or(last)
}

impl Deliveries {
    pub(super) async fn keep_finding_merged(&self) -> Infallible {
        let (mut changed, mut judged) = (self.changes(), None);
        loop {
            let newest = self.shared().version.files.get(OUTAGES).cloned();
            let Some(list) = newest.filter(|it| judged.as_ref() != Some(it)) else {
                _ = changed.changed().await;
                continue;
            };
            match timeout(HISTORY_PATIENCE, self.is_merged(&list)).await {
                Ok(Ok(is_merged)) => {
                    self.desk().state().merged = is_merged.then_some(list.dated);
                    judged = Some(list);
                }
                _ => sleep(HISTORY_PATIENCE).await,
            }
        }
    }

    async fn is_merged(&self, list: &InputFile) -> anyhow::Result<bool> {
        if list.version <= 1 || list.by.starts_with(BY_ADMIN) {
            return Ok(false);
        }
        let before = self.client.inputs_at(list.version - 1).await?;
        Ok((before.files.get(OUTAGES)).is_some_and(|it| date_after(it.dated) == list.dated))
    }
}
