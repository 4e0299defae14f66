//! The vertices and edges of the cells.
//!
//! A cell is one face joined with every *hub*: the centre and the poles. Hubs are far from the
//! faces, but have room at the limits. So an edge within a face leaves the hubs out of its own
//! bounds, and the *spokes* from its ends to the hubs carry the difference.

use std::collections::{BTreeMap, BTreeSet};

use super::CENTRE;

pub struct Skeleton {
    /// The hubs, with the centre first, then the faces' other witnesses.
    pub vertices: Vec<usize>,
    /// The edges within faces come first.
    pub edges: Vec<Edge>,
}

/// Vertices are named by their position in [`Skeleton::vertices`], so a hub is the lower end.
pub struct Edge {
    pub ends: [usize; 2],
    /// The vertices, its own included, at which its terms are bounded.
    pub around: Vec<usize>,
    /// The share of the room at its ends that it may use: one over the other vertices of its
    /// largest face, and none for a spoke.
    pub share: f64,
}

impl Skeleton {
    pub fn new(faces: &[impl AsRef<[usize]>], poles: &[usize]) -> Self {
        let mut vertices = vec![CENTRE];
        let position = |vertices: &mut Vec<usize>, slot: usize| {
            (vertices.iter().position(|&known| known == slot)).unwrap_or_else(|| {
                vertices.push(slot);
                vertices.len() - 1
            })
        };
        for &pole in poles {
            position(&mut vertices, pole);
        }
        let hubs = vertices.len();

        // Keyed by the higher end first, so that neighbouring edges share witnesses in the cache.
        let mut found = BTreeMap::<(bool, usize, usize), (BTreeSet<usize>, usize)>::new();
        let no_face: &[usize] = &[];
        for face in faces.iter().map(AsRef::as_ref).chain([no_face]) {
            let mut cell: BTreeSet<usize> = (0..hubs).collect();
            cell.extend(face.iter().map(|&slot| position(&mut vertices, slot)));
            for &high in &cell {
                for &low in cell.range(..high) {
                    let spoke = low < hubs;
                    let (around, size) = found.entry((spoke, high, low)).or_default();
                    around.extend(cell.range(if spoke { 0 } else { hubs }..));
                    *size = (cell.len() - hubs).max(*size);
                }
            }
        }
        let edges = found
            .into_iter()
            .map(|((spoke, high, low), (around, size))| Edge {
                ends: [low, high],
                around: around.into_iter().collect(),
                share: if spoke { 0.0 } else { 1.0 / (size - 1) as f64 },
            });
        Self {
            vertices,
            edges: edges.collect(),
        }
    }
}

impl Edge {
    pub fn is_spoke(&self) -> bool {
        self.share == 0.0
    }
}
