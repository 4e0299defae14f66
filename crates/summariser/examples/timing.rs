//! Times each step of an area's cycle on one thread, for generated areas of several sizes.
//!
//! `cargo run --release -p flexgate-summariser --example timing [BUSES...]`

use std::error::Error;
use std::time::Instant;

use certificate::{check, complete, dispatch, verify};
use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Conditions};
use summary::Quality;

const SIZES: [usize; 5] = [30, 300, 1_750, 3_000, 30_000];
const PERIODS: usize = 96;
const SEEDS: [u64; 3] = [901, 902, 903];

fn main() -> Result<(), Box<dyn Error>> {
    let asked: Vec<usize> = std::env::args()
        .skip(1)
        .map(|size| size.parse())
        .collect::<Result<_, _>>()?;
    println!(
        " buses loops  coarse    full    next   check dispatch  verify (s)  summary evidence (kB)"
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
    let quick = Settings {
        quality: Quality::Coarse,
        ..settings
    };
    let (coarse, coarse_s) = timed(|| summarise(&day, &quick, &mut warm, &()));
    coarse?;
    let (full, full_s) = timed(|| summarise(&day, &settings, &mut warm, &()));
    let (summary, evidence) = full?.into_parts();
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
    println!(
        "{:6} {:5} {coarse_s:7.2} {full_s:7.2} {next_s:7.2} {check_s:7.2} {dispatch_s:8.3} {verify_s:7.3} {:12} {:8}",
        day.network.buses.len(),
        day.network.loops(),
        summary.encode().len() / 1000,
        evidence.to_bytes()?.len() / 1000,
    );
    Ok(())
}
