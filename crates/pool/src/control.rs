//! How a command reaches the process that runs its machine.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::Request;
use tokio::time::timeout;

use crate::{Orders, View, http, routes};

const PATIENCE: Duration = Duration::from_secs(30);

pub struct Control {
    pub(crate) socket: String,
    folder: String,
}

impl Control {
    /// For the folder that `flexgate areas` runs.
    pub fn of(folder: &Path) -> Result<Self> {
        let name = folder.display().to_string();
        let found = folder.metadata().context(name.clone())?;
        Ok(Self {
            socket: format!("flexgate-pool-{}-{}", found.dev(), found.ino()),
            folder: name,
        })
    }

    async fn call(&self, request: Request) -> Result<Bytes> {
        let stream = http::connect(&self.socket).await.ok();
        let stream = stream.with_context(|| format!("no `flexgate areas` runs {}", self.folder))?;
        let call = async {
            let sent = http::send(stream, request).await;
            http::read(sent.context("`flexgate areas` has stopped, or runs as another user")?).await
        };
        (timeout(PATIENCE, call).await.ok()).context("`flexgate areas` doesn't answer")?
    }

    pub async fn view(&self) -> Result<View> {
        http::decode(&self.call(http::get(routes::VIEW)).await?)
    }

    /// The same, once each working machine has measured its speed.
    pub async fn measure(&self) -> Result<View> {
        http::decode(&self.call(http::post(routes::SPEEDS, ())).await?)
    }

    /// Returns once this machine has saved them.
    pub async fn give(&self, orders: &Orders) -> Result<()> {
        let request = http::post(routes::ORDERS, http::encode(orders));
        self.call(request).await.map(drop)
    }

    /// Fails until the copy on `heir` has all that the one on `machine` holds.
    pub async fn pass_on(&self, machine: &str, area: &str, heir: &str) -> Result<()> {
        let route = routes::of_copy(area, routes::PASS_ON);
        let request = http::post(&routes::of_machine(machine, &route), heir.to_owned());
        self.call(request).await.map(drop)
    }

    /// Carries a request of the link between copies to the one on that machine.
    pub(crate) async fn relay(&self, machine: &str, area: &str, request: Bytes) -> Result<Bytes> {
        let route = routes::of_machine(machine, &routes::of_copy(area, routes::GATEWAY));
        self.call(http::post(&route, request)).await
    }

    /// Lets this machine's copy claim the area, though the registry names others.
    pub async fn recover(&self, area: &str) -> Result<()> {
        let request = http::post(&routes::of_copy(area, routes::RECOVER), ());
        self.call(request).await.map(drop)
    }
}
