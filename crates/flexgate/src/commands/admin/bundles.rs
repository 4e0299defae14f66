//! Enrolling all of an operator's areas by one file each way. No key is in either.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anstream::{eprintln, println};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use ledger::{Enrol, Terms};
use protocol::pki::{self, Authority};
use protocol::{Client, Credentials, Identity, Role};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::certificates::{save, with_text};
use crate::commands::cluster::Cluster;
use crate::commands::one_line;

const FORMAT: u32 = 1;
const ENROLLED_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a key and an application for every area in a folder that has no certificate
    Bundle {
        /// Holds a folder for each area, which is named by its ID and has its files in `input`
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// Where to write the bundle
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Enrol every area in an operator's bundle, and sign its certificate
    EnrolBundle {
        /// The file that `bundle` wrote
        bundle: PathBuf,
        /// The operator that sent it. A bundle that names another is refused
        #[arg(long)]
        operator: String,
        /// The checksum that the operator has told you by another way
        #[arg(long, value_name = "HEX")]
        sha256: String,
        /// The authority's folder
        #[arg(long, value_name = "DIR", default_value = "ca")]
        ca: PathBuf,
        /// Where to write the certificates
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Where the operator reaches the replicas [default: as in the config file]
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
        replicas: Vec<String>,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Install the certificates that answer a bundle, and give each area a config.toml if it has none
    AcceptBundle {
        /// The file that `enrol-bundle` wrote
        certificates: PathBuf,
        /// The folder that `bundle` was given
        #[arg(value_name = "DIR")]
        folder: PathBuf,
        /// The checksum that the exchange has told you by another way
        #[arg(long, value_name = "HEX")]
        sha256: String,
    },
}

#[derive(Serialize, Deserialize)]
struct Bundle {
    format: u32,
    areas: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    request: String,
    application: Enrol,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    format: u32,
    replicas: Vec<String>,
    /// By area.
    certificates: BTreeMap<String, String>,
}

/// What a bundle needs of an area's config.
#[derive(Deserialize)]
#[serde(default)]
struct Site {
    folder: PathBuf,
    ties: Vec<agent::Tie>,
    registry: Keys,
}

#[derive(Deserialize)]
struct Keys {
    identity: PathBuf,
}

impl Default for Site {
    fn default() -> Self {
        let identity = "keys".into();
        Self {
            folder: "input".into(),
            ties: Vec::new(),
            registry: Keys { identity },
        }
    }
}

impl Site {
    fn read(area: &Path) -> Result<Self> {
        let file = area.join(pool::CONFIG);
        let site = file.exists().then(|| crate::config::read::<Self>(&file));
        let mut site = site.transpose()?.unwrap_or_default();
        site.folder = area.join(site.folder);
        site.registry.identity = area.join(site.registry.identity);
        Ok(site)
    }

    fn keys(&self) -> Credentials {
        Credentials(self.registry.identity.clone())
    }
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Bundle { folder, out } => bundle(&folder, &out),
            Self::EnrolBundle {
                bundle,
                operator,
                sha256,
                ca,
                out,
                replicas,
                cluster,
            } => {
                let (authority, connection) = (Authority::open(&ca)?, cluster.connection()?);
                authority.check_trusted_by(&connection.identity)?;
                let bundle: Bundle = read_checked(&bundle, &sha256)?;
                let replicas = Some(replicas).filter(|it| !it.is_empty());
                let mut answer = Answer {
                    format: FORMAT,
                    replicas: replicas.unwrap_or(connection.replicas),
                    certificates: BTreeMap::new(),
                };
                let outcomes = cluster
                    .run(async |client| enrol(&client, &authority, bundle, &operator).await)?;
                let (signed, failures) = sort_out(outcomes);
                answer.certificates.extend(signed);
                let checksum = write(&out, &answer)?;
                let (count, out) = (answer.certificates.len(), out.display());
                println!(
                    "areas enrolled: {count}. Send {out} to {operator}, and tell it the checksum\n{checksum}"
                );
                ensure!(failures == 0, "areas not enrolled: {failures}");
                Ok(())
            }
            Self::AcceptBundle {
                certificates,
                folder,
                sha256,
            } => {
                let Answer {
                    replicas,
                    certificates,
                    ..
                } = read_checked(&certificates, &sha256)?;
                let accept =
                    |(id, text): (String, String)| (accept(&folder, &id, &text, &replicas), id);
                let outcomes = certificates.into_par_iter().map(accept);
                let (done, failures) = sort_out(outcomes.map(|it| (it.1, it.0)).collect());
                println!("areas ready to run: {}", done.len());
                ensure!(failures == 0, "areas left as they were: {failures}");
                Ok(())
            }
        }
    }
}

