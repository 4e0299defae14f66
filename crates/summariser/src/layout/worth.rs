//! How many probes each ring gets: those whose area is worth their time.

use super::course::{Choice, Course};
use super::{Layout, Probe};

/// What each ring may leave out, in tolerances. A witness has an edge to every pole, so each makes it dearer.
const BOUNDARY_TOLERANCE: f64 = 0.2;
/// The second is for beside a fourth ring, which would otherwise take the boundary's lanes.
const POLE_TOLERANCES: [f64; 2] = [0.1, 0.05];
const INNER_TOLERANCE: f64 = 30.0;
/// Where the proof pulls a ring, its long edges cost more than they seem to.
const HALVING_STRAIN: f64 = 0.012;
const INNER_HALVING_STRAIN: f64 = 0.03;
const MOST_TIGHTENING: f64 = 4.0;
/// A ring that is thinner than this share of the outermost is judged as if it were not.
const THIN_SHARE: f64 = 0.35;
/// The share of a ring's tolerance that a witness's time is worth.
const WITNESS_WORTH: f64 = 0.09;
/// How much more area counts for each tolerance that a ring leaves out.
const URGENCY: f64 = 0.05;
const INNER_URGENCY: f64 = 1.5;

impl Layout {
    /// The area that a ring may leave out.
    pub(super) fn allowed(&self, rings: &[Vec<usize>], level: usize) -> f64 {
        let top = self.levels - 1;
        let least = (THIN_SHARE * self.area(&rings[top])).max(0.01 * self.diameter.powi(2));
        let strains = rings[level].iter().map(|&lane| self.probes[lane].strain);
        let strain = strains.sum::<f64>() / rings[level].len() as f64;
        let (tolerances, strained) = match level == top {
            true => (
                BOUNDARY_TOLERANCE
                    + POLE_TOLERANCES[usize::from(self.levels > 3)] * self.poles as f64,
                (strain / HALVING_STRAIN).powi(4),
            ),
            false => (INNER_TOLERANCE, strain / INNER_HALVING_STRAIN),
        };
        let share = self.tolerance * tolerances / (1.0 + strained).min(MOST_TIGHTENING);
        share * self.area(&rings[level]).max(least)
    }

    /// The best probes for all rings together. One moves only if that is worth `inertia` witnesses' time.
    pub(super) fn best_probes(&self, rings: &[Vec<usize>], inertia: f64) -> Vec<Probe> {
        let top = self.levels - 1;
        let choices = |level: usize| {
            let allowed = self.allowed(rings, level);
            let course = Course::new(self, level, &rings[level]);
            let mut choices = course.choices(inertia * WITNESS_WORTH * allowed);
            let urgency = if level == top { URGENCY } else { INNER_URGENCY };
            for Choice { loss, .. } in &mut choices {
                *loss /= allowed;
                *loss *= 1.0 + urgency * loss.max(0.0);
            }
            choices
        };
        let inner = (0..top).map(choices).fold(vec![Choice::default()], joined);
        let boundary = choices(top);
        let cost = |[boundary, inner]: &[&Choice; 2]| {
            let time = self.time(boundary.probes.len(), inner.probes.len());
            boundary.loss + inner.loss + WITNESS_WORTH * time
        };
        let best = pairs(&boundary, &inner).min_by(|a, b| cost(a).total_cmp(&cost(b)));
        best.map_or_else(|| self.probes.clone(), |pair| both(pair).probes)
    }
}

fn pairs<'a>(ones: &'a [Choice], others: &'a [Choice]) -> impl Iterator<Item = [&'a Choice; 2]> {
    (ones.iter()).flat_map(move |one| others.iter().map(move |other| [one, other]))
}

fn both([one, other]: [&Choice; 2]) -> Choice {
    Choice {
        probes: [&one.probes[..], &other.probes].concat(),
        loss: one.loss + other.loss,
    }
}

/// The best pair of choices for each number of probes in all.
fn joined(ones: Vec<Choice>, others: Vec<Choice>) -> Vec<Choice> {
    let count = |pair: &[&Choice; 2]| pair[0].probes.len() + pair[1].probes.len();
    let loss = |pair: &[&Choice; 2]| pair[0].loss + pair[1].loss;
    let mut pairs = Vec::from_iter(pairs(&ones, &others));
    pairs.sort_by(|a, b| count(a).cmp(&count(b)).then(loss(a).total_cmp(&loss(b))));
    pairs.dedup_by_key(|it| count(it));
    pairs.into_iter().map(both).collect()
}
