//! An area's shape: a substation, medium-voltage feeders, low-voltage streets and their customers.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::AreaSpec;
use super::customers::{Customers, Device};
use crate::stream;

/// The buses of a tie's section.
const SECTION_BUSES: usize = 3;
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
    /// Its cable's length, against the others of its feeder.
    pub length: f64,
}

#[derive(Default)]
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
    uptake: f64,
}

impl Layout {
    pub fn new(spec: &AreaSpec) -> Self {
        let random = &mut stream(spec.seed, 1);
        let mut layout = Self {
            uptake: 0.9 + 0.6 * spec.congestion,
            ..Self::default()
        };
        layout.add(0, Level::High, None, 1.0);
        layout.add(0, Level::Medium, None, 1.0);
        let own = spec.buses - SECTION_BUSES * spec.ties.len();
        let medium = (own / 2).min(random.random_range(35..70) + own / 40);
        let feeders = layout.feeders(random, BUSBAR, Level::Medium, medium, (medium / 14).max(2));
        layout.link_ends(random, &feeders, 0.8);

        let mut sites: Vec<usize> = (BUSBAR + 1..layout.nodes.len()).collect();
        sites.shuffle(random);
        let hosts = sites.clone();
        for _ in 0..medium.div_ceil(25) {
            let site = *hosts.choose(random).expect("an area has feeders");
            layout.customers(random, "", 0).plant(site);
        }
        while layout.nodes.len() < own {
            let left = own - layout.nodes.len();
            // The streets get longer when there would be more grids than places for them.
            let size = random
                .random_range(20..130)
                .max(2 * left / sites.len().max(1));
            let host = sites.pop().unwrap_or(BUSBAR);
            layout.low_voltage_grid(random, host, if left < size + 5 { left } else { size });
        }
        for site in sites {
            layout.customers(random, "", 0).district(site);
        }
        for tie in &spec.ties {
            let host = *hosts.choose(random).expect("an area has feeders");
            layout.section(host, &tie.id, tie.seed);
        }
        layout
    }

    fn add(&mut self, parent: usize, level: Level, feeder: Option<usize>, length: f64) -> usize {
        self.nodes.push(Node {
            parent,
            level,
            feeder,
            length,
        });
        self.nodes.len() - 1
    }

    fn customers<'a>(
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
        if random.random_bool(0.15) {
            self.link_ends(random, &streets, 0.0);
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
                ..self.customers(random, &prefix, first)
            }
            .district(parent);
        }
    }
}
