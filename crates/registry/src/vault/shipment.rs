//! Writes one move to the stores. The same contents give the same objects, so one that was cut
//! short is carried on by making it again.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use disk::Format;
use ledger::{Extent, Horizon, Move};
use protocol::patch;
use summary::Digest;

use super::index::Growth;
use super::manifest::Place;
use super::{Manifest, Object, Stores};

/// After the title, each item is its digest, a length as a little-endian u32, and a zstd frame.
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
/// A summary whose patch is over this share of it becomes its series' new base. Patches grow by 1% a
/// cycle, so this gives the least in all.
const NEW_BASE_AT: f64 = 0.125;
/// A larger fleet's other areas have no base.
const MOST_BASE_BYTES: usize = 256 << 20;

pub struct Shipment<'a> {
    stores: &'a Stores,
    page_bytes: usize,
    bundle: Vec<u8>,
    bundles: Vec<Digest>,
    items: BTreeMap<Digest, Place>,
    /// By series. No patch is a base, so any item takes two reads at most.
    bases: BTreeMap<String, (Digest, Bytes)>,
    base_bytes: usize,
}

impl<'a> Shipment<'a> {
    pub fn new(stores: &'a Stores, page_bytes: usize) -> Self {
        Self {
            stores,
            page_bytes,
            bundle: Vec::new(),
            bundles: Vec::new(),
            items: BTreeMap::new(),
            bases: BTreeMap::new(),
            base_bytes: 0,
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

    pub async fn add(
        &mut self,
        digest: Digest,
        bytes: Bytes,
        series: Option<String>,
    ) -> Result<()> {
        if self.items.contains_key(&digest) {
            return Ok(());
        }
        let (bytes, base) = self.pack(digest, bytes, series)?;
        let (bundle, span) = (
            self.bundles.len() as u32,
            append(&mut self.bundle, digest, &bytes)?,
        );
        self.items.insert(digest, Place { bundle, span, base });
        if self.bundle.len() >= PAGES_A_BUNDLE * self.page_bytes {
            self.send_bundle().await?;
        }
        Ok(())
    }

    /// What to store, and its base.
    fn pack(
        &mut self,
        digest: Digest,
        bytes: Bytes,
        series: Option<String>,
    ) -> Result<(Vec<u8>, Option<Digest>)> {
        if let Some((name, base)) = series.as_ref().and_then(|it| self.bases.get(it))
            && let patch = patch::make(base, &bytes)?
            && patch.len() as f64 <= NEW_BASE_AT * bytes.len() as f64
        {
            return Ok((patch, Some(*name)));
        }
        let alone = patch::make(&[], &bytes)?;
        let has_room =
            |it: &String| self.base_bytes < MOST_BASE_BYTES || self.bases.contains_key(it);
        if let Some(series) = series.filter(has_room) {
            self.base_bytes += bytes.len();
            let replaced = self.bases.insert(series, (digest, bytes));
            self.base_bytes -= replaced.map_or(0, |it| it.1.len());
        }
        Ok((alone, None))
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

/// Returns where the frame is.
fn append(bundle: &mut Vec<u8>, digest: Digest, frame: &[u8]) -> Result<Range<u32>> {
    if bundle.is_empty() {
        *bundle = BUNDLE.encode(&())?;
    }
    let length = u32::try_from(frame.len())?;
    bundle.extend(digest.0);
    bundle.extend(length.to_le_bytes());
    let start = bundle.len() as u32;
    bundle.extend(frame);
    Ok(start..start + length)
}

impl Manifest {
    /// Makes one of its bundles again, if `read` has all that was in it. Check the result's digest.
    pub async fn remake<F: Future<Output = Option<Bytes>>>(
        &self,
        object: Object,
        read: impl Fn(Digest) -> F,
    ) -> Option<Bytes> {
        let number = (self.bundles.iter()).position(|&it| Object::Bundle(it) == object)?;
        let mut items = Vec::from_iter(
            self.items
                .iter()
                .filter(|it| it.1.bundle as usize == number),
        );
        items.sort_by_key(|it| it.1.span.start);
        let mut bundle = Vec::new();
        for (digest, place) in items {
            let base = match place.base {
                Some(base) => read(base).await?,
                None => Bytes::new(),
            };
            let frame = patch::make(&base, &read(*digest).await?).ok()?;
            append(&mut bundle, *digest, &frame).ok()?;
        }
        Some(bundle.into())
    }
}

#[tokio::test(start_paused = true)]
async fn calm_summaries_share_their_periods_and_each_reads_back_whole() {
    let store = std::sync::Arc::new(objects::SimulatedStore::new("only"));
    let stores = Stores::new(vec![store.clone()]);
    let period =
        |it: usize| (0..20).flat_map(move |row| Digest::of(&(it * 20 + row).to_le_bytes()).0);
    let summary = |first| Bytes::from_iter((first..first + 96).flat_map(period));
    let all = (0..96).flat_map(|cycle| [0, 1000].map(|area| (area, summary(area + cycle))));
    let (all, mut shipment) = (Vec::from_iter(all), Shipment::new(&stores, 2000));
    for (area, bytes) in all.clone() {
        let added = shipment.add(Digest::of(&bytes), bytes, Some(area.to_string()));
        added.await.unwrap();
    }
    let made = shipment
        .finish(&Horizon::default(), Extent::default())
        .await;
    let stored: usize = store.objects().values().map(Bytes::len).sum();
    assert!(stored < all.len() * all[0].1.len() / 5, "{stored}");
    let manifest = Manifest::read(&stores, made.unwrap().manifest)
        .await
        .unwrap();
    for (_, bytes) in all {
        let read = manifest.item(&stores, Digest::of(&bytes)).await;
        assert!(read.unwrap() == Some(bytes));
    }
}
