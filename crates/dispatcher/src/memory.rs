//! What an area's searches have found, for later ones to use again.

use std::sync::{Mutex, PoisonError};

use crate::again::Blends;
use crate::cheapest::Proved;

/// Each entry names all that it rests on, so any search may be given any memory.
#[derive(Default)]
pub struct Memory {
    pub(crate) blends: Shelf<Blends>,
    pub(crate) cheapest: Shelf<Proved>,
}

#[derive(Default)]
pub struct Shelf<T>(Mutex<T>);

impl<T: Clone> Shelf<T> {
    /// Searches may overlap, so `work` gets a copy, which then replaces what was there.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        let lock = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut own = lock().clone();
        let done = work(&mut own);
        *lock() = own;
        done
    }
}
