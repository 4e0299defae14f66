//! Publishing, and a calm cycle's summaries, for a fleet too large to run: the time, and each link's bytes.
//!
//! Eight stand-in areas' summaries and setpoints are replayed under many names. Nothing is solved.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Begin, Enrol, Frozen, Stamp};
use protocol::calls::{Form, MAX_FETCH, Offer, Receive, Upload, With};
use protocol::{Client, Error, Member, Role, patch};
use rand::{Rng, RngCore};
use summary::{Basis, Digest, PERIOD, Schedule, Summary};

use crate::Figures;
use crate::burst::millis;
use crate::fleet::{self, PERIODS, START};
use crate::links::Links;
use crate::servers::Site;

const KINDS: usize = 8;
const AREAS_AT_ONCE: usize = 200;
/// As many calls as a scheduler has under way.
const FETCHES_AT_ONCE: usize = 24;
const CONTINGENCIES_TAKE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Publish {
    /// Each machine's link, each way
    #[arg(long, default_value_t = 100.0)]
    megabytes_a_second: f64,
    /// The size of the schedule's part for the grid. It is 7.6 for 2,869 buses, and 25 for 9,241
    #[arg(long, default_value_t = 0.3)]
    grid_megabytes: f64,
    /// Send the schedule and the summaries whole, with no pieces and no patches
    #[arg(long)]
    whole: bool,
    /// Offer the setpoints as a draft first, untimed
    #[arg(long, conflicts_with = "whole")]
    draft: bool,
    /// Leave out the calm cycle, which doubles the disk space
    #[arg(long)]
    no_calm: bool,
}

/// One kind of area's summary for a cycle, and setpoints within it.
type Day = (Summary, Vec<Vec<f64>>);

struct Exchange {
    site: Site,
    links: Links,
    /// Where clients reach the replicas.
    addresses: Vec<String>,
    areas: usize,
    /// For cycles 1 and 2.
    days: [Vec<Day>; 2],
}

impl Publish {
    pub async fn run(&self, folder: &Path, replicas: usize, areas: usize) -> Result<Figures> {
        let exchange = Exchange::start(folder, replicas, areas).await?;
        let (links, scheduler) = (&exchange.links, exchange.connect(Role::Scheduler, "s")?);
        let servers = &exchange.site.servers;
        let most_sent =
            |counts: &[[f64; 2]]| counts[1..].iter().map(|it| it[0]).fold(0.0, f64::max);
        let bases = protocol::Bases::default();
        let fetch = async |digests: Vec<Digest>| {
            let fetches = digests
                .chunks(MAX_FETCH)
                .map(|it| bases.fetch(&scheduler, it));
            let fetches = stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE);
            fetches.try_for_each(async |_| Ok(())).await
        };

        exchange.submit_all(1, false).await?;
        let frozen = scheduler.close(1).await?;
        fetch(named(&frozen)).await?;
        exchange.settle(&scheduler).await;
        let schedule = exchange.schedule(&frozen, (self.grid_megabytes * 1e6) as usize)?;
        links.limit(self.megabytes_a_second * 1e6);
        if self.draft {
            scheduler.offer_draft(&frozen, schedule.parts()).await?;
            tokio::time::sleep(CONTINGENCIES_TAKE).await;
        }
        links.take_counts();
        let (cpu_ms, began) = (servers.cpu_ms()?, Instant::now());
        let outcome = async {
            if !self.whole {
                return scheduler.publish(&frozen, &schedule).await;
            }
            let offer = Offer {
                refreezes: frozen.refreezes,
                payload: schedule.encode().into(),
                inputs: None,
            };
            scheduler.call(offer).await.map(drop)
        };
        if let Err(error) = outcome.await {
            println!("it can't be published: {error}");
            return Ok(vec![servers.peak_memory()?]);
        }
        let published = millis(began.elapsed());
        let receive = Receive {
            area: name(0),
            cycle: 1,
            wait_ms: 0,
        };
        try_join_all(
            exchange
                .addresses
                .iter()
                .map(|it| scheduler.call_at(it, receive.clone())),
        )
        .await?;
        let (served, cpu_ms) = (millis(began.elapsed()), servers.cpu_ms()? - cpu_ms);
        exchange.settle(&scheduler).await;
        let counts = links.take_counts();
        ensure!(
            scheduler.schedule(1).await? == schedule,
            "another schedule is read back"
        );
        let mut figures = vec![
            ("published, ms", published),
            ("served by every replica, ms", served),
            ("  replicas' CPU, ms", cpu_ms),
            ("  the scheduler sent, kB", 1e3 * counts[0][0]),
            ("  the busiest replica sent, kB", 1e3 * most_sent(&counts)),
        ];
        if self.no_calm {
            figures.push(servers.peak_memory()?);
            return Ok(figures);
        }

