//! The history that has moved to object stores.
//!
//! ```text
//! bundles/ab/DIGEST     pages and payloads, each compressed, end to end
//! manifests/ab/DIGEST   what one move wrote, and where in its bundles each thing is
//! index/ab/DIGEST       a node of the tree that says which move took a digest
//! whole/MANIFEST        this store has given back that move, and all before it
//! ```
//!
//! Objects go by their hashes, and the log names the manifests and the index's root. So a store is
//! never trusted, and two leaders, or a restored cluster and its former self, can share one.

mod index;
mod inspection;
mod manifest;
mod shipment;
mod stores;

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use ledger::Horizon;
use summary::Digest;

pub use inspection::{has_move, horizon_in};
pub use manifest::Manifest;
pub use shipment::Shipment;
pub use stores::{Object, Stores};

use crate::consensus::Machine;
use crate::recent::Recent;
use index::Node;

/// Finds what has moved, by its digest.
pub struct Vault {
    pub stores: Stores,
    machine: Machine,
    /// What is read together was mostly moved together, and so needs no look in the index.
    manifests: Recent<Manifest, 6>,
    nodes: Recent<Node, 16>,
}

impl Vault {
    pub fn new(stores: Stores, machine: Machine) -> Self {
        Self {
            stores,
            machine,
            manifests: Recent::default(),
            nodes: Recent::default(),
        }
    }

    pub fn horizon<T>(&self, look: impl FnOnce(&Horizon) -> T) -> T {
        look(self.machine.applied().state.ledger.horizon())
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
        let (mut next, mut depth) = (self.horizon(|it| it.extent.index), 0);
        while let Some(name) = next {
            let (slot, load) = (self.nodes.slot(name), Node::read(&self.stores, name));
            let node = slot.get_or_try_init(|| async { load.await.map(Arc::new) });
            let node = node.await?;
            for place in node.moves_of(digest) {
                let name = self.horizon(|it| it.moves.get(place).copied());
                let name = name.context("the index names a move that the log doesn't")?;
                let (slot, load) = (
                    self.manifests.slot(name),
                    Manifest::read(&self.stores, name),
                );
                let manifest = slot.get_or_try_init(|| async { load.await.map(Arc::new) });
                if let Some(bytes) = manifest.await?.item(&self.stores, digest).await? {
                    return Ok(Some(bytes));
                }
            }
            (next, depth) = (node.child(digest, depth), depth + 1);
        }
        Ok(None)
    }
}
