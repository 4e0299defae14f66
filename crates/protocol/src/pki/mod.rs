//! The certificate authority, and the steps by which a company gets an identity from it.
//!
//! A private key never leaves the folder that made it: [`request`] there, [`Authority::sign`] at
//! the authority, then [`accept`] back there. Rotation is the same three steps.

mod endorsement;
mod key_files;
mod renewal;
mod revocation;
pub(crate) mod spares;

use std::fs;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
    SerialNumber,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateSigningRequestDer};
use x509_parser::prelude::{FromDer, X509Certificate, X509CertificationRequest};

pub use endorsement::Endorser;
pub(crate) use endorsement::endorser_of;
pub use key_files::KeyFiles;
pub(crate) use renewal::PURPOSE_DER;
pub use renewal::{NOT_DUE, Renewal, Successor, renew};
pub use revocation::read_notice;

use crate::{Caller, Credentials, Identity, Role};

/// The name in every replica's certificate, so that a replica can move to any address.
pub const SERVER_NAME: &str = "registry.flexgate";
pub const DEFAULT_VALID_DAYS: u32 = 365;
const DEFAULT_LIFE: Duration = DAY.saturating_mul(DEFAULT_VALID_DAYS);

const END: &str = "-----END CERTIFICATE-----";

const AUTHORITY_VALID_DAYS: u32 = 30 * 365;
pub const DAY: Duration = Duration::from_hours(24);
/// How long before its issue a certificate is valid, for a machine whose clock is behind.
pub(crate) const BACKDATED: Duration = DAY;
pub(crate) const PRIVATE: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// A folder with the authority's key, and a copy of every certificate that it has signed.
pub struct Authority {
    folder: PathBuf,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes a new authority. It never overwrites one.
    pub fn create(folder: &Path) -> Result<Self> {
        let key_path = folder.join("ca.key");
        ensure!(!key_path.exists(), "{} exists", key_path.display());
        let mut params = parameters("flexgate authority", DAY * AUTHORITY_VALID_DAYS);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key()?;
        let certificate = params.self_signed(&key)?.pem();
        write(&folder.join("ca.pem"), &certificate, PUBLIC)?;
        write_private(&key_path, key.serialize_pem().as_bytes())?;
        Self::open(folder)
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let certificate = read(&folder.join("ca.pem"))?;
        let key = read_key(&folder.join("ca.key"))?;
        Ok(Self {
            folder: folder.to_owned(),
            issuer: Issuer::from_ca_cert_pem(&certificate, key)
                .with_context(|| format!("{} holds no valid authority", folder.display()))?,
            certificate,
        })
    }

    /// Signs a request that asks for exactly `identity`, taking only the public key from it.
    /// Returns the certificate, the authority's own and, for a replica, the one by which it renews.
    pub fn sign(&self, request: &str, identity: &Identity, life: Duration) -> Result<String> {
        self.certify(&read_request(request, identity)?, identity, life)
    }

    /// All three steps at once, for an identity on the authority's own machine.
    pub fn issue(&self, identity: &Identity, folder: &Path) -> Result<Credentials> {
        let (key, credentials) = (new_key()?, Credentials(folder.to_owned()));
        check_replaces(&credentials, identity, &self.certificate)?;
        let answer = self.certify(&key, identity, DEFAULT_LIFE)?;
        install(&credentials, &key, &answer)?;
        Ok(credentials)
    }

    /// Fails unless this is the authority that `credentials` trust.
    pub fn check_trusted_by(&self, credentials: &Credentials) -> Result<()> {
        check_trusts(credentials, &self.certificate)
            .with_context(|| self.folder.display().to_string())
    }

    /// Who the first certificate in a file names, if this authority signed it.
    pub fn holder_of(&self, path: &Path) -> Result<Caller> {
        let holder = read_certificate(path)?;
        ensure!(
            is_signed(&decode(&read(path)?)?, &decode(&self.certificate)?)?,
            "{} was not signed by this authority",
            path.display()
        );
        Ok(holder)
    }

    /// Every certificate that it has signed.
    pub fn issued(&self) -> Result<Vec<Caller>> {
        let folder = self.folder.join("issued");
        let files = fs::read_dir(&folder).with_context(|| folder.display().to_string())?;
        let files = files
            .map(|file| Ok(file?.path()))
            .collect::<Result<Vec<_>>>()?;
        let mut all = (files.iter())
            .filter(|file| file.extension().is_some_and(|it| it == "pem"))
            .map(|file| read_certificate(file))
            .collect::<Result<Vec<_>>>()?;
        all.sort_by_key(|holder| (holder.identity.clone(), holder.expires));
        Ok(all)
    }

