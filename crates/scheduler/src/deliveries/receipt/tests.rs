//! Two folders and a registry, with no I/O.

use std::time::{Duration, UNIX_EPOCH};

use rand::{Rng, SeedableRng};

use super::*;

const NAME: &str = "outages.csv";

#[derive(Clone, Default)]
struct Scheduler {
    receipt: Option<Receipt>,
    /// What its folder holds, and the sender's date.
    file: Option<(u32, u64)>,
    seen: Option<Sighting>,
    /// How far its own clock is ahead.
    ahead_s: u64,
}

fn digest(content: u32) -> Option<Digest> {
    Some(Digest::of(&content.to_le_bytes()))
}

fn arrival(file: &File, at: SystemTime, was_watched: bool) -> Arrival {
    let way = if was_watched {
        Way::Watched
    } else {
        Way::Found
    };
    Arrival {
        stamp: file.delivered,
        ..Arrival::at(inbox::Content::of(&file.bytes), way, at)
    }
}

impl Scheduler {
    fn now(&self, second: u64) -> Now {
        let own = UNIX_EPOCH + Duration::from_secs(second + self.ahead_s);
        Now(Timestamp::from_second(second as i64).unwrap(), own)
    }

    fn get(&mut self, (content, made): (u32, u64), second: u64, was_watched: bool, is_new: bool) {
        let (bytes, delivered) = (content.to_le_bytes().into(), self.now(made).1);
        let (file, at) = (File::new(bytes, delivered), self.now(second).1);
        let (arrival, last) = (arrival(&file, at, was_watched), self.receipt.as_ref());
        self.receipt = Some(Receipt::of_file(
            &file,
            arrival,
            last,
            self.seen,
            is_new.then_some(at),
        ));
        self.file = Some((content, made));
    }

    fn sync(&mut self, registry: &mut Version, second: u64) -> Option<Order> {
        let now = self.now(second);
        self.seen = (registry.files.get(NAME)).map(|it| Sighting {
            dated: it.dated,
            at: now.1,
        });
        let receipt = self.receipt.as_mut()?;
        receipt.fix_date(now);
        if receipt.order(NAME, registry, now) == Order::Later {
            let saved = registry.files.entry(NAME.into()).or_default();
            let prefix = |it: Digest| u64::from_be_bytes(*it.0.first_chunk().unwrap());
            saved.former.extend(saved.digest.map(prefix));
            (saved.digest, saved.dated) = (receipt.digest, receipt.date(now));
        }
        receipt.settle(NAME, registry, now);
        Some(receipt.order(NAME, registry, now))
    }
}

#[test]
fn the_last_delivery_wins_whatever_is_cut_off_restored_or_replaced() {
    for seed in 0..2000 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut schedulers = [0, 7200].map(|ahead_s| Scheduler {
            ahead_s,
            ..Scheduler::default()
        });
        let (mut backups, mut registry, mut last) = (schedulers.clone(), Version::default(), None);
        for second in 1..40 {
            let (which, step) = (random.random_range(0..2), random.random_range(0..8));
            // What only one disk holds is lost with that disk.
            if step > 4 || second == 39 {
                for at in [which, 1 - which] {
                    schedulers[at].sync(&mut registry, second);
                }
                let in_force = registry.files.get(NAME).and_then(|it| it.digest);
                assert_eq!(in_force, last.and_then(digest), "seed {seed}");
            }
            let scheduler = &mut schedulers[which];
            match step {
                0 | 1 => {
                    let content = *last.insert(random.random_range(0..4));
                    scheduler.get((content, second), second, true, false);
                }
                2 => scheduler.get(
                    (*last.insert(100 + second as u32), second),
                    second,
                    false,
                    false,
                ),
                3 => drop(scheduler.sync(&mut registry, second)),
                4 => backups[which] = scheduler.clone(),
                _ => {
                    let is_new = step == 7;
                    *scheduler = backups[which].clone();
                    scheduler.receipt.take_if(|_| is_new);
                    if let Some((content, made)) = scheduler.file {
                        let made = if random.random() { made } else { second };
                        scheduler.get((content, made), second, false, is_new);
                    }
                }
            }
        }
    }
}

/// Has had 1 and then 2, at those tens of seconds.
fn settled() -> (Scheduler, Version) {
    let (mut scheduler, mut registry) = <(Scheduler, Version)>::default();
    for (content, second) in [(1, 10), (2, 20)] {
        scheduler.get((content, second), second, true, false);
        scheduler.sync(&mut registry, second);
    }
    (scheduler, registry)
}

