//! Gets a new key and certificate from whichever replica will sign them.

use std::time::Duration;

use anyhow::{Result, anyhow};
use rand::seq::SliceRandom;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::calls::{Call, Certified, Message, Renew};
use crate::pki::Successor;
use crate::{Credentials, Expected, Transport};

/// How long each replica has.
const PATIENCE: Duration = Duration::from_secs(4);

/// Does nothing until the certificate is due. The replicas check that by their own time.
pub async fn renew_if_due(
    credentials: Credentials,
    transport: &dyn Transport,
    seen: Expected,
    mut members: Vec<String>,
) -> Result<()> {
    let prepare = move || {
        let is_due = credentials
            .holder()?
            .is_due_for_renewal(crate::clock::now());
        is_due.then(|| Successor::new(&credentials)).transpose()
    };
    let Some(successor) = spawn_blocking(prepare).await?? else {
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
                return Ok(());
            }
            Ok(Err(error)) => failure = error.into(),
            Err(_) => {}
        }
    }
    Err(failure)
}
