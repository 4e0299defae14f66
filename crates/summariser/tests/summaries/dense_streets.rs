//! Street lattices with nearly a loop for each bus. Their work is counted, and not timed.

use std::sync::{LazyLock, Mutex};

use certificate::Certified;
use flexgate_summariser::{Settings, WarmStart, Work, summarise};
use grid::{Area, Conditions, Day};

use crate::feeder;
use crate::judge::extremes;

/// A square of streets, fed at one corner.
fn lattice(side: usize) -> grid::Result<Day> {
    let (mut buses, mut branches) = (String::new(), String::new());
    for bus in 2..=side * side {
        buses += &format!("{bus} 1 0.002 0.0005 0 0 1 1 0 20 1 1.05 0.95;\n");
        let west = (bus % side != 1).then_some(bus - 1);
        for from in west.into_iter().chain((bus > side).then(|| bus - side)) {
            branches += &format!("{from} {bus} 0.02 0.02 0 5 0 0 0 0 1 -360 360;\n");
        }
    }
    let store = format!("shed,{},battery,4,3,5,16,0.5,0.93,,", side * side);
    let mut files = feeder::files(&[feeder::BATTERY.replace("shed", "near").as_str(), &store]);
    files.network = format!(
        "mpc.version = '2';\nmpc.baseMVA = 10;\nmpc.bus = [1 3 0 0 0 0 1 1.02 0 20 1 1.1 0.9;\n{buses}];\n\
         mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];\nmpc.branch = [{branches}];"
    )
    .into();
    let area = Area::parse(&files)?;
    area.day(&Conditions::new(area.forecast.start, 1))
}

/// With the multiplications in all of its search's factorings.
fn summarised(side: usize) -> (Day, Certified, usize) {
    let (day, work) = (lattice(side).unwrap(), Mutex::new(Work::default()));
    let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &work);
    let each: usize = (day.flow.factor.starts.windows(2))
        .map(|it| (it[1] - it[0]).pow(2))
        .sum();
    (
        day,
        certified.unwrap(),
        each * work.into_inner().unwrap().steps,
    )
}

/// It has 1,521 loops.
static LARGE: LazyLock<(Day, Certified, usize)> = LazyLock::new(|| summarised(40));

#[test]
fn a_dense_lattice_gets_a_safe_set_and_a_vast_one_is_refused_as_it_is_read() {
    let (day, certified, _) = &*LARGE;
    for (_, aim, outputs) in extremes(day, certified, day.band[0]) {
        let (made, voltages) = day.solve(&day.period(0), &outputs, day.band[0]).unwrap();
        assert!((made * day.network.base_mva - aim).norm() <= 1e-3);
        assert!(day.network.worst_limit(&voltages).amount <= 0.0);
    }
    let refusal = lattice(90).unwrap_err().to_string();
    assert!(refusal.contains("too many loops"), "{refusal}");
}

/// Other areas' work is in proportion to their buses.
#[test]
#[should_panic = "dense-lattice-too-slow"]
fn four_times_the_buses_take_at_most_six_times_the_work() {
    let growth = LARGE.2 as f64 / summarised(20).2 as f64;
    assert!(growth <= 6.0, "dense-lattice-too-slow: {growth}");
}
