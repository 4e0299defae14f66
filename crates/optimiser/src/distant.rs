//! Looks far from a schedule that would be published with a violation.
//!
//! Its proof is local. Random prices push the generators to a distant dispatch, and from there the
//! true ones may lead to an optimum with less violation. The seeds are fixed.

use std::collections::BTreeMap;

use grid::Complex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::day::Day;
use crate::network::{Solved, keep_better, weighed};
use crate::strictness::Excess;
use crate::{Area, Ending, Haste, Hurry, Outcome};

/// For the whole day, in each round.
const STARTS: usize = 32;
/// A start moves prices by up to one of these shares of an overload's penalty.
const TILTS: [f64; 3] = [0.1, 0.01, 1.0];
/// A dispatch is worth solving the day again for, if it has under this share of its period's penalty.
const BETTER_SHARE: f64 = 0.97;
/// The day's worst violation may be this multiple of what it was, since each solve rounds it anew.
const AS_LARGE: f64 = 1.001;

/// The schedule to beat.
#[derive(Clone, Copy)]
pub struct Incumbent<'a> {
    pub outcome: &'a Outcome,
    pub excess: &'a Excess,
    /// Each round has other starts.
    pub round: usize,
}

/// Dispatches with less violation than the schedule's, by period.
pub type Leads<'a> = BTreeMap<usize, Solved<'a>>;

impl Incumbent<'_> {
    pub fn leads<'a>(&self, day: &'a Day, areas: &[Area], warmth: f64, haste: Hurry) -> Leads<'a> {
        let found = day.crew.map(
            self.periods(day).into_iter().enumerate(),
            |(start, period)| {
                if haste() > Haste::None {
                    return None;
                }
                let mut random = ChaCha8Rng::seed_from_u64((self.round * STARTS + start) as u64);
                let most = TILTS[random.random_range(0..TILTS.len())];
                let tilt = || random.random_range(-most..most);
                let exchanges = self.exchanges(day, areas, period);
                let found = (day.model).start_afar(&day.outlooks[period], exchanges, tilt, warmth);
                let left = Excess::in_period(&found.0, &day.model);
                let is_better = found.0.is_balanced
                    && left < BETTER_SHARE * self.excess.0[period]
                    && weighed(&found.0.state.violations)
                        <= weighed(&self.outcome.periods[period].violations);
                is_better.then_some((period, found))
            },
        );
        let mut leads = Leads::new();
        for (period, found) in found.into_iter().flatten() {
            match leads.get_mut(&period) {
                Some(best) => keep_better(best, found),
                None => _ = leads.insert(period, found),
            }
        }
        leads
    }

    /// The penalty grows steeper than the published figures do, so it alone could fall while they rise.
    pub fn is_beaten_by(&self, found: &Outcome, left: &Excess) -> bool {
        let size = |it: &Outcome| {
            it.periods
                .iter()
                .map(|it| weighed(&it.violations))
                .sum::<f64>()
        };
        found.ending != Ending::Failed
            && left.is_less_than(self.excess)
            && size(found) <= size(self.outcome)
            && weighed(&found.violations) <= AS_LARGE * weighed(&self.outcome.violations)
    }

    /// Each start's period. Each set of equipment has an equal share, spread over its violations.
    fn periods(&self, day: &Day) -> Vec<usize> {
        let mut kinds: Vec<Vec<usize>> = Vec::new();
        for (period, outlook) in day.outlooks.iter().enumerate() {
            if self.excess.0[period] > 0.0 {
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

    fn exchanges(&self, day: &Day, areas: &[Area], period: usize) -> Vec<Complex> {
        let sites = &day.model.sites;
        let mut sums = vec![Complex::ZERO; sites.len()];
        for (area, setpoints) in areas.iter().zip(&self.outcome.setpoints) {
            let site = sites.partition_point(|site| site.bus < area.bus.0);
            sums[site] += Complex::new(setpoints[period][0], setpoints[period][1]);
        }
        sums
    }
}
