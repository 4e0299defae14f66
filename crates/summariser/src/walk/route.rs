//! The order in which periods are proved. It is the same on any number of threads, and so is the summary.
//!
//! The day is cut into *stretches*, each with a *post* in its middle. Only the middle stretch's post
//! starts cold. Copies of its warm lanes leap to the other posts, and from each post one leg goes each way.

use std::collections::VecDeque;
use std::ops::Range;

use super::Stance;
use super::retries::LEG_RETRIES;
use crate::poles::Pole;

/// The most periods in a stretch. A day has eight.
pub const STRETCH: usize = 12;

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
        let mut leg = Self {
            stance,
            steps: periods.iter().map(|&period| (period, None)).collect(),
            next: periods.len() / 2,
        };
        let own = leg.stretch();
        leg.next = match periods.len() > STRETCH {
            true => own.start + own.len() / 2,
            false => 0,
        };
        leg
    }

    /// The places of each stretch's steps.
    fn stretches(&self) -> impl DoubleEndedIterator<Item = Range<usize>> + use<> {
        let (steps, count) = (self.steps.len(), self.steps.len().div_ceil(STRETCH));
        (0..count).map(move |index| index * steps / count..(index + 1) * steps / count)
    }

    /// Those of the stretch that it stands in.
    pub fn stretch(&self) -> Range<usize> {
        (self.stretches().find(|it| it.contains(&self.next))).unwrap_or_default()
    }

    /// Takes off every stretch but its own, as legs that leap to their posts.
    pub fn leap(&mut self) -> Vec<Self> {
        let (own, mut legs) = (self.stretch(), Vec::new());
        for other in self.stretches().rev().filter(|it| *it != own) {
            let (next, steps) = (other.len() / 2, self.steps.drain(other).collect());
            legs.extend(self.branch(steps).map(|leg| Self { next, ..leg }));
        }
        self.next -= own.start;
        legs
    }

    /// Takes off the next step, once it is done. Returns a leg for any that lie behind it.
    pub fn pass(&mut self) -> Option<Self> {
        let behind = self.steps.drain(..self.next).rev().collect();
        self.steps.pop_front();
        self.next = 0;
        self.branch(behind)
    }

    fn branch(&self, steps: VecDeque<Step>) -> Option<Self> {
        (!steps.is_empty()).then(|| Self {
            stance: Stance {
                retries: LEG_RETRIES,
                ..self.stance.clone()
            },
            steps,
            next: 0,
        })
    }
}
