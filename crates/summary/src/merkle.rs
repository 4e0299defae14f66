//! A binary Merkle tree. Leaves and inner nodes hash apart, so one can't pass for the other.

use crate::Digest;

#[derive(Clone, Debug, PartialEq)]
pub struct Tree {
    /// From the leaves up. A level's last node is carried up unchanged when it has no sibling.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// There must be at least one leaf.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(top) = levels.last().filter(|top| top.len() > 1) {
            let parents = top.chunks(2).map(|pair| match *pair {
                [left, right] => node(left, right),
                _ => pair[0],
            });
            levels.push(parents.collect());
        }
        Self { levels }
    }

    pub fn root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    /// The siblings on the way up from a leaf, each with whether it stands on the left.
    pub fn proof(&self, leaf: usize) -> Vec<(bool, Digest)> {
        let siblings = self.levels.iter().enumerate().filter_map(|(up, level)| {
            let index = leaf >> up;
            Some((index % 2 == 1, *level.get(index ^ 1)?))
        });
        siblings.collect()
    }
}

/// The root that a leaf and its proof lead to.
pub fn climb(leaf: Digest, proof: &[(bool, Digest)]) -> Digest {
    proof.iter().fold(leaf, |own, &(on_left, sibling)| {
        if on_left {
            node(sibling, own)
        } else {
            node(own, sibling)
        }
    })
}

pub fn leaf(bytes: &[u8]) -> Digest {
    tagged(0, bytes)
}

pub fn node(left: Digest, right: Digest) -> Digest {
    tagged(1, [left.0, right.0].as_flattened())
}

fn tagged(tag: u8, bytes: &[u8]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[tag]).update(bytes).finalize().into()
}
