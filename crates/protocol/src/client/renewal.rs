//! Gets a new key and certificate from whichever replica will sign them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::seq::SliceRandom;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::calls::{Call, Certified, Message, Renew};
use crate::pki::{NOT_DUE, Successor, read_certificate};
use crate::{Credentials, Error, Expected, Transport};

/// How long each replica has.
const PATIENCE: Duration = Duration::from_secs(4);

/// Does nothing until the certificate is due. The replicas check that by their own time.
///
/// A renewal of 0.4.0 is also due if a restore has lost its record, and the first key can endorse the
/// next. So it asks until a replica says that it isn't, which sets `is_on_record`.
pub async fn renew_if_due(
    (credentials, defers): (Credentials, bool),
    is_on_record: &AtomicBool,
    transport: &dyn Transport,
    seen: Expected,
    mut members: Vec<String>,
) -> Result<()> {
    let may_be_lost = !is_on_record.load(Relaxed);
    let prepare = move || {
        let holder = credentials.holder()?;
        let now = crate::clock::now();
        let is_due = holder.is_due_for_renewal(now) && (!defers || holder.is_late_to_renew(now));
        let asks = is_due
            || may_be_lost
                && holder.lacks_endorsement()
                && read_certificate(&credentials.oldest_identity()?)?
                    .renewal
                    .is_none();
        let successor = asks.then(|| Successor::new(&credentials)).transpose()?;
        anyhow::Ok((successor, is_due))
    };
    let (Some(successor), is_due) = spawn_blocking(prepare).await?? else {
        return Ok(());
    };
    let request = Renew {
        request: successor.request.clone(),
    }
    .encode();
    members.shuffle(&mut rand::rng());
    let mut failure = anyhow!("no replica answered in time");
    for address in &members {
        let call = transport.call_expecting(seen.clone(), address, Renew::METHOD, request.clone());
        match timeout(PATIENCE, call).await {
            Ok(Ok((reply, _))) => {
                let answer = Certified::decode(reply)?.certificates;
                let until = spawn_blocking(move || successor.install(&answer))
                    .await??
                    .expires;
                tracing::info!(%until, "renewed its certificate");
                put_in_use(transport, seen, &members).await;
                return Ok(());
            }
            Ok(Err(Error::Invalid(cause))) if !is_due && cause == NOT_DUE => {
                is_on_record.store(true, Relaxed);
                return Ok(());
            }
            Ok(Err(error)) => failure = error.into(),
            Err(_) => {}
        }
    }
    Err(failure)
}

/// Until the registry has seen a renewal used, a copy of the old key may renew too, and a client's next
/// call may be a whole poll away. Every role may ask for a further one, which is refused once the use is logged.
async fn put_in_use(transport: &dyn Transport, seen: Expected, members: &[String]) {
    let request = Renew {
        request: String::new(),
    }
    .encode();
    for address in members {
        let call = transport.call_expecting(seen.clone(), address, Renew::METHOD, request.clone());
        if let Ok(Err(Error::Invalid(_))) = timeout(PATIENCE, call).await {
            return;
        }
    }
}
