//! Times a real scheduler, gate after gate. A fleet's saved summaries are played to a real replica, so the scheduler
//! fetches, rehearses, keeps orders, offers drafts and recalls the last cycle as it does in service.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use clap::Parser;
use flexgate_scheduler::{Clock, Config, FILES};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{Begin, Enrol, Fallback, ForecastError, Settings, Terms};
use protocol::calls::Form;
use protocol::pki::Authority;
use protocol::{Client, Connection, Member, Session, Span, Submission};
use rayon::prelude::*;
use summary::{Digest, Summary};
use tokio::time::{Instant, sleep, sleep_until};

/// The most calls of areas that are under way.
const AT_ONCE: usize = 128;

#[derive(Parser)]
struct Args {
    /// A fleet of `flexgate generate`. A cycle gets the forecast and the orders in its `deliveries`
    fleet: PathBuf,
    /// Each cycle's waves, as in `calm@0-10,storm@15-45`: a folder with AREA/summary.json for that cycle, and the seconds
    /// from its opening over which they are saved. Areas may be links to one file. A later wave has only those that changed
    #[arg(required = true)]
    cycles: Vec<String>,
    /// The scheduler closes each gate so long after its cycle opened. Default: it closes with the last summary
    #[arg(long)]
    clock_s: Option<f64>,
    /// A `flexgate` to run as the scheduler. Default: this code
    #[arg(long)]
    flexgate: Option<PathBuf>,
    /// The scheduler writes its outputs too
    #[arg(long)]
    outputs: bool,
}

struct Wave {
    seconds: [f64; 2],
    /// By area.
    offers: Vec<Offer>,
    start: jiff::Timestamp,
}

struct Offer {
    file: PathBuf,
    payload: Bytes,
    plans: Vec<[f32; 2]>,
}

struct Area {
    session: Arc<Session>,
    terms: Terms,
    version: u64,
}

struct Scheduler(Child);

impl Drop for Scheduler {
    fn drop(&mut self) {
        _ = self.0.kill();
    }
}

fn main() -> anyhow::Result<()> {
    if let [_, role, _, config] = &Vec::from_iter(std::env::args())[..]
        && role == "scheduler"
    {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let logs = tracing_subscriber::fmt().with_env_filter(filter);
        logs.with_ansi(false).with_writer(std::io::stderr).init();
        return flexgate_scheduler::run(toml::from_str(&std::fs::read_to_string(config)?)?);
    }
    tokio::runtime::Runtime::new()?.block_on(play(Args::parse()))
}

