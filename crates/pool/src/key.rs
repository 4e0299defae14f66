//! The pool's key. Every machine has the same one, and each end of a connection must show it.
//!
//! It is the operator's own, so the exchange's authority can admit nobody. Its certificate never ends.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use documents::api::{TOKEN_FILE, parse_token};
use protocol::pair::Stream;
use protocol::pki;
use rustls::AlertDescription::NoApplicationProtocol;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use summary::Digest;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub const KEY: &str = "pool.key";
const NAME: &str = "pool.flexgate";
/// A change in what machines say to each other needs a new one.
const PROTOCOL: &[u8] = b"flexgate-pool-2";

#[derive(Clone)]
pub struct Key {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    secret: Digest,
}

pub fn create(folder: &Path) -> Result<()> {
    let made = rcgen::generate_simple_self_signed([NAME.into()])?;
    let text = made.signing_key.serialize_pem() + &made.cert.pem();
    pki::write_private(&folder.join(KEY), text.as_bytes())
}

impl Key {
    pub fn read(folder: &Path) -> Result<Self> {
        let file = folder.join(KEY);
        let text = pki::read_private(&file).context("copy the pool's key from another machine")?;
        Self::parse(text.as_bytes()).with_context(|| format!("{} is damaged", file.display()))
    }

    fn parse(text: &[u8]) -> Result<Self> {
        let chain = vec![CertificateDer::from_pem_slice(text)?];
        let key = PrivateKeyDer::from_pem_slice(text)?;
        let mut roots = RootCertStore::empty();
        roots.add(chain[0].clone())?;
        let (roots, provider) = (Arc::new(roots), protocol::pair::provider());
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(callers.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key.clone_key())?;
        server.alpn_protocols = vec![PROTOCOL.into()];
        client.alpn_protocols = vec![PROTOCOL.into()];
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            secret: Digest::of(&[b"api token", key.secret_der()].concat()),
        })
    }

    /// The API's. Unless the folder has one, it comes from the key, so that every machine has the same.
    pub fn token(&self, folder: &Path) -> Result<String> {
        let file = folder.join(TOKEN_FILE);
        let saved = std::fs::read(&file).or_else(|error| match error.kind() {
            std::io::ErrorKind::NotFound => Ok(Vec::new()),
            _ => Err(error),
        });
        let saved = saved.with_context(|| file.display().to_string())?;
        if let Some(token) = parse_token(&saved) {
            return Ok(token);
        } else if saved.trim_ascii().is_empty() {
            pki::write_private(&file, format!("{}\n", self.secret).as_bytes())?;
        } else {
            // The token that it was meant to replace may have been given away.
            tracing::error!(
                "{} is not plain ASCII, so this machine's API takes no token",
                file.display()
            );
            return Ok(format!("{:032x}", rand::random::<u128>()));
        }
        Ok(self.secret.to_string())
    }

    pub async fn connect(&self, stream: Stream) -> Result<Stream> {
        let stream = self.connector.connect(NAME.try_into()?, stream).await;
        let stream = stream.map_err(|error| match error.get_ref() {
            Some(cause)
                if matches!(
                    cause.downcast_ref(),
                    Some(rustls::Error::InvalidCertificate(_))
                ) =>
            {
                anyhow::anyhow!("it has another {KEY}")
            }
            Some(cause)
                if cause.downcast_ref()
                    == Some(&rustls::Error::AlertReceived(NoApplicationProtocol)) =>
            {
                anyhow::anyhow!("it runs another version of flexgate")
            }
            _ => error.into(),
        });
        Ok(Box::new(stream?))
    }

    pub async fn accept(&self, stream: Stream) -> Result<Stream> {
        Ok(Box::new(self.acceptor.accept(stream).await?))
    }
}

#[tokio::test]
async fn each_end_needs_the_same_key() {
    let [own, other] = [(); 2].map(|()| {
        let folder = tempfile::tempdir().unwrap();
        create(folder.path()).unwrap();
        Key::read(folder.path()).unwrap()
    });
    // It trusts the pool's machines, but can only show its own key.
    let mut stranger = ClientConfig::clone(own.connector.config());
    stranger.client_auth_cert_resolver = other.connector.config().client_auth_cert_resolver.clone();
    let stranger = Key {
        connector: Arc::new(stranger).into(),
        ..other.clone()
    };
    for (caller, outcome) in [
        (&own, [true; 2]),
        (&other, [false; 2]),
        (&stranger, [true, false]),
    ] {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (called, answered) =
            tokio::join!(caller.connect(Box::new(near)), own.accept(Box::new(far)));
        assert_eq!([called.is_ok(), answered.is_ok()], outcome);
    }
}
