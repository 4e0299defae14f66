//! Removes from a backup what has moved, once every store has given it back.

use std::collections::BTreeSet;
use std::future::ready;
use std::io;

use anyhow::{Context, Result, bail, ensure};
use disk::{Disk, Format};
use futures::FutureExt;
use ledger::Mark;
use summary::Digest;

use super::logs::logs_aside;
use super::moved::wait_for;
use crate::archive::{Fringe, Page};
use crate::consensus::Image;
use crate::store::{Holding, Packs};
use crate::vault::{Manifest, Stores, Verified};

/// It only spares work: the backup has nothing left of the moves up to this one.
const FILE: &str = "pruned";
const FORMAT: Format = Format {
    name: "pruned part of a backup",
    version: 1,
};

/// The log must be the backup's by now.
pub fn prune(
    (disk, packs): &(&dyn Disk, Packs),
    lost: &BTreeSet<Digest>,
    image: &Image,
    stores: &Stores,
) -> Result<()> {
    let (disk, log) = (*disk, image.replay()?);
    let held = log.held()?;
    let done: Option<Mark> = FORMAT.load(disk, FILE).ok().flatten();
    let done = done.filter(|it| held.horizon.includes(*it));
    let moves = &held.horizon.moves[done.map_or(0, Mark::moves)..];
    if moves.is_empty() {
        return Ok(());
    }
    if let Some(log) = logs_aside(disk)?.first() {
        bail!("{log} may need it: keep this backup, and begin another");
    }
    let read = |digest| {
        ready(match packs.holding(disk, digest) {
            Holding::Intact(bytes) => Page::decode(digest, &bytes),
            _ if lost.contains(&digest) => Ok(Page::default()),
            _ => Err(io::Error::other(format!("page {digest} is damaged"))),
        })
    };
    let fringe =
        Fringe::before(held.horizon.extent.due, &held, &log.state.archive, read).now_or_never();
    let (fringe, mut kept) = (fringe.context("no read waits")??, 0);
    for &name in moves {
        let manifest = wait_for(Manifest::read(stores, name))?;
        let spent = Vec::from_iter(manifest.digests().filter(|it| !fringe.contains(it)));
        if packs.absent(disk, spent.clone()).len() < spent.len() {
            let (verified, rest) = wait_for(Verified::read(stores, (name, &manifest), &spent))?;
            packs.clear(disk, &verified.into_digests())?;
            kept += rest.items.len() - packs.absent(disk, rest.items).len();
        }
    }
    packs.index(disk)?;
    ensure!(kept == 0, "a store lacks {kept} of its pages and payloads");
    Ok(note_pruned(disk, held.horizon.mark())?)
}

pub fn note_pruned(disk: &dyn Disk, until: Mark) -> io::Result<()> {
    FORMAT.save(disk, FILE, &until)
}
