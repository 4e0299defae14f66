//! A call to a disk that hangs keeps its thread, even after its caller has given up. So that such calls can't take
//! the threads of all other work, each place in the code gets only a few.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use tokio::sync::Semaphore;

use crate::{Disk, offload};

/// A lane for each kind of work, which is known by the type of its closure.
pub struct Lanes {
    width: usize,
    by_kind: Mutex<BTreeMap<TypeId, Arc<Semaphore>>>,
}

impl Lanes {
    /// So many pieces of work of one kind may be under way.
    pub const fn new(width: usize) -> Self {
        Self {
            width,
            by_kind: Mutex::new(BTreeMap::new()),
        }
    }

    /// Waits, on no thread, for a place. The thread that does the `work` must keep that until it ends.
    pub fn admit<W: 'static>(
        &self,
        _work: &W,
    ) -> impl Future<Output = impl Send + 'static + use<W>> + use<W> {
        let mut all = self.by_kind.lock().unwrap_or_else(PoisonError::into_inner);
        let lane = all.entry(TypeId::of::<W>());
        let lane = (lane.or_insert_with(|| Semaphore::new(self.width).into())).clone();
        async {
            // A place that is free costs no turn of the runtime.
            match lane.clone().try_acquire_owned() {
                Ok(place) => place,
                Err(_) => lane.acquire_owned().await.expect("it is never closed"),
            }
        }
    }

    /// Does blocking work in its lane, on one of the runtime's threads for that.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let place = self.admit(&work).await;
        let done = tokio::task::spawn_blocking(move || (work(), place).0).await;
        done.expect("work for a disk has crashed")
    }

    /// [`offload`], in the work's lane.
    pub async fn offload<T: Send + 'static>(
        &self,
        disk: &Arc<dyn Disk>,
        work: impl FnOnce(&dyn Disk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let place = self.admit(&work).await;
        offload(disk, move |disk| (work(disk), place).0).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_full_lane_holds_up_only_its_own_kind() {
        let (lanes, hung, other) = (Lanes::new(2), || (), || ());
        let mut places = Vec::from_iter((0..3).filter_map(|_| lanes.admit(&hung).now_or_never()));
        assert_eq!(places.len(), 2);
        assert!(lanes.admit(&other).now_or_never().is_some());
        places.pop();
        assert!(lanes.admit(&hung).now_or_never().is_some());
    }
}
