//! Tells a folder that has been restored from one that has been sent all its files anew.
//!
//! The mark is a file that says which file it is, and is made anew after each delivery. A restore removes
//! it, or brings back an earlier one's words. A sender leaves it alone. It isn't hidden, so `*` includes it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use crate::entry::label;

const NAME: &str = "flexgate.mark";
const DRAFT: &str = ".mark.draft";

fn text(file: &fs::Metadata) -> String {
    format!(
        "flexgate tells a restore from a delivery by this file. Back it up and restore it with the rest.\n{}\n",
        label(file)
    )
}

/// Call once all that the folder holds is on record.
pub fn renew(folder: &Path) -> io::Result<()> {
    let draft = folder.join(DRAFT);
    fs::remove_file(&draft).ok();
    let mut file = File::create_new(&draft)?;
    file.write_all(text(&file.metadata()?).as_bytes())?;
    fs::rename(draft, folder.join(NAME))
}

/// When the folder was marked, unless it may since have been put back to an earlier time.
pub fn made_at(folder: &Path) -> Option<SystemTime> {
    let path = folder.join(NAME);
    let file = path.symlink_metadata().ok()?;
    let text = text(&file);
    let is_own = file.is_file()
        && file.len() == text.len() as u64
        && fs::read(path).ok()? == text.as_bytes();
    file.created().ok().filter(|_| is_own)
}
