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
    Lateral(Inside),
}

/// A row of a lateral, and what comes from below it before the gains.
#[derive(Clone, Copy, Debug)]
pub struct Inside {
    /// Among its lateral's, from 1.
    pub row: usize,
    /// The most that any term loses, and the sum of |z| times η.
    pub most_loss: f32,
    pub per_square: f32,
    pub doubts: Doubts,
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
    pub relief: Relief,
}

impl Watched {
    /// For a mesh's rating.
    #[inline(always)]
    pub fn terminal(&self) -> usize {
        let Place::Terminal(terminal) = self.place else {
            unreachable!("a mesh watches only its terminals");
        };
        terminal
    }
}

/// A shortfall below a rating lowers its w only as far as it moves its F. Each pair is by kind of [`Doubts`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Relief {
    /// The span from surplus to shortfall that reaches its row through branches alone.
    pub spans: [f32; 2],
    /// Its row's.
    pub resistance: f32,
    /// How much less forecast error lowers its own w than its node's.
    pub spared: [f32; 2],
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
