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
