//! Takes a fleet's areas through a cold start, their first weather update and some calm cycles, on one thread.
//! In each cycle an area trades against a day of prices, and follows the first period's cheapest outputs.
//!
//! `cargo run --release -p flexgate-summariser --example calm CALM_CYCLES MOVE_PRICE AREA...`
//!
//! An area that asks 10 for each MWh off its plan cycles its stores hard, and one that asks 60 mostly keeps to it.
//! It prints a row for each summary. The forecasts need 96 rows more than there are calm cycles.

use std::error::Error;
use std::path::Path;
use std::sync::Mutex;

use certificate::{Accounts, Spool};
use dispatcher::Request;
use flexgate_summariser::{Cause, Run, Settings, WarmStart};
use grid::{Area, Conditions, Day};
use summary::Summary;

const PERIODS: usize = 96;
/// Two days' prices, by the hour.
const SHAPES: [&[(f64, f64)]; 2] = [
    &[
        (0., 70.),
        (4., 45.),
        (8., 190.),
        (13., 50.),
        (19., 240.),
        (24., 70.),
    ],
    &[
        (0., 85.),
        (6., 80.),
        (8., 100.),
        (11., -30.),
        (14., -70.),
        (17., 40.),
        (20., 210.),
        (24., 85.),
    ],
];

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = std::env::args().skip(1);
    let cycles: usize = args.next().ok_or("give the cycles first")?.parse()?;
    let move_price: f64 = args.next().ok_or("give the price of a move")?.parse()?;
    println!("area step ms proved size spread error first_error value rolling causes");
    for folder in args {
        play(Path::new(&folder), cycles, move_price)
            .map_err(|error| format!("{folder}: {error}"))?;
    }
    Ok(())
}

fn play(path: &Path, cycles: usize, move_price: f64) -> Result<(), Box<dyn Error>> {
    let name = path
        .file_name()
        .ok_or("give area folders")?
        .to_string_lossy();
    let (area, mut warm) = (Area::read(path)?, WarmStart::default());
    let weather = std::fs::read(path.join(format!("../../weather/{name}-1.csv")))?;
    let updated = area.with_profiles(&weather)?;
    let mut conditions = Conditions::new(area.forecast.start, PERIODS);
    let shape = SHAPES[name.bytes().map(usize::from).sum::<usize>() % 2];
    // Savings are against the plan of stores that were never used, which is the same for every build.
    let whole = updated.day(&Conditions::new(area.forecast.start, PERIODS + cycles))?;
    let plans = (0..whole.periods).map(|it| Some(whole.plan_exchange(it)?[0]));
    let plans: Vec<f64> = plans.collect::<Option<_>>().ok_or("its plan has no flow")?;
    let mut earned = 0.0;
    for step in 0..cycles + 2 {
        let day = if step == 0 { &area } else { &updated }.day(&conditions)?;
        let (causes, start_ms) = (Mutex::<Vec<Cause>>::default(), processor_ms());
        let certified = Run::resuming(&day, Spool::default(), &causes, &mut warm)?
            .full(&Settings::default(), &mut warm)?;
        let (ms, summary) = (processor_ms() - start_ms, certified.summary());
        if step == 0 {
            continue;
        }
        let prices = prices(&day, shape);
        let setpoints = trade(summary, &prices, move_price).ok_or("no trade was found")?;
        let gain = |period: usize, against: f64| {
            let (p, plan) = (setpoints[period][0], summary.periods[period].plan[0]);
            0.25 * (prices[period] * (against - p) - move_price * (p - plan).abs())
        };
        let value: f64 = (0..PERIODS)
            .map(|it| gain(it, summary.periods[it].plan[0]))
            .sum();
        // What it has earned, and what it now expects to.
        let rolling = earned
            + (0..PERIODS)
                .map(|it| gain(it, plans[step - 1 + it]))
                .sum::<f64>();
        earned += gain(0, plans[step - 1]);
        let [size, spread] = [1.0, 1.0 / PERIODS as f64].map(|share| mean_area(summary, share));
        let mut errors = Vec::from_iter(summary.periods.iter().map(|it| it.error_mva));
        let first_error = errors[0];
        errors.sort_by(f64::total_cmp);
        let causes = causes.into_inner()?;
        let count = |cause: Cause| causes.iter().filter(|it| **it == cause).count();
        let counts = Cause::ALL.map(|it| format!("{}={}", it.name(), count(it)));
        let (proved, causes) = (causes.len(), counts.join(","));
        println!(
            "{name} {step} {ms:.2} {proved} {size:.4} {spread:.4} {:.5} {first_error:.5} {value:.2} {rolling:.2} {causes}",
            errors[PERIODS / 2],
        );
        let blends = dispatcher::verify(&day, certified.evidence(), &setpoints);
        let blends = blends.map_err(|failure| format!("step {step}: {failure:?}"))?;
        let exchanges = Vec::from_iter(setpoints.iter().map(|it| [it[0], it[1]]));
        let request = Request {
            cheap_periods: 1,
            ..Request::new(&day, &exchanges, Some(certified.evidence()))
        };
        let outputs = request.cheapest(&blends, None).unwrap_or(blends);
        (conditions.start, conditions.stores) = (day.time(1), day.stores_after(&outputs[0]));
    }
    Ok(())
}

