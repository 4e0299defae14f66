//! Which certificates in the authority's file are trusted at a given time.
//!
//! A chain ends at the first one that is trusted, and a peer needn't send that. rustls heeds neither its end nor
//! its revocation.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;
use x509_parser::parse_x509_certificate;

use super::revoked::Revoked;

pub struct Authorities {
    pub certificates: Vec<CertificateDer<'static>>,
    pub revoked: Revoked,
}

impl Authorities {
    /// Leaves out those that are revoked or have ended, and those that only they certified.
    pub fn roots(&self, now: UnixTime) -> Result<Arc<RootCertStore>> {
        let all = parse(&self.certificates)?;
        let is_void = |it: &&X509Certificate| self.revoked.lists(it) || end_of(it) < now.as_secs();
        let (mut gone, mut kept): (Vec<_>, Vec<_>) = all.iter().partition(is_void);
        let is_under = |some: &[&X509Certificate], it| some.iter().any(|by| has_issued(by, it));
        while let Some(place) =
            (kept.iter()).position(|&it| is_under(&gone, it) && !is_under(&kept, it))
        {
            gone.push(kept.remove(place));
        }
        ensure!(
            !kept.is_empty(),
            "every authority is revoked or has expired"
        );
        let mut roots = RootCertStore::empty();
        for root in kept {
            roots.add(root.as_raw().into())?;
        }
        Ok(roots.into())
    }
}

pub fn parse<'a>(all: &'a [CertificateDer]) -> Result<Vec<X509Certificate<'a>>> {
    (all.iter().map(|it| Ok(parse_x509_certificate(it)?.1))).collect()
}

/// Its last second, in Unix time.
pub fn end_of(certificate: &X509Certificate) -> u64 {
    (certificate.validity().not_after.timestamp().try_into()).unwrap_or(0)
}

/// An authority with a new key often keeps its name, so the keys' ids must match too, where both are given.
fn has_issued(issuer: &X509Certificate, holder: &X509Certificate) -> bool {
    let own = (issuer.iter_extensions()).find_map(|it| match it.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id),
        _ => None,
    });
    let named = (holder.iter_extensions()).find_map(|it| match it.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(it) => it.key_identifier.as_ref(),
        _ => None,
    });
    issuer.subject().to_string() == holder.issuer().to_string()
        && own.zip(named).is_none_or(|(own, named)| own == named)
}
