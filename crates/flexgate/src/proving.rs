//! What `check`, `reprove` and `audit --proof` share.

use anstream::eprintln;
use certificate::Method;
use indicatif::{ProgressBar, ProgressStyle};
use recheck::{Options, Outer, Verdict};

#[derive(clap::Args)]
pub struct Proving {
    /// Trust only the plain verifier, and don't try the fast prover first. A large mesh takes minutes
    #[arg(long)]
    verifier_only: bool,
}

impl Proving {
    /// Runs `prove` under a progress bar.
    pub fn run<T>(&self, prove: impl FnOnce(Options) -> T) -> T {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} periods, {eta} left");
        let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
        let proved = prove(Options {
            method: match self.verifier_only {
                true => Method::VerifierOnly,
                false => Method::Quickest,
            },
            progress: &|done, periods| {
                bar.set_length(periods as u64);
                bar.set_position(done as u64);
            },
        });
        bar.finish_and_clear();
        proved
    }
}

/// Warns of whatever a safe set's other verdicts leave in doubt. It fails if only the evidence's own
/// word makes the set safe, since anyone can store an easier day.
pub fn conclude(verdict: &Verdict) -> anyhow::Result<()> {
    anyhow::ensure!(
        verdict.validity != grid::Validity::Untied,
        "its set holds for the day in its evidence, but not for the area's files as they are read today"
    );
    if let Some(caveat) = verdict.validity.caveat() {
        eprintln!("warning: {caveat}");
    }
    if verdict.outer != Outer::Confirmed {
        eprintln!(
            "warning: its {}: the area may carry more than they say. Its set's safety doesn't rest on them",
            verdict.outer
        );
    }
    Ok(())
}