fn processor_ms() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    1e3 * time.tv_sec as f64 + 1e-6 * time.tv_nsec as f64
}

/// In MVA², when each period may spend a share of the stores' headroom.
fn mean_area(summary: &Summary, share: f64) -> f64 {
    let accounts = Accounts::read(summary).expect("the links are flexgate's");
    let areas = summary.periods.iter().enumerate().map(|(index, period)| {
        let energy_use = (share / accounts.price(index)).min(1.0);
        period.facets.slice(&[energy_use], 0.0).area()
    });
    areas.sum::<f64>() / PERIODS as f64
}

fn prices(day: &Day, shape: &[(f64, f64)]) -> Vec<f64> {
    let price = |period: usize| {
        let quarter = day.time(period).as_second() / 900;
        let hour = (quarter % 96) as f64 / 4.0;
        let next = shape.partition_point(|it| it.0 <= hour);
        let [(start, from), (end, to)] = [shape[next - 1], shape[next]];
        let noise = (quarter as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64;
        from + (to - from) * (hour - start) / (end - start) + 14.0 * (noise - 0.5)
    };
    (0..day.periods).map(price).collect()
}

/// The best series at these prices.
fn trade(summary: &Summary, prices: &[f64], move_price: f64) -> Option<Vec<Vec<f64>>> {
    let (mut rows, width) = (
        linear::Rows::default(),
        summary.periods[0].columns.len() + 1,
    );
    let mut costs = vec![0.0; width * PERIODS];
    for (index, period) in summary.periods.iter().enumerate() {
        let (first, moved) = (index * width, index * width + width - 1);
        for (normal, bound) in period.facets.iter() {
            rows.push((first..).zip(normal.iter().copied()), bound);
        }
        rows.push([(first, 1.0), (moved, -1.0)], period.plan[0]);
        rows.push([(first, -1.0), (moved, -1.0)], -period.plan[0]);
        (costs[first], costs[moved]) = (0.25 * prices[index], 0.25 * move_price);
        // As the scheduler does, it spends no energy for nothing.
        costs[first + 2] = 1e-3;
    }
    for link in &summary.links {
        let terms = link.terms.iter();
        rows.push(
            terms.map(|&(period, column, weight)| (period * width + column, weight)),
            link.max,
        );
    }
    let point = rows.minimise(&costs, 1e-6)?;
    Some(
        point
            .chunks(width)
            .map(|it| it[..width - 1].to_vec())
            .collect(),
    )
}
