//! Forming the cluster, changing its replicas, and backups.

use std::path::PathBuf;
use std::time::Duration;

use anstream::{eprintln, println};
use anyhow::{Context, Result, ensure};
use jiff::{RoundMode, Timestamp, TimestampRound, Unit};
use ledger::{Begin, Redate, Settings};
use protocol::calls::{AddReplica, ForceJoin, Form, RemoveReplica};
use protocol::{Client, Error, Member};

use super::Order;
use crate::commands::cluster::{Cluster, PING_LIMIT};

/// How long `form` waits for replicas that are still starting.
const STARTING: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Form a new cluster of the replicas in the config file, and open its first cycle
    Form(Founding),
    /// Add a running replica. It votes once it has copied the history
    AddReplica {
        /// The replica's number
        id: u64,
        /// HOST:PORT, as the other replicas reach it
        address: String,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Remove a replica, dead or alive
    RemoveReplica {
        /// The replica's number
        id: u64,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// Make a starting replica stop waiting for the others. Acknowledged writes may be lost
    ForceJoin {
        /// HOST:PORT of that replica
        address: String,
        #[command(flatten)]
        order: Order,
    },
    /// Copy a replica's state folder, even while it runs. Repeating it copies what is new, and mends damage
    BackUp {
        /// The replica's state folder
        state: PathBuf,
        /// A new folder, or an earlier backup of the same cluster
        backup: PathBuf,
        /// The live cluster has been restored since the folder's last backup, and this is no rehearsal
        #[arg(long)]
        after_restore: bool,
    },
    /// Copy a backup into a stopped replica's empty state folder, checking every byte
    Restore {
        /// The folder that `back-up` wrote
        backup: PathBuf,
        /// The replica's state folder
        state: PathBuf,
        /// Restore it as another cluster, which can never be taken for the live one
        #[arg(long)]
        rehearsal: bool,
    },
}

#[derive(clap::Args)]
pub struct Founding {
    /// When the first cycle's first period starts. Until its gate closes, repeat `form` to change it [default: the quarter-hour after next]
    #[arg(long, value_name = "TIME")]
    start: Option<Timestamp>,
    /// How many periods each cycle covers
    #[arg(long, value_name = "N", default_value_t = Settings::default().periods)]
    periods: u32,
    /// The longest that one gate may be delayed
    #[arg(long, value_name = "SECONDS", default_value_t = Settings::default().max_delay_s)]
    max_delay_s: u32,
    /// For studies only: take areas that state no voltage band or forecast error
    #[arg(long)]
    study: bool,
    #[command(flatten)]
    cluster: Cluster,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Form(founding) => founding.cluster.run(async |it| founding.form(it).await)?,
            Self::AddReplica {
                id,
                address,
                cluster,
            } => {
                let add = AddReplica { id, address };
                cluster.run(async |client| Ok(client.change_members(add).await?))?;
                println!("replica {id} holds the history, and votes");
            }
            Self::RemoveReplica { id, cluster } => {
                cluster.run(async |client| remove(&client, id).await)?;
                println!("replica {id} is no longer a member");
            }
            Self::ForceJoin {
                address,
                order: Order { note, cluster },
            } => {
                let order = ForceJoin { note };
                cluster.run(async |client| Ok(client.call_at(&address, order).await?))?;
                println!("the replica at {address} has joined");
            }
            Self::BackUp {
                state,
                backup,
                after_restore,
            } => {
                crate::privacy::write_in(&backup);
                registry::yield_the_disk();
                report(&registry::back_up(&state, &backup, after_restore)?);
            }
            Self::Restore {
                backup,
                state,
                rehearsal,
            } => {
                crate::privacy::write_in(&state);
                let restored = match rehearsal {
                    true => registry::rehearse(&backup, &state)?,
                    false => registry::restore(&backup, &state)?,
                };
                report(&restored);
                let members = restored.members.iter();
                let members = members.map(|it| format!("{} at {}", it.id, it.address));
                println!("its replicas are {}", Vec::from_iter(members).join(", "));
                println!("they wait for each other: if one is gone, `admin force-join` another");
            }
        }
        Ok(())
    }
}

