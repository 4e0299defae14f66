//! The rows in force mean their sender's elements, through any renumbering, stop or cut.

use std::time::Duration;

use documents::{Document, Name, Revision};
use grid::testing::feeds::{Feed, Step, history, listed};
use jiff::SignedDuration;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tokio::time::{advance, sleep};

use super::world::World;
use crate::deliveries::RULES;
use crate::inputs::CASE;

const FEEDS: [Feed; 3] = [
    Feed {
        file: "outages.csv",
        is_by_rows: true,
        write: |export, intent| {
            let rows = listed(intent)
                .map(|(it, day)| format!("branch,{},2028-01-0{day}T00:00Z,", export.rows[it]));
            ("element,row,from,until", rows.collect())
        },
    },
    Feed {
        file: "contingencies.csv",
        is_by_rows: false,
        write: |export, intent| {
            let rows =
                listed(intent).map(|(it, n)| format!("c{n},branch,bus:1-{}", export.buses[it]));
            ("contingency,element,row", rows.collect())
        },
    },
    Feed {
        file: "interfaces.csv",
        is_by_rows: false,
        write: |export, _| {
            let rows = ["a", "b", "c"].iter().zip(export.buses);
            (
                "area,bus",
                rows.map(|(it, bus)| format!("{it},{bus}")).collect(),
            )
        },
    },
];

async fn play(seed: u64) {
    let (mut world, steps) = (World::new(seed).await, history(seed, CASE, &FEEDS));
    let (mut random, mut scheduler, mut found) = (ChaCha8Rng::seed_from_u64(seed), 0, Vec::new());
    for (number, step) in (1..).zip(&steps) {
        match step {
            Step::Send(files) => {
                let name = |file: &str| Name::new(file, Revision::numbered(number));
                let all = files.iter();
                let all =
                    all.map(|(file, it)| Document::new(name(file), it.as_bytes(), world.now()));
                let mut all = Vec::from_iter(all);
                RULES.bind(&mut all);
                match world.deliveries(scheduler) {
                    Some(running) => running.desk.kept.keep(all).await.unwrap(),
                    None => found.extend(all),
                }
            }
            Step::Pause(pause) if pause.as_secs() < 60 => sleep(*pause).await,
            Step::Pause(pause) => {
                advance(*pause).await;
                scheduler = random.random_range(0..2);
            }
            Step::Stop if random.random() => world.stop(scheduler).await,
            Step::Stop => world.registry.state().is_cut[scheduler] = true,
            Step::Start => {
                if world.deliveries(scheduler).is_none() {
                    world.find(scheduler, std::mem::take(&mut found)).await;
                }
                world.registry.state().is_cut[scheduler] = false;
                world.start(scheduler, SignedDuration::ZERO).await;
            }
            Step::Expect(sets) => {
                sleep(Duration::from_secs(15)).await;
                let deliveries = world.deliveries(scheduler).unwrap();
                let (shared, refusals) = (deliveries.shared(), deliveries.refusals());
                let stands = |(file, text): &(&str, String)| {
                    (shared.set.files.get(*file)).is_some_and(|it| *it.bytes == *text.as_bytes())
                };
                assert!(
                    sets.iter().any(|it| it.iter().all(stands))
                        && (sets.len() > 1 || refusals.is_empty()),
                    "seed {seed}: {refusals:#?} after {:#?}",
                    &steps[(number as usize).saturating_sub(14)..number as usize]
                );
            }
        }
    }
    for scheduler in 0..2 {
        world.stop(scheduler).await;
    }
}

/// `HISTORIES=2000` plays more.
#[tokio::test(start_paused = true)]
async fn every_row_keeps_its_meaning_and_nothing_is_refused_needlessly() {
    for seed in 0..std::env::var("HISTORIES").map_or(24, |it| it.parse().unwrap()) {
        play(seed).await;
    }
}
