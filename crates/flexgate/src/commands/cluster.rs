//! How a command that calls a running cluster finds it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use protocol::{Client, Connection};

/// How long to wait for a replica to say how it is.
pub const PING_LIMIT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Cluster {
    /// A TOML file with a [registry] table. An area's, a scheduler's or a console's will do [default: flexgate.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Give up on a call after this many seconds
    #[arg(long, default_value_t = 15, value_name = "SECONDS")]
    timeout: u64,
}

impl Cluster {
    pub fn config(&self) -> &Path {
        (self.config.as_deref()).unwrap_or(Path::new("flexgate.toml"))
    }

    pub fn is_named(&self) -> bool {
        self.config.is_some()
    }

    pub fn connection(&self) -> anyhow::Result<Connection> {
        Connection::read(self.config())
    }

    /// Runs `work` with a client.
    pub fn run<T>(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let client = Client::for_a_command(&self.connection()?)?;
        let client = client.giving_up_after(Duration::from_secs(self.timeout));
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().build()?.block_on(work(client))
    }
}
