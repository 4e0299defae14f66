//! One machine's share of a burst, against a registry that `flexgate spread` runs elsewhere.
//!
//! The machines don't talk to each other: they agree on when to start, and share a clock.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use jiff::Timestamp;
use ledger::{Declare, Rule, Stamp};
use protocol::{Client, Connection, Credentials, Session, Submission};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use crate::burst::{self, APART, Call, SMALL_WRITE_EVERY, Times, millis};
use crate::fleet;

#[derive(clap::Args)]
pub struct Share {
    /// The folder that `flexgate spread prepare` wrote. The fleet is enrolled, and no area runs
    run: PathBuf,
    /// This machine's number, from 0
    #[arg(long)]
    machine: usize,
    /// How many machines share the fleet's areas
    #[arg(long)]
    machines: u32,
    /// When every machine starts, in RFC 3339
    #[arg(long)]
    at: Timestamp,
    /// In place of one burst, each area sends this many summaries, and the areas take turns
    #[arg(long)]
    rounds: Option<u32>,
    /// The time between one area's summaries
    #[arg(long, default_value_t = 2.0)]
    round_s: f64,
}

/// An area with its connections open and its summary ready.
struct Sender {
    session: Session,
    submission: Submission,
    /// A second connection, for the small writes.
    apart: Client,
    name: String,
    start: Timestamp,
    ties_revision: u64,
}

impl Share {
    /// The machines take turns with the small writes, so the registry gets one every 10 ms.
    pub async fn run(&self, summary_bytes: usize) -> Result<Times> {
        let cluster = self.run.join("cluster");
        let admin = Connection::read(&cluster.join("admin/config.toml"))?;
        let areas = Client::connect(&admin)?.overview().await?.areas;
        ensure!(
            self.machine < areas.len().min(self.machines as usize),
            "machine {} has no share of {} areas",
            self.machine,
            areas.len()
        );
        let own = areas.into_iter().skip(self.machine);
        let senders = own.step_by(self.machines as usize).map(|status| {
            let connection = Connection {
                identity: Credentials(cluster.join(format!("area-{}/keys", status.area))),
                ..admin.clone()
            };
            Sender::prepare(status.area, connection, summary_bytes)
        });
        let senders = try_join_all(senders).await?;

        let wait = Duration::try_from(self.at.duration_since(Timestamp::now())).ok();
        tokio::time::sleep(wait.with_context(|| format!("{} has passed", self.at))?).await;
        if let Some(rounds) = self.rounds {
            return self.steadily(senders, rounds, summary_bytes).await;
        }
        let uploads = senders.iter().map(|sender| {
            let (session, submission) = (sender.session.clone(), sender.submission.clone());
            async move { Ok(session.submit(submission).await?) }
        });
        let first = SMALL_WRITE_EVERY * self.machine as u32;
        let declare = |turn: usize| senders[turn % senders.len()].declare(turn as u64 + 1);
        burst::run_paced(uploads, declare, first, SMALL_WRITE_EVERY * self.machines).await
    }

    async fn steadily(&self, senders: Vec<Sender>, rounds: u32, bytes: usize) -> Result<Times> {
        let (began, round) = (Instant::now(), Duration::from_secs_f64(self.round_s));
        let send = async move |mut sender: Sender| {
            let (offset, mut times) = (round.mul_f64(rand::random()), Vec::new());
            for number in 0..rounds {
                sleep_until(began + offset + round * number).await;
                let sent = Instant::now();
                sender.session.submit(sender.submission.clone()).await?;
                times.push((millis(sent - began), millis(sent.elapsed())));
                let (name, start) = (sender.name.clone(), sender.start);
                let next = spawn_blocking(move || fleet::summary(&name, start, bytes));
                sender.submission.payload = next.await?;
                sender.submission.version += 1;
            }
            anyhow::Ok(times)
        };
        let times = try_join_all(senders.into_iter().map(|it| send(it))).await?;
        let (starts, uploads) = times.into_iter().flatten().unzip();
        Ok(Times {
            starts,
            uploads,
            ..Times::default()
        })
    }
}

impl Sender {
    async fn prepare(name: String, connection: Connection, bytes: usize) -> Result<Self> {
        let (client, apart) = (Client::connect(&connection)?, Client::connect(&connection)?);
        let session = client.start(&name).await?;
        let (dialling, area) = (apart.clone(), name.clone());
        let view = APART.spawn(async move { dialling.view(&area).await });
        let view = view.await??;
        let ties = view.ties.into_iter().map(|(id, tie)| (id, tie.feeder));
        let submission = Submission {
            version: view.status.last_version.map_or(0, |last| last.number) + 1,
            cycle: view.cycle.number,
            ties: ties.collect(),
            terms: view.status.terms,
            payload: fleet::summary(&name, view.cycle.start, bytes),
        };
        Ok(Self {
            session,
            submission,
            apart,
            name,
            start: view.cycle.start,
            ties_revision: view.ties_revision,
        })
    }

    /// Unlike a withdrawal, a declaration can't cancel the same area's upload.
    fn declare(&self, counter: u64) -> impl Call + use<> {
        let stamp = Stamp {
            area: self.name.clone(),
            incarnation: self.session.incarnation(),
            counter,
        };
        let declare = Declare {
            stamp,
            ties_revision: self.ties_revision,
            fallback: Default::default(),
        };
        let client = self.apart.clone();
        async move {
            match client.call(declare).await {
                Err(error) if error.rule() == Some(Rule::Overtaken) => Ok(()),
                outcome => Ok(outcome.map(drop)?),
            }
        }
    }
}

/// All the machines' times together, from the files that hold what each printed.
pub fn total(files: &[PathBuf]) -> Result<Times> {
    let read = |file: &Path| anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
    let mut total = Times::default();
    for file in files {
        let times: Times = read(file).with_context(|| file.display().to_string())?;
        total.uploads.extend(times.uploads);
        total.starts.extend(times.starts);
        total.small_writes.extend(times.small_writes);
    }
    Ok(total)
}
