//! Bringing areas and ties into the exchange, and an area's standing in it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use ledger::{AddTie, Enrol, Fallback, Limits, RemoveTie, SetStanding, Standing, Switch, Terms};
use protocol::pki::Authority;
use protocol::{Client, Identity, Role};
use serde::{Deserialize, Serialize};

use super::Order;
use super::certificates::{all_until_now, save, sweep, with_text};
use crate::commands::cluster::{Cluster, PING_LIMIT};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write an area's application to enrol. It holds nothing of the network
    Apply {
        /// The area folder
        area: PathBuf,
        /// The metered exchange without any tie section. It is the fallback until the area runs
        #[arg(long, value_name = "MW,MVAR", value_parser = exchange, allow_hyphen_values = true)]
        base: [f64; 2],
        /// A tie section's load, once for each tie
        #[arg(long, value_name = "TIE=MW,MVAR", value_parser = section)]
        section: Vec<(String, [f64; 2])>,
        /// The least and most MW that the connection allows [default: from all its devices]
        #[arg(long, value_name = "LOW,HIGH", value_parser = exchange, allow_hyphen_values = true)]
        p_mw: Option<[f64; 2]>,
        /// The same for Mvar
        #[arg(long, value_name = "LOW,HIGH", value_parser = exchange, allow_hyphen_values = true)]
        q_mvar: Option<[f64; 2]>,
        /// Where to write the application
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Enrol areas from their applications
    Enrol {
        /// The files that `apply` wrote
        #[arg(required = true)]
        applications: Vec<PathBuf>,
        /// The operator that sent them. An application that names another is refused
        #[arg(long)]
        operator: String,
        /// The authority's folder. Only a transfer to another operator needs it
        #[arg(long, value_name = "DIR", default_value = "ca")]
        ca: PathBuf,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Add a feeder section that either of two areas can feed
    AddTie {
        /// Its ID, as in both areas' config files
        tie: String,
        /// The area that feeds it now
        #[arg(long, value_name = "AREA")]
        feeder: String,
        /// The area that could feed it instead
        #[arg(long, value_name = "AREA")]
        neighbour: String,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Take a tie away, such as one that was added by mistake
    RemoveTie {
        /// The tie's ID
        tie: String,
        #[command(flatten)]
        order: Order,
    },
    /// Say which area feeds a tie, which settles a dispute between its neighbours' reports
    SetFeeder {
        /// The tie's ID
        tie: String,
        /// The area that feeds it
        feeder: String,
        /// When it switched [default: now, or with the disputed report]
        #[arg(long, value_name = "TIME")]
        at: Option<Timestamp>,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Put an area on fallback at every gate, until it is released
    Hold(Ruling),
    /// Make a held, revoked or retired area active again
    Release(Ruling),
    /// Lock an area out, and leave it out of later schedules
    Retire(Ruling),
}

#[derive(clap::Args)]
pub struct Ruling {
    /// The area's ID
    area: String,
    #[command(flatten)]
    order: Order,
}

/// What an operator sends to the exchange's administrator.
#[derive(Serialize, Deserialize)]
struct Application {
    format: u32,
    #[serde(flatten)]
    enrol: Enrol,
}

const FORMAT: u32 = 1;
const MOST_BEHIND_S: i64 = 5;

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Apply {
                area,
                base,
                section,
                p_mw,
                q_mvar,
                out,
            } => {
                let area = station::inputs::read_area(&area)?;
                let mut sections = BTreeMap::new();
                for (tie, load) in section {
                    ensure!(
                        !sections.contains_key(&tie),
                        "--section gives tie {tie} twice"
                    );
                    sections.insert(tie, load);
                }
                let roomy = agent::limits(&area)?;
                let limits = Limits {
                    p_mw: p_mw.unwrap_or(roomy.p_mw),
                    q_mvar: q_mvar.unwrap_or(roomy.q_mvar),
                };
                let enrol = Enrol {
                    terms: Terms {
                        limits: Some(limits),
                        ..agent::terms(&area)
                    },
                    area: area.settings.id,
                    operator: area.settings.operator,
                    fallback: Fallback {
                        base,
                        sections,
                        metered_at: protocol::clock::now(),
                    },
                };
                let format = FORMAT;
                save(&out, &toml::to_string(&Application { format, enrol })?)?;
                let out = out.display();
                println!("send {out} to the exchange's administrator: it asks for {limits}");
                Ok(())
            }
            Self::Enrol {
                applications,
                operator,
                ca,
                cluster,
            } => enrol(&applications, &operator, &ca, &cluster),
            Self::AddTie {
                tie,
                feeder,
                neighbour,
                cluster,
            } => cluster.run(async |client| {
                let add = AddTie {
                    tie: tie.clone(),
                    feeder: feeder.clone(),
                    neighbour: neighbour.clone(),
                };
                client.order(add, client.overview().await?.revision).await?;
                let now = &client.view(&feeder).await?.ties[&tie].feeder;
                println!("tie {tie} joins {feeder} and {neighbour}, and is fed by {now}");
                Ok(())
            }),
            Self::RemoveTie {
                tie,
                order: Order { note, cluster },
            } => cluster.run(async |client| {
                let done = format!("tie {tie} is removed: take it out of its areas' config files");
                let seen = client.overview().await?.revision;
                client.order(RemoveTie { tie, note }, seen).await?;
                println!("{done}");
                Ok(())
            }),
            Self::SetFeeder {
                tie,
                feeder,
                at,
                cluster,
            } => cluster.run(async |client| {
                let known = client.view(&feeder).await?.ties.remove(&tie);
                let known = known.with_context(|| format!("{feeder} has no tie {tie}"))?;
                let done = format!("tie {tie} is now fed by {feeder}");
                let switch = Switch {
                    tie,
                    feeder,
                    at,
                    revision: known.revision,
                    token: rand::random(),
                };
                client.call(switch).await?;
                println!("{done}");
                Ok(())
            }),
            Self::Hold(ruling) => ruling.give(Standing::Held),
            Self::Release(ruling) => ruling.give(Standing::Active),
            Self::Retire(ruling) => ruling.give(Standing::Retired),
        }
    }
}

