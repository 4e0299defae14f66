//! The calls that clients make.

use bytes::Bytes;
use futures::future::BoxFuture;
use protocol::{Admission, Caller, Error, Handler};

use crate::Replica;

pub struct Service;

impl Service {
    pub fn new(_: Replica) -> Self {
        Self
    }
}

impl Handler for Service {
    fn admit(&self, _: &Caller, method: &str) -> Result<Admission, Error> {
        Err(Error::NotFound(method.into()))
    }

    fn handle<'a>(
        &'a self,
        _: &'a Caller,
        method: &'a str,
        _: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        Box::pin(async move { Err(Error::NotFound(method.into())) })
    }
}
