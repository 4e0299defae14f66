//! `flexgate pool`: looks at and orders the machines that `flexgate areas` runs on.

mod drain;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use pool::{Control, Duty, Order, Orders, Overview, Settings, View};
use tokio::time::{Instant, sleep};

use super::area::block_on;
use super::one_line;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const STARTING: Duration = Duration::from_secs(10);
/// A machine that takes longer to report counts as down.
const REPORTING: Duration = pool::routes::SILENCE.saturating_add(pool::routes::BEAT);
/// How many areas a message names.
const NAMED: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The folder that `flexgate areas` runs on this machine
    #[arg(long, global = true, value_name = "DIR", default_value = ".")]
    folder: PathBuf,
    /// How long to wait for an order to be carried out. It stands after that too
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 900)]
    patience: u32,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write pool.toml and pool.key, to be copied to every machine
    Init {
        /// Each machine's name, and where the others reach it
        #[arg(required = true, value_name = "NAME=HOST:PORT")]
        machines: Vec<String>,
        /// Where each machine serves the API for all areas
        #[arg(long, value_name = "ADDRESS:PORT")]
        api: Option<SocketAddr>,
        /// Where each machine serves its metrics
        #[arg(long, value_name = "ADDRESS:PORT")]
        metrics: Option<SocketAddr>,
    },
    /// Show the machines, and the areas that need help
    Status {
        /// Show every area
        #[arg(long)]
        all: bool,
        /// Show everything, as the API's /status does
        #[arg(long)]
        json: bool,
    },
    /// Share the areas by their cost and each machine's speed, and spread their standbys
    Balance {
        /// Measure nothing, and give each machine as many areas as any other
        #[arg(long)]
        by_count: bool,
    },
    /// Hand a machine's areas over, so that it can be stopped
    Drain {
        /// Its name [default: this machine]
        machine: Option<String>,
        /// Have the others take all that it holds, so that it can leave the pool
        #[arg(long)]
        empty: bool,
    },
    /// Let a drained machine work again. `balance` then brings areas back
    Resume {
        /// Its name [default: this machine]
        machine: Option<String>,
    },
    /// Move one area
    Move {
        /// The area's ID
        area: String,
        /// The machine that is to run it
        to: String,
        /// The machine for its standby [default: the one that it leaves]
        #[arg(long, value_name = "MACHINE")]
        standby: Option<String>,
    },
    /// Stop both copies of each of these areas, and withdraw their outputs
    Stop(Areas),
    /// Start areas that were stopped, or whose folders are back after they were retired
    Start(Areas),
    /// Stop areas for good, and move their folders to .retired on each machine
    Retire(Areas),
    /// Run areas from this machine's folders, because both of their own machines are lost
    Recover(Areas),
}

#[derive(clap::Args)]
struct Areas {
    /// The areas' IDs
    #[arg(required = true)]
    areas: Vec<String>,
}

struct Pool {
    control: Control,
    patience: Duration,
}

pub fn run(args: Args) -> Result<()> {
    if let Command::Init {
        machines,
        api,
        metrics,
    } = args.command
    {
        let mut settings = Settings {
            api,
            metrics,
            ..Settings::default()
        };
        for machine in &machines {
            let (name, address) = (machine.split_once('=')).with_context(|| {
                format!("{machine} must be NAME=HOST:PORT, such as m1=m1.example:7480")
            })?;
            let earlier = settings.machines.insert(name.into(), address.into());
            ensure!(earlier.is_none(), "{name} is given twice");
        }
        pool::init(&args.folder, &settings)?;
        println!(
            "copy pool.toml and pool.key to each machine's folder, and start `flexgate areas` on it"
        );
        return Ok(());
    }
    let pool = Pool {
        control: Control::of(&args.folder)?,
        patience: Duration::from_secs(args.patience.into()),
    };
    block_on(async {
        let view = pool
            .wait(|it| Vec::from_iter((!it.is_complete()).then(|| "it has just started".into())))
            .await?;
        match args.command {
            Command::Init { .. } => unreachable!("it needs no process"),
            Command::Status { json: true, .. } => {
                println!("{}", serde_json::to_string_pretty(&Overview::of(&view))?);
                Ok(())
            }
            Command::Status { all, .. } => {
                show(&Overview::of(&view), all);
                Ok(())
            }
            Command::Balance { by_count: false } => pool.balance().await,
            Command::Balance { by_count: true } => {
                pool.move_all(&view, pool::placement::balance_by_count(&view))
                    .await
            }
            Command::Drain { machine, empty } => {
                pool.drain(&view, &known(&view, machine)?, empty).await
            }
            Command::Resume { machine } => {
                let machine = known(&view, machine)?;
                pool.give(&view, |it| it.order_machine(&machine, Duty::Work))
                    .await?;
                println!("{machine} takes areas again: `flexgate pool balance` gives it its share");
                Ok(())
            }
            Command::Move { area, to, standby } => pool.move_one(&view, area, to, standby).await,
            Command::Stop(it) => pool.set_running(&view, &it.areas, Order::Stop).await,
            Command::Start(it) => pool.set_running(&view, &it.areas, Order::Run).await,
            Command::Retire(it) => pool.set_running(&view, &it.areas, Order::Retire).await,
            Command::Recover(it) => pool.recover(&view, &it.areas).await,
        }
    })
}

