//! Fetches summaries, as many at once as the link can finish promptly.
//!
//! Calls on one connection advance together. If hundreds shared a thin link, none would be whole
//! when the time to fetch runs out.

use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::calls::{HEARTBEAT, MAX_FETCH, Ping};
use protocol::{Bases, Client, Error};
use summary::Digest;
use tokio::time::{Instant, sleep};

const CALLS_AT_ONCE: usize = 24;
/// The least and the most summaries that may be on their way.
const WINDOWS: [usize; 2] = [4, CALLS_AT_ONCE * MAX_FETCH];
/// Each summary that comes this soon makes room for so many more.
const BRISK: (Duration, usize) = (Duration::from_secs(1), 3);
/// After so long with no fetch, the link may have thinned.
const WINDOW_LIFE: Duration = Duration::from_secs(2);

/// Each summary's bytes, or why the registry can't give them.
pub type Batch = Vec<(Digest, Result<Bytes, String>)>;

pub struct Fetcher {
    pub client: Client,
    bases: Bases,
    /// The last window, and when it was set.
    window: Mutex<(usize, Instant)>,
}

impl Fetcher {
    pub fn new(client: Client) -> Self {
        let window = (WINDOWS[0], Instant::now()).into();
        Self {
            client,
            bases: Bases::default(),
            window,
        }
    }

    pub async fn fetch(&self, mut wanted: &[Digest], arrived: impl Fn(Batch)) -> Result<(), Error> {
        let last = || self.window.lock().expect("no holder panics");
        let mut window = match *last() {
            (window, at) if at.elapsed() < WINDOW_LIFE => window,
            _ => WINDOWS[0],
        };
        let (mut calls, mut under_way) = (FuturesUnordered::new(), 0);
        // How long a fetch last took with the least window.
        let mut least = Duration::ZERO;
        loop {
            let size = window.div_ceil(CALLS_AT_ONCE);
            while under_way + size <= window && !wanted.is_empty() {
                let (batch, sent);
                ((batch, wanted), sent) = (wanted.split_at(size.min(wanted.len())), Instant::now());
                under_way += batch.len();
                calls.push(
                    self.fetch_batch(batch)
                        .map(move |it| (it, sent.elapsed(), window)),
                );
            }
            let Some((batch, took, sent_in)) = calls.next().await else {
                return Ok(());
            };
            let batch = batch?;
            under_way -= batch.len();
            if sent_in == WINDOWS[0] {
                least = took;
            }
            window = match took {
                _ if took < BRISK.0 => window + BRISK.1 * batch.len(),
                // If more at once take no longer, the link is not what they wait for.
                _ if took < least + least / 2 => window + batch.len(),
                _ => window.saturating_sub(batch.len()),
            };
            window = window.clamp(WINDOWS[0], WINDOWS[1]);
            *last() = (window, Instant::now());
            arrived(batch);
        }
    }

    async fn fetch_batch(&self, batch: &[Digest]) -> Result<Batch, Error> {
        let payloads: Vec<_> = match self.bases.fetch(&self.client, batch).await {
            Err(Error::NotFound(_)) => {
                // One lost payload must not take the others with it.
                let each = batch.chunks(1).map(|digest| self.client.fetch(digest));
                let each = join_all(each).await.into_iter();
                each.map(|it| it.map(|mut one| one.remove(0)).map_err(|it| it.to_string()))
                    .collect()
            }
            fetched => fetched?.into_iter().map(Ok).collect(),
        };
        Ok(batch.iter().copied().zip(payloads).collect())
    }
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
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::future::BoxFuture;
    use protocol::calls::{Call, Fetch, Message, Payloads};
    use protocol::{Health, Transport};
    use tokio::time::timeout;

    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// The calls under way share it evenly.
    struct Link {
        summaries_a_second: f64,
        wait: Duration,
        calls: AtomicU64,
    }

    impl Transport for Link {
        fn call(&self, _: &str, method: &str, body: Bytes) -> BoxFuture<'_, Result<Bytes, Error>> {
            if method != Fetch::METHOD {
                return async { Ok(Health::default().encode()) }.boxed();
            }
            let count = Fetch::decode(body).unwrap().digests.len();
            Box::pin(async move {
                sleep(self.wait).await;
                let mut left = count as f64;
                self.calls.fetch_add(1, Relaxed);
                while left > 0.0 {
                    sleep(TICK).await;
                    let share = TICK.as_secs_f64() / self.calls.load(Relaxed) as f64;
                    left -= self.summaries_a_second * share;
                }
                self.calls.fetch_sub(1, Relaxed);
                let payloads = vec![Bytes::new(); count];
                Ok(Payloads {
                    payloads,
                    bases: Vec::new(),
                }
                .encode())
            })
        }
    }

    /// Of 380.
    async fn fetched_within(limit: Duration, wait: Duration, summaries_a_second: f64) -> u64 {
        let calls = AtomicU64::new(0);
        let link = Arc::new(Link {
            summaries_a_second,
            wait,
            calls,
        });
        let fetcher = Fetcher::new(Client::new(link, vec!["1".into()], None, 1));
        let (wanted, count) = ([Digest::of(&[]); 380], AtomicU64::new(0));
        let fetch = fetcher.fetch(&wanted, |it| _ = count.fetch_add(it.len() as u64, Relaxed));
        _ = timeout(limit, fetch).await;
        count.load(Relaxed)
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
}
