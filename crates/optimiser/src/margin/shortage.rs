//! Where a schedule lacks the room that the areas' misses need.

use std::cmp::Ordering;

use summary::Shortage;

use crate::day::{Candidate, Day};
use crate::secure::{SECURE, rating};

/// In every period. One that is overloaded even at the setpoints has an alarm of its own.
pub fn shortages(day: &Day, schedule: &Candidate) -> Vec<Shortage> {
    if !schedule.is_balanced {
        return Vec::new();
    }
    let (model, grid) = (&day.model, day.model.grid);
    let periods = (0..).zip(day.outlooks.iter().zip(&schedule.periods));
    let periods = periods.filter(|it| !it.1.0.margins.needed.is_empty());
    let found = day.crew.map(periods, |(period, (outlook, dispatch))| {
        let (state, mut found) = (&dispatch.state, Vec::new());
        let mut note = |place: usize,
                        contingency: Option<usize>,
                        [planned, loading_mva, rating_mva]: [f64; 3]| {
            if (planned..loading_mva).contains(&(SECURE * rating_mva)) {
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
            let worst = outlook.margins.needed(place).worst_of(branch, state);
            let mva = branch.rating.unwrap_or(f64::INFINITY);
            note(place, None, [state.loading_mva(branch.row), worst, mva]);
        }
        let guarded = outlook
            .watch
            .iter()
            .flat_map(|it| it.guarded_flows(model, outlook, state));
        for (contingency, place, flow, margin) in guarded {
            note(
                place,
                Some(contingency),
                [flow.norm(), margin.worst(flow), rating(grid, place)],
            );
        }
        found
    });
    found.concat()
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
