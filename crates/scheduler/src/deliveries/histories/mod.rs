//! Seeded histories of two schedulers and the ledger, on a paused clock.
//!
//! A seed fixes the documents and the faults. The order of two schedulers' disk calls may still vary.

mod forecasts;
mod registry;
mod renumberings;
mod world;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use documents::{Name, Revision};
use grid::PERIOD;
use jiff::SignedDuration;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use summary::Digest;
use tokio::time::sleep;

use crate::inputs::CASE;
use crate::inputs::tests::GRID;
use world::{START, World};

const FILES: [&str; 3] = [CASE, "outages.csv", "profiles.csv"];
const STEPS: usize = 60;

#[derive(Clone, Debug)]
struct Paper {
    name: Name,
    text: String,
    is_valid: bool,
}

/// Each file's revisions rise, and no two documents have the same bytes.
fn draw_papers(random: &mut ChaCha8Rng, has_amendments: bool) -> Vec<Paper> {
    let mut papers = Vec::new();
    for file in FILES {
        let mut revision = Revision::numbered(1);
        for place in 0..6 {
            let time = START + PERIOD * place;
            let mut text = match file {
                CASE => GRID.replace(" 10 0;", &format!(" 1{place} 1;")),
                "outages.csv" => format!("element,row,from,until\ngenerator,2,{time},"),
                _ => format!("time,load\n{time},0.5"),
            };
            let is_valid = random.random_bool(0.85);
            text += if is_valid { "\n" } else { "\noops,(" };
            let name = Name::new(file, revision);
            papers.push(Paper {
                name,
                text,
                is_valid,
            });
            revision = match random.random_range(0..8) {
                0..3 if has_amendments => revision.amended(),
                3 => Revision {
                    epoch: revision.epoch + 1,
                    ..Revision::numbered(1)
                },
                _ => Revision {
                    number: revision.number + 1,
                    amendment: 0,
                    ..revision
                },
            };
        }
    }
    papers
}

/// A document that must stand, or be below one that does.
struct Owed {
    name: Name,
    /// The scheduler whose disk alone may have it.
    only_at: Option<usize>,
}

struct History {
    seed: u64,
    random: ChaCha8Rng,
    world: World,
    papers: Vec<Paper>,
    owed: Arc<Mutex<Vec<Owed>>>,
    /// How many answers of each code its senders got.
    codes: Arc<Mutex<BTreeMap<u16, usize>>>,
    backup: registry::Stored,
    /// Whether a scheduler's disk and the registry have been restored.
    restored: [bool; 2],
}

