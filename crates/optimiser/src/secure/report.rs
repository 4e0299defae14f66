//! What is published of the contingencies: each one checked in each period of the schedule as it stands.

use std::collections::BTreeMap;

use summary::{Loading, Security, Split, Trouble, Verdict};

use super::carry::{self, Carried, Hindsight, Legacy};
use super::check::{Checked, Hit, LISTED, MOST_LISTED};
use super::collapses::tried_again;
use crate::transmission::{AS_IT_WAS, SECURE, loading};

use crate::Hurry;
use crate::day::{Candidate, Day};
use crate::outage::Point;

/// A large grid keeps its concessions from cycle to cycle, but each period's are decided afresh once it is this near.
const RETRIED_PERIOD: u32 = 8;

/// One period's part, or one of its islands'.
#[derive(Default)]
struct Findings {
    loadings: Vec<Loading>,
    is_abridged: bool,
    /// By contingency.
    troubles: BTreeMap<usize, Trouble>,
    /// Each that cuts buses off, with how many, their load and their generation.
    splits: Vec<(usize, u32, [f64; 2])>,
}

/// Troubles from an overload upwards leave a contingency unsecured.
pub fn gravity(trouble: &Trouble) -> f64 {
    match *trouble {
        Trouble::NoPowerFlow => f64::INFINITY,
        Trouble::Unchecked => SECURE.next_up(),
        Trouble::Loading {
            loading_mva,
            rating_mva,
            ..
        } => loading_mva / rating_mva,
        Trouble::Reserve { excess_mw, .. } => SECURE + 0.01 * excess_mw,
    }
}

/// Takes a schedule that has been [checked](super::check_all), and for each period the contingencies whose room wasn't.
pub fn report(day: &Day, schedule: &Candidate, unchecked: &[Vec<usize>], haste: Hurry) -> Security {
    let (model, contingencies) = (&day.model, &day.model.rules.contingencies);
    if contingencies.is_empty() || !schedule.is_balanced {
        return Security::default();
    }
    let surest = tried_again(day, schedule, haste);
    let periods = (0..).zip(day.outlooks.iter().zip(&schedule.periods));
    let periods = day.crew.map(periods, |(period, (outlook, dispatch))| {
        let watch = outlook.watch.as_ref().expect("each period has one");
        let given = (model.grid, model.rules);
        let islands = watch.each(given, outlook, &dispatch.state, |rank, point, learnt| {
            let checked = dispatch.checked.as_ref().expect("it has been checked");
            (
                Findings::new(period, point, &surest[period as usize][rank]),
                Carried::new(
                    learnt,
                    point,
                    &checked[rank],
                    carry::equipment(model.grid, model.rules, outlook),
                    model.grid.is_large() && period != RETRIED_PERIOD,
                ),
            )
        });
        islands.into_iter().unzip()
    });
    let (findings, carried): (Vec<Vec<_>>, Vec<Vec<_>>) = periods.into_iter().unzip();
    let mut periods = Vec::from_iter(findings.into_iter().map(Findings::of_all));
    for (findings, unchecked) in periods.iter_mut().zip(unchecked) {
        (unchecked.iter()).for_each(|it| note(&mut findings.troubles, *it, Trouble::Unchecked));
    }
    let names = Vec::from_iter(contingencies.iter().map(|it| it.name.clone()));
    let mut security = Security {
        is_abridged: periods.iter().any(|it| it.is_abridged),
        verdicts: verdicts(&names, &periods),
        splits: splits(&names, &periods),
        loadings: periods.into_iter().flat_map(|it| it.loadings).collect(),
        carried: Vec::new(),
        names,
    };
    let legacy = Legacy {
        periods: carried,
        hindsight: Hindsight {
            unsecured: security
                .unsecured()
                .map(|it| it.contingency.clone())
                .collect(),
        },
    };
    security.carried = carry::encode(model.grid, model.rules, &legacy);
    security
}

fn verdicts(names: &[String], periods: &[Findings]) -> Vec<Verdict> {
    let mut all = BTreeMap::new();
    for (period, findings) in (0..).zip(periods) {
        for (&contingency, &trouble) in &findings.troubles {
            let verdict = all.entry(contingency).or_insert_with(|| Verdict {
                contingency: names[contingency].clone(),
                unsecured_periods: 0,
                period,
                trouble,
            });
            verdict.unsecured_periods += u32::from(gravity(&trouble) > SECURE);
            if gravity(&trouble) > gravity(&verdict.trouble) {
                (verdict.period, verdict.trouble) = (period, trouble);
            }
        }
    }
    let mut all = Vec::from_iter(all.into_values());
    all.sort_by(|a, b| gravity(&b.trouble).total_cmp(&gravity(&a.trouble)));
    all
}

