//! Times the solve that follows a gate, from nothing and from a head start, on a fleet's real summaries.
//!
//! The cycle before is solved first, on the earlier summaries, and kept in the fleet's folder.

mod replayed;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use flexgate_scheduler::{Earlier, Inputs};
use optimiser::{
    Area, AreaSet, Haste, HeadStart, Leads, Offer, Outcome, Outlook, Problem, Rules, optimise_from,
};
use replayed::Member;
use summary::Summary;

#[derive(Parser)]
struct Args {
    fleet: PathBuf,
    /// Holds AREA/summary.json from before the storm, for each area
    before: PathBuf,
    /// The same from after it, for those that it reached. A link in `before` is looked for by its target's name
    after: PathBuf,
    /// The solves to time, each as `cold`, or as a list like `early=1,late=0.1,unplanned=0.5,lost=400,load=0.01`.
    /// These shares of the storm's areas have stand-ins in the rehearsal, still have after waves that each leave a third, and send no plan. So many fall back.
    /// `load` is the change of a forecast that comes at the gate
    #[arg(default_values = ["cold", "late=1"])]
    runs: Vec<String>,
    /// The cycle before hurries after this many seconds, as a scheduler does
    #[arg(long, default_value_t = 30.0)]
    hurry_s: f64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    flexgate_scheduler::use_own_heap();
    replayed::log();
    let inputs = Inputs::read(&args.fleet)?;
    let before = replayed::read(&args.fleet, |id| args.before.join(id))?;
    let after = replayed::read(&args.fleet, |id| {
        let own = args.before.join(id).canonicalize().unwrap_or_default();
        Some(args.after.join(own.file_name().unwrap_or_default()))
            .filter(|it| it.exists())
            .unwrap_or(own)
    })?;
    let stormed = (0..after.len()).filter(|at| before[*at].payload != after[*at].payload);
    let stormed = Vec::from_iter(stormed);
    let old = replayed::prepare(&Vec::from_iter(&before))?;
    let new = replayed::prepare(&Vec::from_iter(stormed.iter().map(|at| &after[*at])))?;
    let as_before = before
        .iter()
        .zip(&old)
        .map(|(it, set)| it.area(&inputs, set));
    let as_before: Vec<_> = as_before.collect::<anyhow::Result<_>>()?;

    let start = Summary::decode(&before.first().context("no areas")?.payload)?.periods[0].start;
    let mut outlooks = inputs.outlooks(start, old[0].periods())?;
    let mut rules = inputs.rules(start, &Earlier::default());
    move_on(&args, &inputs, &mut rules, &mut outlooks, &as_before)?;
    let day = Problem {
        grid: &inputs.grid,
        rules: &rules,
        outlooks: &outlooks,
        areas: &as_before,
        most_threads: rayon::current_num_threads(),
    };
    let storm = Vec::from_iter(stormed.iter().zip(&new).map(|(&index, set)| {
        Stormed {
            index,
            set,
            member: &after[index],
            shift: Vec::from_iter(
                (set.plans().iter().zip(old[index].plans()))
                    .map(|(new, old)| vec![new.re - old.re, new.im - old.im]),
            ),
            fallback: vec![set.on_plan()[0][..2].to_vec(); outlooks.len()],
        }
    }));
    let mut rehearsed = None;
    for run in &args.runs {
        let outcome = time_run(run, day, &storm, &mut rehearsed)?;
        let lost = storm.iter().take(setting(run, "lost")? as usize);
        let lost = Vec::from_iter(lost.map(|it| it.index));
        let each = after.iter().zip(&outcome.setpoints).enumerate();
        for (_, (member, setpoints)) in each.filter(|it| !lost.contains(&it.0)) {
            summary::StoredSummary::open(&member.payload)?.contains(setpoints)?;
        }
        let unsecured = outcome.security.unsecured().count();
        println!(
            "{outcome}\n{unsecured} unsecured; resumed: {}",
            outcome.is_resumed
        );
    }
    Ok(())
}

/// An area that the storm reached.
struct Stormed<'a> {
    index: usize,
    member: &'a Member,
    set: &'a AreaSet,
    /// Its new plan less its old one.
    shift: Vec<Vec<f64>>,
    fallback: Vec<Vec<f64>>,
}

