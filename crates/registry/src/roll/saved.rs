//! Keeps the count of silence across restarts.
//!
//! An old count is safe: it holds only while the area has written nothing since, and a leader listens
//! for itself before it finds anyone silent.

use disk::{Format, offload};
use tokio::time::sleep;

use super::{ROUND, Roll, Silences, lock};

const FILE: &str = "silences";
const FORMAT: Format = Format {
    name: "silences",
    version: 1,
};

impl Roll {
    /// It writes only while some area is unheard, and nothing waits for it.
    pub async fn keep_count(&self) {
        let disk = self.peers.state_folder().await;
        let loaded = offload(&disk, |disk| FORMAT.load::<Silences>(disk, FILE)).await;
        let mut saved = loaded.ok().flatten().unwrap_or_default();
        lock(&self.register).resume(saved.clone());
        loop {
            sleep(ROUND).await;
            let count = lock(&self.register).silences();
            if count != saved {
                let save = offload(&disk, |disk| {
                    FORMAT.save(disk, FILE, &count).map(|()| count)
                });
                saved = save.await.unwrap_or(saved);
            }
        }
    }
}
