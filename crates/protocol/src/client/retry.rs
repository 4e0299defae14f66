//! Gets a call answered while replicas die, pause or are cut off.
//!
//! Any replica takes any call, so a client keeps to one and never looks for the leader. A timeout
//! can't tell a silent replica from a slow upload or a long poll, and resending on a guess is what
//! melts a busy cluster. So while a call waits, the client pings its replica, and moves only when
//! that one stays silent or stops serving *and* another answers that it is serving.
//!
//! On a narrow link the ping queues behind the client's own transfers, and an idle replica would
//! always answer first. So a replica isn't silent while those are crossing.
//!
//! In an overloaded cluster, pings would be most of the load, and chance would decide who answers
//! first. So the client is more patient, and pings less often, for as long as its pings are slow.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::crowding::Crowding;
use super::hedge::Hedges;
use super::rhythm::Rhythm;
use crate::calls::{
    Call, Fetch, HEARTBEAT, Heartbeat, Message, Offer, Ping, ReadSchedule, Receive, Watch,
};
use crate::{Error, Flow, Health, Transport};

/// How long a call waits before its replica is pinged.
const PING_AFTER: Duration = Duration::from_millis(150);
/// The same for an area's poll, and the time between its pings.
const PING_POLL_AFTER: Duration = Duration::from_secs(1);
/// The whole fleet is always in a poll, so it sends no ping while heartbeats do that job. Only when
/// a schedule is near does it send one between each two, so that a silent replica hides that for less long.
const BEAT_VOUCHES_FOR: Duration = HEARTBEAT.saturating_add(Duration::from_millis(500));
/// In a cluster that is so crowded, heartbeats do that job for every call.
const BEATS_SUFFICE: Duration = Duration::from_secs(1);
/// The time between pings doubles up to this, or a slow cluster would be sent mostly pings. An area
/// that waits for a schedule starts there, since the whole fleet does so during a solve.
const PING_SLOWLY: Duration = Duration::from_millis(600);
/// How long a ping waits before other replicas are asked. It doubles with each move of a call.
const PATIENCE: Duration = Duration::from_millis(170);
/// A schedule adds this for each whole MB. It keeps its replica busy, and would do the same to the next.
const PATIENCE_A_MB: Duration = Duration::from_millis(50);
/// After a slow ping, it waits this many times as long as that took, up to [`PING_LIMIT`].
const LAGS_WAITED: u32 = 2;
/// How long a slow ping counts, if no other follows.
const LAG_LIFE: Duration = Duration::from_secs(10);
/// Sooner than the others are, so that after an election a client usually stays where it is.
const ASK_HOME_AGAIN: Duration = Duration::from_millis(50);
/// Pings can be lost too. This doubles for each one that goes unanswered, twice at most.
const PING_LIMIT: Duration = Duration::from_secs(2);
/// Other replicas are asked this far apart, so that usually only one is dialled.
const STAGGER: Duration = Duration::from_millis(100);
/// More than pings and short replies come to, so a transfer is under way.
const TRANSFER_BYTES: u64 = 1400;
/// How long a transfer may stand still. A full link loses packets, and TCP waits to resend them.
const STALL: Duration = Duration::from_secs(2);
/// How often a waiting call asks the kernel whether its replica's machine still acknowledges anything.
const LOOK_AT_LINK: Duration = Duration::from_millis(250);
/// Far more than a client's other calls bring in that time.
const DOWNLOAD_BYTES: u64 = 64 << 10;
/// Repeats a call that a live replica never answers. It doubles too, so any upload gets through.
const ATTEMPT_LIMIT: Duration = Duration::from_secs(30);
const LOOK_FOR_MEMBERS: Duration = Duration::from_millis(250);
const BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(250);
/// Once no replica serves, each pause is at least this part of the outage so far, up to a limit.
const OUTAGE_PAUSE: (u32, Duration) = (8, Duration::from_secs(1));
const WARN_EVERY: Duration = Duration::from_secs(10);

