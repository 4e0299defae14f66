//! How a copy whose key has been revoked reaches the others: through the machines, which know each other by the
//! pool's key. So it can pass on what it holds and leave, and is never given the area's new key for that.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use protocol::{Error, Transport};
use station::state::Homes;

use crate::Control;

pub struct Detour {
    pub(crate) control: Control,
    pub(crate) machine: String,
    pub(crate) area: String,
}

impl Detour {
    /// The area's machines, if another one runs it for the same cluster.
    pub async fn homes_elsewhere(&self) -> Option<Homes> {
        let view = self.control.view().await.ok()?;
        let (active, standing) = view.running(&self.area)?;
        let kind = |machine| view.copy(machine, &self.area)?.is_rehearsal;
        let is_other = active != self.machine && kind(active)? == kind(&self.machine)?;
        (standing.homes.clone()).filter(|_| is_other && standing.is_in_charge)
    }
}

/// An address is a machine's name.
impl Transport for Detour {
    fn call<'a>(
        &'a self,
        address: &'a str,
        _: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let call = self.control.relay(address, &self.area, request);
        call.map(|it| it.map_err(|error| Error::Unknown(format!("{error:#}"))))
            .boxed()
    }
}
