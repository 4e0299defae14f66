//! The time with which a replica stamps entries. Schedulers count from those stamps, so no single
//! wrong clock may decide it, not even this replica's own.

use std::io::ErrorKind::NotConnected;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jiff::Timestamp;
use protocol::Credentials;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::peers::{Peers, call};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// An answer that takes longer only bounds the other clock, which was read at some time on the way.
const SLOWEST_ANSWER: Duration = Duration::from_millis(500);
/// Clocks that differ by less than this bear each other out.
const AGREEMENT: Duration = Duration::from_secs(5);
/// How long the agreed time judges certificates after the last answer. Were it for ever, a wrong
/// one would refuse the very calls that could put it right.
const CONFIRMED_FOR: Duration = Duration::from_secs(10);

/// A machine's time of day, which may be wrong and may jump.
pub type WallClock = Box<dyn Fn() -> Timestamp + Send + Sync>;

/// Asks for a replica's own time of day.
#[derive(Serialize, Deserialize)]
pub struct Time;
call!(Time -> Timestamp, Control, 1);

/// The same, for a starting replica whose clock may be past the end of the others' certificates.
#[derive(Serialize, Deserialize)]
pub struct FirstTime;
call!(FirstTime -> Timestamp, Dating, 1);

/// A time of day that runs on by the monotonic clock, which can't be set.
#[derive(Clone, Copy)]
struct Reading(Timestamp, Instant);

impl Reading {
    fn of(time: Timestamp) -> Self {
        Self(time, Instant::now())
    }

    fn now(self) -> Timestamp {
        self.0.saturating_add(self.1.elapsed()).unwrap_or(self.0)
    }
}

pub struct Clock {
    pub own: Arc<WallClock>,
    /// When the cycle opened that its log had at the start. [`FirstTime`] judges certificates by it.
    pub last_logged: OnceLock<Timestamp>,
    /// The replica's own, if it has any.
    pub keys: OnceLock<Credentials>,
    agreed: Mutex<Reading>,
    /// When another replica last told its time, or there was none to ask.
    compared: Mutex<Option<Instant>>,
    is_doubtful: AtomicBool,
}

impl Clock {
    pub fn new(own: WallClock) -> Self {
        let agreed = Mutex::new(Reading::of(own()));
        let own = Arc::new(own);
        let compared = Mutex::default();
        Self {
            own,
            last_logged: OnceLock::new(),
            keys: OnceLock::new(),
            agreed,
            compared,
            is_doubtful: true.into(),
        }
    }

    pub fn agreed(&self) -> Timestamp {
        self.reading().now()
    }

    /// The agreed time, provided that it rests on more than this replica's own clock.
    pub fn confirmed(&self) -> Option<Timestamp> {
        let is_fresh = self
            .compared()
            .is_some_and(|at| at.elapsed() < CONFIRMED_FOR);
        is_fresh.then(|| self.agreed())
    }

    /// Whether no other replica's clock bore the agreed time out, when one was last heard.
    pub fn is_doubtful(&self) -> bool {
        self.is_doubtful.load(Relaxed)
    }

    pub async fn keep_comparing(
        &self,
        peers: &Peers,
        is_only_voter: impl Fn() -> bool,
        is_starting: impl Fn() -> bool,
    ) {
        loop {
            sleep(COMPARE_EVERY).await;
            self.compare(peers, is_only_voter(), is_starting()).await;
        }
    }

    /// Takes the median of three clocks: its own, and the first two to answer. The time last agreed
    /// stands in for one that is silent. The only voter needs no other clock, whatever spares it lists.
    pub async fn compare(&self, peers: &Peers, is_only_voter: bool, is_starting: bool) {
        let asked = Instant::now();
        let ask = async |id| {
            let time = match peers.call(id, Time).await {
                // It takes two such answers to outvote its own clock, so no one key vouches for itself.
                Err(error) if is_starting && error.kind() == NotConnected && self.is_doubtful() => {
                    peers.call(id, FirstTime).await.ok()?
                }
                time => time.ok()?,
            };
            Some(Reading::of(match asked.elapsed() < SLOWEST_ANSWER {
                true => time,
                false => self.agreed().min(Reading(time, asked).now()).max(time),
            }))
        };
        let calls: FuturesUnordered<_> = peers.others().into_iter().map(ask).collect();
        let is_alone = is_only_voter || calls.is_empty();
        let answers: Vec<_> = calls.filter_map(std::future::ready).take(2).collect().await;
        let own = Reading::of((self.own)());
        let last = *self.reading();
        let stand_in = match answers[..] {
            _ if is_alone => own,
            // The other has just accepted this replica's certificate, so that breaks a tie.
            [only] if self.is_doubtful() && self.has_expired(last) && !self.has_expired(only) => {
                only
            }
            _ => last,
        };
        let other = |index| answers.get(index).copied().unwrap_or(stand_in);
        let mut times = [own, other(0), other(1)].map(Reading::now);
        times.sort_unstable();
        *self.reading() = Reading::of(times[1]);
        if is_alone || !answers.is_empty() {
            *self.compared() = Some(Instant::now());
            let agrees =
                |it: &Reading| it.now().duration_since(times[1]).unsigned_abs() < AGREEMENT;
            self.is_doubtful
                .store(!is_only_voter && !answers.iter().any(agrees), Relaxed);
        }
    }

    fn has_expired(&self, by: Reading) -> bool {
        let holder = self.keys.get().and_then(|it| it.holder().ok());
        holder.is_some_and(|it| it.expires < by.now())
    }

    fn compared(&self) -> MutexGuard<'_, Option<Instant>> {
        self.compared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        self.agreed.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