pub struct Replicas {
    transport: Arc<dyn Transport>,
    pub configured: Vec<String>,
    /// This client's own order of the addresses, which spreads a fleet over the replicas.
    order: Mutex<Vec<String>>,
    /// The address that calls go to.
    home: Mutex<String>,
    /// The address that a call last left for its silence or slowness. Other calls there needn't find that out.
    left: watch::Sender<String>,
    /// For each address, when a transfer was last seen to hold up a ping.
    crossing_at: Mutex<HashMap<String, Instant>>,
    /// Where a heartbeat was last served, and when.
    last_beat: Mutex<Option<(String, Instant)>>,
    rhythm: Mutex<Rhythm>,
    /// When a replica last answered a ping before any other did, and how long that took.
    last_ping: Mutex<Option<(Instant, Duration)>>,
    crowding: Mutex<Crowding>,
    /// Since when it has had nothing but failures.
    failing_since: Mutex<Option<Instant>>,
    random: Mutex<StdRng>,
    pub hedges: Arc<Hedges>,
    /// How many moves after hedges it has heard of, its own and those of the clients beside it.
    moves_heeded: AtomicU64,
}

/// How a call ended.
pub struct Answer {
    pub reply: Result<Bytes, Error>,
    /// An earlier attempt may have taken effect, or may yet.
    pub in_doubt: bool,
}

impl Replicas {
    pub fn new(transport: Arc<dyn Transport>, addresses: Vec<String>, seed: u64) -> Self {
        assert!(!addresses.is_empty(), "a client needs a replica to call");
        let mut random = StdRng::seed_from_u64(seed);
        let mut order = addresses.clone();
        order.shuffle(&mut random);
        // An address that is listed twice must not close the ring early.
        let mut listed = HashSet::new();
        order.retain(|it| listed.insert(it.clone()));
        Self {
            transport,
            crossing_at: Mutex::default(),
            last_beat: Mutex::default(),
            rhythm: Mutex::default(),
            crowding: Mutex::default(),
            failing_since: Mutex::default(),
            last_ping: Mutex::default(),
            configured: addresses,
            home: Mutex::new(order[0].clone()),
            order: Mutex::new(order),
            left: watch::Sender::default(),
            random: Mutex::new(random),
            hedges: Arc::default(),
            moves_heeded: AtomicU64::new(0),
        }
    }

    /// An address for each member, as far as they are known.
    pub fn members(&self) -> Vec<String> {
        (self.transport.members()).unwrap_or_else(|| self.configured.clone())
    }

    /// The configured addresses, and then those of any other members.
    pub fn addresses(&self) -> Vec<String> {
        let mut learnt = self.members();
        learnt.retain(|it| !self.configured.contains(it));
        [&self.configured[..], &learnt].concat()
    }

    pub fn random(&self) -> u64 {
        self.random.lock().expect("no holder panics").random()
    }

    /// One attempt, at one replica.
    pub async fn call_at<C: Call>(&self, address: &str, call: C) -> Result<C::Reply, Error> {
        let reply = self.transport.call(address, C::METHOD, call.encode());
        C::Reply::decode(reply.await?)
    }

    /// The same, by [`Transport::call_apart`].
    pub async fn call_apart<C: Call>(&self, address: &str, call: C) -> Result<C::Reply, Error> {
        let reply = self.transport.call_apart(address, C::METHOD, call.encode());
        C::Reply::decode(reply.await?)
    }

    /// One attempt, at whichever replica other than the usual one has this `turn`.
    pub async fn call_elsewhere<C: Call>(&self, turn: u64, call: C) -> Option<C::Reply> {
        let others = self.others(&self.home());
        let address = &others[(turn as usize).checked_rem(others.len())?];
        self.call_at(address, call).await.ok()
    }

