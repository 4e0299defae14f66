//! Who is calling, as a certificate says it, and where a process keeps its own.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, bail};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use x509_parser::prelude::{FromDer, X509Certificate};
use x509_parser::x509::X509Name;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Admin,
    Replica,
    Scheduler,
    Area,
    /// Reads its own areas.
    Operator,
    /// Reads everything, and writes nothing.
    Viewer,
}

impl Role {
    pub const ALL: [Self; 6] = [
        Self::Admin,
        Self::Replica,
        Self::Scheduler,
        Self::Area,
        Self::Operator,
        Self::Viewer,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Admin => "admin",
            Self::Replica => "replica",
            Self::Scheduler => "scheduler",
            Self::Area => "area",
            Self::Operator => "operator",
            Self::Viewer => "viewer",
        }
    }
}

/// A certificate's subject: the role is its organisational unit, and the name its common name.
/// In text it is `ROLE:NAME`. An area's name is its ID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct Identity {
    pub role: Role,
    pub name: String,
}

impl Identity {
    pub fn new(role: Role, name: impl Into<String>) -> Self {
        let name = name.into();
        Self { role, name }
    }

    pub(crate) fn from_subject(subject: &X509Name) -> anyhow::Result<Self> {
        let role = subject.iter_organizational_unit().next();
        let (role, name) = role
            .zip(subject.iter_common_name().next())
            .context("its subject needs a role (OU) and a name (CN)")?;
        Self::parse(role.as_str()?, name.as_str()?)
    }

    fn parse(role: &str, name: &str) -> anyhow::Result<Self> {
        let Some(role) = Role::ALL.into_iter().find(|known| known.name() == role) else {
            let known = Role::ALL.map(Role::name).join(", ");
            bail!("{role:?} is not a role; the roles are {known}");
        };
        ledger::check_name(name)?;
        Ok(Self::new(role, name))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.role.name(), self.name)
    }
}

impl FromStr for Identity {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let parts = text.split_once(':');
        let (role, name) = parts.context("an identity is ROLE:NAME, such as area:a001")?;
        Self::parse(role, name)
    }
}

/// The holder of one certificate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Caller {
    pub identity: Identity,
    /// In lower-case hex, with no leading zero. A renewal keeps this, and `issued`.
    pub serial: String,
    /// By the authority's clock.
    pub issued: Timestamp,
    pub expires: Timestamp,
    /// `None` if the authority signed it.
    pub renewal: Option<Box<crate::pki::Renewal>>,
    #[serde(skip)]
    pub line: Line,
}

/// The connection that a call came by.
#[derive(Clone, Debug, Default)]
pub struct Line(Arc<Notify>);

impl Line {
    /// Ends the connection, and frees whatever its calls hold.
    pub fn hang_up(&self) {
        self.0.notify_one();
    }

    pub async fn until_hung_up(&self) {
        self.0.notified().await;
    }
}

/// A caller is the same on every connection.
impl PartialEq for Line {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Caller {
    /// A caller with no real certificate, for a transport without TLS.
    pub fn simulated(identity: Identity) -> Self {
        Self {
            serial: hex::encode(identity.to_string()),
            identity,
            issued: Timestamp::UNIX_EPOCH,
            expires: Timestamp::MAX,
            renewal: None,
            line: Line::default(),
        }
    }

    /// What a log entry says of its caller.
    pub fn certificate(&self) -> String {
        ledger::describe_certificate(&self.serial, self.issued, &self.identity.to_string())
    }

    /// The answer to any call, once the certificate is revoked.
    pub fn denial(&self) -> crate::Error {
        crate::Error::Denied(format!("certificate {} is revoked", self.serial))
    }

    pub fn denial_as_unrecorded(&self) -> crate::Error {
        let serial = &self.serial;
        crate::Error::Denied(format!(
            "this renewal of certificate {serial} is not on record: have a new one signed"
        ))
    }

    /// Reads a certificate, without checking who signed it.
    pub(crate) fn from_certificate(der: &[u8]) -> anyhow::Result<Self> {
        let (_, certificate) = X509Certificate::from_der(der)?;
        let mut holder = Self::as_named(&certificate)?.trace(&certificate, der)?;
        let endorser = crate::pki::endorser_of(&certificate, &holder)?;
        if let Some(renewal) = &mut holder.renewal {
            renewal.endorser = endorser;
        }
        Ok(holder)
    }

    /// As if the authority had signed it.
    pub(crate) fn as_named(certificate: &X509Certificate) -> anyhow::Result<Self> {
        let valid_from = Timestamp::from_second(certificate.validity().not_before.timestamp())?;
        Ok(Self {
            issued: valid_from.checked_add(crate::pki::BACKDATED)?,
            identity: Identity::from_subject(certificate.subject())?,
            serial: certificate.serial.to_str_radix(16),
            expires: Timestamp::from_second(certificate.validity().not_after.timestamp())?,
            renewal: None,
            line: Line::default(),
        })
    }
}

/// A serial number as [`Caller::serial`] has it, from any way that tools print one in hex.
pub fn read_serial(text: &str) -> Result<String, crate::Error> {
    let digits = text.replace(':', "").to_ascii_lowercase();
    let digits = digits.trim_start_matches('0');
    match !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_hexdigit()) {
        true => Ok(digits.to_owned()),
        false => Err(crate::Error::invalid("a serial number must be in hex")),
    }
}

/// A folder that holds one identity. A running process picks up a new certificate by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Credentials(pub PathBuf);

impl Credentials {
    /// The certificate of the authority that this identity trusts.
    pub fn authority(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    /// The private key and its certificate. They share a file so that they change together.
    pub fn identity(&self) -> PathBuf {
        self.0.join("identity.pem")
    }

    /// The key that the authority certified, once a renewal has replaced it.
    pub(crate) fn first_identity(&self) -> PathBuf {
        self.0.join("first.pem")
    }

    /// The file of the earliest key that it still has of its present certificate.
    pub(crate) fn oldest_identity(&self) -> anyhow::Result<PathBuf> {
        let own = self.holder()?;
        let first = crate::pki::read_certificate(&self.first_identity());
        Ok(
            match own.renewal.is_some() && first.is_ok_and(|it| it.serial == own.serial) {
                true => self.first_identity(),
                false => self.identity(),
            },
        )
    }

    /// Whose they are.
    pub fn holder(&self) -> anyhow::Result<Caller> {
        crate::pki::read_certificate(&self.identity())
    }
}
