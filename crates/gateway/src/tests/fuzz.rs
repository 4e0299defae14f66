//! Both ends under frames that are nearly right. `FUZZ_SEEDS` asks for a longer run.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::poller::Poller;
use crate::wire::tests::START;
use crate::wire::{Application, Link, Side};

/// Types, each with the size of its element.
const KINDS: [(u8, usize); 17] = [
    (1, 1),
    (3, 1),
    (9, 3),
    (11, 3),
    (13, 5),
    (21, 2),
    (30, 8),
    (31, 8),
    (34, 10),
    (35, 10),
    (36, 12),
    (45, 1),
    (70, 1),
    (100, 1),
    (102, 0),
    (103, 7),
    (107, 9),
];

fn frame(random: &mut ChaCha8Rng, sent: u16, received: u16) -> Vec<u8> {
    let &(kind, size) = KINDS.choose(random).unwrap();
    let count = if kind < 45 {
        random.random_range(0..9)
    } else {
        1
    };
    let is_sequence = random.random_bool(0.3);
    let cause = *[3, 5, 6, 6, 10, 20, random.random()]
        .choose(random)
        .unwrap();
    let station = *[1, 1, 2, u16::MAX, random.random()].choose(random).unwrap();
    let mut frame = [[0x68, 0], sent.to_le_bytes(), received.to_le_bytes()].concat();
    frame.extend([kind, count | u8::from(is_sequence) << 7, cause, 0]);
    frame.extend(station.to_le_bytes());
    for place in 0..count {
        if place == 0 || !is_sequence {
            frame.extend(
                [[0; 3], [random.random_range(0..9), 0, 0], [255; 3]]
                    .choose(random)
                    .unwrap(),
            );
        }
        frame.extend((0..size).map(|_| *[0, 1, 20, random.random()].choose(random).unwrap()));
    }
    if random.random_bool(0.02) {
        frame.resize_with(random.random_range(2..258), || random.random());
    }
    frame[1] = (frame.len() - 2) as u8;
    while random.random_bool(0.08) {
        let place = random.random_range(0..frame.len());
        frame[place] = random.random();
    }
    frame
}

/// Returns how many frames it took before it closed the connection.
fn play(
    side: Side,
    application: &mut impl Application,
    random: &mut ChaCha8Rng,
    now: Instant,
) -> u16 {
    let (mut link, mut start, mut received) = (Link::new(side, Default::default(), now), START, 0);
    start[2] += if side == Side::Controlling { 4 } else { 0 };
    link.receive(&start, application, now).unwrap();
    for count in 0..200 {
        let (output, _) = link.advance(application, now).unwrap();
        for frame in output {
            assert!(frame.len() == 2 + usize::from(frame[1]) && (4..=253).contains(&frame[1]));
            received += 2 * u16::from(frame[2] & 1 == 0);
        }
        let frame = frame(random, 2 * count, received);
        let mut pieces = frame.chunks(random.random_range(1..300));
        if pieces.any(|it| link.receive(it, application, now).is_err()) {
            return count;
        }
    }
    200
}

#[test]
fn no_frame_crashes_either_end_or_changes_what_another_master_sees() {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(5000, |it| it.parse().unwrap());
    let (rig, mut taken) = (Rig::new(), 0);
    rig.see(0, Some(rig.picture(1, 0..2)), Duration::ZERO);
    let mut bystander = rig.master();
    while bystander.give(rig.now).is_some() {}
    for seed in 0..seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut poller = Poller::new(&rig.hub, &[1], Duration::from_mins(1), rig.now);
        taken += u64::from(play(Side::Controlled, &mut rig.master(), random, rig.now));
        taken += u64::from(play(Side::Controlling, &mut poller, random, rig.now));
        assert_eq!(bystander.give(rig.now), None);
    }
    assert_eq!(rig.hub.lock().image(rig.now).master_count(), 1);
    // Most frames get past the link, and most connections still end in an error.
    assert!((20..100).contains(&(taken / seeds)), "{taken}");
    println!("{taken} frames were taken");
}
