//! What some contingencies would do to one period's dispatch.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::Complex;

use super::guard::{Key, Subject};
use super::reserve::Room;
use crate::audit::{Screened, Stated};
use crate::margin::Margins;
use crate::outage::{Doubt, High, Point, Reader, Sweep, Trial, survey};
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
    /// The audit's pass over the contingencies, if this check was read from that.
    pub screened: Option<Arc<Screened>>,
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
    given: (&[Key], &Margins),
    haste: Hurry,
) -> Checked {
    let (mut checker, has_time) = (Checker::new(point, given), || haste() < Haste::Overdue);
    survey(point, sweep, contingencies, &has_time, &mut [&mut checker]);
    checker.finish()
}

/// The same for every contingency. An audit of these misses needs the same power flows, so it solves them for both.
pub fn check_with_audit(
    point: &Point,
    sweep: &mut Sweep,
    stated: Stated,
    given: (&[Key], &Margins),
    haste: Hurry,
) -> Checked {
    let (mut checker, has_time) = (Checker::new(point, given), || haste() < Haste::Overdue);
    let screened = Screened::new(point, sweep, stated, &has_time, Some(&mut checker));
    Checked {
        screened: Some(screened.into()),
        ..checker.finish()
    }
}

struct Checker<'a> {
    point: &'a Point<'a>,
    asked: &'a [Key],
    margins: &'a Margins,
    room: Room<'a>,
    /// By branch: its rating, the share of that which counts as its intact loading, and its margin.
    ratings: Vec<f64>,
    shares: Vec<f64>,
    sizes: Vec<f64>,
    found: Checked,
}

impl<'a> Checker<'a> {
    fn new(point: &'a Point<'a>, (asked, margins): (&'a [Key], &'a Margins)) -> Self {
        let places = 0..point.grid.branches.len();
        let ratings = Vec::from_iter(places.clone().map(|it| point.grid.rating_after_trips(it)));
        let share = |place| loading(point.flow(place)) / ratings[place] + AS_IT_WAS;
        let shares = Vec::from_iter(places.clone().map(share));
        let full = shares.iter().filter(|it| **it > LISTED).count();
        Self {
            point,
            asked,
            margins,
            room: Room::new(point),
            ratings,
            shares,
            sizes: places.map(|it| margins.needed(it).size()).collect(),
            found: Checked {
                is_abridged: full * point.topology.outages.len() > MOST_LISTED,
                ..Checked::default()
            },
        }
    }

    fn finish(mut self) -> Checked {
        self.found.sort();
        self.found
    }
}

impl Reader for Checker<'_> {
    fn marks(&self) -> Vec<f32> {
        let most = if self.found.is_abridged {
            SECURE
        } else {
            LISTED
        };
        let mark = |((share, mva), margin): ((&f64, &f64), &f64)| {
            (share.clamp(NOTED - margin / mva, most) * mva) as f32
        };
        let branches = self.shares.iter().zip(&self.ratings).zip(&self.sizes);
        branches.map(mark).collect()
    }

    fn doubts(&self, trial: &Trial) -> Option<Vec<Doubt>> {
        let of_unit = |row: usize| self.margins.of_generator(self.point, row).size().into();
        (self.margins.are_needed()).then(|| self.point.doubts(trial, |at| self.sizes[at], of_unit))
    }

    fn read(
        &mut self,
        sweep: &Sweep,
        (contingencies, trials): (&[usize], &[Trial]),
        highs: &[High],
    ) {
        let found = &mut self.found;
        found.hits.extend(highs.iter().map(|it| {
            let rating = self.ratings[it.place] as f32;
            Hit {
                contingency: contingencies[it.lane] as u32,
                place: it.place as u32,
                share: it.mva / rating,
                with_misses: (it.mva + (self.sizes[it.place] as f32 + it.spread)) / rating,
            }
        }));
        for (lane, (&contingency, trial)) in contingencies.iter().zip(trials).enumerate() {
            (found.hard).extend(sweep.is_hard[lane].then_some(contingency));
            if !sweep.is_solved[lane] {
                found.unsolved.push(contingency);
                continue;
            }
            let mw = sweep.response(lane);
            found.responses.push(Response {
                contingency,
                mw,
                excess: self.room.excess(trial, mw),
            });
            let asked = self.asked[self.asked.partition_point(|it| it.0 < contingency)..].iter();
            let asked = asked.take_while(|it| it.0 == contingency);
            (found.values).extend(asked.filter_map(|key| Some((*key, value(sweep, lane, key.1)?))));
        }
    }

    fn skip(&mut self, contingencies: &[usize]) {
        self.found.unchecked.extend(contingencies);
    }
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
