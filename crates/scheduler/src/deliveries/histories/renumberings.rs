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

/// Its two spurs have these numbers.
fn case([mill, town]: [u8; 2], mills_rating: u8) -> String {
    let bus = "1 5 0 0 0 1 1 0 110 1 1.1 0.9";
    format!(
        "mpc.version = '2'; mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; {mill} {bus}; {town} {bus}];
        mpc.gen = [1 0 0 99 -99 1 100 1 99 0; 2 0 0 99 -99 1 100 1 99 0];
        mpc.branch = [1 {mill} 0.01 0.3 0 {mills_rating} 0 0 0 0 1 -360 360; 1 {town} 0.01 0.1 0 90 0 0 0 0 1 -360 360];
        mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 10 0];
        mpc.bus_name = {{'North'; 'Mill'; 'Town'}};"
    )
}

struct Feeder(World, u32);

impl Feeder {
    async fn new() -> Self {
        let mut own = Self(World::new(0).await, 0);
        assert_eq!(own.send(CASE, &case([2, 3], 60)).await, 200);
        own
    }

    async fn send(&mut self, file: &str, text: &str) -> u16 {
        self.1 += 1;
        let name = Name::new(file, Revision::numbered(self.1.into())).to_string();
        let code = self.0.answer(0, (&name, text)).await;
        sleep(Duration::from_secs(2)).await;
        code
    }

    async fn connect_at(&mut self, bus: u8) {
        let text = format!("area,bus,note_n\na,{bus},{}", self.1);
        assert_eq!(self.send("interfaces.csv", &text).await, 200);
    }

    fn is_stranded(&self) -> bool {
        let alarms = format!("{:?}", self.0.deliveries(0).unwrap().refusals());
        alarms.contains("interfaces.csv is in force, but seems to have the numbers")
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_went_ahead_of_a_refused_case_has_an_alarm_until_either_is_mended() {
    for (bus, mends_case) in [(3, true), (3, false), (1, true)] {
        let mut feeder = Feeder::new().await;
        feeder.connect_at(bus).await;
        assert!(!feeder.is_stranded());
        assert_eq!(feeder.send(CASE, &case([3, 2], 0)).await, 422);
        assert_eq!(feeder.is_stranded(), bus == 3);
        match mends_case {
            true => assert_eq!(feeder.send(CASE, &case([3, 2], 60)).await, 200),
            false => feeder.connect_at(2).await,
        }
        assert!(!feeder.is_stranded());
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_has_got_its_old_numbers_back_lets_no_case_in_however_long_that_took() {
    // The area's buses long before the case, and just before it.
    for (early, late, code) in [
        (&[3][..], &[2][..], 422),
        (&[3; 20], &[2], 422),
        (&[3], &[], 422),
        (&[3, 2], &[3], 200),
        (&[3], &[2, 3], 200),
        (&[2; 20], &[3], 200),
    ] {
        for restarts in [false, true] {
            let mut feeder = Feeder::new().await;
            for batch in [early, late] {
                advance(Duration::from_mins(16)).await;
                if restarts {
                    feeder.0.stop(0).await;
                    feeder.0.heal().await;
                }
                for bus in batch {
                    feeder.connect_at(*bus).await;
                }
            }
            let answer = feeder.send(CASE, &case([3, 2], 60)).await;
            assert_eq!(answer, code, "{early:?} {late:?} {restarts}");
        }
    }
}
