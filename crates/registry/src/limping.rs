//! Finds a replica that is up, but far slower than the others: its link is thin, or it seldom gets a core.
//!
//! No replica can tell that by itself, since from there all the others look slow. So each one times the
//! same echo at all the others at once, and tells them which it finds slow beside the rest. A replica
//! limps if a majority says so. A machine or a network that is slow all over thus makes none limp.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::Node;
use crate::peers::{Peers, call};
use crate::rule::{ReplicaId, is_majority};
use crate::store::lock;

/// While all is well, a light echo goes this often. It can only raise a suspicion.
const SCOUT: Round = Round {
    bytes: 8 << 10,
    late: Duration::from_millis(5),
    pause: Duration::from_secs(1),
};
/// On an idle link, this one is late at less than about 20 Mbit/s. The pause is too short for TCP to
/// forget its window, and the other two rounds fit in its first. So each needs only one round trip.
const TRIAL: Round = Round {
    bytes: 32 << 10,
    late: Duration::from_millis(25),
    pause: Duration::from_millis(50),
};
/// A replica that has been found slow must do better than that, so that one on the border doesn't flap.
const PROBATION: Round = Round {
    bytes: 12 << 10,
    late: Duration::from_millis(6),
    pause: Duration::from_millis(400),
};
/// An echo is given up after this, and no round counts for longer.
const LONGEST_ECHO: Duration = Duration::from_millis(500);
/// A slow replica is this many times as late as the last one that a majority needs, beyond that one's jitter.
const TIMES_LATER: u32 = 8;
const JITTER: Duration = Duration::from_millis(5);
/// A replica is slow once its echoes have been late for this much longer than they have been prompt.
const SLOW_AFTER: Duration = Duration::from_millis(1500);
/// It takes at most this long of prompt echoes to clear it.
const CLEARED_AFTER: Duration = Duration::from_secs(4);
/// It takes this many times as long if they are late, but the others' are too.
const IN_DOUBT: u32 = 4;
/// The shortest round trip rises by this with each scout, in case the route has changed.
const DRIFT: Duration = Duration::from_micros(20);
/// How long another replica's word counts.
const WORD_LIFE: Duration = Duration::from_secs(3);
/// A replica that uses this much of a core is slow because it is busy. Its clients would make the next one so.
const BUSY_CORES: f64 = 0.5;
/// The pause between two hand-overs of one replica doubles from the first to the second.
const HAND_OVER_PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_mins(5)];

#[derive(Clone, Copy)]
struct Round {
    bytes: usize,
    /// What an echo may take beyond its round trip.
    late: Duration,
    pause: Duration,
}

/// The answer is the ballast.
#[derive(Serialize, Deserialize)]
pub struct Echo {
    from: ReplicaId,
    is_found_slow: bool,
    ballast: Bytes,
}
call!(Echo -> Bytes, Trial, 2);

pub struct Limping {
    node: Arc<Node>,
    peers: Arc<Peers>,
    /// The processor time that this process has used. A simulation has none.
    pub processor_time: OnceLock<fn() -> Duration>,
    pub hand_overs: Counter,
    own: Mutex<Own>,
}

#[derive(Default)]
struct Own {
    /// The replicas that find this one slow, and when each last said so.
    accusers: BTreeMap<ReplicaId, Instant>,
    is_busy: bool,
    limps: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Timing {
    Prompt,
    /// Late, but not far later than the others.
    Doubtful,
    Late,
}

/// What this replica has seen of another.
#[derive(Default)]
struct Record {
    round_trip: Option<Duration>,
    /// For how much longer its echoes have been late than prompt.
    late_for: Duration,
    is_slow: bool,
}

impl Limping {
    pub fn new(node: Arc<Node>, peers: Arc<Peers>) -> Self {
        Self {
            node,
            peers,
            processor_time: OnceLock::new(),
            hand_overs: Counter::default(),
            own: Mutex::default(),
        }
    }

