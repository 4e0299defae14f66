//! Measures what the cheapest outputs gain over the blends, and what they take to find, on one thread.
//!
//! `cargo run --release -p flexgate-summariser --example cheapest [BUSES or FOLDER...]`

use std::error::Error;
use std::f64::consts::TAU;
use std::time::Instant;

use certificate::Certified;
use dispatcher::{Request, complete, verify};
use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, AreaFiles, Complex, Conditions, Day, PERIOD_HOURS};
use linear::Rows;
use summary::Summary;

const SEEDS: [u64; 3] = [901, 902, 903];
const PERIODS: usize = 96;
/// For a MWh away from the plan.
const AREA_PRICE: f64 = 50.0;
/// How far the price of energy swings about its mean, in each series. The area leaves its plan beyond its own price.
const SWINGS: [f64; 3] = [0.0, 55.0, 300.0];

fn main() -> Result<(), Box<dyn Error>> {
    println!(
        "area       buses errors swing  blends first    day (ms)  kept   MWh against the request: blends, cheapest   curtailed: blends, cheapest"
    );
    for word in std::env::args().skip(1) {
        let areas = match word.parse() {
            Ok(buses) => SEEDS.map(|seed| synthetic::area(seed, buses)).into(),
            Err(_) => vec![AreaFiles::read(word.as_ref())?],
        };
        for files in areas {
            let area = Area::parse(&files)?;
            let mut day = area.day(&Conditions::new(area.forecast.start, PERIODS))?;
            for errors in [(0.0, 0.0), (0.05, 0.1)] {
                (day.forecast_error.load, day.forecast_error.solar) = errors;
                let certified =
                    summarise(&day, &Settings::default(), &mut WarmStart::default(), &())?;
                for swing in SWINGS {
                    measure(&day, &certified, swing)?;
                }
            }
        }
    }
    Ok(())
}

/// The series that pays best, with two cycles of the price in a day.
fn traded(summary: &Summary, swing: f64) -> Option<Vec<[f64; 2]>> {
    let width = summary.periods[0].columns.len() + 2;
    let (mut rows, mut costs) = (Rows::default(), vec![0.0; width * PERIODS]);
    for (index, period) in summary.periods.iter().enumerate() {
        let (first, moves) = (width * index, width * (index + 1) - 2);
        for (row, bound) in period.facets.iter() {
            rows.push((first..).zip(row.iter().copied()), bound);
        }
        for (axis, sign) in [(0, 1.0), (0, -1.0), (1, 1.0), (1, -1.0)] {
            rows.push(
                [(first + axis, sign), (moves + axis, -1.0)],
                sign * period.plan[axis],
            );
        }
        costs[first] = swing * (2.0 * TAU * index as f64 / PERIODS as f64).cos();
        costs[moves..moves + 2].copy_from_slice(&[AREA_PRICE, AREA_PRICE / 10.0]);
    }
    for link in &summary.links {
        let terms = link
            .terms
            .iter()
            .map(|&(period, column, it)| (width * period + column, it));
        rows.push(terms, link.max);
    }
    Some(
        rows.optimum(&costs)?
            .chunks(width)
            .map(|it| [it[0], it[1]])
            .collect(),
    )
}

fn measure(day: &Day, certified: &Certified, swing: f64) -> Result<(), Box<dyn Error>> {
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let setpoints = traded(summary, swing)
        .and_then(|it| complete(summary, &it))
        .ok_or("no series")?;
    let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
    let began = Instant::now();
    let blends = verify(day, evidence, &setpoints)?;
    let blended = began.elapsed();
    let [(_, first), (cheapest, searched)] = [1, day.periods].map(|cheap_periods| {
        let (request, began) = (
            Request::new(day, &exchanges, Some(evidence)),
            Instant::now(),
        );
        (
            Request {
                cheap_periods,
                ..request
            }
            .cheapest(&blends, None),
            began.elapsed(),
        )
    });
    let cheapest = cheapest.ok_or("the search failed")?;
    let sums = |outputs: &[Vec<Complex>]| {
        let mut sums = [0.0; 2];
        for (period, outputs) in outputs.iter().enumerate() {
            let (plan, mut ways) = (day.period(period).plan, [0.0_f64; 2]);
            for ((output, plan), device) in outputs.iter().zip(plan).zip(day.devices.iter()) {
                let moved = output.re - plan.re;
                ways[usize::from(moved > 0.0)] += moved.abs();
                sums[1] -= f64::from(device.kind.is_weather()) * moved;
            }
            sums[0] += ways[0].min(ways[1]);
        }
        sums.map(|it| it * PERIOD_HOURS * day.network.base_mva)
    };
    let ([against, curtailed], own) = (sums(&blends), sums(&cheapest));
    println!(
        "{:10} {:5} {:6} {swing:5} {:7} {:5} {:6} {:10} {against:33.2} {:9.2} {curtailed:19.2} {:9.2}",
        day.area,
        day.network.buses.len(),
        day.has_doubts(),
        blended.as_millis(),
        first.as_millis(),
        searched.as_millis(),
        blends
            .iter()
            .zip(&cheapest)
            .filter(|it| it.0 == it.1)
            .count(),
        own[0],
        own[1],
    );
    Ok(())
}
