//! The gateway's config file.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use serde::Deserialize;

const PLAIN_PORT: u16 = 2404;
const TLS_PORT: u16 = 19998;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Folders that `flexgate areas` runs, or single areas' folders or config files. A folder with a
    /// pool's settings stands for all of that pool's areas.
    pub areas: Vec<PathBuf>,
    /// The standby ports of the other machines that run them.
    pub peers: Vec<String>,
    pub points: PathBuf,
    /// Where it keeps the highest incarnation of each area.
    pub state: PathBuf,
    pub listen: Option<SocketAddr>,
    /// Whether it may listen without TLS, and beyond loopback too.
    pub plain: bool,
    /// The only addresses that may connect, unless it is empty.
    pub masters: Vec<IpAddr>,
    pub metrics: Option<SocketAddr>,
    /// That of every time tag, each way.
    pub time_zone: String,
    /// Whether answers have time tags too. The standard gives them none, but some masters allow a
    /// point only one type.
    pub tag_answers: bool,
    /// A reading that is older than this is not believed.
    pub max_age_s: u32,
    pub interrogate_every_s: u32,
    pub meter_every_s: u32,
    /// Most new charges cost the area a summary.
    pub charge_every_s: u32,
    pub link: Timers,
    pub tls: Option<Tls>,
    pub sources: Vec<Source>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            areas: Vec::new(),
            peers: Vec::new(),
            points: "points.csv".into(),
            state: "state".into(),
            listen: None,
            plain: false,
            masters: Vec::new(),
            metrics: None,
            time_zone: "UTC".into(),
            tag_answers: false,
            max_age_s: 300,
            interrogate_every_s: 60,
            meter_every_s: 10,
            charge_every_s: 300,
            link: Timers::default(),
            tls: None,
            sources: Vec::new(),
        }
    }
}

/// The standard's windows and timers.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timers {
    pub k: u16,
    pub w: u16,
    pub t0_s: u32,
    pub t1_s: u32,
    pub t2_s: u32,
    pub t3_s: u32,
}

impl Default for Timers {
    fn default() -> Self {
        Self {
            k: 12,
            w: 8,
            t0_s: 30,
            t1_s: 15,
            // The standard's 10 would lose any peer with a shorter t1, and this costs a frame a second.
            t2_s: 1,
            t3_s: 20,
        }
    }
}

/// PEM files, from the operator's own authority.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
    pub authority: PathBuf,
}

/// A controlled station that has some of the inputs.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    /// Each is tried when the one before it fails.
    pub addresses: Vec<String>,
    /// Its common addresses. Default: all that no other source lists.
    pub stations: Option<Vec<u16>>,
    /// The name in its certificate. Default: the host of its address.
    pub name: Option<String>,
    /// Whether it has no TLS, though the gateway does.
    pub plain: Option<bool>,
}

impl Config {
    pub(crate) fn listens_with_tls(&self) -> bool {
        self.tls.is_some() && !self.plain
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.listen.unwrap_or(match self.listens_with_tls() {
            true => (Ipv4Addr::UNSPECIFIED, TLS_PORT).into(),
            false => (Ipv4Addr::LOCALHOST, PLAIN_PORT).into(),
        })
    }

    pub(crate) fn zone(&self) -> Result<TimeZone> {
        TimeZone::get(&self.time_zone).context("time_zone must be a name such as Europe/Oslo")
    }

    /// The place of the source that has a common address.
    pub(crate) fn source_of(&self, station: u16) -> Option<usize> {
        let lists = || self.sources.iter().map(|it| it.stations.as_ref());
        let named = lists().position(|it| it.is_some_and(|it| it.contains(&station)));
        named.or(lists().position(|it| it.is_none()))
    }

    pub(crate) fn check(&self) -> Result<()> {
        let (address, link) = (self.address(), self.link);
        ensure!(
            !self.areas.is_empty(),
            "areas must list the folder that `flexgate areas` runs, or the areas' config files"
        );
        ensure!(
            self.tls.is_some() || self.plain || address.ip().to_canonical().is_loopback(),
            "{address} is not on loopback: add a [tls] table, or say plain = true"
        );
        ensure!(
            1 <= link.w && link.w <= link.k && link.k <= 1024,
            "link.w must be from 1 to link.k, and that 1024 at most"
        );
        ensure!(link.t2_s < link.t1_s, "link.t2_s must be under link.t1_s");
        ensure!(
            self.interrogate_every_s < self.max_age_s,
            "interrogate_every_s must be under max_age_s, or steady values would grow old"
        );
        for (key, seconds) in [
            ("link.t0_s", link.t0_s),
            ("link.t1_s", link.t1_s),
            ("link.t2_s", link.t2_s),
            ("link.t3_s", link.t3_s),
            ("max_age_s", self.max_age_s),
            ("interrogate_every_s", self.interrogate_every_s),
            ("meter_every_s", self.meter_every_s),
            ("charge_every_s", self.charge_every_s),
        ] {
            let is_sound = (1..=172_800).contains(&seconds);
            ensure!(is_sound, "{key} must be from 1 to 172800");
        }
        self.zone()?;
        self.check_sources()
    }

    fn check_sources(&self) -> Result<()> {
        let addresses = self.sources.iter().flat_map(|it| &it.addresses);
        for address in addresses.chain(&self.peers) {
            let port = address.rsplit_once(':').map(|it| it.1.parse::<u16>());
            ensure!(matches!(port, Some(Ok(_))), "{address:?} must be HOST:PORT");
        }
        for (place, source) in self.sources.iter().enumerate() {
            ensure!(!source.addresses.is_empty(), "a source has no address");
            ensure!(
                self.tls.is_some() || source.plain.unwrap_or(source.name.is_none()),
                "the source at {} is to show a certificate: add a [tls] table, or give it plain = true",
                source.addresses[0]
            );
            for &station in source.stations.iter().flatten() {
                let is_own = self.source_of(station) == Some(place);
                ensure!(is_own, "two sources list station {station}");
            }
        }
        let open_ended = self.sources.iter().filter(|it| it.stations.is_none());
        ensure!(
            open_ended.count() <= 1,
            "only one source may leave out its stations. Give a redundant pair as one, with two addresses"
        );
        Ok(())
    }
}
