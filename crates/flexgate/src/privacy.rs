//! Keeps the records that a command copies out from the machine's other users, whatever the shell's umask.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::fs::Mode;
use rustix::process::umask;

const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;

/// Whatever this process creates from now on is for its user alone.
pub fn write_for_owner() {
    withhold(GROUP | OTHERS);
}

/// The same, for a folder that is wholly the program's. If it exists and is open to its group, it stays so, since a
/// job that copies it elsewhere may rely on that.
pub fn write_in(folder: &Path) {
    let Ok(mode) = fs::metadata(folder).map(|it| it.permissions().mode()) else {
        return write_for_owner();
    };
    withhold(if mode & GROUP == 0 { GROUP } else { 0 } | OTHERS);
    // This also hides what is in it already. Some shared volumes have no modes.
    if mode & OTHERS != 0
        && let Err(error) = fs::set_permissions(folder, Permissions::from_mode(mode & !OTHERS))
    {
        anstream::eprintln!("every user can still read {}: {error}", folder.display());
    }
}

fn withhold(rights: u32) {
    let mask = Mode::from_raw_mode(rights);
    umask(umask(mask) | mask);
}
