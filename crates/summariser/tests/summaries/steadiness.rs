//! An area whose probes go astray in a few periods, depending on where its walks start.

use flexgate_summariser::{Settings, WarmStart, summarise};
use grid::{Area, Conditions};
use synthetic::{AreaSpec, Fleet, Options};

use crate::judge::slice;

const PERIODS: usize = 96;

/// The area with stores of a thousand hours, so that only the network limits its reach.
fn with_ample_energy(spec: &AreaSpec, rows: usize) -> Area {
    let mut files = spec.files(rows);
    let devices = String::from_utf8(files.devices.unwrap()).unwrap();
    let header: Vec<&str> = devices.lines().next().unwrap().split(',').collect();
    let [kind, power, energy, soc] = ["kind", "p_mw", "e_mwh", "soc"]
        .map(|name| header.iter().position(|it| *it == name).unwrap());
    let enlarge = |row: &str| {
        let mut cells: Vec<String> = row.split(',').map(String::from).collect();
        if cells[kind] == "battery" {
            cells[soc] = "0.5".into();
        }
        if ["battery", "charger"].contains(&&*cells[kind]) {
            cells[energy] = (1000.0 * cells[power].parse::<f64>().unwrap()).to_string();
        }
        cells.join(",") + "\n"
    };
    files.devices = Some(devices.lines().map(enlarge).collect::<String>().into());
    Area::parse(&files).unwrap()
}

#[test]
fn one_walk_keeps_as_much_of_every_period_as_eight() {
    let fleet = Fleet::new(Options::new(380, 11)).unwrap();
    let area = with_ample_energy(&fleet.areas[340], fleet.periods());
    let day = area
        .day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap();
    let [one, eight] = [1, 8].map(|threads| {
        let settings = Settings {
            threads,
            ..Settings::default()
        };
        let certified = summarise(&day, &settings, &mut WarmStart::default(), &()).unwrap();
        let periods = certified.summary().periods.iter();
        periods
            .map(|period| slice(period, &[1.0]).area())
            .collect::<Vec<_>>()
    });
    for (period, (one, eight)) in one.into_iter().zip(eight).enumerate() {
        let share = one.min(eight) / one.max(eight);
        assert!(share > 0.985, "period {period}: {one} and {eight} MVA²");
    }
}
