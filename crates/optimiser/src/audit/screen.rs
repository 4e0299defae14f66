//! Audits the intact grid, and finds the pairs of a branch and a trip that a miss might overload.
//!
//! A trip adds to a branch's miss at most what may be missed on the tripped elements, times their distribution
//! factors. That bound leaves few pairs.

use std::collections::BTreeMap;

use grid::Complex;

use super::Stated;
use super::branches::{CURVATURE, Strain, Strains, bound, settle};
use super::corner::Misses;
use crate::outage::{Doubt, High, Linear, Outage, Point, Reader, Sweep, Trial, Unit, survey};
use crate::transmission::{AS_IT_WAS, SECURE, loading};

/// Of one island in one period.
pub struct Screened {
    basis: Basis,
    pub(super) strains: Strains,
    /// Those that may be strained, each with a bound for its `worst`.
    pub(super) pairs: Vec<Strain>,
}

/// What the power flows and the misses of a day's periods may differ in.
#[derive(PartialEq)]
struct Basis {
    voltages: Vec<Complex>,
    units: Vec<Option<Unit>>,
    dc_flows: Vec<[Complex; 2]>,
    is_closed: Vec<bool>,
    studied: Vec<usize>,
    stated: Stated,
}

impl Basis {
    fn of(point: &Point, stated: Stated) -> Self {
        Self {
            voltages: point.voltages.clone(),
            units: point.units.clone(),
            dc_flows: point.state.dc_flows.clone(),
            is_closed: point.topology.is_closed.clone(),
            studied: point.topology.studied.clone(),
            stated,
        }
    }
}

impl Screened {
    /// It solves every contingency. A `guest` may read those power flows too, but has no say in them.
    pub fn new(
        point: &Point,
        sweep: &mut Sweep,
        stated: Stated,
        has_time: &dyn Fn() -> bool,
        guest: Option<&mut dyn Reader>,
    ) -> Self {
        let none = Outage::default();
        let (intact, misses) = (point.trial_of(&none), Misses::new(point, &stated, &none));
        let sizes = sizes(point, sweep, &stated, &misses);
        let mut screen = Screen {
            point,
            linear: Linear::new(point, &intact, |_| Complex::ZERO),
            misses: &misses,
            of_units: sizes_of_units(point, &stated, &misses, &sizes),
            sizes,
            most: BTreeMap::new(),
            strains: Strains::default(),
            pairs: Vec::new(),
        };
        screen.try_intact(sweep, &intact);
        let all = point.topology.studied.iter().copied();
        match guest {
            Some(guest) => survey(point, sweep, all, has_time, &mut [&mut screen, guest]),
            None => survey(point, sweep, all, has_time, &mut [&mut screen]),
        }
        let Screen { strains, pairs, .. } = screen;
        Self {
            basis: Basis::of(point, stated),
            strains,
            pairs,
        }
    }

    pub(super) fn is_of(&self, point: &Point, stated: &Stated) -> bool {
        self.basis.voltages == point.voltages && self.basis == Basis::of(point, stated.clone())
    }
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

/// By row, bounds on the P and the Q that each generator may give for the misses.
fn sizes_of_units(point: &Point, stated: &Stated, misses: &Misses, sizes: &[f64]) -> Vec<Complex> {
    let sites = &stated.sites;
    let mut mw = vec![0.0_f64; point.voltages.len()];
    for (_, takes) in misses.takes() {
        for (bus, take) in takes {
            mw[*bus] = mw[*bus].max(take.abs());
        }
    }
    let size = |bus: usize| {
        let own = sites.binary_search_by_key(&bus, |it| it.bus);
        let beside = point.topology.ends[bus].iter().map(|it| sizes[it.0]);
        let mvar = own.map_or(0.0, |at| sites[at].size()) + beside.sum::<f64>();
        Complex::new(mw[bus], mvar)
    };
    Vec::from_iter((point.units.iter()).map(|it| it.map_or(Complex::ZERO, |it| size(it.bus))))
}

struct Screen<'a> {
    point: &'a Point<'a>,
    /// Of the intact grid.
    linear: Linear<'a>,
    misses: &'a Misses<'a>,
    sizes: Vec<f64>,
    of_units: Vec<Complex>,
    /// For the branches whose worst loading has been asked for.
    most: BTreeMap<usize, f64>,
    strains: Strains,
    pairs: Vec<Strain>,
}

impl Screen<'_> {
    fn try_intact(&mut self, sweep: &mut Sweep, intact: &Trial) {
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
        for strain in settle(sweep, doubtful, &mut self.strains) {
            self.most.insert(strain.place, strain.worst);
            if strain.planned > SECURE * strain.rating && strain.worst > SECURE * strain.planned {
                self.strains.worsened.push(strain);
            }
        }
    }

    fn most_intact(&mut self, place: usize) -> f64 {
        *self.most.entry(place).or_insert_with(|| {
            let worst = self.misses.worst(&self.linear, place).flow.norm();
            bound(loading(self.point.flow(place)), worst)
        })
    }
}

impl Reader for Screen<'_> {
    fn marks(&self) -> Vec<f32> {
        Vec::from_iter(self.sizes.iter().enumerate().map(|(place, size)| {
            (SECURE * self.point.grid.rating_after_trips(place) - CURVATURE[1] * size) as f32
        }))
    }

    fn doubts(&self, trial: &Trial) -> Option<Vec<Doubt>> {
        let of_branch = |place: usize| CURVATURE[1] * self.sizes[place];
        let of_unit = |row: usize| CURVATURE[1] * self.of_units[row];
        Some(self.point.doubts(trial, of_branch, of_unit))
    }

    fn read(&mut self, sweep: &Sweep, (contingencies, _): (&[usize], &[Trial]), highs: &[High]) {
        let (point, grid) = (self.point, self.point.grid);
        for high @ &High { lane, place, .. } in highs {
            let (planned, spread) = (f64::from(high.mva), f64::from(high.spread));
            let rating = grid.rating_after_trips(place);
            let ([a, b], [c, d]) = (sweep.flow(lane, place), point.flow(place));
            let change = loading([a - c, b - d]) + spread;
            let is_as_intact = change < AS_IT_WAS * rating
                && grid.branches[place].rating.is_some_and(|it| it <= rating);
            if planned > SECURE * rating || is_as_intact {
                continue;
            }
            let by_size = planned + CURVATURE[1] * self.sizes[place] + spread;
            let worst = by_size.min(self.most_intact(place) + change);
            self.pairs
                .extend((worst > SECURE * rating).then_some(Strain {
                    place,
                    contingency: Some(contingencies[lane]),
                    planned,
                    worst,
                    rating,
                }));
        }
    }

    fn skip(&mut self, contingencies: &[usize]) {
        self.strains.unchecked.extend(contingencies);
    }
}
