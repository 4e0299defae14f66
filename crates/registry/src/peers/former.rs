//! This replica's latest boots, kept on its disk so that a start doesn't take one for a rival's.

use std::io;
use std::sync::Arc;

use disk::{Disk, Format, offload};

use crate::rule::{Boot, Life, ReplicaId};

pub const BOOTS_FILE: &str = "boots";
const FORMAT: Format = Format {
    name: "boots",
    version: 1,
};
const KEPT: usize = 64;

/// A new life, which is on the disk before any other replica hears of it.
pub async fn begin_life(disk: &Arc<dyn Disk>, me: ReplicaId, process: u128) -> io::Result<Life> {
    offload(disk, move |disk| {
        let mut former = saved_boots(disk);
        // The folder may be a copy of another replica's.
        former.retain(|boot| boot.replica == me);
        let life = Life::begin(me, process, &former);
        _ = save(disk, life.boots().of(me), Vec::new());
        Ok(life)
    })
    .await
}

/// No promise rests on the file, so a disk that can't take it need stop no start.
pub(super) fn save(
    disk: &dyn Disk,
    own: impl DoubleEndedIterator<Item = Boot>,
    others: Vec<Boot>,
) -> io::Result<()> {
    let boots = Vec::from_iter(own.rev().take(KEPT).chain(others));
    FORMAT.save(disk, BOOTS_FILE, &boots)
}

/// The boots that a state folder knows of, with its replica's latest first.
pub fn saved_boots(disk: &dyn Disk) -> Vec<Boot> {
    (FORMAT.load(disk, BOOTS_FILE).ok().flatten()).unwrap_or_default()
}
