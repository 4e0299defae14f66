//! Keeps the count of silence across restarts.
//!
//! An old count is safe: it holds only while the area has written nothing since, and no replica knows
//! that it was heard again. And a leader listens for itself before it finds anyone silent.

use disk::{Format, offload};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Packed, ROUND, Roll, Silences, lock};
use crate::peers::call;

const FILE: &str = "silences";
const FORMAT: Format = Format {
    name: "silences",
    version: 1,
};

/// Asks for a replica's count.
#[derive(Serialize, Deserialize)]
pub struct Count;
call!(Count -> Packed, Control, 1);

impl Roll {
    pub fn count(&self) -> Packed {
        lock(&self.register).silences().into()
    }

    /// Comes before it joins, since another disk may be wiped as soon as it has.
    pub async fn recover_count(&self) {
        let asking = self
            .peers
            .others()
            .into_iter()
            .map(|id| self.peers.call(id, Count));
        // It waits for no more than the comparison of clocks does.
        let answers =
            FuturesUnordered::from_iter(asking).filter_map(|it| std::future::ready(it.ok()));
        for count in answers.take(2).collect::<Vec<_>>().await {
            lock(&self.register).resume(count.into());
        }
    }

    /// It writes only while some area is unheard, and nothing waits for it.
    pub async fn keep_count(&self) {
        let disk = self.peers.state_folder().await;
        let loaded = offload(&disk, |disk| FORMAT.load::<Packed>(disk, FILE)).await;
        let mut saved = Silences::from(loaded.ok().flatten().unwrap_or_default());
        lock(&self.register).resume(saved.clone());
        loop {
            sleep(ROUND).await;
            let count = lock(&self.register).silences();
            if count != saved {
                let save = offload(&disk, |disk| {
                    FORMAT
                        .save(disk, FILE, &Packed::from(count.clone()))
                        .map(|()| count)
                });
                saved = save.await.unwrap_or(saved);
            }
        }
    }
}
