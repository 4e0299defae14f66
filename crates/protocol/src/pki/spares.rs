//! The keys that a rotation has replaced.
//!
//! `sign` and `accept` work without the registry, so neither can tell that it will refuse the new certificate. It
//! does if the authority's folder didn't know of the identity's last revocation. The old key then goes back into use.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::Result;
use jiff::Timestamp;

use super::renewal::renewer_path;
use super::{PRIVATE, PUBLIC, read, read_certificate, write};
use crate::Credentials;

const PREFIX: &str = "spare-";
const RENEWER: &str = "renewer";

/// Their files, newest first. Each is like `identity.pem`.
pub fn list(credentials: &Credentials) -> Vec<PathBuf> {
    let files = fs::read_dir(&credentials.0).into_iter().flatten().flatten();
    let files = files.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
    let mut files = Vec::from_iter(files.map(|it| it.path()));
    files.retain(|it| it.extension().is_some_and(|it| it == "pem"));
    files.sort_by_cached_key(|it| std::cmp::Reverse(read_certificate(it).ok().map(|it| it.issued)));
    files
}

/// Copies the key in use, which is about to be replaced, and deletes the spares that have expired.
pub(super) fn keep_present(credentials: &Credentials) -> Result<()> {
    let is_over = |it: &PathBuf| read_certificate(it).is_ok_and(|it| it.expires < Timestamp::now());
    (list(credentials).into_iter().filter(is_over)).for_each(|it| remove(&it));
    let Ok(holder) = credentials.holder() else {
        return Ok(());
    };
    let spare = credentials.0.join(format!("{PREFIX}{}.pem", holder.serial));
    if let Ok(renewer) = read(&renewer_path(credentials)) {
        write(&spare.with_extension(RENEWER), renewer, PUBLIC)?;
    }
    write(&spare, read(&credentials.identity())?, PRIVATE)
}

/// Puts a spare into use. The present key becomes one, in case its refusal was false.
pub fn take_up(credentials: &Credentials, spare: &Path) -> Result<()> {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    // Another call has taken it up.
    if !spare.exists() {
        return Ok(());
    }
    let (refused, identity) = (credentials.holder()?, read(spare)?);
    let renewer = read(&spare.with_extension(RENEWER));
    if read_certificate(spare)?.serial != refused.serial {
        keep_present(credentials)?;
        if let Ok(renewer) = renewer {
            write(&renewer_path(credentials), renewer, PUBLIC)?;
        }
        write(&credentials.identity(), identity, PRIVATE)?;
        tracing::error!(
            "certificate {} is refused as revoked, so the earlier key is back in use: see \"Rotating a certificate\" in the manual",
            refused.serial
        );
    }
    remove(spare);
    Ok(())
}

fn remove(spare: &Path) {
    _ = fs::remove_file(spare);
    _ = fs::remove_file(spare.with_extension(RENEWER));
}