fn enrol(files: &[PathBuf], operator: &str, ca: &Path, cluster: &Cluster) -> Result<()> {
    let read = |text: &str| {
        let Application { format, enrol } = toml::from_str(text)?;
        ensure!(format == FORMAT, "format {format} needs a newer flexgate");
        ensure!(
            enrol.operator == operator,
            "it names operator {:?}",
            enrol.operator
        );
        Ok(enrol)
    };
    let applications = files.iter().map(|file| with_text(file, read));
    let applications = applications.collect::<Result<Vec<_>>>()?;
    cluster.run(async |client| {
        let seen = client.overview().await?;
        for (file, enrol) in files.iter().zip(applications) {
            let (file, area) = (file.display(), enrol.area.clone());
            // Otherwise one operator could apply for another's area, and then read its summaries.
            let owner = seen.areas.iter().find(|it| it.area == area);
            if let Some(owner) = owner.filter(|it| it.operator != operator) {
                ensure!(
                    owner.standing == Standing::Retired,
                    "{file}: {area} belongs to {}; to transfer it, retire it first",
                    owner.operator
                );
                check_clock(&client).await?;
                let authority = Authority::open(ca).context("a transfer needs --ca")?;
                authority.check_trusted_by(&cluster.connection()?.identity)?;
                // Access goes by the area's name, so its last operator's keys would work again.
                let note = format!("transferred from {} to {operator}", owner.operator);
                let identity = Identity::new(Role::Area, &area);
                sweep(&client, &authority, all_until_now(&identity, &note).await?).await?;
                println!("every certificate of {identity} is now revoked: sign {operator}'s next, with {}", ca.display());
            }
            let limits = enrol.terms.limits();
            client
                .order(enrol, seen.revision)
                .await
                .with_context(|| file.to_string())?;
            println!("enrolled {area}, for {limits}");
            if let Some(known) = owner.filter(|it| it.standing != Standing::Active) {
                println!("{area} stays {} until `admin release`", known.standing);
            }
        }
        Ok(())
    })
}

/// A transfer revokes by this machine's date, so a slow one would spare the newest certificates.
async fn check_clock(client: &Client) -> Result<()> {
    let answers = client.survey(PING_LIMIT).await.0;
    let times = answers
        .iter()
        .filter_map(|it| Some(it.1.as_ref().ok()?.now));
    // The earliest, so that one replica's fast clock stops nothing.
    let earliest = times.min().context("no replica told the time")?;
    let lag = earliest.duration_since(protocol::clock::now()).as_secs();
    ensure!(
        lag <= MOST_BEHIND_S,
        "this machine's clock is {lag} s behind the registry's; set it right before a transfer"
    );
    Ok(())
}

impl Ruling {
    fn give(self, standing: Standing) -> Result<()> {
        let done = format!("{} is now {standing}", self.area);
        let change = SetStanding {
            area: self.area,
            standing,
            note: self.order.note,
        };
        self.order.cluster.run(async |client| {
            Ok(client
                .order(change, client.overview().await?.revision)
                .await?)
        })?;
        println!("{done}");
        Ok(())
    }
}

fn exchange(text: &str) -> Result<[f64; 2]> {
    let (p, q) = text
        .split_once(',')
        .context("give two numbers, such as 2,0.5")?;
    let exchange: [f64; 2] = [p.trim().parse()?, q.trim().parse()?];
    ensure!(
        exchange.iter().all(|part| part.is_finite()),
        "give two finite numbers"
    );
    Ok(exchange)
}

fn section(text: &str) -> Result<(String, [f64; 2])> {
    let (tie, load) = text.rsplit_once('=').context("give TIE=MW,MVAR")?;
    Ok((tie.to_owned(), exchange(load)?))
}
