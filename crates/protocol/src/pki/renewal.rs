//! Renewing a certificate while the authority's key stays offline.
//!
//! The authority lets each replica's key sign renewals, by a second certificate. A renewal keeps the
//! serial number and date of issue of the authority's own, so whatever revokes that revokes it too.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use serde::Serialize;
use summary::Digest;
use x509_parser::prelude::X509Certificate;
use x509_parser::x509::X509Name;

use super::endorsement::{Endorser, carry_over, endorse};
use super::{
    Authority, BACKDATED, DEFAULT_LIFE, PRIVATE, blocks, certifies, decode, is_signed, new_key,
    read, read_key, read_request, request_for, subject, system_time, write,
};
use crate::{Caller, Credentials, Identity, Role};

/// The attribute `dnQualifier`. It holds the serial number, issue and end of the authority's certificate.
const ORIGIN: [u64; 4] = [2, 5, 4, 46];

/// The only purpose of a replica's second certificate, and the same in DER. A program that doesn't
/// know the limits of a renewal therefore takes none.
const PURPOSE: [u64; 3] = [2, 25, 6_129_483_170_592_837_461];
pub(crate) const PURPOSE_DER: &[u8] = &[105, 213, 136, 147, 142, 253, 255, 175, 158, 85];

/// The end of a PEM label, and of its older synonym, under which 0.5.0 saved a replica's second certificate.
const LABEL: &str = " CERTIFICATE-----";
const OLDER_LABEL: &str = " X509 CERTIFICATE-----";

/// How long before its end someone is told of a certificate that nothing renews.
const NOTICE: Duration = Duration::from_hours(30 * 24);

pub const NOT_DUE: &str = "it is not due for renewal";

/// More than a renewal writes.
const ROOM_BYTES: usize = 16 << 10;

/// What a renewed certificate says beyond its [`Caller`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Renewal {
    /// The replica that signed it.
    pub signer: Caller,
    pub digest: Digest,
    /// The end of the authority's own.
    first_end: Timestamp,
    #[serde(skip)]
    pub endorser: Option<Endorser>,
}

impl Renewal {
    /// Whether its holder has signed for it, with a key that is beyond doubt.
    pub fn is_endorsed(&self, is_recorded: impl Fn(Digest) -> bool) -> bool {
        let stands =
            |it: &Endorser| (it.holder.renewal.as_ref()).is_none_or(|it| is_recorded(it.digest));
        self.endorser.as_ref().is_some_and(stands)
    }
}

impl Caller {
    /// How long the authority's certificate lasted, and so each renewal does.
    pub fn life(&self) -> Duration {
        let end = self
            .renewal
            .as_ref()
            .map_or(self.expires, |it| it.first_end);
        end.duration_since(self.issued)
            .try_into()
            .unwrap_or_default()
    }

    /// A stolen replica must not make an administrator, or outlive its own revocation.
    fn is_renewable(&self) -> bool {
        !matches!(self.identity.role, Role::Admin | Role::Replica)
    }

    /// Half of its life is then left to ride out an outage.
    pub fn is_due_for_renewal(&self, now: Timestamp) -> bool {
        self.is_renewable() && self.left_at(now) < self.life() / 2
    }

    /// That is after it was due, and before anyone is warned.
    pub(crate) fn is_late_to_renew(&self, now: Timestamp) -> bool {
        self.left_at(now) < self.life() / 3
    }

    /// Whether it is a renewal as 0.4.0 asked for them. Only the log's record shows that it is true.
    pub fn lacks_endorsement(&self) -> bool {
        (self.renewal.as_ref()).is_some_and(|it| it.endorser.is_none())
    }

    pub fn ends_soon(&self, now: Timestamp) -> bool {
        self.left_at(now) < NOTICE
    }

    /// Whether a process that renews it should have done so by now. Some can never be renewed.
    pub fn is_overdue(&self, now: Timestamp) -> bool {
        !self.is_renewable() || self.left_at(now) < self.life() / 4
    }

    pub(crate) fn left_at(&self, now: Timestamp) -> Duration {
        self.expires
            .duration_since(now)
            .try_into()
            .unwrap_or_default()
    }

    /// Takes on the authority's certificate that this one descends from, if a replica signed it.
    pub(crate) fn trace(self, certificate: &X509Certificate, der: &[u8]) -> Result<Self> {
        let Some(signer) = origin_in(certificate.issuer())? else {
            return Ok(self);
        };
        ensure!(
            self.is_renewable(),
            "only the authority certifies {}",
            self.identity
        );
        let first = origin_in(certificate.subject())?.context("it names no first certificate")?;
        let (digest, first_end) = (Digest::of(der), first.expires);
        Ok(Self {
            expires: self.expires,
            renewal: Some(Box::new(Renewal {
                signer,
                digest,
                first_end,
                endorser: None,
            })),
            ..first
        })
    }
}

fn naming_origin(holder: &Caller, until: Timestamp) -> Result<CertificateParams> {
    let mut params = subject(&holder.identity, Duration::ZERO)?;
    let [from, to] = [holder.issued, holder.issued + holder.life()].map(Timestamp::as_second);
    let origin = format!("{} {from} {to}", holder.serial);
    (params.distinguished_name).push(DnType::CustomDnType(ORIGIN.into()), origin);
    params.not_before = system_time(holder.issued - BACKDATED)?.into();
    params.not_after = system_time(until)?.into();
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::Other(PURPOSE.into())];
    Ok(params)
}

