//! When each renewal's holder last called.
//!
//! A process that comes back on an old disk looks like a thief with a copy of its keys, except that
//! nobody uses the renewal that it has lost.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use summary::Digest;
use tokio::time::Instant;

use crate::Replica;
use crate::peers::call;
use crate::rule::is_majority;
use crate::store::lock;

/// A holder that has been silent for so long is gone.
pub const GONE_AFTER: Duration = Duration::from_hours(24);

/// Asks how long it is since any of these renewals was shown.
#[derive(Serialize, Deserialize)]
pub struct Unheard(pub Vec<Digest>);
call!(Unheard -> Duration, Control, 1);

pub struct Holders {
    since: Instant,
    heard: Mutex<HashMap<Digest, Instant>>,
}

impl Holders {
    pub fn new() -> Self {
        Self {
            since: Instant::now(),
            heard: Mutex::default(),
        }
    }

    pub fn hear(&self, renewal: Digest) {
        let mut heard = lock(&self.heard);
        if heard.insert(renewal, Instant::now()).is_none() {
            heard.retain(|_, at| at.elapsed() <= GONE_AFTER);
        }
    }

    pub fn unheard_for(&self, renewals: &[Digest]) -> Duration {
        let heard = lock(&self.heard);
        let last = renewals.iter().filter_map(|it| heard.get(it)).max();
        last.unwrap_or(&self.since).elapsed()
    }
}

impl Replica {
    /// By the word of every replica that answers, if those are a majority.
    pub(crate) async fn unheard_for(&self, renewals: &[Digest]) -> Option<Duration> {
        let ask = async |id| {
            Some((
                id,
                self.peers.call(id, Unheard(renewals.into())).await.ok()?,
            ))
        };
        let answers = join_all(self.peers.others().into_iter().map(ask)).await;
        let mut all = HashMap::<_, _>::from_iter(answers.into_iter().flatten());
        all.insert(self.id, self.holders.unheard_for(renewals));
        let is_most = is_majority(&self.voters(), |id| all.contains_key(&id));
        all.into_values().min().filter(|_| is_most)
    }
}
