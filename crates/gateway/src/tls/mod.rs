//! Mutual TLS 1.2 or 1.3, under the operator's own authority.

mod authorities;
mod peer;
mod revoked;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::config::Tls;
use crate::wire::Stream;
use authorities::Authorities;
pub use peer::Peer;
use revoked::Revoked;

/// Either end's handshake.
#[derive(Clone)]
pub struct Handshake {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    authorities: Arc<Authorities>,
}

impl Handshake {
    pub async fn accept(&self, socket: impl Stream + 'static) -> Result<(Box<dyn Stream>, Peer)> {
        let stream = self.acceptor.accept(socket).await?;
        let peer = Peer::admit(&self.authorities, stream.get_ref().1, None)?;
        Ok((Box::new(stream), peer))
    }

    pub async fn connect(
        &self,
        name: &str,
        socket: impl Stream + 'static,
    ) -> Result<(Box<dyn Stream>, Peer)> {
        let name = ServerName::try_from(name.to_owned())?;
        let stream = self.connector.connect(name.clone(), socket).await?;
        let peer = Peer::admit(&self.authorities, stream.get_ref().1, Some(name))?;
        Ok((Box::new(stream), peer))
    }
}

/// Cuts a conversation short once its peer is no longer trusted. A plain connection has no `peer`.
pub async fn while_trusted<T>(
    peer: Option<Peer>,
    conversation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let Some(peer) = peer else {
        return conversation.await;
    };
    tokio::select! {
        cause = peer.lapse() => Err(cause),
        ended = conversation => ended,
    }
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = || {
        let all = CertificateDer::pem_file_iter(file)?.collect::<Result<Vec<_>, _>>()?;
        ensure!(!all.is_empty(), "it has no certificate in PEM");
        Ok(all)
    };
    read().with_context(|| file.display().to_string())
}

impl Tls {
    pub(crate) fn load(&self) -> Result<Handshake> {
        let about_key = || self.key.display().to_string();
        let chain = certificates(&self.certificate)?;
        let key = PrivateKeyDer::from_pem_file(&self.key).with_context(about_key)?;
        let about_authority = || self.authority.display().to_string();
        let authorities = Authorities {
            certificates: certificates(&self.authority)?,
            revoked: Revoked::read(&self.authority).with_context(about_authority)?,
        };
        let roots = (authorities.roots(UnixTime::now())).with_context(about_authority)?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let server = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())
            .with_context(|| format!("{} and {}", self.certificate.display(), about_key()))?;
        let client = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Handshake {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            authorities: authorities.into(),
        })
    }
}

#[expect(deprecated, reason = "ring builds without cmake")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