#[test]
fn what_may_be_an_old_copy_is_neither_taken_nor_passed_over() {
    use Order::*;
    for (file, was_watched, is_new, order) in [
        ((1, 30), true, false, Same),
        ((3, 15), true, false, Same),
        ((1, 10), true, false, Conflict),
        ((3, 30), false, false, Same),
        ((1, 30), false, false, Conflict),
        ((3, 15), false, false, Conflict),
        ((3, 30), false, true, Conflict),
        ((3, 15), false, true, Earlier),
        ((1, 30), false, true, Earlier),
    ] {
        let (mut scheduler, mut registry) = settled();
        scheduler.receipt.take_if(|_| is_new);
        scheduler.get(file, 30, was_watched, is_new);
        let found = scheduler.sync(&mut registry, 31);
        assert_eq!(found, Some(order), "{file:?} {was_watched} {is_new}");
    }
}

#[test]
fn a_registry_that_is_restored_gets_the_last_delivery_again() {
    let (mut scheduler, mut registry) = settled();
    let mut backup = registry.clone();
    scheduler.get((1, 30), 30, true, false);
    scheduler.sync(&mut registry, 30);
    scheduler.sync(&mut backup, 40);
    assert_eq!(backup, registry);
}

#[test]
fn a_date_in_the_future_holds_up_no_delivery() {
    let (mut scheduler, mut registry) = settled();
    registry.files.get_mut(NAME).unwrap().dated = scheduler.now(1 << 20).0;
    scheduler.sync(&mut registry, 25);
    scheduler.get((1, 30), 30, true, false);
    assert_eq!(scheduler.sync(&mut registry, 31), Some(Order::Same));
}

#[test]
fn a_file_that_came_in_a_pause_is_older_than_what_is_learnt_on_waking() {
    let ((_, mut registry), mut paused) = (settled(), Scheduler::default());
    paused.sync(&mut registry, 22);
    paused.get((3, 19), 19, true, false);
    assert_eq!(paused.sync(&mut registry, 22), Some(Order::Earlier));
}

#[test]
fn a_file_that_was_overtaken_before_the_registry_had_it_does_not_come_back_with_a_backup() {
    let (mut registry, [mut one, mut other]) = (Version::default(), <[Scheduler; 2]>::default());
    one.get((1, 1), 1, false, false);
    other.get((2, 2), 2, true, false);
    other.sync(&mut registry, 3);
    assert_eq!(one.sync(&mut registry, 4), Some(Order::Earlier));
    one.get((3, 5), 5, true, false);
    one.sync(&mut registry, 6);
    one.get((1, 7), 7, false, false);
    assert_eq!(one.sync(&mut registry, 8), Some(Order::Conflict));
}

#[test]
fn a_return_to_a_former_file_whose_receipt_is_lost_raises_an_alarm() {
    let (mut registry, mut scheduler) = (Version::default(), Scheduler::default());
    for second in 1..=2 {
        scheduler.get((second as u32, second), second, true, false);
        scheduler.sync(&mut registry, second);
    }
    let (bytes, at) = (1_u32.to_le_bytes().into(), scheduler.now(3).1);
    let (delivered, was_watched, since) = (at, false, Some(scheduler.now(0).1));
    let file = File::new(bytes, delivered);
    let arrival = arrival(&file, at, was_watched);
    scheduler.receipt = Some(Receipt::of_file(&file, arrival, None, None, since));
    assert_eq!(scheduler.sync(&mut registry, 4), Some(Order::Conflict));
}

#[test]
fn a_file_that_was_replaced_unseen_does_not_come_back_with_a_backup() {
    let (mut scheduler, mut registry) = settled();
    scheduler.get((4, 40), 40, false, false);
    assert_eq!(scheduler.sync(&mut registry, 41), Some(Order::Same));
    scheduler.get((5, 50), 50, true, false);
    scheduler.sync(&mut registry, 51);
    scheduler.get((3, 30), 60, true, false);
    assert_eq!(scheduler.sync(&mut registry, 61), Some(Order::Conflict));
}

#[test]
fn an_old_copy_of_the_file_in_force_overrules_no_delivery_on_its_way() {
    for (made, in_force) in [(19, 3), (31, 2)] {
        let ((mut restored, mut registry), mut other) = (settled(), Scheduler::default());
        other.get((3, 30), 30, true, false);
        restored.get((2, made), 31, true, false);
        restored.sync(&mut registry, 32);
        other.sync(&mut registry, 33);
        assert_eq!(registry.files[NAME].digest, digest(in_force));
    }
}
