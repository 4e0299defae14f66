//! Shows how far a long wait has got: a bar on a terminal, and otherwise a line now and then.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const LINE_EVERY: Duration = Duration::from_secs(5);

pub struct Progress {
    bar: ProgressBar,
    last_line: Instant,
}

impl Progress {
    pub fn new(label: impl Into<String>, total: usize) -> Self {
        let style = ProgressStyle::with_template("{msg} {bar:30} {pos}/{len} {elapsed}");
        let bar = ProgressBar::new(total as u64)
            .with_style(style.expect("the template is valid"))
            .with_message(label.into())
            .with_finish(ProgressFinish::AndClear);
        Self {
            bar,
            last_line: Instant::now(),
        }
    }

    pub fn set(&mut self, done: usize) {
        let bar = &self.bar;
        bar.set_position(done as u64);
        if bar.is_hidden() && self.last_line.elapsed() > LINE_EVERY {
            tracing::info!("{}: {done} of {}", bar.message(), bar.length().unwrap_or(0));
            self.last_line = Instant::now();
        }
    }
}
