//! Publishing, and a calm cycle's summaries, for a fleet too large to run: the time, and each link's bytes.
//!
//! Nothing is solved.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Begin, Frozen};
use protocol::calls::{Form, MAX_FETCH, Offer, Receive};
use protocol::{Client, Member, Role};
use summary::{Basis, Digest};

use crate::Figures;
use crate::burst::millis;
use crate::fleet::{self, START, name};
use crate::links::Links;
use crate::servers::Site;
use crate::stand_ins::StandIns;

const AREAS_AT_ONCE: usize = 200;
/// As many calls as a scheduler has under way.
const FETCHES_AT_ONCE: usize = 24;
const THIN: f64 = 1.25e6;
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
    /// Thin the leader's link to 10 Mbit/s as publishing begins
    #[arg(long)]
    thin_leader: bool,
}

struct Exchange {
    site: Site,
    links: Links,
    /// Where clients reach the replicas.
    addresses: Vec<String>,
    areas: usize,
    stand_ins: Arc<StandIns>,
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
        let schedule =
            (exchange.stand_ins).schedule(&frozen, (self.grid_megabytes * 1e6) as usize)?;
        let usual = self.megabytes_a_second * 1e6;
        (0..=replicas).for_each(|machine| links.limit(machine, usual));
        if self.draft {
            scheduler.offer_draft(&frozen, schedule.parts()).await?;
            tokio::time::sleep(CONTINGENCIES_TAKE).await;
        }
        let leader = scheduler.survey(CONTINGENCIES_TAKE).await.leader();
        let leader = leader.context("no leader")? as usize;
        if self.thin_leader {
            links.limit(leader, THIN);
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
        outcome.await.context("it can't be published")?;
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
        links.limit(leader, usual);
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
            stand_ins: StandIns::new()?.into(),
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
            admin.call(fleet::enrolment(index)).await?;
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

    /// Gives the milliseconds that it took. Each area connects anew, to spare file descriptors.
    async fn submit_all(&self, cycle: u64, is_patch: bool) -> Result<f64> {
        let uploads = self.stand_ins.uploads(self.areas, cycle, is_patch)?;
        let began = Instant::now();
        let submit = async |(index, upload)| {
            let client = self.connect(Role::Area, &name(index))?;
            let stand_ins = self.stand_ins.clone();
            let saving = async move { stand_ins.submit(&client, index, upload).await };
            tokio::spawn(saving).await?.map(drop)
        };
        (stream::iter(uploads.into_iter().enumerate())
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
}

fn named(frozen: &Frozen) -> Vec<Digest> {
    let digests = frozen.areas.values().filter_map(|area| match area.basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    });
    digests.collect()
}
