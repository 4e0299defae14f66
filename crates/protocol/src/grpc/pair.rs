//! The link between an area's two copies: requests and replies, each after its length, over mutual TLS.
//!
//! Each end shows a certificate that has yet to end, and that is or renews the one that the authority issued to both.
//! A replica could sign such a renewal, so each also proves that it knows the first key. That key alone lets no one in.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::version::TLS13;
use rustls::{
    ClientConfig, ConnectionCommon, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
};
use summary::Digest;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use super::port::arrive;
pub use super::port::{LOCAL, Listener};
use super::renewed::CallerVerifier;
pub use super::tls::provider;
use super::tls::{Keys, Reloading};
use crate::{Caller, Connection, Credentials, Error, Transport, pki};

const PROTOCOL: &[u8] = b"flexgate-pair-5";
/// A connection under this name carries at most an identity file, for a copy that couldn't renew.
const KEYS_PROTOCOL: &[u8] = b"flexgate-keys-1";
const LOOK_AT_KEYS_EVERY: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 64 << 10;
const MOST_BYTES: usize = 1 << 30;
/// How long a handshake, a piece or an answer may take.
pub(super) const SILENCE: Duration = Duration::from_secs(30);

pub trait Duplex: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Duplex for T {}
pub type Stream = Box<dyn Duplex>;
type Resolve = Box<dyn Fn(&str) -> Option<String> + Send + Sync>;
/// With the secret that comes of the first key.
type Settings = (TlsConnector, TlsAcceptor, Digest);

const OTHER_KEYS: &str = "the two copies have different certificates";

/// One copy's end. Each method has a connection of its own, so that a large call holds up no small one.
pub struct Link {
    area: String,
    /// A rehearsal's folders are copies of the live ones, with the same keys and the same peers.
    is_rehearsal: bool,
    credentials: Credentials,
    tls: Reloading<Settings>,
    resolve: Resolve,
    idle: Mutex<BTreeMap<(String, &'static str), Idle>>,
}

struct Idle {
    stream: Stream,
    tls: Arc<Settings>,
    since: Instant,
}

impl Link {
    pub fn new(registry: &Connection) -> Result<Self> {
        let credentials = &registry.identity;
        Ok(Self {
            is_rehearsal: registry.rehearsal,
            area: credentials.holder()?.identity.name,
            credentials: credentials.clone(),
            tls: Reloading::new(credentials, settings)?,
            resolve: Box::new(|_| None),
            idle: Mutex::default(),
        })
    }

    /// Looks each address up before dialling it, so that callers may give a machine's name.
    pub fn resolving(
        self,
        resolve: impl Fn(&str) -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        let resolve = Box::new(resolve);
        Self { resolve, ..self }
    }

    async fn dial(&self, address: &str) -> Result<Stream> {
        let resolved = (self.resolve)(address);
        let address = resolved.as_deref().unwrap_or(address);
        ensure!(address.contains(':'), "no address of {address} is known");
        dial(address, &self.area).await
    }

    pub async fn serve<F: Future<Output = Bytes>>(
        &self,
        listener: &Listener,
        answer: impl Fn(Bytes) -> F,
    ) -> Infallible {
        let answer = &answer;
        let converse = |_, stream| async move {
            let tls = self.tls.current();
            // rustls by itself reads 4 kB at a time, and a proof is tens of megabytes.
            let stream = BufReader::with_capacity(PIECE_BYTES, stream);
            let stream = limited(tls.1.accept(stream)).await?;
            let [theirs, own] = passwords(tls.2, stream.get_ref().1)?;
            let is_for_keys = stream.get_ref().1.alpn_protocol() == Some(KEYS_PROTOCOL);
            let mut stream = self.greet(Box::new(stream), own, theirs).await?;
            if is_for_keys {
                return self.take_keys(receive(&mut stream).await?).await;
            }
            loop {
                let request = receive(&mut stream).await?;
                let is_current = Arc::ptr_eq(&tls, &self.tls.current());
                ensure!(is_current, "the certificate has been replaced");
                send(&mut stream, &answer(request).await).await?;
            }
        };
        listener.for_each(converse).await
    }

