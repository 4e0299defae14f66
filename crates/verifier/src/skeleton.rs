//! Which witnesses share a cell.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Cause, Cells};

/// A *star* is the witnesses of all cells that have some vertex or edge. Only their blends give its term any weight.
pub type Star = BTreeSet<usize>;

pub struct Skeleton {
    /// Each triangle's corners, and then the poles.
    pub cells: Vec<Vec<usize>>,
    /// Each witness that is in a cell.
    pub vertices: BTreeMap<usize, Star>,
    /// Each two that share one, the lower first.
    pub edges: BTreeMap<[usize; 2], Star>,
}

impl Skeleton {
    pub fn new(given: &Cells) -> Result<Self, Cause> {
        let cells = Vec::from_iter(
            given
                .triangles
                .iter()
                .map(|it| [it, &given.poles[..]].concat()),
        );
        let is_whole = |cell: &Vec<usize>| {
            let is_new = |(place, k): (usize, &usize)| !cell[..place].contains(k);
            cell.iter().all(|&k| k < given.witnesses.len()) && cell.iter().enumerate().all(is_new)
        };
        if cells.is_empty() || !cells.iter().all(is_whole) {
            return Err(Cause::Malformed("its cells don't fit its witnesses"));
        }
        let (mut vertices, mut edges) = (BTreeMap::<_, Star>::new(), BTreeMap::<_, Star>::new());
        for cell in &cells {
            for &k in cell {
                vertices.entry(k).or_default().extend(cell);
                for &j in cell.iter().filter(|&&j| j < k) {
                    edges.entry([j, k]).or_default().extend(cell);
                }
            }
        }
        Ok(Self {
            cells,
            vertices,
            edges,
        })
    }
}
