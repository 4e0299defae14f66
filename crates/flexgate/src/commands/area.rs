//! `flexgate area`, `areas` and `handover`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use station::{Config, Standby};

use crate::config::{enter, read};

#[derive(clap::Args)]
pub struct Args {
    /// The area process's TOML config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Passed on by `flexgate areas`
    #[arg(long, hide = true)]
    peer: Option<String>,
}

#[derive(clap::Args)]
pub struct AllArgs {
    /// Holds a folder for each area, which is named by its ID and has its config.toml
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// This machine's name in pool.toml [default: the one with an address of this host]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// With no pool.toml, the other machine that runs the same areas
    #[arg(long, value_name = "HOST:PORT")]
    peer: Option<String>,
    /// Where other machines reach this one [default: its port in pool.toml or the peer's, on every IPv4 address]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<String>,
    /// Where to serve the API for all areas [default: as in pool.toml]
    #[arg(long, value_name = "ADDRESS:PORT")]
    api: Option<SocketAddr>,
    /// Where to serve this machine's metrics [default: as in pool.toml]
    #[arg(long, value_name = "ADDRESS:PORT")]
    metrics: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct HandoverArgs {
    /// The folder that `flexgate areas` runs, or one area's config file
    path: PathBuf,
    /// How long each area may take, with any wait for a gate to pass
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    patience: u32,
}

pub fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().build()?.block_on(work)
}

pub fn run(args: Args) -> Result<()> {
    let mut config: Config = enter(&args.config)?;
    let mut member = pool::Membership::own();
    if config.standby.is_some() {
        member.iter_mut().for_each(pool::Membership::stay_put);
    }
    if let Some(peer) = args.peer.filter(|_| config.standby.is_none()) {
        // The machine's port finds an area by its folder's name.
        if let Ok(holder) = config.registry.identity.holder() {
            let id = holder.identity.name;
            ensure!(
                args.config.with_file_name("").ends_with(&id),
                "its folder must be named {id}"
            );
        }
        let listen = Standby::relayed();
        config.standby = Some(Standby { listen, peer });
    }
    area::run(config, member)
}

pub fn run_all(args: AllArgs, log_json: bool) -> Result<()> {
    let options = pool::Options {
        machine: args.machine,
        listen: args.listen,
        api: args.api,
        metrics: args.metrics,
        peer: args.peer,
        log_json,
        log: crate::log::write,
        withdraw: area::withdraw,
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).enable_all().build()?;
    match runtime.block_on(pool::run(&args.folder, options))? {}
}

pub fn hand_over(args: HandoverArgs) -> Result<()> {
    let path = std::path::absolute(&args.path)?;
    let files = pool::configs_at(&path)?;
    // A socket's path may have only about 100 bytes.
    let top = path.ancestors().find(|it| it.is_dir()).unwrap_or(&path);
    std::env::set_current_dir(top)?;
    let files = files
        .iter()
        .flat_map(|it| it.strip_prefix(top).map(Path::to_owned));
    let limit = Duration::from_secs(args.patience.into());
    let move_one = async |file: PathBuf| {
        let (config, folder): (Config, _) = (read(&file)?, file.with_file_name(""));
        let id = protocol::Connection::read(&file)?
            .identity
            .holder()?
            .identity
            .name;
        let moved = area::hand_over(config, &folder, limit).await;
        match moved.with_context(|| format!("the handover stopped at {id}"))? {
            true => println!("{id}: handed over"),
            false => println!("{id}: already runs on the other machine"),
        }
        Ok(())
    };
    block_on(
        stream::iter(files)
            .map(Ok)
            .try_for_each_concurrent(area::MOVED_AT_ONCE, move_one),
    )
}
