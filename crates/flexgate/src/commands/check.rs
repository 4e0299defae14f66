//! `flexgate check`.

use anstream::println;

use crate::saved::{self, Folders};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folders: Folders,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (day, summary, evidence) = args.folders.read()?;
    let certified = certificate::check(&day, summary, evidence)?;
    println!("Proved {}", saved::describe(certified.summary()));
    Ok(())
}
