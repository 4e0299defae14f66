//! The area process's config file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use agent::Tie;
use anyhow::ensure;
use disk::{Claim, is_same_folder};
use grid::AreaFiles;
use proofs::archive::{self, PAGES};
use proofs::uploader;
use protocol::Connection;
use protocol::pair::LOCAL;
use serde::{Deserialize, Serialize};

const DEFAULT_ARCHIVE_BYTES: u64 = 250_000_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The area folder. Documents are delivered to it, and kept in it.
    pub folder: PathBuf,
    /// Where it keeps its journal, proofs and results.
    pub state: PathBuf,
    /// Where it writes what to follow. Default: `outputs` in `state`.
    pub outputs: Option<PathBuf>,
    /// Where it keeps the inputs and proof of every summary that a schedule named.
    pub archive: Option<PathBuf>,
    /// The most that it keeps there, if it is [`Config::with_default_archive`]'s.
    #[serde(skip)]
    pub archive_bytes: Option<u64>,
    /// How long a proof stays there once `archive_store` has it. Default: for ever.
    pub archive_days: Option<f64>,
    /// Default: one, and more while a summary is slow and cores are idle.
    pub threads: Option<usize>,
    /// The share of a period's region that a full summary may leave out.
    pub tolerance: Option<f64>,
    /// Whether a coarse summary is saved first when the full one might miss the gate.
    #[serde(default = "yes")]
    pub coarse: bool,
    /// Whether every gate waits for the full summaries, as a drill's may. That spares a busy machine
    /// the coarse ones, a tenth of its time. It is off because any other gate would then find queued
    /// areas with no summary. See `journal/early-gates.md`.
    #[serde(default)]
    pub gate_waits: bool,
    /// Whether the periods pass in the forecast's time, as a drill's do, even if that is today.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trial: bool,
    /// The local API's address.
    pub listen: Option<SocketAddr>,
    /// The address for Prometheus metrics and the health check.
    pub metrics: Option<SocketAddr>,
    #[serde(default)]
    pub max_age: MaxAge,
    #[serde(default)]
    pub ties: Vec<Tie>,
    /// Gets a copy of the archive.
    pub archive_store: Option<objects::Config>,
    /// How it reaches its other copy, if it has one.
    pub standby: Option<Standby>,
    pub registry: Connection,
}

pub fn outputs_folder(config: &Config) -> PathBuf {
    (config.outputs.clone()).unwrap_or_else(|| config.state.join("outputs"))
}

fn yes() -> bool {
    true
}

impl Config {
    pub fn threads(&self) -> usize {
        self.threads.unwrap_or(1).max(1)
    }

    /// With absolute paths. A deployment may replace the folder that the process was started in.
    pub fn anchored(mut self) -> std::io::Result<Self> {
        let paths = [
            &mut self.folder,
            &mut self.state,
            &mut self.registry.identity.0,
        ];
        for path in (paths.into_iter().chain(&mut self.outputs)).chain(&mut self.archive) {
            *path = std::path::absolute(Path::new(".").join(&*path))?;
        }
        Ok(self)
    }

    /// An area that names no archive keeps its latest proofs in its state. Nobody audits a trial.
    pub fn with_default_archive(mut self) -> Self {
        if self.archive.is_none() && self.archive_store.is_none() && !self.trial {
            self.archive = Some(self.state.join("archive"));
            self.archive_bytes = Some(DEFAULT_ARCHIVE_BYTES);
        }
        self
    }

    pub fn keeps_every_proof(&self) -> bool {
        self.archive.is_some() && self.archive_bytes.is_none()
    }

    pub fn check_outputs(&self) -> anyhow::Result<()> {
        let outputs = outputs_folder(self);
        ensure!(
            !is_same_folder(&outputs, &self.folder) && !outputs.join(AreaFiles::SETTINGS).exists(),
            "outputs can't go to {}, an area's folder: one would replace its {}",
            outputs.display(),
            AreaFiles::DEVICES
        );
        Ok(())
    }

    /// Makes sure that nothing which this area writes or removes is another's.
    pub fn claim_folders(&self, area: &str) -> anyhow::Result<Claim> {
        self.check_outputs()?;
        if let Some(folder) = &self.archive {
            ensure!(
                !is_same_folder(&folder.join(PAGES), &self.state.join(PAGES)),
                "archive and state must differ, since old evidence is removed from state"
            );
        }
        let (outputs, kept) = (outputs_folder(self), self.folder.join(documents::KEPT));
        let claim = Claim::take([&self.state, &outputs, &kept], &archive::owner(area))?;
        for folder in self.archive.iter() {
            disk::mark(folder, &archive::owner(area))?;
        }
        Ok(claim)
    }

    /// The files that a process needs besides this one, its keys and its inputs.
    pub fn named_files(&self) -> impl Iterator<Item = &Path> {
        let files = (self.archive_store.iter()).flat_map(|it| [&it.credentials, &it.authority]);
        files.filter_map(|it| it.as_deref())
    }

    pub fn upload_settings(&self) -> uploader::Settings<'_> {
        uploader::Settings {
            archive: self.archive.as_deref(),
            archive_store: self.archive_store.as_ref(),
            archive_days: self.archive_days,
            state: &self.state,
            is_rehearsal: self.registry.rehearsal,
        }
    }

    /// The defaults, as a file with only the required keys gives them.
    pub fn new(folder: PathBuf, state: PathBuf, registry: Connection) -> Self {
        Self {
            folder,
            state,
            outputs: None,
            archive: None,
            archive_bytes: None,
            archive_days: None,
            archive_store: None,
            threads: None,
            tolerance: None,
            coarse: true,
            gate_waits: false,
            trial: false,
            listen: None,
            metrics: None,
            max_age: MaxAge::default(),
            ties: Vec::new(),
            standby: None,
            registry,
        }
    }
}

/// The link between an area's two copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Standby {
    pub listen: String,
    /// Where the other copy listens.
    pub peer: String,
}

impl Standby {
    /// Beside its config: where an area gets the connections that come to the machine's one port.
    pub const SOCKET: &str = "standby.socket";

    /// Where an area listens that `flexgate areas` has started.
    pub fn relayed() -> String {
        format!("{LOCAL}{}", Self::SOCKET)
    }
}

/// How long each input may go without being delivered again before the summary is withdrawn.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MaxAge {
    pub forecast_s: u64,
    pub meter_s: u64,
    pub charge_s: u64,
}

impl Default for MaxAge {
    fn default() -> Self {
        Self {
            forecast_s: 6 * 3600,
            meter_s: 1800,
            charge_s: 1800,
        }
    }
}
