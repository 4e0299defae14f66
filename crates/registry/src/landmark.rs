//! A note beside a replica's key of its cluster, and of the latest change of members, or era, that it saw committed.
//!
//! A state folder from before a change of members names replicas that may have left since. Nothing
//! in it can show that, so the note is kept outside it.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use disk::{Disk, Format, offload};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep};

use crate::consensus::{LogId, LogStore, Machine, position_of};
use crate::rule::{ClusterId, Position, ReplicaId};

const FILE: &str = "landmark";
const FORMAT: Format = Format {
    name: "landmark",
    version: 2,
};
const FIRST: Format = Format {
    version: 1,
    ..FORMAT
};
const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_EVERY: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub members: BTreeSet<ReplicaId>,
    /// `None` as 0.3.0 wrote it.
    pub cluster: Option<ClusterId>,
}

pub struct Landmark {
    keys: Arc<dyn Disk>,
    log: LogStore,
    machine: Machine,
    latest: watch::Sender<Option<Mark>>,
    /// When the file was last seen to hold that. `None` if it has yet to be written.
    seen_at: Mutex<Option<Instant>>,
    has_failed: AtomicBool,
}

impl Landmark {
    /// A note that can't be read counts as lost with its disk.
    pub async fn read(keys: &Arc<dyn Disk>) -> Option<Mark> {
        let bytes = offload(keys, |keys| keys.read(FILE)).await.ok()??;
        FORMAT.decode(FILE, &bytes).ok().or_else(|| {
            let (position, members) = FIRST.decode(FILE, &bytes).ok()?;
            Some(Mark {
                position,
                members,
                cluster: None,
            })
        })
    }

    pub fn new(keys: Arc<dyn Disk>, saved: Option<Mark>, log: LogStore, machine: Machine) -> Self {
        Self {
            keys,
            log,
            machine,
            latest: watch::Sender::new(saved),
            seen_at: Mutex::new(Some(Instant::now())),
            has_failed: AtomicBool::default(),
        }
    }

    /// Every log that holds all that was acknowledged reaches this far.
    pub fn mark(&self) -> Option<Mark> {
        self.latest.borrow().clone()
    }

    /// Without the note, a rollback of the state folder could go unnoticed.
    pub fn is_unwritable(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Makes sure of the note, and returns the entry that set the members whom it vouches for.
    pub async fn store(&self) -> io::Result<Option<LogId>> {
        self.update(Duration::ZERO).await
    }

    /// A file that was seen to be right within `trusted_for` is not read again.
    async fn update(&self, trusted_for: Duration) -> io::Result<Option<LogId>> {
        let mut seen_at = self.seen_at.lock().await;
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
        let cluster = self.log.look(|it| it.identity());
        let noted = self.mark().map(|it| (it.position, it.cluster));
        let is_news =
            |&it: &Position| noted.is_none_or(|noted| noted.0 <= it && noted != (it, cluster));
        if let Some(position) = reached.filter(is_news) {
            self.latest.send_replace(Some(Mark {
                position,
                members,
                cluster,
            }));
            *seen_at = None;
        }
        let is_due = seen_at.is_none_or(|at| at.elapsed() >= trusted_for);
        if let Some(mark) = self.mark().filter(|_| is_due) {
            // After a failed sync, the file may read well and yet not be on the disk.
            if seen_at.take().is_none() || Self::read(&self.keys).await.as_ref() != Some(&mark) {
                offload(&self.keys, move |keys| FORMAT.save(keys, FILE, &mark)).await?;
            }
            *seen_at = Some(Instant::now());
        }
        Ok(set_by)
    }

    /// Runs for ever. Keys may be mounted read-only, which must not stop a replica.
    pub async fn keep_up(&self) {
        loop {
            let updated = self.update(CHECK_EVERY).await;
            let had_failed = self.has_failed.swap(updated.is_err(), Relaxed);
            if let (Err(error), false) = (&updated, had_failed) {
                tracing::warn!(%error, "can't write `landmark` in the identity folder, so this replica can't vouch for a change of members");
            }
            sleep(if updated.is_err() {
                RETRY_EVERY
            } else {
                LOOK_EVERY
            })
            .await;
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn the_first_version_is_read_as_of_no_cluster() {
    let keys: Arc<dyn Disk> = Arc::new(disk::SimulatedDisk::new(0));
    let (term, candidate, index) = (5_u64, 2_u64, 9_u64);
    let note = (term, candidate, index, vec![1_u64, 2, 4]);
    FIRST.save(&*keys, FILE, &note).unwrap();
    let mark = Landmark::read(&keys).await.unwrap();
    assert_eq!((mark.position.index, mark.cluster), (9, None));
    assert_eq!(mark.members, [1, 2, 4].into());
}