fn known(view: &View, machine: Option<String>) -> Result<String> {
    let machine = machine.unwrap_or(view.own.clone());
    ensure!(
        view.machines.contains_key(&machine),
        "the pool has no machine {machine}"
    );
    Ok(machine)
}

/// An area that is awaited, with whatever is known to be wrong with it.
fn awaited(view: &View, area: &str, usual: &str) -> String {
    let has_obstacle = (view.copies(area)).any(|it| view.is_up(it.0) && it.1.obstacle.is_some());
    match pool::AreaState::of(view, area).trouble {
        Some(trouble) if has_obstacle => format!("{area}: {trouble}"),
        Some(trouble) => format!("{area}: {usual}, and its status says: {trouble}"),
        None => format!("{area}: {usual}"),
    }
}

impl Pool {
    /// Returns once nothing is left.
    async fn wait(&self, left: impl Fn(&View) -> Vec<String>) -> Result<View> {
        self.wait_asking(async |view| left(view)).await
    }

    async fn wait_asking(&self, mut left: impl AsyncFnMut(&View) -> Vec<String>) -> Result<View> {
        let deadline = Instant::now() + self.patience;
        loop {
            let view = self.control.view().await?;
            let left = left(&view).await;
            if left.is_empty() {
                return Ok(view);
            } else if Instant::now() > deadline {
                let first =
                    Vec::from_iter(left.iter().take(NAMED).map(|it| one_line(it))).join("\n");
                bail!(
                    "the order stands, but {} of its parts are not done:\n{first}",
                    left.len()
                );
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns once every machine that is up has heard.
    async fn give(&self, view: &View, change: impl FnOnce(&mut Orders)) -> Result<()> {
        let mut orders = Orders::clone(&view.orders);
        change(&mut orders);
        self.control.give(&orders).await?;
        let unaware = |view: &View| {
            let up = view.machines.iter().filter(|it| it.1.is_up());
            let unaware = up.filter(|it| it.1.report.orders.clone().merge(&orders));
            unaware
                .map(|it| format!("{} has yet to hear of it", it.0))
                .collect()
        };
        self.wait(unaware).await.map(drop)
    }

    async fn balance(&self) -> Result<()> {
        let view = self.control.measure().await?;
        let note_work = |orders: &mut Orders| {
            for area in view.areas() {
                pool::placement::work_of(&view, area).inspect(|it| orders.note_work(area, *it));
            }
        };
        self.give(&view, note_work).await?;
        self.move_all(&view, pool::placement::balance(&view)).await
    }

    async fn move_one(
        &self,
        view: &View,
        area: String,
        to: String,
        standby: Option<String>,
    ) -> Result<()> {
        let (_, standing) = view
            .running(&area)
            .with_context(|| format!("no machine runs {area}"))?;
        ensure!(
            standing.homes.is_some(),
            "{area} has no second machine in this pool"
        );
        ensure!(
            standby.as_ref() != Some(&to),
            "its standby needs another machine"
        );
        for machine in standby.iter().chain([&to]) {
            let machine = known(view, Some(machine.clone()))?;
            ensure!(view.is_at_work(&machine), "{machine} is down or drained");
        }
        self.move_all(view, [(area, (to, standby))].into()).await
    }

    async fn move_all(
        &self,
        view: &View,
        moves: BTreeMap<String, pool::placement::Pair>,
    ) -> Result<()> {
        let order = |orders: &mut Orders| {
            for (area, (active, standby)) in moves.clone() {
                orders.order_move(&area, active, standby);
            }
        };
        self.give(view, order).await?;
        let left = |view: &View| {
            let is_moving = |area: &&str| matches!(view.orders.of_area(area), Order::Move { .. });
            let moving = view.areas().into_iter().filter(is_moving);
            // An earlier order that isn't done counts for `balance`, since its plan builds on that.
            let moving = moving.filter(|it| moves.len() != 1 || moves.contains_key(*it));
            moving
                .map(|it| awaited(view, it, "it has yet to move"))
                .collect()
        };
        let mut view = self.wait(left).await?;
        let is_there = |view: &View, area: &str, (active, standby): &pool::placement::Pair| {
            (view.homes(area)).is_some_and(|it| {
                it.active == *active && (standby.is_none() || it.standby == *standby)
            })
        };
        // A third machine may tell of an order's end before the area's own has told of the move.
        let deadline = Instant::now() + REPORTING;
        while Instant::now() < deadline && !moves.iter().all(|it| is_there(&view, it.0, it.1)) {
            sleep(LOOK_EVERY).await;
            view = self.control.view().await?;
        }
        let missed = moves.iter().filter(|it| !is_there(&view, it.0, it.1));
        let (missed, stopped): (Vec<_>, Vec<_>) =
            (missed.map(|it| &**it.0)).partition(|it| view.orders.lets_run(it));
        let (missed, stopped) = (missed.join(", "), stopped.join(", "));
        ensure!(
            missed.is_empty(),
            "these didn't move, and the logs of their machines say why: {missed}"
        );
        ensure!(
            stopped.is_empty(),
            "these didn't move, since they were stopped meanwhile: {stopped}"
        );
        println!("areas moved: {}", moves.len());
        Ok(())
    }

    async fn set_running(&self, view: &View, areas: &[String], order: Order) -> Result<()> {
        for area in areas {
            let was = view.orders.of_area(area);
            let is_known =
                view.copies(area).next().is_some() || *was == Order::Retire && order != Order::Stop;
            ensure!(is_known, "no machine that is in reach has {area}");
        }
        self.give(view, |all| {
            areas
                .iter()
                .for_each(|it| all.order_area(it, order.clone()))
        })
        .await?;
        let is_overruled = |view: &View, area: &str| match order {
            Order::Run => !view.orders.lets_run(area),
            _ => *view.orders.of_area(area) != order,
        };
        let left = |view: &View| {
            let is_left = |area: &&String| {
                let mut copies = view.copies(area).filter(|it| view.is_up(it.0));
                match order {
                    _ if is_overruled(view, area) => false,
                    Order::Stop => copies.any(|it| it.1.has_process),
                    Order::Retire => copies.next().is_some(),
                    _ => copies.next().is_some() && view.running(area).is_none(),
                }
            };
            areas
                .iter()
                .filter(is_left)
                .map(|it| awaited(view, it, "it is on its way"))
                .collect()
        };
        let view = self.wait(left).await?;
        let (overruled, done): (Vec<_>, Vec<_>) =
            (areas.iter().map(|it| &**it)).partition(|it| is_overruled(&view, it));
        for area in done {
            let state = match (&order, view.running(area)) {
                (Order::Stop, _) => "is stopped".into(),
                (Order::Retire, _) => "is retired".into(),
                (_, Some((machine, _))) => format!("runs on {machine}"),
                (_, None) => "will run once its folder is back".into(),
            };
            println!("{area} {state}");
        }
        for machine in view.machines.keys().filter(|it| !view.is_up(it)) {
            println!("{machine} is out of reach, and obeys once it hears another machine");
        }
        let overruled = overruled.join(", ");
        ensure!(
            overruled.is_empty(),
            "a later order stands instead for {overruled}"
        );
        Ok(())
    }

    async fn recover(&self, view: &View, areas: &[String]) -> Result<()> {
        for area in areas {
            if let Some((machine, _)) = view.running(area) {
                bail!("{area} runs on {machine}");
            }
            // Its folder may have been put here a moment ago.
            let deadline = Instant::now() + STARTING;
            while let Err(error) = self.control.recover(area).await {
                ensure!(Instant::now() < deadline, error.context(area.clone()));
                sleep(LOOK_EVERY).await;
            }
        }
        // It is asked again, since it may have yet to hear that it isn't named, or may restart.
        let left = async |view: &View| {
            let mut left = Vec::new();
            for area in areas.iter().filter(|it| view.running(it).is_none()) {
                let refusal = self.control.recover(area).await.err();
                let usual = || "the registry has yet to let it run".into();
                let cause = refusal.map_or_else(usual, |it| format!("{it:#}"));
                left.push(format!("{area}: {cause}"));
            }
            left
        };
        let waited = self.wait_asking(left).await;
        waited.context("repeat this once that is mended")?;
        println!(
            "areas recovered: {}. `flexgate pool status` shows any documents that they lack",
            areas.len()
        );
        Ok(())
    }
}

fn show(pool: &Overview, shows_all: bool) {
    let width = pool.machines.keys().map(String::len).fold(7, usize::max);
    println!(
        "{:width$}  {:13}  {:>6}  {:>7}  {:>8}",
        "machine", "state", "active", "waiting", "storm, s"
    );
    for (name, it) in &pool.machines {
        let state = format!("{}, {}", if it.up { "up" } else { "down" }, it.duty);
        let trouble = one_line(it.trouble.as_deref().unwrap_or_default());
        let storm = it.storm_s.map_or("-".into(), |it| format!("{it:.1}"));
        let line = format!(
            "{name:width$}  {state:13}  {:6}  {:7}  {storm:>8}  {trouble}",
            it.active, it.waiting
        );
        println!("{}", line.trim_end());
    }
    let count =
        |is_meant: fn(&&pool::AreaState) -> bool| pool.areas.values().filter(is_meant).count();
    println!(
        "\nareas: {}, running: {}, with a summary: {}, with a standby: {}",
        pool.areas.len(),
        count(|it| it.active.is_some()),
        count(|it| it.has_summary),
        count(|it| it.has_standby),
    );
    for (area, it) in &pool.areas {
        if shows_all || it.state != "running" || it.trouble.is_some() {
            let active = it.active.as_ref().map(|it| format!(" on {it}"));
            let standby = it.standby.as_ref().map(|it| format!(", standby on {it}"));
            let trouble = it.trouble.as_ref().map(|it| format!(": {}", one_line(it)));
            println!(
                "{area} is {}{}",
                it.state,
                String::from_iter([active, standby, trouble].into_iter().flatten())
            );
        }
    }
}
