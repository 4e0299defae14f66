//! Looks far from a schedule that would be published with a violation.
//!
//! Its proof is local. Random prices push the generators to a distant dispatch, and from there the
//! true ones may lead to an optimum with less violation. No one draw suits every part of a wide
//! grid, so further starts push only those near one violation, and hold the rest. The seeds are fixed.

use std::collections::BTreeMap;

use grid::Complex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::day::{AS_LARGE, Candidate, Day};
use crate::joint::Joint;
use crate::network::{Dispatch, Solved, keep_better, weighed};
use crate::{Breach, Haste, Hurry};

/// For the whole day, in each round.
const STARTS: usize = 32;
/// A start moves prices by up to one of these shares of an overload's penalty.
const TILTS: [f64; 3] = [0.1, 0.01, 1.0];
/// A dispatch is worth solving the day again for, if it has less violation by this share.
const BETTER_SHARE: f64 = 0.03;
/// A local start moves them at one of these numbers of buses. Grids up to the second size need none.
const REACHES: [usize; 3] = [16, 32, 64];
/// The most batches of those. They also end once two more have gained nothing than have gained.
const MOST_BATCHES: u64 = 32;

struct Search<'a, 'b> {
    day: &'a Day<'a>,
    exchanges: &'b [Vec<Complex>],
    first_seed: u64,
    haste: Hurry<'b>,
}

/// By period, those with less violation than `held`, whose exchanges these are. Each round has other starts.
/// `known` gives the best end so far of each period that has been searched.
pub fn distant_dispatches<'a: 'b, 'b>(
    day: &'a Day,
    (held, exchanges): (&Candidate, &[Vec<Complex>]),
    known: impl Fn(usize) -> Option<&'b Solved<'a>>,
    round: u64,
    haste: Hurry,
) -> BTreeMap<usize, Solved<'a>> {
    let (first_seed, periods) = (round * STARTS as u64, periods(day, held));
    let search = Search {
        day,
        exchanges,
        first_seed,
        haste,
    };
    let ends = day
        .crew
        .map((first_seed..).zip(&periods), |(seed, &period)| {
            let end = search.start(period, ChaCha8Rng::seed_from_u64(seed), None)?;
            is_less(&end.0, &held.periods[period]).then_some((period, end))
        });
    let mut ends = Vec::from_iter(ends.into_iter().flatten());
    let share = |it: &(usize, &Solved)| it.1.0.penalty / held.periods[it.0].penalty;
    let in_turn = periods.iter().cycle().nth(11 * round as usize % STARTS);
    let most_promising = (ends.iter().map(|it| (it.0, &it.1)))
        .chain(in_turn.and_then(|&period| Some((period, known(period)?))))
        .min_by(|a, b| share(a).total_cmp(&share(b)));
    if let Some((period, first)) =
        most_promising.filter(|_| day.model.grid.buses.len() > REACHES[1])
    {
        ends.extend(
            search
                .refine(period, first)
                .into_iter()
                .map(|it| (period, it)),
        );
    }
    let mut best = BTreeMap::new();
    for (period, end) in ends {
        let now = &held.periods[period];
        let shows_more =
            weighed(&end.0.state.violations) > AS_LARGE * weighed(&now.state.violations);
        if !is_less(&end.0, now) || now.is_balanced && shows_more {
            continue;
        }
        match best.get_mut(&period) {
            Some(best) => keep_better(best, end),
            None => _ = best.insert(period, end),
        }
    }
    best
}

fn is_less(own: &Dispatch, other: &Dispatch) -> bool {
    own.is_balanced && (!other.is_balanced || own.violates_less_than(other, BETTER_SHARE))
}

impl<'a> Search<'a, '_> {
    /// With an `origin`, it moves only the prices near one of that's violations.
    fn start(
        &self,
        period: usize,
        mut random: ChaCha8Rng,
        origin: Option<&Solved>,
    ) -> Option<Solved<'a>> {
        let (day, has_time) = (self.day, || (self.haste)() == Haste::None);
        has_time().then_some(())?;
        let most = TILTS[random.random_range(0..TILTS.len())];
        let near = origin.and_then(|it| {
            let breach =
                it.0.state
                    .breaches
                    .choose_weighted(&mut random, Breach::size)
                    .ok()?;
            Some(
                day.model
                    .grid
                    .near(&breach.element, *REACHES.choose(&mut random)?),
            )
        });
        let tilt = |bus| {
            let is_near = near.as_ref().is_none_or(|it| it.contains(&bus));
            is_near.then(|| random.random_range(-most..most))
        };
        Some(day.model.start_afar(
            &day.outlooks[period],
            self.exchanges[period].clone(),
            (tilt, origin.map(|it| &it.1)),
            Joint::warmth(day),
            &has_time,
        ))
    }

    /// Each has less violation than the one before.
    fn refine(&self, period: usize, first: &Solved<'a>) -> Vec<Solved<'a>> {
        let mut line = Vec::new();
        for batch in 0..MOST_BATCHES {
            let last = line.last().unwrap_or(first);
            if last.0.is_lawful() || batch > 2 * line.len() as u64 + 1 {
                break;
            }
            let ends = self.day.crew.map(0..STARTS as u64, |index| {
                let mut random = ChaCha8Rng::seed_from_u64(self.first_seed + index);
                random.set_stream(batch + 1);
                self.start(period, random, Some(last))
                    .filter(|it| is_less(&it.0, &last.0))
            });
            let ends = ends.into_iter().flatten();
            line.extend(ends.min_by(|a, b| a.0.penalty.total_cmp(&b.0.penalty)));
        }
        line
    }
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
