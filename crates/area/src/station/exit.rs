//! An area that stops for a cause leaves no outputs behind, since nobody would keep them true.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use disk::owner_of;
use protocol::Role;

use super::desk::Desk;
use super::guard::Job;
use super::orders::Orders;
use super::{Station, lock, outputs};
use crate::archive::owner;
use crate::{Config, Status};

const STOPPED: &str = "the area has stopped";

/// A process's share of a folder of outputs. A twin that was started by mistake, or the one that
/// has taken over, may have another.
pub struct Share(File);

impl Share {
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

pub fn outputs_folder(config: &Config) -> PathBuf {
    (config.outputs.clone()).unwrap_or_else(|| config.state.join("outputs"))
}

impl Station {
    /// Withdraws the outputs for good, with an alarm. The process must then end. It blocks.
    pub fn stop(&self, cause: &str) {
        let mut steering = lock(&self.steering);
        steering.is_stopped = true;
        let desk = &mut steering.desk;
        *desk = Desk::default();
        if self.share.as_ref().is_some_and(Share::is_last) {
            self.withdraw(desk, &format!("{STOPPED}: {cause}"));
            self.status.borrow().write(&self.config.state).ok();
            self.attempt(Job::Book);
        }
    }
}

/// As [`Station::stop`], for an area that has no station. Nothing is booked, so the next start finds
/// that the files are not as its record says. Another area's folders are left alone.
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
    let is_alone = Share::take(&folder).is_ok_and(|it| it.is_last());
    let Some(hold) = outputs::withdrawal(&folder).filter(|_| is_alone) else {
        return;
    };
    // A file that can't be replaced is removed, which says the same.
    outputs::write_running(&folder, &[]).ok();
    hold.write_now(&folder).ok();
    outputs::finish_day(&folder, hold.draft_day(&folder, "draft")).ok();
    let alarm = Orders::hold(hold.cycle, hold.start, false).alarm(format!("{STOPPED}: {cause}"));
    let mut status = Status::fresh();
    status.alarm = Some(alarm);
    if is_own(&config.state) {
        status.write(&config.state).ok();
    }
}
