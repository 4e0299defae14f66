//! Mutual TLS 1.2 or 1.3, under the operator's own authority.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::config::Tls;
use crate::revoked::Revoked;
use crate::wire::Stream;

/// Either end's handshake.
#[derive(Clone)]
pub struct Handshake {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    revoked: Arc<Revoked>,
}

impl Handshake {
    pub async fn accept(&self, socket: impl Stream + 'static) -> Result<Box<dyn Stream>> {
        let stream = self.acceptor.accept(socket).await?;
        self.revoked.check(stream.get_ref().1)?;
        Ok(Box::new(stream))
    }

    pub async fn connect(
        &self,
        name: &str,
        socket: impl Stream + 'static,
    ) -> Result<Box<dyn Stream>> {
        let stream = self
            .connector
            .connect(name.to_owned().try_into()?, socket)
            .await?;
        self.revoked.check(stream.get_ref().1)?;
        Ok(Box::new(stream))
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
        let mut roots = RootCertStore::empty();
        for root in certificates(&self.authority)? {
            (roots.add(root)).with_context(|| self.authority.display().to_string())?;
        }
        let roots = Arc::new(roots);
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
        let revoked =
            Revoked::read(&self.authority).with_context(|| self.authority.display().to_string())?;
        Ok(Handshake {
            acceptor: Arc::new(server).into(),
            connector: Arc::new(client).into(),
            revoked: revoked.into(),
        })
    }
}

#[expect(deprecated, reason = "ring builds without cmake")]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
