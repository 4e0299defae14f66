//! Looks at the files of a replica and of a store from outside, as a drill does.

use std::path::Path;

use disk::RealDisk;
use ledger::Horizon;
use summary::Digest;

use super::{Manifest, Object};
use crate::consensus::{Image, LOG_FILE};

/// That of the log in a state folder, if it has one.
pub fn horizon_in(state: &Path) -> Option<Horizon> {
    state.join(LOG_FILE).is_file().then_some(())?;
    let log = Image::load(&RealDisk::open(state).ok()?).ok()?;
    Some(log.replay().ok()?.state.ledger.horizon().clone())
}

/// Whether a store's folder has a sound copy of all that this move wrote.
pub fn has_move(folder: &Path, manifest: Digest) -> bool {
    let read = |object: Object| {
        let bytes = std::fs::read(folder.join(object.key())).ok();
        bytes.filter(|it| Digest::of(it) == object.digest())
    };
    let manifest = read(Object::Manifest(manifest)).and_then(|it| Manifest::decode(&it).ok());
    manifest.is_some_and(|it| it.objects().into_iter().all(|it| read(it).is_some()))
}
