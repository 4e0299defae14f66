//! The measurement itself, which is the same for every store.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::Figures;

pub const SMALL_WRITE_EVERY: Duration = Duration::from_millis(10);
const STORM: usize = 380;

/// Runs the small writes and their connections. They come from other processes in real life, so
/// they mustn't queue behind this one's own work on the uploads.
pub static APART: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build();
    runtime.expect("a thread can be started")
});

/// A call whose time is taken.
pub trait Call: Future<Output = Result<()>> + Send + 'static {}

impl<F: Future<Output = Result<()>> + Send + 'static> Call for F {}

/// How long each call of a burst took, in ms.
#[derive(Default, Serialize, Deserialize)]
pub struct Times {
    pub uploads: Vec<f64>,
    pub small_writes: Vec<f64>,
    /// When each upload began, if they went on steadily.
    pub starts: Vec<f64>,
}

impl Times {
    pub fn figures(mut self) -> Figures {
        if !self.starts.is_empty() {
            return self.steady_figures();
        }
        let mut upload = |share| quantile(&mut self.uploads, share);
        let mut small = |share| quantile(&mut self.small_writes, share);
        vec![
            ("all saved, ms", upload(1.0)),
            ("one upload, p50, ms", upload(0.5)),
            ("a small write meanwhile, p50, ms", small(0.5)),
            ("a small write meanwhile, p99, ms", small(0.99)),
        ]
    }

    /// A fault shows in the p99 of the storm that it strikes, and hardly in that of a whole run.
    fn steady_figures(mut self) -> Figures {
        let mut timed: Vec<_> = self.starts.iter().zip(self.uploads.clone()).collect();
        timed.sort_by(|one, other| one.0.total_cmp(other.0));
        let in_order: Vec<_> = timed.iter().map(|it| it.1).collect();
        let storms = in_order.windows(STORM.min(in_order.len()));
        let worst = storms
            .map(|it| quantile(&mut it.to_vec(), 0.99))
            .fold(0.0, f64::max);
        vec![
            ("one upload, p50, ms", quantile(&mut self.uploads, 0.5)),
            ("the worst p99 of 380 in a row, ms", worst),
            ("the slowest, ms", quantile(&mut self.uploads, 1.0)),
        ]
    }
}

/// Starts all the uploads at once. Until they are done, starts a small write every 10 ms, whether
/// or not the last has been answered.
pub async fn run<W: Call>(
    uploads: impl IntoIterator<Item = impl Call>,
    small_write: impl FnMut(usize) -> W,
) -> Result<Figures> {
    let times = run_paced(uploads, small_write, Duration::ZERO, SMALL_WRITE_EVERY);
    Ok(times.await?.figures())
}

/// [`run`], with the `first` small write after that long, and then one `every` so often.
pub async fn run_paced<W: Call>(
    uploads: impl IntoIterator<Item = impl Call>,
    mut small_write: impl FnMut(usize) -> W,
    first: Duration,
    every: Duration,
) -> Result<Times> {
    let start = Instant::now();
    let uploads = uploads.into_iter().map(|call| timed_from(start, call));
    let uploads = uploads.collect();
    let mut small_writes = Vec::new();
    let probing = async {
        let mut ticks = tokio::time::interval_at((start + first).into(), every);
        loop {
            ticks.tick().await;
            let _apart = APART.enter();
            small_writes.push(timed(small_write(small_writes.len())));
        }
    };
    let uploads = tokio::select! {
        times = all(uploads) => times?,
        never = probing => never,
    };
    Ok(Times {
        uploads,
        small_writes: all(small_writes).await?,
        starts: Vec::new(),
    })
}

pub fn timed(call: impl Call) -> JoinHandle<Result<f64>> {
    timed_from(Instant::now(), call)
}

fn timed_from(start: Instant, call: impl Call) -> JoinHandle<Result<f64>> {
    tokio::spawn(async move { call.await.map(|()| millis(start.elapsed())) })
}

pub async fn all(calls: Vec<JoinHandle<Result<f64>>>) -> Result<Vec<f64>> {
    try_join_all(calls).await?.into_iter().collect()
}

pub fn millis(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

pub fn quantile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    let index = (values.len().saturating_sub(1) as f64 * share).round() as usize;
    values.get(index).copied().unwrap_or(f64::NAN)
}