impl Founding {
    async fn form(&self, client: Client) -> Result<()> {
        let start = self.start.map_or_else(quarter_hour_after_next, Ok)?;
        ensure!(
            self.study || start.as_nanosecond() % summary::PERIOD.as_nanos() == 0,
            "--start must be on a quarter-hour"
        );
        let members = roll_call(&client).await?;
        let (count, first) = (members.len(), members[0].address.clone());
        match client.call_at(&first, Form { members }).await {
            Err(error @ Error::Invalid(_)) => Err(error)?,
            formed => formed.context(
                "each replica's own config must list the others, and it must reach them",
            )?,
        };
        match client.overview().await {
            // An earlier run may have stopped at either step.
            Ok(overview) if self.start.is_none() && overview.settings == self.settings() => {}
            Ok(overview)
                if overview.settings == self.settings() && overview.cycle.start != start =>
            {
                let (cycle, cause) = (overview.cycle.number, "it was formed again".into());
                match client
                    .call(Redate {
                        cycle,
                        start,
                        cause,
                    })
                    .await
                {
                    // After the first gate it can only be a repeat.
                    Err(Error::Refused(_)) if cycle > 1 => {}
                    moved => _ = moved.context("the exchange has already begun")?,
                }
            }
            Ok(_) | Err(Error::NotFound(_)) => {
                let settings = self.settings();
                client.call(Begin { start, settings }).await?;
            }
            Err(error) => return Err(error.into()),
        }
        let cycle = client.overview().await?.cycle;
        let (number, start) = (cycle.number, cycle.start);
        println!("{count} replicas serve; cycle {number} covers the periods from {start}");
        Ok(())
    }

    fn settings(&self) -> Settings {
        Settings {
            periods: self.periods,
            live: !self.study,
            max_delay_s: self.max_delay_s,
        }
    }
}

/// The registry takes a repeated removal as done, so a mistyped number would pass for one.
async fn remove(client: &Client, id: u64) -> Result<()> {
    if let Some(health) = client.survey(PING_LIMIT).await.best() {
        let members: Vec<u64> = health.members.iter().map(|member| member.id).collect();
        ensure!(
            members.contains(&id),
            "replica {id} is not among the members, which are {members:?}"
        );
    }
    client.change_members(RemoveReplica { id }).await?;
    Ok(())
}

/// Asks each configured replica for its number.
async fn roll_call(client: &Client) -> Result<Vec<Member>> {
    let deadline = tokio::time::Instant::now() + STARTING;
    loop {
        let answers = client.survey(STARTING).await.0.into_iter();
        let answers = answers.filter(|(address, _)| client.configured().contains(address));
        let members = answers.map(|(address, health)| {
            let silent = || format!("the replica at {address} must be running");
            let id = health.with_context(silent)?.id;
            Ok(Member { id, address })
        });
        let members: Result<Vec<_>> = members.collect();
        if members.is_ok() || tokio::time::Instant::now() > deadline {
            return members;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn quarter_hour_after_next() -> Result<Timestamp> {
    let quarter = TimestampRound::new().smallest(Unit::Minute).increment(15);
    let next = protocol::clock::now().round(quarter.mode(RoundMode::Ceil))?;
    Ok(next + summary::PERIOD)
}

fn report(copy: &registry::Backup) {
    println!(
        "copied the log as far as entry {}, and {} payloads",
        copy.last_log_index, copy.payloads_copied
    );
    if copy.horizon > 0 {
        println!(
            "history before cycle {} is left to the stores",
            copy.horizon
        );
    }
    for digest in &copy.lost {
        eprintln!("payload {digest} is lost: there is no sound copy of it");
    }
}
