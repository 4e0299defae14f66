//! Counts and times the work of summarising some area folders, and says what the sets are worth.
//!
//! `cargo run --release -p flexgate-summariser --example work THREADS AREA...`
//!
//! An area of a fleet gets a second row, for its first weather update.

use std::error::Error;
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use certificate::{Accounts, Spool};
use flexgate_summariser::{Run, Settings, WarmStart, Work};
use grid::{Area, Conditions};

const PERIODS: usize = 96;

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let settings = Settings {
        threads: args.next().ok_or("give the threads first")?.parse()?,
        ..Settings::default()
    };
    println!("area start buses loops set-up,s all,s steps proofs size,MVA² spread,MVA² error,MVA");
    for folder in args {
        let (path, mut warm) = (Path::new(&folder), WarmStart::default());
        let name = path.file_name().ok_or("give area folders")?.display();
        let area = Area::read(path)?;
        let read = |end| std::fs::read(path.join(format!("../../weather/{name}{end}.csv"))).ok();
        let update = ["-1", ""].into_iter().find_map(read);
        let updated = update.map(|it| area.with_profiles(&it)).transpose()?;
        for (start, area) in ["cold", "warm"].iter().zip([area].iter().chain(&updated)) {
            let row = row(area, &settings, &mut warm).unwrap_or_else(|it| format!("refused: {it}"));
            println!("{folder} {start} {row}");
        }
    }
    Ok(())
}

fn row(area: &Area, settings: &Settings, warm: &mut WarmStart) -> Result<String, Box<dyn Error>> {
    let day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
    let (work, start) = (Mutex::new(Work::default()), Instant::now());
    let run = Run::resuming(&day, Spool::default(), &work, warm)?;
    let set_up_s = start.elapsed().as_secs_f64();
    let certified = run.full(settings, warm)?;
    let (all_s, summary) = (start.elapsed().as_secs_f64(), certified.summary());
    let accounts = Accounts::read(summary).expect("the links are flexgate's");
    // With all of the stores' headroom in each period, and with that spread over the day.
    let [size, spread] = [1.0, 1.0 / PERIODS as f64].map(|share| {
        let sizes = summary.periods.iter().enumerate().map(|(index, period)| {
            let energy_use = (share / accounts.price(index)).min(1.0);
            period.facets.slice(&[energy_use], 0.0).area()
        });
        sizes.sum::<f64>() / PERIODS as f64
    });
    let error = summary.periods.iter().map(|it| it.error_mva).sum::<f64>() / PERIODS as f64;
    let Work { steps, proofs } = *work.lock().expect("no thread panicked");
    let (buses, loops) = (day.network.buses.len(), day.network.loops());
    Ok(format!(
        "{buses} {loops} {set_up_s:.3} {all_s:.3} {steps} {proofs} {size:.4} {spread:.4} {error:.4}"
    ))
}
