//! Holds the proof's exchange against Newton's method, with each split busbar at its own voltage.

mod sampling;

use flexgate_certificate::physics::{CENTRE, Model, Prover};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use num_complex::Complex32;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sampling::{narrow, random_outputs, solve};

const BUSBARS: usize = 3;

/// Each busbar feeds a loop of cables, with a load and two batteries. Some loops are capacitive, so
/// that what blends lose behind one busbar cancels what they lose behind another. If it `responds`, loads of
/// constant impedance take the place of the cables' charging, and cancel too.
fn day(random: &mut impl Rng, responds: bool) -> Day {
    let (mut buses, mut branches) = (
        "1 3 0 0 0 0 1 1 0 110 1 1.1 0.9;\n".to_owned(),
        String::new(),
    );
    let mut devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,const_z_q\n".to_owned();
    for first in (2..).step_by(4).take(BUSBARS) {
        let [a, b, c, d] = [0, 1, 2, 3].map(|it| first + it);
        let sign = if random.random() { 1.0 } else { -1.0 };
        branches += &format!("1 {a} 0.01 0.3 0 40 0 0 1 0 1 -360 360;\n");
        for (from, to) in [(a, b), (b, c), (c, d), (d, a), (b, d)] {
            let [r, x, charging] = [0.01, sign * 0.4, 0.02 * f64::from(!responds)]
                .map(|it| it * random.random_range(0.5..1.0));
            branches += &format!("{from} {to} {r} {x} {charging} 0 0 0 0 0 1 -360 360;\n");
        }
        for bus in [a, b, c, d] {
            buses += &format!("{bus} 1 0 0 0 0 1 1 0 20 1 1.2 0.8;\n");
        }
        devices += &format!(
            "l{b},{b},load,3,1,,,\nb{c},{c},battery,4,3,40,0.5,\nb{d},{d},battery,2,2,40,0.5,\n"
        );
    }
    if responds {
        devices += "coil,2,load,0.1,20,,,1\nbank,6,load,0.1,-20,,,1\n";
    }
    let area = Area::parse(&AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\n\
                   interface_voltage_pu = [0.98, 1.04]\nregulated_substation = true\n"
            .into(),
        network: format!(
            "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n{buses}];\n\
             mpc.gen = [1 0 0 0 0 1 100 1 0 0];\nmpc.branch = [\n{branches}];\n"
        )
        .into(),
        devices: Some(devices.into()),
        profiles: "time,load\n2027-06-01T00:00:00Z,1\n".into(),
    });
    let area = area.unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}

#[test]
fn the_exchange_is_within_its_bound_at_any_voltage_of_each_busbar() {
    assert_within_bound(false);
}

#[test]
fn so_it_is_where_their_loads_follow_it_in_opposite_ways() {
    assert_within_bound(true);
}

fn assert_within_bound(responds: bool) {
    let mut nearest = 0.0_f64;
    for seed in 0..48 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let day = day(&mut random, responds);
        let (period, [low, high]) = (day.period(0), day.band);
        assert_eq!(day.split_busbars.len(), BUSBARS);
        // Where both ends have one dispatch the bound is small, and the cables' charging tells.
        let ends = [0; 2].map(|_| random_outputs(&mut random, &day, &period));
        let ends = [&ends[0], &ends[seed as usize % 2]];
        let mut outputs = |_, end: usize, outputs: &mut [Complex32]| {
            outputs.copy_from_slice(&narrow(ends[end]));
        };
        let model = Model::new(&day).unwrap();
        // Only the thorough proof takes such small loops as meshes, and not as rings.
        let (mut prover, faces) = (Prover::new(&model), [[CENTRE]]);
        let proof = match seed % 4 < 2 {
            true => prover.prove(&period, &mut outputs, &faces, &[]),
            false => prover.confirm(&period, &mut outputs, (&faces, &[]), &[]),
        };
        let proof = proof.unwrap();
        let vertex = proof.vertex(CENTRE);
        let shares = [0.0, 0.5, 1.0];
        // Each busbar draws what it would if all stood at its voltage.
        let drawn = shares.map(|share| {
            let outputs = ends[0]
                .iter()
                .zip(ends[1])
                .map(|(a, b)| a + (b - a) * share);
            let found = solve(
                &day,
                &period,
                &Vec::from_iter(outputs),
                low + (high - low) * share,
            );
            let found = found.unwrap();
            day.by_busbar(&(found.exchange, found.voltages))
        });
        for case in 0..27 {
            let places = [case % 3, case / 3 % 3, case / 9];
            let made: Complex = (0..BUSBARS).map(|it| drawn[places[it]][it]).sum();
            let [first, others @ ..] = places.map(|it| shares[it]);
            let swings = proof.swings(CENTRE).iter().zip(others);
            let proved = vertex.exchange[0] * (1.0 - first)
                + vertex.exchange[1] * first
                + swings.map(|(it, own)| it * (own - first)).sum::<Complex>();
            let miss = (made - proved).norm() / vertex.error_mva;
            assert!(
                miss <= 1.0,
                "seed {seed}, at {places:?}: {miss} times its bound"
            );
            nearest = nearest.max(miss);
        }
    }
    assert!(nearest > 0.5, "the bound is loose: {nearest}");
}
