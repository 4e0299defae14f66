//! What the generator promises: valid, feasible and hard areas, and ties that match.

use std::collections::BTreeMap;
use std::path::Path;

use flexgate_synthetic::{AreaKind, AreaSpec, Fleet, Mix, Options, events};
use grid::table::Table;
use grid::{Area, AreaFiles, Complex, Conditions, Day, Flexible, Kind, Limit, Period};

fn small(areas: usize, seed: u64) -> Fleet {
    Fleet::new(Options {
        buses: 30..=200,
        ..Options::new(areas, seed)
    })
    .unwrap()
}

fn written(fleet: &Fleet) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    fleet
        .write(&events::storm(fleet), folder.path(), &|| ())
        .unwrap();
    folder
}

/// Each tie's two ends: the area, the branch's row, and whether it is closed.
fn ties(folder: &Path) -> BTreeMap<String, Vec<(String, usize, bool)>> {
    let table = Table::parse(
        "ties.csv",
        &std::fs::read(folder.join("ties.csv")).unwrap(),
        &["tie"],
    )
    .unwrap();
    let mut ties = BTreeMap::<_, Vec<_>>::new();
    for row in table.rows() {
        let end = (
            row.text("area").to_owned(),
            row.whole_number("branch").unwrap() as usize,
            row.text("closed") == "1",
        );
        ties.entry(row.text("tie").to_owned())
            .or_default()
            .push(end);
    }
    ties
}

/// The limits that a dispatch breaks, or `None` if the voltage collapses.
fn broken(
    day: &Day,
    period: &Period,
    voltage: f64,
    output: impl Fn(usize, &Flexible) -> Complex,
) -> Option<Vec<Limit>> {
    let outputs: Vec<Complex> = day
        .devices
        .iter()
        .enumerate()
        .map(|(at, device)| output(at, device))
        .collect();
    let mut voltages = day.flow.cold_start();
    day.flow
        .solve(&day.injections(period, &outputs), voltage, &mut voltages)?;
    Some(
        day.network
            .excesses(&voltages)
            .filter(|it| it.amount > 0.0)
            .map(|it| it.limit)
            .collect(),
    )
}

#[test]
fn every_area_has_a_feasible_day_under_any_forecast_and_tie_state() {
    has_feasible_days(&small(24, 5), Kind::is_store);
}

#[test]
fn so_has_every_other_kind_with_its_batteries_idle() {
    for kind in AreaKind::all() {
        let options = Options {
            mix: Mix::Only(kind),
            buses: 30..=300,
            ..Options::new(4, 6)
        };
        has_feasible_days(&Fleet::new(options).unwrap(), |kind| kind == Kind::Charger);
    }
}

/// Checks the dispatch in which some kinds of device follow their plans, and the rest are off.
fn has_feasible_days(fleet: &Fleet, on_plan: fn(Kind) -> bool) {
    let folder = written(fleet);
    let ends: Vec<_> = ties(folder.path()).into_values().flatten().collect();
    for spec in &fleet.areas {
        let rows: Vec<usize> = ends
            .iter()
            .filter(|end| end.0 == spec.id)
            .map(|end| end.1)
            .collect();
        let area = Area::read(&folder.path().join("areas").join(&spec.id)).unwrap();
        for state in 0..4_u64 {
            let area = area.with_profiles(&spec.forecast(state, 200)).unwrap();
            let mut conditions = Conditions::new(area.forecast.start, 200);
            conditions.branches = rows
                .iter()
                .zip(0..)
                .map(|(&row, bit)| (row, state >> bit & 1 == 1))
                .collect();
            let day = area.day(&conditions).unwrap();
            for (period, voltage) in
                (0..200).flat_map(|period| day.band.map(|voltage| (day.period(period), voltage)))
            {
                let no_sun = |at: usize, device: &Flexible| {
                    period.plan[at] * f64::from(on_plan(device.kind))
                };
                assert_eq!(
                    broken(&day, &period, voltage, no_sun),
                    Some(Vec::new()),
                    "{}",
                    spec.id
                );
            }
        }
    }
}

