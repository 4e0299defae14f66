//! The two ends of a call, with no sockets in sight.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use jiff::Timestamp;
use tokio::sync::OwnedSemaphorePermit;

use crate::{Caller, Error, Expected, Release};

/// A reply, and whose it is if a certificate has shown that.
pub type Answer = (Bytes, Option<Arc<Caller>>);

/// Memory that a call counts as using, until this is dropped.
pub type Held = Box<dyn Send + Sync>;

/// Takes the memory for a request of so many bytes, or turns it away.
pub type RoomFor = Box<dyn FnOnce(usize) -> Result<Held, Error> + Send>;

/// Waits for the turn of a request of so many bytes, or turns it away.
pub type TurnFor = Box<dyn FnOnce(usize) -> BoxFuture<'static, Result<Held, Error>> + Send>;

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

    /// The same, by a connection that no other kind of call can hold up.
    fn call_apart<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        self.call(address, method, request)
    }

    /// As [`Self::call`], but a replica turns it away unless it is as `expected`.
    fn call_expecting<'a>(
        &'a self,
        _expected: Expected,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Answer, Error>> {
        Box::pin(async move { Ok((self.call(address, method, request).await?, None)) })
    }

    /// What has crossed the connection to `address`, if there is one.
    fn flow(&self, _address: &str) -> Option<Flow> {
        None
    }

    /// An address for each of the cluster's members, if this transport follows them.
    fn members(&self) -> Option<Vec<String>> {
        None
    }
}

/// The bytes that have crossed one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    pub received: u64,
    /// Those that the far machine has acknowledged.
    pub delivered: u64,
    /// Whether more are waiting to cross.
    pub is_sending: bool,
    /// About how many.
    pub backlog: u64,
    /// Whether some have gone unacknowledged for so long that they were sent again, so far in vain.
    pub is_resending: bool,
}

impl Flow {
    /// How far transfers have got. A paused process's machine still acknowledges what fits in its
    /// buffer, so an upload counts only while the link is behind with it.
    pub fn progress_since(self, before: Self) -> u64 {
        let delivered = self.delivered.saturating_sub(before.delivered);
        self.received.saturating_sub(before.received) + delivered * u64::from(self.is_sending)
    }
}

/// Answers calls.
pub trait Handler: Send + Sync + 'static {
    /// Such a caller is denied every call, and keeps no connection.
    fn has_revoked(&self, _caller: &Caller) -> bool {
        false
    }

    /// Turns away a caller that means another cluster, or has seen later members.
    fn check(&self, _expected: &Expected) -> Result<(), Error> {
        Ok(())
    }

    /// Turns away a release that it can't serve.
    fn check_release(
        &self,
        _caller: &Caller,
        _method: &str,
        _release: Release,
    ) -> Result<(), Error> {
        Ok(())
    }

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

    /// The same, with what must be held until the reply has been sent.
    fn handle_holding<'a>(
        &'a self,
        caller: &'a Caller,
        method: &'a str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<(Bytes, Option<Held>), Error>> {
        let reply = self.handle(caller, method, request);
        reply.map_ok(|reply| (reply, None)).boxed()
    }
}

/// Leave to send one request.
pub struct Admission {
    pub max_bytes: usize,
    /// Held until the reply has been sent.
    pub permit: Option<OwnedSemaphorePermit>,
    /// The body is left with its sender until this is ready.
    pub wait: Option<BoxFuture<'static, ()>>,
    /// The same, once the request has stated its length. The turn is held while the rest arrives.
    pub turn: Option<TurnFor>,
    /// Asked after that. The room is held until the request is answered.
    pub room: Option<RoomFor>,
}

impl Admission {
    pub fn up_to(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            permit: None,
            wait: None,
            turn: None,
            room: None,
        }
    }
}