fn checksum(text: &str) -> String {
    format!("{:x}", Sha256::digest(text))
}

fn write(file: &Path, contents: &impl Serialize) -> Result<String> {
    let text = toml::to_string(contents)?;
    save(file, &text).map(|()| checksum(&text))
}

fn read_checked<T: DeserializeOwned>(file: &Path, expected: &str) -> Result<T> {
    #[derive(Deserialize)]
    struct Head {
        format: u32,
    }
    with_text(file, |text| {
        let is_same = checksum(text).eq_ignore_ascii_case(expected.trim());
        ensure!(
            is_same,
            "it has another checksum, so it is not the file that was sent"
        );
        let Head { format } = toml::from_str(text)?;
        ensure!(format == FORMAT, "format {format} needs a newer flexgate");
        Ok(toml::from_str(text)?)
    })
}

/// Prints each area's failure, and counts them.
fn sort_out<T>(outcomes: Vec<(String, Result<T>)>) -> (Vec<(String, T)>, usize) {
    let (count, mut done) = (outcomes.len(), Vec::new());
    for (id, outcome) in outcomes {
        match outcome {
            Ok(value) => done.push((id, value)),
            Err(error) => eprintln!("{}", one_line(&format!("{id}: {error:#}"))),
        }
    }
    let failures = count - done.len();
    (done, failures)
}

fn bundle(top: &Path, out: &Path) -> Result<()> {
    let entries = top.read_dir().with_context(|| top.display().to_string())?;
    let names = entries
        .flatten()
        .flat_map(|it| it.file_name().into_string());
    let is_area = |name: &str| {
        let mut signs = ["input", pool::CONFIG, grid::AreaFiles::SETTINGS].iter();
        !name.starts_with('.') && signs.any(|it| top.join(name).join(it).exists())
    };
    let names = BTreeSet::from_iter(names.filter(|it| is_area(it)));
    let apply = |id: String| match Site::read(&top.join(&id)) {
        Ok(site) if site.keys().identity().exists() => None,
        site => Some((
            id.clone(),
            site.and_then(|it| Ok((application(&id, &it)?, it.keys()))),
        )),
    };
    let (applications, failures) = sort_out(names.into_par_iter().filter_map(apply).collect());
    ensure!(
        failures == 0,
        "no bundle was made: mend those areas, or move their folders away"
    );
    ensure!(
        !applications.is_empty(),
        "{} has no area without a certificate",
        top.display()
    );
    // Each request replaces the last, so none is made while the bundle could still fail.
    save(out, "")?;
    let request = |(id, (application, keys)): (String, (Enrol, Credentials))| {
        let request = pki::request(&keys, &Identity::new(Role::Area, &id))?;
        Ok(Entry {
            request,
            application,
        })
    };
    let areas = applications
        .into_par_iter()
        .map(request)
        .collect::<Result<Vec<_>>>()?;
    let count = areas.len();
    let checksum = write(
        out,
        &Bundle {
            format: FORMAT,
            areas,
        },
    )?;
    let out = out.display();
    println!(
        "areas: {count}. Send {out} to the exchange's administrator, and tell it the checksum\n{checksum}"
    );
    Ok(())
}

