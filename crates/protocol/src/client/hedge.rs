//! Leaves a replica that answers pings, but whose link is slow to carry a transfer.
//!
//! A client can't tell its own narrow link from the replica's by watching one transfer. So it tries
//! another replica meanwhile. If its own link is the narrow one, the two connections share it
//! about evenly, and it stays.
//!
//! A read is hedged with the same read. A write is hedged with pings that carry ballast, and is moved
//! if those are clearly quicker. So no second replica stores or checks it on a mere guess.

use std::future::pending;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::calls::{Call, Message, Ping};
use crate::{Health, Transport};

/// How long a transfer runs before it is hedged. The pause after each hedge doubles from this.
const SLOW: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// After so long with no hedge, the pauses start short again.
const CALM: Duration = Duration::from_mins(1);
/// A hedged read is dropped once it has been no quicker for this long, since it may share a narrow link.
const TRIAL: Duration = Duration::from_secs(2);
/// More than a handshake and pings come to in that time.
const CHATTER_BYTES: u64 = 8000;
/// How many times more the other replica must have carried in the same time.
const CLEARLY_QUICKER: u64 = 3;
/// A write that will have crossed in this many more times [`SLOW`] is left alone.
const NEARLY_THERE: u64 = 2;
/// The most that fits in a small request.
const MOST_BALLAST_BYTES: u64 = 192 << 10;
/// No ping has a field with this number, so every release ignores it.
const BALLAST_FIELD: u32 = 2047;

/// One process's clients share it.
#[derive(Default)]
pub struct Hedges {
    reads: Pace,
    writes: Pace,
    sent: Counter,
    followed: Counter,
    /// For each large write under way, its replica.
    writing: Mutex<Vec<String>>,
    /// The last replica that was left, and the one that was quicker.
    last_move: Mutex<Option<[String; 2]>>,
}

/// The budget for one kind of hedge.
#[derive(Default)]
struct Pace {
    /// Held through a hedge, so that there is one at a time, however many calls are slow.
    turn: tokio::sync::Mutex<()>,
    /// When the last was under way, and the pause after it.
    last: Mutex<Option<(Instant, Duration)>>,
}

struct Writing<'a>(&'a Hedges, &'a str);

pub struct Hedged {
    pub reply: Bytes,
    /// The replica that gave it, if the client should move there.
    pub quicker: Option<String>,
}

impl Hedges {
    pub fn register(&self, registry: &mut Registry) {
        let (sent, followed) = (self.sent.clone(), self.followed.clone());
        registry.register(
            "hedges",
            "Slow transfers for which it tried another replica",
            sent,
        );
        registry.register("hedges_followed", "Those after which it moved", followed);
    }

    /// How many moves there have been, and the last.
    pub fn last_move(&self) -> Option<(u64, [String; 2])> {
        let last = self.last_move.lock().expect("no holder panics");
        Some((self.followed.get(), last.clone()?))
    }

    /// Runs beside a read at `home`, and returns only if one of the `others` has answered it.
    pub async fn hedge_read(
        &self,
        transport: &dyn Transport,
        (home, others): (&str, impl Fn() -> Vec<String>),
        method: &'static str,
        body: Bytes,
    ) -> Hedged {
        sleep(SLOW).await;
        let _turn = self.reads.turn.lock().await;
        loop {
            let pause = self.reads.wait_out_pause().await;
            self.reads.note(pause);
            let Some(other) = self.choose(others()) else {
                continue;
            };
            let hedged = compare(transport, [home, &other], method, body.clone()).await;
            self.reads.note(pause);
            if let Some(hedged) = hedged {
                hedged.quicker.iter().for_each(|it| self.follow(home, it));
                return hedged;
            }
        }
    }

