//! A real store, on threads of its own, so that one that hangs takes none that other work needs.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use object_store::local::LocalFileSystem;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Store;

/// The longest that one call may take.
pub const LIMIT: Duration = Duration::from_mins(2);
/// For a folder's blocking calls.
const THREADS: usize = 8;

#[derive(Clone)]
pub enum Place {
    Folder(PathBuf),
    Bucket(Arc<dyn ObjectStore>),
}

pub struct RealStore {
    name: String,
    place: Place,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Place {
    /// A folder is looked for each time, since its volume may come and go.
    async fn reach(self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        let folder = match self {
            Self::Bucket(bucket) => return Ok(bucket),
            Self::Folder(folder) => folder,
        };
        let found = tokio::task::spawn_blocking(move || {
            anyhow::ensure!(folder.is_dir(), "there is no such folder");
            Ok(LocalFileSystem::new_with_prefix(folder)?)
        });
        Ok(Arc::new(found.await??.with_fsync(true)))
    }
}

impl RealStore {
    pub fn start(name: String, place: Place) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let own = builder.max_blocking_threads(THREADS).enable_all().build()?;
        let (runtime, (_stop, stopped)) = (own.handle().clone(), oneshot::channel());
        std::thread::Builder::new().spawn(move || own.block_on(stopped))?;
        Ok(Self {
            name,
            place,
            runtime,
            _stop,
        })
    }

    /// The work stops if its result is dropped.
    fn run<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        work: impl FnOnce(Arc<dyn ObjectStore>) -> F + Send + 'static,
    ) -> BoxFuture<'_, io::Result<T>> {
        let work = (self.place.clone().reach()).and_then(|store| work(store).err_into());
        let limited = async {
            match timeout(LIMIT, work).await {
                Ok(done) => done.map_err(|error| io::Error::other(error.root_cause().to_string())),
                Err(_) => Err(io::Error::other("it doesn't answer")),
            }
        };
        let (task, result) = limited.remote_handle();
        self.runtime.spawn(task);
        result.boxed()
    }
}

impl Store for RealStore {
    fn name(&self) -> &str {
        &self.name
    }

    fn put(&self, key: &str, bytes: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let key = key.into();
        self.run(async move |store| store.put(&key, bytes.into()).await.map(drop))
    }

    fn get(&self, key: &str, part: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        let (key, options) = (key.into(), GetOptions::new().with_range(part));
        self.run(
            async move |store| match store.get_opts(&key, options).await {
                Err(Error::NotFound { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            },
        )
    }
}
