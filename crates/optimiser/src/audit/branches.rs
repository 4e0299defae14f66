//! The branches that a miss can overload, in the intact grid or after a contingency.
//!
//! A trip adds to a branch's miss at most what may be missed on the tripped elements, times their distribution
//! factors. That bound leaves few pairs of a branch and a trip, and each of those gets an AC power flow at its worst [`Corner`].

use std::collections::BTreeMap;

use grid::Complex;
use summary::Shortage;

use super::Stated;
use super::corner::{Corner, Misses};
use crate::outage::{Doubt, Linear, Outage, Point, Sweep, TRIALS, Trial};
use crate::transmission::{AS_IT_WAS, SECURE, loading};
use crate::{Rules, Transmission};

/// A figure of first order is trusted to within this multiple, and one from before the trip to within the second.
const CURVATURE: [f64; 2] = [1.15, 1.25];
/// So many of each branch's trips are tried first, and the others only if they could be worse.
const TRIED_FIRST: usize = 3;

/// A branch that passes its rating at some miss.
#[derive(Clone, Copy, Debug)]
pub struct Strain {
    pub place: usize,
    pub contingency: Option<usize>,
    /// In MVA: at the setpoints, and at the miss.
    pub planned: f64,
    pub worst: f64,
    pub rating: f64,
}

#[derive(Clone, Default)]
pub struct Strains {
    /// Those that keep it at the setpoints. Among them is each branch's worst.
    pub found: Vec<Strain>,
    /// Overloads of the intact grid that a miss makes worse. They are only reported, since no solve could win them room.
    pub worsened: Vec<Strain>,
    /// The contingencies that there was no time for.
    pub unchecked: Vec<usize>,
}

pub fn add_island(point: &Point, stated: &Stated, has_time: &dyn Fn() -> bool, all: &mut Strains) {
    let none = Outage::default();
    let (mut sweep, intact) = (Sweep::new(point), point.trial_of(&none));
    let misses = Misses::new(point, stated, &none);
    let mut island = Island {
        point,
        stated,
        sizes: sizes(point, &mut sweep, stated, &misses),
        sweep,
        linear: Linear::new(point, &intact, |_| Complex::ZERO),
        misses: &misses,
        most: BTreeMap::new(),
        has_time,
        all,
    };
    island.try_intact(&intact);
    let mut pairs = island.screen();
    pairs.sort_by(|a, b| a.place.cmp(&b.place).then(b.worst.total_cmp(&a.worst)));
    let branches = pairs.chunk_by(|a, b| a.place == b.place);
    let first = branches.clone().flat_map(|it| it.iter().take(TRIED_FIRST));
    island.try_trips(first.copied().collect());
    let found = island.all.found.clone();
    let others = branches.flat_map(|pairs| {
        let own = found.iter().filter(|it| it.place == pairs[0].place);
        let worst = own.map(|it| it.worst / it.rating).fold(0.0, f64::max);
        let others = pairs.iter().skip(TRIED_FIRST);
        others.filter(move |it| it.worst / it.rating > worst)
    });
    island.try_trips(others.copied().collect());
}

/// By branch, a bound in MVA on what the misses add to it in the intact grid.
fn sizes(point: &Point, sweep: &mut Sweep, stated: &Stated, misses: &Misses) -> Vec<f64> {
    let at_sites = Vec::from_iter(stated.sites.iter().map(|it| Doubt {
        drawn: vec![(it.bus, 1.0)],
        size: Complex::new(1.0, 1.0) * it.size(),
    }));
    let by_limits = Vec::from_iter(misses.takes().iter().map(|(mw, _)| {
        let lacks = point.shortfalls(*mw).into_iter();
        Doubt {
            drawn: lacks.map(|it| (it.0, it.1.re)).collect(),
            size: Complex::ONE,
        }
    }));
    let [at_sites, by_limits] = [at_sites, by_limits].map(|it| sweep.spread_intact(&it));
    let each = at_sites.iter().zip(by_limits);
    Vec::from_iter(each.map(|(sites, limits)| {
        f64::from(sites.0.iter().sum::<f32>() + limits.0.into_iter().fold(0.0, f32::max))
    }))
}

