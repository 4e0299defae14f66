//! Makes reads linearizable: a read waits until this replica has applied all that was acknowledged
//! before it began.
//!
//! The leader vouches for that once for all the reads that began before it was asked. A write that
//! it commits is as good as an answer, so a busy replica seldom has to ask.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use crate::Unavailable;
use crate::rule::ReplicaId;

/// Long enough to see an election through. After it, the client had better try another replica.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// A read this quick shows no later order of its caller's, which takes longer to try another replica.
pub const PROMPT: Duration = Duration::from_millis(200);
/// How long a read that is still waiting for something else is left to be vouched for by a write.
const LINGER: Duration = Duration::from_millis(500);

/// Reads are numbered as they begin.
pub struct Barriers {
    me: ReplicaId,
    /// How many entries this replica has applied.
    applied: watch::Receiver<u64>,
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
    pub fn new(me: ReplicaId, applied: watch::Receiver<u64>) -> Self {
        Self {
            me,
            applied,
            begun: Default::default(),
            hurried: Default::default(),
            vouched: Default::default(),
        }
    }

    pub fn begin(&self) -> Barrier<'_> {
        let mut read = 0;
        self.begun.send_modify(|begun| {
            *begun += 1;
            read = *begun;
        });
        Barrier {
            barriers: self,
            read,
        }
    }

    /// Waits for a read that no write has vouched for, and that is in a hurry or has lingered.
    pub async fn until_one_must_ask(&self) {
        let (mut begun, mut hurried) = (self.begun.subscribe(), self.hurried.subscribe());
        let is_unvouched = |read: &u64| self.is_unvouched(*read);
        while let Ok(oldest) = begun.wait_for(is_unvouched).await.map(|it| *it) {
            let is_hurried = timeout(LINGER, hurried.wait_for(is_unvouched))
                .await
                .is_ok();
            if is_hurried || is_unvouched(&oldest) {
                return;
            }
        }
    }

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
    barriers: &'a Barriers,
    read: u64,
}

impl Barrier<'_> {
    /// Waits until this replica has applied everything that was acknowledged before that moment.
    pub async fn pass(self) -> Result<(), Unavailable> {
        let Self { barriers, read } = self;
        if barriers.is_unvouched(read) {
            (barriers.hurried).send_modify(|last| *last = read.max(*last));
        }
        let mut vouched = barriers.vouched.subscribe();
        let entries = match timeout(PATIENCE, vouched.wait_for(|it| it.read >= read)).await {
            Ok(Ok(vouched)) => vouched.entries,
            _ => return Err(Unavailable::no_leader()),
        };
        let mut progress = barriers.applied.clone();
        match timeout(PATIENCE, progress.wait_for(|&applied| applied >= entries)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Unavailable::because(format!(
                "replica {} is behind",
                barriers.me
            ))),
        }
    }
}
