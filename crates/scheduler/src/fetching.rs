//! Fetches summaries, the smallest first, and as many at once as the link can finish promptly.
//!
//! Calls on one connection advance together. If hundreds shared a thin link, none would be whole
//! when the time to fetch runs out.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use ledger::AreaStatus;
use protocol::calls::{HEARTBEAT, MAX_FETCH, Ping};
use protocol::{Bases, Client, Error};
use summary::Digest;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

const CALLS_AT_ONCE: usize = 24;
/// What a summary is taken to have, until its size is known.
const USUAL_BYTES: usize = 200_000;
/// The least and the most bytes that may be on their way.
const WINDOWS: [usize; 2] = [4 * USUAL_BYTES, CALLS_AT_ONCE * MAX_FETCH * USUAL_BYTES];
/// Each byte that comes this soon makes room for so many more.
const BRISK: (Duration, usize) = (Duration::from_secs(1), 3);
/// After so long with no fetch, the link may have thinned.
const WINDOW_LIFE: Duration = Duration::from_secs(2);
/// A summary waits for none that is this many times its size.
const OVERTAKES: usize = 4;

/// Each summary's bytes, or why the registry can't give them.
pub type Batch = Vec<(Digest, Result<Bytes, String>)>;

pub struct Fetcher {
    pub client: Client,
    bases: Arc<Bases>,
    /// Of each area's last summary.
    sizes: Mutex<HashMap<String, (Digest, usize)>>,
    flight: tokio::sync::Mutex<Flight>,
    /// Since when some summary has always been wanted.
    busy_since: Mutex<Option<Instant>>,
}

/// The calls under way. They outlast a fetch that is dropped, so that the next loses nothing that has crossed.
struct Flight {
    tasks: JoinSet<(Result<Batch, Error>, Duration)>,
    calls: Vec<Call>,
    window: usize,
    last_arrival: Instant,
    /// How long a call last took with the least window.
    least: Duration,
}

struct Call {
    task: AbortHandle,
    /// With their sizes, the smallest first.
    summaries: Vec<(usize, Digest)>,
    sent_in: usize,
}

impl Fetcher {
    pub fn new(client: Client) -> Self {
        let flight = Flight {
            tasks: JoinSet::new(),
            calls: Vec::new(),
            window: WINDOWS[0],
            last_arrival: Instant::now(),
            least: Duration::ZERO,
        };
        Self {
            client,
            bases: Arc::default(),
            sizes: Mutex::default(),
            flight: flight.into(),
            busy_since: Mutex::default(),
        }
    }

    pub fn note_sizes(&self, areas: &[AreaStatus]) {
        let size = |status: &AreaStatus| {
            let last = status.last_version.as_ref()?;
            Some((status.area.clone(), (last.digest, last.bytes as usize)))
        };
        self.sizes().extend(areas.iter().filter_map(size));
    }

    fn sizes(&self) -> MutexGuard<'_, HashMap<String, (Digest, usize)>> {
        self.sizes.lock().expect("no holder panics")
    }

    /// Whether summaries are being saved faster than they come.
    pub fn is_behind(&self) -> bool {
        self.busy_since().is_some_and(|it| it.elapsed() >= BRISK.0)
    }

    fn busy_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.busy_since.lock().expect("no holder panics")
    }

    /// Gives up any earlier call that has none of the `wanted`.
    pub async fn fetch(&self, wanted: &[Digest], arrived: impl Fn(Batch)) -> Result<(), Error> {
        let (flight, wanted) = (
            &mut *self.flight.lock().await,
            HashSet::<_>::from_iter(wanted),
        );
        let is_useless = |call: &mut Call| !call.summaries.iter().any(|it| wanted.contains(&it.1));
        (flight.calls.extract_if(.., is_useless)).for_each(|it| it.task.abort());
        if flight.last_arrival.elapsed() >= WINDOW_LIFE {
            flight.window = WINDOWS[0];
        }
        let sent = flight.calls.iter().flat_map(|it| &it.summaries);
        let sent = HashSet::from_iter(sent.map(|it| &it.1));
        let sizes = HashMap::<_, _>::from_iter(self.sizes().values().copied());
        let sized = |&&digest: &&Digest| (*sizes.get(&digest).unwrap_or(&USUAL_BYTES), digest);
        let mut queue = Vec::from_iter(wanted.difference(&sent).map(sized));
        queue.sort_unstable();
        let mut queue = &queue[..];
        self.busy_since().get_or_insert_with(Instant::now);
        loop {
            while let count @ 1.. = flight.room_for(queue) {
                let summaries = queue
                    .split_off(..count)
                    .expect("there are so many")
                    .to_vec();
                let digests = Vec::from_iter(summaries.iter().map(|it| it.1));
                let (client, bases, sent) =
                    (self.client.clone(), self.bases.clone(), Instant::now());
                let call =
                    async move { (fetch_batch(&client, &bases, &digests).await, sent.elapsed()) };
                flight.calls.push(Call {
                    task: flight.tasks.spawn(call),
                    summaries,
                    sent_in: flight.window,
                });
            }
            let Some(batch) = flight.next().await else {
                *self.busy_since() = None;
                return Ok(());
            };
            arrived(Vec::from_iter(
                batch?.into_iter().filter(|it| wanted.contains(&it.0)),
            ));
        }
    }
}

