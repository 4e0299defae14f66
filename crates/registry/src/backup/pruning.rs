//! Removes from a backup what has moved to the stores since the last one.

use std::collections::BTreeSet;
use std::future::ready;
use std::io;

use anyhow::{Context, Result, bail};
use disk::Disk;
use futures::FutureExt;
use summary::Digest;

use super::logs::other_logs;
use crate::archive::{Fringe, Page};
use crate::consensus::Image;
use crate::store::{Holding, Packs};

/// The `later` log must continue the `earlier`, and be the backup's by now.
pub fn prune(
    disk: &dyn Disk,
    packs: &Packs,
    lost: &BTreeSet<Digest>,
    earlier: &Image,
    later: &Image,
) -> Result<()> {
    let [before, after] = [earlier.replay()?, later.replay()?].map(|it| it.state.ledger);
    let (before, after) = (before.horizon().mark(), after.horizon());
    if after.mark() == before || !after.includes(before) {
        return Ok(());
    }
    if let Some(log) = other_logs(disk)?.first() {
        bail!("{log} may need it: begin a new backup once you won't go back to that log");
    }
    let fringe = |image: &Image| {
        let read = |digest| {
            ready(match packs.holding(disk, digest) {
                Holding::Intact(bytes) => Page::decode(digest, &bytes),
                _ if lost.contains(&digest) => Ok(Page::default()),
                _ => Err(io::Error::other(format!("page {digest} is damaged"))),
            })
        };
        let log = image.replay()?;
        let (held, records) = (log.held()?, (&log.state.archive, &*log.records));
        let found = Fringe::before(after.extent.due, &held, records, read).now_or_never();
        anyhow::Ok(found.context("no read waits")??)
    };
    let (then, now) = (fringe(earlier)?, fringe(later)?);
    packs.clear(
        disk,
        &Vec::from_iter(then.old.difference(&now.all).copied()),
    )?;
    Ok(packs.index(disk)?)
}
