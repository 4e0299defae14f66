//! The order in which periods are proved. It is the same on any number of threads, and so is the summary.
//!
//! Only the middle period starts cold. From there one leg each way leaps from *post* to post, and leaves
//! a copy of its warm lanes at each. Further legs take those to the periods between the posts.

use std::collections::VecDeque;

use super::Stance;
use crate::poles::Pole;

/// The most periods from one post to the next.
pub const LEAP: usize = 14;

/// A period that is yet to be proved, with its poles once those are traced.
pub type Step = (usize, Option<Vec<Pole>>);

/// Some periods in the order of their distance from where a walk stands.
pub(super) struct Leg {
    pub stance: Stance,
    pub steps: VecDeque<Step>,
    /// The place of the step to take next.
    pub next: usize,
}

impl Leg {
    pub fn first(stance: Stance, periods: &[usize]) -> Self {
        Self {
            stance,
            steps: periods.iter().map(|&period| (period, None)).collect(),
            next: if periods.len() > LEAP {
                periods.len() / 2
            } else {
                0
            },
        }
    }

    /// Takes off the next step, once it is done. Returns the legs that part from this one there.
    pub fn pass(&mut self) -> Vec<Self> {
        let behind = self.steps.drain(..self.next).rev().collect();
        self.steps.pop_front();
        self.next = 0;
        let mut back = self.branch(behind);
        let near = [self.plan_leap(), back.as_mut().and_then(Self::plan_leap)];
        near.into_iter().chain([back]).flatten().collect()
    }

    /// Aims a long leg at its next post. Returns a leg for the periods that are nearer to this one.
    fn plan_leap(&mut self) -> Option<Self> {
        (self.steps.len() > LEAP).then_some(())?;
        let near = self.steps.drain(..LEAP / 2).collect();
        self.next = LEAP - LEAP / 2 - 1;
        self.branch(near)
    }

    fn branch(&self, steps: VecDeque<Step>) -> Option<Self> {
        (!steps.is_empty()).then(|| Self {
            stance: self.stance.clone(),
            steps,
            next: 0,
        })
    }
}
