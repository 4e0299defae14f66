//! An area that stops for a cause leaves no outputs behind, since nobody would keep them true.

use std::fs::File;
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use disk::{RealDisk, owner_of};
use jiff::Timestamp;
use proofs::archive::owner;
use protocol::Role;
use station::outputs::{self, Output, Writing};
use station::record::{Journal, Orders};
use station::state::PATIENCE;
use station::{Alarm, Config, Status, outputs_folder};
use tokio::time::timeout;

use super::{StationRunner, Trust, lock};

const STOPPED: &str = "the area has stopped";

/// A process's share of a folder of outputs. A twin that was started by mistake, or the one that
/// has taken over, may have another.
pub struct OutputsLock(File);

impl OutputsLock {
    pub fn take(folder: &Path) -> io::Result<Self> {
        let folder = File::open(folder)?;
        // Where folders can't be locked, every process takes itself to be alone.
        folder.lock_shared().ok();
        Ok(Self(folder))
    }

    fn is_last(&self) -> bool {
        !matches!(self.0.try_lock(), Err(std::fs::TryLockError::WouldBlock))
    }
}

fn alarm(cycle: u64, start: Timestamp, cause: &str) -> Alarm {
    Orders::hold(cycle, start, false).alarm(format!("{STOPPED}: {cause}"))
}

/// Withdraws whatever the files have, and gives the alarm for that. Nothing is booked: to the next start,
/// this is time that nobody recorded. Unless this process `has_named` the files, they may be a clone's.
fn withdraw(config: &Config, has_named: bool, cause: &str) -> Option<Alarm> {
    let folder = &outputs_folder(config);
    let hold = outputs::withdrawal(folder)?;
    let boot = config.standby.as_ref().map(|_| super::this_boot());
    let journal = Journal::in_folder(&config.state, folder, boot);
    let is_disowned =
        !has_named && RealDisk::open(&config.state).is_ok_and(|it| journal.is_foreign(&it));
    let alarm = alarm(hold.cycle, hold.start, cause);
    Writing::of_hold(hold, is_disowned).carry_out(folder);
    outputs::sync(folder);
    Some(alarm)
}

impl StationRunner {
    /// [`Self::stop`]. If that hangs, its readers are told of the withdrawal from memory meanwhile.
    pub(crate) async fn stop_and_tell(self: &Arc<Self>, share: Arc<OutputsLock>, cause: String) {
        let own = cause.clone();
        let mut stop = pin!(self.blocking(move |it| it.stop(&share, &own)));
        if timeout(PATIENCE, &mut stop).await.is_err() {
            self.abandon(&cause);
            stop.await;
        }
    }

    fn abandon(&self, cause: &str) {
        // No step may report in between.
        let state = lock(&self.state);
        let (cycle, start) = state.0.last_written().unwrap_or_default();
        self.trust.send_replace(Trust::Abandoned);
        (self.instructed).send_replace(Some(Output::hold(cycle, start).empty_json()));
        self.written.send_replace(());
        self.status
            .send_modify(|it| it.stop(alarm(cycle, start, cause)));
    }

    /// Withdraws the outputs for good, with an alarm. It needs nothing of the state machine, which may
    /// have crashed. The process must then end. It blocks.
    pub(crate) fn stop(&self, share: &OutputsLock, cause: &str) {
        *lock(&self.is_stopped) = true;
        let has_named = self.status.borrow().incarnation.is_some();
        if share.is_last()
            && let Some(alarm) = withdraw(&self.config, has_named, cause)
        {
            self.running_changed.send_replace(());
            self.written.send_replace(());
            self.instructed.send_replace(None);
            self.status.send_modify(|status| status.stop(alarm));
            self.status.borrow().write(&self.config.state).ok();
        }
    }
}

/// As [`StationRunner::stop`], for an area that has no station. Another area's folders are left alone.
pub fn stop_early(config: &Config, cause: &str) {
    let folder = outputs_folder(config);
    let owner = match config.registry.identity.holder() {
        Ok(holder) if holder.identity.role == Role::Area => Some(owner(&holder.identity.name)),
        _ => owner_of(&config.state),
    };
    let is_own = |folder: &Path| owner_of(folder).is_none_or(|it| Some(it) == owner);
    if !is_own(&folder) {
        return;
    }
    if OutputsLock::take(&folder).is_ok_and(|it| it.is_last())
        && let Some(alarm) = withdraw(config, false, cause)
        && is_own(&config.state)
    {
        let mut status = Status::fresh();
        status.stop(alarm);
        status.write(&config.state).ok();
    }
}
