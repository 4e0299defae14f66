//! `flexgate explain`.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use anstream::println;
use anyhow::{Result, ensure};
use grid::{Conditions, Day};
use ledger::{AreaView, Event, EventKind, Standing, Verdict};
use protocol::{Client, Role, Span};
use summariser::{Settings, WarmStart};
use summary::{Basis, FallbackReason, Summary};

use super::cluster::Cluster;
use super::one_line;
use crate::saved;

/// How many events lead up to a fallback.
const EVENTS_SHOWN: usize = 30;
/// Over an hour of them, with a meter that is read every 5 s.
const EVENTS_READ: u32 = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// An area's ID, to ask the registry, or its folder, to study it with no cluster
    area: String,
    /// The cycle whose fallback, failure or moves to explain [default: the last of each]
    #[arg(long)]
    cycle: Option<u64>,
    /// The period whose limits to name, from 0
    #[arg(long, default_value_t = 0)]
    period: usize,
    /// With a folder: explain the set that summarize wrote here [default: summarize it afresh]
    #[arg(long, value_name = "DIR")]
    summary: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

pub fn run(args: Args) -> Result<()> {
    let folder = Path::new(&args.area);
    // An area's folder often has the area's name.
    let asks_cluster = args.cluster.is_named() || args.cycle.is_some();
    if folder.is_dir() && (!asks_cluster || args.summary.is_some()) {
        let area = station::inputs::read_area(folder)?;
        let summary = args
            .summary
            .map(|it| saved::read_summary(&it.join(saved::SUMMARY)));
        let summary = summary.transpose()?;
        let conditions = match &summary {
            Some(summary) => Conditions::new(summary.periods[0].start, summary.periods.len()),
            None => {
                let wanted = 96.max(args.period.saturating_add(1));
                Conditions::new(area.forecast.start, area.forecast.periods.min(wanted))
            }
        };
        let conditions = station::inputs::with_lists(folder, conditions)?;
        return limits(&area.day(&conditions)?, summary, args.period);
    }
    ensure!(
        args.cluster.config().exists(),
        "there is no folder {}, and no config file {} with which to ask a cluster about it",
        args.area,
        args.cluster.config().display()
    );
    let (view, summary) = args.cluster.run(async |client| {
        let view = client.view(&args.area).await?;
        let span = Span {
            first_cycle: args.cycle.unwrap_or(view.cycle.number.saturating_sub(96)),
            last_cycle: args.cycle,
            ..Span::ALL
        };
        for trouble in view.status.troubles() {
            println!("Alarm: {}", one_line(trouble));
        }
        fallback(&client, &view, span).await?;
        failure(&client, &args.area, span).await?;
        let last = view.last_ended.as_ref().map(|it| it.cycle.number);
        if let Some(cycle) = args.cycle.or(last) {
            match scheduler::desk::why_moved(&client, &args.area, cycle).await {
                Ok(text) if text.is_empty() => {}
                Ok(text) => println!("{text}"),
                Err(error) => {
                    println!("Its moves in cycle {cycle} can't be explained: {error:#}\n")
                }
            }
        }
        let summary = match view.status.basis {
            Basis::Summary { digest, .. } => {
                Some(Summary::decode(&client.fetch(&[digest]).await?[0])?)
            }
            Basis::Fallback(_) => None,
        };
        Ok((view, summary))
    })?;
    // A scheduler's config may have the same keys.
    let is_areas = |it: &station::Config| {
        (it.registry.identity.holder()).is_ok_and(|it| it.identity.role != Role::Scheduler)
    };
    match crate::config::enter::<station::Config>(args.cluster.config()) {
        Ok(config) if is_areas(&config) => {
            limits(&*area::present_day(&config, &view)?, summary, args.period)
        }
        _ => {
            println!("To see what limits its set, run this with the area's own config file.");
            Ok(())
        }
    }
}

/// The cycles that were looked at: one, or all from the first.
fn cycles(span: Span) -> String {
    match span.last_cycle {
        Some(cycle) => format!("in cycle {cycle}"),
        None => format!("from cycle {} on", span.first_cycle.max(1)),
    }
}

