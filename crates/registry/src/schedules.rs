//! The last few schedules, decoded once for the whole fleet that asks for them together.

use std::sync::Arc;

use bytes::Bytes;
use protocol::Error;
use summary::{Digest, Schedule};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;

use crate::recent::Recent;

#[derive(Default)]
pub struct Schedules(Recent<Schedule, 4>);

impl Schedules {
    /// The schedule whose bytes have this digest. They are awaited only if it isn't at hand.
    pub async fn get(
        &self,
        digest: Digest,
        bytes: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Arc<Schedule>, Error> {
        let load = || async { decode(&bytes.await?) };
        self.0.slot(digest).get_or_try_init(load).await.cloned()
    }

    /// Decodes one that another replica is about to publish, so that no area has to wait for that.
    pub fn foresee(self: Arc<Self>, bytes: Bytes) {
        tokio::spawn(async move { self.get(Digest::of(&bytes), async { Ok(bytes) }).await });
    }
}

/// A national one takes so long that this thread's other tasks, heartbeats among them, must move on.
fn decode(bytes: &[u8]) -> Result<Arc<Schedule>, Error> {
    let decode = || {
        Schedule::decode(bytes)
            .map(Arc::new)
            .map_err(Error::invalid)
    };
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => block_in_place(decode),
        _ => decode(),
    }
}