fn splits(names: &[String], periods: &[Findings]) -> Vec<Split> {
    let mut worst = vec![None; names.len()];
    for (period, findings) in (0..).zip(periods) {
        for &(contingency, buses, lost) in &findings.splits {
            if worst[contingency].is_none_or(|(_, _, known)| lost > known) {
                worst[contingency] = Some((period, buses, lost));
            }
        }
    }
    let split = |(name, worst): (&String, Option<_>)| {
        let (period, buses, [load_mw, generation_mw]): (_, _, [f64; 2]) = worst?;
        Some(Split {
            contingency: name.clone(),
            period,
            buses,
            load_mw,
            generation_mw,
        })
    };
    let mut all = Vec::from_iter(names.iter().zip(worst).filter_map(split));
    all.sort_by(|a, b| b.load_mw.total_cmp(&a.load_mw));
    all
}

fn note(troubles: &mut BTreeMap<usize, Trouble>, contingency: usize, trouble: Trouble) {
    let known = troubles.entry(contingency).or_insert(trouble);
    if gravity(&trouble) > gravity(known) {
        *known = trouble;
    }
}

impl Findings {
    fn of_all(islands: Vec<Self>) -> Self {
        let mut all = Self::default();
        for island in islands {
            all.loadings.extend(island.loadings);
            all.is_abridged |= island.is_abridged;
            all.splits.extend(island.splits);
            for (contingency, trouble) in island.troubles {
                note(&mut all.troubles, contingency, trouble);
            }
        }
        all.loadings.sort_by_key(|it| (it.contingency, it.branch));
        all.loadings.dedup();
        all.splits.sort_by_key(|it| it.0);
        all.splits.dedup_by(|more, sum| {
            if more.0 == sum.0 {
                (sum.1, sum.2) = (sum.1 + more.1, [0, 1].map(|at| sum.2[at] + more.2[at]));
            }
            more.0 == sum.0
        });
        all
    }

    fn new(period: u32, point: &Point, checked: &Checked) -> Self {
        let mut troubles = BTreeMap::new();
        let mut note = |contingency, trouble| note(&mut troubles, contingency, trouble);
        let row = |contingency: usize, branch, loading_mva: f64, rating_mva: f64| Loading {
            period,
            contingency: contingency as u32,
            branch,
            loading_mva: loading_mva as f32,
            rating_mva: rating_mva as f32,
        };
        let mut loadings = Vec::from_iter(checked.unsolved.iter().map(|it| row(*it, 0, 0.0, 0.0)));
        for &contingency in &checked.unsolved {
            note(contingency, Trouble::NoPowerFlow);
        }
        for &contingency in &checked.unchecked {
            note(contingency, Trouble::Unchecked);
        }
        for response in &checked.responses {
            if let Some((row, excess_mw)) = response.excess {
                let generator = row as u32 + 1;
                note(
                    response.contingency,
                    Trouble::Reserve {
                        generator,
                        excess_mw,
                    },
                );
            }
        }
        let mut hits = Vec::from_iter(
            checked
                .hits
                .iter()
                .filter(|it| f64::from(it.share) > LISTED),
        );
        hits.sort_by(|a, b| b.share.total_cmp(&a.share));
        for (
            rank,
            &&Hit {
                contingency,
                place,
                share,
                ..
            },
        ) in hits.iter().enumerate()
        {
            let (contingency, place, share) =
                (contingency as usize, place as usize, f64::from(share));
            let (branch, rating_mva) = (
                point.grid.branches[place].row as u32 + 1,
                point.grid.rating_after_trips(place),
            );
            let loading_mva = share * rating_mva;
            if rank < MOST_LISTED {
                loadings.push(row(contingency, branch, loading_mva, rating_mva));
            }
            if share > SECURE.min(loading(point.flow(place)) / rating_mva + AS_IT_WAS) {
                note(
                    contingency,
                    Trouble::Loading {
                        branch,
                        loading_mva,
                        rating_mva,
                    },
                );
            }
        }
        let outages = point.topology.outages.iter().enumerate();
        // A contingency on another island leaves this one as it was.
        let studied = &point.topology.studied;
        let elsewhere = Vec::from_iter(
            (0..outages.len())
                .filter(|it| !checked.is_abridged && studied.binary_search(it).is_err()),
        );
        for (place, branch) in point.grid.branches.iter().enumerate() {
            let (mva, most) = (
                loading(point.flow(place)),
                point.grid.rating_after_trips(place),
            );
            if mva > LISTED * most {
                loadings.extend(
                    elsewhere
                        .iter()
                        .map(|it| row(*it, branch.row as u32 + 1, mva, most)),
                );
            }
        }
        let splits = outages
            .filter(|it| !it.1.lost.is_empty())
            .map(|(contingency, outage)| {
                let units = outage.generators.iter().filter_map(|row| point.units[*row]);
                let generation: f64 = units
                    .filter(|it| outage.loses(it.bus))
                    .map(|it| it.output.re)
                    .sum();
                let inflow: f64 = point
                    .opened(outage)
                    .filter(|(place, end, _)| {
                        outage.loses(point.grid.branches[*place].buses[1 - end])
                    })
                    .map(|(place, end, _)| point.flow(place)[end].re)
                    .sum();
                (
                    contingency,
                    outage.lost.len() as u32,
                    [generation + inflow, generation + 0.0],
                )
            });
        Self {
            loadings,
            is_abridged: checked.is_abridged || hits.len() > MOST_LISTED,
            troubles,
            splits: splits.collect(),
        }
    }
}
