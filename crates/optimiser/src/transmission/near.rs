//! Which buses are near an element.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};

use summary::Element;

use super::Transmission;

impl Transmission {
    /// So many with the least impedance to it.
    pub(crate) fn near(&self, element: &Element, count: usize) -> HashSet<usize> {
        let mut neighbours = vec![Vec::new(); self.buses.len()];
        for branch in &self.branches {
            let [a, b] = branch.buses;
            neighbours[a].push((b, branch.stiffness().recip()));
            neighbours[b].push((a, branch.stiffness().recip()));
        }
        // The bits of positive numbers are in their order.
        let mut waiting = BinaryHeap::from_iter(self.bus_of(element).map(|it| Reverse((0, it))));
        let mut reached = HashSet::new();
        while let Some(Reverse((bits, bus))) = waiting.pop().filter(|_| reached.len() < count) {
            if reached.insert(bus) {
                waiting.extend(neighbours[bus].iter().map(|(far, length)| {
                    Reverse(((f64::from_bits(bits) + length).to_bits(), *far))
                }));
            }
        }
        reached
    }

    fn bus_of(&self, element: &Element) -> Option<usize> {
        match *element {
            Element::Bus(id) => self.by_id.get(&id).copied(),
            Element::Branch(row) => self.numbers[self.case.branches[row as usize - 1].from],
            Element::Generator(row) => self.numbers[self.case.generators[row as usize - 1].bus],
            _ => None,
        }
    }
}
