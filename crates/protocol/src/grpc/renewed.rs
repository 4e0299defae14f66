//! Verifies a caller's certificate, which the authority has signed or a replica has renewed.

use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};
use webpki::{EndEntityCert, KeyUsage};

use super::tls::provider;
use crate::pki::Endorser;
use crate::{Caller, pki};

#[derive(Debug)]
pub struct CallerVerifier {
    roots: Arc<RootCertStore>,
    usual: Arc<dyn ClientCertVerifier>,
}

impl CallerVerifier {
    pub fn new(roots: Arc<RootCertStore>) -> anyhow::Result<Self> {
        let usual =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider()).build()?;
        Ok(Self { roots, usual })
    }
}

impl ClientCertVerifier for CallerVerifier {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        signers: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let renewal = Caller::from_certificate(certificate)
            .ok()
            .and_then(|it| it.renewal);
        if let Some(Endorser { holder, der }) = renewal.as_ref().and_then(|it| it.endorser.as_ref())
            && holder.renewal.is_none()
        {
            let then = UnixTime::since_unix_epoch(holder.issued.as_duration().unsigned_abs());
            self.usual.verify_client_cert(der, &[], then)?;
        }
        // This takes a renewal too, if 0.4.0 certified its signer.
        let usual = self.usual.verify_client_cert(certificate, signers, now);
        if usual.is_ok() || renewal.is_none() {
            return usual;
        }
        let (roots, purpose) = (&self.roots.roots, KeyUsage::required(pki::PURPOSE_DER));
        let algorithms = provider().signature_verification_algorithms.all;
        let verified = EndEntityCert::try_from(certificate).and_then(|it| {
            (it.verify_for_usage(algorithms, roots, signers, now, purpose, None, None)).map(drop)
        });
        match verified {
            Ok(()) => Ok(ClientCertVerified::assertion()),
            Err(webpki::Error::CertExpired { .. }) => Err(CertificateError::Expired.into()),
            Err(_) => usual,
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.usual.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.usual).verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        (self.usual).verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

#[test]
fn a_program_that_knows_nothing_of_renewals_takes_none() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let authority = pki::Authority::create(&folder.path().join("ca"))?;
    let issue = |who: &str| authority.issue(&who.parse()?, &folder.path().join(who));
    let (replica, viewer) = (issue("replica:1")?, issue("viewer:v")?);
    let (held, successor) = (viewer.holder()?, pki::Successor::new(&viewer)?);
    let (answer, _) = pki::renew(&replica, &held, &successor.request, held.expires)?;
    successor.install(&answer)?;

    let keys = super::tls::Reloading::new(&viewer, Ok)?.current();
    let (own, signers) = (&keys.chain[0], &keys.chain[1..]);
    let (verifier, now) = (CallerVerifier::new(keys.roots.clone())?, UnixTime::now());
    assert!(
        verifier
            .usual
            .verify_client_cert(own, signers, now)
            .is_err()
    );
    assert!(verifier.verify_client_cert(own, &[], now).is_err());
    verifier.verify_client_cert(own, signers, now)?;
    Ok(())
}
