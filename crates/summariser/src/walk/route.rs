//! The order in which periods are proved. It is the same on any number of threads, and so is the summary.
//!
//! The day is cut into *stretches*, each with a *post* in its middle. Only the middle stretch's post
//! starts cold. Copies of its warm lanes leap to the other posts, and from each post one leg goes each way.
//! A post lets two more threads work, but costs as much as a period. So the harder the first period was, the more there are.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::Stance;
use super::retries::LEG_RETRIES;
use crate::poles::Key;

/// The most periods in a short stretch. A day has eight.
pub const STRETCH: usize = 12;
/// Longer ones, each with the most effort that it serves. Those come to at most about three seconds a day, and nine.
const LONG_STRETCHES: [(usize, usize); 2] = [(96, 300_000), (32, 700_000)];

/// A period that is yet to be proved, with the key to its poles once that is traced.
pub type Step = (usize, Option<Arc<Key>>);

/// Some periods in the order of their distance from where a walk stands.
pub(super) struct Leg {
    pub stance: Stance,
    pub steps: VecDeque<Step>,
    /// The place of the step to take next.
    pub next: usize,
    /// The most periods in one of its stretches.
    longest: usize,
    /// Whether it is a walk's first, and has yet to part with the other stretches.
    pub is_whole: bool,
}

impl Leg {
    pub fn first(stance: Stance, periods: &[usize]) -> Self {
        let mut leg = Self {
            stance,
            steps: periods.iter().map(|&period| (period, None)).collect(),
            next: periods.len() / 2,
            longest: STRETCH,
            is_whole: true,
        };
        let own = leg.stretch(STRETCH);
        leg.next = match periods.len() > STRETCH {
            true => own.start + own.len() / 2,
            false => 0,
        };
        leg
    }

    /// The places of each stretch's steps, if none has more than `longest`.
    fn stretches(&self, longest: usize) -> impl DoubleEndedIterator<Item = Range<usize>> + use<> {
        let (steps, count) = (self.steps.len(), self.steps.len().div_ceil(longest));
        (0..count).map(move |index| index * steps / count..(index + 1) * steps / count)
    }

    /// Those of the stretch that it stands in.
    pub fn stretch(&self, longest: usize) -> Range<usize> {
        (self.stretches(longest).find(|it| it.contains(&self.next))).unwrap_or_default()
    }

    /// Suits a walk's stretches to the `effort` of its first period: the tracer's steps, times the buses in one.
    pub fn pace(&mut self, effort: usize) {
        let long = LONG_STRETCHES.into_iter().find(|it| effort <= it.1);
        self.longest = long.map_or(STRETCH, |it| it.0);
    }

    /// Takes off every stretch but its own, as legs that leap to their posts.
    pub fn leap(&mut self) -> Vec<Self> {
        let (own, mut legs) = (self.stretch(self.longest), Vec::new());
        for other in self.stretches(self.longest).rev().filter(|it| *it != own) {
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
        // Short stretches would have brought as many.
        if self.longest > STRETCH && self.stance.retries < LEG_RETRIES {
            self.stance.retries += 1;
        }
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
            longest: self.longest,
            is_whole: false,
        })
    }
}
