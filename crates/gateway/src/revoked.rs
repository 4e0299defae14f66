//! The certificates that the lists in the authority's file revoke.
//!
//! That file is trusted as it stands. rustls would take only one list for each issuer, and none of
//! version 1, which OpenSSL writes by default.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustls::CommonState;
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::num_bigint::BigUint;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

/// Each one's issuer and serial number.
pub struct Revoked(HashSet<(String, BigUint)>);

impl Revoked {
    pub fn read(file: &Path) -> Result<Self> {
        let mut all = HashSet::new();
        for der in CertificateRevocationListDer::pem_file_iter(file)? {
            let der = der?;
            let (_, list) = parse_x509_crl(&der).context("a list of revocations is damaged")?;
            let serials = list
                .iter_revoked_certificates()
                .map(|it| it.serial().clone());
            all.extend(serials.map(|it| (list.issuer().to_string(), it)));
        }
        Ok(Self(all))
    }

    pub fn check(&self, connection: &CommonState) -> Result<()> {
        let chain = connection
            .peer_certificates()
            .filter(|_| !self.0.is_empty());
        for der in chain.unwrap_or_default() {
            let (_, it) = parse_x509_certificate(der)?;
            let is_revoked = self
                .0
                .contains(&(it.issuer().to_string(), it.serial.clone()));
            ensure!(
                !is_revoked,
                "the certificate of {} is revoked",
                it.subject()
            );
        }
        Ok(())
    }
}
