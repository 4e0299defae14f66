//! What an area's searches have found, for later ones to use again.

use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::again::Blends;

/// Each entry names all that it rests on, so any search may be given any memory. It only saves time.
#[derive(Default)]
pub struct Memory {
    blends: Mutex<Blends>,
}

impl Memory {
    /// Searches may overlap, so `work` gets a copy, which then replaces what was there.
    pub(crate) fn with_blends<T>(&self, work: impl FnOnce(&mut Blends) -> T) -> T {
        let mut own = lock(&self.blends).clone();
        let done = work(&mut own);
        *lock(&self.blends) = own;
        done
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
