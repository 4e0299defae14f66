//! The certificates that the lists in the authority's file revoke.
//!
//! That file is trusted as it stands. rustls would take only one list for each issuer, and none of
//! version 1, which OpenSSL writes by default.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::certificate::X509Certificate;
use x509_parser::num_bigint::BigUint;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

const BEGIN: &[u8] = b"-----BEGIN ";
const DAMAGED: &str = "a list of revocations is damaged";

/// Each one's issuer and serial number.
pub struct Revoked(HashSet<(String, BigUint)>);

impl Revoked {
    /// Lists may be in PEM or DER, and begin anywhere. Whatever else could be one is refused.
    pub fn read(file: &Path) -> Result<Self> {
        let (bytes, mut all) = (std::fs::read(file)?, Self(HashSet::new()));
        let mut rest = &bytes[..];
        while let [first, others @ ..] = rest {
            rest = if rest.starts_with(BEGIN) {
                all.add_pem(rest)?
            } else if let Ok((after, _)) = parse_x509_certificate(rest) {
                after
            } else if let Ok(after) = all.add_der(rest) {
                after
            } else {
                let is_text = !first.is_ascii_control() || first.is_ascii_whitespace();
                let at = bytes.len() - rest.len();
                ensure!(
                    is_text,
                    "byte {at} is of no text and of no whole list of revocations"
                );
                others
            };
        }
        Ok(all)
    }

    /// Returns what follows the list.
    fn add_der<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let (rest, list) = parse_x509_crl(bytes).context(DAMAGED)?;
        let entries = list.iter_revoked_certificates();
        (self.0).extend(entries.map(|it| (list.issuer().to_string(), it.serial().clone())));
        Ok(rest)
    }

    /// The same. A section of another kind is passed over as text.
    fn add_pem<'a>(&mut self, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let labelled = &bytes[BEGIN.len()..];
        if !labelled.starts_with(b"X509 CRL-") {
            let may_revoke = [&b"CRL-"[..], b"PKCS7-", b"CMS-"].map(|it| labelled.starts_with(it));
            ensure!(
                !may_revoke.contains(&true),
                "a list of revocations must be an X509 CRL"
            );
            return Ok(labelled);
        }
        let rest = after(bytes, b"-----END X509 CRL-----").context(DAMAGED)?;
        let section = &bytes[..bytes.len() - rest.len()];
        ensure!(after(&section[1..], BEGIN).is_none(), DAMAGED);
        self.add_der(&CertificateRevocationListDer::from_pem_slice(section).context(DAMAGED)?)?;
        Ok(rest)
    }

    pub fn lists(&self, it: &X509Certificate) -> bool {
        (self.0).contains(&(it.issuer().to_string(), it.serial.clone()))
    }

    pub fn check(&self, chain: &[X509Certificate]) -> Result<()> {
        match chain.iter().find(|it| self.lists(it)) {
            Some(it) => bail!("the certificate of {} is revoked", it.subject()),
            None => Ok(()),
        }
    }
}

fn after<'a>(bytes: &'a [u8], mark: &[u8]) -> Option<&'a [u8]> {
    let at = bytes.windows(mark.len()).position(|it| it == mark)?;
    Some(&bytes[at + mark.len()..])
}
