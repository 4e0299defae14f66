//! Real limits and security come before margins. A solve has one sum of them all, so a schedule that
//! breaks a limit is compared with one that has no margins, and those that did harm are given up.

use std::collections::{BTreeMap, BTreeSet};

use summary::Trouble;

use super::{Margin, Margins};
use crate::conditions::Conditions;
use crate::least::{Effort, is_as_lawful, is_more_secure};
use crate::log::because;
use crate::network::CLEAR_SHARE;
use crate::secure::{gravity, unsecured_before};
use crate::transmission::SECURE;
use crate::{Ending, GridState, Haste, Hurry, Outcome, Problem, Transmission};

/// The most solves with fewer margins. A large grid has one.
const MOST_RETRIES: usize = 4;
/// A branch is at its margin within this share of its rating.
const NEAR: f64 = 1e-3;

/// Takes each period's margins, the trial with them if that has been made, and a way to solve with any. With an empty list, no period has them.
pub fn where_harmless(
    Problem {
        grid,
        rules,
        outlooks,
        ..
    }: Problem,
    (mut margins, first): (Vec<Margins>, Option<Outcome>),
    haste: Hurry,
    solve: impl Fn(&[Margins], Effort, Hurry) -> Outcome,
) -> Outcome {
    if margins.is_empty() {
        return solve(&[], Effort::Full, haste);
    }
    let none = Vec::from_iter(margins.iter().map(Margins::given_up));
    let without = |haste: Hurry| solve(&none, Effort::Full, haste);
    // In haste there may be time for only one, so the one that can do no harm comes first.
    if first.is_none() && haste() > Haste::None {
        let bare = without(haste);
        let with = |haste: Hurry| solve(&margins, Effort::Trial, haste);
        let with = (!bare.every_shortage.is_empty())
            .then(|| Haste::Spent.solve_before(haste, "haste had left the room out", with));
        return (with
            .flatten()
            .filter(|it| harmed_periods(it, &bare).is_empty()))
        .unwrap_or(bare);
    }
    let mut last = first.unwrap_or_else(|| solve(&margins, Effort::Trial, haste));
    if haste() == Haste::Cancelled {
        return last;
    }
    let is_balanced = last.ending != Ending::Failed;
    // A large grid is seldom secure against everything, and isn't solved again unless the last cycle secured more.
    let known = match grid.is_large() {
        true => unsecured_before(grid, rules),
        false => BTreeSet::new(),
    };
    let is_as_secure = last
        .security
        .unsecured()
        .all(|it| known.contains(&it.contingency));
    if is_balanced && (last.violations.is_none() && is_as_secure || last.is_only_flooded()) {
        return last;
    }
    let cause = "room may have cost a limit or a contingency";
    let bare = match is_balanced {
        true => Haste::Overdue.solve_before(haste, cause, without),
        false => Some(because(cause, || without(haste))),
    };
    let Some(bare) = bare else {
        return last;
    };
    if bare.ending == Ending::Failed {
        return bare;
    }
    let mut harmed = harmed_periods(&last, &bare);
    if harmed.is_empty() {
        if last.ending == Ending::Unproven && bare.ending != Ending::Unproven {
            last.ending = Ending::Stopped;
        }
        last.is_search_put_off = bare.is_search_put_off;
        return last;
    }
    let is_better = is_balanced && (!is_as_lawful(&bare, &last) || is_more_secure(&last, &bare));
    if is_better && haste() > Haste::None {
        return last;
    }
    let retries = if grid.is_large() { 1 } else { MOST_RETRIES };
    let dearest_mwh = grid.dearest_mwh(&Vec::from_iter(outlooks.iter().map(Conditions::from)));
    for retry in 1..=retries {
        for period in harmed {
            let own = &mut margins[period];
            let state = last.periods.get(period);
            let has_eased = state.is_some_and(|it| own.give_up_strained(grid, it, dearest_mwh));
            // The trial may only have lacked effort.
            if retry == MOST_RETRIES || retry > 1 && !has_eased {
                *own = own.given_up();
            }
        }
        let again = |haste: Hurry| solve(&margins, Effort::Full, haste);
        let is_any_left = margins.iter().any(Margins::exist);
        let next =
            is_any_left.then(|| Haste::Some.solve_before(haste, "some room must give way", again));
        let Some(next) = next.flatten() else {
            break;
        };
        (harmed, last) = (harmed_periods(&next, &bare), next);
        if harmed.is_empty() {
            return last;
        }
    }
    bare
}

