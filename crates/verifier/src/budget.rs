//! A limit on the work of proofs, for a caller that can't wait. It is counted and not timed, so every machine agrees.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use crate::Cause;

/// In visits to one bus for one witness. Its clones share it, and the default has no limit.
#[derive(Clone, Debug, Default)]
pub struct Budget(Option<Arc<Limit>>);

#[derive(Debug)]
struct Limit {
    left: AtomicI64,
    each_try: usize,
}

impl Budget {
    pub fn new(in_all: usize, each_try: usize) -> Self {
        let left = AtomicI64::new(in_all as i64);
        Self(Some(Arc::new(Limit { left, each_try })))
    }

    /// Pays for a try in advance. One that is too large costs nothing, so smaller ones may follow.
    pub(crate) fn afford(&self, visits: usize) -> Result<Tally<'_>, Cause> {
        if self.is_spent() || self.0.as_ref().is_some_and(|it| visits > it.each_try) {
            return Err(Cause::TooCostly);
        }
        self.spend(visits);
        Ok(Tally {
            budget: self,
            paid: visits,
            done: Cell::new(0),
        })
    }

    pub fn spend(&self, visits: usize) {
        if let Some(limit) = &self.0 {
            limit.left.fetch_sub(visits as i64, Relaxed);
        }
    }

    pub fn is_spent(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.left.load(Relaxed) < 0)
    }
}

/// The sweeps of one try. How many it needs isn't known in advance, so it pays for those beyond its estimate as it goes.
pub struct Tally<'a> {
    budget: &'a Budget,
    paid: usize,
    done: Cell<usize>,
}

impl Tally<'_> {
    pub fn add(&self, visits: usize) {
        self.done.set(self.done.get() + visits);
        let unpaid = self.done.get().saturating_sub(self.paid);
        self.budget.spend(unpaid.min(visits));
    }

    /// A try may always use what it paid for in advance.
    pub fn may_go_on(&self) -> Result<(), Cause> {
        match self.done.get() > self.paid && self.budget.is_spent() {
            true => Err(Cause::TooCostly),
            false => Ok(()),
        }
    }
}
