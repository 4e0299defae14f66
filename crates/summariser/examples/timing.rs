//! Times each step of an area's cycle for generated areas of several sizes. All but `check` use one thread.
//!
//! `cargo run --release -p flexgate-summariser --example timing [BUSES...]`

use std::error::Error;
use std::time::Instant;

use certificate::{Spool, check};
use dispatcher::{complete, dispatch, verify};
use flexgate_summariser::{Run, Settings, WarmStart, summarise};
use grid::{Area, Conditions};
use summary::Summary;

const SIZES: [usize; 5] = [30, 300, 1_750, 3_000, 30_000];
const PERIODS: usize = 96;
const SEEDS: [u64; 3] = [901, 902, 903];

fn main() -> Result<(), Box<dyn Error>> {
    let asked: Vec<usize> = std::env::args()
        .skip(1)
        .map(|size| size.parse())
        .collect::<Result<_, _>>()?;
    println!(
        " buses loops  set-up  coarse    full    next   check dispatch  verify (s)  summary evidence (kB)  \
         coarse keeps: spread, at once (%)"
    );
    for &buses in if asked.is_empty() { &SIZES } else { &asked[..] } {
        for seed in SEEDS {
            time_cycle(&Area::parse(&synthetic::area(seed, buses))?)?;
        }
    }
    Ok(())
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = Instant::now();
    (work(), start.elapsed().as_secs_f64())
}

fn time_cycle(area: &Area) -> Result<(), Box<dyn Error>> {
    let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
    let (settings, mut warm) = (Settings::default(), WarmStart::default());
    let (run, set_up_s) = timed(|| Run::resuming(&day, Spool::default(), &(), &mut warm));
    let run = run?;
    let (coarse, coarse_s) = timed(|| run.coarse());
    let (full, full_s) = timed(|| run.full(&settings, &mut warm));
    let (coarse, (summary, evidence)) = (coarse?.into_parts().0, full?.into_parts());
    let (checked, check_s) = timed(|| check(&day, summary.clone(), evidence.clone()));
    checked?;

    let plans: Vec<[f64; 2]> = summary.periods.iter().map(|period| period.plan).collect();
    let setpoints = complete(&summary, &plans).ok_or("no series is near the plan")?;
    let exchanges: Vec<[f64; 2]> = setpoints.iter().map(|row| [row[0], row[1]]).collect();
    let (dispatched, dispatch_s) =
        timed(|| dispatch(&day, &summary, &evidence, &exchanges, day.band[0]));
    dispatched?;
    let (outputs, verify_s) = timed(|| verify(&day, &evidence, &setpoints));

    let stores = day.stores_after(&outputs?[0]);
    let next_day = area.day(&Conditions {
        stores,
        ..Conditions::new(day.time(1), PERIODS)
    })?;
    let (next, next_s) = timed(|| summarise(&next_day, &settings, &mut warm, &()));
    next?;
    let kept = |share| 100.0 * total_area(&coarse, share) / total_area(&summary, share);
    println!(
        "{:6} {:5} {set_up_s:7.3} {coarse_s:7.3} {full_s:7.2} {next_s:7.3} {check_s:7.2} \
         {dispatch_s:8.3} {verify_s:7.3} {:12} {:8} {:27.0} {:8.0}",
        day.network.buses.len(),
        day.network.loops(),
        summary.encode().len() / 1000,
        evidence.to_bytes()?.len() / 1000,
        kept(1.0 / PERIODS as f64),
        kept(1.0),
    );
    Ok(())
}

/// The periods' areas in MVA², when each may spend a share of the stores' headroom.
fn total_area(summary: &Summary, share: f64) -> f64 {
    let accounts = certificate::Accounts::read(summary).expect("the links are flexgate's");
    let area = |(index, period): (usize, &summary::Period)| {
        let energy_use = (share / accounts.price(index)).min(1.0);
        period.facets.slice(&[energy_use], 0.0).area()
    };
    summary.periods.iter().enumerate().map(area).sum()
}
