//! Shows what stating a forecast error costs an area, as means over its day.
//!
//! `cargo run --release -p flexgate-summariser --example forecast_error -- AREA...`

use certificate::polygon::Polygon;
use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Complex, Conditions, ForecastError};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("area      load  solar  most export MW  most import MW  region MVA²");
    for folder in std::env::args_os().skip(1) {
        let mut area = Area::read(folder.as_ref())?;
        for (load, solar) in [(0.0, 0.0), (0.02, 0.05), (0.05, 0.1), (0.1, 0.2)] {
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
                "{:8}  {load:4}  {solar:5}  {export:14.2}  {import:14.2}  {size:11.1}",
                area.settings.id
            );
        }
    }
    Ok(())
}

/// The exchanges that a period allows if it may use all of the day's energy, and cycles none.
fn region(period: &summary::Period) -> Polygon {
    let facets = period.facets.iter().filter(|(row, _)| row[..2] != [0.0; 2]);
    Polygon::within(facets.map(|(row, bound)| (Complex::new(row[0], row[1]), bound - row[2])))
}