    /// Gives this copy's key to the one at `address` whenever that has failed to renew its own. The
    /// registry can't tell a copy on an old disk from a thief, but the config file names its address.
    ///
    /// Copies that `share` one line of renewals give each at once.
    pub async fn keep_renewed(
        &self,
        share: bool,
        address: impl Fn() -> Option<String>,
    ) -> Infallible {
        loop {
            sleep(LOOK_AT_KEYS_EVERY).await;
            if let Some(address) = address()
                && let Err(error) = self.offer_keys(&address, share).await
            {
                tracing::debug!("the other copy's certificate is unknown: {error:#}");
            }
        }
    }

    async fn offer_keys(&self, address: &str, share: bool) -> Result<()> {
        let (tls, keys) = (self.tls.current(), self.credentials.clone());
        let read = move || anyhow::Ok((keys.holder()?, pki::read_private(&keys.identity())?));
        let (holder, identity) = spawn_blocking(read).await??;
        if holder.renewal.is_none() {
            return Ok(());
        }
        let stream = self.dial(address).await?;
        let connector = tls.0.with_alpn(vec![KEYS_PROTOCOL.into()]);
        let stream = limited(connector.connect("pair".try_into()?, stream)).await?;
        let other = super::tls::holder(stream.get_ref().1)?;
        if (share || other.is_late_to_renew(crate::clock::now())) && other.expires < holder.expires
        {
            let [own, theirs] = passwords(tls.2, stream.get_ref().1)?;
            let mut stream = self.greet(Box::new(stream), own, theirs).await?;
            send(&mut stream, identity.as_bytes()).await?;
        }
        Ok(())
    }

    async fn greet(&self, mut stream: Stream, own: Digest, theirs: Digest) -> Result<Stream> {
        let (mut given, kind) = ([0; 33], u8::from(self.is_rehearsal));
        limited(stream.write_all(&[&own.0[..], &[kind]].concat())).await?;
        limited(stream.flush()).await?;
        limited(stream.read_exact(&mut given)).await?;
        ensure!(given[..32] == theirs.0, OTHER_KEYS);
        ensure!(given[32] == kind, "one of the two is a rehearsal's");
        Ok(stream)
    }

    async fn take_keys(&self, identity: Bytes) -> Result<()> {
        let keys = self.credentials.clone();
        let adopt = move || pki::Successor::adopt(&keys, str::from_utf8(&identity)?);
        let until = spawn_blocking(adopt).await??.expires;
        tracing::info!(%until, "took over the other copy's renewal");
        Ok(())
    }

