//! The same documents give the same inputs, in any order and through any stop or retry.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plant::{Plant, at};
use super::*;

const DOCUMENTS: u64 = 24;
const ORDERS: usize = 4;

/// All that the documents decide. The running period's row is one that the highest forecast may have dropped.
#[derive(Clone, Debug, PartialEq)]
struct Outcome {
    mill: [f64; 2],
    outages: Vec<String>,
    meter: f64,
    stores: [Option<f64>; 2],
    feeder: Option<String>,
}

/// They come in rising revision, so the outcome follows by the manual's rules alone.
fn documents(random: &mut ChaCha8Rng) -> (Vec<(String, String)>, Outcome) {
    let mut outcome = Outcome {
        mill: [1.0; 2],
        outages: Vec::new(),
        meter: 1.0,
        stores: [Some(1.0); 2],
        feeder: None,
    };
    let (mut read_at, mut metered_at, mut all) = ([-6.0; 2], -6.0, Vec::new());
    for revision in 100..100 + DOCUMENTS {
        let (figure, minutes) = (
            revision as f64 / 128.0,
            f64::from(random.random_range(-8..-2)),
        );
        let (time, choice) = (at(0, minutes), random.random_range(0..2));
        let (file, text) = match random.random_range(0..5) {
            0 => {
                outcome.mill[choice..].fill(figure);
                let rows = (choice as i32..30).map(|it| format!("\n{},{figure},0", at(it, 0.0)));
                (
                    "profiles",
                    format!("time,mill,sun{}", String::from_iter(rows)),
                )
            }
            1 => {
                outcome.outages = vec!["farm".to_owned(); choice];
                ("outages", format!("id\n{}", outcome.outages.concat()))
            }
            2 => {
                if minutes >= metered_at {
                    (metered_at, outcome.meter) = (minutes, figure);
                }
                ("meter", format!("time,p_mw,q_mvar\n{time},{figure},0"))
            }
            3 => {
                if minutes >= read_at[choice] {
                    (read_at[choice], outcome.stores[choice]) = (minutes, Some(figure));
                }
                (
                    "charge",
                    format!("time,id,mwh\n{time},{},{figure}", ["a", "b"][choice]),
                )
            }
            _ => {
                let feeder = outcome.feeder.insert(["a", "b"][choice].into());
                ("ties", format!("time,tie,feeder\n{time},k,{feeder}"))
            }
        };
        all.push((format!("{file}@{revision}.csv"), text));
        if ["profiles", "meter", "charge"].contains(&file) && random.random_bool(0.2) {
            all.push((format!("{file}@{revision}.1.csv"), "time,cut".into()));
        }
    }
    (all, outcome)
}

fn outcome(plant: &Plant) -> Outcome {
    let (station, now) = (&plant.rig.station, plant.rig.in_force());
    let inputs = now.value.as_ref().unwrap();
    let recall = station.step(State::record).recall;
    let model = recall.model(inputs, at(0, 0.0), |_| true).unwrap();
    let mill = model.area.forecast.series("mill", at(0, 0.0), 2).unwrap();
    let (case, _) = station
        .step(|it| it.open_case(&plant.registry, None))
        .unwrap();
    Outcome {
        mill: mill.unwrap().try_into().unwrap(),
        outages: inputs.outages.iter().cloned().collect(),
        meter: station.metered(&plant.registry).unwrap().base[0],
        stores: ["a", "b"].map(|it| case.conditions.stores.get(it).copied()),
        feeder: station
            .step(State::queued_switches)
            .pop()
            .map(|it| it.feeder),
    }
}

#[test]
fn the_same_documents_give_the_same_inputs() {
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (all, expected) = documents(&mut random);
        for order in 0..ORDERS {
            let mut plant = Plant::new([1.0; 2], [0.0; 2]);
            plant.add_tie();
            plant.run_unwatched(at(0, -1.0));
            plant.registry.start = at(1, 0.0);
            plant.study();
            let retries = all.iter().filter(|_| random.random_bool(0.3));
            let mut sent = Vec::from_iter(retries.chain(&all));
            sent.shuffle(&mut random);
            for (name, text) in sent {
                match random.random_range(0..3) {
                    0 => plant.rig.put_as(name, text),
                    1 => drop(
                        plant
                            .rig
                            .keep(name.parse().unwrap(), text, SystemTime::now()),
                    ),
                    _ => drop(plant.rig.send(name, text)),
                }
                match random.random_range(0..12) {
                    0 => plant.start(),
                    1 => drop(plant.rig.guard()),
                    2 => drop(plant.rig.study(&plant.registry)),
                    _ => {}
                }
            }
            plant.rig.study(&plant.registry);
            take_in(&plant.rig.station);
            assert_eq!(outcome(&plant), expected, "seed {seed}, order {order}");
        }
    }
}

