//! `flexgate check`.

use anstream::println;
use grid::Validity;
use recheck::Outer;

use crate::proving::{Proving, conclude};
use crate::saved::{self, Folders};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folders: Folders,
    #[command(flatten)]
    proving: Proving,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let verdict = args.proving.run(|options| args.folders.prove(options))?;
    conclude(&verdict)?;
    println!("Proved {}", saved::describe(verdict.certified.summary()));
    if (verdict.outer, verdict.validity) == (Outer::Confirmed, Validity::Current) {
        println!("Its {}", verdict.outer);
    }
    Ok(())
}
