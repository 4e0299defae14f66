//! Puts the active copy's inputs in force on the standby, but for those that may be older than its own.

use anyhow::{Result, anyhow, ensure};
use inbox::{File, Files};

use crate::station::Station;
use crate::station::inputs::{SAVED_SWITCHES, TIE_SWITCHES};

/// The folder in `state` for each input that the active copy never had, and has replaced.
const REPLACED: &str = "replaced";

impl Station {
    /// `last` is what the shipment before had. It blocks.
    pub(super) fn merge(&self, last: &Files, files: &Files) -> Result<()> {
        let knows_time = self.horizon.borrow().clock.is_set();
        ensure!(knows_time, "it has yet to learn the time");
        let gives_way = |name: &str, own: Option<&File>| {
            let gives_way = self.step(|it| it.yields_to_shipment(name));
            let Some(own) = own else { return gives_way };
            let is_in = |it: &Files, name| it.get(name).is_some_and(|it| it.bytes == own.bytes);
            let is_spent = name == TIE_SWITCHES
                && !files.contains_key(name)
                && (is_in(last, name) || is_in(files, SAVED_SWITCHES));
            if gives_way && !(is_spent || is_in(last, name) || is_in(files, name)) {
                tracing::info!(file = name, "the active copy's input replaces this one's");
                let path = format!("{REPLACED}/{name}");
                disk::replace(&*self.around.disk, &path, &own.bytes).ok();
            }
            gives_way || is_spent
        };
        (self.folder.impose(files, &gives_way)).map_err(|it| anyhow!(it))
    }
}
