//! A store in memory that fails, hangs, fills up and lies when it is told to.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::sleep;

use crate::Store;

/// Each way, on tokio's clock.
const LATENCY: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Condition {
    #[default]
    Well,
    Down,
    /// Calls wait for as long as this lasts.
    Hung,
    Full,
    /// It acknowledges writes, and drops them.
    Forgetful,
    /// It flips a bit in all that it gives.
    Garbling,
}

#[derive(Default)]
pub struct SimulatedStore {
    name: String,
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// With the number of calls so far.
    state: Mutex<(Condition, u64)>,
}

impl SimulatedStore {
    pub fn new(name: &str) -> Self {
        Self {
            name: name.into(),
            ..Self::default()
        }
    }

    pub fn set_condition(&self, condition: Condition) {
        lock(&self.state).0 = condition;
    }

    /// How many calls have reached it.
    pub fn calls(&self) -> u64 {
        lock(&self.state).1
    }

    /// What it holds, to look at or to damage.
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        lock(&self.objects)
    }

    async fn call<T>(&self, work: impl FnOnce(Condition) -> io::Result<T>) -> io::Result<T> {
        sleep(LATENCY).await;
        lock(&self.state).1 += 1;
        while lock(&self.state).0 == Condition::Hung {
            sleep(25 * LATENCY).await;
        }
        let condition = lock(&self.state).0;
        let result = match condition {
            Condition::Down => Err(ErrorKind::ConnectionRefused.into()),
            condition => work(condition),
        };
        sleep(LATENCY).await;
        result
    }
}

impl Store for SimulatedStore {
    fn name(&self) -> &str {
        &self.name
    }

    fn put(&self, key: &str, bytes: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let key = key.to_owned();
        Box::pin(self.call(move |condition| {
            match condition {
                Condition::Full => return Err(ErrorKind::StorageFull.into()),
                Condition::Forgetful => {}
                _ => _ = self.objects().insert(key, bytes),
            }
            Ok(())
        }))
    }

    fn get(&self, key: &str, part: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        let (key, part) = (key.to_owned(), part.unwrap_or(0..u64::MAX));
        Box::pin(self.call(move |condition| {
            Ok(self.objects().get(&key).map(|bytes| {
                let within = |offset: u64| offset.min(bytes.len() as u64) as usize;
                let mut bytes = bytes[within(part.start)..within(part.end)].to_vec();
                if let Some(last) = bytes.last_mut() {
                    *last ^= u8::from(condition == Condition::Garbling);
                }
                bytes.into()
            }))
        }))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
