//! What one move wrote.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use disk::Format;
use protocol::calls::MAX_MESSAGE_BYTES;
use protocol::patch;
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
    /// Another of its items, which has no base itself. What is stored is a patch against that.
    pub base: Option<Digest>,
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

    /// The checked bytes, or `None` if this move didn't take them.
    pub async fn item(&self, stores: &Stores, digest: Digest) -> Result<Option<Bytes>> {
        let base = match self.place_of(digest).map(|it| it.base) {
            None => return Ok(None),
            Some(None) => Bytes::new(),
            Some(Some(base)) => self.unpack(stores, base, &[]).await?,
        };
        self.unpack(stores, digest, &base).await.map(Some)
    }

    async fn unpack(&self, stores: &Stores, digest: Digest, base: &[u8]) -> Result<Bytes> {
        let Place { bundle, span, .. } = self.place_of(digest).context("a base is unlisted")?;
        let open = |stored: Bytes| {
            let bytes = patch::apply(base, &stored, MAX_MESSAGE_BYTES).ok()?;
            (Digest::of(&bytes) == digest).then(|| bytes.into())
        };
        let bundle = Object::Bundle(self.bundles[*bundle as usize]);
        let part = span.start.into()..span.end.into();
        stores.read_part(bundle, Some(part), open).await
    }

    /// Those that a read of this item needs.
    pub(super) fn bundles_of(&self, digest: Digest) -> impl Iterator<Item = Object> {
        let place = self.place_of(digest);
        let both = place
            .into_iter()
            .chain(place.and_then(|it| self.place_of(it.base?)));
        both.map(|it| Object::Bundle(self.bundles[it.bundle as usize]))
    }

    pub(super) fn place_of(&self, digest: Digest) -> Option<&Place> {
        let at = self.items.binary_search_by_key(&digest, |it| it.0).ok()?;
        Some(&self.items[at].1)
    }
}