        links.take_counts();
        let (cpu_ms, saving) = (
            servers.cpu_ms()?,
            exchange.submit_all(2, !self.whole).await?,
        );
        exchange.settle(&scheduler).await;
        let (counts, frozen) = (links.take_counts(), scheduler.close(2).await?);
        figures.push(("a calm cycle saved, ms", saving));
        figures.push(("  replicas' CPU, ms", servers.cpu_ms()? - cpu_ms));
        figures.push(("  the busiest replica sent, kB", 1e3 * most_sent(&counts)));
        links.take_counts();
        let began = Instant::now();
        fetch(named(&frozen)).await?;
        figures.push(("and fetched, ms", millis(began.elapsed())));
        figures.push((
            "  the scheduler received, kB",
            1e3 * links.take_counts()[0][1],
        ));
        figures.push(servers.peak_memory()?);
        exchange.site.servers.stop().await?;
        Ok(figures)
    }
}

impl Exchange {
    async fn start(folder: &Path, replicas: usize, areas: usize) -> Result<Self> {
        let (mut site, links) = (Site::new(folder, replicas)?, Links::new(replicas + 1));
        for id in 1..=replicas {
            site.start_dialling(id, links.relays(id, &site.addresses()).await?)?;
        }
        let exchange = Self {
            addresses: links.relays(0, &site.addresses()).await?,
            site,
            links,
            areas,
            days: [days(1)?, days(2)?],
        };
        let admin = exchange.connect(Role::Admin, "admin")?;
        let members = (1..).zip(exchange.addresses.clone());
        let members = members
            .map(|(id, address)| Member { id, address })
            .collect();
        admin.call(Form { members }).await?;
        let (start, settings) = (START, Default::default());
        admin.call(Begin { start, settings }).await?;
        let join = async |index| {
            let enrol = Enrol {
                area: name(index),
                operator: "operator".into(),
                terms: Default::default(),
                fallback: Default::default(),
            };
            admin.call(enrol).await?;
            let client = exchange.connect(Role::Area, &name(index))?;
            client.start(&name(index)).await?;
            anyhow::Ok(())
        };
        (stream::iter(0..areas)
            .map(join)
            .buffer_unordered(32)
            .try_collect::<()>())
        .await?;
        Ok(exchange)
    }

    fn connect(&self, role: Role, name: &str) -> Result<Client> {
        self.site.connect_to(self.addresses.clone(), role, name)
    }

    fn upload(
        &self,
        index: usize,
        cycle: u64,
        is_patch: bool,
    ) -> Result<With<Upload, Option<Digest>>> {
        let encode = |cycle: u64| {
            let mut summary = self.days[cycle as usize - 1][index % KINDS].0.clone();
            summary.area = name(index);
            summary.encode_naming(Digest::of(b"a stand-in"))
        };
        let base = is_patch.then(|| encode(cycle - 1));
        let payload = match &base {
            Some(base) => patch::make(base, &encode(cycle))?,
            None => encode(cycle),
        };
        let upload = Upload {
            stamp: Stamp {
                area: name(index),
                incarnation: 1,
                counter: cycle,
            },
            submission: fleet::submission(cycle, Bytes::from(payload)),
        };
        Ok(With(upload, base.map(|it| Digest::of(&it))))
    }

