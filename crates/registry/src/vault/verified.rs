//! The leave to delete a copy of something that has moved.

use std::collections::BTreeSet;

use anyhow::Result;
use summary::Digest;

use super::{Manifest, Object, Stores};

/// Pages and payloads whose objects every store has just given back, with the right digests.
pub struct Verified(Vec<Digest>);

/// What stands in the way of the rest.
pub struct Unverified {
    pub items: Vec<Digest>,
    /// Some store has no sound copy of these.
    pub objects: BTreeSet<Object>,
}

impl Verified {
    /// Reads all that these items of a move need.
    pub async fn read(
        stores: &Stores,
        (name, manifest): (Digest, &Manifest),
        items: &[Digest],
    ) -> Result<(Self, Unverified)> {
        let needs = |&item: &Digest| manifest.bundles_of(item).chain([Object::Manifest(name)]);
        let mut objects = BTreeSet::new();
        for object in BTreeSet::from_iter(items.iter().flat_map(needs)) {
            if !stores.examine(object).await?.are_all_sound() {
                objects.insert(object);
            }
        }
        let (verified, items) = items.iter().partition(|item| {
            manifest.place_of(**item).is_some() && !needs(item).any(|it| objects.contains(&it))
        });
        Ok((Self(verified), Unverified { items, objects }))
    }

    pub fn retain(&mut self, keep: impl Fn(&Digest) -> bool) {
        self.0.retain(keep);
    }

    pub fn into_digests(self) -> Vec<Digest> {
        self.0
    }
}
