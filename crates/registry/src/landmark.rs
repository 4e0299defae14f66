//! A note beside a replica's key of the latest change of members, or era, that it saw committed.
//!
//! A state folder from before a change of members names replicas that may have left since. Nothing
//! in it can show that, so the note is kept outside it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Format, offload};
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

use crate::consensus::{LogId, Machine, position_of};
use crate::rule::{Position, ReplicaId};

const FILE: &str = "landmark";
const FORMAT: Format = Format {
    name: "landmark",
    version: 1,
};
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A position, and the members there.
pub type Mark = (Position, BTreeSet<ReplicaId>);

pub struct Landmark {
    keys: Arc<dyn Disk>,
    machine: Machine,
    latest: watch::Sender<Option<Mark>>,
    writing: Mutex<()>,
}

impl Landmark {
    /// A note that can't be read counts as lost with its disk.
    pub async fn read(keys: &Arc<dyn Disk>) -> Option<Mark> {
        offload(keys, |keys| FORMAT.load(keys, FILE)).await.ok()?
    }

    pub fn new(keys: Arc<dyn Disk>, saved: Option<Mark>, machine: Machine) -> Self {
        Self {
            keys,
            machine,
            latest: watch::Sender::new(saved),
            writing: Mutex::new(()),
        }
    }

    /// Every log that holds all that was acknowledged reaches this far.
    pub fn mark(&self) -> Option<Mark> {
        self.latest.borrow().clone()
    }

    /// Brings the note up to date, and returns the entry that set the members whom it vouches for.
    pub async fn update(&self) -> Option<LogId> {
        let _turn = self.writing.lock().await;
        let (members, set_by, last) = {
            let applied = self.machine.applied();
            (
                applied.members(),
                applied.members_set_by(),
                applied.last_log_id(),
            )
        };
        let era = last.map(|last| position_of(last).start_of_era());
        let reached = set_by.map(position_of).max(era);
        if let Some(reached) = reached.filter(|&it| Some(it) > self.mark().map(|it| it.0)) {
            let mark = (reached, members);
            let copy = mark.clone();
            let saved: io::Result<()> =
                offload(&self.keys, move |keys| FORMAT.save(keys, FILE, &copy)).await;
            // Keys may be mounted read-only, which must not stop a replica.
            if let Err(error) = saved {
                tracing::warn!(%error, "can't note the members in the identity folder, so a state folder from before they changed would go unnoticed");
            }
            self.latest.send_replace(Some(mark));
        }
        set_by
    }

    /// Runs for ever.
    pub async fn keep_up(&self) {
        loop {
            self.update().await;
            sleep(LOOK_EVERY).await;
        }
    }
}
