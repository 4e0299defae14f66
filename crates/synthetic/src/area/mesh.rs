//! A city's low-voltage grid: a lattice of streets, all joined, fed from several transformers.

use std::collections::VecDeque;

use rand::Rng;
use rand::seq::{IndexedRandom, index};
use rand_chacha::ChaCha8Rng;

use super::layout::{Layout, Level};

const BUSES_PER_TRANSFORMER: usize = 64;

impl Layout {
    /// Adds a mesh of at least 8 `buses`. Each crossing's parent is on its shortest way to a
    /// transformer, and every other street closes a loop.
    pub(super) fn street_mesh(&mut self, random: &mut ChaCha8Rng, hosts: &[usize], buses: usize) {
        let most = buses / self.traits.buses_per_crossing;
        let width = most.isqrt().max(2);
        let crossings = width * (most / width).max(2);
        let east = (0..crossings).filter(|at| (at + 1) % width > 0);
        let south = (0..crossings - width).map(|at| [at, at + width]);
        let mut streets: Vec<[usize; 2]> = east.map(|at| [at, at + 1]).chain(south).collect();
        let mut houses = vec![1; streets.len()];
        for _ in crossings + streets.len()..buses {
            houses[random.random_range(0..streets.len())] += 1;
        }

        let spacing = self.traits.longest_street_km / 3.0..self.traits.longest_street_km;
        let mut nodes = vec![None; crossings];
        let transformers = (buses / BUSES_PER_TRANSFORMER).max(2);
        let mut reached: VecDeque<usize> = index::sample(random, crossings, transformers)
            .into_iter()
            .collect();
        for &crossing in &reached {
            let host = *hosts.choose(random).expect("an area has feeders");
            nodes[crossing] = Some(self.add(host, Level::Low, None, 1.0));
        }
        while let Some(crossing) = reached.pop_front() {
            for [a, b] in streets.extract_if(.., |ends| ends.contains(&crossing)) {
                let mut last = nodes[crossing].expect("it was reached");
                for _ in 0..houses.pop().expect("each street has houses") {
                    last = self.add(last, Level::Low, None, random.random_range(spacing.clone()));
                    self.customers(random, "", 0).household(last);
                }
                let other = a + b - crossing;
                if let Some(node) = nodes[other] {
                    self.loops.push([node, last]);
                } else {
                    nodes[other] = Some(self.add(last, Level::Low, None, spacing.start));
                    reached.push_back(other);
                }
            }
        }
    }
}
