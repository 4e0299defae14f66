//! Orders that revoke certificates, and the authority's notices of them.
//!
//! The registry refuses revoked callers, but only clients can refuse a revoked replica. They can't
//! take a replica's word for it, or a stolen key could revoke all the others.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use jiff::Timestamp;
use ledger::{RANDOM_SERIAL_BITS, Revoke, RevokeAll, Sweep, serials_aware_of};
use rcgen::{
    CertificateRevocationListParams, CrlDistributionPoint, CrlIssuingDistributionPoint,
    KeyIdMethod, RevokedCertParams, SerialNumber,
};
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::extensions::{DistributionPointName, GeneralName, ParsedExtension};
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use super::{AUTHORITY_VALID_DAYS, Authority, DAY, PUBLIC, decode, read, system_time, write};
use crate::{Caller, Credentials, Identity, Revoked, Role};

/// A list can name only serial numbers, so one for a whole replica says so as its distribution
/// point: this, the replica's name in hex, a colon, and any serial number that is spared. A sweep
/// ends at its next update, and its number is the least serial number that knows of it.
const WHOLE_REPLICA: &str = "flexgate:replica:";

impl Authority {
    /// The order that revokes a certificate.
    pub fn revocation(&self, holder: &Caller, note: String) -> Result<Revoke> {
        let notice = (holder.identity.role == Role::Replica).then(|| {
            let serial = u128::from_str_radix(&holder.serial, 16)?.to_be_bytes();
            let mut list = empty_list(SystemTime::now());
            list.revoked_certs.push(RevokedCertParams {
                serial_number: SerialNumber::from_slice(&serial),
                revocation_time: list.this_update,
                reason_code: None,
                invalidity_date: None,
            });
            anyhow::Ok(list.signed_by(&self.issuer)?.pem()?)
        });
        Ok(Revoke {
            serial: holder.serial.clone(),
            expires: holder.expires,
            note,
            notice: notice.transpose()?,
        })
    }

    /// Notes the order, so that the identity's later certificates show that they are. Returns how far
    /// it should reach among those that don't: a clock can be wrong by any amount.
    pub fn note_revocation(&self, order: &RevokeAll) -> Result<Timestamp> {
        let (identity, at) = (order.identity.parse()?, order.issued_before);
        self.set_last_revocation(&identity, self.last_revocation(&identity)?.max(Some(at)))?;
        Ok(at + DAY * AUTHORITY_VALID_DAYS)
    }

    pub fn set_last_revocation(&self, identity: &Identity, at: Option<Timestamp>) -> Result<()> {
        let file = self.note_of(identity);
        match at {
            Some(at) => write(&file, format!("{at} {identity}\n"), PUBLIC),
            None => Ok(std::fs::remove_file(file)?),
        }
    }

    pub(super) fn new_serial(&self, identity: &Identity) -> Result<u128> {
        let random: u128 = rand::random();
        let aware = |it| serials_aware_of(it).start + random % (1 << RANDOM_SERIAL_BITS);
        Ok(self.last_revocation(identity)?.map_or(random, aware))
    }

    pub fn last_revocation(&self, identity: &Identity) -> Result<Option<Timestamp>> {
        let file = self.note_of(identity);
        if !file.try_exists()? {
            return Ok(None);
        }
        let time = read(&file)?.split(' ').next().unwrap_or_default().parse();
        time.map(Some).with_context(|| file.display().to_string())
    }

    fn note_of(&self, identity: &Identity) -> PathBuf {
        let name = summary::Digest::of(identity.to_string().as_bytes());
        self.folder.join(format!("revoked/{name}"))
    }

    /// The notice for an order that revokes all of a replica's certificates.
    pub fn notice_of(&self, sweep: &Sweep) -> Result<Option<String>> {
        let order = &sweep.order;
        let Identity { role, name } = order.identity.parse()?;
        if role != Role::Replica {
            return Ok(None);
        }
        let keep = order.keep.as_deref().unwrap_or_default();
        let uris = vec![format!("{WHOLE_REPLICA}{}:{keep}", hex::encode(name))];
        let mut list = empty_list(system_time(order.issued_before)?);
        if let Some(until) = sweep.unaware_before {
            let least = serials_aware_of(order.issued_before).start;
            list.crl_number = SerialNumber::from_slice(&least.to_be_bytes());
            list.next_update = system_time(until)?.into();
        }
        list.issuing_distribution_point = Some(CrlIssuingDistributionPoint {
            distribution_point: CrlDistributionPoint { uris },
            scope: None,
        });
        Ok(Some(list.signed_by(&self.issuer)?.pem()?))
    }
}

fn empty_list(at: SystemTime) -> CertificateRevocationListParams {
    CertificateRevocationListParams {
        this_update: at.into(),
        next_update: (at + DAY * AUTHORITY_VALID_DAYS).into(),
        crl_number: rand::random::<u64>().into(),
        issuing_distribution_point: None,
        revoked_certs: Vec::new(),
        key_identifier_method: KeyIdMethod::Sha256,
    }
}

/// Adds what a notice revokes to `revoked`, if this identity's authority signed it.
pub fn read_notice(credentials: &Credentials, notice: &str, revoked: &Revoked) -> Result<()> {
    let authority = decode(&read(&credentials.authority())?)?;
    let (_, authority) = X509Certificate::from_der(&authority)?;
    let list = CertificateRevocationListDer::from_pem_slice(notice.as_bytes())?;
    let (_, list) = CertificateRevocationList::from_der(&list)?;
    list.verify_signature(authority.public_key())
        .context("it was not signed by the authority")?;
    for certificate in list.iter_revoked_certificates() {
        revoked.insert(certificate.serial().to_str_radix(16), None);
    }
    if let Some((name, keep)) = whole_replica(&list) {
        let name = String::from_utf8(hex::decode(name)?)?;
        let order = RevokeAll {
            identity: Identity::new(Role::Replica, name).to_string(),
            issued_before: Timestamp::from_second(list.last_update().timestamp())?,
            keep: (!keep.is_empty()).then(|| keep.to_owned()),
            keep_issued: None,
            note: String::new(),
            notice: None,
        };
        let least = serials_aware_of(order.issued_before).start.into();
        let until = list
            .next_update()
            .filter(|_| list.crl_number() == Some(&least));
        let until = until.map(|it| Timestamp::from_second(it.timestamp()));
        revoked.insert_all(Sweep {
            order,
            unaware_before: until.transpose()?,
        });
    }
    Ok(())
}

fn whole_replica<'a>(list: &'a CertificateRevocationList) -> Option<(&'a str, &'a str)> {
    list.extensions().iter().find_map(|extension| {
        if let ParsedExtension::IssuingDistributionPoint(point) = extension.parsed_extension()
            && let Some(DistributionPointName::FullName(names)) = &point.distribution_point
            && let [GeneralName::URI(uri)] = names[..]
        {
            return uri.strip_prefix(WHOLE_REPLICA)?.split_once(':');
        }
        None
    })
}
