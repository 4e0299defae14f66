//! Tables that depend only on the wiring, which an area needs again for every summary and verification.

use std::sync::{Arc, Mutex, PoisonError};

/// An area's summaries are for limits that are cut to its enrolment. Its outputs are proved for its whole band, and
/// for its middle with the errors and without. With one place too few, each is built again in every cycle.
const KEPT: usize = 4;

/// The values that were used last, each under a key of all that went into it.
pub struct Last<K, T>(Mutex<Vec<(K, Arc<T>)>>);

impl<K: PartialEq, T> Last<K, T> {
    pub const fn empty() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    pub fn or_build<E>(
        &self,
        key: K,
        build: impl FnOnce() -> Result<Arc<T>, E>,
    ) -> Result<Arc<T>, E> {
        let last = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut all = last();
        if let Some(place) = all.iter().position(|it| it.0 == key) {
            all[..=place].rotate_right(1);
            return Ok(all[0].1.clone());
        }
        drop(all);
        let built = build()?;
        let mut all = last();
        all.insert(0, (key, built.clone()));
        all.truncate(KEPT);
        Ok(built)
    }
}

#[test]
fn an_areas_models_are_built_once_over_many_cycles() {
    let (last, mut builds) = (Last::empty(), 0);
    for _ in 0..3 {
        for key in ["enrolled", "band", "middle", "middle with no errors"] {
            let build = || {
                builds += 1;
                Ok::<_, ()>(Arc::new(()))
            };
            last.or_build(key, build).unwrap();
        }
    }
    assert_eq!(builds, 4);
}
