//! Has a schedule [audited](crate::audit), and turns what it lacks into alarms, and into needs for another solve.

use std::cmp::Ordering;

use summary::Shortage;

use super::Margin;
use super::sums::{ALLOWANCE, stated};
use crate::audit::{Audit, Strain, Strains};
use crate::conditions::Conditions;
use crate::day::{Candidate, Day};
use crate::flood::is_flooded;
use crate::transmission::SECURE;
use crate::{Area, GridState, Haste, Hurry};

/// The room that one period's dispatch needs.
#[derive(Clone, Debug)]
pub struct Needs {
    /// By each branch's place.
    pub intact: Vec<Margin>,
    /// In MVA, for some contingencies and places.
    pub after_trips: Vec<((usize, usize), f64)>,
}

#[derive(Default)]
pub struct Shortages {
    /// In every period.
    pub all: Vec<Shortage>,
    /// The same for branches that are overloaded even at the setpoints.
    pub worsened: Vec<Shortage>,
    /// Each period's, if the solve had not foreseen one of those.
    pub unforeseen: Vec<Needs>,
    /// Whether it had foreseen any.
    pub is_any_foreseen: bool,
    /// By period, the contingencies that there was no time for.
    pub unchecked: Vec<Vec<usize>>,
}

pub fn shortages(day: &Day, areas: &[Area], schedule: &Candidate, haste: Hurry) -> Shortages {
    // A probe has no margins, and asks only about the setpoints themselves.
    if !schedule.is_balanced || !day.outlooks.iter().any(|it| it.margins.are_needed()) {
        return Shortages::default();
    }
    let (grid, rules) = (day.model.grid, day.model.rules);
    let audit = Audit {
        grid,
        rules,
        outlooks: day.outlooks.iter().map(|it| &**it).collect(),
        states: schedule.periods.iter().map(|it| &it.state).collect(),
        misses: &stated(rules, day.outlooks.len(), areas),
    };
    let checks = schedule.periods.iter().flat_map(|it| &it.checked);
    let screened =
        Vec::from_iter(checks.flat_map(|it| it.iter().flat_map(|it| it.screened.as_deref())));
    let strains = audit.branches(day.crew, &screened, &|| haste() < Haste::Overdue);
    let periods = || day.outlooks.iter().zip(&audit.states).zip(&strains);
    let news = day.crew.map(periods(), |((outlook, state), strains)| {
        match is_flooded(grid, outlook, state) {
            true => Vec::new(),
            false => unforeseen(day, outlook, state, &strains.found),
        }
    });
    let periods = periods().zip(&news);
    let periods = periods.filter(|_| news.iter().any(|it| !it.is_empty()));
    let named = |some: fn(&Strains) -> &[Strain]| {
        Vec::from_iter((0..).zip(&strains).flat_map(|(period, strains)| {
            (some(strains).iter()).map(move |it| it.named(grid, rules, period))
        }))
    };
    Shortages {
        unforeseen: day.crew.map(periods, |(((outlook, state), _), news)| {
            needs(day, outlook, state, news)
        }),
        is_any_foreseen: (strains.iter().zip(&news)).any(|it| it.0.found.len() > it.1.len()),
        all: named(|it| &it.found),
        worsened: named(|it| &it.worsened),
        unchecked: strains.into_iter().map(|it| it.unchecked).collect(),
    }
}

/// Those for which the solve thought that it had room.
fn unforeseen(
    day: &Day,
    outlook: &Conditions,
    state: &GridState,
    strains: &[Strain],
) -> Vec<Strain> {
    let watch = outlook.watch.iter().filter(|_| !strains.is_empty());
    let guarded = Vec::from_iter(watch.flat_map(|it| it.with_misses(&day.model, outlook, state)));
    let foreseen = |it: &Strain| match it.contingency {
        None => {
            (outlook.margins.needed(it.place)).worst_of(&day.model.grid.branches[it.place], state)
        }
        Some(contingency) => {
            let own = guarded
                .iter()
                .filter(|guard| guard.0 == (contingency, it.place));
            own.map(|it| it.1).fold(0.0, f64::max)
        }
    };
    // A branch that is known to lack room would gain none from being told again.
    let known = strains
        .iter()
        .filter(|it| foreseen(it) > SECURE * it.rating);
    let known = Vec::from_iter(known.map(|it| it.place));
    Vec::from_iter(
        strains
            .iter()
            .copied()
            .filter(|it| !known.contains(&it.place)),
    )
}

fn needs(day: &Day, outlook: &Conditions, state: &GridState, news: &[Strain]) -> Needs {
    let (grid, rules) = (day.model.grid, day.model.rules);
    let mut needs = outlook.margins.needs_at((grid, rules), outlook, state);
    for it in news {
        let room = it.worst - it.planned;
        match it.contingency {
            Some(contingency) => needs.after_trips.push(((contingency, it.place), room)),
            None => {
                let own = &mut needs.intact[it.place];
                let known = own.worst_of(&grid.branches[it.place], state) - it.planned;
                own.spread += (ALLOWANCE * room - known).max(0.0);
            }
        }
    }
    needs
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