    /// Gives the milliseconds that it took. Each area connects anew, to spare file descriptors.
    async fn submit_all(&self, cycle: u64, is_patch: bool) -> Result<f64> {
        let threads = std::thread::available_parallelism()?.get();
        let uploads = std::thread::scope(|scope| {
            let some = |first| {
                move || {
                    Vec::from_iter(
                        (first..self.areas)
                            .step_by(threads)
                            .map(|it| Ok((it, self.upload(it, cycle, is_patch)?))),
                    )
                }
            };
            let each = Vec::from_iter((0..threads).map(|first| scope.spawn(some(first))));
            Result::<Vec<_>>::from_iter(
                each.into_iter()
                    .flat_map(|it| it.join().expect("none panics")),
            )
        })?;
        let began = Instant::now();
        let submit = async |(index, upload): (usize, With<Upload, Option<Digest>>)| {
            let client = self.connect(Role::Area, &name(index))?;
            let own = client.clone();
            // As an area does, if its replica can't use the patch.
            match tokio::spawn(async move { own.call(upload).await }).await? {
                Err(Error::Invalid(_)) => client.call(self.upload(index, cycle, false)?).await?,
                outcome => outcome?,
            };
            anyhow::Ok(())
        };
        (stream::iter(uploads)
            .map(submit)
            .buffer_unordered(AREAS_AT_ONCE)
            .try_collect::<()>())
        .await?;
        Ok(millis(began.elapsed()))
    }

    /// Waits until repair has made every copy.
    async fn settle(&self, client: &Client) {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        for id in 1..=self.addresses.len() {
            self.site.until_whole(client, id).await;
        }
    }

    fn schedule(&self, frozen: &Frozen, grid_bytes: usize) -> Result<Schedule> {
        let (plain, mut grid) = (fleet::on_plan(frozen), vec![0; grid_bytes]);
        let mut parts = plain.parts().to_vec();
        for (index, part) in parts.iter_mut().enumerate() {
            part.setpoints = self.days[0][index % KINDS].1.clone();
        }
        rand::rng().fill_bytes(&mut grid);
        let findings = serde_json::json!({
            "ending": "optimal", "penalty": 0, "totals": summary::Violations::default(), "worst": []
        });
        Ok(Schedule::with_grid(
            plain.header().clone(),
            parts,
            grid,
            serde_json::from_value(findings)?,
        ))
    }
}

fn name(area: usize) -> String {
    format!("a{area:05}")
}

fn named(frozen: &Frozen) -> Vec<Digest> {
    let digests = frozen.areas.values().filter_map(|area| match area.basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    });
    digests.collect()
}

/// The second cycle's have moved on by a period, and have a new last one.
fn days(cycle: u64) -> Result<Vec<Day>> {
    let stand_in = |seed| synthetic::summaries::stand_in("a", 20.0, START, PERIODS, seed);
    let day = |seed| {
        let mut summary = stand_in(seed);
        if cycle > 1 {
            summary.periods.remove(0);
            let mut last = stand_in(seed + 100).periods.swap_remove(0);
            last.start += PERIOD * PERIODS as i32;
            summary.periods.push(last);
            return Ok((summary, Vec::new()));
        }
        let off_plan =
            |it: &summary::Period| it.plan.map(|it| it + rand::rng().random_range(-1.0..1.0));
        let wanted = Vec::from_iter(summary.periods.iter().map(off_plan));
        let setpoints = dispatcher::complete(&summary, &wanted).context("no setpoints")?;
        Ok((summary, setpoints))
    };
    (0..KINDS as u64).map(day).collect()
}