impl Margins {
    /// Those that this dispatch enters, or keeps at more than any generator's price, before or after a trip.
    /// Returns whether there were any.
    pub fn give_up_strained(
        &mut self,
        grid: &Transmission,
        state: &GridState,
        dearest_mwh: f64,
    ) -> bool {
        let each = grid
            .branches
            .iter()
            .zip(&*self.kept)
            .map(|(branch, &margin)| {
                let ends = &grid.case().branches[branch.row];
                let rent = (state.prices[ends.from] - state.prices[ends.to]).abs();
                let least = if rent > dearest_mwh { -NEAR } else { NEAR };
                let is_strained = branch.rating.is_some_and(|mva| {
                    margin.capped(mva).worst_of(branch, state) - mva > least * mva
                });
                let mut after_trips = state
                    .bottlenecks
                    .iter()
                    .filter(|it| it.contingency.is_some());
                if is_strained
                    || after_trips.any(|it| it.branch == branch.row && it.price > dearest_mwh)
                {
                    Margin::default()
                } else {
                    margin
                }
            });
        let left = each.collect();
        std::mem::replace(&mut self.kept, left) != self.kept
    }
}

/// Where `own` breaks a limit, before or after a contingency, that `bare` keeps or breaks by clearly less.
pub(super) fn harmed_periods(own: &Outcome, bare: &Outcome) -> BTreeSet<usize> {
    if own.ending == Ending::Failed {
        return (0..bare.periods.len()).collect();
    }
    let violations = [own, bare].map(|it| {
        let each = it.each_violation();
        each.map(|it| ((it.period, (it.kind, it.element)), it.excess.abs()))
            .collect()
    });
    let overloads = [own, bare].map(|it| {
        let each = it.security.loadings.iter().map(|it| {
            // One with no power flow has no branch.
            let share = match it.branch {
                0 => f64::MAX,
                _ => f64::from(it.loading_mva / it.rating_mva),
            };
            ((it.period, (it.contingency, it.branch)), share)
        });
        each.filter(|it| it.1 > SECURE).collect()
    });
    // The loadings may be abridged, and don't show a lack of reserve.
    let known = BTreeMap::from_iter(bare.security.unsecured().map(|it| (&it.contingency, it)));
    let verdicts = own.security.unsecured().filter(|it| {
        known.get(&it.contingency).is_none_or(|known| {
            it.unsecured_periods > known.unsecured_periods
                || known.trouble != Trouble::Unchecked
                    && is_clearly_more(gravity(&it.trouble), gravity(&known.trouble))
        })
    });
    worse(violations)
        .chain(worse(overloads))
        .chain(verdicts.map(|it| it.period as usize))
        .filter(|it| !(own.flooded.contains(it) && bare.flooded.contains(it)))
        .collect()
}

/// Takes two schedules' excesses, by period and limit.
pub(super) fn worse<K: Ord>(
    [own, bare]: [BTreeMap<(u32, K), f64>; 2],
) -> impl Iterator<Item = usize> {
    own.into_iter()
        .filter(move |(key, size)| bare.get(key).is_none_or(|it| is_clearly_more(*size, *it)))
        .map(|((period, _), _)| period as usize)
}

pub(super) fn is_clearly_more(own: f64, other: f64) -> bool {
    own > (1.0 + CLEAR_SHARE) * other
}