#[test]
fn voltages_and_currents_bind_both_ways_in_most_periods() {
    let (mut periods, mut counts) = (0, [0; 4]);
    for seed in 0..12 {
        let area = Area::parse(&AreaSpec::new(seed, 500 + 100 * seed as usize).files(96)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        for period in (0..96).step_by(4).map(|period| day.period(period)) {
            for (side, outputs) in [&period.p_min, &period.p_max].into_iter().enumerate() {
                let limits = broken(&day, &period, day.middle_voltage(), |at, _| {
                    outputs[at].into()
                })
                .unwrap();
                counts[2 * side] +=
                    usize::from(limits.iter().any(|it| matches!(it, Limit::Current(_))));
                counts[2 * side + 1] +=
                    usize::from(limits.iter().any(|it| !matches!(it, Limit::Current(_))));
            }
            periods += 1;
        }
    }
    assert!(
        counts.iter().all(|count| 2 * count > periods),
        "{counts:?} of {periods}"
    );
}

#[test]
fn an_area_has_exactly_the_buses_asked_for_and_loops_only_if_meshed() {
    for (seed, buses) in (0..).zip([30, 31, 47, 120, 121, 500, 3000, 3001, 30_000]) {
        let mut spec = AreaSpec::new(seed, buses);
        spec.meshed = seed % 2 == 1;
        let area = Area::parse(&spec.files(1)).unwrap();
        let network = area
            .day(&Conditions::new(area.forecast.start, 1))
            .unwrap()
            .network;
        assert_eq!(
            (network.buses.len(), network.loops() > 0),
            (buses, spec.meshed)
        );
    }
}

#[test]
fn a_tie_is_one_section_in_two_networks_and_fed_by_one() {
    let folder = written(&small(8, 2));
    let ties = ties(folder.path());
    assert!(!ties.is_empty());
    for ends in ties.values() {
        let section = |(id, row, _): &(String, usize, bool)| {
            let area = Area::read(&folder.path().join("areas").join(id)).unwrap();
            let behind = area.devices_behind(*row).unwrap();
            let devices = area
                .devices
                .iter()
                .filter(|device| behind.contains(&device.id));
            devices
                .map(|device| (device.id.clone(), device.power, device.energy_max))
                .collect::<Vec<_>>()
        };
        assert!(ends.len() == 2 && ends[0].2 != ends[1].2 && section(&ends[0]).len() >= 3);
        assert_eq!(section(&ends[0]), section(&ends[1]));
    }
}

#[test]
fn a_full_fleet_has_forty_uneven_operators_and_a_quarter_meshed() {
    let fleet = Fleet::new(Options::new(380, 1)).unwrap();
    let mut sizes = BTreeMap::<&str, usize>::new();
    fleet
        .areas
        .iter()
        .for_each(|area| *sizes.entry(&area.operator).or_default() += 1);
    assert!(sizes.len() == 40 && sizes["op01"] > 20 * sizes["op40"]);
    assert!((70..120).contains(&fleet.areas.iter().filter(|area| area.meshed).count()));
}

#[test]
fn a_realistic_fleet_has_every_kind_in_its_share() {
    let options = Options {
        mix: Mix::Realistic,
        ..Options::new(200, 3)
    };
    let areas = Fleet::new(options).unwrap().areas;
    let count = |kind| areas.iter().filter(|area| area.kind == kind).count();
    let counts: Vec<usize> = AreaKind::all().map(count).collect();
    assert_eq!(counts, [0, 110, 48, 8, 6, 6, 6, 12, 4, 0, 0, 0]);
}

#[test]
fn each_kind_is_hard_in_its_own_way() {
    let day = |kind: AreaKind| {
        let files = AreaSpec::of_kind(kind, 4, 1200).files(96);
        assert!(
            files
                .settings
                .starts_with(format!("# kind: {} ", kind.name()).as_bytes())
        );
        let area = Area::parse(&files).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        assert_eq!(day.network.buses.len(), 1200);
        day
    };
    let highest_on_plan = |day: &Day| {
        let noon = day.period(16);
        let (_, voltages) = day.solve(&noon, &noon.plan, day.band[1]).unwrap();
        voltages.iter().map(|it| it.norm()).fold(0.0, f64::max)
    };
    assert_eq!(day(AreaKind::Radial).network.loops(), 0);
    assert!(day(AreaKind::Rings).network.loops() > 8);
    assert!(day(AreaKind::CityMesh).network.loops() > 80);
    assert!(highest_on_plan(&day(AreaKind::WeakFeeders)) > 1.15);
    assert_eq!(day(AreaKind::WideBand).band, [0.99, 1.05]);
    let long = day(AreaKind::LongLv);
    let rated = long.network.branches.iter().filter(|it| it.is_rated());
    assert!(rated.count() < 600);
    assert!(highest_on_plan(&long) > 1.15, "{}", highest_on_plan(&long));
    let mixed = day(AreaKind::MixedStores);
    let full = (mixed.stores.iter()).filter(|it| it.energy > 0.0 && it.energy == it.energy_max[0]);
    assert!(full.count() > 10);
}

#[test]
fn a_seed_decides_the_files_and_a_used_folder_is_left_alone() {
    let files =
        |folder: &tempfile::TempDir| AreaFiles::read(&folder.path().join("areas/a002")).unwrap();
    let folder = written(&small(3, 7));
    assert_eq!(files(&folder), files(&written(&small(3, 7))));
    assert_ne!(files(&folder), files(&written(&small(3, 8))));
    let again = small(3, 8);
    assert!(
        again
            .write(&events::storm(&again), folder.path(), &|| ())
            .unwrap_err()
            .to_string()
            .contains("isn't empty")
    );
}
