//! How a backup reaches the history that has moved. A replica notes its stores in its state folder.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use disk::{Disk, Format};
use objects::{Config, Store};

const FILE: &str = "stores";
const FORMAT: Format = Format {
    name: "stores of history",
    version: 2,
};

/// It holds the paths of any keys, and not the keys. A replica writes it at each start.
pub fn note_stores(state: &dyn Disk, stores: &[Config]) -> Result<()> {
    let stores = stores.iter().cloned().map(Config::absolute);
    let stores = stores.collect::<Result<Vec<_>, _>>()?;
    match stores.is_empty() {
        true => Ok(state.remove(FILE)?),
        false => Ok(FORMAT.save(state, FILE, &stores)?),
    }
}

pub fn noted_stores(state: &dyn Disk) -> Result<Vec<Arc<dyn Store>>> {
    let stores: Option<Vec<Config>> = FORMAT.load(state, FILE)?;
    stores.iter().flatten().map(Config::open).collect()
}

/// On a thread of its own, since the caller's may belong to a runtime.
pub fn wait_for<T: Send>(read: impl Future<Output = Result<T>> + Send) -> Result<T> {
    let run = || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().build()?.block_on(read)
    };
    std::thread::scope(|scope| scope.spawn(run).join()).map_err(|_| anyhow!("a read panicked"))?
}
