//! A note of how far the log is known to be committed, for a backup to read.
//!
//! It is never synced, so it costs no write any time. It can only be behind.

use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Format, offload};
use tokio::time::sleep;

use super::{Machine, position_of};
use crate::rule::Position;

const FILE: &str = "committed";
const FORMAT: Format = Format {
    name: "committed",
    version: 1,
};
const LEAST_GAP: Duration = Duration::from_millis(20);

/// `None` if the folder has no such note, or it is damaged.
pub fn read_committed(disk: &dyn Disk) -> Option<Position> {
    FORMAT.load(disk, FILE).ok().flatten()
}

/// Runs for ever.
pub async fn keep_noting_commits(machine: Machine, disk: Arc<dyn Disk>) {
    let mut progress = machine.progress();
    let noted = offload(&disk, |disk| Ok(read_committed(disk))).await;
    let noted = noted.ok().flatten();
    loop {
        let reached = machine.applied().last_log_id().map(position_of);
        // A start applies the log from its snapshot again.
        if let Some(reached) = reached.filter(|&it| Some(it) > noted) {
            let write = move |disk: &dyn Disk| disk.write(FILE, 0, &FORMAT.encode(&reached)?);
            _ = offload(&disk, write).await;
        }
        sleep(LEAST_GAP).await;
        _ = progress.changed().await;
    }
}
