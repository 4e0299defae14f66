//! What the checks of one period have taught: which contingencies matter, and the guards against them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use super::check::{Checked, check, check_with_audit};
use super::guard::{Guard, Key, Side, Subject};
use super::lesson::learn;
use super::misses::correct_room;
use super::reserve::{NEED_SHARE, Room};
use crate::audit::Stated;
use crate::conditions::Conditions;
use crate::flood::is_flooded;
use crate::margin::Margins;
use crate::network::Model;
use crate::outage::{Point, Sweep, Topology};
use crate::transmission::SECURE;
use crate::{GridState, Haste, Hurry, Outlook, Rules, Transmission};

/// With no more branches times contingencies than this, every review checks them all.
pub const SLIGHT_WORK: usize = 200_000;

pub struct Watch {
    islands: Arc<[Topology]>,
    /// For each of them.
    learnt: Mutex<Vec<Learnt>>,
}

/// What a period's watch had learnt on each island, for a day with the same equipment and contingencies.
#[derive(Clone)]
pub struct Memory {
    islands: Arc<[Topology]>,
    learnt: Vec<Learnt>,
}

#[derive(Clone, Default)]
pub(super) struct Learnt {
    /// Besides those that have guards.
    pub suspects: BTreeSet<usize>,
    /// The guards of flows and transfers, and the needs that those of the reserve follow from.
    pub fitted: BTreeMap<Key, Guard>,
    /// What they limited after the last check, if there has been one.
    pub noted: Option<BTreeSet<Subject>>,
    /// Whether they are still changing when the solve should be near its end.
    pub is_restless: bool,
    /// If it is too late to take them in, the new limits on transfers that are left to the next cycle.
    pub deferred: Option<BTreeMap<Key, Guard>>,
    /// In order of their keys.
    pub guards: Arc<[Guard]>,
    pub margins: Margins,
}

impl Learnt {
    /// The contingencies whose causes are well above what was found to leave a power flow.
    pub fn hopeless(&self, point: &Point) -> BTreeSet<usize> {
        let is_passed =
            |it: &&Guard| matches!(it.key.1, Subject::Transfer(_)) && it.share(point) > SECURE;
        self.fitted
            .values()
            .filter(is_passed)
            .chain(self.deferred.iter().flat_map(BTreeMap::values))
            .map(|it| it.key.0)
            .collect()
    }

    pub fn post_guards(&mut self, point: &Point) {
        let fitted = self.fitted.values();
        let is_need = |it: &&Guard| matches!(it.key.1, Subject::Need(_));
        let mut guards = Vec::from_iter(
            fitted
                .clone()
                .filter(|it| !is_need(it))
                .map(|it| it.within(&self.margins, point)),
        );
        for side in [Side::Up, Side::Down] {
            let needs = fitted.clone().filter(|it| it.key.1 == Subject::Need(side));
            guards.extend(Room::new(point).guards(side, &Vec::from_iter(needs)));
        }
        guards.sort_by_key(|it| it.key);
        self.guards = guards.into();
    }
}

