//! Keeps a small fleet's log short.

use openraft::async_runtime::WatchReceiver;

use super::{Machine, Raft};
use crate::rule::ReplicaId;

const CYCLES_BETWEEN_SNAPSHOTS: u64 = 8;

/// A small fleet takes days to make the entries that call for a snapshot, and its memory would
/// grow all that while. So one is also taken every few cycles, and the entries before the last go.
pub async fn compact_by_cycles(raft: &Raft, machine: &Machine, id: ReplicaId) {
    let mut changes = machine.waiters.exchange();
    let mut compacted = None;
    while changes.changed().await.is_ok() {
        let cycle = machine.applied().state.ledger.cycle().map(|it| it.number);
        // Replicas take turns, so that a majority is never busy with one.
        let turn = cycle.map(|cycle| cycle.wrapping_add(id) / CYCLES_BETWEEN_SNAPSHOTS);
        if std::mem::replace(&mut compacted, turn).is_some_and(|last| Some(last) < turn) {
            let last = raft.metrics().borrow_watched().snapshot;
            _ = raft
                .trigger()
                .purge_log(last.map_or(0, |it| it.index))
                .await;
            _ = raft.trigger().snapshot().await;
        }
    }
}