    async fn exchange(&self, address: &str, method: &'static str, request: &[u8]) -> Result<Bytes> {
        let (key, tls) = ((address.to_owned(), method), self.tls.current());
        let all = || self.idle.lock().expect("no holder panics");
        let is_sound = |it: &Idle| Arc::ptr_eq(&it.tls, &tls) && it.since.elapsed() < SILENCE / 2;
        let idle = all().remove(&key).filter(is_sound);
        let mut stream = match idle {
            Some(idle) => idle.stream,
            None => {
                let stream = self.dial(address).await?;
                let stream = limited(tls.0.connect("pair".try_into()?, stream)).await?;
                let [own, theirs] = passwords(tls.2, stream.get_ref().1)?;
                self.greet(Box::new(stream), own, theirs).await?
            }
        };
        send(&mut stream, request).await?;
        let (reply, since) = (receive(&mut stream).await?, Instant::now());
        all().insert(key, Idle { stream, tls, since });
        Ok(reply)
    }
}

impl Transport for Link {
    fn call<'a>(
        &'a self,
        address: &'a str,
        method: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, Error>> {
        let call = async move { self.exchange(address, method, &request).await };
        call.map(|it| it.map_err(|error| Error::Unknown(format!("{error:#}"))))
            .boxed()
    }
}

/// Reaches whatever has that name at a machine's port.
pub async fn dial(address: &str, area: &str) -> Result<Stream> {
    Ok(Box::new(super::port::dial(address, area).await?))
}

pub(super) async fn limited<T>(step: impl Future<Output = io::Result<T>>) -> Result<T> {
    use io::ErrorKind::{ConnectionReset, UnexpectedEof};
    let done = timeout(SILENCE, step).await.ok();
    (done.context("it doesn't answer")?).map_err(|error| match error.kind() {
        ConnectionReset | UnexpectedEof => anyhow!("it closed the connection"),
        _ => error.into(),
    })
}

async fn send(stream: &mut Stream, message: &[u8]) -> Result<()> {
    let mut pieces = message.chunks(PIECE_BYTES);
    let length = u32::try_from(message.len())?.to_be_bytes();
    let first = [&length, pieces.next().unwrap_or_default()].concat();
    for piece in [&first[..]].into_iter().chain(pieces) {
        limited(stream.write_all(piece)).await?;
    }
    limited(stream.flush()).await
}

async fn receive(stream: &mut Stream) -> Result<Bytes> {
    let length = limited(stream.read_u32()).await? as usize;
    ensure!(length <= MOST_BYTES, "a message is too long");
    let mut message = vec![0; length];
    for piece in message.chunks_mut(PIECE_BYTES) {
        limited(stream.read_exact(piece)).await?;
    }
    Ok(message.into())
}

/// The caller's and the answerer's. They hold for this connection alone, so neither can be passed on.
fn passwords<T>(secret: Digest, connection: &ConnectionCommon<T>) -> Result<[Digest; 2]> {
    let unique = connection.export_keying_material([0; 32], PROTOCOL, None)?;
    Ok([0, 1].map(|end| Digest::of([secret.0, unique, [end; 32]].as_flattened())))
}

fn settings(keys: Keys) -> Result<Settings> {
    let (roots, chain, key) = (keys.roots.clone(), keys.chain.clone(), keys.key.clone_key());
    let secret = Digest::of(keys.first()?.key.secret_der());
    let usual = Arc::new(CallerVerifier::new(roots)?);
    let same = Arc::new(Same(Caller::from_certificate(&chain[0])?, usual));
    let mut client = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(same.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())?;
    let mut server = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(same)
        .with_single_cert(chain, key)?;
    client.alpn_protocols = vec![PROTOCOL.into()];
    server.alpn_protocols = vec![PROTOCOL.into(), KEYS_PROTOCOL.into()];
    Ok((Arc::new(client).into(), Arc::new(server).into(), secret))
}

/// Accepts only this holder's first certificate and its renewals, while they are valid.
#[derive(Debug)]
struct Same(Caller, Arc<dyn ClientCertVerifier>);

impl Same {
    fn check(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let theirs = Caller::from_certificate(shown).ok();
        match theirs.is_some_and(|it| it.certificate() == self.0.certificate()) {
            true => self.1.verify_client_cert(shown, chain, now).map(drop),
            false => Err(rustls::Error::General(OTHER_KEYS.into())),
        }
    }
}

/// The methods that rustls's two traits share.
macro_rules! signatures {
    ($($verify:ident),*) => {
        $(fn $verify(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.1.$verify(message, certificate, signed)
        })*

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.1.supported_verify_schemes()
        }
    };
}

impl ServerCertVerifier for Same {
    signatures!(verify_tls12_signature, verify_tls13_signature);

    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.check(shown, chain, now)
            .map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Same {
    signatures!(verify_tls12_signature, verify_tls13_signature);

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        chain: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.check(shown, chain, now)
            .map(|()| ClientCertVerified::assertion())
    }
}