    fn certify(
        &self,
        key: &impl PublicKeyData,
        identity: &Identity,
        life: Duration,
    ) -> Result<String> {
        ensure!(
            !life.is_zero() && life <= DAY * AUTHORITY_VALID_DAYS,
            "a certificate lasts from a minute to {AUTHORITY_VALID_DAYS} days"
        );
        let (mut params, serial) = (subject(identity, life)?, self.new_serial(identity)?);
        params.serial_number = Some(SerialNumber::from_slice(&serial.to_be_bytes()));
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if identity.role == Role::Replica {
            let usages = &mut params.extended_key_usages;
            usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            // By requiring the second name, a client that can't see certificates can pin this one.
            for name in [SERVER_NAME.into(), format!("{serial:x}.{SERVER_NAME}")] {
                let name = rcgen::SanType::DnsName(name.try_into()?);
                params.subject_alt_names.push(name);
            }
        }
        let certificate = params.signed_by(key, &self.issuer)?;
        let holder = Caller::from_certificate(certificate.der())?;
        let copy = self.folder.join(format!("issued/{}.pem", holder.serial));
        write(&copy, certificate.pem(), PUBLIC)?;
        let mut answer = certificate.pem() + &self.certificate;
        if identity.role == Role::Replica {
            answer += &self.empower(key, &holder)?;
        }
        Ok(answer)
    }
}

/// The public key of a request that asks for exactly `identity`.
fn read_request(request: &str, identity: &Identity) -> Result<impl PublicKeyData + use<>> {
    let der = CertificateSigningRequestDer::from_pem_slice(request.as_bytes())
        .context("it is not a certificate request")?;
    let (_, parsed) = X509CertificationRequest::from_der(&der)?;
    let asked = Identity::from_subject(&parsed.certification_request_info.subject)?;
    ensure!(asked == *identity, "it asks for {asked}, not {identity}");
    Ok(CertificateSigningRequestParams::from_der(&der)?.public_key)
}

/// Makes a new key beside any that is in use, and returns the request to send to the authority.
pub fn request(credentials: &Credentials, identity: &Identity) -> Result<String> {
    let key = new_key()?;
    let request = request_for(identity, &key)?;
    write(&pending_key(credentials), key.serialize_pem(), PRIVATE)?;
    Ok(request)
}

fn request_for(identity: &Identity, key: &KeyPair) -> Result<String> {
    let mut params = subject(identity, DEFAULT_LIFE)?;
    params.serial_number = None;
    Ok(params.serialize_request(key)?.pem()?)
}

/// Starts using the answer to the last [`request`].
pub fn accept(credentials: &Credentials, answer: &str) -> Result<Caller> {
    let [certificate, authority, ..] = blocks(answer)[..] else {
        anyhow::bail!("it should hold a certificate, followed by the authority's");
    };
    let ders = [decode(certificate)?, decode(authority)?];
    ensure!(
        is_signed(&ders[0], &ders[1])?,
        "its certificate was not signed by its authority"
    );
    let holder = Caller::from_certificate(&ders[0])?;
    check_replaces(credentials, &holder.identity, authority)?;
    let key = read_key(&pending_key(credentials))?;
    ensure!(
        certifies(certificate, &key)?,
        "it doesn't answer the last request made in {}",
        credentials.0.display()
    );
    check_dates(&holder)?;
    install(credentials, &key, answer)?;
    fs::remove_file(pending_key(credentials))?;
    Ok(holder)
}

fn check_dates(holder: &Caller) -> Result<()> {
    let (now, from, until) = (Timestamp::now(), holder.issued - BACKDATED, holder.expires);
    ensure!(
        now < until,
        "its certificate expired at {until}: have the request signed again"
    );
    ensure!(
        from <= now,
        "its certificate is valid only from {from}: set this machine's clock, or the authority's"
    );
    Ok(())
}

/// The certificates in a text, each as PEM.
fn blocks(text: &str) -> Vec<&str> {
    let blocks = text.split_inclusive(END).filter(|it| it.ends_with(END));
    blocks.map(str::trim).collect()
}

fn certifies(certificate: &str, key: &KeyPair) -> Result<bool> {
    let der = decode(certificate)?;
    let (_, parsed) = X509Certificate::from_der(&der)?;
    Ok(parsed.public_key().raw == key.subject_public_key_info())
}

fn is_signed(certificate: &[u8], authority: &[u8]) -> Result<bool> {
    let (_, own) = X509Certificate::from_der(certificate)?;
    let (_, signer) = X509Certificate::from_der(authority)?;
    Ok(own.verify_signature(Some(signer.public_key())).is_ok())
}

