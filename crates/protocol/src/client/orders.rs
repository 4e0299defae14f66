//! Gives each order about an area or a tie the revision that it follows.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use ledger::{AddTie, Enrol, Overview, RemoveTie, SetStanding};

use super::Client;
use crate::Error;
use crate::calls::{Call, Message, WatchFleet, With};

impl Client {
    /// It is read once, before the first attempt, so that no repeat can undo a later order.
    pub(super) async fn with_seen(&self, method: &str, request: Bytes) -> Result<Bytes, Error> {
        match method {
            Enrol::METHOD => Box::pin(self.fill_in::<Enrol>(request)).await,
            SetStanding::METHOD => Box::pin(self.fill_in::<SetStanding>(request)).await,
            AddTie::METHOD => Box::pin(self.fill_in::<AddTie>(request)).await,
            RemoveTie::METHOD => Box::pin(self.fill_in::<RemoveTie>(request)).await,
            _ => Ok(request),
        }
    }

    async fn fill_in<C>(&self, request: Bytes) -> Result<Bytes, Error>
    where
        With<C, Option<u64>>: Message,
    {
        let With(order, None) = With::<C, Option<u64>>::decode(request.clone())? else {
            return Ok(request);
        };
        let look = WatchFleet {
            // Or enrolling a fleet would read all of it for each area.
            after: self.revision.load(Relaxed),
            wait_ms: 0,
            gate_only: false,
            changed_only: true,
        };
        let answer = (self.replicas).call(WatchFleet::METHOD, look.encode(), self.limit);
        let seen = Overview::decode(answer.await.reply?)?.revision;
        self.revision.store(seen, Relaxed);
        Ok(With(order, Some(seen)).encode())
    }
}
