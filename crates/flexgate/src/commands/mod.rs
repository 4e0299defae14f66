//! One module for each subcommand.
//!
//! They print with `anstream`'s macros, which don't panic when the reader has gone, as in `| head`.

mod admin;
mod area;
mod audit;
mod check;
mod cluster;
mod console;
mod deliver;
mod dispatch;
mod drill;
mod explain;
mod gateway;
mod generate;
mod import;
mod inputs;
mod plot;
mod pool;
mod registry;
mod reprove;
mod retrieve;
mod scheduler;
mod spread;
mod statement;
mod status;
mod study;
mod summarize;
mod up;
mod validate;

use clap::builder::RangedU64ValueParser;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an area folder of a pandapower or SimBench network and its time series
    Import(import::Args),
    /// Report every problem in an area folder, and show what was understood
    Validate(validate::Args),
    /// Compute and prove an area's summary
    Summarize(summarize::Args),
    /// Prove a saved summary again
    Check(check::Args),
    /// Turn setpoints into device outputs
    Dispatch(dispatch::Args),
    /// Draw a summary as SVG
    Plot(plot::Args),
    /// Say why an area was on fallback, and what limits its set
    Explain(explain::Args),
    /// Write a synthetic fleet, with a drill
    Generate(generate::Args),
    /// Start a whole cluster, play a fleet's events and check the promises
    Drill(drill::Args),
    /// Check the promises again from the files that a drill left
    Recheck(drill::RecheckArgs),
    /// Run a drill on several machines, step by step
    Spread(spread::Args),
    /// Start a whole cluster and leave it running
    Up(up::Args),
    /// Run one registry replica
    Registry(registry::Args),
    /// Run a scheduler
    Scheduler(scheduler::Args),
    /// Run one area
    Area(area::Args),
    /// Run all of an operator's areas, one process each
    Areas(area::AllArgs),
    /// Look at a pool of machines, and move its areas
    Pool(pool::Args),
    /// Move this machine's areas to their standby
    Handover(area::HandoverArgs),
    /// Connect an operator's areas to its control room, by IEC 60870-5-104
    Gateway(gateway::Args),
    /// Serve the web console
    Console(console::Args),
    /// Form a cluster, enrol, revoke and do upkeep
    Admin(admin::Args),
    /// Show the state of a running cluster
    Status(status::Args),
    /// Write what areas were asked for, what they delivered and what they are owed
    Statement(statement::Args),
    /// Give files to an area or a scheduler on this machine
    Deliver(deliver::Args),
    /// List or fetch the inputs in force, or those that a schedule used
    Inputs(inputs::Args),
    /// Solve a saved cycle against edited inputs, and show what changes
    Study(study::Args),
    /// Check an old schedule against the summaries that it names
    Audit(audit::Args),
    /// Prove an archived summary again, from the inputs archived with it
    Reprove(reprove::Args),
    /// Bring a proof back from an area's archive store
    Retrieve(retrieve::Args),
}

impl Command {
    /// Whether it is a process of the exchange, on which others wait.
    pub fn runs_for_good(&self) -> bool {
        matches!(
            self,
            Self::Registry(_)
                | Self::Scheduler(_)
                | Self::Area(_)
                | Self::Areas(_)
                | Self::Gateway(_)
                | Self::Console(_)
        )
    }

    pub fn run(self, log_json: bool) -> anyhow::Result<()> {
        if let Self::Statement(_)
        | Self::Inputs(_)
        | Self::Study(_)
        | Self::Audit(_)
        | Self::Retrieve(_) = self
        {
            crate::privacy::write_for_owner();
        }
        match self {
            Self::Import(args) => import::run(args),
            Self::Validate(args) => validate::run(args),
            Self::Summarize(args) => summarize::run(args),
            Self::Check(args) => check::run(args),
            Self::Dispatch(args) => dispatch::run(args),
            Self::Plot(args) => plot::run(args),
            Self::Explain(args) => explain::run(args),
            Self::Generate(args) => generate::run(args),
            Self::Drill(args) => drill::run(args),
            Self::Recheck(args) => drill::recheck(args),
            Self::Spread(args) => spread::run(args),
            Self::Up(args) => up::run(args),
            Self::Registry(args) => registry::run(args),
            Self::Scheduler(args) => scheduler::run(args),
            Self::Area(args) => area::run(args),
            Self::Areas(args) => area::run_all(args, log_json),
            Self::Pool(args) => pool::run(args),
            Self::Handover(args) => area::hand_over(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Console(args) => console::run(args),
            Self::Admin(args) => admin::run(args),
            Self::Status(args) => status::run(args),
            Self::Statement(args) => statement::run(args),
            Self::Deliver(args) => deliver::run(args),
            Self::Inputs(args) => inputs::run(args),
            Self::Study(args) => study::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Reprove(args) => reprove::run(args),
            Self::Retrieve(args) => retrieve::run(args),
        }
    }
}

/// Reads a number of periods.
fn period_count() -> RangedU64ValueParser<usize> {
    (1..=summary::MAX_PERIODS as u64).into()
}

#[cfg(test)]
mod tests {
    use clap::Subcommand;

    fn check_help(command: &clap::Command) {
        for argument in command.get_arguments() {
            let name = argument.get_id();
            assert!(argument.get_help().is_some(), "{command} {name}");
        }
        command.get_subcommands().for_each(check_help);
    }

    #[test]
    fn every_argument_has_help() {
        let program = super::Command::augment_subcommands(clap::Command::new("flexgate"));
        check_help(&program);
        program.debug_assert();
    }
}

/// Another party's text, with nothing in it that a terminal would act on.
fn one_line(text: &str) -> String {
    let escaped = text.escape_debug().to_string();
    escaped.replace("\\'", "'").replace("\\\"", "\"")
}

#[test]
fn a_line_keeps_its_quotes_and_loses_its_breaks() {
    assert_eq!(one_line("can't\n\"go\"\x1b"), r#"can't\n"go"\u{1b}"#);
}
