//! The vertices and edges of the cells, in order of rank.
//!
//! A cell is one face joined with the centre and every pole. An edge's bounds grow with its
//! distance from the other vertices of its cells, and a pull shrinks whatever rests on that vertex.
//! The rim sets the region's size, and the faces its shape. So each edge answers only for vertices
//! up to its own rank, and edges of a higher rank carry the rest.

use std::collections::{BTreeMap, BTreeSet};

use super::CENTRE;

/// Ranks change how tight a proof is, but any ranks give a valid one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// On an edge that only one face has.
    Rim,
    Inner,
    Centre,
    Pole,
}

pub struct Skeleton {
    /// Each vertex's slot. The centre is first.
    pub vertices: Vec<usize>,
    pub ranks: Vec<Rank>,
    /// Each comes after the edges of a lower rank that share a vertex with it, and far ones come last.
    pub edges: Vec<Edge>,
}

/// Vertices are named by their position in [`Skeleton::vertices`].
pub struct Edge {
    /// The end of lower rank is first.
    pub ends: [usize; 2],
    /// The ranks of its first end and its second.
    pub lower_rank: Rank,
    pub rank: Rank,
    /// If it is near, the vertices of its cells up to that rank, its own ends included.
    pub around: Vec<usize>,
    /// The share of the room at its ends that it may use. That is none if they differ in rank, and
    /// otherwise one over the most other vertices of that rank in a cell.
    pub share: f64,
}

impl Edge {
    /// Whether it lies in a face, or joins the rim to the centre. Those shape the region.
    pub fn is_near(&self) -> bool {
        self.rank < Rank::Centre || (self.lower_rank, self.rank) == (Rank::Rim, Rank::Centre)
    }

    fn later(&self) -> usize {
        self.ends[0].max(self.ends[1])
    }

    /// Its other end, if one is the centre.
    pub fn spoke(&self) -> Option<usize> {
        match self.ends {
            [CENTRE, other] | [other, CENTRE] => Some(other),
            _ => None,
        }
    }
}

impl Skeleton {
    pub fn new(faces: &[impl AsRef<[usize]>], poles: &[usize]) -> Self {
        let mut vertices = vec![CENTRE];
        let mut place = |slot: &usize| {
            (vertices.iter().position(|known| known == slot)).unwrap_or_else(|| {
                vertices.push(*slot);
                vertices.len() - 1
            })
        };
        let poles: Vec<usize> = poles.iter().map(&mut place).collect();
        let faces: Vec<BTreeSet<usize>> = (faces.iter())
            .map(|face| face.as_ref().iter().map(&mut place).collect())
            .collect();
        let ranks = ranks(vertices.len(), &faces, &poles);

        let mut found = BTreeMap::<(usize, usize), Edge>::new();
        for face in faces.iter().chain([&BTreeSet::new()]) {
            let mut cell: Vec<usize> = face
                .iter()
                .chain(&poles)
                .chain(&[CENTRE])
                .copied()
                .collect();
            cell.sort_by_key(|&vertex| (ranks[vertex], vertex));
            cell.dedup();
            for (place, &second) in cell.iter().enumerate() {
                let rank = ranks[second];
                let lower = cell.partition_point(|&vertex| ranks[vertex] < rank);
                let within = cell.partition_point(|&vertex| ranks[vertex] <= rank);
                for &first in &cell[..place] {
                    let key = (first.max(second), first.min(second));
                    let edge = found.entry(key).or_insert(Edge {
                        ends: [first, second],
                        lower_rank: ranks[first],
                        rank,
                        around: Vec::new(),
                        share: f64::from(ranks[first] == rank),
                    });
                    if edge.is_near() {
                        edge.around.extend(&cell[..within]);
                    }
                    edge.share = edge.share.min(1.0 / (within - lower - 1) as f64);
                }
            }
        }
        let mut edges: Vec<Edge> = found.into_values().collect();
        // A spoke follows its vertex's last edge at once, while their witnesses are in the cache.
        let mut last = vec![0; vertices.len()];
        for edge in edges.iter().filter(|edge| edge.rank < Rank::Centre) {
            for end in edge.ends {
                last[end] = last[end].max(edge.later());
            }
        }
        edges.sort_by_key(|edge| match edge.rank {
            Rank::Inner => (Rank::Inner, edge.later(), false),
            Rank::Centre if edge.is_near() => (Rank::Inner, last[edge.ends[0]], true),
            rank => (rank, edge.later(), false),
        });
        for edge in &mut edges {
            edge.around.sort_unstable();
            edge.around.dedup();
        }
        Self {
            vertices,
            ranks,
            edges,
        }
    }
}

fn ranks(vertices: usize, faces: &[BTreeSet<usize>], poles: &[usize]) -> Vec<Rank> {
    let mut faces_of_edge = BTreeMap::<[usize; 2], usize>::new();
    for face in faces {
        for &high in face {
            for &low in face.range(..high) {
                *faces_of_edge.entry([low, high]).or_default() += 1;
            }
        }
    }
    let mut ranks = vec![Rank::Inner; vertices];
    for (ends, _) in faces_of_edge.into_iter().filter(|&(_, faces)| faces == 1) {
        (ranks[ends[0]], ranks[ends[1]]) = (Rank::Rim, Rank::Rim);
    }
    for &pole in poles {
        ranks[pole] = Rank::Pole;
    }
    ranks[CENTRE] = Rank::Centre;
    ranks
}