    /// Whether this replica does.
    pub fn limps(&self) -> bool {
        let own = &mut *lock(&self.own);
        own.accusers.retain(|_, at| at.elapsed() < WORD_LIFE);
        let accuses = |id| own.accusers.contains_key(&id);
        let limps = !own.accusers.is_empty()
            && (own.limps || !own.is_busy)
            && is_majority(&self.node.log.voters(), accuses);
        match (std::mem::replace(&mut own.limps, limps), limps) {
            (false, true) => tracing::warn!("the other replicas find this one slow"),
            (true, false) => tracing::info!("the other replicas no longer find this one slow"),
            _ => {}
        }
        limps
    }

    pub fn answer(&self, echo: Echo) -> Bytes {
        let accusers = &mut lock(&self.own).accusers;
        match echo.is_found_slow {
            true => accusers.insert(echo.from, Instant::now()),
            false => accusers.remove(&echo.from),
        };
        echo.ballast
    }

    pub async fn run(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.judge_others() => never,
            never = self.note_own_work() => never,
            never = self.hand_over_when_limping() => never,
        }
    }

    async fn judge_others(&self) -> Infallible {
        let mut records = BTreeMap::<ReplicaId, Record>::new();
        let mut round = SCOUT;
        // A steady pause could keep in step with the turns of a process under a quota.
        let mut shares = [1.0, 0.83, 0.94, 0.77, 0.89].into_iter().cycle();
        loop {
            let voters = BTreeSet::from_iter(self.node.log.voters().into_iter().flatten());
            records.retain(|id, _| voters.contains(id));
            for &id in voters.iter().filter(|it| **it != self.node.id) {
                records.entry(id).or_default();
            }
            let is_scout = round.bytes == SCOUT.bytes;
            let is_new =
                |(&id, it): (_, &Record)| it.round_trip.is_none() && self.peers.is_in_touch(id);
            // This one goes first. A starved process would answer it in the turn that the empty one had waited for.
            let times = self.echo_all(&records, round.bytes).await;
            if is_scout || records.iter().any(is_new) {
                for (id, took) in self.echo_all(&records, 0).await {
                    let least = &mut records.entry(id).or_default().round_trip;
                    *least = Some(least.map_or(took, |it| took.min(it + DRIFT)));
                }
            }
            let timings = compare(&records, &times, voters.len() / 2, round.late);
            let longest = times.values().copied().max().unwrap_or_default();
            let lasted = match is_scout {
                true => TRIAL.pause,
                false => LONGEST_ECHO.min(longest + round.pause),
            };
            let is_any_prompt = timings.values().any(|it| *it == Timing::Prompt);
            let mut has_news = false;
            for (id, record) in &mut records {
                let timing = timings.get(id).map(|&it| match it {
                    // Beside a long round trip, a light echo can't be far later.
                    Timing::Doubtful if is_scout && is_any_prompt => Timing::Late,
                    it => it,
                });
                has_news |= record.count(timing, lasted);
            }
            let slow = records.iter().filter(|(_, it)| it.is_slow);
            self.peers.set_slow(slow.map(|(&id, _)| id).collect());
            round = match records.values().max_by_key(|it| it.late_for) {
                Some(worst) if worst.is_slow => PROBATION,
                Some(worst) if !worst.late_for.is_zero() => TRIAL,
                _ => SCOUT,
            };
            if !has_news {
                let share = shares.next().filter(|_| round.bytes == SCOUT.bytes);
                sleep(round.pause.mul_f64(share.unwrap_or(1.0))).await;
            }
        }
    }

    /// How long each took that didn't fail. The dead aren't slow, and aren't waited for.
    async fn echo_all(
        &self,
        records: &BTreeMap<ReplicaId, Record>,
        bytes: usize,
    ) -> BTreeMap<ReplicaId, Duration> {
        let alive = records.iter().filter(|it| self.peers.is_in_touch(*it.0));
        let echoes = alive.map(|(&id, record)| async move {
            let echo = Echo {
                from: self.node.id,
                is_found_slow: record.is_slow,
                ballast: vec![0; bytes].into(),
            };
            let sent = Instant::now();
            match timeout(LONGEST_ECHO, self.peers.call(id, echo)).await {
                Ok(Err(_)) => None,
                _ => Some((id, sent.elapsed())),
            }
        });
        join_all(echoes).await.into_iter().flatten().collect()
    }

