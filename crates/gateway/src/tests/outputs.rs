use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::wire::Application;
use crate::wire::asdu::{Asdu, Value};
use crate::wire::tests::bytes;

fn drain(master: &mut Outstation, now: Instant) -> Vec<Asdu> {
    std::iter::from_fn(|| master.give(now)).collect()
}

/// Copies answer late, fail and take over, the gateway is paused, and the master reads in fits.
#[test]
fn an_output_is_sent_as_valid_exactly_while_it_is_true() {
    let mut counts = [0; 2];
    for seed in 0..40 {
        let (mut random, mut rig) = (ChaCha8Rng::seed_from_u64(seed), Rig::new());
        let (mut master, mut shown) = (rig.master(), BTreeMap::new());
        let (mut numbers, mut highest, mut answers) = ([1, 0], 0, [None, None]);
        for _ in 0..600 {
            let passed = (rig.now - rig.origin.0).as_millis() as u64;
            rig.now += Duration::from_millis(match random.random_range(0..20) {
                0 => 898_000_u64.saturating_sub(passed % 900_000),
                _ => random.random_range(0..700),
            });
            let (copy, cycle) = (
                random.random_range(0..2),
                (rig.now - rig.origin.0).as_secs() / 900,
            );
            match random.random_range(0..20) {
                0 => numbers[copy] = numbers[0].max(numbers[1]) + 1,
                1 => {
                    rig.see(copy, None, Duration::ZERO);
                    answers[copy] = None;
                }
                2 => master = rig.master(),
                3..12 => {
                    let ago = Duration::from_millis(random.random_range(0..3500));
                    let cycles = cycle..cycle + random.random_range(0..3);
                    rig.see(copy, Some(rig.picture(numbers[copy], cycles.clone())), ago);
                    answers[copy] = Some((numbers[copy], cycles, rig.now - ago));
                    highest = numbers[copy].max(highest);
                }
                _ => {}
            }
            let is_true = answers.iter().flatten().any(|(number, cycles, asked)| {
                *number == highest && cycles.contains(&cycle) && (rig.now - *asked).as_secs() < 3
            });
            let truth = is_true.then(|| Value::Number(output(highest, cycle)));
            let appetite = [0, 1, 2, usize::MAX][random.random_range(0..4)];
            let messages = std::iter::from_fn(|| master.give(rig.now)).take(appetite);
            for object in messages
                .flat_map(|it| it.objects().unwrap())
                .filter(|it| it.address >= 100)
            {
                assert_eq!(
                    (object.quality == 0).then_some(object.value),
                    truth,
                    "seed {seed}"
                );
                shown.insert(object.address, truth);
                counts[usize::from(is_true)] += 1;
            }
            if appetite == usize::MAX {
                assert!(shown.values().eq(&[truth; DEVICES as usize]), "seed {seed}");
            }
        }
    }
    assert!(counts.iter().all(|it| *it > 10_000), "{counts:?}");
}

#[test]
fn a_new_period_is_sent_whole_with_its_cycle_last() {
    let mut rig = Rig::new();
    rig.now += Duration::from_secs(899);
    rig.see(0, Some(rig.picture(1, 0..2)), Duration::ZERO);
    let mut master = rig.master();
    drain(&mut master, rig.now);
    rig.now += Duration::from_secs(1);
    let sent = Vec::from_iter(
        drain(&mut master, rig.now)
            .iter()
            .flat_map(|it| it.objects().unwrap()),
    );
    let addresses = [2].into_iter().chain(100..100 + DEVICES).chain([3]);
    assert!(sent.iter().map(|it| it.address).eq(addresses));
    assert_eq!(sent[0].value, Value::Number(1500.0));
    assert_eq!(
        sent[0].tag.unwrap().time(&rig.hub.lock().zone),
        Some(rig.time())
    );
}

#[test]
fn nothing_is_followed_below_a_saved_incarnation_or_before_each_copy_was_tried() {
    let rig = Rig::new();
    let is_followed = |count, saved, tried| {
        let (mut copies, picture) = (
            Copies::new(count, saved, rig.origin),
            rig.picture(4, 0..1).into(),
        );
        (1..tried).for_each(|copy| copies.see(copy, None, rig.now));
        copies.see(
            0,
            Some(Sight {
                copy: 0,
                picture,
                asked: rig.origin,
                mandate: None,
            }),
            rig.now,
        );
        copies.active(rig.now).is_some()
    };
    assert!(is_followed(2, 4, 2) && is_followed(1, 5, 1));
    assert!(!is_followed(2, 5, 2) && !is_followed(2, 4, 1));
}

