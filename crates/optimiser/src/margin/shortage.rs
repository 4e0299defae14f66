//! Where a schedule lacks the room that the areas' misses need.

use std::cmp::Ordering;
use std::sync::Arc;

use summary::Shortage;

use super::Margin;
use crate::day::{Candidate, Day};
use crate::secure::{SECURE, rating};

/// Headroom that wasn't foreseen may use up this share of a margin, which is half of its allowance.
const UNFORESEEN_SHARE: f64 = 0.045;

/// In every period. One that is overloaded even at the setpoints has an alarm of its own.
/// If any is owed to headroom that wasn't foreseen, it also returns each period's needs.
pub fn shortages(day: &Day, schedule: &Candidate) -> (Vec<Shortage>, Vec<Arc<[Margin]>>) {
    if !schedule.is_balanced {
        return Default::default();
    }
    let (model, grid) = (&day.model, day.model.grid);
    let periods = (0..).zip(day.outlooks.iter().zip(&schedule.periods));
    let periods = periods.filter(|it| !it.1.0.margins.needed.is_empty());
    let found = day.crew.map(periods, |(period, (outlook, dispatch))| {
        let (state, mut found, mut is_unforeseen) = (&dispatch.state, Vec::new(), false);
        let needs = (outlook.margins).needs_at((grid, model.rules), outlook, state);
        let both = [&needs, &outlook.margins.needed];
        let mut note = |(place, contingency): (usize, Option<usize>),
                        [planned, rating_mva]: [f64; 2],
                        [loading_mva, foreseen]: [f64; 2]| {
            let secure = SECURE * rating_mva;
            let is_slight = foreseen <= secure
                && loading_mva - secure < UNFORESEEN_SHARE * (loading_mva - planned);
            if (planned..loading_mva).contains(&secure) && !is_slight {
                is_unforeseen |= foreseen <= secure;
                found.push(Shortage {
                    branch: grid.branches[place].row as u32 + 1,
                    period,
                    contingency: contingency.map(|it| model.rules.contingencies[it].name.clone()),
                    loading_mva,
                    rating_mva,
                });
            }
        };
        for (place, branch) in grid.branches.iter().enumerate() {
            let worst = both.map(|it| it[place].worst_of(branch, state));
            let mva = branch.rating.unwrap_or(f64::INFINITY);
            note((place, None), [state.loading_mva(branch.row), mva], worst);
        }
        let guarded = outlook
            .watch
            .iter()
            .flat_map(|it| it.guarded_flows(model, outlook, state));
        for (contingency, place, flow, fit) in guarded {
            let worst = both.map(|it| fit.margin(|place| it[place]).worst(flow));
            note(
                (place, Some(contingency)),
                [flow.norm(), rating(grid, place)],
                worst,
            );
        }
        (found, (needs, is_unforeseen))
    });
    let (found, (mut needs, are_unforeseen)): (Vec<_>, (Vec<_>, Vec<_>)) =
        found.into_iter().unzip();
    if !are_unforeseen.contains(&true) {
        needs.clear();
    }
    (found.concat(), needs)
}

/// Each branch's worst, from the worst.
pub fn worst_by_branch(mut all: Vec<Shortage>) -> Vec<Shortage> {
    all.sort_by(|a, b| a.branch.cmp(&b.branch).then(worse_first(a, b)));
    all.dedup_by_key(|it| it.branch);
    all.sort_by(worse_first);
    all
}

fn worse_first(a: &Shortage, b: &Shortage) -> Ordering {
    (b.loading_mva / b.rating_mva).total_cmp(&(a.loading_mva / a.rating_mva))
}
