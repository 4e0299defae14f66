//! The client's reads. Each is linearizable, and checks any bytes against their digest or ID.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{AreaView, Frozen, Overview};
use serde_json::json;
use summary::{Delivery, Digest};

use crate::calls::{Encoded, Fetch, MAX_FETCH, ReadFrozen, Receive, Watch, WatchFleet};
use crate::{Client, Error};

/// How long one poll waits at the replica before it is renewed.
pub(super) const WAIT_MS: u32 = 20_000;
const FETCHES_AT_ONCE: usize = 4;

impl Client {
    pub async fn view(&self, area: &str) -> Result<AreaView, Error> {
        self.watch(area, 0).await
    }

    /// Waits until the area's view has another revision than `after`. It is a lower one only
    /// if the registry has been restored from a backup.
    pub async fn watch(&self, area: &str, after: u64) -> Result<AreaView, Error> {
        loop {
            let (area, wait_ms) = (area.to_owned(), WAIT_MS);
            let watch = Watch {
                area,
                after,
                wait_ms,
            };
            let view = self.call(watch).await?;
            self.replicas.note_cycle(&view.cycle);
            if view.revision != after {
                return Ok(view);
            }
        }
    }

    /// The cycle, and every area that this identity may read.
    pub async fn overview(&self) -> Result<Overview, Error> {
        self.watch_fleet(0).await
    }

    /// Waits for any change after this [`Overview::revision`]. Pause between calls: in a storm
    /// there are hundreds of changes a second.
    pub async fn watch_fleet(&self, after: u64) -> Result<Overview, Error> {
        let done = |now: &Overview| now.revision != after;
        self.watch_until(any_change(after), done).await
    }

    /// [`Self::watch_fleet`], but it lists only the areas whose own records have changed, or all
    /// when a gate has opened or closed. Its cost doesn't grow with the fleet.
    pub async fn watch_changes(&self, after: u64) -> Result<Overview, Error> {
        let watch = WatchFleet {
            changed_only: true,
            ..any_change(after)
        };
        self.watch_until(watch, |now| now.revision != after).await
    }

    /// Brings an overview up to date, at the cost of the areas that have changed.
    pub async fn refresh(&self, overview: &mut Overview) -> Result<(), Error> {
        let changes = WatchFleet {
            wait_ms: 0,
            changed_only: true,
            ..any_change(overview.revision)
        };
        let before = std::mem::replace(overview, self.call(changes).await?);
        // After a restore from a backup, all are listed.
        if overview.revision >= before.revision {
            for new in std::mem::replace(&mut overview.areas, before.areas) {
                match (overview.areas).binary_search_by(|it| it.area.cmp(&new.area)) {
                    Ok(place) => overview.areas[place] = new,
                    Err(place) => overview.areas.insert(place, new),
                }
            }
        }
        Ok(())
    }

    /// Waits until the gate has closed or the cycle has ended, since the overview `seen`.
    pub async fn watch_gate(&self, seen: &Overview) -> Result<Overview, Error> {
        let phase = |at: &Overview| (at.cycle.number, at.cycle.closed_at);
        let watch = WatchFleet {
            gate_only: true,
            ..any_change(seen.revision)
        };
        self.watch_until(watch, |now| phase(now) != phase(seen))
            .await
    }

    async fn watch_until(
        &self,
        mut watch: WatchFleet,
        done: impl Fn(&Overview) -> bool,
    ) -> Result<Overview, Error> {
        loop {
            let overview = self.call(watch.clone()).await?;
            if done(&overview) {
                return Ok(overview);
            }
            watch.after = overview.revision;
        }
    }

    /// What is frozen for a cycle whose gate has closed, or what its schedule was judged against.
    pub async fn frozen(&self, cycle: u64) -> Result<Frozen, Error> {
        self.call(ReadFrozen { cycle }).await
    }

    /// Summaries in their binary form, in the order asked for. It works before the gate too.
    pub async fn fetch(&self, digests: &[Digest]) -> Result<Vec<Bytes>, Error> {
        let batches = digests
            .chunks(MAX_FETCH)
            .map(|batch| self.fetch_batch(batch));
        let batches = stream::iter(batches.collect::<Vec<_>>()).buffered(FETCHES_AT_ONCE);
        batches.try_concat().await
    }

    async fn fetch_batch(&self, batch: &[Digest]) -> Result<Vec<Bytes>, Error> {
        let digests = batch.to_vec();
        let payloads = self.call(Fetch { digests }).await?.payloads;
        let found: Vec<_> = payloads.iter().map(|bytes| Digest::of(bytes)).collect();
        intact(found == batch, payloads)
    }

    /// An area's part of a cycle's schedule, with its proof checked.
    pub async fn receive(&self, area: &str, cycle: u64) -> Result<Delivery, Error> {
        self.receive_within(area, cycle, 0).await
    }

    /// [`Self::receive`], once the cycle has ended. It saves the round trip of watching for that.
    /// [`Error::NotFound`] means that the cycle was skipped.
    pub async fn await_delivery(&self, area: &str, cycle: u64) -> Result<Delivery, Error> {
        self.receive_within(area, cycle, WAIT_MS).await
    }

    async fn receive_within(
        &self,
        area: &str,
        cycle: u64,
        wait_ms: u32,
    ) -> Result<Delivery, Error> {
        let open = |reply: Encoded| {
            let delivery = Delivery::decode(&reply.payload).map_err(Error::invalid)?;
            let found = (delivery.id(), delivery.header.cycle, &*delivery.part.area);
            intact(found == (reply.schedule_id, cycle, area), delivery)
        };
        let describe = |delivery: &Delivery| {
            json!({
                "cycle": cycle,
                "schedule_id": delivery.id(),
                "version": delivery.part.basis.version(),
                "setpoints": delivery.part.setpoints,
            })
        };
        let line = json!({"op": "receive", "area": area});
        let area = area.to_owned();
        self.recorded(
            line,
            Receive {
                area,
                cycle,
                wait_ms,
            },
            open,
            describe,
        )
        .await
    }
}

pub(super) fn intact<T>(matches: bool, value: T) -> Result<T, Error> {
    let wrong = || Error::invalid("the registry's bytes are not the ones asked for");
    matches.then_some(value).ok_or_else(wrong)
}

fn any_change(after: u64) -> WatchFleet {
    WatchFleet {
        after,
        wait_ms: WAIT_MS,
        gate_only: false,
        changed_only: false,
    }
}