/// What to check.
#[derive(Clone, Copy)]
pub enum Review<'a> {
    /// Besides the period's own.
    Suspects(&'a [usize]),
    /// With the misses that the dispatch will be audited for, if any.
    All(Option<&'a Stated>),
}

/// What a check found that the guards had not foreseen.
#[derive(Clone, Copy, Default)]
pub struct News {
    /// Whether they have changed enough to move the optimum.
    pub is_changed: bool,
    /// The MVA by which limits would be broken that they had taken as kept, and that they now cover.
    pub surprise: f64,
    /// The MVA by which the dispatch breaks them as they now are, at the full penalty.
    pub excess: f64,
}

impl Watch {
    pub(super) fn new(islands: Arc<[Topology]>, margins: &Margins) -> Self {
        let nothing = |_| Learnt {
            margins: margins.clone(),
            ..Learnt::default()
        };
        let learnt = Mutex::new(islands.iter().map(nothing).collect());
        Self { islands, learnt }
    }

    pub(super) fn island(&self, rank: usize) -> &Topology {
        &self.islands[rank]
    }

    pub fn memory(&self) -> Memory {
        Memory {
            islands: self.islands.clone(),
            learnt: self.learnt().clone(),
        }
    }

    /// Its guards keep room for the outlook's margins, as they would at this dispatch.
    pub fn recalled(
        memory: &Memory,
        given: (&Transmission, &Rules),
        outlook: &Conditions,
        state: &GridState,
    ) -> Self {
        let Memory { islands, learnt } = memory.clone();
        let learnt = learnt.into();
        let watch = Self { islands, learnt };
        watch.each(given, outlook, state, |_, point, learnt| {
            (learnt.margins, learnt.is_restless) = (outlook.margins.clone(), false);
            learnt.post_guards(point);
        });
        watch
    }

    fn learnt(&self) -> MutexGuard<'_, Vec<Learnt>> {
        self.learnt.lock().expect("no holder panics")
    }

    pub fn set_restless(&self, is_restless: bool) {
        self.learnt()
            .iter_mut()
            .for_each(|it| it.is_restless = is_restless);
    }

    pub fn defer_transfers(&self) {
        self.learnt()
            .iter_mut()
            .for_each(|it| _ = it.deferred.get_or_insert_default());
    }

    /// The contingencies that have guards, some more than once.
    pub fn guarded(&self) -> Vec<usize> {
        self.learnt()
            .iter()
            .flat_map(|it| it.fitted.keys().map(|key| key.0))
            .collect()
    }

    /// The same for those that have conceded ones.
    pub fn conceded(&self) -> Vec<usize> {
        let learnt = self.learnt();
        let guards = learnt.iter().flat_map(|it| it.fitted.values());
        Vec::from_iter(guards.filter(|it| it.is_conceded()).map(|it| it.key.0))
    }

    /// For each guard of a flow: its contingency and its branch's place, and the loading that it expects of the worst miss.
    pub fn with_misses(
        &self,
        model: &Model,
        outlook: &Outlook,
        state: &GridState,
    ) -> Vec<((usize, usize), f64)> {
        let islands = self.each(
            (model.grid, model.rules),
            outlook,
            state,
            |_, point, learnt| {
                Vec::from_iter(learnt.fitted.values().filter_map(|it| match it.key {
                    (contingency, Subject::Flow(place, _)) => {
                        let margin = it.margin(&learnt.margins.of_branches(), point);
                        Some(((contingency, place), margin.worst(it.fit.at(point))))
                    }
                    _ => None,
                }))
            },
        );
        islands.concat()
    }

    /// In order of their keys.
    pub fn guards(&self) -> Arc<[Guard]> {
        let learnt = self.learnt();
        if let [only] = &learnt[..] {
            return only.guards.clone();
        }
        let mut all = Vec::from_iter(learnt.iter().flat_map(|it| it.guards.iter().cloned()));
        all.sort_by_key(|it| it.key);
        all.into()
    }

    /// Works on each island's part of a dispatch in turn, from the largest.
    pub(super) fn each<R>(
        &self,
        (grid, rules): (&Transmission, &Rules),
        outlook: &Outlook,
        state: &GridState,
        mut work: impl FnMut(usize, &Point, &mut Learnt) -> R,
    ) -> Vec<R> {
        let mut learnt = self.learnt();
        let islands = self.islands.iter().zip(learnt.iter_mut()).enumerate();
        let each = islands.map(|(rank, (island, learnt))| {
            work(
                rank,
                &Point::new((grid, island), outlook, &rules.responses, state),
                learnt,
            )
        });
        each.collect()
    }

    /// Checks a dispatch, and learns from that. Also returns what it found on each island.
    pub fn review(
        &self,
        model: &Model,
        outlook: &Outlook,
        state: &GridState,
        review: Review,
        haste: Hurry,
    ) -> (News, Vec<Checked>) {
        let (mut all, is_flooded) = (News::default(), is_flooded(model.grid, outlook, state));
        let found = self.each(
            (model.grid, model.rules),
            outlook,
            state,
            |_, point, learnt| {
                let (news, found) = learnt.review(point, (review, is_flooded), haste);
                all.is_changed |= news.is_changed || news.surprise > 0.0;
                all.surprise += news.surprise;
                all.excess += news.excess;
                found
            },
        );
        (all, found)
    }
}

impl Learnt {
    fn review(
        &mut self,
        point: &Point,
        (review, is_flooded): (Review, bool),
        haste: Hurry,
    ) -> (News, Checked) {
        let is_whole = matches!(review, Review::All(_));
        if is_flooded && !is_whole {
            return Default::default();
        }
        let (studied, mut sweep) = (&point.topology.studied, Sweep::new(point));
        let keys = Vec::from_iter(self.fitted.keys().copied());
        let mut all = self.suspects.clone();
        if is_whole || studied.len() * point.grid.branches.len() <= SLIGHT_WORK {
            self.suspects.clear();
            all = studied.iter().copied().collect();
        }
        all.extend(keys.iter().map(|it| it.0));
        if let Review::Suspects(others) = review {
            all.extend(others.iter().filter(|it| studied.binary_search(it).is_ok()));
            all = &all - &self.hopeless(point);
        }
        let stated = match review {
            Review::All(Some(stated)) if all.len() == studied.len() => stated.on_island(point),
            _ => None,
        };
        let given = (&keys[..], &self.margins);
        let mut found = match stated {
            Some(stated) => check_with_audit(point, &mut sweep, stated, given, haste),
            None => check(point, &mut sweep, all.into_iter(), given, haste),
        };
        if is_flooded {
            found.responses.retain(|it| it.excess.is_some());
            return (News::default(), found);
        }
        let mut news = learn(self, point, &mut sweep, &found, haste);
        let has_room = point.grid.is_large() && self.margins.are_needed();
        if has_room && !is_whole && haste() < Haste::Spent {
            correct_room(self, (point, &mut sweep), &found, &mut news);
        }
        found.responses = found
            .responses
            .extract_if(.., |it| it.excess.is_some())
            .collect();
        let broken = self.fitted.values().filter(|it| it.share(point) > SECURE);
        let missing = found.responses.iter().filter_map(|it| {
            let side = if it.mw > 0.0 { Side::Up } else { Side::Down };
            let need = self.fitted.get(&(it.contingency, Subject::Need(side)))?;
            Some(NEED_SHARE * need.weight * it.excess?.1)
        });
        news.excess = broken
            .map(|it| it.weight * it.excess(it.fit.at(point)))
            .sum::<f64>()
            + missing.fold(0.0, f64::max);
        self.post_guards(point);
        (news, found)
    }
}
