//! Leaves a replica that answers pings, but is slow to send.
//!
//! A client can't tell its own narrow link from the replica's by watching one transfer. So it asks
//! another replica for the same bytes. If its own link is the narrow one, the two connections share it
//! about evenly, and it stays.

use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Transport;

/// How long a read waits before it is hedged. The pause after each hedge doubles from this.
const SLOW: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// After so long with no hedge, the pauses start short again.
const CALM: Duration = Duration::from_mins(1);
/// A hedge is dropped once it has been no quicker for this long, since it may share a narrow link.
const TRIAL: Duration = Duration::from_secs(2);
/// More than a handshake and pings come to in that time.
const CHATTER_BYTES: u64 = 8000;
/// How many times more the other replica must have sent in the same time.
const CLEARLY_QUICKER: u64 = 3;

#[derive(Default)]
pub struct Hedges {
    /// Held through a hedge, so that a client has one at a time, however many of its reads are slow.
    turn: tokio::sync::Mutex<()>,
    /// When the last was under way, and the pause after it.
    last: Mutex<Option<(Instant, Duration)>>,
    sent: Counter,
    followed: Counter,
}

pub struct Hedged {
    pub reply: Bytes,
    /// The replica that gave it, if the client should move there.
    pub quicker: Option<String>,
}

impl Hedges {
    pub fn register(&self, registry: &mut Registry) {
        let (sent, followed) = (self.sent.clone(), self.followed.clone());
        registry.register("hedges", "Slow reads also sent to another replica", sent);
        registry.register("hedges_followed", "Those after which it moved", followed);
    }

    /// Runs beside a read at `home`, and returns only if one of the `others` has answered it.
    pub async fn hedge(
        &self,
        transport: &dyn Transport,
        (home, others): (&str, impl Fn() -> Vec<String>),
        method: &'static str,
        body: Bytes,
    ) -> Hedged {
        sleep(SLOW).await;
        let _turn = self.turn.lock().await;
        loop {
            let pause = self.next_pause().await;
            let others = others();
            let Some(index) = (self.sent.get() as usize).checked_rem(others.len()) else {
                continue;
            };
            self.sent.inc();
            let hedged = compare(transport, [home, &others[index]], method, body.clone()).await;
            self.note(pause);
            if let Some(hedged) = hedged {
                self.followed.inc_by(hedged.quicker.is_some().into());
                return hedged;
            }
        }
    }

    fn note(&self, pause: Duration) {
        *self.last.lock().expect("no holder panics") = Some((Instant::now(), pause));
    }

    /// Waits out the last pause.
    async fn next_pause(&self) -> Duration {
        let last = *self.last.lock().expect("no holder panics");
        let pause = match last.filter(|(then, _)| then.elapsed() < CALM) {
            Some((then, pause)) => {
                sleep_until(then + pause).await;
                (2 * pause).min(LONGEST_PAUSE)
            }
            None => SLOW,
        };
        self.note(pause);
        pause
    }
}

/// Makes the call at `other`, for as long as that is the quicker.
async fn compare(
    transport: &dyn Transport,
    [home, other]: [&str; 2],
    method: &'static str,
    body: Bytes,
) -> Option<Hedged> {
    let received = || [home, other].map(|it| transport.flow(it).map_or(0, |it| it.received));
    let since = |before: [u64; 2]| [0, 1].map(|it| received()[it].saturating_sub(before[it]));
    let (first, mut attempt) = (received(), transport.call(other, method, body));
    loop {
        let before = received();
        if let Ok(reply) = timeout(TRIAL, &mut attempt).await {
            let reply = reply.ok()?;
            let is_quicker = reply.len() as u64 > CLEARLY_QUICKER * since(first)[0];
            let quicker = is_quicker.then(|| other.to_owned());
            return Some(Hedged { reply, quicker });
        }
        let [from_home, from_other] = since(before);
        if from_other <= CLEARLY_QUICKER * from_home.max(CHATTER_BYTES) {
            return None;
        }
    }
}
