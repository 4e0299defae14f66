//! The branches that a miss can overload, in the intact grid or after a contingency.
//!
//! Each pair of a branch and a trip that the [screen](Screened) leaves gets an AC power flow at its worst [`Corner`].

use std::cell::LazyCell;
use std::collections::BTreeMap;

use summary::Shortage;

use super::corner::{Corner, Misses};
use super::{Screened, Stated};
use crate::outage::{Linear, Outage, Point, Sweep, TRIALS, Trial};
use crate::transmission::{SECURE, loading};
use crate::{Rules, Transmission};

/// A figure of first order is trusted to within this multiple, and one from before the trip to within the second.
pub(super) const CURVATURE: [f64; 2] = [1.15, 1.25];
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

pub fn add_island(
    point: &Point,
    stated: &Stated,
    earlier: &[&Screened],
    has_time: &dyn Fn() -> bool,
    all: &mut Strains,
) {
    let mut sweep = LazyCell::new(|| Sweep::new(point));
    let afresh;
    let is_whole = |it: &&Screened| it.strains.unchecked.is_empty() || !has_time();
    let screened = earlier.iter().copied().find(|it| it.is_of(point, stated));
    let Screened { strains, pairs, .. } = match screened.filter(is_whole) {
        Some(screened) => screened,
        None => {
            afresh = Screened::new(point, &mut sweep, stated.clone(), has_time, None);
            &afresh
        }
    };
    all.found.extend(&strains.found);
    all.worsened.extend(&strains.worsened);
    all.unchecked.extend(&strains.unchecked);
    if pairs.is_empty() {
        return;
    }
    let (misses, mut pairs) = (
        Misses::new(point, stated, &Outage::default()),
        pairs.clone(),
    );
    let given = (point, stated, &misses);
    pairs.sort_by(|a, b| a.place.cmp(&b.place).then(b.worst.total_cmp(&a.worst)));
    let branches = pairs.chunk_by(|a, b| a.place == b.place);
    let first = branches.clone().flat_map(|it| it.iter().take(TRIED_FIRST));
    try_trips(given, &mut sweep, first, has_time, all);
    let found = all.found.clone();
    let others = branches.flat_map(|pairs| {
        let own = found.iter().filter(|it| it.place == pairs[0].place);
        let worst = own.map(|it| it.worst / it.rating).fold(0.0, f64::max);
        let others = pairs.iter().skip(TRIED_FIRST);
        others.filter(move |it| it.worst / it.rating > worst)
    });
    try_trips(given, &mut sweep, others, has_time, all);
}

/// The MVA that the worst miss adds to each pair of a contingency and a place, if it adds any. Takes their loadings with none.
pub fn room_after_trips(
    point: &Point,
    sweep: &mut Sweep,
    stated: &Stated,
    pairs: BTreeMap<(usize, usize), f64>,
) -> Vec<((usize, usize), f64)> {
    let Some(stated) = (!pairs.is_empty())
        .then(|| stated.on_island(point))
        .flatten()
    else {
        return Vec::new();
    };
    // With no room to spare, any miss strains it.
    let pairs = Vec::from_iter(pairs.into_iter().map(|((trip, place), planned)| Strain {
        place,
        contingency: Some(trip),
        planned,
        worst: planned,
        rating: planned,
    }));
    let (misses, mut all) = (
        Misses::new(point, &stated, &Outage::default()),
        Strains::default(),
    );
    try_trips(
        (point, &stated, &misses),
        sweep,
        pairs.iter(),
        &|| true,
        &mut all,
    );
    let room = |it: Strain| Some(((it.contingency?, it.place), it.worst - it.planned));
    Vec::from_iter(all.found.into_iter().filter_map(room))
}

/// A strain whose `worst` is still an estimate, and the power flow that settles it.
type Doubtful<'a> = (Strain, Option<Trial<'a>>);

/// Takes the intact grid's misses.
fn try_trips<'a>(
    (point, stated, misses): (&Point, &Stated, &Misses),
    sweep: &mut Sweep,
    pairs: impl Iterator<Item = &'a Strain>,
    has_time: &dyn Fn() -> bool,
    all: &mut Strains,
) {
    let mut by_trip = BTreeMap::<_, Vec<_>>::new();
    for pair in pairs {
        by_trip.entry(pair.contingency).or_default().push(*pair);
    }
    for (contingencies, trials) in point.in_batches(by_trip.keys().flatten().copied()) {
        if !has_time() {
            all.unchecked.extend(contingencies);
            continue;
        }
        sweep.solve(&trials);
        let mut doubtful = Vec::new();
        for (lane, (contingency, trial)) in contingencies.iter().zip(&trials).enumerate() {
            // One with no power flow has an alarm of its own.
            if !sweep.is_solved[lane] {
                continue;
            }
            let linear = Linear::new(point, trial, |bus| sweep.change(lane, bus));
            let is_plain = trial.outage.generators.is_empty() && trial.outage.lost.is_empty();
            let own = (!is_plain).then(|| Misses::new(point, stated, trial.outage));
            let misses = own.as_ref().unwrap_or(misses);
            for pair in &by_trip[&Some(*contingency)] {
                let corner = misses.worst(&linear, pair.place);
                let worst = corner.flow.norm();
                doubtful.extend(Strain { worst, ..*pair }.at(misses, &corner, trial));
            }
        }
        settle(sweep, doubtful, all);
    }
}

/// Notes those that are strained, and returns all. A miss that leaves no power flow counts for its bound.
pub(super) fn settle(sweep: &mut Sweep, doubtful: Vec<Doubtful>, all: &mut Strains) -> Vec<Strain> {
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
        sweep.solve(trials);
        settled.extend(strains.iter().enumerate().map(|(lane, it)| Strain {
            worst: match sweep.is_solved[lane] {
                true => loading(sweep.flow(lane, it.place)),
                false => it.bound(),
            },
            ..*it
        }));
    }
    // A trip that overloads one even at the setpoints has an alarm of its own.
    let is_strained = |it: &&Strain| (it.planned..it.worst).contains(&(SECURE * it.rating));
    all.found.extend(settled.iter().filter(is_strained));
    settled
}

pub(super) fn bound(planned: f64, estimate: f64) -> f64 {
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

    pub(super) fn bound(&self) -> f64 {
        bound(self.planned, self.worst)
    }

    /// `None` if the corner is well within the rating.
    pub(super) fn at<'a>(
        self,
        misses: &Misses,
        corner: &Corner,
        trial: &Trial<'a>,
    ) -> Option<Doubtful<'a>> {
        (self.bound() > SECURE * self.rating).then(|| (self, misses.trial_at(corner, trial)))
    }
}
