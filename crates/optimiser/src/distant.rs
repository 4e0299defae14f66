//! Looks far from a schedule that would be published with a violation.
//!
//! Its proof is local. Random prices push the generators to a distant dispatch, and from there the
//! true ones may lead to an optimum with less violation. The seeds are fixed.

use std::collections::BTreeMap;

use grid::Complex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::day::{Candidate, Day};
use crate::joint::Joint;
use crate::network::{Solved, keep_better, weighed};
use crate::{Haste, Hurry};

/// For the whole day, in each round.
const STARTS: usize = 32;
/// A start moves prices by up to one of these shares of an overload's penalty.
const TILTS: [f64; 3] = [0.1, 0.01, 1.0];
/// A dispatch is worth solving the day again for, if it has under this share of its period's penalty.
const BETTER_SHARE: f64 = 0.97;
/// By period, those with less violation than `held`, whose exchanges these are. Each round has other starts.
pub fn distant_dispatches<'a>(
    day: &'a Day,
    held: &Candidate,
    exchanges: &[Vec<Complex>],
    round: u64,
    haste: Hurry,
) -> BTreeMap<usize, Solved<'a>> {
    let (warmth, seeds) = (Joint::warmth(day), round * STARTS as u64..);
    let found = day
        .crew
        .map(seeds.zip(periods(day, held)), |(seed, period)| {
            if haste() > Haste::None {
                return None;
            }
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let most = TILTS[random.random_range(0..TILTS.len())];
            let tilt = || random.random_range(-most..most);
            let (exchanges, now) = (exchanges[period].clone(), &held.periods[period]);
            let found = (day.model).start_afar(&day.outlooks[period], exchanges, tilt, warmth);
            let is_less = found.0.penalty < BETTER_SHARE * now.penalty
                && weighed(&found.0.state.violations) <= weighed(&now.state.violations);
            (found.0.is_balanced && (is_less || !now.is_balanced)).then_some((period, found))
        });
    let mut best = BTreeMap::new();
    for (period, found) in found.into_iter().flatten() {
        match best.get_mut(&period) {
            Some(best) => keep_better(best, found),
            None => _ = best.insert(period, found),
        }
    }
    best
}

/// Each start's period. Each set of equipment has an equal share, spread over its violations.
fn periods(day: &Day, held: &Candidate) -> Vec<usize> {
    let mut kinds: Vec<Vec<usize>> = Vec::new();
    for (period, outlook) in day.outlooks.iter().enumerate() {
        if !held.periods[period].is_lawful() {
            match (kinds.iter_mut()).find(|it| day.outlooks[it[0]].has_equipment_of(outlook)) {
                Some(kind) => kind.push(period),
                None => kinds.push(vec![period]),
            }
        }
    }
    let each = STARTS.div_ceil(kinds.len().max(1));
    let spread = |kind: Vec<usize>| (0..each).map(move |at| kind[at * kind.len() / each]);
    kinds.into_iter().flat_map(spread).collect()
}