struct Island<'a> {
    point: &'a Point<'a>,
    stated: &'a Stated,
    sweep: Sweep<'a>,
    /// Of the intact grid.
    linear: Linear<'a>,
    misses: &'a Misses<'a>,
    sizes: Vec<f64>,
    /// For the branches whose worst loading has been asked for.
    most: BTreeMap<usize, f64>,
    has_time: &'a dyn Fn() -> bool,
    all: &'a mut Strains,
}

/// A strain whose `worst` is still an estimate, and the power flow that settles it.
type Doubtful<'a> = (Strain, Option<Trial<'a>>);

impl<'a> Island<'a> {
    fn try_intact(&mut self, intact: &Trial<'a>) {
        let (point, mut doubtful) = (self.point, Vec::new());
        for (place, branch) in point.grid.branches.iter().enumerate() {
            let (planned, rating) = (loading(point.flow(place)), branch.rating);
            let rating = rating.filter(|_| point.topology.is_closed[place]);
            let Some(rating) = rating else { continue };
            if planned + CURVATURE[1] * self.sizes[place] > SECURE * rating {
                let corner = self.misses.worst(&self.linear, place);
                let strain = Strain {
                    place,
                    contingency: None,
                    planned,
                    worst: corner.flow.norm(),
                    rating,
                };
                self.most.insert(place, strain.bound());
                doubtful.extend(strain.at(self.misses, &corner, intact));
            }
        }
        for strain in self.settle(doubtful) {
            self.most.insert(strain.place, strain.worst);
            if strain.planned > SECURE * strain.rating && strain.worst > SECURE * strain.planned {
                self.all.worsened.push(strain);
            }
        }
    }

    /// The pairs that may be strained, each with a bound for its `worst`.
    fn screen(&mut self) -> Vec<Strain> {
        let (point, grid, mut pairs) = (self.point, self.point.grid, Vec::new());
        let marks = (self.sizes.iter().enumerate()).map(|(place, size)| {
            (SECURE * grid.rating_after_trips(place) - CURVATURE[1] * size) as f32
        });
        let marks = Vec::from_iter(marks);
        let units = self.sizes_of_units();
        for batch in point.in_batches(point.topology.studied.iter().copied()) {
            let (contingencies, trials) = batch;
            if !(self.has_time)() {
                self.all.unchecked.extend(contingencies);
                continue;
            }
            self.sweep.solve(&trials);
            let of_branch = |place: usize| CURVATURE[1] * self.sizes[place];
            let of_unit = |row: usize| CURVATURE[1] * units[row];
            let doubts = trials.iter().map(|it| point.doubts(it, of_branch, of_unit));
            let spreads = self.sweep.spread(&trials, doubts.collect());
            let mut near = Vec::new();
            self.sweep
                .scan_with(&trials, &marks, &spreads, |lane, place, mva| {
                    near.push((lane, place, f64::from(mva)));
                });
            for (lane, place, planned) in near {
                let (rating, spread) = (
                    grid.rating_after_trips(place),
                    f64::from(spreads[place].0[lane]),
                );
                let ([a, b], [c, d]) = (self.sweep.flow(lane, place), point.flow(place));
                let change = loading([a - c, b - d]) + spread;
                let is_as_intact = change < AS_IT_WAS * rating
                    && grid.branches[place].rating.is_some_and(|it| it <= rating);
                if planned > SECURE * rating || is_as_intact {
                    continue;
                }
                let by_size = planned + CURVATURE[1] * self.sizes[place] + spread;
                let worst = by_size.min(self.most_intact(place) + change);
                pairs.extend((worst > SECURE * rating).then_some(Strain {
                    place,
                    contingency: Some(contingencies[lane]),
                    planned,
                    worst,
                    rating,
                }));
            }
        }
        pairs
    }

