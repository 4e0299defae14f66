//! Nodes whose squared voltages a term moves alike form a *cluster*, which is followed and judged as one.
//!
//! A ring's rows are a cluster, and so are a strand's. An *idle* lateral has no device, and so no terms, and joins its parent's.

use super::MeshGain;
use crate::physics::model::Model;

#[derive(Clone, Debug, Default)]
pub struct Clusters {
    /// For each node.
    pub places: Vec<u32>,
    /// Each is after its parent. The first is the interface's.
    pub list: Vec<Cluster>,
}

/// Its *leader*, which is its first node, and that of the cluster that it hangs from.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cluster {
    pub leader: u32,
    pub above: u32,
}

impl Clusters {
    pub fn find(&mut self, model: &Model, meshes: &[MeshGain]) {
        let runs = model.meshes.iter().zip(meshes).flat_map(|(mesh, gain)| {
            let (first, strands) = (mesh.rows.start, &mesh.outline.strands[..gain.strands.len()]);
            let strands = strands
                .iter()
                .map(move |it| first + it.buses.start..first + it.buses.end);
            strands.chain(gain.ring.as_ref().map(|_| mesh.rows.clone()))
        });
        let mut runs = runs.peekable();
        self.places.clear();
        self.list.clear();
        while let Some(row) = model.rows.get(self.places.len()) {
            let run = runs.next_if(|rows| rows.start == self.places.len());
            self.open(row.parent as usize, run.map_or(1, |rows| rows.len()));
        }
        for lateral in &model.laterals {
            match lateral.is_idle() {
                true => self.places.push(self.places[lateral.parent]),
                false => self.open(lateral.parent, 1),
            }
        }
    }

    fn open(&mut self, parent: usize, nodes: usize) {
        let leader = self.places.len();
        let above = if leader == 0 { 0 } else { self.leader(parent) };
        self.places.resize(leader + nodes, self.list.len() as u32);
        self.list.push(Cluster {
            leader: leader as u32,
            above: above as u32,
        });
    }

    #[inline(always)]
    pub fn leader(&self, node: usize) -> usize {
        self.list[self.places[node] as usize].leader as usize
    }

    /// Gives each node its leader's value.
    pub fn spread<T: Copy>(&self, values: &mut [T]) {
        for node in 0..values.len() {
            values[node] = values[self.leader(node)];
        }
    }

    /// Makes each leader's value hold those of its cluster.
    #[inline(always)]
    pub fn gather<T: Copy>(&self, values: &mut [T], join: impl Fn(&mut T, T)) {
        for node in 0..values.len() {
            if node != self.leader(node) {
                let own = values[node];
                join(&mut values[self.leader(node)], own);
            }
        }
    }
}
