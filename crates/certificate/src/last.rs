//! Tables that depend only on the wiring, which an area needs again for every summary and verification.

use std::sync::{Arc, Mutex, PoisonError};

/// The last value that was built, under a key of all that went into it.
pub struct Last<K, T>(Mutex<Option<(K, Arc<T>)>>);

impl<K: PartialEq, T> Last<K, T> {
    pub const fn empty() -> Self {
        Self(Mutex::new(None))
    }

    pub fn or_build<E>(
        &self,
        key: K,
        build: impl FnOnce() -> Result<Arc<T>, E>,
    ) -> Result<Arc<T>, E> {
        let last = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, kept)) = last().as_ref().filter(|it| it.0 == key) {
            return Ok(kept.clone());
        }
        let built = build()?;
        *last() = Some((key, built.clone()));
        Ok(built)
    }
}
