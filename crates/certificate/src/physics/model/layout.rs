//! Splits a network into meshes, and the single links that join them in a tree.
//!
//! A *mesh* is a set of loops that share branches. Its *root* is its bus nearest to the interface.

use super::circuit::Link;
use super::disc::Disc;

pub struct Layout {
    /// The buses, each after its parent in a spanning tree.
    pub order: Vec<usize>,
    /// For each bus. The interface is its own.
    pub parents: Vec<usize>,
    /// For each bus, the impedance to its parent over its twist.
    pub impedances: Vec<Disc>,
    /// For each bus, the factor on its flow that lets the flow reach its parent unchanged. It is
    /// the same throughout a mesh, and turns by twice the angle of the no-load voltage elsewhere.
    pub twists: Vec<Disc>,
    /// For each bus, the number of links that lead to it from no nearer the interface.
    pub children: Vec<usize>,
    /// Each one's root, and then its other buses in order.
    pub meshes: Vec<Vec<usize>>,
    /// For each bus, the mesh that it is in, other than as the root.
    pub mesh_of: Vec<Option<usize>>,
    depths: Vec<usize>,
}

impl Layout {
    pub fn new(buses: usize, links: &[Link]) -> Self {
        let mut at_bus = vec![Vec::new(); buses];
        for link in links {
            at_bus[link.high].push((link.low, link));
            at_bus[link.low].push((link.high, link));
        }
        let (mut order, mut next) = (vec![0], 0);
        let (mut parents, mut depths) = (vec![0; buses], vec![0; buses]);
        let mut uplinks = vec![None; buses];
        while let Some(&bus) = order.get(next) {
            for &(other, link) in &at_bus[bus] {
                if other != 0 && uplinks[other].is_none() {
                    (parents[other], depths[other]) = (bus, depths[bus] + 1);
                    uplinks[other] = Some(link);
                    order.push(other);
                }
            }
            next += 1;
        }

        let mut layout = Self {
            impedances: vec![Disc::default(); buses],
            twists: vec![Disc::ONE; buses],
            children: (at_bus.iter().enumerate())
                .map(|(bus, links)| links.len() - usize::from(bus > 0))
                .collect(),
            meshes: Vec::new(),
            mesh_of: vec![None; buses],
            order,
            parents,
            depths,
        };
        layout.find_meshes(links);
        for &bus in &layout.order[1..] {
            let link = uplinks[bus].expect("it was reached by a link");
            let own = usize::from(bus == link.low);
            let impedance = link.couplings[own].inv();
            layout.twists[bus] = match layout.mesh_of[bus] {
                Some(_) => layout.twists[layout.parents[bus]],
                None => layout.twists[layout.parents[bus]] * link.couplings[1 - own] * impedance,
            };
            layout.impedances[bus] = impedance * layout.twists[bus].inv();
        }
        layout
    }

    /// A link outside the spanning tree closes a loop, whose links are all in one mesh. Each link of
    /// the tree goes by its lower bus.
    fn find_meshes(&mut self, links: &[Link]) {
        let buses = self.parents.len();
        let (mut leaders, mut is_looped) = (Vec::from_iter(0..buses), vec![false; buses]);
        for link in links {
            let mut ends = [link.high, link.low];
            if self.parents[ends[0]] == ends[1] || self.parents[ends[1]] == ends[0] {
                continue;
            }
            let first = self.lower(ends);
            while ends[0] != ends[1] {
                let bus = self.lower(ends);
                let [one, other] = [first, bus].map(|bus| leader(&mut leaders, bus));
                (leaders[other], is_looped[bus]) = (one, true);
                ends[usize::from(bus == ends[1])] = self.parents[bus];
            }
        }
        let mut led = vec![None; buses];
        for &bus in self.order.iter().filter(|&&bus| is_looped[bus]) {
            let mesh = *led[leader(&mut leaders, bus)].get_or_insert_with(|| {
                self.meshes.push(vec![self.parents[bus]]);
                self.meshes.len() - 1
            });
            self.meshes[mesh].push(bus);
            self.mesh_of[bus] = Some(mesh);
        }
        for mesh in &mut self.meshes {
            mesh[1..].sort_unstable();
        }
    }

    /// The bus that its flow is passed to: its mesh's root, or else its parent.
    pub fn feeder(&self, bus: usize) -> usize {
        self.mesh_of[bus].map_or(self.parents[bus], |mesh| self.meshes[mesh][0])
    }

    /// The end of a link that is further from the interface. The link is in that bus's mesh, if it
    /// has one, and otherwise leads to its parent.
    pub fn lower(&self, [one, other]: [usize; 2]) -> usize {
        match self.depths[one] >= self.depths[other] {
            true => one,
            false => other,
        }
    }
}

/// The representative of a set, in a forest of sets.
fn leader(leaders: &mut [usize], mut member: usize) -> usize {
    while leaders[member] != member {
        leaders[member] = leaders[leaders[member]];
        member = leaders[member];
    }
    member
}