/// Who the first certificate in a file names.
pub fn read_certificate(path: &Path) -> Result<Caller> {
    let text = read(path)?;
    decode(&text)
        .and_then(|der| Caller::from_certificate(&der))
        .with_context(|| path.display().to_string())
}

/// The library's default is P-384, whose handshakes cost several milliseconds each. When a replica
/// fails, its areas all make one at once.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn system_time(time: Timestamp) -> Result<SystemTime> {
    Ok(SystemTime::UNIX_EPOCH + Duration::try_from(time.as_duration())?)
}

fn decode(pem: &str) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).context("it holds no certificate")
}

fn pending_key(credentials: &Credentials) -> PathBuf {
    credentials.0.join("requested.key")
}

fn check_trusts(credentials: &Credentials, authority: &str) -> Result<()> {
    ensure!(
        decode(&read(&credentials.authority())?)? == decode(authority)?,
        "it comes from another authority than {}",
        credentials.authority().display()
    );
    Ok(())
}

/// A folder takes only its own identity's next certificate, since the key in it then goes out of use.
fn check_replaces(credentials: &Credentials, identity: &Identity, authority: &str) -> Result<()> {
    if credentials.authority().exists() {
        check_trusts(credentials, authority)?;
    }
    if let Ok(Caller { identity: held, .. }) = credentials.holder() {
        ensure!(
            held == *identity,
            "{} holds the key of {held}; give {identity} a folder of its own",
            credentials.0.display()
        );
    }
    Ok(())
}

/// Takes an answer of [`Authority::sign`].
fn install(to: &Credentials, key: &KeyPair, answer: &str) -> Result<()> {
    let parts = answer.split_inclusive(END).map(str::trim);
    let mut parts = parts.filter(|it| it.contains("-----END"));
    let own = parts.next().context("it holds no certificate")?;
    spares::keep_present(to)?;
    for (path, part) in [to.authority(), renewal::renewer_path(to)]
        .iter()
        .zip(parts)
    {
        write(path, format!("{part}\n"), PUBLIC)?;
    }
    let identity = format!("{}{own}\n", key.serialize_pem());
    write(&to.identity(), &identity, PRIVATE)
}

fn subject(identity: &Identity, life: Duration) -> Result<CertificateParams> {
    ledger::check_name(&identity.name)?;
    let mut params = parameters(&identity.name, life);
    let names = &mut params.distinguished_name;
    names.push(DnType::OrganizationalUnitName, identity.role.name());
    Ok(params)
}

fn parameters(name: &str, life: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
    let now = SystemTime::now();
    (params.not_before, params.not_after) = ((now - BACKDATED).into(), (now + life).into());
    params
}

pub(crate) fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))
}

/// Reads a file that holds a private key, and refuses one that others could read.
pub fn read_private(path: &Path) -> Result<String> {
    let text = read(path)?;
    ensure!(
        fs::metadata(path)?.permissions().mode() & 0o077 == 0,
        "{} holds a private key, and others can use it; run chmod 600 on it",
        path.display()
    );
    Ok(text)
}

fn read_key(path: &Path) -> Result<KeyPair> {
    KeyPair::from_pem(&read_private(path)?).with_context(|| path.display().to_string())
}

/// Replaces a file whole, with one that only its owner can read.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    replace(path, bytes, PRIVATE, None)
}

/// Writes a key or a certificate. Root may do so for a service's user, who must still read it.
pub(crate) fn write(path: &Path, bytes: impl AsRef<[u8]>, mode: u32) -> Result<()> {
    replace(path, bytes.as_ref(), mode, user_of(path))
}

/// The user and group that root writes for: those of the file, or else of its folder.
fn user_of(path: &Path) -> Option<(u32, u32)> {
    if !rustix::process::geteuid().is_root() {
        return None;
    }
    let path = std::path::absolute(path).ok()?;
    let found = path.ancestors().take(2).filter_map(|it| it.metadata().ok());
    (found.map(|it| (it.uid(), it.gid()))).find(|&(user, _)| user != 0)
}

/// Replaces a file whole. It is never readable by others before its mode is set.
fn replace(path: &Path, bytes: &[u8], mode: u32, owner: Option<(u32, u32)>) -> Result<()> {
    let save = || -> Result<()> {
        let (path, (user, group)) = (std::path::absolute(path)?, owner.unzip());
        let folder = path.parent().context("it has no folder")?;
        let mut folders = fs::DirBuilder::new();
        folders.recursive(true).mode(0o700).create(folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(folder)?;
        draft.write_all(bytes)?;
        (draft.as_file()).set_permissions(fs::Permissions::from_mode(mode))?;
        fchown(draft.as_file(), user, group)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        Ok(fs::File::open(folder)?.sync_all()?)
    };
    save().with_context(|| format!("can't write {}", path.display()))
}
