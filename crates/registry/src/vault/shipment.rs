//! Writes one move to the stores. The same contents give the same objects, so one that was cut
//! short is carried on by making it again.

use std::collections::BTreeMap;

use anyhow::Result;
use disk::Format;
use ledger::{Extent, Horizon, Move};
use summary::Digest;

use super::index::Growth;
use super::manifest::Place;
use super::{Manifest, Object, Stores};

/// After the title, each item follows its length as a little-endian u32.
const BUNDLE: Format = Format {
    name: "bundle of moved history",
    version: 1,
};

// The sizes go by that of a page, so that a simulation shrinks them all.
/// 8 MB.
const PAGES_A_BUNDLE: usize = 64;
/// 32,768 items to a manifest, or to a node of the index.
const PAGE_BYTES_AN_ITEM: usize = 4;
/// 4 GB.
const MOST_BUNDLES: usize = 512;

pub struct Shipment<'a> {
    stores: &'a Stores,
    page_bytes: usize,
    bundle: Vec<u8>,
    bundles: Vec<Digest>,
    items: BTreeMap<Digest, Place>,
}

impl<'a> Shipment<'a> {
    pub fn new(stores: &'a Stores, page_bytes: usize) -> Self {
        Self {
            stores,
            page_bytes,
            bundle: Vec::new(),
            bundles: Vec::new(),
            items: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// It still takes more, so that a page needn't be split.
    pub fn is_full(&self) -> bool {
        self.items.len() >= self.page_bytes / PAGE_BYTES_AN_ITEM
            || self.bundles.len() >= MOST_BUNDLES
    }

    pub async fn add(&mut self, digest: Digest, bytes: &[u8]) -> Result<()> {
        if self.items.contains_key(&digest) {
            return Ok(());
        }
        if self.bundle.is_empty() {
            self.bundle = BUNDLE.encode(&())?;
        }
        let length = u32::try_from(bytes.len())?;
        self.bundle.extend(length.to_le_bytes());
        let (bundle, start) = (self.bundles.len() as u32, self.bundle.len() as u32);
        let span = start..start + length;
        self.items.insert(digest, Place { bundle, span });
        self.bundle.extend(bytes);
        if self.bundle.len() >= PAGES_A_BUNDLE * self.page_bytes {
            self.send_bundle().await?;
        }
        Ok(())
    }

    /// Returns once every store has given it all back. Each must hold all that is `earlier`.
    pub async fn finish(mut self, earlier: &Horizon, extent: Extent) -> Result<Move> {
        self.send_bundle().await?;
        let mut manifest = Manifest {
            previous: earlier.mark().last(),
            bundles: self.bundles,
            index_nodes: Vec::new(),
            items: self.items.into_iter().collect(),
        };
        let digests = Vec::from_iter(manifest.digests());
        let mut growth = Growth {
            stores: self.stores,
            capacity: self.page_bytes / PAGE_BYTES_AN_ITEM,
            written: &mut manifest.index_nodes,
        };
        let root = growth.add(earlier.extent.index, &digests, earlier.moves.len() as u32);
        let extent = Extent {
            index: Some(root.await?),
            page_bytes: self.page_bytes,
            ..extent
        };
        let name = manifest.write(self.stores).await?;
        self.stores.mark_whole(Some(name)).await?;
        Ok(Move {
            previous: manifest.previous,
            manifest: name,
            extent,
        })
    }

    async fn send_bundle(&mut self) -> Result<()> {
        if !self.bundle.is_empty() {
            let bundle = std::mem::take(&mut self.bundle);
            (self.bundles).push(self.stores.write(Object::Bundle, bundle).await?);
        }
        Ok(())
    }
}
