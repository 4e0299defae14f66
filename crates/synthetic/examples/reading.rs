//! Times what an area does with a new forecast before any numerics, on generated areas or on the
//! folders that are named.
//!
//! `cargo run --release -p flexgate-synthetic --example reading -- [AREA...]`

use std::hint::black_box;
use std::time::Instant;

use flexgate_synthetic::{AreaKind, AreaSpec};
use grid::{Area, AreaFiles, Conditions};

const ROUNDS: usize = 41;

/// The median time of a step, in microseconds.
fn time<T>(step: impl Fn() -> T) -> String {
    let once = |_| {
        let start = Instant::now();
        black_box(step());
        start.elapsed()
    };
    let mut times: Vec<_> = (0..ROUNDS).map(once).collect();
    times.sort_unstable();
    format!("{}", times[ROUNDS / 2].as_micros())
}

fn main() -> anyhow::Result<()> {
    let mut areas = Vec::new();
    for folder in std::env::args().skip(1) {
        areas.push((AreaFiles::read(folder.as_ref())?, folder));
    }
    if areas.is_empty() {
        for kind in [AreaKind::Radial, AreaKind::MixedStores, AreaKind::CityMesh] {
            let files = AreaSpec::of_kind(kind, 1, 1500).files(112);
            areas.push((files, kind.name().to_owned()));
        }
    }
    println!("| µs | all files | their digest | forecast | day | its digest | 96 periods |");
    for (files, name) in areas {
        let area = Area::parse(&files)?;
        let conditions = Conditions::new(area.forecast.start, 96);
        let day = area.day(&conditions)?;
        let steps = [
            time(|| Area::parse(&files)),
            time(|| files.digest()),
            time(|| area.with_profiles(&files.profiles)),
            time(|| area.day(&conditions)),
            time(|| day.digest()),
            time(|| (0..96).for_each(|period| drop(black_box(day.period(period))))),
        ];
        println!("| {name} | {} |", steps.join(" | "));
    }
    Ok(())
}
