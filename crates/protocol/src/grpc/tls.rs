//! TLS settings that follow an identity's files as they are replaced.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::version::TLS13;
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};

use super::dates::PeerVerifier;
use super::key_watch::{Fingerprint, KeyWatch};
use super::renewed::CallerVerifier;
use crate::{Caller, Credentials, Role, pki};

/// Builds the settings `T` again whenever the identity's file has changed.
pub struct Reloading<T> {
    credentials: Credentials,
    build: fn(Keys) -> Result<T>,
    watch: KeyWatch,
    loaded: Mutex<Loaded<T>>,
}

struct Loaded<T> {
    settings: Arc<T>,
    from: Fingerprint,
    /// The last file that was tried, so that each failure is logged once.
    tried: Fingerprint,
}

impl<T> Reloading<T> {
    pub fn new(credentials: &Credentials, build: fn(Keys) -> Result<T>) -> Result<Self> {
        let watch = KeyWatch::new(credentials);
        let from = watch.look().flatten();
        let loaded = Loaded {
            settings: load(credentials, build)?,
            from,
            tried: from,
        };
        Ok(Self {
            credentials: credentials.clone(),
            build,
            watch,
            loaded: Mutex::new(loaded),
        })
    }

    pub fn current(&self) -> Arc<T> {
        let now = self.watch.look();
        let mut loaded = self.loaded.lock().expect("loading doesn't panic");
        if let Some(now) = now.filter(|it| *it != loaded.from) {
            let is_new = std::mem::replace(&mut loaded.tried, now) != now;
            match load(&self.credentials, self.build) {
                Ok(settings) => (loaded.settings, loaded.from) = (settings, now),
                Err(error) if is_new => tracing::warn!("keeping the old certificate: {error:#}"),
                Err(_) => {}
            }
        }
        loaded.settings.clone()
    }

    /// The settings of each key that a rotation has replaced, with its file.
    pub fn spares(&self) -> Vec<(PathBuf, Arc<T>)> {
        let load = |file: PathBuf| {
            // Its handshakes would fail for ever, which a caller takes for an outage.
            (pki::read_certificate(&file).ok()).filter(|it| it.expires > jiff::Timestamp::now())?;
            let settings = Keys::read(&self.credentials, &file).and_then(self.build);
            Some((file, Arc::new(settings.ok()?)))
        };
        // A revoked area must withdraw its outputs, though its file server is lost.
        let files = self
            .watch
            .look()
            .map(|_| pki::spares::list(&self.credentials));
        files.into_iter().flatten().filter_map(load).collect()
    }

    pub fn take_up(&self, spare: &Path) {
        if let Err(error) = pki::spares::take_up(&self.credentials, spare) {
            tracing::error!(
                "its certificate is refused, and the earlier key can't replace it: {error:#}"
            );
        }
    }
}

fn load<T>(credentials: &Credentials, build: fn(Keys) -> Result<T>) -> Result<Arc<T>> {
    let settings = Keys::read(credentials, &credentials.identity())
        .and_then(build)
        .map(Arc::new);
    settings.with_context(|| format!("the identity in {}", credentials.0.display()))
}

/// Who is at the far end of a connection.
pub fn holder(connection: &CommonState) -> Result<Caller> {
    let chain = connection.peer_certificates().unwrap_or_default();
    Caller::from_certificate(chain.first().context("no certificate")?)
}

pub struct Keys {
    credentials: Credentials,
    pub roots: Arc<RootCertStore>,
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

impl Keys {
    /// Those that the authority certified, which these may be a renewal of.
    pub fn first(self) -> Result<Self> {
        match Caller::from_certificate(&self.chain[0])?.renewal {
            Some(_) => Self::read(&self.credentials, &self.credentials.first_identity()),
            None => Ok(self),
        }
    }

    fn read(credentials: &Credentials, identity: &Path) -> Result<Self> {
        let identity = pki::read_private(identity)?;
        let authority = pki::read(&credentials.authority())?;
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).context("ca.pem")?)?;
        let identity = identity.as_bytes();
        let chain = CertificateDer::pem_slice_iter(identity).collect::<Result<Vec<_>, _>>();
        let chain = chain.context("its certificate")?;
        anyhow::ensure!(!chain.is_empty(), "its certificate is missing");
        Ok(Self {
            credentials: credentials.clone(),
            roots: Arc::new(roots),
            chain,
            key: PrivateKeyDer::from_pem_slice(identity).context("its key")?,
        })
    }

    pub fn client(self, protocol: &[u8]) -> Result<ClientConfig> {
        let own = Caller::from_certificate(&self.chain[0])?;
        let usual = WebPkiServerVerifier::builder_with_provider(self.roots.clone(), provider());
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(self.roots)
            .with_client_auth_cert(self.chain, self.key)?;
        if own.identity.role == Role::Replica {
            let usual = usual.build()?;
            let verifier = Arc::new(PeerVerifier { own, usual });
            config.dangerous().set_certificate_verifier(verifier);
        }
        config.alpn_protocols = vec![protocol.to_vec()];
        Ok(config)
    }

    pub fn server(self, protocols: &[&[u8]]) -> Result<ServerConfig> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(CallerVerifier::new(self.roots)?))
            .with_single_cert(self.chain, self.key)?;
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        Ok(config)
    }
}

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, but builds without cmake"
)]
pub fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    Arc::new(CryptoProvider {
        // P-384 would be chosen if it were offered, and costs more than all the rest of a handshake.
        kx_groups: vec![kx_group::X25519, kx_group::SECP256R1],
        ..default_provider()
    })
}
