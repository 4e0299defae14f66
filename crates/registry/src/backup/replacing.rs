//! A backup's log may go only once the stores have given back what has moved since.
//!
//! Keeping its payloads is not enough: it has records whose pages were made, and moved, after it.

use anyhow::{Context, Result, bail};
use disk::Disk;

use super::lineage::{Folder, follows};
use super::logs::{logs_aside, name_aside};
use super::moved::wait_for;
use crate::consensus::Image;
use crate::vault::{Lost, Manifest, Object, Vault};

/// Whether all that has moved since this log was read from some store. It fails if they have lost any.
pub fn is_stored(earlier: &Image, vault: &Vault) -> Result<bool> {
    match read_moves_since(earlier, vault) {
        Err(loss) if loss.is::<Lost>() => bail!(
            "the stores have lost history of which the backup may have the last copy ({loss}): keep it, and use a new folder"
        ),
        read => Ok(read.is_ok()),
    }
}

fn read_moves_since(earlier: &Image, vault: &Vault) -> Result<()> {
    let moves = vault.horizon(|it| it.moves.clone());
    if moves.is_empty() {
        return Ok(());
    }
    let ledger = earlier.replay()?.state.ledger;
    let both = moves.iter().zip(&ledger.horizon().moves);
    let shared = both.take_while(|(new, old)| new == old).count();
    wait_for(async {
        for &name in &moves[shared..] {
            for object in Manifest::read(&vault.stores, name).await?.objects() {
                // Reads can do without the index.
                if matches!(object, Object::Bundle(_)) {
                    vault.stores.read(object).await?;
                }
            }
        }
        Ok(())
    })
}

/// Removes the logs that were set aside only because the stores didn't answer then.
pub fn drop_needless_logs(later: Folder, backup: &dyn Disk, vault: &Vault) -> Result<()> {
    for name in logs_aside(backup)? {
        let log = Image::load_from(backup, &name)?;
        let is_whole = name_aside(&log).is_some_and(|it| it == name);
        if is_whole && follows(later, (backup, &log), vault).unwrap_or(false) {
            if !is_stored(&log, vault).with_context(|| name.clone())? {
                break;
            }
            backup.remove(&name)?;
        }
    }
    Ok(())
}
