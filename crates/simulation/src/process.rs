//! A simulated process: a runtime of its own, whose clock moves only when it is stepped.
//!
//! Dropping one kills every task that it spawned, and not stepping it pauses them all.

use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinHandle, LocalSet};
use tokio::time::Instant;
use tracing::{Instrument, Span};

/// How far each process runs in its turn.
pub const TICK: Duration = Duration::from_millis(4);

pub struct Process {
    tasks: LocalSet,
    runtime: Runtime,
    span: Span,
    /// When it started, on the world's clock and on its own.
    started: (Duration, Instant),
}

impl Process {
    pub fn new(name: &str, seed: u64, now: Duration) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true);
        seed_runtime(&mut builder, seed);
        let runtime = builder
            .build()
            .expect("a runtime without I/O always builds");
        let own_start = runtime.block_on(async { Instant::now() });
        Self {
            tasks: LocalSet::new(),
            runtime,
            span: tracing::error_span!("process", name),
            started: (now, own_start),
        }
    }

    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> JoinHandle<T> {
        self.tasks.spawn_local(task.instrument(self.span.clone()))
    }

    /// Runs code that reads this process's clock.
    pub fn inside<T>(&self, code: impl FnOnce() -> T) -> T {
        let _entered = self.runtime.enter();
        code()
    }

    /// Runs for one tick from `now`. After a pause, its clock first jumps to `now`.
    pub fn step(&self, now: Duration) {
        let own_now = self.started.1 + (now - self.started.0);
        let _span = self.span.enter();
        self.tasks.block_on(&self.runtime, async {
            if Instant::now() < own_now {
                tokio::time::advance(own_now - Instant::now()).await;
            }
            tokio::time::sleep_until(own_now + TICK).await;
        });
    }
}

/// A task's result, once it has one.
pub fn result_of<T>(task: &mut JoinHandle<T>) -> Option<T> {
    let finished = task.is_finished().then(|| task.now_or_never())??;
    Some(finished.expect("a simulated task panicked"))
}

/// tokio's own random choices can be seeded only under this flag, which `.cargo/config.toml` sets.
#[cfg(tokio_unstable)]
fn seed_runtime(builder: &mut Builder, seed: u64) {
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
}

#[cfg(not(tokio_unstable))]
fn seed_runtime(_: &mut Builder, _: u64) {}
