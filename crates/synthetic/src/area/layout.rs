//! An area's shape: a substation, medium-voltage feeders, low-voltage streets and their customers.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::AreaSpec;
use super::customers::{Customers, Device};
use super::kinds::{PLAIN, Shape, Traits};
use crate::stream;

/// The buses of a tie's section.
const SECTION_BUSES: usize = 3;
/// The most buses in one street mesh.
const MESH_BUSES: usize = 800;
/// The substation's medium-voltage busbar. Node 0 is the interface.
const BUSBAR: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Level {
    High,
    Medium,
    Low,
}

/// A bus, and the branch from its parent. Node n is bus n + 1, and its branch is row n.
#[derive(Clone, Debug)]
pub struct Node {
    pub parent: usize,
    pub level: Level,
    /// The feeder or street that it is on. A transformer's bus and a tie's section are on none.
    pub feeder: Option<usize>,
    /// Its cable's length: against the others of its feeder, or in kilometres if it is on none.
    pub length: f64,
}

pub struct Layout {
    /// Parents come before their children.
    pub nodes: Vec<Node>,
    /// Each feeder's nodes.
    pub feeders: Vec<Vec<usize>>,
    /// Cables between the ends of feeders. They are closed in a meshed area, and open otherwise.
    pub loops: Vec<[usize; 2]>,
    pub devices: Vec<Device>,
    /// The first node of each tie's section. Sections come after every other node.
    pub sections: Vec<usize>,
    pub(super) traits: Traits,
    uptake: f64,
}

impl Layout {
    pub fn new(spec: &AreaSpec) -> Self {
        let random = &mut stream(spec.seed, 1);
        let mut layout = Self {
            nodes: Vec::new(),
            feeders: Vec::new(),
            loops: Vec::new(),
            devices: Vec::new(),
            sections: Vec::new(),
            traits: spec.traits(),
            uptake: (0.9 + 0.6 * spec.congestion) * spec.traits().uptake,
        };
        layout.add(0, Level::High, None, 1.0);
        layout.add(0, Level::Medium, None, 1.0);
        let own = spec.buses - SECTION_BUSES * spec.ties.len();
        let shape = layout.traits.shape;
        let (medium, per_feeder) = match shape {
            Shape::Towns => ((own / 2).min(random.random_range(35..70) + own / 40), 14),
            Shape::Villages => (4 + own / 45, 14),
            Shape::Farms => (own * 2 / 3, 140),
            Shape::City => (4 + own / 110, 7),
        };
        let count = (medium / per_feeder).max(2);
        let feeders = layout.feeders(random, BUSBAR, Level::Medium, medium, count);
        if shape == Shape::City {
            layout.loops.push([0, BUSBAR]);
        } else {
            layout.link_ends(random, &feeders, 0.8);
        }

        let mut hosts: Vec<usize> = (BUSBAR + 1..layout.nodes.len()).collect();
        hosts.shuffle(random);
        for _ in 0..medium.div_ceil(if shape == Shape::Farms { 45 } else { 25 }) {
            let site = *hosts.choose(random).expect("an area has feeders");
            match shape {
                Shape::Towns => layout.customers(random, "", 0).plant(site),
                Shape::Farms => layout.customers(random, "", 0).park(site),
                Shape::Villages | Shape::City => layout.customers(random, "", 0).district(site),
            }
        }
        match shape {
            Shape::Towns | Shape::Villages => layout.settlements(random, hosts.clone(), own),
            Shape::Farms => layout.farms(random, &hosts, own),
            Shape::City => layout.meshes(random, &hosts, own),
        }
        for tie in &spec.ties {
            let host = *hosts.choose(random).expect("an area has feeders");
            // On a city's feeder, its load would be driven through the street meshes.
            let host = if shape == Shape::City { BUSBAR } else { host };
            layout.section(host, &tie.id, tie.seed);
        }
        layout
    }

    /// Adds low-voltage grids until there are `buses`. In towns, each site left gets a district.
    fn settlements(&mut self, random: &mut ChaCha8Rng, mut sites: Vec<usize>, buses: usize) {
        while self.nodes.len() < buses {
            let left = buses - self.nodes.len();
            // The streets get longer when there would be more grids than places for them.
            let size = random
                .random_range(20..130)
                .max(2 * left / sites.len().max(1));
            let host = sites.pop().unwrap_or(BUSBAR);
            self.low_voltage_grid(random, host, if left < size + 5 { left } else { size });
        }
        if self.traits.shape == Shape::Towns {
            for site in sites {
                self.customers(random, "", 0).district(site);
            }
        }
    }

