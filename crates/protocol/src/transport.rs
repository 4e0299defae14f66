//! The two ends of a call, with no sockets in sight.

use bytes::Bytes;
use futures::future::BoxFuture;
use jiff::Timestamp;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Caller, Error};

/// Makes one attempt at a call. It may hang; dropping the future abandons the attempt.
pub trait Transport: Send + Sync + 'static {
    /// Fails with [`Error::Unavailable`] only if the request can't have arrived, and otherwise
    /// with [`Error::Unknown`] or the handler's own error.
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>>;
}

/// Answers calls.
pub trait Handler: Send + Sync + 'static {
    /// Decides on a call before its body is read.
    fn admit(&self, caller: &Caller, method: &str) -> Result<Admission, Error>;

    /// The time that certificates are judged by, unless nothing confirms this machine's clock.
    fn agreed_time(&self) -> Option<Timestamp> {
        Some(Timestamp::now())
    }

    /// Answers an admitted call. The future is dropped if the caller goes away.
    fn handle<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>>;
}

/// Leave to send one request.
pub struct Admission {
    pub max_bytes: usize,
    /// Held until the call is answered.
    pub permit: Option<OwnedSemaphorePermit>,
    /// The body is left with its sender until this is ready. The turn is held while it arrives.
    pub turn: Option<BoxFuture<'static, Option<OwnedSemaphorePermit>>>,
}

impl Admission {
    pub fn up_to(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            permit: None,
            turn: None,
        }
    }
}