fn origin_in(name: &X509Name) -> Result<Option<Caller>> {
    let mut attributes = name.iter_attributes();
    let Some(origin) = attributes.find(|it| it.attr_type().iter().is_some_and(|it| it.eq(ORIGIN)))
    else {
        return Ok(None);
    };
    let [serial, from, to] = Vec::from_iter(origin.as_str()?.split(' '))[..] else {
        anyhow::bail!("its qualifier is not a serial number and two times");
    };
    Ok(Some(Caller {
        identity: Identity::from_subject(name)?,
        serial: serial.into(),
        issued: Timestamp::from_second(from.parse()?)?,
        expires: Timestamp::from_second(to.parse()?)?,
        renewal: None,
        line: Default::default(),
    }))
}

impl Authority {
    /// The certificate by which a replica's key signs renewals. They are valid only while it is, so it
    /// outlasts the replica's own.
    pub(super) fn empower(&self, key: &impl PublicKeyData, replica: &Caller) -> Result<String> {
        let mut params = naming_origin(replica, replica.expires + DEFAULT_LIFE)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }
}

pub(super) fn renewer_path(credentials: &Credentials) -> PathBuf {
    credentials.0.join("renewer.pem")
}

/// A replica's answer to a caller's request: the new certificate and its signer's, and what it says.
pub fn renew(
    replica: &Credentials,
    caller: &Caller,
    request: &str,
    now: Timestamp,
) -> Result<(String, Caller)> {
    ensure!(
        caller.is_due_for_renewal(now) || caller.lacks_endorsement(),
        NOT_DUE
    );
    // No revocation by date could reach it.
    ensure!(caller.issued <= now, "its date of issue is still to come");
    let key = read_request(request, &caller.identity)?;
    let own_key = read_key(&replica.identity())?;
    let renewer = read(&renewer_path(replica)).ok();
    let renewer = renewer.map(|it| it.replace(OLDER_LABEL, LABEL));
    let renewer = (renewer.filter(|it| certifies(it, &own_key).unwrap_or(false)))
        .context("this replica's own certificate must be rotated before it can renew others")?;
    let own_end = Caller::from_certificate(&decode(&renewer)?)?.expires;
    let until = now.saturating_add(caller.life())?.min(own_end);
    ensure!(
        until > caller.expires,
        "this replica can renew only until {own_end}"
    );
    let issuer = Issuer::from_ca_cert_pem(&renewer, own_key)?;
    let mut params = naming_origin(caller, until)?;
    (params.extended_key_usages).push(ExtendedKeyUsagePurpose::ClientAuth);
    (params.custom_extensions).extend(carry_over(request)?);
    let signed = params.signed_by(&key, &issuer)?;
    let holder = Caller::from_certificate(signed.der())?;
    let endorser = holder.renewal.as_ref().and_then(|it| it.endorser.as_ref());
    if let Some(first) = endorser.filter(|it| it.holder.renewal.is_none()) {
        let authority = decode(&read(&replica.authority())?)?;
        ensure!(
            is_signed(&first.der, &authority)?,
            "the authority didn't certify its first key"
        );
    }
    Ok((signed.pem() + &renewer, holder))
}

/// A new key. It is written only with its certificate, so a crash leaves the old pair.
pub struct Successor {
    credentials: Credentials,
    replaces: Caller,
    key: KeyPair,
    pub request: String,
}

impl Successor {
    pub fn new(credentials: &Credentials) -> Result<Self> {
        // Or each try would add a renewal to the log.
        tempfile::tempfile_in(&credentials.0)
            .and_then(|mut file| {
                file.write_all(&[1; ROOM_BYTES])
                    .and_then(|()| file.sync_all())
            })
            .with_context(|| format!("can't write in {}", credentials.0.display()))?;
        let (replaces, key) = (credentials.holder()?, new_key()?);
        Ok(Self {
            credentials: credentials.clone(),
            request: request_for(&replaces.identity, &key)? + &endorse(credentials, &key)?,
            replaces,
            key,
        })
    }

    /// Takes over the key and the renewal in the identity file of an area's other copy.
    pub(crate) fn adopt(credentials: &Credentials, identity: &str) -> Result<Caller> {
        let answer = identity
            .find("-----BEGIN CERTIFICATE")
            .context("it has no certificate")?;
        let successor = Self {
            key: KeyPair::from_pem(identity)?,
            ..Self::new(credentials)?
        };
        successor.install(&identity[answer..])
    }

    /// A wrong answer must not cost the key that works.
    pub fn install(&self, answer: &str) -> Result<Caller> {
        let [certificate, renewer] = blocks(answer)[..] else {
            anyhow::bail!("it should hold a certificate, followed by its signer's");
        };
        let authority = read(&self.credentials.authority())?;
        let [own, signer, authority] =
            [decode(certificate)?, decode(renewer)?, decode(&authority)?];
        let (new, old) = (Caller::from_certificate(&own)?, &self.replaces);
        ensure!(
            is_signed(&own, &signer)?
                && is_signed(&signer, &authority)?
                && certifies(certificate, &self.key)?
                && new.renewal.is_some()
                && (&new.identity, &new.serial, new.issued)
                    == (&old.identity, &old.serial, old.issued)
                && new.expires > old.expires,
            "the answer doesn't renew this certificate"
        );
        ensure!(
            self.credentials.holder()? == *old,
            "another certificate has been installed meanwhile"
        );
        // It endorses every later key, and an area's two copies know each other by it.
        let (oldest, first) = (
            self.credentials.oldest_identity()?,
            self.credentials.first_identity(),
        );
        if oldest != first {
            write(&first, read(&oldest)?, PRIVATE)?;
        }
        let identity = format!("{}{certificate}\n{renewer}\n", self.key.serialize_pem());
        write(&self.credentials.identity(), identity, PRIVATE)?;
        Ok(new)
    }
}
