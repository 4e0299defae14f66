//! What some contingencies would do to one period's dispatch.

use std::collections::BTreeMap;

use grid::Complex;

use super::guard::{Key, Subject};
use super::reserve::Room;
use crate::margin::Margins;
use crate::outage::{Point, Sweep};
use crate::transmission::{AS_IT_WAS, SECURE, loading};
use crate::{Haste, Hurry};

/// Shares of a rating: from which a loading is noted, and listed; and which a guard aims at.
pub const NOTED: f64 = 0.8;
pub const LISTED: f64 = 0.98;
pub const AIMED: f64 = 0.9995;
/// The most loadings that one period lists.
pub const MOST_LISTED: usize = 2000;

#[derive(Clone, Copy)]
pub struct Hit {
    pub contingency: u32,
    pub place: u32,
    /// Of the rating, and the most that the areas' misses may make of that.
    pub share: f32,
    pub with_misses: f32,
}

#[derive(Clone)]
pub struct Response {
    pub contingency: usize,
    pub mw: f64,
    /// The generator that it takes furthest past a limit, if any, and by how many MW.
    pub excess: Option<(usize, f64)>,
}

#[derive(Clone, Default)]
pub struct Checked {
    /// By branch, and then from the worst with the misses.
    pub hits: Vec<Hit>,
    /// Whether they leave out branches that were as full already.
    pub is_abridged: bool,
    /// From the largest.
    pub responses: Vec<Response>,
    /// Those with no power flow.
    pub unsolved: Vec<usize>,
    /// The same, and those that are near it.
    pub hard: Vec<usize>,
    /// Those that there was no time for.
    pub unchecked: Vec<usize>,
    /// The true values of the subjects that were asked for.
    pub values: BTreeMap<Key, Complex>,
}

pub fn value(sweep: &Sweep, lane: usize, subject: Subject) -> Option<Complex> {
    match subject {
        _ if !sweep.is_solved[lane] => None,
        Subject::Flow(place, end) => Some(sweep.flow(lane, place)[end]),
        Subject::Need(_) => Some(sweep.response(lane).into()),
        _ => None,
    }
}

/// `asked` is in order.
pub fn check(
    point: &Point,
    sweep: &mut Sweep,
    contingencies: impl Iterator<Item = usize>,
    (asked, margins): (&[Key], &Margins),
    haste: Hurry,
) -> Checked {
    let places = 0..point.grid.branches.len();
    let ratings: Vec<_> = places
        .clone()
        .map(|it| point.grid.rating_after_trips(it))
        .collect();
    let shares: Vec<_> = places
        .map(|it| loading(point.flow(it)) / ratings[it] + AS_IT_WAS)
        .collect();
    let full = shares.iter().filter(|it| **it > LISTED).count();
    let mut found = Checked {
        is_abridged: full * point.topology.outages.len() > MOST_LISTED,
        ..Checked::default()
    };
    let most = if found.is_abridged { SECURE } else { LISTED };
    let sizes = Vec::from_iter((0..ratings.len()).map(|it| margins.needed(it).size()));
    let mark = |((share, mva), margin): ((&f64, &f64), &f64)| {
        (share.clamp(NOTED - margin / mva, most) * mva) as f32
    };
    let marks = Vec::from_iter(shares.iter().zip(&ratings).zip(&sizes).map(mark));
    let room = Room::new(point);
    for (contingencies, trials) in point.in_batches(contingencies) {
        let trials = &trials;
        if haste() >= Haste::Overdue {
            found.unchecked.extend(contingencies);
            continue;
        }
        sweep.solve(trials);
        let mut spreads = Vec::new();
        if margins.are_needed() {
            let of_unit = |row: usize| margins.of_generator(point, row).size().into();
            let doubts = trials
                .iter()
                .map(|it| point.doubts(it, |at| sizes[at], of_unit));
            spreads = sweep.spread(trials, doubts.collect());
        }
        sweep.scan_with(trials, &marks, &spreads, |lane, place, mva| {
            let room = sizes[place] as f32 + spreads.get(place).map_or(0.0, |it| it.0[lane]);
            found.hits.push(Hit {
                contingency: contingencies[lane] as u32,
                place: place as u32,
                share: mva / ratings[place] as f32,
                with_misses: (mva + room) / ratings[place] as f32,
            });
        });
        for (lane, (&contingency, trial)) in contingencies.iter().zip(trials).enumerate() {
            found
                .hard
                .extend(sweep.is_hard[lane].then_some(contingency));
            if !sweep.is_solved[lane] {
                found.unsolved.push(contingency);
                continue;
            }
            let mw = sweep.response(lane);
            found.responses.push(Response {
                contingency,
                mw,
                excess: room.excess(trial, mw),
            });
            let asked = asked[asked.partition_point(|it| it.0 < contingency)..].iter();
            let asked = asked.take_while(|it| it.0 == contingency);
            (found.values).extend(asked.filter_map(|key| Some((*key, value(sweep, lane, key.1)?))));
        }
    }
    found.sort();
    found
}

impl Checked {
    /// Takes what another try has found of some that had no power flow.
    pub fn take_again(&mut self, trips: &[usize], found: Self) {
        (self.unsolved).retain(|it| !trips.contains(it) || found.unsolved.contains(it));
        self.unchecked.extend(found.unchecked);
        if !found.responses.is_empty() {
            self.hits.extend(found.hits);
            self.responses.extend(found.responses);
            self.sort();
        }
    }

    fn sort(&mut self) {
        (self.hits).sort_by(|a, b| {
            a.place
                .cmp(&b.place)
                .then(b.with_misses.total_cmp(&a.with_misses))
        });
        self.responses.sort_by(|a, b| b.mw.total_cmp(&a.mw));
    }
}