/// Makes the day the next cycle's, whose loads differ by up to 1%.
fn move_on(
    args: &Args,
    inputs: &Inputs,
    rules: &mut Rules,
    outlooks: &mut [Outlook],
    areas: &[Area],
) -> anyhow::Result<()> {
    let kept = args.fleet.join("cycle-before.bin");
    if !kept.exists() {
        let (leads, threads) = (Leads::default(), rayon::current_num_threads());
        let started = Instant::now();
        let haste = &|| Haste::after(started.elapsed(), Duration::from_secs_f64(args.hurry_s));
        let first = optimise_from(&leads, &inputs.grid, rules, outlooks, areas, threads, haste);
        let outputs = Vec::from_iter(first.periods[0].generation.iter().map(|it| it.re));
        std::fs::write(
            &kept,
            postcard::to_stdvec(&(&first.security.carried, outputs))?,
        )?;
    }
    let (carried, outputs): (_, Vec<f64>) = postcard::from_bytes(&std::fs::read(kept)?)?;
    rules.carried = Some((carried, 1));
    for ramp in &mut rules.ramps {
        ramp.before_mw = Some(outputs[ramp.generator]);
    }
    outlooks.rotate_left(1);
    if let [.., before, last] = outlooks {
        last.clone_from(before);
    }
    replayed::vary(outlooks, 0.01, 2.0);
    Ok(())
}

fn setting(run: &str, name: &str) -> anyhow::Result<f64> {
    let value = run
        .split(',')
        .find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    Ok(value.map_or(Ok(0.0), str::parse)?)
}

/// Runs with the same plans share one rehearsal.
fn time_run(
    run: &str,
    day: Problem,
    storm: &[Stormed],
    rehearsed: &mut Option<([usize; 2], HeadStart)>,
) -> anyhow::Result<Outcome> {
    let share = |name| anyhow::Ok((setting(run, name)? * storm.len() as f64) as usize);
    let (late, unplanned) = (share("late")?, share("unplanned")?);
    let early = late.max(share("early")?);
    let (leads, haste) = (&Leads::default(), &|| Haste::None);
    let mut head_start = HeadStart::default();
    if run != "cold" {
        if rehearsed
            .as_ref()
            .is_none_or(|it| it.0 != [early, unplanned])
        {
            let (own, areas) = (
                HeadStart::default(),
                &areas_with(day, storm, early, unplanned),
            );
            timed("rehearsal", || {
                own.rehearse(leads, Problem { areas, ..day }, haste)
            });
            *rehearsed = Some(([early, unplanned], own));
        }
        head_start = rehearsed.as_ref().context("it has one")?.1.copy();
        let mut left = early;
        while left > late {
            left = late.max(left / 3);
            let areas = &areas_with(day, storm, left, unplanned);
            let to_come = left as f64 / day.areas.len() as f64;
            timed("catching up", || {
                head_start.catch_up(Problem { areas, ..day }, to_come, haste)
            });
        }
    }
    let mut areas = areas_with(day, storm, 0, 0);
    for it in storm.iter().take(setting(run, "lost")? as usize) {
        areas[it.index].offer = Offer::Fixed(&it.fallback);
    }
    let mut outlooks = day.outlooks.to_vec();
    replayed::vary(&mut outlooks, setting(run, "load")?, 4.0);
    let (areas, outlooks) = (&areas, &outlooks);
    let leads = &leads.with_head_start(head_start.into());
    let Problem {
        grid,
        rules,
        most_threads,
        ..
    } = day;
    Ok(timed(run, || {
        optimise_from(leads, grid, rules, outlooks, areas, most_threads, haste)
    }))
}

/// The storm's first areas are `late`, so that their old sets stand in, and the first of those are `unplanned`.
fn areas_with<'a>(
    day: Problem<'a>,
    storm: &'a [Stormed],
    late: usize,
    unplanned: usize,
) -> Vec<Area<'a>> {
    let mut areas = day.areas.to_vec();
    for (rank, it) in storm.iter().enumerate() {
        if rank >= late {
            areas[it.index].offer = it.member.offer(it.set);
        } else if rank >= unplanned {
            areas.push(areas[it.index].shifted_by(&it.shift));
        }
    }
    areas
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let cpu = || {
        Duration::try_from(rustix::time::clock_gettime(
            rustix::time::ClockId::ProcessCPUTime,
        ))
    };
    let (started, before) = (Instant::now(), cpu().unwrap_or_default());
    let found = work();
    let used = cpu().unwrap_or_default() - before;
    println!(
        "== {name}: {:.2?}, and {used:.2?} of CPU",
        started.elapsed()
    );
    found
}
