//! Says which move took a digest. It is in the stores too, since ten years have 270 million.
//!
//! It is a tree in which each hex digit of a digest picks a child. New entries wait in the root, and a
//! node that is too full passes its largest group down. So a move writes a few dozen nodes, and a
//! look-up reads one at each of about five levels.

use anyhow::Result;
use disk::Format;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::{Object, Stores};

const FORMAT: Format = Format {
    name: "index of moved history",
    version: 1,
};
const CHILDREN: usize = 16;

/// The start of a digest. The move's manifest has the whole.
type Key = [u8; 6];
/// With the move's place in the horizon's list.
type Entry = (Key, u32);

#[derive(Default, Serialize, Deserialize)]
pub struct Node {
    entries: Vec<Entry>,
    children: [Option<Digest>; CHILDREN],
}

impl Node {
    pub async fn read(stores: &Stores, name: Digest) -> Result<Self> {
        Ok(FORMAT.decode("an index node", &stores.read(Object::Node(name)).await?)?)
    }

    /// The moves that may have taken it.
    pub fn moves_of(&self, digest: Digest) -> Vec<usize> {
        let alike = self.entries.iter().filter(|it| it.0 == key(digest));
        alike.map(|it| it.1 as usize).collect()
    }

    pub fn child(&self, digest: Digest, depth: usize) -> Option<Digest> {
        self.children[digit(key(digest), depth)?]
    }
}

/// Makes a new tree, which shares all that it can with the old one.
pub struct Growth<'a> {
    pub stores: &'a Stores,
    /// The most entries in a node.
    pub capacity: usize,
    pub written: &'a mut Vec<Digest>,
}

impl Growth<'_> {
    /// Returns the new root.
    pub async fn add(
        &mut self,
        root: Option<Digest>,
        all: &[Digest],
        place: u32,
    ) -> Result<Digest> {
        let entries = all.iter().map(|&it| (key(it), place)).collect();
        self.add_at(root, 0, entries).await
    }

    fn add_at(
        &mut self,
        node: Option<Digest>,
        depth: usize,
        entries: Vec<Entry>,
    ) -> BoxFuture<'_, Result<Digest>> {
        Box::pin(async move {
            let mut node = match node {
                Some(name) => Node::read(self.stores, name).await?,
                None => Node::default(),
            };
            node.entries.extend(entries);
            while node.entries.len() > self.capacity
                && let Some(child) = commonest_digit(&node.entries, depth)
            {
                let group = (node.entries).extract_if(.., |it| digit(it.0, depth) == Some(child));
                let grown = self.add_at(node.children[child], depth + 1, group.collect());
                node.children[child] = Some(grown.await?);
            }
            let name = (self.stores.write(Object::Node, FORMAT.encode(&node)?)).await?;
            self.written.push(name);
            Ok(name)
        })
    }
}

fn key(digest: Digest) -> Key {
    *digest.0.first_chunk().expect("a digest is longer")
}

fn digit(key: Key, depth: usize) -> Option<usize> {
    Some(usize::from(key.get(depth / 2)? >> (4 - depth % 2 * 4)) % CHILDREN)
}

fn commonest_digit(entries: &[Entry], depth: usize) -> Option<usize> {
    let mut counts = [0; CHILDREN];
    for entry in entries {
        counts[digit(entry.0, depth)?] += 1;
    }
    (0..CHILDREN).max_by_key(|&it| counts[it])
}
