//! Puts the active copy's inputs in force on the standby. Of each file, the later change stands.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use inbox::{File, Files};
use jiff::Timestamp;
use summary::Digest;

use crate::station::Station;
use crate::station::inputs::{SAVED_SWITCHES, TIE_SWITCHES};
use crate::station::state::Event;

/// The folder in `state` for each input that the active copy never had, and has replaced.
const REPLACED: &str = "replaced";

impl Station {
    /// `last` is what the shipment before had. It blocks.
    pub(super) fn merge(
        &self,
        last: &Files,
        mut files: Files,
        mut dates: BTreeMap<String, Timestamp>,
    ) -> Result<()> {
        let own = self.step(|it| it.marks());
        let own = own.context("it has yet to learn the time")?;
        for (name, removal) in own.iter().filter(|it| it.1.file.is_none()) {
            if removal.at > dates.get(name).copied() {
                files.remove(name);
                dates.remove(name);
            }
        }
        let names = files.keys().chain(dates.keys());
        let taken = BTreeMap::from_iter(names.map(|it| (it.clone(), dates.get(it).copied())));
        let taken = RefCell::new(taken);
        let stays = |name: &str, file: &File| {
            let is_in = |it: &Files, name| it.get(name).is_some_and(|it| it.bytes == file.bytes);
            let is_spent = name == TIE_SWITCHES
                && !files.contains_key(name)
                && (is_in(last, name) || is_in(&files, SAVED_SWITCHES));
            // A copy that has missed a file, or lost it, gives it no date.
            let shipped = dates.get(name).copied();
            if last.get(name) == Some(file) && shipped.is_some() {
                return false;
            }
            let this = Some((Digest::of(&file.bytes), file.delivered));
            let is_later = match own.get(name).filter(|it| it.file == this) {
                Some(mark) => mark.at > shipped,
                // One that is refused, or has only just come, has no mark.
                None => {
                    let date = self.horizon.borrow().clock.date(file.delivered, self.now());
                    Some(date) > shipped
                        && files
                            .get(name)
                            .is_none_or(|it| file.delivered > it.delivered)
                }
            };
            let stays = is_later && !is_spent;
            if stays {
                taken.borrow_mut().remove(name);
            } else if !(is_spent || is_in(last, name) || is_in(&files, name)) {
                tracing::info!(file = name, "the active copy's input replaces this one's");
                let path = format!("{REPLACED}/{name}");
                disk::replace(&*self.around.disk, &path, &file.bytes).ok();
            }
            stays
        };
        self.post.send(Event::Merging);
        let imposed = self.folder.impose(&files, &stays);
        let taken = imposed.iter().flat_map(|()| taken.take());
        let with_file = |(name, at): (String, _)| (files.get(&name).cloned(), name, at);
        self.post
            .send(Event::Merged(taken.map(with_file).collect()));
        imposed.map_err(|it| anyhow!(it))
    }
}