#[test]
fn commands_get_the_standard_answers() {
    let rig = Rig::new();
    let mut master = rig.master();
    drain(&mut master, rig.now);
    let mut ask = |hex| {
        master
            .take(Asdu::parse(&bytes(hex)).unwrap(), rig.now)
            .unwrap();
        drain(&mut master, rig.now)
    };
    for (command, answers) in [
        (
            "6401 0609 0200 000000 14",
            "6401 0709 0200 000000 14  0101 1409 0200 010000 01  6401 0a09 0200 000000 14",
        ),
        ("6601 0500 0100 020000", "0d01 0500 0100 020000 00000000 80"),
        ("6601 0500 0100 090000", "6601 6f00 0100 090000"),
        ("6401 0600 0300 000000 14", "6401 6e00 0300 000000 14"),
        ("6401 0300 0100 000000 14", "6401 6d00 0100 000000 14"),
        ("6401 0600 0100 000000 15", "6401 4700 0100 000000 15"),
        ("2d01 0600 0100 010000 01", "2d01 6c00 0100 010000 01"),
    ] {
        assert_eq!(
            Vec::from_iter(ask(command).iter().flat_map(Asdu::encode)),
            bytes(answers)
        );
    }
    let all = ask("6401 0600 ffff 000000 14");
    assert_eq!(
        all.iter().flat_map(|it| it.objects().unwrap()).count(),
        4 + DEVICES as usize
    );
    let ended = all.iter().filter(|it| it.header.cause == 10);
    assert!(ended.map(|it| it.header.station).eq([1, 2]));
}

#[test]
fn a_cycle_follows_replaced_outputs_even_if_it_is_asked_for() {
    for command in ["6601 0500 0100 030000", "6401 0600 0100 000000 14"] {
        let rig = Rig::new();
        let mut picture = rig.picture(1, 0..1);
        rig.see(0, Some(picture.clone()), Duration::ZERO);
        let mut master = rig.master();
        drain(&mut master, rig.now);
        picture.periods[0].outputs.fill([7.0; 2]);
        rig.see(0, Some(picture), Duration::ZERO);
        (master.take(Asdu::parse(&bytes(command)).unwrap(), rig.now)).unwrap();
        let sent = drain(&mut master, rig.now);
        let has_cycle = |it: &Asdu| it.objects().unwrap().iter().any(|it| it.address == 3);
        let first = sent.iter().position(has_cycle).unwrap();
        let changes = sent[..=first].iter().filter(|it| it.header.cause == 3);
        let outputs = changes.flat_map(|it| it.objects().unwrap());
        assert_eq!(
            outputs.filter(|it| it.address >= 100).count(),
            DEVICES as usize
        );
        assert_eq!(sent.iter().filter(|it| has_cycle(it)).count(), 2);
    }
}

#[test]
fn an_incarnation_from_before_a_restore_is_not_followed_and_blinds_nobody() {
    let rig = Rig::new();
    let at = |second| rig.now + Duration::from_secs(second);
    let mut copies = Copies::new(2, 0, rig.origin);
    // A copy answers at this second, and was last confirmed at that one.
    let mut see = |copy, incarnation: Option<u64>, second, confirmed: Option<u64>| {
        let sight = incarnation.map(|it| Sight {
            copy,
            picture: rig.picture(it, 0..1).into(),
            asked: (at(second), rig.origin.1),
            mandate: confirmed.map(|it| station::telecontrol::Mandate {
                claimed: at(0),
                confirmed: Some(at(it)),
            }),
        });
        copies.see(copy, sight, at(second));
        copies.active(at(second))?.picture.incarnation
    };
    see(0, Some(2), 10, Some(9));
    assert_eq!(see(1, Some(4), 10, None), Some(2));
    // With no word from the registry, the first may just as well have been replaced.
    assert_eq!(see(1, Some(4), 30, None), Some(4));
    see(1, None, 31, None);
    assert_eq!(see(0, Some(2), 31, Some(29)), None);
    assert_eq!(see(0, Some(2), 40, Some(39)), Some(2));
    assert_eq!(see(1, Some(3), 41, Some(40)), Some(3));
}
