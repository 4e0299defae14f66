//! Shows what stating a forecast error costs an area: its region as means over the day, and the
//! share of sun and wind that a dispatch of its plan curtails in periods whose plan keeps every limit under that error.
//!
//! `cargo run --release -p flexgate-summariser --example forecast_error -- AREA...`

use certificate::Certified;
use certificate::physics::Prover;
use certificate::polygon::Polygon;
use dispatcher::{complete, verify};
use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Conditions, Day, ForecastError};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("area      load  solar  most export MW  most import MW  region MVA²  curtailed %");
    for folder in std::env::args_os().skip(1) {
        let mut area = Area::read(folder.as_ref())?;
        for (load, solar) in [(0.0, 0.0), (0.0, 0.1), (0.05, 0.1), (0.1, 0.2)] {
            area.settings.forecast_error = Some(ForecastError { load, solar });
            let day = area.day(&Conditions::new(area.forecast.start, 96))?;
            let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &())?;
            let regions: Vec<Polygon> = certified.summary().periods.iter().map(region).collect();
            let mean = |of: &dyn Fn(&Polygon) -> f64| {
                regions.iter().map(of).sum::<f64>() / regions.len() as f64
            };
            let reach = |sign: f64| {
                mean(&|region| {
                    region
                        .0
                        .iter()
                        .map(|corner| sign * corner.re)
                        .fold(f64::MIN, f64::max)
                })
            };
            let (export, import, size) = (reach(-1.0), reach(1.0), mean(&Polygon::area));
            println!(
                "{:8}  {load:4}  {solar:5}  {export:14.2}  {import:14.2}  {size:11.1}  {:11.2}",
                area.settings.id,
                100.0 * curtailed(&day, &certified)?
            );
        }
    }
    Ok(())
}

/// The exchanges that a period allows if it may use all of the day's energy, and cycles none.
fn region(period: &summary::Period) -> Polygon {
    period.facets.slice(&[1.0], 0.0)
}

/// A period whose plan breaks a limit exports all that it can with the stores at rest, and doesn't count.
fn curtailed(day: &Day, certified: &Certified) -> Result<f64, Box<dyn std::error::Error>> {
    let (checker, summary) = (bounder::checker(day)?, certified.summary());
    let mut prover = Prover::new(checker.model());
    let is_proved = |period: usize| {
        let figures = day.period(period);
        let mut plan = |_, _, outputs: &mut [_]| {
            outputs
                .iter_mut()
                .zip(&figures.plan)
                .for_each(|(output, &plan)| *output = grid::narrow(plan));
        };
        prover.prove(&figures, &mut plan, &[[0]], &[]).is_ok()
    };
    let carried: Vec<bool> = (0..day.periods).map(is_proved).collect();
    let wish = |(index, period): (usize, &summary::Period)| {
        let resting = period.facets.slice(&[1e-3], 0.0).0.into_iter();
        let most_export = resting.min_by(|a, b| a.re.total_cmp(&b.re));
        most_export
            .filter(|_| !carried[index])
            .map_or(period.plan, |it| [it.re, it.im])
    };
    let wishes: Vec<[f64; 2]> = summary.periods.iter().enumerate().map(wish).collect();
    let setpoints = complete(summary, &wishes).ok_or("no series is near the plan")?;
    let (mut available, mut given) = (0.0, 0.0);
    for (period, outputs) in verify(day, certified.evidence(), &setpoints)?
        .iter()
        .enumerate()
    {
        for (index, device) in day.devices.iter().enumerate() {
            if device.kind.is_weather() && carried[period] {
                available += day.available(period, index);
                given += outputs[index].re;
            }
        }
    }
    Ok(1.0 - given / available)
}
