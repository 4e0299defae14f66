//! Finds the meshes. A *mesh* is a set of loops that share branches, and its *root* is its bus nearest to
//! the interface.

use super::Couplings;

pub struct Layout {
    /// Each bus but the busbars, with its parent in a spanning tree. Parents come first.
    pub tree: Vec<(usize, usize)>,
    /// Each one's root and its other buses, in the order that the tree meets them.
    pub meshes: Vec<(usize, Vec<usize>)>,
    /// For each bus, the mesh that it is in, other than as the root.
    pub mesh_of: Vec<Option<usize>>,
    depths: Vec<usize>,
}

impl Layout {
    /// `None` unless each bus has a path to exactly one of the busbars, and no branch to itself.
    pub fn new(busbars: &[usize], couplings: &Couplings) -> Option<Self> {
        let count = couplings.len();
        let (mut parents, mut depths) = (vec![None; count], vec![0; count]);
        let mut order = busbars.to_vec();
        for next in 0..count {
            let bus = *order
                .get(next)
                .filter(|bus| !couplings[**bus].contains_key(bus))?;
            for &other in couplings[bus].keys() {
                if parents[other].is_none() && !busbars.contains(&other) {
                    (parents[other], depths[other]) = (Some(bus), depths[bus] + 1);
                    order.push(other);
                }
            }
        }
        let mut layout = Self {
            tree: order
                .iter()
                .filter_map(|&bus| Some((bus, parents[bus]?)))
                .collect(),
            meshes: Vec::new(),
            mesh_of: vec![None; count],
            depths,
        };
        let labels = layout.label_loops(&parents, couplings)?;
        let mut numbers = vec![None; count];
        for &(bus, parent) in &layout.tree {
            if let Some(label) = labels[bus] {
                let mesh = *numbers[label].get_or_insert_with(|| {
                    layout.meshes.push((parent, Vec::new()));
                    layout.meshes.len() - 1
                });
                layout.meshes[mesh].1.push(bus);
                layout.mesh_of[bus] = Some(mesh);
            }
        }
        Some(layout)
    }

    /// A branch outside the tree closes a loop. This labels each bus whose branch to its parent is in one, alike
    /// wherever two loops share a branch.
    fn label_loops(
        &self,
        parents: &[Option<usize>],
        couplings: &Couplings,
    ) -> Option<Vec<Option<usize>>> {
        let mut labels = vec![None; parents.len()];
        for (bus, own) in couplings.iter().enumerate() {
            for (&other, _) in own.range(..bus) {
                if parents[bus] == Some(other) || parents[other] == Some(bus) {
                    continue;
                }
                let mut ends = [bus, other];
                let first = self.further(ends);
                let label = labels[first].or(Some(first));
                while ends[0] != ends[1] {
                    let lower = self.further(ends);
                    let old = std::mem::replace(&mut labels[lower], label);
                    if old.is_some() && old != label {
                        labels
                            .iter_mut()
                            .filter(|it| **it == old)
                            .for_each(|it| *it = label);
                    }
                    ends[usize::from(lower == ends[1])] = parents[lower]?;
                }
            }
        }
        Some(labels)
    }

    /// The end of a branch that is further from its busbar. The branch is in that bus's mesh, if it has
    /// one, and otherwise leads to its parent.
    pub fn further(&self, ends: [usize; 2]) -> usize {
        ends[usize::from(self.depths[ends[1]] > self.depths[ends[0]])]
    }

    /// A bus's mesh's root, or else itself.
    pub fn frame(&self, bus: usize) -> usize {
        self.mesh_of[bus].map_or(bus, |mesh| self.meshes[mesh].0)
    }
}
