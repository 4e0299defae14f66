//! What one check teaches: which contingencies to suspect, and which guards to add or to fit again.

use std::collections::{BTreeMap, BTreeSet};

use super::check::{AIMED, Checked, Hit, Response, check};
use super::fit::fits;
use super::guard::{Guard, Key, Side, Subject};
use super::reserve::Room;
use super::transfer::transfers;
use super::watch::{Learnt, News};
use crate::margin::Margins;
use crate::outage::{Point, Sweep};
use crate::transmission::SECURE;
use crate::{Haste, Hurry};

/// A loading gets a guard from this share of its rating.
const GUARDED: f32 = 0.85;
/// For each branch, and for the reserve each way: how many of the worst contingencies are suspects,
/// how many get guards before they break a limit, and how many at most.
const SUSPECTS: usize = 5;
const FORESEEN: usize = 3;
const MOST_GUARDED: usize = 24;
/// A guard that binds may be out by this share of its rating, and this share of any excess.
const DRIFT: [f64; 2] = [1e-3, 0.05];
/// A guard is clearly broken at this share of its limit.
const CLEARLY_BROKEN: f64 = 1.01;
/// After so many times that, its slopes are fitted again too.
const FAR_DRIFTS: f64 = 10.0;
/// Once a solve is restless, an error is corrected only if it is so many times that and unsafe, and by this multiple.
const RESTLESS_DRIFTS: f64 = 1.8;
const OVERSHOOT: f64 = 1.5;
/// The most contingencies with no power flow that get guards at once.
const MOST_TRANSFERS: usize = 16;
/// The most that are suspects only for being hard to solve.
const MOST_HARD: usize = 32;
/// A need under this share of the largest gets this weight once it lacks reserve: more than all the others have.
const SLIGHT_NEED: f64 = 0.1;
const SLIGHT_WEIGHT: f64 = MOST_GUARDED as f64 + 1.0;

/// Those of these contingencies that are among the worst for some limit.
pub fn suspects(
    point: &Point,
    margins: &Margins,
    contingencies: impl Iterator<Item = usize>,
    haste: Hurry,
) -> BTreeSet<usize> {
    let found = check(
        point,
        &mut Sweep::new(point),
        contingencies,
        (&[], margins),
        haste,
    );
    let branches = found.hits.chunk_by(|a, b| a.place == b.place);
    let worst = branches.flat_map(|it| it.iter().take(FORESEEN));
    let responses = found.responses.iter().map(|it| it.contingency);
    let largest = responses
        .clone()
        .take(FORESEEN)
        .chain(responses.rev().take(FORESEEN));
    (worst.map(|it| it.contingency as usize))
        .chain(largest)
        .chain(found.hard.into_iter().take(MOST_HARD))
        .collect()
}

pub fn learn(
    learnt: &mut Learnt,
    point: &Point,
    sweep: &mut Sweep,
    found: &Checked,
    haste: Hurry,
) -> News {
    learnt.suspects.extend(found.hard.iter().take(MOST_HARD));
    let lost = learnt
        .fitted
        .values()
        .filter(|it| it.share(point) > CLEARLY_BROKEN);
    let lost = lost.map(|it| it.key.0).collect();
    let mut lesson = Lesson {
        lost,
        learnt,
        point,
        room: Room::new(point),
        news: News::default(),
        wanted: BTreeSet::new(),
        slight: Vec::new(),
    };
    lesson.follow_drifts(found);
    lesson.guard_flows(&found.hits);
    lesson.guard_audited();
    lesson.guard_reserve(found, Side::Up);
    lesson.guard_reserve(found, Side::Down);
    lesson.guard_transfers(sweep, &found.unsolved, haste);
    lesson.finish(sweep, haste)
}

struct Lesson<'a> {
    learnt: &'a mut Learnt,
    point: &'a Point<'a>,
    room: Room<'a>,
    news: News,
    /// The contingencies that the guards knew to be unsecured, so that nothing they do is a surprise.
    lost: BTreeSet<usize>,
    /// What is to be fitted.
    wanted: BTreeSet<Key>,
    /// The needs among those that come before the large ones.
    slight: Vec<Key>,
}

