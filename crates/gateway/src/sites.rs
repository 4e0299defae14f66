//! Finds the areas, and the ways to their copies, from their own config files.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::Config;
use crate::points::Names;

/// By ID. Their paths no longer depend on where their files are.
pub type Sites = BTreeMap<String, station::Config>;

fn read(file: &Path) -> Result<(String, station::Config)> {
    let mut site: station::Config = toml::from_str(&std::fs::read_to_string(file)?)?;
    let keys = &mut site.registry.identity.0;
    for path in [&mut site.folder, &mut site.state, keys] {
        *path = file.with_file_name("").join(&path);
    }
    Ok((site.registry.identity.holder()?.identity.name, site))
}

/// An area whose files can't be read is noted among the `problems`, and left out.
pub fn find(config: &Config, problems: &mut Vec<String>) -> Result<Sites> {
    let mut sites = Sites::new();
    for path in &config.areas {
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

pub fn names(id: &str, site: &station::Config) -> Result<Names> {
    Names::read(site).with_context(|| format!("the folder of {id}"))
}

/// The ports of other machines at which it may have a copy.
pub fn peers(config: &Config, site: &station::Config) -> Vec<String> {
    match &site.standby {
        Some(standby) => vec![standby.peer.clone()],
        None => config.peers.clone(),
    }
}
