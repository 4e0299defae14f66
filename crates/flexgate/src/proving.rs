//! What `check`, `reprove` and `audit --proof` share.

use anstream::eprintln;
use certificate::Method;
use indicatif::{ProgressBar, ProgressStyle};
use recheck::{Options, Outer, Verdict};

#[derive(clap::Args)]
pub struct Proving {
    /// Trust the fast prover that makes summaries. The independent verifier takes minutes on a large area
    #[arg(long)]
    quick: bool,
    /// The default, which 0.4.0 had to be asked for
    #[arg(long, hide = true, conflicts_with = "quick")]
    verifier_only: bool,
}

impl Proving {
    /// Runs `prove` under a progress bar.
    pub fn run<T>(&self, prove: impl FnOnce(Options) -> T) -> T {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} periods, {eta} left");
        let bar = ProgressBar::new(0).with_style(style.expect("the template is valid"));
        let proved = prove(Options {
            method: match self.quick {
                true => Method::Quickest,
                false => Method::default(),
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

#[test]
fn the_fast_prover_is_trusted_only_on_request() {
    #[derive(clap::Parser)]
    struct Line {
        #[command(flatten)]
        proving: Proving,
    }
    for (line, method) in [
        ("check", Method::VerifierOnly),
        ("check --verifier-only", Method::VerifierOnly),
        ("check --quick", Method::Quickest),
    ] {
        let Line { proving } = clap::Parser::parse_from(line.split(' '));
        assert_eq!(proving.run(|it| it.method), method);
    }
}
