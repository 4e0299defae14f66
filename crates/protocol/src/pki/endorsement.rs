//! A client's own word that a renewal is of its key.
//!
//! Any replica's key can sign a renewal, and a restore can lose the log's record of which are true.
//! So a client signs each new key with its first, which no replica has, and the renewal carries that.

use anyhow::{Result, ensure};
use rcgen::{CertificateParams, CustomExtension, Issuer, KeyPair};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{FromDer, X509Certificate};

use super::{blocks, read, read_key};
use crate::{Caller, Credentials};

/// It holds the first key's certificate, and then the one that this key signed, in DER.
const EXTENSION: [u64; 3] = [2, 25, 6_129_483_170_592_837_462];

/// The certificate whose key signed a renewal's. A handshake checks that the authority signed it.
/// It is itself a renewal only if 0.4.0 threw the first key away.
#[derive(Clone, Debug, PartialEq)]
pub struct Endorser {
    pub holder: Caller,
    pub(crate) der: CertificateDer<'static>,
}

/// What follows a request for a renewal.
pub(super) fn endorse(credentials: &Credentials, key: &KeyPair) -> Result<String> {
    let file = credentials.oldest_identity()?;
    let text = read(&file)?;
    let first = blocks(&text)
        .first()
        .and_then(|it| Some(&it[it.rfind("-----BEGIN")?..]));
    let issuer = Issuer::new(CertificateParams::default(), read_key(&file)?);
    let signed = CertificateParams::default().signed_by(key, &issuer)?;
    Ok(format!("{}\n{}", first.unwrap_or_default(), signed.pem()))
}

/// The extension for the renewal, if the request has an endorsement.
pub(super) fn carry_over(request: &str) -> Result<Option<CustomExtension>> {
    let ders = CertificateDer::pem_slice_iter(request.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    let [first, signed] = &ders[..] else {
        return Ok(None);
    };
    let content = [&first[..], &signed[..]].concat();
    Ok(Some(CustomExtension::from_oid_content(&EXTENSION, content)))
}

/// `origin` is what the renewal claims to descend from.
pub(crate) fn endorser_of(renewal: &X509Certificate, origin: &Caller) -> Result<Option<Endorser>> {
    let mut all = renewal.iter_extensions();
    let found = all.find(|it| it.oid.iter().is_some_and(|it| it.eq(EXTENSION)));
    (found.map(|it| check(it.value, origin, renewal.public_key().raw))).transpose()
}

fn check(content: &[u8], origin: &Caller, key: &[u8]) -> Result<Endorser> {
    let (rest, first) = X509Certificate::from_der(content)?;
    let (_, signed) = X509Certificate::from_der(rest)?;
    let der = &content[..content.len() - rest.len()];
    let holder = Caller::as_named(&first)?.trace(&first, der)?;
    ensure!(
        (holder.certificate(), holder.life()) == (origin.certificate(), origin.life())
            && signed.public_key().raw == key
            && signed.verify_signature(Some(first.public_key())).is_ok(),
        "its first key didn't sign this one"
    );
    let der = der.to_vec().into();
    Ok(Endorser { holder, der })
}

#[test]
fn only_the_holders_first_key_endorses_a_renewal() -> Result<()> {
    use super::{Authority, Successor, renew};
    let folder = tempfile::tempdir()?;
    let authority = Authority::create(&folder.path().join("ca"))?;
    let issue = |who: &str, name| authority.issue(&who.parse()?, &folder.path().join(name));
    let (replica, own) = (issue("replica:1", "replica")?, issue("viewer:v", "own")?);
    let halves = |keys: &Credentials| {
        let mut request = Successor::new(keys)?.request;
        let rest = request.split_off(request.find("-----BEGIN CERTIFICATE-").unwrap());
        anyhow::Ok((request, rest))
    };
    let (held, (request, _)) = (own.holder()?, halves(&own)?);
    let signed = |request: &str| renew(&replica, &held, request, held.expires);
    assert!(!signed(&request)?.1.renewal.unwrap().is_endorsed(|_| true));
    assert!(signed(&(request + &halves(&own)?.1)).is_err());
    assert!(signed(&Successor::new(&issue("viewer:v", "other")?)?.request).is_err());

    for days in [200, 390] {
        let (successor, now) = (Successor::new(&own)?, held.issued + super::DAY * days);
        let answer = renew(&replica, &own.holder()?, &successor.request, now)?.0;
        assert!(
            successor
                .install(&answer)?
                .renewal
                .unwrap()
                .is_endorsed(|_| false)
        );
    }
    Ok(())
}