    /// Repeats a call until a replica gives a final answer, or `limit` has passed.
    pub async fn call(&self, method: &'static str, body: Bytes, limit: Duration) -> Answer {
        let mut last = Error::Unknown("no replica answered in time".into());
        let mut in_doubt = false;
        if let Some((count, [slow, quicker])) = self.hedges.last_move()
            && self.moves_heeded.swap(count, Relaxed) != count
        {
            self.move_home(&slow, &quicker);
        }
        let attempts = async {
            let (mut failures, mut moves, mut warned) = (0, 0, Instant::now());
            loop {
                let (home, sent) = (&self.home(), Instant::now());
                // The limit may cut this attempt short.
                let before = std::mem::replace(&mut in_doubt, true);
                let error = match self.attempt(home, method, body.clone(), moves).await {
                    Ok(Err(error)) if error.is_transient() => error,
                    Ok(reply) => {
                        in_doubt = before;
                        self.note_success();
                        if method == Heartbeat::METHOD {
                            self.note_beat(home, reply.clone().and_then(Health::decode));
                        }
                        return reply;
                    }
                    Err(next) => {
                        self.move_home(home, &next);
                        moves += 1;
                        continue;
                    }
                };
                // A wait that has run its time is no failure. To move would spread each area over all the replicas.
                if error.is_still_running() && sent.elapsed() >= PING_POLL_AFTER {
                    in_doubt = before;
                    continue;
                }
                in_doubt = before || matches!(error, Error::Unknown(_));
                if warned.elapsed() > WARN_EVERY {
                    tracing::warn!(method, "still trying: {error}");
                    warned = Instant::now();
                }
                let asked = error.retry_after().map(|it| it + self.jitter(it / 2));
                last = error;
                self.move_home(home, &self.next_after(home));
                let pause = self.backoff(failures).max(self.note_failure());
                sleep(pause.max(asked.unwrap_or_default())).await;
                failures += 1;
            }
        };
        let reply = timeout(limit, attempts).await.unwrap_or(Err(last));
        let reply = reply.map_err(|error| match error {
            Error::Unavailable(cause) if in_doubt => Error::Unknown(cause),
            error => error,
        });
        Answer { reply, in_doubt }
    }

    /// One attempt at this replica, which ends if it falls silent. `None` if another should be tried.
    pub async fn try_at(
        &self,
        address: &str,
        method: &'static str,
        body: Bytes,
    ) -> Option<Result<Bytes, Error>> {
        let reply = self.attempt(address, method, body, 0).await.ok()?;
        (!reply.as_ref().is_err_and(Error::is_transient)).then_some(reply)
    }

    fn note_beat(&self, address: &str, reply: Result<Health, Error>) {
        if let Ok(health) = &reply {
            self.crowding.lock().expect("no holder panics").heed(health);
        }
        let beat = (reply.is_ok_and(|it| it.serving)).then(|| (address.into(), Instant::now()));
        *self.last_beat.lock().expect("no holder panics") = beat;
    }

    /// When it served the last heartbeat, if that still vouches for it.
    fn took_beat(&self, address: &str) -> Option<Instant> {
        let last = self.last_beat.lock().expect("no holder panics");
        let (at, when) = last.as_ref()?;
        (at == address && when.elapsed() < BEAT_VOUCHES_FOR).then_some(*when)
    }

    pub fn note_cycle(&self, cycle: &ledger::Cycle) {
        let mut rhythm = self.rhythm.lock().expect("no holder panics");
        rhythm.note(cycle.number, cycle.closed_at.is_some());
    }

    fn is_schedule_near(&self) -> bool {
        (self.rhythm.lock().expect("no holder panics")).is_schedule_near()
    }

    /// The replica's answer, or else the address to move to.
    async fn attempt(
        &self,
        home: &str,
        method: &'static str,
        body: Bytes,
        moves: u32,
    ) -> Result<Result<Bytes, Error>, String> {
        let stretch = 1 << moves.min(4);
        let megabytes = match method {
            Offer::METHOD => body.len() as u32 >> 20,
            _ => 0,
        };
        let head_start = PATIENCE * stretch + PATIENCE_A_MB * megabytes;
        let mut left = self.left.subscribe();
        let has_been_left =
            async { while left.changed().await.is_ok() && *left.borrow() != home {} };
        let is_bulky_read = matches!(method, Fetch::METHOD | ReadSchedule::METHOD);
        let overdue = async {
            sleep(ATTEMPT_LIMIT * stretch).await;
            // To begin again would lose all that has come, and no hedge has found a quicker replica.
            while is_bulky_read && self.goes_on_downloading(home).await {}
            while self.is_crossing(home, None) {
                sleep(STALL).await;
            }
        };
        let leave_for = |next: &str| {
            self.move_home(home, next);
            self.left.send_replace(home.to_owned());
        };
        let (transport, replicas) = (&*self.transport, (home, || self.others(home)));
        let hedge = (self.hedges).hedge_read(transport, replicas, method, body.clone());
        let quicker = (self.hedges).hedge_write(transport, replicas, body.len() as u64);
        let better = async {
            tokio::select! {
                biased;
                next = self.find_better(home, method, head_start) => next,
                next = self.find_other_if_gone(home), if method != Watch::METHOD => next,
                next = quicker => next,
            }
        };
        tokio::select! {
            biased;
            reply = self.transport.call(home, method, body) => Ok(reply),
            next = better => {
                leave_for(&next);
                Err(next)
            }
            () = has_been_left => Err(self.home()),
            hedged = hedge, if is_bulky_read => {
                hedged.quicker.as_deref().inspect(|next| leave_for(next));
                Ok(Ok(hedged.reply))
            }
            () = overdue => Err(self.next_after(home)),
        }
    }

