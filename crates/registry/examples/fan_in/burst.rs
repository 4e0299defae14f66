//! The measurement itself, which is the same for every store.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

use crate::Figures;

const SMALL_WRITE_EVERY: Duration = Duration::from_millis(10);

/// Runs the small writes and their connections. They come from other processes in real life, so
/// they mustn't queue behind this one's own work on the uploads.
pub static APART: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build();
    runtime.expect("a thread can be started")
});

/// Starts all the uploads at once. Until they are done, starts a small write every 10 ms, whether
/// or not the last has been answered.
pub async fn run<U, W>(
    uploads: impl IntoIterator<Item = U>,
    mut small_write: impl FnMut(usize) -> W,
) -> Result<Figures>
where
    U: Future<Output = Result<()>> + Send + 'static,
    W: Future<Output = Result<()>> + Send + 'static,
{
    let start = Instant::now();
    let uploads: Vec<_> = uploads.into_iter().map(timed).collect();
    let mut small_writes = Vec::new();
    let probing = async {
        let mut ticks = tokio::time::interval(SMALL_WRITE_EVERY);
        loop {
            ticks.tick().await;
            let _apart = APART.enter();
            small_writes.push(timed(small_write(small_writes.len())));
        }
    };
    let mut uploads = tokio::select! {
        times = all(uploads) => times?,
        never = probing => never,
    };
    let total = millis(start.elapsed());
    let mut small_writes = all(small_writes).await?;
    Ok(vec![
        ("all saved, ms", total),
        ("one upload, p50, ms", quantile(&mut uploads, 0.5)),
        (
            "a small write meanwhile, p50, ms",
            quantile(&mut small_writes, 0.5),
        ),
        (
            "a small write meanwhile, p99, ms",
            quantile(&mut small_writes, 0.99),
        ),
    ])
}

pub fn timed(call: impl Future<Output = Result<()>> + Send + 'static) -> JoinHandle<Result<f64>> {
    let start = Instant::now();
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
    values[((values.len() - 1) as f64 * share).round() as usize]
}
