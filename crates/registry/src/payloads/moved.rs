//! Reads that may reach behind the horizon.

use std::pin::pin;

use bytes::Bytes;
use futures::future::{Either, maybe_done, select};
use summary::Digest;
use tokio::time::timeout;

use super::fetch::PATIENCE;
use super::{Fetcher, Missing};

impl Fetcher {
    /// [`Self::look_up`], and in the stores as well unless that soon succeeds. So neither a silent
    /// replica nor a silent store holds up what the other has.
    pub async fn look_everywhere(&self, digest: Digest) -> Result<Bytes, Missing> {
        let mut near = pin!(maybe_done(self.look_up(digest)));
        if !self.vault.has_lately_listed(digest) {
            _ = timeout(PATIENCE, near.as_mut()).await;
        }
        let near = pin!(async {
            near.as_mut().await;
            near.take_output().expect("it is done")
        });
        let (near, far) = match select(near, pin!(self.vault.find(digest))).await {
            Either::Left((Ok(bytes), _)) | Either::Right((Ok(Some(bytes)), _)) => return Ok(bytes),
            Either::Left((near, far)) => (near, far.await),
            Either::Right((far, near)) => (near.await, far),
        };
        near.or_else(|missing| match far {
            Ok(found) => found.ok_or(missing),
            Err(error) => Err(Missing::InStores(digest, format!("{error:#}"))),
        })
    }
}