impl Flight {
    /// How many of the queue's first the next call may ask for now.
    fn room_for(&self, queue: &[(usize, Digest)]) -> usize {
        let Some(&(first, _)) = queue.first() else {
            return 0;
        };
        let (mut count, mut bytes) = (1, first);
        for (size, _) in queue.iter().take(MAX_FETCH).skip(1) {
            if bytes >= self.window / CALLS_AT_ONCE || *size > OVERTAKES * first {
                break;
            }
            (count, bytes) = (count + 1, bytes + size);
        }
        let ahead = || (self.calls.iter()).filter(|it| it.summaries[0].0 <= OVERTAKES * first);
        let fits = ahead().map(Call::bytes).sum::<usize>() + bytes <= self.window;
        match ahead().count() {
            0 => count,
            ..CALLS_AT_ONCE if fits => count,
            _ => 0,
        }
    }

    /// Waits for a call to end, unless there are none.
    async fn next(&mut self) -> Option<Result<Batch, Error>> {
        while !self.calls.is_empty() {
            let (id, (batch, took)) = match self.tasks.join_next_with_id().await? {
                Ok(ended) => ended,
                Err(error) if error.is_cancelled() => continue,
                Err(error) => std::panic::resume_unwind(error.into_panic()),
            };
            let Some(place) = self.calls.iter().position(|it| it.task.id() == id) else {
                continue;
            };
            let call = self.calls.swap_remove(place);
            if call.sent_in == WINDOWS[0] {
                self.least = took;
            }
            let window = match took {
                _ if took < BRISK.0 => self.window + BRISK.1 * call.bytes(),
                // If more at once take no longer, the link is not what they wait for.
                _ if took < self.least + self.least / 2 => self.window + call.bytes(),
                _ => self.window.saturating_sub(call.bytes()),
            };
            (self.window, self.last_arrival) =
                (window.clamp(WINDOWS[0], WINDOWS[1]), Instant::now());
            return Some(batch);
        }
        None
    }
}

impl Call {
    fn bytes(&self) -> usize {
        self.summaries.iter().map(|it| it.0).sum()
    }
}

async fn fetch_batch(client: &Client, bases: &Bases, batch: &[Digest]) -> Result<Batch, Error> {
    let payloads: Vec<_> = match bases.fetch(client, batch).await {
        Err(Error::NotFound(_)) => {
            // One lost payload must not take the others with it.
            let each = batch.chunks(1).map(|digest| client.fetch(digest));
            let each = join_all(each).await.into_iter();
            each.map(|it| it.map(|mut one| one.remove(0)).map_err(|it| it.to_string()))
                .collect()
        }
        fetched => fetched?.into_iter().map(Ok).collect(),
    };
    Ok(batch.iter().copied().zip(payloads).collect())
}

