//! Makes reads linearizable: a read waits until this replica has applied all that was acknowledged
//! before it began.
//!
//! The leader vouches for that once for all the reads that began before it was asked. A write that
//! it commits is as good as an answer, so a busy replica seldom has to ask.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use crate::Replica;
use crate::leader::{PATIENCE, Task, Unavailable};

/// How long a read that is still waiting for something else is left to be vouched for by a write.
const LINGER: Duration = Duration::from_millis(500);

/// Reads are numbered as they begin.
#[derive(Default)]
pub struct Barriers {
    begun: watch::Sender<u64>,
    /// The last read that has nothing else to wait for.
    hurried: watch::Sender<u64>,
    vouched: watch::Sender<Vouched>,
}

#[derive(Clone, Copy, Default)]
struct Vouched {
    /// The reads up to this one need see no more than `entries`.
    read: u64,
    entries: u64,
}

impl Barriers {
    /// Call this before asking the leader, and the result with the length of log that it has then
    /// committed or confirmed.
    pub fn voucher(&self) -> impl FnOnce(u64) {
        let read = *self.begun.borrow();
        move |entries| {
            self.vouched.send_if_modified(|last| {
                let is_new = read > last.read;
                if is_new {
                    *last = Vouched { read, entries };
                }
                is_new
            });
        }
    }

    fn is_unvouched(&self, read: u64) -> bool {
        read > self.vouched.borrow().read
    }
}

/// Stands for the moment at which a read began.
pub struct Barrier<'a> {
    replica: &'a Replica,
    read: u64,
}

impl Barrier<'_> {
    /// Waits until [`Replica::peek`] shows everything that was acknowledged before that moment.
    pub async fn pass(self) -> Result<(), Unavailable> {
        let Self { replica, read } = self;
        let barriers = &replica.barriers;
        if barriers.is_unvouched(read) {
            (barriers.hurried).send_modify(|last| *last = read.max(*last));
        }
        let mut vouched = barriers.vouched.subscribe();
        let entries = match timeout(PATIENCE, vouched.wait_for(|it| it.read >= read)).await {
            Ok(Ok(vouched)) => vouched.entries,
            _ => return Err(Unavailable::no_leader()),
        };
        let mut progress = replica.machine.progress();
        match timeout(PATIENCE, progress.wait_for(|&applied| applied >= entries)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Unavailable::because(format!(
                "replica {} is behind",
                replica.id
            ))),
        }
    }
}

impl Replica {
    /// For a read that has something else to wait for first.
    pub(crate) fn barrier(&self) -> Result<Barrier<'_>, Unavailable> {
        self.running()?;
        let mut read = 0;
        self.barriers.begun.send_modify(|begun| {
            *begun += 1;
            read = *begun;
        });
        Ok(Barrier {
            replica: self,
            read,
        })
    }

    /// Waits until [`Replica::peek`] shows everything that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        self.barrier()?.pass().await
    }

    /// Asks the leader to vouch for the reads that no write has, for ever.
    pub(crate) async fn serve_barriers(&self) {
        let barriers = &self.barriers;
        let (mut begun, mut hurried) = (barriers.begun.subscribe(), barriers.hurried.subscribe());
        let is_unvouched = |read: &u64| barriers.is_unvouched(*read);
        while let Ok(oldest) = begun.wait_for(is_unvouched).await.map(|it| *it) {
            let is_hurried = timeout(LINGER, hurried.wait_for(is_unvouched))
                .await
                .is_ok();
            if is_hurried || is_unvouched(&oldest) {
                _ = self.ask_leader(Task::Read).await;
            }
        }
    }
}
