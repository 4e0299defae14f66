//! Judges certificates' dates by the time that the replicas agree on, so that one wrong clock shuts
//! no one out. Where there is none, the machine's own clock stands in.

use std::fmt;
use std::sync::Arc;

use jiff::Timestamp;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::time_provider::TimeProvider;
use rustls::{DigitallySignedStruct, SignatureScheme};

use crate::{Caller, Credentials, Error};

type Agreed = Box<dyn Fn() -> Option<Timestamp> + Send + Sync>;

/// The time for TLS handshakes.
pub struct Dates {
    agreed: Agreed,
    /// When this process's own certificate was issued. A clock that is earlier is surely wrong.
    floor: Timestamp,
}

impl Dates {
    /// By the machine's clock alone.
    pub fn of(own: &Credentials) -> anyhow::Result<Self> {
        Ok(Self {
            agreed: Box::new(|| None),
            floor: own.holder()?.issued,
        })
    }

    pub fn by(&self, agreed: impl Fn() -> Option<Timestamp> + Send + Sync + 'static) -> Arc<Self> {
        let (agreed, floor) = (Box::new(agreed), self.floor);
        Arc::new(Self { agreed, floor })
    }
}

impl TimeProvider for Dates {
    fn current_time(&self) -> Option<UnixTime> {
        let now = (self.agreed)().unwrap_or_else(Timestamp::now);
        Some(unix(now.max(self.floor)))
    }
}

fn unix(time: Timestamp) -> UnixTime {
    UnixTime::since_unix_epoch(time.as_duration().try_into().unwrap_or_default())
}

impl fmt::Debug for Dates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Dates").field(&(self.agreed)()).finish()
    }
}

/// Verifies the replica that another one dials, so that one with a wrong clock can ask for the time.
///
/// If the time is before either certificate was issued, it is wrong. If it is past the end of this
/// replica's own, it is wrong or else the far end refuses. The later issue then stands in for it.
#[derive(Debug)]
pub struct PeerVerifier {
    pub own: Caller,
    pub usual: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        mut now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if let Ok(theirs) = Caller::from_certificate(certificate) {
            let issued = unix(theirs.issued.max(self.own.issued));
            if now < issued || now > unix(self.own.expires) {
                now = issued;
            }
        }
        (self.usual).verify_server_cert(certificate, chain, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        (self.usual).verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        (self.usual).verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

/// For each call, since TLS checked the date only when the connection began. A denial is final, so
/// one clock alone only sends the caller to another replica.
pub fn check_expiry(caller: &Caller, agreed: Option<Timestamp>) -> Result<(), Error> {
    match agreed {
        Some(now) if caller.expires < now => {
            Err(Error::Denied("the certificate has expired".into()))
        }
        None if caller.expires < Timestamp::now() => Err(Error::Unavailable(
            "the certificate has expired by this replica's clock, which no other confirms".into(),
        )),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, Role};

    #[test]
    fn one_clock_alone_gives_no_final_denial() {
        let mut caller = Caller::simulated(Identity::new(Role::Area, "a"));
        assert_eq!(check_expiry(&caller, None), Ok(()));
        caller.expires = Timestamp::UNIX_EPOCH;
        assert!(check_expiry(&caller, None).unwrap_err().is_transient());
    }
}