    /// By row, bounds on the P and the Q that each generator may give for the misses.
    fn sizes_of_units(&self) -> Vec<Complex> {
        let (point, sites) = (self.point, &self.stated.sites);
        let mut mw = vec![0.0_f64; point.voltages.len()];
        for (_, takes) in self.misses.takes() {
            for (bus, take) in takes {
                mw[*bus] = mw[*bus].max(take.abs());
            }
        }
        let size = |bus: usize| {
            let own = sites.binary_search_by_key(&bus, |it| it.bus);
            let beside = point.topology.ends[bus].iter().map(|it| self.sizes[it.0]);
            let mvar = own.map_or(0.0, |at| sites[at].size()) + beside.sum::<f64>();
            Complex::new(mw[bus], mvar)
        };
        Vec::from_iter((point.units.iter()).map(|it| it.map_or(Complex::ZERO, |it| size(it.bus))))
    }

    fn most_intact(&mut self, place: usize) -> f64 {
        *self.most.entry(place).or_insert_with(|| {
            let worst = self.misses.worst(&self.linear, place).flow.norm();
            bound(loading(self.point.flow(place)), worst)
        })
    }

    fn try_trips(&mut self, pairs: Vec<Strain>) {
        let (point, mut by_trip) = (self.point, BTreeMap::<_, Vec<_>>::new());
        for pair in pairs {
            by_trip.entry(pair.contingency).or_default().push(pair);
        }
        for (contingencies, trials) in point.in_batches(by_trip.keys().flatten().copied()) {
            if !(self.has_time)() {
                self.all.unchecked.extend(contingencies);
                continue;
            }
            self.sweep.solve(&trials);
            let mut doubtful = Vec::new();
            for (lane, (contingency, trial)) in contingencies.iter().zip(&trials).enumerate() {
                // One with no power flow has an alarm of its own.
                if !self.sweep.is_solved[lane] {
                    continue;
                }
                let linear = Linear::new(point, trial, |bus| self.sweep.change(lane, bus));
                let is_plain = trial.outage.generators.is_empty() && trial.outage.lost.is_empty();
                let own = (!is_plain).then(|| Misses::new(point, self.stated, trial.outage));
                let misses = own.as_ref().unwrap_or(self.misses);
                for pair in &by_trip[&Some(*contingency)] {
                    let corner = misses.worst(&linear, pair.place);
                    let worst = corner.flow.norm();
                    doubtful.extend(Strain { worst, ..*pair }.at(misses, &corner, trial));
                }
            }
            self.settle(doubtful);
        }
    }

    /// Notes those that are strained, and returns all. A miss that leaves no power flow counts for its bound.
    fn settle(&mut self, doubtful: Vec<Doubtful>) -> Vec<Strain> {
        let (mut settled, mut open, mut trials) = (Vec::new(), Vec::new(), Vec::new());
        for (strain, trial) in doubtful {
            if trial.is_some() {
                &mut open
            } else {
                &mut settled
            }
            .push(strain);
            trials.extend(trial);
        }
        for (strains, trials) in open.chunks(TRIALS).zip(trials.chunks(TRIALS)) {
            self.sweep.solve(trials);
            settled.extend(strains.iter().enumerate().map(|(lane, it)| Strain {
                worst: match self.sweep.is_solved[lane] {
                    true => loading(self.sweep.flow(lane, it.place)),
                    false => it.bound(),
                },
                ..*it
            }));
        }
        // A trip that overloads one even at the setpoints has an alarm of its own.
        let is_strained = |it: &&Strain| (it.planned..it.worst).contains(&(SECURE * it.rating));
        self.all.found.extend(settled.iter().filter(is_strained));
        settled
    }
}

fn bound(planned: f64, estimate: f64) -> f64 {
    planned + CURVATURE[0] * (estimate - planned).max(0.0)
}

impl Strain {
    pub fn named(&self, grid: &Transmission, rules: &Rules, period: u32) -> Shortage {
        Shortage {
            branch: grid.branches[self.place].row as u32 + 1,
            period,
            contingency: (self.contingency).map(|it| rules.contingencies[it].name.clone()),
            loading_mva: self.worst,
            rating_mva: self.rating,
        }
    }

    fn bound(&self) -> f64 {
        bound(self.planned, self.worst)
    }

    /// `None` if the corner is well within the rating.
    fn at<'a>(self, misses: &Misses, corner: &Corner, trial: &Trial<'a>) -> Option<Doubtful<'a>> {
        (self.bound() > SECURE * self.rating).then(|| (self, misses.trial_at(corner, trial)))
    }
}