/// The mill's rating may be restated, with a forecast in the new unit. Other forecasts may come late.
/// It gives the documents as they arrive, and the running period's megawatts as the sender means them.
fn restatements(random: &mut ChaCha8Rng, plant: &Plant) -> (Vec<(String, String)>, f64) {
    let (devices, settings) = (plant.rig.read("devices.csv"), plant.rig.read("area.toml"));
    let (mut rating, mut running) = (1.0, 1.0);
    let (mut all, mut late) = (Vec::new(), Vec::new());
    for revision in 100..108 {
        let kind = random.random_range(0..6);
        if kind == 0 {
            rating = [0.25, 0.5, 2.0][random.random_range(0..3)];
            let text = devices.replace("load,1,", &format!("load,{rating},"));
            all.push((format!("devices@{revision}.csv"), text));
        } else if kind == 1 {
            all.push((
                format!("area@{revision}.toml"),
                format!("{settings}\n# {revision}"),
            ));
        }
        // With so few figures, some forecasts repeat the bytes of earlier ones.
        let first = i32::from(revision >= 106 || random.random_bool(0.2));
        if first == 0 {
            running = [1.25, 1.5][random.random_range(0..2)];
        }
        let share = |period| if period == 0 { running } else { 1.0 } / rating;
        let rows = (first..30).map(|it| format!("\n{},{},0", at(it, 0.0), share(it)));
        let text = format!("time,mill,sun{}", String::from_iter(rows));
        let is_late = kind != 0 && revision < 107 && random.random_bool(0.5);
        if is_late { &mut late } else { &mut all }.push((format!("profiles@{revision}.csv"), text));
    }
    late.shuffle(random);
    all.extend(late);
    (all, running)
}

#[test]
fn a_late_forecast_means_the_megawatts_that_it_would_in_order() {
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.forecast(-1);
        plant.registry.start = at(1, 0.0);
        plant.study();
        let (all, expected) = restatements(&mut random, &plant);
        for (name, text) in &all {
            plant.rig.put_as(name, text);
            plant.rig.guard();
            if random.random_bool(0.15) {
                plant.start();
                plant.rig.study(&plant.registry);
            }
        }
        let (now, record) = (plant.rig.in_force(), plant.rig.station.step(State::record));
        let model = record
            .recall
            .model(now.value.as_ref().unwrap(), at(0, 0.0), |_| true);
        let Ok(area) = model.map(|it| it.area) else {
            // Every forecast for the figures in between may have been retired.
            let restated = all.iter().filter(|it| it.0.starts_with("devices"));
            assert!(restated.count() > 1, "seed {seed}: a needless hold");
            continue;
        };
        let share = area
            .forecast
            .series("mill", at(0, 0.0), 1)
            .unwrap()
            .unwrap()[0];
        let mill = area.devices.iter().find(|it| it.id == "mill").unwrap();
        let names = Vec::from_iter(all.iter().map(|it| &it.0));
        let found = (mill.power.re * share).abs();
        assert!(
            (found - expected).abs() < 1e-9,
            "seed {seed}: {found} MW for {expected}, after {names:?}"
        );
    }
}

#[test]
fn a_long_forecast_outlasts_any_model_that_keeps_its_figures() {
    let rows = |periods| {
        let rows = (0..periods).map(|it| format!("\n{},1,0", at(it, 0.0)));
        format!("time,mill,sun{}", String::from_iter(rows))
    };
    for (file, old, new, is_long) in [
        ("area.toml", "id", "# A new price.\nid", true),
        ("devices.csv", "battery,2,", "battery,1.5,", true),
        ("network.m", "0.002 0 2", "0.002 0 3", true),
        ("devices.csv", "load,1,", "load,0.5,", false),
    ] {
        let mut plant = Plant::new([1.0; 2], [0.0; 2]);
        plant.rig.put("profiles.csv", &rows(60));
        plant
            .rig
            .put(file, &plant.rig.read(file).replacen(old, new, 1));
        plant.rig.put("profiles.csv", &rows(4));
        plant.registry.start = at(40, 0.0);
        for _ in 0..2 {
            plant.rig.study(&plant.registry);
            take_in(&plant.rig.station);
            let periods = plant
                .rig
                .in_force()
                .value
                .as_ref()
                .unwrap()
                .area
                .forecast
                .periods;
            assert_eq!(periods == 60, is_long, "{new}");
            plant.start();
        }
    }
}

#[test]
fn no_restart_or_loss_of_state_changes_an_answer_a_refusal_or_a_meter_row() {
    for seed in 0..4 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut all, _) = documents(&mut random);
        all.retain(|it| !it.0.starts_with("ties"));
        all.shuffle(&mut random);
        let mut twins = [(); 2].map(|()| Plant::new([1.0; 2], [0.0; 2]));
        for plant in &mut twins {
            plant.run_unwatched(at(0, -1.0));
        }
        let mut ids = Vec::new();
        for (name, text) in &all {
            for Plant { rig, .. } in &twins {
                rig.put_as(name, text);
            }
            ids.push(Document::new(name.parse().unwrap(), text.as_bytes(), SystemTime::now()).id);
            let disturbed = &mut twins[1];
            if random.random_bool(0.5) {
                fs::remove_dir_all(disturbed.rig.folder.path().join("state")).unwrap();
            }
            disturbed.start();
            disturbed.rig.study(&disturbed.registry);
            take_in(&disturbed.rig.station);
            let [calm, disturbed] = twins.each_ref().map(|it| {
                let (station, holdings) = (&it.rig.station, it.rig.station.kept.holdings());
                let verdicts = Vec::from_iter(ids.iter().map(|it| holdings.is_accepted(it)));
                let refused = Vec::from_iter(it.rig.in_force().refused.keys().cloned());
                ((verdicts, refused), station.meter_log.history())
            });
            assert_eq!(calm.0, disturbed.0, "seed {seed}, {name}");
            assert!(calm.1.has_same_rows(&disturbed.1), "seed {seed}, {name}");
        }
    }
}