/// A client learns of new members and dead replicas only by its calls, and this one's are a cycle apart.
pub async fn keep_in_touch(fetcher: Client) {
    loop {
        _ = fetcher.call(Ping {}).await;
        sleep(HEARTBEAT).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::FutureExt;
    use futures::future::BoxFuture;
    use protocol::calls::{Call, Fetch, Message, Payloads};
    use protocol::{Health, Transport};
    use tokio::time::timeout;

    use super::*;

    const TICK: Duration = Duration::from_millis(10);
    /// 10 Mbit/s.
    const THIN: f64 = 1.25e6;
    const LARGE_BYTES: usize = 3_500_000;

    /// The calls under way share it evenly.
    #[derive(Default)]
    struct Link {
        bytes_a_second: f64,
        wait: Duration,
        calls: Arc<()>,
        payloads: Mutex<HashMap<Digest, (Bytes, usize)>>,
    }

    impl Transport for Link {
        fn call(&self, _: &str, method: &str, body: Bytes) -> BoxFuture<'_, Result<Bytes, Error>> {
            if method != Fetch::METHOD {
                return async { Ok(Health::default().encode()) }.boxed();
            }
            let (digests, all) = (
                Fetch::decode(body).unwrap().digests,
                self.payloads.lock().unwrap(),
            );
            let (payloads, sizes): (_, Vec<_>) = digests.iter().map(|it| all[it].clone()).unzip();
            Box::pin(async move {
                sleep(self.wait).await;
                let (mut left, _counted) = (sizes.iter().sum::<usize>() as f64, self.calls.clone());
                while left > 0.0 {
                    sleep(TICK).await;
                    let share = TICK.as_secs_f64() / (Arc::strong_count(&self.calls) - 1) as f64;
                    left -= self.bytes_a_second * share;
                }
                let bases = Vec::new();
                Ok(Payloads { payloads, bases }.encode())
            })
        }
    }

    struct Rig(Fetcher, Arc<Link>);

    impl Rig {
        fn new(wait: Duration, bytes_a_second: f64) -> Self {
            let link = Arc::new(Link {
                bytes_a_second,
                wait,
                ..Link::default()
            });
            let client = Client::new(link.clone(), vec!["1".into()], None, 1);
            Self(Fetcher::new(client), link)
        }

        fn save(&self, count: usize, bytes: usize) -> Vec<Digest> {
            let mut all = self.1.payloads.lock().unwrap();
            let one = |_| {
                let name = all.len().to_string();
                let digest = Digest::of(name.as_bytes());
                all.insert(digest, (name.clone().into(), bytes));
                self.0.sizes().insert(name, (digest, bytes));
                digest
            };
            (0..count).map(one).collect()
        }

        async fn fetched_within(&self, limit: Duration, wanted: &[Digest]) -> u64 {
            let count = AtomicU64::new(0);
            let fetch = (self.0).fetch(wanted, |it| _ = count.fetch_add(it.len() as u64, Relaxed));
            _ = timeout(limit, fetch).await;
            count.load(Relaxed)
        }
    }

    /// Of 380.
    async fn fetched_within(limit: Duration, wait: Duration, summaries_a_second: f64) -> u64 {
        let rig = Rig::new(wait, summaries_a_second * USUAL_BYTES as f64);
        rig.fetched_within(limit, &rig.save(380, USUAL_BYTES)).await
    }

    #[tokio::test(start_paused = true)]
    async fn most_of_what_crosses_a_thin_link_is_whole_summaries() {
        // There is time for 25.
        assert!(fetched_within(Duration::from_secs(10), TICK, 2.5).await >= 20);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wide_link_is_filled_within_a_few_round_trips() {
        assert_eq!(fetched_within(6 * TICK, Duration::ZERO, 1e6).await, 380);
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_replica_is_not_taken_for_a_thin_link() {
        let wait = 2 * BRISK.0;
        assert_eq!(fetched_within(8 * wait, wait, 1e6).await, 380);
    }

    #[tokio::test(start_paused = true)]
    async fn small_summaries_overtake_large_ones_even_those_under_way() {
        let (rig, second) = (Rig::new(TICK, THIN), Duration::from_secs(1));
        let large = rig.save(10, LARGE_BYTES);
        let all = [large.clone(), rig.save(30, 12_000)].concat();
        assert_eq!(rig.fetched_within(second, &all).await, 30);
        let all = [large, rig.save(30, 12_000)].concat();
        assert_eq!(rig.fetched_within(second, &all).await, 30);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_goes_on_from_one_fetch_to_the_next_while_it_is_wanted() {
        // Each needs 2.8 s of the link.
        let (rig, limit) = (Rig::new(TICK, THIN), Duration::from_secs(2));
        let [first, second] = [0, 1].map(|_| rig.save(1, LARGE_BYTES));
        assert_eq!(rig.fetched_within(limit, &first).await, 0);
        assert_eq!(rig.fetched_within(limit, &second).await, 0);
        assert!(rig.0.is_behind());
        assert_eq!(rig.fetched_within(limit / 2, &second).await, 1);
        assert!(!rig.0.is_behind());
    }
}
