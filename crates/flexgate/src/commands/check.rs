//! `flexgate check`.

use anstream::println;

use crate::saved::{self, Folders};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folders: Folders,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (certified, standing) = args.folders.prove()?;
    saved::warn_of(standing);
    println!("Proved {}", saved::describe(certified.summary()));
    Ok(())
}
