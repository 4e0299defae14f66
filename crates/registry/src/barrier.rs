//! Makes reads linearizable: a read waits until this replica has applied all that was acknowledged
//! before it began. The leader confirms that once for all the reads that are waiting.

use std::time::Duration;

use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

use crate::Replica;
use crate::leader::{Done, PATIENCE, Task, Unavailable};

/// How long a barrier that no read is waiting at yet is held back, to be shared with others.
const LINGER: Duration = Duration::from_millis(200);

type Passed = Result<(), Unavailable>;
pub type Queue = mpsc::UnboundedReceiver<oneshot::Sender<Passed>>;

pub struct Barriers {
    queue: mpsc::UnboundedSender<oneshot::Sender<Passed>>,
    hurry: Notify,
}

impl Barriers {
    pub fn new() -> (Self, Queue) {
        let (queue, waiting) = mpsc::unbounded_channel();
        let hurry = Notify::new();
        (Self { queue, hurry }, waiting)
    }
}

/// Stands for the moment at which a read began.
pub struct Barrier<'a> {
    replica: &'a Replica,
    passed: oneshot::Receiver<Passed>,
}

impl Barrier<'_> {
    /// Waits until [`Replica::peek`] shows everything that was acknowledged before that moment.
    pub async fn pass(mut self) -> Passed {
        match self.passed.try_recv() {
            Ok(Ok(())) => return Ok(()),
            // That failure may be long past.
            Ok(Err(_)) => self = self.replica.barrier()?,
            Err(_) => {}
        }
        self.replica.barriers.hurry.notify_one();
        self.passed.await.map_err(Unavailable::because)?
    }
}

impl Replica {
    /// For a read that has something else to wait for first.
    pub(crate) fn barrier(&self) -> Result<Barrier<'_>, Unavailable> {
        self.running()?;
        let (sender, passed) = oneshot::channel();
        (self.barriers.queue.send(sender)).map_err(Unavailable::because)?;
        Ok(Barrier {
            replica: self,
            passed,
        })
    }

    /// Waits until [`Replica::peek`] shows everything that was acknowledged before this call.
    pub async fn catch_up(&self) -> Passed {
        self.barrier()?.pass().await
    }

    pub(crate) async fn serve_barriers(&self, mut queue: Queue) {
        while let Some(first) = queue.recv().await {
            _ = timeout(LINGER, self.barriers.hurry.notified()).await;
            let mut batch = vec![first];
            batch.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            let passed = self.reach_read_index().await;
            for barrier in batch {
                _ = barrier.send(passed.clone());
            }
        }
    }

    async fn reach_read_index(&self) -> Passed {
        let Done::MustSee(count) = self.ask_leader(Task::Read).await? else {
            return Err(Unavailable::because("the leader did some other task"));
        };
        let mut progress = self.machine.progress();
        match timeout(PATIENCE, progress.wait_for(|&applied| applied >= count)).await {
            Ok(Ok(_)) => Ok(()),
            _ => Err(Unavailable::because(format!(
                "replica {} is behind",
                self.id
            ))),
        }
    }
}
