//! The `flexgate` command line.

mod commands;
mod config;
mod log;
mod privacy;
mod proving;
mod saved;

use std::process::ExitCode;

use clap::Parser;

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
    if drill::obey_drill().is_err() {
        return ExitCode::FAILURE;
    }
    let cli = Cli::parse();
    let _log = log::Log::start(cli.log_json, cli.command.runs_for_good());
    match cli.command.run(cli.log_json) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log::write(format!("error: {error:#}\n").as_bytes());
            ExitCode::FAILURE
        }
    }
}
