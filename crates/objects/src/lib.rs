//! Objects in an S3 bucket, a plain folder or a simulated store.
//!
//! Nothing here deletes or lists, so a key that may only read and write is enough.

mod config;
mod real;
mod simulated;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;

pub use config::Config;
pub use simulated::{Condition, SimulatedStore};

/// A place that keeps bytes under keys, which have `/` between their parts.
///
/// It is not trusted, so check what it gives.
pub trait Store: Send + Sync + 'static {
    /// Where it is, for messages.
    fn name(&self) -> &str;

    /// Writes a whole object, durably, over any other of that key.
    fn put(&self, key: &str, bytes: Bytes) -> BoxFuture<'_, io::Result<()>>;

    /// An object or a part of it, or `None` if there is no such object.
    fn get(&self, key: &str, part: Option<Range<u64>>) -> BoxFuture<'_, io::Result<Option<Bytes>>>;
}

impl dyn Store {
    /// Writes an object, and fails unless it can then be read back whole.
    pub async fn put_checked(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.put(key, bytes.clone()).await?;
        match self.get(key, None).await? {
            Some(read) if read == bytes => Ok(()),
            Some(_) => Err(io::Error::other("it gave back other bytes than it took")),
            None => Err(io::Error::other("it took an object, and didn't keep it")),
        }
    }
}
