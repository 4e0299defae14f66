//! Gives the outputs to the API's and the pool's readers. They come from the files, but what those may wrongly
//! have is taken back from memory, since a disk that hangs may not be readable either.

use std::sync::Arc;
use std::time::Duration;

use pool::Outputs;
use station::outputs;
use station::state::State;
use tokio::sync::watch;
use tokio::time::sleep;

use super::StationRunner;

/// How long a withdrawal waits for a read of the other files.
const PATIENCE: Duration = Duration::from_millis(500);

/// How far the output files can be trusted.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Trust {
    #[default]
    Whole,
    /// Some can't be written, and the state machine knows which.
    Partial,
    /// The area has stopped, and can't withdraw them.
    Abandoned,
}

impl StationRunner {
    /// The newest instruction, as JSON. It may be megabytes, so it is read only when asked for.
    pub(crate) async fn latest(self: &Arc<Self>) -> Option<String> {
        let unwritten = || self.instructed.borrow().clone();
        if let Some(hold) = unwritten() {
            return Some(hold);
        }
        let read = self.blocking(|it| outputs::read(&it.outputs));
        self.unless_hung(read).await.unwrap_or_else(unwritten)
    }

    /// `running.csv`, if there is one.
    pub(crate) async fn running(self: &Arc<Self>) -> Option<String> {
        if self.has_lost_running().await {
            return None;
        }
        let read = self.blocking(|it| outputs::read_running(&it.outputs));
        self.unless_hung(read).await?
    }

    /// What a plant should follow.
    pub(crate) async fn outputs(self: &Arc<Self>, is_vouched: bool) -> Outputs {
        let hold = || {
            let incarnation = self.status.borrow().incarnation?;
            Some(Outputs {
                incarnation: Some(incarnation),
                is_vouched,
                ..Outputs::default()
            })
        };
        let is_unwritten = self.instructed.borrow().is_some();
        let is_withdrawn = is_unwritten && self.has_lost_running().await;
        if let Some(hold) = hold().filter(|_| is_withdrawn) {
            return hold;
        }
        let read = self.read_for_pool(is_vouched);
        (self.unless_hung(read).await.or_else(hold)).unwrap_or_default()
    }

    async fn read_for_pool(self: &Arc<Self>, is_vouched: bool) -> Outputs {
        let turn = Arc::new(self.reading_outputs.clone().lock_owned().await);
        self.between_writings(move |station, _| {
            let (_turn, folder) = (&turn, &station.outputs);
            let has_lost_running = station.step(State::has_lost_running);
            let is_written = station.instructed.borrow().is_none();
            let now = || std::fs::read_to_string(folder.join(outputs::NOW)).ok();
            let running = outputs::read_running(folder).filter(|_| !has_lost_running);
            Outputs {
                incarnation: outputs::read_writer(folder),
                now: is_written.then(now).flatten().unwrap_or_default(),
                running: running.unwrap_or_default(),
                is_vouched,
            }
        })
        .await
    }

    pub(crate) fn watch_outputs(&self) -> watch::Receiver<()> {
        self.written.subscribe()
    }

    pub(super) fn is_abandoned(&self) -> bool {
        *self.trust.borrow() == Trust::Abandoned
    }

    async fn has_lost_running(self: &Arc<Self>) -> bool {
        self.is_abandoned() || self.ask(State::has_lost_running).await
    }

    /// A read that is merely slow is waited for, but it must not keep a withdrawal from its reader.
    async fn unless_hung<T>(&self, read: impl Future<Output = T>) -> Option<T> {
        let mut trust = self.trust.subscribe();
        let hangs = async {
            _ = trust.wait_for(|it| *it != Trust::Whole).await;
            sleep(PATIENCE).await;
        };
        tokio::select! {
            biased;
            seen = read => Some(seen),
            () = hangs => None,
        }
    }
}
