//! The history that has moved to object stores.
//!
//! ```text
//! bundles/ab/DIGEST     pages and payloads, each compressed, end to end
//! manifests/ab/DIGEST   what one move wrote, and where in its bundles each thing is
//! index/ab/DIGEST       a node of the tree that says which move took a digest
//! whole/MANIFEST        this store has been filled as far as that move
//! whole/listed          the stores that the last leader had
//! ```
//!
//! Objects go by their hashes, and the log names the manifests and the index's root. So a store is
//! never trusted, and two leaders, or a restored cluster and its former self, can share one.

mod index;
mod inspection;
mod manifest;
mod shipment;
mod stores;
mod verified;

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use ledger::Horizon;
use summary::Digest;

pub use inspection::{has_move, horizon_in};
pub use manifest::Manifest;
pub use shipment::Shipment;
pub use stores::{Copies, Lost, Object, Stores};
pub use verified::Verified;

use crate::consensus::Machine;
use crate::recent::Recent;
use index::Node;

/// Where the horizon comes from.
enum Log {
    Running(Machine),
    Saved(Horizon),
}

/// Finds what has moved, by its digest.
pub struct Vault {
    pub stores: Stores,
    log: Log,
    /// What is read together was mostly moved together, and so needs no look in the index.
    manifests: Recent<Manifest, 6>,
    nodes: Recent<Node, 16>,
}

impl Vault {
    pub fn new(stores: Stores, machine: Machine) -> Self {
        Self::of(stores, Log::Running(machine))
    }

    /// For a log that is read from a folder.
    pub fn at(stores: Stores, horizon: Horizon) -> Self {
        Self::of(stores, Log::Saved(horizon))
    }

    fn of(stores: Stores, log: Log) -> Self {
        Self {
            stores,
            log,
            manifests: Recent::default(),
            nodes: Recent::default(),
        }
    }

    pub fn horizon<T>(&self, look: impl FnOnce(&Horizon) -> T) -> T {
        match &self.log {
            Log::Running(machine) => look(machine.applied().state.ledger.horizon()),
            Log::Saved(horizon) => look(horizon),
        }
    }

    /// Whether it is known to have moved, with no store asked.
    pub fn has_lately_listed(&self, digest: Digest) -> bool {
        let mut known = self.manifests.loaded().into_iter();
        known.any(|it| it.place_of(digest).is_some())
    }

    /// The checked bytes, or `None` if no move took them.
    pub async fn find(&self, digest: Digest) -> Result<Option<Bytes>> {
        for manifest in self.manifests.loaded() {
            if let Some(bytes) = manifest.item(&self.stores, digest).await? {
                return Ok(Some(bytes));
            }
        }
        let (root, moves) = self.horizon(|it| (it.extent.index, it.moves.len()));
        let loss = match self.find_under(root, digest).await {
            Err(error) if error.is::<Lost>() => error,
            found => return found?,
        };
        // A part of the index is lost. Each earlier move left a root of its own.
        for place in (0..moves).rev() {
            let manifest = match self.manifest(place).await {
                Err(error) if error.is::<Lost>() => continue,
                read => read?,
            };
            if let Some(bytes) = manifest.item(&self.stores, digest).await? {
                return Ok(Some(bytes));
            }
            match (self.find_under(manifest.index_nodes.last().copied(), digest)).await {
                Err(error) if error.is::<Lost>() => {}
                found => return found??.map(Some).ok_or(loss),
            }
        }
        Err(loss)
    }

    /// The outer error is the index's, and the inner one that of a move which it names.
    async fn find_under(
        &self,
        root: Option<Digest>,
        digest: Digest,
    ) -> Result<Result<Option<Bytes>>> {
        let (mut next, mut depth, mut outcome) = (root, 0, Ok(None));
        while let Some(name) = next {
            let (slot, load) = (self.nodes.slot(name), Node::read(&self.stores, name));
            let node = slot.get_or_try_init(|| async { load.await.map(Arc::new) });
            let node = node.await?;
            for place in node.moves_of(digest) {
                match async { self.manifest(place).await?.item(&self.stores, digest).await }.await {
                    Ok(None) => {}
                    // Another move may have taken the same bytes.
                    Err(error) => outcome = Err(error),
                    found => return Ok(found),
                }
            }
            (next, depth) = (node.child(digest, depth), depth + 1);
        }
        Ok(outcome)
    }

    async fn manifest(&self, place: usize) -> Result<Arc<Manifest>> {
        let name = self.horizon(|it| it.moves.get(place).copied());
        let name = name.context("the index names a move that the log doesn't")?;
        let (slot, load) = (
            self.manifests.slot(name),
            Manifest::read(&self.stores, name),
        );
        let manifest = slot.get_or_try_init(|| async { load.await.map(Arc::new) });
        manifest.await.cloned()
    }
}