async fn fallback(client: &Client, view: &AreaView, span: Span) -> Result<()> {
    let area = view.status.area.as_str();
    match view.status.basis.reason() {
        _ if view.status.standing == Standing::Retired => {
            println!("{area} is retired, so a gate leaves it out.");
        }
        Some(reason) => println!("A gate now would put {area} on fallback: {reason}."),
        None => println!(
            "{area} has a current summary for cycle {}.",
            view.cycle.number
        ),
    }
    let events = client.timeline(Some(area), span).await?;
    let last = |kind| events.iter().rfind(|event| event.kind == kind);
    if let Some(skip) = last(EventKind::Skipped) {
        println!("Cycle {} was {}", skip.cycle, one_line(&skip.detail));
    }
    let Some(fell) = last(EventKind::FellBack) else {
        println!("No gate put it on fallback {}.\n", cycles(span));
        return Ok(());
    };
    let mut why = fell.detail.clone();
    // The registry knows only that the scheduler passed the summary over. The schedule says why.
    if why.ends_with(&FallbackReason::Unusable.to_string()) {
        let schedule = client.schedule(fell.cycle).await?;
        let part = schedule.parts().iter().find(|it| it.area == area);
        if let Some(reason) = part.and_then(|it| it.basis.reason()) {
            why = format!("on fallback, because {reason}");
        }
    }
    println!("\nWhy it was on fallback in cycle {}: {why}", fell.cycle);
    let span = Span {
        last_cycle: Some(fell.cycle),
        before: Some(fell.revision + 1),
        ..Span::newest(EVENTS_READ)
    };
    for event in lead_up(client.timeline(Some(area), span).await?) {
        let time = event.at.strftime("%F %T%.3f UTC");
        println!(
            "  {time}  cycle {}  {}",
            event.cycle,
            one_line(&event.detail)
        );
    }
    println!();
    Ok(())
}

/// The newest events. Of the meter's readings, which would crowd out the cause, only the last.
fn lead_up(mut events: Vec<Event>) -> Vec<Event> {
    let is_reading = |it: &Event| it.kind == EventKind::Declared;
    let last = events
        .iter()
        .rfind(|it| is_reading(it))
        .map(|it| it.revision);
    events.retain(|it| !is_reading(it) || Some(it.revision) == last);
    events.split_off(events.len().saturating_sub(EVENTS_SHOWN))
}

async fn failure(client: &Client, area: &str, span: Span) -> Result<()> {
    let reports = client.reports(Some(area), span).await?;
    let others = reports
        .iter()
        .filter(|it| it.verification.verdict != Verdict::Passed);
    let Some(report) = others.max_by_key(|report| report.cycle) else {
        let what = if reports.is_empty() {
            "no result"
        } else {
            "nothing but passes"
        };
        println!("It has reported {what} {}.\n", cycles(span));
        return Ok(());
    };
    let (verdict, detail) = (
        report.verification.verdict,
        one_line(&report.verification.detail),
    );
    println!(
        "Its result for cycle {} was {verdict}, so it didn't follow that schedule: {detail}\n",
        report.cycle
    );
    Ok(())
}

/// With no `summary`, it makes one as `summarize` would.
fn limits(day: &Day, summary: Option<Summary>, period: usize) -> Result<()> {
    ensure!(
        period < day.periods,
        "the periods are 0 to {}",
        day.periods - 1
    );
    let summary = summary.or_else(|| {
        let settings = Settings {
            threads: super::summarize::default_threads(),
            ..Settings::default()
        };
        let progress = |_: usize, _: usize| ControlFlow::Continue(());
        let made = summariser::summarise(day, &settings, &mut WarmStart::default(), &progress);
        let made = made.inspect_err(|error| println!("It has no summary: {error}\n"));
        Some(made.ok()?.summary().clone())
    });
    if let Some(summary) = &summary {
        ensure!(
            summary.area == day.area,
            "the summary is of area {:?}",
            summary.area
        );
    }
    println!(
        "What limits the set of {} at {}:\n",
        day.area,
        day.time(period)
    );
    for side in explain::sides(day, summary.as_ref(), period) {
        println!("{side}");
    }
    Ok(())
}

#[test]
fn an_answer_about_one_cycle_says_nothing_of_later_ones() {
    let one = Span {
        first_cycle: 3,
        last_cycle: Some(3),
        ..Span::ALL
    };
    assert_eq!(cycles(one), "in cycle 3");
    assert_eq!(cycles(Span::ALL), "from cycle 1 on");
}

#[test]
fn readings_do_not_crowd_out_the_cause() {
    let event = |revision| Event {
        revision,
        at: jiff::Timestamp::UNIX_EPOCH,
        cycle: 1,
        area: None,
        kind: match revision {
            1 => EventKind::Withdrew,
            200 => EventKind::FellBack,
            _ => EventKind::Declared,
        },
        detail: String::new(),
    };
    let shown = lead_up((1..=200).map(event).collect());
    assert_eq!(shown, [1, 199, 200].map(event));
}
