//! An area that stops for a cause leaves no outputs behind, since nobody would keep them true.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

use super::{Station, outputs};
use crate::{Alarm, Config, Status};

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
        self.is_stopped.store(true, SeqCst);
        if self.share.is_last() {
            let status = self.status.borrow().clone();
            withdraw(&self.config, status, cause);
            self.instructed.send_replace(());
        }
    }
}

/// As [`Station::stop`], for an area that has no station.
pub fn stop_early(config: &Config, cause: &str) {
    if Share::take(&outputs_folder(config)).is_ok_and(|it| it.is_last()) {
        withdraw(config, Status::fresh(), cause);
    }
}

fn withdraw(config: &Config, mut status: Status, cause: &str) {
    let folder = outputs_folder(config);
    let Some(hold) = outputs::withdrawal(&folder) else {
        return;
    };
    // A file that can't be replaced is removed, which says the same.
    outputs::remove_running(&folder).ok();
    hold.write_now(&folder).ok();
    hold.write_day(&folder).ok();
    status.alarm = Some(Alarm {
        cycle: hold.cycle,
        period: hold.start,
        limit: format!("the area has stopped: {cause}"),
        shortfall_mw: 0.0,
    });
    status.write(&config.state).ok();
}
