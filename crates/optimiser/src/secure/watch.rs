//! What the checks of one period have taught: which contingencies matter, and the guards against them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use super::check::{Checked, SECURE, check};
use super::guard::{Guard, Key, Side, Subject};
use super::lesson::learn;
use super::reserve::Room;
use crate::network::Model;
use crate::outage::{Point, Sweep, Topology};
use crate::{GridState, Hurry, Outlook};

/// With no more branches times contingencies than this, every review checks them all.
pub const SLIGHT_WORK: usize = 200_000;

pub struct Watch {
    pub(super) topology: Arc<Topology>,
    learnt: Mutex<Learnt>,
}

#[derive(Default)]
pub(super) struct Learnt {
    /// Besides those that have guards.
    pub suspects: BTreeSet<usize>,
    /// The guards of flows and transfers, and the needs that those of the reserve follow from.
    pub fitted: BTreeMap<Key, Guard>,
    /// What they limited after the last check, if there has been one.
    pub noted: Option<BTreeSet<Subject>>,
    /// Whether they are still changing when the solve should be near its end.
    pub is_restless: bool,
    /// In order of their keys.
    pub guards: Arc<[Guard]>,
}

impl Learnt {
    /// The contingencies whose causes are well above what was found to leave a power flow.
    pub fn hopeless(&self, point: &Point) -> BTreeSet<usize> {
        let is_passed =
            |it: &&Guard| matches!(it.key.1, Subject::Transfer(_)) && it.share(point) > SECURE;
        self.fitted
            .values()
            .filter(is_passed)
            .map(|it| it.key.0)
            .collect()
    }

    pub fn post_guards(&mut self, point: &Point) {
        let fitted = self.fitted.values();
        let is_need = |it: &&Guard| matches!(it.key.1, Subject::Need(_));
        let mut guards = Vec::from_iter(fitted.clone().filter(|it| !is_need(it)).cloned());
        for side in [Side::Up, Side::Down] {
            let needs = fitted.clone().filter(|it| it.key.1 == Subject::Need(side));
            guards.extend(Room::new(point).guards(side, &Vec::from_iter(needs)));
        }
        guards.sort_by_key(|it| it.key);
        self.guards = guards.into();
    }
}

/// What to check.
#[derive(Clone, Copy, PartialEq)]
pub enum Review<'a> {
    /// Besides the period's own.
    Suspects(&'a [usize]),
    All,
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
    pub(super) fn new(topology: Arc<Topology>) -> Self {
        let learnt = Mutex::default();
        Self { topology, learnt }
    }

    pub(super) fn learnt(&self) -> MutexGuard<'_, Learnt> {
        self.learnt.lock().expect("no holder panics")
    }

    pub fn set_restless(&self, is_restless: bool) {
        self.learnt().is_restless = is_restless;
    }

    pub fn guards(&self) -> Arc<[Guard]> {
        self.learnt().guards.clone()
    }

    pub(super) fn point<'a>(
        &'a self,
        model: &Model<'a>,
        outlook: &Outlook,
        state: &'a GridState,
    ) -> Point<'a> {
        Point::new(
            (model.grid, &self.topology),
            outlook,
            &model.rules.responses,
            state,
        )
    }

    /// Checks a dispatch, and learns from that.
    pub fn review(
        &self,
        model: &Model,
        outlook: &Outlook,
        state: &GridState,
        review: Review,
        haste: Hurry,
    ) -> (News, Checked) {
        let point = &self.point(model, outlook, state);
        let (mut learnt, mut sweep) = (self.learnt(), Sweep::new(point));
        let keys = Vec::from_iter(learnt.fitted.keys().copied());
        let (count, mut all) = (self.topology.outages.len(), learnt.suspects.clone());
        if review == Review::All || count * model.grid.branches.len() <= SLIGHT_WORK {
            learnt.suspects.clear();
            all = (0..count).collect();
        }
        all.extend(keys.iter().map(|it| it.0));
        if let Review::Suspects(others) = review {
            all.extend(others);
        }
        if review != Review::All {
            all = &all - &learnt.hopeless(point);
        }
        let mut found = check(point, &mut sweep, all.into_iter(), &keys, haste);
        let mut news = learn(&mut learnt, point, &mut sweep, &found);
        found.responses = found
            .responses
            .extract_if(.., |it| it.excess.is_some())
            .collect();
        let broken = learnt.fitted.values().filter(|it| it.share(point) > SECURE);
        let missing = found.responses.iter().filter_map(|it| Some(it.excess?.1));
        news.excess = broken
            .map(|it| it.weight * it.excess(it.fit.at(point)))
            .sum::<f64>()
            + missing.fold(0.0, f64::max);
        learnt.post_guards(point);
        news.is_changed |= news.surprise > 0.0;
        (news, found)
    }
}
