//! The scheduler's config file.

use std::net::SocketAddr;
use std::path::PathBuf;

use protocol::Connection;
use serde::{Deserialize, Serialize};

use crate::Clock;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Holds `transmission.m`, `interfaces.csv`, and any of the optional inputs.
    /// Live inputs are dropped into it.
    pub folder: PathBuf,
    /// Where it keeps the inputs in force, and the local API's token.
    pub state: PathBuf,
    /// Where it writes generator schedules and flows. Without it, none are written.
    pub outputs: Option<PathBuf>,
    /// Default: every core.
    pub threads: Option<usize>,
    /// As the standby, it solves a closed gate only once the other has failed. By default it does so
    /// while an active one has the same cores: see `journal/both-solve.md`.
    pub standby_waits: Option<bool>,
    /// The local API's address.
    pub listen: Option<SocketAddr>,
    /// The address for Prometheus metrics and the health check.
    pub metrics: Option<SocketAddr>,
    /// Without it, someone else closes the gates, and no cycle is skipped.
    pub clock: Option<Clock>,
    pub registry: Connection,
}

impl Config {
    /// The defaults, as a file with only the required keys gives them.
    pub fn new(folder: PathBuf, state: PathBuf, registry: Connection) -> Self {
        Self {
            folder,
            state,
            outputs: None,
            threads: None,
            standby_waits: None,
            listen: None,
            metrics: None,
            clock: None,
            registry,
        }
    }
}
