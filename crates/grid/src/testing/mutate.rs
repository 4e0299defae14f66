//! Seeded damage to a valid input, for fuzzing a parser.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DEFAULT_ROUNDS: u64 = 5000;
const FIGURES: [&str; 14] = [
    "0", "1", "2", "3", "-1", "0.5", "1e-9", "1e-300", "1e9", "-1e9", "1e308", "NaN", "Inf", "null",
];
const SYNTAX: &[u8] = b"\0\n\r\t \"'\\,;:.()[]{}%+-*/^=~e\xff\xc3";

/// Damaged copies of `original`, always the same ones. `FLEXGATE_FUZZ_ROUNDS` asks for more.
pub fn mutations(original: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    let rounds = std::env::var("FLEXGATE_FUZZ_ROUNDS").map_or(DEFAULT_ROUNDS, |text| {
        text.parse().expect("a number of rounds")
    });
    (0..rounds).map(move |seed| {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = original.clone();
        for _ in 0..random.random_range(1..=4) {
            damage(random, &mut bytes);
        }
        bytes
    })
}

fn damage(random: &mut ChaCha8Rng, bytes: &mut Vec<u8>) {
    let stretch = |random: &mut ChaCha8Rng| {
        let start = random.random_range(0..=bytes.len());
        start..bytes.len().min(start + (1 << random.random_range(0..6)))
    };
    let (place, source) = (stretch(random), stretch(random));
    let (place, with) = match random.random_range(0..10) {
        0 => (place, Vec::new()),
        1 => (place.start..place.start, bytes[source].to_vec()),
        2 => (
            place.start..place.start,
            SYNTAX.choose(random).into_iter().copied().collect(),
        ),
        3 => (place.clone(), place.map(|_| random.random()).collect()),
        4 => (
            place.start..bytes.len().min(place.start + 1),
            vec![random.random()],
        ),
        // Another figure keeps a text well formed, and so reaches the code behind the parser.
        _ => {
            let run = |from: usize, wanted: bool| {
                from + bytes[from..]
                    .iter()
                    .take_while(|byte| b"0123456789.".contains(byte) == wanted)
                    .count()
            };
            let start = run(run(place.start, true), false);
            (
                start..run(start, true),
                FIGURES
                    .choose(random)
                    .map_or(Vec::new(), |figure| figure.as_bytes().to_vec()),
            )
        }
    };
    bytes.splice(place, with);
}
