//! The order in which periods are proved. It is the same on any number of threads, and so is the summary.
//!
//! The day is cut into *stretches*, each with a *post* in its middle. Only the middle stretch's post
//! starts cold. Copies of its warm lanes leap to the other posts, and from each post one leg goes each way.

use std::collections::VecDeque;
use std::ops::Range;

use super::Stance;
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

    /// Takes off the next step, once it is done. Returns the legs that part from this one there.
    pub fn pass(&mut self) -> Vec<Self> {
        let (own, mut legs) = (self.stretch(), Vec::new());
        for other in self.stretches().rev().filter(|it| *it != own) {
            let (next, steps) = (other.len() / 2, self.steps.drain(other).collect());
            legs.extend(self.branch(steps).map(|leg| Self { next, ..leg }));
        }
        let behind = self.steps.drain(..self.next - own.start).rev().collect();
        self.steps.pop_front();
        self.next = 0;
        legs.extend(self.branch(behind));
        legs
    }

    fn branch(&self, steps: VecDeque<Step>) -> Option<Self> {
        (!steps.is_empty()).then(|| Self {
            stance: self.stance.clone(),
            steps,
            next: 0,
        })
    }
}
