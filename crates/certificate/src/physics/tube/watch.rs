//! The current limits that the tube alone doesn't clear.

use super::gain::Bounds;
use super::steady::Doubts;
use crate::physics::model::Rating;
use crate::physics::states::State;

/// Where a rating's F is.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    Row,
    /// Its place among its mesh's terminals.
    Terminal(usize),
    /// No term loses more than `most_loss` below it, before the gains.
    Lateral {
        most_loss: f32,
        doubts: Doubts,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Watched {
    pub rating: Rating,
    pub place: Place,
    /// The node that bounds its w, and the range of that w.
    pub node: usize,
    pub bounds: Bounds,
    /// The most that its F strays.
    pub stray: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Watchlist {
    pub ratings: Vec<Watched>,
    /// For each of those, and each batch.
    pub states: Vec<State>,
}

impl Watchlist {
    pub fn len(&self) -> usize {
        self.ratings.len()
    }

    pub fn clear(&mut self) {
        self.ratings.clear();
        self.states.clear();
    }

    pub fn push(&mut self, watched: Watched, states: impl Iterator<Item = State>) {
        self.ratings.push(watched);
        self.states.extend(states);
    }
}