impl History {
    async fn begin(seed: u64, has_amendments: bool) -> Self {
        let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new(seed).await);
        for scheduler in 0..2 {
            world.back_up(scheduler).await;
            world.start(scheduler, SignedDuration::ZERO).await;
        }
        world.registry.state().is_rough = true;
        let backup = world.registry.state().stored.clone();
        Self {
            seed,
            papers: draw_papers(&mut random, has_amendments),
            random,
            world,
            owed: Arc::default(),
            codes: Arc::default(),
            backup,
            restored: [false; 2],
        }
    }

    /// Low revisions tend to go first, since a high one leaves little to test after it.
    fn pick(&mut self, step: usize) -> Paper {
        let file = self.random.random_range(0..FILES.len());
        let place = (step * 6 / STEPS + self.random.random_range(0..4)).clamp(2, 7) - 2;
        self.papers[file * 6 + place].clone()
    }

    fn put(&mut self, scheduler: usize, paper: &Paper) {
        let (owed, codes, own) = (self.owed.clone(), self.codes.clone(), paper.clone());
        let (registry, seed) = (self.world.registry.clone(), self.seed);
        let heard = move |code| {
            *codes.lock().unwrap().entry(code).or_default() += 1;
            let (name, is_valid) = (own.name, own.is_valid);
            let has_it = |it: &ledger::Inputs| revision_of(it, &name.file) >= name.revision;
            match code {
                // An invalid one may get it too, if a higher one came before it was judged.
                200 => {
                    let is_saved = registry.state().made.iter().any(has_it);
                    assert!(is_saved, "seed {seed}: {name} got 200");
                }
                202 => {}
                409 => {
                    let is_above =
                        |it: &ledger::Inputs| revision_of(it, &name.file) > name.revision;
                    let is_passed = registry.state().made.iter().any(is_above);
                    assert!(is_passed, "seed {seed}: {name} got 409");
                }
                _ => assert!(code == 422 && !is_valid, "seed {seed}: {name} got {code}"),
            }
            if is_valid && code < 300 {
                let only_at = (code == 202).then_some(scheduler);
                owed.lock().unwrap().push(Owed { name, only_at });
            }
        };
        (self.world).put(scheduler, (&paper.name.to_string(), &paper.text), heard);
    }

    async fn step(&mut self, step: usize) {
        let (scheduler, paper) = (self.random.random_range(0..2), self.pick(step));
        let ahead = SignedDuration::from_secs(*[-600, 0, 0, 600].choose(&mut self.random).unwrap());
        let world = &mut self.world;
        match self.random.random_range(0..40) {
            0..15 => self.put(scheduler, &paper),
            15..20 => {
                let Paper { name, text, .. } = paper.clone();
                world.drop_in(scheduler, (&name.to_string(), &text));
                let only_at = Some(scheduler);
                let owed = paper.is_valid.then_some(Owed { name, only_at });
                self.owed.lock().unwrap().extend(owed);
            }
            20..22 => world.stop(scheduler).await,
            22..29 => world.start(scheduler, ahead).await,
            29..31 => world.registry.state().is_cut[scheduler] = true,
            31..35 => world.registry.state().is_cut[scheduler] = false,
            35 => world.back_up(scheduler).await,
            36 => self.backup = world.registry.state().stored.clone(),
            37 if !self.seed.is_multiple_of(3) => {
                world.restore(scheduler).await;
                (self.owed.lock().unwrap()).retain(|it| it.only_at != Some(scheduler));
                self.note_restore(0);
            }
            38..40 if self.seed % 3 != 1 => {
                // The manual has every process stopped for this.
                for scheduler in 0..2 {
                    world.stop(scheduler).await;
                }
                world.registry.state().stored = self.backup.clone();
                world.start(scheduler, ahead).await;
                self.note_restore(1);
            }
            _ => {}
        }
        let pause_ms = *[0, 0, 20, 20, 200, 200, 1500, 6000]
            .choose(&mut self.random)
            .unwrap();
        sleep(Duration::from_millis(pause_ms)).await;
    }

    /// Nothing is promised to outlast the loss of both.
    fn note_restore(&mut self, kind: usize) {
        self.restored[kind] = true;
        if self.restored == [true; 2] {
            self.owed.lock().unwrap().clear();
        }
    }

    fn assert_none_is_lost(&self) {
        let (inputs, seed) = (self.world.registry.inputs(), self.seed);
        for Owed { name, only_at } in self.owed.lock().unwrap().iter() {
            let standing = revision_of(&inputs, &name.file);
            assert!(
                standing >= name.revision,
                "seed {seed}: {name} is lost (only at {only_at:?}), and {standing} stands"
            );
        }
    }

    /// The ledger lets no revision fall, so with this no version undoes another.
    fn assert_each_revision_has_its_own_bytes(&self) {
        for version in &self.world.registry.state().made {
            let files = version.files.iter();
            for (file, it) in files.filter(|it| it.1.revision > Revision::FIRST) {
                let (name, seed) = (Name::new(file, it.revision), self.seed);
                let paper = self.papers.iter().find(|it| it.name == name && it.is_valid);
                let digest = paper.map(|it| Digest::of(it.text.as_bytes()));
                assert!(it.digest == digest, "seed {seed}: {name} has other bytes");
            }
        }
    }

    fn assert_the_highest_stand(&self) {
        for scheduler in 0..2 {
            let shared = self.world.deliveries(scheduler).unwrap().shared();
            assert_eq!(shared.version, self.world.registry.inputs());
            for file in FILES {
                let valid = self.papers.iter().filter(|it| it.is_valid);
                if let Some(it) = valid.rev().find(|it| it.name.file == file) {
                    let bytes = shared.set.files.get(file).map(|it| &*it.bytes);
                    let (seed, name) = (self.seed, &it.name);
                    let stands = bytes == Some(it.text.as_bytes());
                    assert!(stands, "seed {seed}: {name} doesn't stand");
                }
            }
        }
    }

    async fn play(mut self) -> BTreeMap<u16, usize> {
        for step in 0..STEPS {
            self.step(step).await;
        }
        self.world.heal().await;
        self.assert_none_is_lost();
        // Then every document comes, or comes again, in any order.
        let mut papers = self.papers.clone();
        papers.shuffle(&mut self.random);
        for paper in papers {
            let scheduler = self.random.random_range(0..2);
            self.put(scheduler, &paper);
        }
        self.world.heal().await;
        self.assert_each_revision_has_its_own_bytes();
        self.assert_the_highest_stand();
        for scheduler in 0..2 {
            self.world.stop(scheduler).await;
        }
        self.codes.lock().unwrap().clone()
    }
}

fn revision_of(inputs: &ledger::Inputs, file: &str) -> Revision {
    (inputs.files.get(file)).map_or(Revision::FIRST, |it| it.revision)
}

/// `HISTORIES=2000` plays more.
async fn play_histories(has_amendments: bool) {
    let count = std::env::var("HISTORIES").map_or(48, |it| it.parse().unwrap());
    let mut codes = BTreeMap::<_, usize>::new();
    for seed in 0..count {
        for (code, count) in History::begin(seed, has_amendments).await.play().await {
            *codes.entry(code).or_default() += count;
        }
    }
    println!("answers: {codes:?}");
    assert_eq!(Vec::from_iter(codes.into_keys()), [200, 202, 409, 422]);
}

#[tokio::test(start_paused = true)]
async fn the_same_documents_give_the_same_files_and_none_that_was_taken_is_lost() {
    play_histories(false).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_those_with_amendments() {
    play_histories(true).await;
}
