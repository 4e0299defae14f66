//! Splits a network into trees, a mesh and a stem, and orders them for sweeps.
//!
//! The *stem* is the path from the interface to the first loop, often just the substation's
//! transformer. The *mesh* is the rest of the core. Every other bus *hangs* from one of those.

use std::cmp::Reverse;

use grid::Network;

use super::circuit::{Link, Terminal};
use super::disc::Disc;

pub struct Layout {
    /// Each comes after all that hang from it.
    pub hanging: Vec<usize>,
    /// Its root is first, and is the stem's lowest bus, or the interface.
    pub mesh: Vec<usize>,
    /// From the mesh's root upwards, without the interface.
    pub stem: Vec<usize>,
    /// For each hanging or stem bus: its parent, and the impedance to it over the bus's twist. The
    /// others have no parent, which is `usize::MAX`.
    pub uplinks: Vec<(usize, Disc)>,
    /// For each bus, the factor on its flow that lets the flow reach its parent unchanged. It is 1
    /// in the mesh, and elsewhere turns by twice the angle of the no-load voltage.
    pub twists: Vec<Disc>,
    /// For each bus, the number of links that join it to another.
    pub children: Vec<usize>,
    /// For each bus, the slot of its running sum. A bus of the core keeps its own number. The
    /// others share a few slots, which then stay in the cache.
    pub slot: Vec<usize>,
    pub slots: usize,
}

impl Layout {
    pub fn new(network: &Network, links: &[Link]) -> Self {
        let (buses, core) = (network.buses.len(), network.core);
        let mut uplinks = vec![(usize::MAX, Disc::default()); buses];
        // The share of each bus's current that reaches its parent.
        let mut shares = vec![Disc::ONE; buses];
        let mut hang = |link: &Link, bus: usize| {
            let own = usize::from(bus == link.low);
            let impedance = link.couplings[own].inv();
            let parent = link.high + link.low - bus;
            uplinks[bus] = (parent, impedance);
            shares[bus] = link.couplings[1 - own] * impedance;
        };
        let (mut children, mut in_core) = (vec![0; buses], vec![Vec::new(); core]);
        for link in links {
            children[link.low] += 1;
            if link.high < core {
                children[link.high] += 1;
                in_core[link.high].push((link.low, link));
                in_core[link.low].push((link.high, link));
            } else {
                hang(link, link.high);
            }
        }

        let (mut stem, mut root) = (Vec::new(), 0);
        let mut is_meshed = vec![true; core];
        while let [(next, link)] = in_core[root][..] {
            in_core[next].retain(|&(bus, _)| bus != root);
            hang(link, next);
            stem.push(next);
            is_meshed[root] = false;
            root = next;
        }
        stem.reverse();
        let others = (0..core).filter(|&bus| is_meshed[bus] && bus != root);

        let parents: Vec<usize> = uplinks.iter().map(|uplink| uplink.0).collect();
        let (hanging, slot) = depth_first(&parents, core);
        let mut twists = vec![Disc::ONE; buses];
        for &bus in &stem {
            twists[parents[bus]] = twists[bus] * shares[bus].inv();
        }
        for &bus in hanging.iter().rev() {
            twists[bus] = twists[parents[bus]] * shares[bus];
        }
        for &bus in hanging.iter().chain(&stem) {
            uplinks[bus].1 = uplinks[bus].1 * twists[bus].inv();
        }
        Self {
            hanging,
            mesh: [root].into_iter().chain(others).collect(),
            stem,
            uplinks,
            twists,
            children,
            slots: slot.iter().max().map_or(0, |last| last + 1),
            slot,
        }
    }

    /// The lower end of a terminal's branch, unless the branch is in the mesh.
    pub fn child(&self, terminal: &Terminal) -> Option<usize> {
        let Terminal { near, far, .. } = *terminal;
        let mut ways = [(near, far), (far, near)].into_iter();
        ways.find_map(|(bus, other)| (self.uplinks[bus].0 == other).then_some(bus))
    }
}

/// The hanging buses in post-order, and every bus's slot. A bus's largest subtree comes first and
/// shares its slot, so the slots grow only with the logarithm of the size.
fn depth_first(parents: &[usize], core: usize) -> (Vec<usize>, Vec<usize>) {
    let mut sizes = vec![1; parents.len()];
    for bus in (core..parents.len()).rev() {
        sizes[parents[bus]] += sizes[bus];
    }
    let mut buses: Vec<usize> = (core..parents.len()).collect();
    buses.sort_by_key(|&bus| (parents[bus], Reverse(sizes[bus])));

    let (mut order, mut slots): (_, Vec<usize>) = (buses.clone(), (0..parents.len()).collect());
    // Where the next subtree under each bus begins. The core's buses share the first entry.
    let mut next = vec![0; parents.len()];
    for siblings in buses.chunk_by(|&one, &other| parents[one] == parents[other]) {
        let parent = parents[siblings[0]];
        let owner = if parent < core { 0 } else { parent };
        for (rank, &bus) in siblings.iter().enumerate() {
            next[bus] = next[owner];
            next[owner] += sizes[bus];
            order[next[owner] - 1] = bus;
            slots[bus] = match parent < core {
                true => core,
                false => slots[parent] + rank.min(1),
            };
        }
    }
    (order, slots)
}