    /// Runs beside a write of so many `bytes` at `home`. It returns only if that had better begin again
    /// at one of the `others`.
    pub async fn hedge_write(
        &self,
        transport: &dyn Transport,
        (home, others): (&str, impl Fn() -> Vec<String>),
        bytes: u64,
    ) -> String {
        if bytes < 2 * CHATTER_BYTES {
            return pending().await;
        }
        let (writing, mut left) = (Writing::begin(self, home), bytes);
        let mut before = transport.flow(home).unwrap_or_default();
        loop {
            sleep(SLOW).await;
            let now = transport.flow(home).unwrap_or_default();
            let moved =
                (now.delivered).saturating_sub(std::mem::replace(&mut before, now).delivered);
            let own_part = moved / writing.count();
            left = left.saturating_sub(own_part);
            // A write that waits for its turn at a busy replica leaves the link idle.
            if now.backlog < CHATTER_BYTES
                || left <= NEARLY_THERE * own_part
                || !self.writes.is_due()
            {
                continue;
            }
            let Ok(_turn) = self.writes.turn.try_lock() else {
                continue;
            };
            // On the client's own narrow link, each hedge costs a quarter of a second or so.
            self.writes.note(LONGEST_PAUSE);
            let Some(other) = self.choose(others()) else {
                continue;
            };
            let ballast = (moved / 2).clamp(CHATTER_BYTES, MOST_BALLAST_BYTES);
            // The bytes that have crossed would be lost, so the other must make up for those too.
            let to_beat =
                moved.max(1) as f64 * (CLEARLY_QUICKER as f64).max(bytes as f64 / left as f64);
            let limit = TRIAL.min(SLOW.mul_f64(ballast as f64 / to_beat));
            if takes_ballast(transport, &other, ballast, limit).await {
                self.writes.note(SLOW);
                self.follow(home, &other);
                return other;
            }
            before = transport.flow(home).unwrap_or_default();
            left = left
                .saturating_sub(before.delivered.saturating_sub(now.delivered) / writing.count());
        }
    }

    fn choose(&self, mut others: Vec<String>) -> Option<String> {
        let index = (self.sent.get() as usize).checked_rem(others.len())?;
        self.sent.inc();
        Some(others.swap_remove(index))
    }

    fn follow(&self, from: &str, to: &str) {
        let mut last = self.last_move.lock().expect("no holder panics");
        *last = Some([from.into(), to.into()]);
        self.followed.inc();
    }
}

impl<'a> Writing<'a> {
    fn begin(hedges: &'a Hedges, home: &'a str) -> Self {
        (hedges.writing.lock().expect("no holder panics")).push(home.into());
        Self(hedges, home)
    }

    /// How many share its connection, with itself.
    fn count(&self) -> u64 {
        let all = self.0.writing.lock().expect("no holder panics");
        all.iter().filter(|it| *it == self.1).count() as u64
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        let mut all = self.0.writing.lock().expect("no holder panics");
        let own = all.iter().position(|it| it == self.1);
        own.map(|it| all.swap_remove(it));
    }
}

impl Pace {
    fn is_due(&self) -> bool {
        let last = *self.last.lock().expect("no holder panics");
        last.is_none_or(|(then, pause)| then.elapsed() >= pause)
    }

    fn note(&self, pause: Duration) {
        *self.last.lock().expect("no holder panics") = Some((Instant::now(), pause));
    }

    /// Returns the next one.
    async fn wait_out_pause(&self) -> Duration {
        let last = *self.last.lock().expect("no holder panics");
        match last.filter(|(then, _)| then.elapsed() < CALM) {
            Some((then, pause)) => {
                sleep_until(then + pause).await;
                (2 * pause).min(LONGEST_PAUSE)
            }
            None => SLOW,
        }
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

/// Whether a replica serves, and takes so many bytes within `limit`. The first ping opens the connection,
/// and the second its window.
async fn takes_ballast(transport: &dyn Transport, at: &str, bytes: u64, limit: Duration) -> bool {
    for (bytes, limit) in [(0, TRIAL), (bytes, 2 * limit), (bytes, limit)] {
        let mut ping = Ping {}.encode().to_vec();
        prost::encoding::bytes::encode(BALLAST_FIELD, &vec![0; bytes as usize], &mut ping);
        let answer = timeout(limit, transport.call(at, Ping::METHOD, ping.into())).await;
        if !answer.is_ok_and(|it| it.and_then(Health::decode).is_ok_and(|it| it.serving)) {
            return false;
        }
    }
    true
}