async fn play(args: Args) -> anyhow::Result<()> {
    let mut settings = Vec::new();
    for it in std::fs::read_dir(args.fleet.join("areas"))? {
        let file = std::fs::read(it?.path().join("area.toml"))?;
        settings.push(grid::Settings::parse(&file)?);
    }
    settings.sort_by_key(|it| it.id.clone());
    let waves = |cycle: &String| cycle.split(',').map(|it| read(it, &settings)).collect();
    let cycles: Vec<Vec<Wave>> = args.cycles.iter().map(waves).collect::<Result<_, _>>()?;

    let top = tempfile::TempDir::new()?;
    let (top, authority) = (top.path(), Authority::create(&top.path().join("ca"))?);
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let connection = |who: &str| {
        anyhow::Ok(Connection {
            replicas: vec![address.to_string()],
            identity: authority.issue(&who.parse()?, &tempfile::TempDir::new_in(top)?.keep())?,
            history: None,
            sync_history: false,
            rehearsal: false,
        })
    };
    let replica = registry::Config {
        id: 1,
        listen: address,
        state: top.join("replica"),
        metrics: None,
        reserve_mb: Some(0),
        payloads_given_up: None,
        history: None,
        identity: connection("replica:1")?.identity,
        replicas: Vec::new(),
    };
    std::thread::spawn(|| registry::run(replica).expect("the replica runs"));
    let admin = Client::connect(&connection("admin:admin")?)?;
    let members = vec![Member {
        id: 1,
        address: address.to_string(),
    }];
    admin.call(Form { members }).await?;
    let start = cycles[0][0].start;
    let begin = Begin {
        start,
        settings: Settings::default(),
    };
    admin.call(begin).await?;
    let enrol = async |(it, offer): (&grid::Settings, &Offer)| {
        let enrol = Enrol {
            area: it.id.clone(),
            operator: "op".into(),
            terms: terms(it),
            fallback: Fallback {
                base: offer.plans[0].map(f64::from),
                metered_at: start,
                ..Fallback::default()
            },
        };
        admin.call(enrol).await?;
        let client = Client::connect(&connection(&format!("area:{}", it.id))?)?;
        let session = Arc::new(client.start(&it.id).await?);
        let beating = session.clone();
        tokio::spawn(async move { beating.keep_claim().await });
        anyhow::Ok(Area {
            session,
            terms: terms(it),
            version: 0,
        })
    };
    let each = stream::iter(settings.iter().zip(&cycles[0][0].offers)).map(enrol);
    let mut areas: Vec<_> = each.buffered(AT_ONCE).try_collect().await?;

    let folder = top.join("inputs");
    std::fs::create_dir(&folder)?;
    deliver(&args.fleet, &folder, &FILES)?;
    let config = Config {
        outputs: args.outputs.then(|| top.join("outputs")),
        clock: args.clock_s.map(Clock::shortened),
        ..Config::new(folder, top.join("state"), connection("scheduler:s")?)
    };
    let file = top.join("scheduler.toml");
    std::fs::write(&file, toml::to_string(&config)?)?;
    let program = args.flexgate.map_or_else(std::env::current_exe, Ok)?;
    let mut command = Command::new(program);
    let scheduler = Scheduler(command.args(["scheduler", "--config"]).arg(file).spawn()?);
    // The replica and the areas have other machines in service, so they must not wait for the scheduler's cores.
    rustix::process::setpriority_process(Some(rustix::process::Pid::from_child(&scheduler.0)), 10)?;

    for (cycle, waves) in (1..).zip(&cycles) {
        let (opened, cpu_at_opening) = (Instant::now(), scheduler.cpu_s()?);
        let news = args.fleet.join("deliveries").join(cycle.to_string());
        deliver(&news, &config.folder, &["profiles.csv", "orders.csv"])?;
        for (rank, wave) in waves.iter().enumerate() {
            let last = rank.checked_sub(1).map(|it| &waves[it]);
            save(&mut areas, (cycle, opened), wave, last).await?;
        }
        if config.clock.is_none() {
            admin.close(cycle).await?;
        }
        let mut seen = admin.overview().await?;
        while seen.cycle.number == cycle && seen.cycle.closed_at.is_none() {
            seen = admin.watch_gate(&seen).await?;
        }
        let (gate, cpu_at_gate) = (Instant::now(), scheduler.cpu_s()?);
        eprintln!("== {:.3} gate {cycle}", jiff::Timestamp::now());
        while admin.cycles(Span::cycles(cycle, cycle)).await?.is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
        let (took, cpu) = (gate.elapsed(), scheduler.cpu_s()?);
        let schedule = admin.schedule(cycle).await?;
        let costs = schedule.header().costs;
        let saved = costs.cost_on_plan - costs.cost;
        println!(
            "== cycle {cycle}: published {took:.1?} after the gate. CPU-s before {:.0}, after {:.0}. \
             Peak {:.1} GB. Cost {:.0}, saved {saved:.0}, proved {:.4}. {:?}",
            cpu_at_gate - cpu_at_opening,
            cpu - cpu_at_gate,
            scheduler.peak_gb()?,
            costs.cost,
            saved / (costs.cost_on_plan - costs.cost_lower_bound),
            Vec::from_iter(schedule.alarms().iter().map(ToString::to_string)),
        );
    }
    Ok(())
}

fn terms(it: &grid::Settings) -> Terms {
    Terms {
        price_per_mwh: it.price_per_mwh,
        price_per_mvarh: it.price_per_mvarh,
        supply_voltage_pu: it.supply_voltage,
        forecast_error: it.forecast_error.map(|it| ForecastError {
            load: it.load,
            solar: it.solar,
        }),
        ..Terms::default()
    }
}