    fn farms(&mut self, random: &mut ChaCha8Rng, sites: &[usize], buses: usize) {
        for &site in &sites[..buses - self.nodes.len()] {
            let node = self.add(site, Level::Low, None, 1.0);
            self.customers(random, "", 0).farm(node);
        }
    }

    fn meshes(&mut self, random: &mut ChaCha8Rng, hosts: &[usize], buses: usize) {
        for meshes_left in (1..=buses.div_ceil(MESH_BUSES)).rev() {
            self.street_mesh(random, hosts, (buses - self.nodes.len()) / meshes_left);
        }
    }

    pub(super) fn add(
        &mut self,
        parent: usize,
        level: Level,
        feeder: Option<usize>,
        length: f64,
    ) -> usize {
        self.nodes.push(Node {
            parent,
            level,
            feeder,
            length,
        });
        self.nodes.len() - 1
    }

    pub(super) fn customers<'a>(
        &'a mut self,
        random: &'a mut ChaCha8Rng,
        prefix: &'a str,
        first: usize,
    ) -> Customers<'a, ChaCha8Rng> {
        Customers {
            random,
            devices: &mut self.devices,
            prefix,
            first,
            uptake: self.uptake,
            traits: self.traits,
        }
    }

    /// Spreads `buses` unevenly over `count` feeders from `root`, and returns those feeders.
    fn feeders(
        &mut self,
        random: &mut ChaCha8Rng,
        root: usize,
        level: Level,
        buses: usize,
        count: usize,
    ) -> Vec<usize> {
        let feeders: Vec<usize> = (self.feeders.len()..).take(count).collect();
        let weighted: Vec<(usize, f64)> = feeders
            .iter()
            .map(|&it| (it, random.random_range(0.5..1.5)))
            .collect();
        self.feeders.resize(self.feeders.len() + count, Vec::new());
        for bus in 0..buses {
            let drawn = weighted
                .choose_weighted(random, |it| it.1)
                .expect("the weights are positive")
                .0;
            let feeder = feeders.get(bus).copied().unwrap_or(drawn);
            let so_far = &self.feeders[feeder];
            let parent = if random.random_bool(0.15) {
                so_far.choose(random)
            } else {
                so_far.last()
            };
            let node = self.add(
                parent.copied().unwrap_or(root),
                level,
                Some(feeder),
                random.random_range(0.4..1.6),
            );
            self.feeders[feeder].push(node);
        }
        feeders
    }

    /// Joins the ends of neighbouring feeders: the first pair always, and the others by `chance`.
    fn link_ends(&mut self, random: &mut ChaCha8Rng, feeders: &[usize], chance: f64) {
        for (index, pair) in feeders.windows(2).enumerate() {
            if let [Some(&a), Some(&b)] =
                [pair[0], pair[1]].map(|feeder| self.feeders[feeder].last())
                && (index == 0 || random.random_bool(chance))
            {
                self.loops.push([a, b]);
            }
        }
    }

    fn low_voltage_grid(&mut self, random: &mut ChaCha8Rng, host: usize, buses: usize) {
        let busbar = self.add(host, Level::Low, None, 1.0);
        let count = (buses / random.random_range(14..30)).max(1);
        let streets = self.feeders(random, busbar, Level::Low, buses - 1, count);
        let [first_ring, further_rings] = self.traits.street_rings;
        if random.random_bool(first_ring) {
            self.link_ends(random, &streets, further_rings);
        }
        for node in busbar + 1..self.nodes.len() {
            if random.random_bool(0.88) {
                self.customers(random, "", 0).household(node);
            }
        }
    }

    /// Depends on the tie alone, so that both neighbours have the same section.
    fn section(&mut self, host: usize, tie: &str, seed: u64) {
        let random = &mut stream(seed, 1);
        let (prefix, first) = (format!("{tie}-"), self.devices.len());
        self.sections.push(self.nodes.len());
        let mut parent = host;
        for _ in 0..SECTION_BUSES {
            parent = self.add(parent, Level::Medium, None, random.random_range(0.3..0.9));
            Customers {
                uptake: 1.3,
                traits: PLAIN,
                ..self.customers(random, &prefix, first)
            }
            .district(parent);
        }
    }
}
