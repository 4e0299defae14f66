//! Whether a peer is trusted, for as long as its connection lasts.
//!
//! A handshake's own check is not enough. A resumed session has none, and a connection may last for years.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use rustls::CommonState;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;

use super::authorities::{Authorities, end_of, parse};
use super::provider;

/// The clock may be set, so no sleep can be aimed at a certificate's end.
const LOOK: Duration = Duration::from_secs(1);
const DAY_S: u64 = 86_400;
/// For this long before a peer's certificate ends, the log says so daily.
const NOTICE_S: u64 = 30 * DAY_S;

pub struct Peer {
    authorities: Arc<Authorities>,
    chain: Vec<CertificateDer<'static>>,
    /// A source's name. A master has none.
    name: Option<ServerName<'static>>,
    checked_at: UnixTime,
}

impl Peer {
    pub fn admit(
        authorities: &Arc<Authorities>,
        connection: &CommonState,
        name: Option<ServerName<'static>>,
    ) -> Result<Self> {
        let peer = Self {
            authorities: authorities.clone(),
            chain: connection.peer_certificates().unwrap_or_default().into(),
            name,
            checked_at: UnixTime::now(),
        };
        peer.authorities.revoked.check(&parse(&peer.chain)?)?;
        peer.verify()?;
        Ok(peer)
    }

    /// Waits until it is no longer trusted, and says why.
    pub async fn lapse(self) -> Error {
        let Err(cause) = self.watch().await;
        cause.context("its certificate, or an authority's, has expired")
    }

    async fn watch(mut self) -> Result<std::convert::Infallible> {
        let all = [&self.chain[..], &self.authorities.certificates].concat();
        let all = parse(&all)?;
        let (ends, mut warned_on) = (Vec::from_iter(all.iter().map(end_of)), None);
        loop {
            let (then, now) = (self.checked_at.as_secs(), UnixTime::now());
            // Only verifying it again shows whether it needed the certificate that has ended.
            if ends.iter().any(|it| (then..now.as_secs()).contains(it)) {
                self.checked_at = now;
                self.verify()?;
            }
            let day = now.as_secs() / DAY_S;
            if ends[0] < now.as_secs() + NOTICE_S && warned_on.replace(day) != Some(day) {
                let (holder, end) = (all[0].subject(), all[0].validity().not_after);
                tracing::warn!("the certificate of {holder} ends on {end}, and its link with it");
            }
            tokio::time::sleep(LOOK).await;
        }
    }

    fn verify(&self) -> Result<()> {
        let (own, signers) = (self.chain.split_first()).context("it shows no certificate")?;
        let (roots, now) = (self.authorities.roots(self.checked_at)?, self.checked_at);
        if let Some(name) = &self.name {
            let verifier =
                WebPkiServerVerifier::builder_with_provider(roots, provider()).build()?;
            verifier.verify_server_cert(own, signers, name, &[], now)?;
        } else {
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?;
            verifier.verify_client_cert(own, signers, now)?;
        }
        Ok(())
    }
}
