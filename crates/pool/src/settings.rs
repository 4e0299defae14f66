//! `pool.toml`, which is the same on every machine.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use disk::RealDisk;
use serde::{Deserialize, Serialize};

use crate::key::{self, KEY, Key};

pub const SETTINGS: &str = "pool.toml";
/// The machine's own working folder, beside its areas.
pub const OWN: &str = ".pool";
const DIRECTORY: &str = ".pool/machines.json";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Where each machine serves the API for all areas.
    pub api: Option<SocketAddr>,
    pub metrics: Option<SocketAddr>,
    /// How long an area waits for its standby before it takes another.
    pub replace_after_s: u32,
    /// Whether areas move by themselves to keep the work even. It is written only if it is off.
    #[serde(skip_serializing_if = "Clone::clone")]
    pub balance: bool,
    /// Whether idle machines take areas in a storm. With one machine at 60%, that took a quarter off it. It is off
    /// since, on the national day, most successors didn't keep the coarse summary. Turn it on where machines' speeds
    /// come and go, and no gate closes early. See `journal/pool-tail.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub help_in_storms: bool,
    /// By name, the `HOST:PORT` at which the others reach each.
    pub machines: BTreeMap<String, String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            api: None,
            metrics: None,
            replace_after_s: 300,
            balance: true,
            help_in_storms: false,
            machines: BTreeMap::new(),
        }
    }
}

pub fn port_of(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

/// It must not look like an address.
fn is_name(name: &str) -> bool {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    (1..=64).contains(&name.len()) && !name.starts_with('.') && name.chars().all(is_plain)
}

impl Settings {
    /// `None` if the folder has none.
    pub fn read(folder: &Path) -> Result<Option<Self>> {
        let file = folder.join(SETTINGS);
        let read = || {
            if !file.try_exists()? {
                return Ok(None);
            }
            let settings: Self = toml::from_str(&std::fs::read_to_string(&file)?)?;
            settings.check().map(|()| Some(settings))
        };
        read().with_context(|| file.display().to_string())
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.machines.is_empty(), "it lists no machine");
        ensure!(
            self.replace_after_s >= 15,
            "replace_after_s must be 15 or more"
        );
        for (name, address) in &self.machines {
            ensure!(
                is_name(name),
                "{name:?} can't name a machine: use up to 64 letters, digits, dots and dashes"
            );
            ensure!(
                port_of(address).is_some(),
                "the address of {name} must be HOST:PORT, such as {name}.example:7480"
            );
            let sharers = self.machines.values().filter(|it| *it == address);
            ensure!(
                sharers.count() == 1,
                "two machines have the address {address}"
            );
        }
        Ok(())
    }

    /// The machine that is `given`, or else the only one with an address of this host.
    pub fn own_name(&self, given: Option<String>) -> Result<String> {
        if let Some(name) = given {
            ensure!(
                self.machines.contains_key(&name),
                "{SETTINGS} lists no {name}"
            );
            return Ok(name);
        }
        let is_local = |address: &str| {
            let mut found = address.to_socket_addrs().into_iter().flatten();
            found.any(|it| UdpSocket::bind((it.ip(), 0)).is_ok())
        };
        let mut own =
            (self.machines.iter()).filter(|it| self.machines.len() == 1 || is_local(it.1));
        match (own.next(), own.next()) {
            (Some((name, _)), None) => Ok(name.clone()),
            (None, _) => bail!("no address in {SETTINGS} is this host's: give --machine NAME"),
            _ => bail!("several addresses in {SETTINGS} are this host's: give --machine NAME"),
        }
    }
}

/// Writes the settings, and a new key. It overwrites neither.
pub fn init(folder: &Path, settings: &Settings) -> Result<()> {
    settings.check()?;
    for file in [SETTINGS, KEY].map(|it| folder.join(it)) {
        ensure!(!file.exists(), "{} exists", file.display());
    }
    let disk = RealDisk::open(folder)?;
    key::create(folder)?;
    Key::read(folder)?.token(folder)?;
    Ok(disk::replace(
        &disk,
        SETTINGS,
        toml::to_string(settings)?.as_bytes(),
    )?)
}

/// The addresses in the last valid settings, for the machine's areas.
pub struct Directory(PathBuf);

impl Directory {
    pub fn of(folder: &Path) -> Self {
        Self(folder.join(DIRECTORY))
    }

    pub(crate) fn write(folder: &Path, settings: &Settings) -> Result<()> {
        let json = serde_json::to_vec(&settings.machines)?;
        // A machine with a full disk must still start.
        if std::fs::read(folder.join(DIRECTORY)).is_ok_and(|it| it == json) {
            return Ok(());
        }
        Ok(disk::replace(&RealDisk::open(folder)?, DIRECTORY, &json)?)
    }

    pub fn address(&self, machine: &str) -> Option<String> {
        let all = serde_json::from_slice::<BTreeMap<String, String>>(&std::fs::read(&self.0).ok()?);
        all.ok()?.remove(machine)
    }
}

#[test]
fn settings_that_would_mislead_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let read = |text: &str| {
        std::fs::write(folder.path().join(SETTINGS), text).unwrap();
        Settings::read(folder.path()).map_err(|it| format!("{it:#}"))
    };
    for (text, cause) in [
        ("", "no machine"),
        ("[machines]\na = 'a.example'", "HOST:PORT"),
        ("[machines]\n'a/b' = 'a:1'", "can't name"),
        ("[machines]\na = 'a:1'\nb = 'a:1'", "two machines"),
        ("replace_after_s = 1\n[machines]\na = 'a:1'", "15 or more"),
    ] {
        assert!(read(text).unwrap_err().contains(cause), "{text}");
    }
    let both = read("[machines]\na = '127.0.0.1:1'\nb = '127.0.0.1:2'");
    let both = both.unwrap().unwrap();
    assert!(both.own_name(None).is_err() && both.own_name(Some("c".into())).is_err());
    let one = read("[machines]\na = '192.0.2.1:1'\nb = '127.0.0.1:2'");
    assert_eq!(one.unwrap().unwrap().own_name(None).unwrap(), "b");
}