    /// Waits until another replica says that it serves before the home replica does, though that
    /// one has a head start. A cluster that is slow all over therefore moves no one.
    async fn find_better(&self, home: &str, method: &str, head_start: Duration) -> String {
        let mut pause = match method {
            Watch::METHOD => PING_POLL_AFTER,
            Receive::METHOD => PING_SLOWLY,
            _ => PING_AFTER,
        };
        let mut has_waited = false;
        loop {
            let vouched = || self.took_beat(home).filter(|_| method == Watch::METHOD);
            let midway = vouched().filter(|_| self.is_schedule_near()).map(|beat| {
                let next = beat + HEARTBEAT / 2;
                next + HEARTBEAT * u32::from(next <= Instant::now())
            });
            let lag = self.allowance_for_lag();
            let due = midway.unwrap_or_else(|| match method == Watch::METHOD && has_waited {
                true => idling::rest(pause).deadline(),
                false => Instant::now() + pause,
            });
            sleep_until(due.max(Instant::now() + lag)).await;
            (pause, has_waited) = ((2 * pause).min(PING_SLOWLY).max(pause), true);
            if midway.is_none() && vouched().is_some() {
                continue;
            }
            if self.crowding() >= BEATS_SUFFICE && self.took_beat(home).is_some() {
                continue;
            }
            self.await_turn_to_ping().await;
            let has_stopped = AtomicBool::new(false);
            let note_stop = || has_stopped.store(true, Relaxed);
            let is_held_up = |before| !has_stopped.load(Relaxed) && self.is_crossing(home, before);
            let rival = async {
                loop {
                    let before = self.transport.flow(home);
                    sleep((head_start.max(self.allowance_for_lag())).max(self.crowding())).await;
                    if !is_held_up(before) {
                        let stagger = STAGGER.max(self.allowance_for_lag() / LAGS_WAITED);
                        let next = self.first_other_serving(home, stagger).await;
                        if !is_held_up(before) {
                            return next;
                        }
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.until_serving(home, ASK_HOME_AGAIN, note_stop) => {}
                next = rival => return next,
            }
        }
    }

    async fn await_turn_to_ping(&self) {
        let take_turn = || self.crowding.lock().expect("no holder panics").take_turn();
        while let Err(due) = take_turn() {
            sleep_until(due).await;
        }
    }

    /// How far apart its pings must be. It is zero unless the whole cluster is slow, or its fleet very large.
    pub fn crowding(&self) -> Duration {
        self.crowding.lock().expect("no holder panics").gap()
    }

    /// A busy replica's machine still acknowledges what it is sent. One that doesn't has lost its power
    /// or its link, so it gets none of the patience that a slow cluster or a large schedule earns.
    async fn find_other_if_gone(&self, home: &str) -> String {
        let is_gone_since = |before: Option<Flow>| {
            let flows = self.transport.flow(home).zip(before);
            flows.is_some_and(|(now, before)| now.is_resending && now.progress_since(before) == 0)
                && !self.is_crossing(home, None)
        };
        loop {
            sleep(LOOK_AT_LINK / 2).await;
            let before = self.transport.flow(home);
            sleep(LOOK_AT_LINK).await;
            if is_gone_since(before) {
                let next = self.first_other_serving(home, STAGGER).await;
                if is_gone_since(before) {
                    return next;
                }
            }
        }
    }

    async fn first_other_serving(&self, home: &str, stagger: Duration) -> String {
        loop {
            let known = self.addresses();
            let race = (0..)
                .zip(self.others(home))
                .map(|(turn, address)| async move {
                    sleep(stagger * turn).await;
                    self.until_serving(&address, PING_AFTER, || ()).await;
                    address
                });
            let mut race = FuturesUnordered::from_iter(race);
            tokio::select! {
                biased;
                Some(address) = race.next() => return address,
                () = self.until_changed(&known) => {}
            }
        }
    }

    /// Waits until the addresses are no longer `known`.
    pub async fn until_changed(&self, known: &[String]) {
        while self.addresses() == known {
            sleep(LOOK_FOR_MEMBERS).await;
        }
    }

    async fn until_serving(&self, address: &str, pause: Duration, note_stop: impl Fn()) {
        let mut limit = PING_LIMIT.max(2 * self.crowding());
        loop {
            let sent = Instant::now();
            match timeout(limit, self.call_at(address, Ping {})).await {
                Ok(Ok(health)) if health.serving => {
                    self.note_success();
                    self.crowding
                        .lock()
                        .expect("no holder panics")
                        .heed(&health);
                    // One that queued behind a transfer says nothing of the cluster.
                    if !self.is_crossing(address, None) {
                        let ping = Some((Instant::now(), sent.elapsed()));
                        *self.last_ping.lock().expect("no holder panics") = ping;
                        (self.crowding.lock().expect("no holder panics")).note(sent.elapsed());
                    }
                    return;
                }
                Ok(answer) => {
                    _ = answer.inspect(|_| note_stop());
                    sleep(pause.max(self.note_failure())).await;
                }
                Err(_) => limit = (limit * 2).min(PING_LIMIT * 4),
            }
        }
    }

    fn note_success(&self) {
        *self.failing_since.lock().expect("no holder panics") = None;
    }

    /// Returns the least pause before the next try.
    fn note_failure(&self) -> Duration {
        let mut since = self.failing_since.lock().expect("no holder panics");
        let outage = since.get_or_insert_with(Instant::now).elapsed();
        ((outage / OUTAGE_PAUSE.0).min(OUTAGE_PAUSE.1)).max(self.crowding() / 2)
    }

    fn allowance_for_lag(&self) -> Duration {
        let last = *self.last_ping.lock().expect("no holder panics");
        let recent = last.filter(|(at, _)| at.elapsed() < LAG_LIFE);
        recent.map_or(Duration::ZERO, |(_, took)| {
            PING_LIMIT.min(took * LAGS_WAITED)
        })
    }

    /// Whether a transfer has got on since `before`, or was lately seen to.
    fn is_crossing(&self, address: &str, before: Option<Flow>) -> bool {
        let flows = self.transport.flow(address).zip(before);
        let mut seen_at = self.crossing_at.lock().expect("no holder panics");
        if flows.is_some_and(|(now, before)| now.progress_since(before) >= TRANSFER_BYTES) {
            seen_at.insert(address.to_owned(), Instant::now());
        }
        seen_at.get(address).is_some_and(|at| at.elapsed() < STALL)
    }

    async fn goes_on_downloading(&self, address: &str) -> bool {
        let received = || self.transport.flow(address).map_or(0, |it| it.received);
        let before = received();
        sleep(STALL).await;
        received() >= before + DOWNLOAD_BYTES
    }

    pub fn home(&self) -> String {
        self.home.lock().expect("no holder panics").clone()
    }

    /// The addresses to try after `home`, in order.
    fn others(&self, home: &str) -> Vec<String> {
        let addresses = self.addresses();
        let mut order = self.order.lock().expect("no holder panics");
        order.retain(|it| addresses.contains(it));
        for address in addresses {
            if !order.contains(&address) {
                let place = self.random() as usize % (order.len() + 1);
                order.insert(place, address);
            }
        }
        let (before, after) = order.split_at(order.iter().position(|it| it == home).unwrap_or(0));
        let others = after.iter().chain(before).filter(|it| *it != home);
        others.cloned().collect()
    }

    fn next_after(&self, home: &str) -> String {
        let next = self.others(home).into_iter().next();
        next.unwrap_or_else(|| home.to_owned())
    }

    /// Concurrent calls that fail together move the client once.
    pub fn move_home(&self, from: &str, to: &str) {
        let mut home = self.home.lock().expect("no holder panics");
        if *home == from {
            *home = to.to_owned();
        }
    }

    fn backoff(&self, failures: u32) -> Duration {
        self.jitter((BACKOFF * (1 << failures.min(8))).min(MAX_BACKOFF))
    }

    fn jitter(&self, longest: Duration) -> Duration {
        longest.mul_f64((self.random() % 501 + 500) as f64 / 1000.0)
    }
}