impl Lesson<'_> {
    /// A guard that binds is left alone while it is near enough, or the solve would never end.
    fn follow_drifts(&mut self, found: &Checked) {
        let mw = |at: Option<&Response>| at.map_or(0.0, |it| it.mw);
        let largest = [mw(found.responses.first()), -mw(found.responses.last())];
        let short = found.responses.iter().filter(|it| it.excess.is_some());
        let short = BTreeSet::from_iter(short.map(|it| it.contingency));
        for (key, &truth) in &found.values {
            let guard = self.learnt.fitted.get_mut(key).expect("it was asked for");
            let fitted = guard.fit.at(self.point);
            let (error, drift, matters, is_broken) = match (key.1, guard.radius) {
                (Subject::Need(side), _) => {
                    let [truth, fitted] = [truth, fitted].map(|it| side.sign() * it.re);
                    let is_short = short.contains(&key.0);
                    let matters = is_short || fitted.max(truth) >= largest[side as usize];
                    (truth - fitted, self.room.margin(fitted), matters, is_short)
                }
                (_, radius) => {
                    let within = guard.within(&self.learnt.margins, self.point).margin;
                    let (radius, [truth, fitted]) =
                        (radius.unwrap_or(0.0), [truth, fitted].map(|it| it.norm()));
                    let drift =
                        DRIFT[0] * radius + DRIFT[1] * (fitted.min(truth) - radius).max(0.0);
                    let secure = SECURE / AIMED * radius;
                    let breaks =
                        |margin| truth + margin > secure && fitted + margin <= radius + drift;
                    (
                        truth - fitted,
                        drift,
                        fitted.max(truth) + within > radius - drift,
                        breaks(0.0) || breaks(within),
                    )
                }
            };
            // Among many equal optima each new fit moves the dispatch again. So in the end it errs on the safe side.
            let is_restless = self.learnt.is_restless;
            let is_lost = self.lost.contains(&key.0);
            let (matters, is_broken) =
                (matters && !(is_lost && error > 0.0), is_broken && !is_lost);
            if is_lost && error > 0.0 && guard.share(self.point) <= CLEARLY_BROKEN {
                continue;
            }
            let is_out = if is_restless {
                error > RESTLESS_DRIFTS * drift || is_broken && error > 0.0
            } else {
                error.abs() > drift
            };
            if is_out {
                guard.fit.offset += (truth - fitted) * if is_restless { OVERSHOOT } else { 1.0 };
                self.news.is_changed |= matters;
                self.news.surprise += if is_broken { error.max(0.0) } else { 0.0 };
            }
            if matters && !is_restless && error.abs() > FAR_DRIFTS * drift {
                self.wanted.insert(*key);
            }
        }
    }

    /// Takes the contingencies that bear on one limit, from the worst, each with its excess if it
    /// breaks that. Guarding against the worst mostly mends the rest, so few get guards at first.
    fn guard(
        &mut self,
        subjects: &[Subject],
        has: usize,
        worst: impl Iterator<Item = (usize, bool, Option<f64>)>,
    ) {
        let mut places = has.max(FORESEEN).min(MOST_GUARDED.saturating_sub(has));
        for (rank, (contingency, is_near, excess)) in worst.enumerate() {
            let is_new = !self.learnt.fitted.contains_key(&(contingency, subjects[0]))
                && !self.lost.contains(&contingency);
            if rank < has + SUSPECTS.saturating_sub(has.min(FORESEEN)) {
                self.learnt.suspects.insert(contingency);
            } else if places == 0 {
                break;
            }
            if is_new && places > 0 && (excess.is_some() || is_near && rank < FORESEEN) {
                places -= 1;
                self.wanted
                    .extend(subjects.iter().map(|it| (contingency, *it)));
                self.news.surprise += excess.unwrap_or(0.0);
            }
        }
    }

    fn guard_flows(&mut self, hits: &[Hit]) {
        let mut counts = BTreeMap::new();
        for (_, subject) in self.learnt.fitted.keys() {
            *counts.entry(*subject).or_insert(0) += 1;
        }
        for hits in hits.chunk_by(|a, b| a.place == b.place) {
            let place = hits[0].place as usize;
            let (subjects, mva) = (
                [0, 1].map(|end| Subject::Flow(place, end)),
                self.point.grid.rating_after_trips(place),
            );
            let worst = hits.iter().map(|it| {
                let share = f64::from(it.share);
                let excess = (share > SECURE).then_some((share - AIMED) * mva);
                (it.contingency as usize, it.with_misses > GUARDED, excess)
            });
            self.guard(
                &subjects,
                counts.get(&subjects[0]).copied().unwrap_or(0),
                worst,
            );
        }
    }

    /// An audit found these short of room, whatever a check makes of them.
    fn guard_audited(&mut self) {
        let (learnt, topology) = (&mut *self.learnt, self.point.topology);
        for (contingency, place) in learnt.margins.audited_trips() {
            let keys = [0, 1].map(|end| (contingency, Subject::Flow(place, end)));
            if topology.is_closed[place] {
                learnt.suspects.insert(contingency);
                (self.wanted).extend(keys.iter().filter(|it| !learnt.fitted.contains_key(it)));
            }
        }
    }

    fn guard_reserve(&mut self, found: &Checked, side: Side) {
        let subject = Subject::Need(side);
        let has = self
            .learnt
            .fitted
            .keys()
            .filter(|it| it.1 == subject)
            .count();
        let mut worst = Vec::from_iter(
            found
                .responses
                .iter()
                .filter(|it| side.sign() * it.mw > 0.0),
        );
        if side == Side::Down {
            worst.reverse();
        }
        // Large needs that can't be met would take all of the room, and all of the guards.
        let most_mw = SLIGHT_NEED
            * worst
                .first()
                .filter(|_| has > 0)
                .map_or(0.0, |it| it.mw.abs());
        let slight = worst
            .iter()
            .filter(|it| it.mw.abs() < most_mw && it.excess.is_some());
        for it in slight.take(FORESEEN) {
            let key = (it.contingency, subject);
            if self
                .learnt
                .fitted
                .get(&key)
                .is_none_or(|it| it.weight == 1.0)
            {
                self.wanted.insert(key);
                self.slight.push(key);
                self.news.is_changed = true;
            }
        }
        let worst = worst
            .iter()
            .map(|it| (it.contingency, true, it.excess.map(|it| it.1)));
        self.guard(&[subject], has, worst);
    }

    fn guard_transfers(&mut self, sweep: &mut Sweep, unsolved: &[usize], haste: Hurry) {
        // Where the last limit could not be kept, a lower one is no use.
        let hopeless = self.learnt.hopeless(self.point);
        let (point, fitted) = (self.point, &mut self.learnt.fitted);
        for &contingency in unsolved
            .iter()
            .filter(|it| !hopeless.contains(it))
            .take(MOST_TRANSFERS)
            .take_while(|_| haste() < Haste::Overdue)
        {
            let is_again = fitted
                .keys()
                .any(|it| it.0 == contingency && matches!(it.1, Subject::Transfer(_)));
            for guard in transfers(point, sweep, contingency, is_again) {
                if let Some(deferred) = &mut self.learnt.deferred {
                    deferred.insert(guard.key, guard);
                    continue;
                }
                self.news.surprise += guard.excess(guard.fit.at(point)).max(0.0);
                fitted.insert(guard.key, guard);
            }
        }
    }

    fn finish(mut self, sweep: &mut Sweep, haste: Hurry) -> News {
        for (key, fit) in fits(self.point, sweep, &self.wanted, haste) {
            let radius = match key.1 {
                Subject::Flow(place, _) => Some(AIMED * self.point.grid.rating_after_trips(place)),
                _ => None,
            };
            // If the branch never came near its rating before, this was secure then.
            let was_secure = self
                .learnt
                .noted
                .as_ref()
                .is_some_and(|it| !it.contains(&key.1));
            let new = || Guard {
                least_share: if was_secure { 0.0 } else { f64::INFINITY },
                ..Guard::new(key, Default::default(), radius)
            };
            let is_new = !self.learnt.fitted.contains_key(&key);
            let guard = self.learnt.fitted.entry(key).or_insert_with(new);
            guard.fit = fit;
            // Only its fit shows that a flow which keeps its rating lacks room.
            let within = guard.within(&self.learnt.margins, self.point);
            if is_new
                && guard.share(self.point) <= SECURE / AIMED
                && within.share(self.point) > SECURE
            {
                self.news.surprise += within.excess(within.fit.at(self.point));
            }
            if self.slight.contains(&key) {
                guard.weight = SLIGHT_WEIGHT;
            }
        }
        for guard in self.learnt.fitted.values_mut() {
            guard.least_share = guard.least_share.min(guard.share(self.point));
        }
        self.learnt.noted = Some(self.learnt.fitted.keys().map(|it| it.1).collect());
        self.news
    }
}
