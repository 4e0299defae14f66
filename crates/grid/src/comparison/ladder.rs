//! Solves a network of conductances by taking out one node at a time. Proofs use it only for guesses.

use std::collections::BTreeMap;
use std::ops::{Add, Div, Mul};

#[derive(Clone, Debug)]
pub struct Ladder {
    /// By node, its conductance to the ground.
    pub grounds: Vec<f64>,
    /// Those between nodes. The ones that only come of taking a node out start at 0.
    pub links: Vec<f64>,
    steps: Vec<Step>,
}

#[derive(Clone, Debug)]
struct Step {
    node: usize,
    /// Each neighbour that is left, and the link to it.
    neighbours: Vec<(usize, usize)>,
    /// Each two of those links, and the link between their far ends.
    triangles: Vec<[usize; 3]>,
}

impl Ladder {
    /// Each branch has a node, another or else the ground, and a conductance. A node with no branch gets one to the ground.
    pub fn new(nodes: usize, branches: impl Iterator<Item = (usize, Option<usize>, f64)>) -> Self {
        let (mut grounds, mut links) = (vec![0.0; nodes], Vec::new());
        let mut joined = vec![BTreeMap::new(); nodes];
        let join = |joined: &mut [BTreeMap<usize, usize>], links: &mut Vec<f64>, a: usize, b| {
            let link = *joined[a].entry(b).or_insert(links.len());
            joined[b].insert(a, link);
            links.resize(links.len().max(link + 1), 0.0);
            link
        };
        for (node, other, conductance) in branches {
            match other.map(|other| join(&mut joined, &mut links, node, other)) {
                Some(link) => links[link] += conductance,
                None => grounds[node] += conductance,
            }
        }
        for (ground, own) in grounds.iter_mut().zip(&joined) {
            if *ground == 0.0 && own.is_empty() {
                *ground = 1.0;
            }
        }
        let (mut left, mut steps) = (Vec::from_iter(0..nodes), Vec::new());
        while let Some(&node) = left.iter().min_by_key(|&&it| joined[it].len()) {
            left.retain(|&it| it != node);
            let neighbours = Vec::from_iter(std::mem::take(&mut joined[node]));
            let mut triangles = Vec::new();
            for (place, &(one, first)) in neighbours.iter().enumerate() {
                joined[one].remove(&node);
                for &(other, second) in &neighbours[..place] {
                    triangles.push([first, second, join(&mut joined, &mut links, one, other)]);
                }
            }
            steps.push(Step {
                node,
                neighbours,
                triangles,
            });
        }
        Self {
            grounds,
            links,
            steps,
        }
    }

    /// Turns the `currents` into potentials. It uses up copies of the conductances, whose `grounds` may have been raised.
    #[inline(always)]
    pub fn solve<T>(&self, grounds: &mut [T], links: &mut [T], currents: &mut [T])
    where
        T: Copy + Add<Output = T> + Mul<Output = T> + Div<Output = T>,
    {
        for step in &self.steps {
            let (ground, current) = (grounds[step.node], currents[step.node]);
            let mut total = ground;
            for &(_, link) in &step.neighbours {
                total = total + links[link];
            }
            for &[one, other, third] in &step.triangles {
                links[third] = links[third] + links[one] * links[other] / total;
            }
            for &(other, link) in &step.neighbours {
                links[link] = links[link] / total;
                grounds[other] = grounds[other] + links[link] * ground;
                currents[other] = currents[other] + links[link] * current;
            }
            currents[step.node] = current / total;
        }
        for step in self.steps.iter().rev() {
            for &(other, link) in &step.neighbours {
                currents[step.node] = currents[step.node] + links[link] * currents[other];
            }
        }
    }

    /// The potentials, where each node is given a constant less a slope times its own.
    pub fn potentials(&self, given: impl Iterator<Item = [f64; 2]>) -> Vec<f64> {
        let each = (given.zip(&self.grounds)).map(|([it, slope], ground)| (it, ground + slope));
        let (mut currents, mut grounds): (Vec<f64>, Vec<f64>) = each.unzip();
        self.solve(&mut grounds, &mut self.links.clone(), &mut currents);
        currents
    }
}
