//! The vertices and edges of the cells, and their ranks.
//!
//! A cell is one face joined with the centre and every pole. A pull shrinks whatever rests on its
//! vertex. The rim sets the region's size, and the faces its shape. So an edge between two ranks
//! pulls its higher end.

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
    /// Each vertex's slot, in order, so the centre is first.
    pub vertices: Vec<usize>,
    /// The *spokes* are first: the centre's edge to each other vertex, in order. Then come the poles' edges.
    pub edges: Vec<Edge>,
}

/// Vertices are named by their position in [`Skeleton::vertices`].
pub struct Edge {
    /// The end of lower rank is first.
    pub ends: [usize; 2],
    pub ranks: [Rank; 2],
    /// The share of the room at its ends that it may use. That is none if they differ in rank, and
    /// otherwise one over the most other vertices of that rank in a cell.
    pub share: f64,
}

impl Edge {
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
        let corners = faces.iter().flat_map(AsRef::as_ref);
        let vertices = distinct(corners.chain(poles).chain(&[CENTRE]).copied());
        let places = |slots: &[usize]| {
            distinct(
                slots
                    .iter()
                    .map(|slot| vertices.partition_point(|it| it < slot)),
            )
        };
        let faces: Vec<Vec<usize>> = faces.iter().map(|face| places(face.as_ref())).collect();
        let (poles, count) = (places(poles), vertices.len());
        let ranks = ranks(count, &faces, &poles);

        // For each pair of vertices in a cell, the most of its higher end's rank in any such cell.
        let mut peers = vec![0; count * count];
        for face in faces.iter().chain([&Vec::new()]) {
            let cell = distinct(face.iter().chain(&poles).chain(&[CENTRE]).copied());
            for (place, &high) in cell.iter().enumerate() {
                let alike = cell.iter().filter(|&&it| ranks[it] == ranks[high]).count();
                for &low in &cell[..place] {
                    peers[low * count + high] = alike.max(peers[low * count + high]);
                }
            }
        }
        let pairs = peers.iter().enumerate().filter(|(_, peers)| **peers > 0);
        let edges = pairs.map(|(pair, &peers)| {
            let mut ends = [pair / count, pair % count];
            ends.sort_by_key(|&end| ranks[end]);
            let ranks = ends.map(|end| ranks[end]);
            let share = match ranks[0] == ranks[1] {
                true => 1.0 / (peers - 1) as f64,
                false => 0.0,
            };
            Edge { ends, ranks, share }
        });
        let mut edges: Vec<Edge> = edges.collect();
        edges[count - 1..].sort_by_key(|edge| edge.ranks[1] != Rank::Pole);
        Self { vertices, edges }
    }
}

fn distinct(values: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut values: Vec<usize> = values.collect();
    values.sort_unstable();
    values.dedup();
    values
}

fn ranks(count: usize, faces: &[Vec<usize>], poles: &[usize]) -> Vec<Rank> {
    let mut faces_of_pair = vec![0; count * count];
    for face in faces {
        for (place, &high) in face.iter().enumerate() {
            for &low in &face[..place] {
                faces_of_pair[low * count + high] += 1;
            }
        }
    }
    let mut ranks = vec![Rank::Inner; count];
    for pair in (0..count * count).filter(|&pair| faces_of_pair[pair] == 1) {
        (ranks[pair / count], ranks[pair % count]) = (Rank::Rim, Rank::Rim);
    }
    for &pole in poles {
        ranks[pole] = Rank::Pole;
    }
    ranks[CENTRE] = Rank::Centre;
    ranks
}
