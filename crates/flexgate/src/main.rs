//! The `flexgate` command line.

mod commands;
mod config;
mod privacy;
mod proving;
mod saved;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

/// Certified flexibility summaries, exchanged between distribution areas and a scheduler.
#[derive(Parser)]
#[command(version)]
struct Cli {
    /// Write logs as one JSON object a line. RUST_LOG sets the level
    #[arg(long, global = true)]
    log_json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    start_logging(cli.log_json);
    match cli.command.run(cli.log_json) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            writeln!(std::io::stderr(), "error: {error:#}").ok();
            ExitCode::FAILURE
        }
    }
}

fn start_logging(json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info,openraft=off".into());
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // It would report a failed write on the same stream, and panic when that failed too.
        .log_internal_errors(false)
        .with_ansi(std::io::stderr().is_terminal());
    if json {
        logs.json().init();
    } else {
        logs.init();
    }
}
