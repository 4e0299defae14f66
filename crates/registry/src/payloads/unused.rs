//! Removes the uploads that no accepted entry came to name.

use std::collections::BTreeSet;
use std::io;

use ledger::{Record, Shelf};
use summary::Digest;

use super::Fetcher;
use crate::consensus::Machine;
use crate::store::Destination;

/// Tidies up each time a gate opens or closes, for ever.
pub async fn remove_unused_uploads(fetcher: &Fetcher, machine: &Machine) {
    let mut changes = machine.waiters.exchange();
    while changes.changed().await.is_ok() {
        if let Err(error) = tidy(fetcher, machine).await {
            tracing::warn!(%error, "unused uploads could not be removed");
        }
    }
}

/// Spares the cycle that ended last, for which copies may still be arriving.
async fn tidy(fetcher: &Fetcher, machine: &Machine) -> io::Result<()> {
    let last = (machine.applied().state.ledger.last_ended()).map_or(0, |it| it.cycle.number);
    for destination in fetcher.store.destinations().await? {
        if destination.cycle < last {
            let accepted = accepted_by(fetcher, machine, destination).await?;
            // The same bytes may be another cycle's. This is too rare to be worth finding out.
            let comes_twice = machine
                .applied()
                .state
                .ledger
                .may_come_twice(destination.start);
            let accepted = accepted.filter(|_| !comes_twice);
            fetcher.store.sort_out(destination, accepted).await?;
        }
    }
    Ok(())
}

/// The payloads that a cycle accepted, or `None` if no such cycle has ended.
async fn accepted_by(
    fetcher: &Fetcher,
    machine: &Machine,
    destination: Destination,
) -> io::Result<Option<BTreeSet<Digest>>> {
    let mut records = Vec::new();
    for shelf in [Shelf::Ended, Shelf::Versions] {
        let cycles = [destination.cycle..=destination.cycle];
        let found = fetcher.history(machine, shelf, &cycles, usize::MAX, |_| true);
        records.extend(found.await?);
    }
    let has_ended = matches!(
        records.first(),
        Some(Record::Ended(ended)) if Destination::of(&ended.cycle) == destination
    );
    Ok(has_ended.then(|| records.iter().flat_map(Record::payloads).collect()))
}