fn read(wave: &str, areas: &[grid::Settings]) -> anyhow::Result<Wave> {
    let (folder, times) = wave.split_once('@').context("a wave has no times")?;
    let (from, until) = times.split_once('-').context("a wave has no end")?;
    let file = |it: &grid::Settings| Path::new(folder).join(&it.id).join("summary.json");
    let files = areas.iter().map(|it| file(it).canonicalize());
    let files: Vec<_> = files.collect::<Result<_, _>>()?;
    let parse = |file| anyhow::Ok((file, serde_json::from_slice(&std::fs::read(file)?)?));
    let summaries = BTreeSet::from_iter(&files).into_par_iter().map(parse);
    let summaries: HashMap<_, Summary> = summaries.collect::<Result<_, _>>()?;
    let offers = areas.par_iter().zip(&files).map(|(area, file)| {
        let own = Summary {
            area: area.id.clone(),
            ..summaries[file].clone()
        };
        Offer {
            file: file.clone(),
            payload: own.encode_naming(Digest::of(b"no evidence")).into(),
            plans: Vec::from_iter(own.periods.iter().map(|it| it.plan.map(|mw| mw as f32))),
        }
    });
    Ok(Wave {
        seconds: [from.parse()?, until.parse()?],
        offers: offers.collect(),
        start: summaries[&files[0]].periods[0].start,
    })
}

/// Copies those of these files that exist.
fn deliver(from: &Path, to: &Path, names: &[&str]) -> anyhow::Result<()> {
    for name in names.iter().filter(|it| from.join(it).exists()) {
        let part = to.with_extension("part");
        std::fs::write(&part, std::fs::read(from.join(name))?)?;
        std::fs::rename(part, to.join(name))?;
    }
    Ok(())
}

/// Each area that has news withdraws any summary of the `last` wave and tells its plans. They then save theirs in turn.
async fn save(
    areas: &mut [Area],
    (cycle, opened): (u64, Instant),
    wave: &Wave,
    last: Option<&Wave>,
) -> anyhow::Result<()> {
    let each = areas.iter_mut().zip(&wave.offers).enumerate();
    let each = each.filter(|(at, it)| last.is_none_or(|last| last.offers[*at].file != it.1.file));
    let news = Vec::from_iter(each.map(|it| it.1));
    let ([from, until], count) = (wave.seconds, news.len() as f64);
    sleep_until(opened + Duration::from_secs_f64(from)).await;
    let tell = async |(area, offer): &(&mut Area, &Offer)| {
        if last.is_some() {
            area.session.withdraw(false, "a new forecast").await?;
        }
        let plans = offer.plans.clone();
        _ = area.session.send_plan(cycle, area.version, plans).await;
        anyhow::Ok(())
    };
    let told = stream::iter(&news).map(tell).buffer_unordered(AT_ONCE);
    told.try_collect::<()>().await?;
    let submit = async |(rank, (area, offer)): (usize, (&mut Area, &Offer))| {
        let due = from + (until - from) * rank as f64 / count;
        sleep_until(opened + Duration::from_secs_f64(due)).await;
        area.version += 1;
        let submission = Submission {
            version: area.version,
            cycle,
            ties: Default::default(),
            terms: area.terms.clone(),
            payload: offer.payload.clone(),
        };
        area.session.submit(submission).await
    };
    let saved = stream::iter(news.into_iter().enumerate()).map(submit);
    // One that misses a gate by the clock is on fallback.
    let late = saved.buffer_unordered(AT_ONCE).collect::<Vec<_>>().await;
    if let Some(error) = late.into_iter().find_map(Result::err) {
        eprintln!("== a summary was refused: {error}");
    }
    Ok(())
}

impl Scheduler {
    fn cpu_s(&self) -> anyhow::Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.0.id()))?;
        let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
        Ok(ticks.sum::<Result<f64, _>>()? / 100.0)
    }

    fn peak_gb(&self) -> anyhow::Result<f64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let line = status.lines().find(|it| it.starts_with("VmHWM"));
        let kb = line.and_then(|it| it.split_whitespace().nth(1));
        Ok(kb.context("no peak is told")?.parse::<f64>()? * 1024e-9)
    }
}
