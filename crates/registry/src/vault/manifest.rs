//! What one move wrote.

use std::ops::Range;

use anyhow::Result;
use disk::Format;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::{Object, Stores};

const FORMAT: Format = Format {
    name: "manifest of moved history",
    version: 1,
};

#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    pub previous: Option<Digest>,
    pub(super) bundles: Vec<Digest>,
    pub(super) index_nodes: Vec<Digest>,
    /// Its pages and payloads, in the order of their digests.
    pub(super) items: Vec<(Digest, Place)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Place {
    /// Among the manifest's own.
    pub bundle: u32,
    pub span: Range<u32>,
}

impl Manifest {
    pub async fn read(stores: &Stores, name: Digest) -> Result<Self> {
        Self::decode(&stores.read(Object::Manifest(name)).await?)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(FORMAT.decode("a manifest", bytes)?)
    }

    pub(super) async fn write(&self, stores: &Stores) -> Result<Digest> {
        stores.write(Object::Manifest, FORMAT.encode(self)?).await
    }

    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        self.items.iter().map(|it| it.0)
    }

    pub fn objects(&self) -> Vec<Object> {
        let bundles = self.bundles.iter().copied().map(Object::Bundle);
        (bundles.chain(self.index_nodes.iter().copied().map(Object::Node))).collect()
    }

    pub(super) fn place_of(&self, digest: Digest) -> Option<(Object, Range<u64>)> {
        let at = self.items.binary_search_by_key(&digest, |it| it.0).ok()?;
        let Place { bundle, span } = &self.items[at].1;
        let bundle = Object::Bundle(self.bundles[*bundle as usize]);
        Some((bundle, span.start.into()..span.end.into()))
    }
}