    async fn note_own_work(&self) -> Infallible {
        let Some(used) = self.processor_time.get() else {
            return std::future::pending().await;
        };
        loop {
            let (began, before) = (Instant::now(), used());
            sleep(SLOW_AFTER).await;
            let cores = (used() - before).div_duration_f64(began.elapsed());
            lock(&self.own).is_busy = cores >= BUSY_CORES;
        }
    }

    async fn hand_over_when_limping(&self) -> Infallible {
        let [shortest, longest] = HAND_OVER_PAUSES;
        let (mut pause, mut last) = (shortest, Instant::now());
        loop {
            sleep(2 * TRIAL.pause).await;
            if self.limps() && self.node.leads() {
                tracing::warn!("handing the lead over, since this replica is slow");
                self.hand_overs.inc();
                self.node.hand_over().await;
                if std::mem::replace(&mut last, Instant::now()).elapsed() > 2 * longest {
                    pause = shortest;
                }
                sleep(pause).await;
                pause = longest.min(2 * pause);
            }
        }
    }
}

impl Record {
    /// Counts a round, and returns whether that changed the verdict.
    fn count(&mut self, timing: Option<Timing>, lasted: Duration) -> bool {
        self.late_for = match timing {
            Some(Timing::Late) => CLEARED_AFTER.min(self.late_for + lasted),
            Some(Timing::Doubtful) if self.is_slow => {
                self.late_for.saturating_sub(lasted / IN_DOUBT)
            }
            _ => self.late_for.saturating_sub(lasted),
        };
        let is_slow = self.late_for >= SLOW_AFTER || self.is_slow && !self.late_for.is_zero();
        std::mem::replace(&mut self.is_slow, is_slow) != is_slow
    }
}

/// Holds each echo against the last of the others that a majority `needs`.
fn compare(
    records: &BTreeMap<ReplicaId, Record>,
    times: &BTreeMap<ReplicaId, Duration>,
    needs: usize,
    allowed: Duration,
) -> BTreeMap<ReplicaId, Timing> {
    let delay = |(&id, &took): (&ReplicaId, &Duration)| {
        Some((took.saturating_sub(records.get(&id)?.round_trip?), took, id))
    };
    let mut delays = Vec::from_iter(times.iter().filter_map(delay));
    delays.sort();
    let Some(&(usual_delay, usual, _)) = needs.checked_sub(1).and_then(|it| delays.get(it)) else {
        return BTreeMap::new();
    };
    let far_later = allowed + usual_delay + (TIMES_LATER - 1) * usual_delay.saturating_sub(JITTER);
    let timing = |(delay, took, id)| match delay {
        _ if delay <= allowed => (id, Timing::Prompt),
        _ if delay > far_later && took > 2 * usual => (id, Timing::Late),
        _ => (id, Timing::Doubtful),
    };
    delays.into_iter().map(timing).collect()
}

#[test]
fn an_echo_is_late_only_beside_the_others_and_beyond_its_distance() {
    let late = |each: &[(u64, u64)]| {
        let ms = Duration::from_millis;
        let record = |&(round_trip, _): &(u64, u64)| Record {
            round_trip: Some(ms(round_trip)),
            ..Record::default()
        };
        let records = (1..).zip(each.iter().map(record)).collect();
        let times = (1..).zip(each.iter().map(|it| ms(it.1))).collect();
        let timings = compare(&records, &times, each.len() / 2, TRIAL.late).into_iter();
        Vec::from_iter(timings.filter(|it| it.1 == Timing::Late).map(|it| it.0))
    };
    assert_eq!(late(&[(1, 2), (1, 60)]), [2]);
    assert_eq!(late(&[(1, 2), (10, 12), (10, 65), (10, 12)]), [3]);
    for not_limping in [
        &[(1, 2), (80, 90)][..],
        &[(1, 60), (1, 400)],
        &[(1, 2), (1, 200), (1, 300), (1, 400)],
    ] {
        assert!(late(not_limping).is_empty(), "{not_limping:?}");
    }
}
