//! Areas whose probes go astray in a few periods, or whose usual centre is of no use.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Mutex;
use std::thread::ThreadId;

use flexgate_summariser::{Progress, Settings, WarmStart, summarise};
use grid::{Area, Conditions, PERIOD};
use summary::Period;
use synthetic::{AreaKind, AreaSpec, Fleet, Mix, Options};

use crate::judge::{full, slice};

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
fn eight_threads_give_the_same_summary_as_one() {
    let fleet = Fleet::new(Options::new(380, 11)).unwrap();
    assert_threads_change_nothing(&with_ample_energy(&fleet.areas[340], fleet.periods()));
}

/// Only a day that starts hard is cut into the shortest stretches.
#[test]
fn eight_threads_give_the_same_summary_of_a_street_grid() {
    let files = AreaSpec::of_kind(AreaKind::CityMesh, 5, 2_000).files(PERIODS);
    assert_threads_change_nothing(&Area::parse(&files).unwrap());
}

fn assert_threads_change_nothing(area: &Area) {
    let day = area
        .day(&Conditions::new(area.forecast.start, PERIODS))
        .unwrap();
    let [one, eight] = [1, 8].map(|threads| {
        let settings = Settings {
            threads,
            ..Settings::default()
        };
        summarise(&day, &settings, &mut WarmStart::default(), &()).unwrap()
    });
    assert!(one.summary() == eight.summary());
}

/// The least share of its outer bound that an area of a realistic fleet keeps, in an hour from `first`.
fn least_of_outer(number: usize, first: i32) -> f64 {
    let fleet = Fleet::new(Options {
        mix: Mix::Realistic,
        ..Options::new(380, 1)
    })
    .unwrap();
    let (spec, rows) = (&fleet.areas[number - 1], fleet.periods());
    let area = with_ample_energy(spec, rows).with_profiles(&spec.forecast(1, rows));
    let area = area.unwrap();
    let conditions = Conditions::new(area.forecast.start + PERIOD * first, 4);
    let certified = full(&area.day(&conditions).unwrap()).unwrap();
    let share =
        |period: &Period| slice(period, &[1.0]).area() / period.outer.slice(&[], 0.0).area();
    certified
        .summary()
        .periods
        .iter()
        .map(share)
        .fold(1.0, f64::min)
}

#[test]
fn very_weak_feeders_change_to_a_calm_centre() {
    assert!(least_of_outer(164, 11) > 0.75, "a low centre keeps 0.59");
}

#[test]
fn a_street_mesh_changes_to_a_centre_with_room_at_its_floors() {
    assert!(least_of_outer(250, 16) > 0.87, "a low centre keeps 0.81");
}

/// Always has a core to spare, and notes the threads that it hears from.
#[derive(Default)]
struct Idle(Mutex<HashSet<ThreadId>>);

impl Progress for Idle {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        self.0.lock().unwrap().insert(std::thread::current().id());
        ControlFlow::Continue(())
    }

    fn has_spare_core(&self) -> bool {
        true
    }
}

#[test]
fn a_walk_that_spreads_to_spare_cores_gives_the_same_summary() {
    let area = Area::parse(&synthetic::area(5, 200)).unwrap();
    let conditions = Conditions::new(area.forecast.start, PERIODS);
    let (day, idle) = (area.day(&conditions).unwrap(), Idle::default());
    let [alone, spread] = [&() as &dyn Progress, &idle].map(|progress| {
        let warm = &mut WarmStart::default();
        summarise(&day, &Settings::default(), warm, progress).unwrap()
    });
    assert!(idle.0.lock().unwrap().len() > 1);
    assert!(alone.summary() == spread.summary());
}
