//! `flexgate explain`.

use std::path::Path;

use anstream::println;
use anyhow::{Result, ensure};
use grid::{Area, Conditions, Day};
use ledger::{AreaView, EventKind};
use protocol::{Client, Span};

use super::cluster::Cluster;

/// How many events lead up to a fallback.
const EVENTS_SHOWN: u32 = 30;

#[derive(clap::Args)]
pub struct Args {
    /// An area's ID, to ask the registry, or its folder, to study it with no cluster
    area: String,
    /// The cycle whose fallback to explain [default: the last that had one]
    #[arg(long)]
    cycle: Option<u64>,
    /// The period whose limits to name, from 0
    #[arg(long, default_value_t = 0)]
    period: usize,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    let folder = Path::new(&args.area);
    if folder.is_dir() {
        let area = Area::read(folder)?;
        let periods = area
            .forecast
            .periods
            .min(96.max(args.period.saturating_add(1)));
        let day = area.day(&Conditions::new(area.forecast.start, periods))?;
        return limits(&day, args.period);
    }
    ensure!(
        args.cluster.config().exists(),
        "there is no folder {}, and no config file {} with which to ask a cluster about it",
        args.area,
        args.cluster.config().display()
    );
    let view =
        (args.cluster).run(async |client| fallback(&client, &args.area, args.cycle).await)?;
    match crate::config::enter::<area::Config>(args.cluster.config()) {
        Ok(config) => limits(&*area::present_day(&config, &view)?, args.period),
        Err(_) => {
            println!("To see what limits its set, run this with the area's own config file.");
            Ok(())
        }
    }
}

async fn fallback(client: &Client, area: &str, cycle: Option<u64>) -> Result<AreaView> {
    let view = client.view(area).await?;
    match view.status.basis.reason() {
        Some(reason) => println!("A gate now would put {area} on fallback: {reason}."),
        None => println!(
            "{area} has a current summary for cycle {}.",
            view.cycle.number
        ),
    }
    let span = Span {
        first_cycle: cycle.unwrap_or(view.cycle.number.saturating_sub(96)),
        last_cycle: cycle,
        ..Span::ALL
    };
    let events = client.timeline(Some(area), span).await?;
    let Some(fell) = events
        .iter()
        .rfind(|event| event.kind == EventKind::FellBack)
    else {
        println!(
            "No gate put it on fallback from cycle {} on.\n",
            span.first_cycle.max(1)
        );
        return Ok(view);
    };
    println!(
        "\nWhy it was on fallback in cycle {}: {}",
        fell.cycle, fell.detail
    );
    let span = Span {
        last_cycle: Some(fell.cycle),
        ..Span::newest(EVENTS_SHOWN)
    };
    for event in client.timeline(Some(area), span).await? {
        let time = event.at.strftime("%F %T%.3f UTC");
        println!(
            "  {time}  cycle {}  {}",
            event.cycle,
            event.detail.escape_debug()
        );
    }
    println!();
    Ok(view)
}

fn limits(day: &Day, period: usize) -> Result<()> {
    ensure!(
        period < day.periods,
        "the periods are 0 to {}",
        day.periods - 1
    );
    println!(
        "What limits the set of {} at {}:\n",
        day.area,
        day.time(period)
    );
    for side in explain::sides(day, period) {
        println!("{side}");
    }
    Ok(())
}