/// Until the area runs, its fallback is its last meter reading, or else its plan.
fn application(id: &str, site: &Site) -> Result<Enrol> {
    let (folder, ties) = (&site.folder, &site.ties);
    ensure!(folder.is_dir(), "its files belong in {}", folder.display());
    let area = station::inputs::read_area(folder)?;
    if area.settings.id != id {
        bail!("its folder must be named {}", area.settings.id);
    }
    let mut fed = BTreeSet::new();
    for tie in ties {
        fed.extend(area.is_closed(tie.row(&area)?).then(|| tie.tie.clone()));
    }
    let mut fallback = agent::first_fallback(&area, area.forecast.start, ties, &fed)?;
    let meter = folder.join(station::inputs::METER);
    let readings = meter
        .exists()
        .then(|| station::inputs::meter::parse(&grid::read_file(&meter)?));
    if let Some((_, exchange)) = readings.transpose()?.and_then(|mut it| it.pop_last()) {
        let sections = |part: usize| {
            fed.iter()
                .map(|it| fallback.sections[it][part])
                .sum::<f64>()
        };
        fallback.base = [0, 1].map(|it| exchange[it] - sections(it));
    }
    fallback.metered_at = protocol::clock::now();
    Ok(Enrol {
        terms: Terms {
            limits: Some(agent::limits(&area)?),
            ..agent::terms(&area)
        },
        area: area.settings.id,
        operator: area.settings.operator,
        fallback,
    })
}

/// Gives each area's certificate. One is signed only once the registry has the area as that operator's.
async fn enrol(
    client: &Client,
    authority: &Authority,
    bundle: Bundle,
    operator: &str,
) -> Result<Vec<(String, Result<String>)>> {
    let (seen, mut ids) = (client.overview().await?, BTreeSet::new());
    for Entry {
        application: it, ..
    } in &bundle.areas
    {
        ensure!(
            it.operator == operator,
            "{:?} names operator {:?}",
            it.area,
            it.operator
        );
        ensure!(ids.insert(&it.area), "it has {:?} twice", it.area);
    }
    let enrol = async |Entry {
                           request,
                           application,
                       }| {
        let (id, identity) = (
            application.area.clone(),
            Identity::new(Role::Area, &application.area),
        );
        let sign = async {
            if let Some(known) = seen.areas.iter().find(|it| it.area == id) {
                ensure!(
                    known.operator == operator,
                    "it belongs to {}",
                    known.operator
                );
                // A second key for a running area is a rotation, which also revokes the first.
                ensure!(
                    known.incarnation == 0,
                    "it has run already, so use `admin sign` and `admin enrol`"
                );
            }
            client.order(application, seen.revision).await?;
            authority.sign(&request, &identity, pki::DAY * pki::DEFAULT_VALID_DAYS)
        };
        (id.clone(), sign.await)
    };
    Ok(stream::iter(bundle.areas)
        .map(enrol)
        .buffered(ENROLLED_AT_ONCE)
        .collect()
        .await)
}

/// It is safe to repeat. The config comes last, since a running `flexgate areas` goes by that.
fn accept(top: &Path, id: &str, certificate: &str, replicas: &[String]) -> Result<()> {
    let area = top.join(id);
    ensure!(
        !id.starts_with('.') && !id.contains('/') && area.is_dir(),
        "it has no folder here"
    );
    let keys = Site::read(&area)?.keys();
    let own = std::fs::read_to_string(keys.identity()).unwrap_or_default();
    let first = certificate
        .split_inclusive("-----END")
        .next()
        .unwrap_or_default();
    if first.is_empty() || !own.contains(first.trim()) {
        pki::accept(&keys, certificate)?;
    }
    let file = area.join(pool::CONFIG);
    let given = file
        .exists()
        .then(|| crate::config::read::<toml::Table>(&file));
    let given = given.transpose()?.unwrap_or_default();
    if given.contains_key("registry") {
        return Ok(());
    }
    let mut config = toml::toml! {
        folder = "input"
        state = "state"
        archive = "archive"
        [registry]
        replicas = (replicas.to_vec())
        identity = "keys"
    };
    config.extend(given);
    let text = toml::to_string(&config)?;
    Ok(disk::replace(
        &disk::RealDisk::open(area)?,
        pool::CONFIG,
        text.as_bytes(),
    )?)
}
