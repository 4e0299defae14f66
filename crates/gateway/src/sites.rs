//! Finds the areas: from their own config files, or else by asking their pool.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use pool::routes::{self, Model};
use pool::{Peers, View};
use tokio::time::timeout;

use crate::Config;
use crate::points::Names;

const ASKED_AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_secs(5);

pub enum Site {
    /// Its paths no longer depend on where its file is.
    Fixed(Box<station::Config>),
    Pooled(Box<Result<Names>>),
}

/// By ID.
pub type Sites = BTreeMap<String, Site>;

fn read(file: &Path) -> Result<(String, Site)> {
    let mut site: station::Config = toml::from_str(&std::fs::read_to_string(file)?)?;
    let keys = &mut site.registry.identity.0;
    for path in [&mut site.folder, &mut site.state, keys] {
        *path = file.with_file_name("").join(&path);
    }
    let id = site.registry.identity.holder()?.identity.name;
    Ok((id, Site::Fixed(site.into())))
}

fn is_pool(path: &Path) -> bool {
    path.join(pool::SETTINGS).is_file()
}

/// The folder among its areas that has a pool's settings and key.
pub fn pool_folder(config: &Config) -> Result<Option<&PathBuf>> {
    let mut pools = config.areas.iter().filter(|it| is_pool(it));
    let first = pools.next();
    ensure!(pools.next().is_none(), "areas may list only one pool");
    Ok(first)
}

/// An area whose files can't be read is noted among the `problems`, and left out.
pub fn find(config: &Config, problems: &mut Vec<String>) -> Result<Sites> {
    let pooled = pool_folder(config)?.map(|it| survey(it, problems));
    let mut sites = pooled.transpose()?.unwrap_or_default();
    for path in config.areas.iter().filter(|it| !is_pool(it)) {
        for file in pool::configs_at(path)? {
            match read(&file).with_context(|| file.display().to_string()) {
                Ok((id, site)) => ensure!(
                    sites.insert(id.clone(), site).is_none(),
                    "areas has {id} twice: list one copy, and the other's machine under peers"
                ),
                Err(error) => problems.push(format!("{error:#}")),
            }
        }
    }
    Ok(sites)
}

fn survey(folder: &Path, problems: &mut Vec<String>) -> Result<Sites> {
    let pool = Peers::open(folder)?;
    let ask = async {
        _ = pool.view.subscribe().wait_for(View::is_complete).await;
        let view = pool.view.borrow().clone();
        if view.machines.keys().all(|it| !view.is_up(it)) {
            problems.push(format!(
                "no machine of the pool in {} answers",
                folder.display()
            ));
        }
        let site = async |id: &str| {
            (
                id.to_owned(),
                Site::Pooled(ask_names(&pool, &view, id).await.into()),
            )
        };
        let sites = stream::iter(view.areas()).map(site);
        sites.buffer_unordered(ASKED_AT_ONCE).collect().await
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().build()?.block_on(async {
        tokio::select! {
            never = pool.follow(folder) => match never {},
            sites = ask => Ok(sites),
        }
    })
}

async fn ask_names(pool: &Peers, view: &View, id: &str) -> Result<Names> {
    let machine = view.inlets(id).into_iter().next();
    let request = pool::http::get(&routes::of_copy(id, routes::MODEL));
    let reply = timeout(
        PATIENCE,
        pool.call(&machine.context("it doesn't run")?, request),
    )
    .await;
    let Model { files, ties } = serde_json::from_slice(&reply.context("it doesn't answer")??)?;
    Ok(Names::of(&grid::Area::parse(&files)?, &ties))
}

impl Site {
    pub fn names(self, id: &str) -> Result<Names> {
        let names = match self {
            Self::Fixed(site) => Names::read(&site).map_err(Into::into),
            Self::Pooled(names) => *names,
        };
        names.with_context(|| format!("the folder of {id}"))
    }
}

/// The ports of other machines at which it may have a copy.
pub fn peers(config: &Config, site: &station::Config) -> Vec<String> {
    match &site.standby {
        Some(standby) => vec![standby.peer.clone()],
        None => config.peers.clone(),
    }
}
