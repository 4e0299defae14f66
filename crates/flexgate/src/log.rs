//! The log, on standard error.
//!
//! A collector that hangs must not stop a process whose outputs are in force. So a process that runs for good only
//! queues its lines, and drops those that don't fit. A command waits for its reader, and loses none.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;
use std::{mem, panic, thread};

use tracing_subscriber::EnvFilter;

/// About 20,000 lines, which is a storm at a machine of 400 areas.
const MOST_BYTES: usize = 4 << 20;
/// How long a process that ends waits for its last lines to be taken.
const LAST_LINES: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

#[derive(Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Default)]
struct Backlog {
    lines: Vec<Vec<u8>>,
    /// Of those, and of the ones that are being written.
    bytes: usize,
    dropped: u64,
}

impl Queue {
    /// Its thread writes to `sink`, and says how many lines were `dropped` once there is room again.
    fn start(
        mut sink: impl Write + Send + 'static,
        dropped: impl Fn(u64) + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let own = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            loop {
                own.write_batch(&mut sink, &dropped);
            }
        })?;
        Ok(queue)
    }

    fn lock(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: &[u8]) {
        let mut backlog = self.lock();
        if backlog.bytes >= MOST_BYTES {
            backlog.dropped += 1;
            return;
        }
        backlog.bytes += line.len();
        backlog.lines.push(line.into());
        self.changed.notify_all();
    }

    fn write_batch(&self, sink: &mut impl Write, tell_dropped: impl Fn(u64)) {
        let waited = (self.changed).wait_while(self.lock(), |it| it.lines.is_empty());
        let lines = mem::take(&mut waited.unwrap_or_else(PoisonError::into_inner).lines);
        // One write for each, so that processes which share a pipe don't cut into each other's lines.
        lines.iter().for_each(|it| _ = sink.write_all(it));
        let mut backlog = self.lock();
        backlog.bytes -= lines.iter().map(Vec::len).sum::<usize>();
        let dropped = (backlog.bytes < MOST_BYTES).then(|| mem::take(&mut backlog.dropped));
        drop(backlog);
        dropped.filter(|it| *it > 0).map(tell_dropped);
        self.changed.notify_all();
    }

    fn flush(&self, limit: Duration) {
        drop((self.changed).wait_timeout_while(self.lock(), limit, |it| it.bytes > 0));
    }
}

/// Logs a whole line, with its line end.
pub fn write(line: &[u8]) {
    match QUEUE.get() {
        Some(queue) => queue.push(line),
        None => _ = io::stderr().write_all(line),
    }
}

struct Lines;

impl Write for Lines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        write(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Drop it as the process ends.
pub struct Log(());

impl Log {
    pub fn start(is_json: bool, is_queued: bool) -> Self {
        let filter = EnvFilter::try_from_default_env();
        let logs = tracing_subscriber::fmt()
            .with_env_filter(filter.unwrap_or_else(|_| "info,openraft=off".into()))
            .with_writer(|| Lines)
            // It would report an error straight to the same stream.
            .log_internal_errors(false)
            .with_ansi(io::stderr().is_terminal());
        match is_json {
            true => logs.json().init(),
            false => logs.init(),
        }
        let dropped = |count| tracing::warn!("{count} lines were dropped, since the log took none");
        if is_queued && let Ok(queue) = Queue::start(io::stderr(), dropped) {
            QUEUE.get_or_init(|| queue);
            panic::set_hook(Box::new(log_panic));
        }
        Self(())
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        QUEUE.get().inspect(|it| it.flush(LAST_LINES));
    }
}

/// The usual hook would wait for the log, and so keep a crashed area from withdrawing its outputs.
fn log_panic(panic: &panic::PanicHookInfo) {
    let (thread, trace) = (thread::current(), Backtrace::capture());
    let trace = (trace.status() == BacktraceStatus::Captured).then(|| trace.to_string());
    let name = thread.name().unwrap_or("<unnamed>");
    write(format!("thread '{name}' {panic}\n{}", trace.unwrap_or_default()).as_bytes());
}

#[test]
fn a_log_that_takes_nothing_holds_nobody_up_and_later_says_what_it_missed() {
    use std::io::BufRead;
    let ((reader, writer), (tell, told)) = (io::pipe().unwrap(), std::sync::mpsc::channel());
    let queue = Queue::start(writer, move |count| tell.send(count).unwrap()).unwrap();
    let sent = 4 * MOST_BYTES / 100;
    (0..sent).for_each(|it| queue.push(format!("{it:099}\n").as_bytes()));
    assert!(queue.lock().bytes < MOST_BYTES + 100);
    queue.flush(Duration::ZERO);

    let lines = io::BufReader::new(reader).lines().map(Result::unwrap);
    let read = thread::spawn(|| Vec::from_iter(lines.take_while(|it| it != "end")));
    let dropped = told.recv().unwrap();
    queue.flush(Duration::from_hours(1));
    queue.push(b"end\n");
    let read = read.join().unwrap();
    assert!(read.is_sorted() && read.iter().all(|it| it.len() == 99));
    let dropped = dropped + told.try_iter().sum::<u64>();
    assert_eq!(read.len() + dropped as usize, sent);
}
