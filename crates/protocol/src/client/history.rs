//! A client's record of its calls, from which a drill checks the promises.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Context;
use jiff::Timestamp;
use serde_json::Value;

type Sink = Box<dyn Fn(Value) -> io::Result<()> + Send + Sync>;

/// Takes two lines for each call: one before it is first sent, and one when it has its answer.
pub struct History {
    prefix: String,
    calls: AtomicU64,
    sink: Sink,
}

impl History {
    /// Appends JSON lines to a file, which several processes may share.
    pub fn file(path: &Path, name: &str, syncs: bool) -> anyhow::Result<Self> {
        let file = OpenOptions::new().create(true).append(true).open(path);
        let file = file.with_context(|| format!("can't open {}", path.display()))?;
        let prefix = format!("{name}-{:012x}", rand::random::<u64>() >> 16);
        Ok(Self::new(prefix, move |mut line| {
            line["at_ns"] = (Timestamp::now().as_nanosecond() as i64).into();
            (&file).write_all(format!("{line}\n").as_bytes())?;
            if syncs { file.sync_data() } else { Ok(()) }
        }))
    }

    /// Hands each line to `sink`, which adds `at_ns`. Calls are named from the unique `prefix`.
    pub fn new(
        prefix: String,
        sink: impl Fn(Value) -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self {
            prefix,
            calls: AtomicU64::new(1),
            sink: Box::new(sink),
        }
    }

    /// Writes a call's first line, and returns its name.
    pub fn begin(&self, mut line: Value) -> io::Result<String> {
        let call = format!("{}-{}", self.prefix, self.calls.fetch_add(1, Relaxed));
        line["call"] = call.as_str().into();
        (self.sink)(line)?;
        Ok(call)
    }

    /// Writes a call's second line.
    pub fn end(&self, call: String, outcome: &str, mut line: Value) {
        line["call"] = call.into();
        line["outcome"] = outcome.into();
        if let Err(error) = (self.sink)(line) {
            tracing::warn!("can't record a call's answer: {error}");
        }
    }
}
