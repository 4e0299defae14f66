//! Bounds on weighted sums of a ring's terms, in the symbols of `ring`.

use super::circuit::{Link, Terminal};
use super::disc::Disc;
use super::strand::above;

/// Bounds on one weighted sum of the terms, for each unit of S.
#[derive(Clone, Copy, Debug, Default)]
pub struct Norm {
    /// On all of it, and on what its signed part leaves.
    pub whole: f32,
    pub rest: f32,
    /// The most of |φ|, and of |φ c| over |c| at either end of a branch.
    pub peak: f32,
    /// A current's weights jump at its own branch. That branch is left out of `rest`, and adds this times the
    /// root of S X, where X is the greatest |c|² D.
    pub jump: f32,
}

/// A mesh's branches, with its buses by their places.
pub struct Branches<'a> {
    pub links: &'a [Link],
    /// For each: |c|, and the mean R of its ends.
    pub sizes: Vec<[f64; 2]>,
}

impl Branches<'_> {
    /// For each branch, φ c at its two ends.
    pub fn weighted(&self, weights: &[Disc]) -> impl Iterator<Item = [Disc; 2]> {
        let ends = |link: &Link| {
            [
                weights[link.high] * link.couplings[0],
                weights[link.low] * link.couplings[1],
            ]
        };
        self.links.iter().map(ends)
    }

    /// The most of the sum of some factors times Cov(mean(u), d), for each unit of S.
    pub fn crossed(&self, factors: impl Iterator<Item = Disc>) -> f64 {
        let squares = factors
            .zip(&self.sizes)
            .map(|(it, [size, resistance])| it.most().powi(2) * resistance / size);
        squares.sum::<f64>().sqrt()
    }

    /// With no signed part.
    pub fn norm(&self, weights: &[Disc]) -> Norm {
        let ends = Vec::from_iter(self.weighted(weights));
        let peaks = ends
            .iter()
            .zip(&self.sizes)
            .map(|([high, low], [size, _])| high.most().max(low.most()) / size);
        let peak = peaks
            .chain(weights.iter().map(|it| it.most()))
            .fold(0.0, f64::max);
        let whole = above(peak + self.crossed(ends.iter().map(|&[high, low]| high - low)));
        Norm {
            whole,
            rest: whole,
            peak: above(peak),
            jump: 0.0,
        }
    }

    /// The same for a terminal's current.
    pub fn terminal(&self, terminal: &Terminal, weights: &[Disc]) -> Norm {
        let ends = [
            terminal.near.max(terminal.far),
            terminal.near.min(terminal.far),
        ];
        let mut changes = Vec::from_iter(self.weighted(weights).map(|[high, low]| high - low));
        let is_own = |link: &Link| [link.high.max(link.low), link.high.min(link.low)] == ends;
        let jump = self.links.iter().position(is_own).map_or(0.0, |own| {
            let [size, resistance] = self.sizes[own];
            std::mem::take(&mut changes[own]).most() * resistance.sqrt() / size
        });
        let norm = self.norm(weights);
        let rest = above(f64::from(norm.peak) + self.crossed(changes.into_iter()));
        Norm {
            rest,
            jump: above(jump),
            ..norm
        }
    }
}

impl Norm {
    pub fn join(&mut self, other: Self) {
        self.whole = self.whole.max(other.whole);
        self.rest = self.rest.max(other.rest);
        self.peak = self.peak.max(other.peak);
    }
}
