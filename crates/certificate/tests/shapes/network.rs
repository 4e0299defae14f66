//! Networks built from pieces: rings that hang from rings, and small trees with unlike branches.

use std::fmt::Write;

use grid::matpower::{Branch, Bus, BusKind, Case, Generator};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use rand::Rng;
use rand::seq::IndexedRandom;

/// Each branch's ends and impedance. Bus 0 is the interface.
fn links(random: &mut impl Rng) -> Vec<(usize, usize, Complex)> {
    let (mut links, mut buses) = (Vec::new(), 1_usize);
    for _ in 0..random.random_range(1..=4) {
        let root = random.random_range(buses.saturating_sub(3)..buses);
        let (is_ring, size) = (random.random_bool(0.55), random.random_range(2..=6));
        let size = size
            * if is_ring {
                1
            } else {
                random.random_range(1..=4)
            };
        let scale = *[0.003, 0.02, 0.1, 0.2].choose(random).unwrap() / size as f64;
        let mut ends = Vec::new();
        for bus in buses..buses + size {
            let back = if is_ring {
                1
            } else {
                random.random_range(1..=3)
            };
            ends.push((
                Some(bus - back.min(bus))
                    .filter(|&it| it >= buses)
                    .unwrap_or(root),
                bus,
            ));
        }
        if is_ring {
            ends.push((root, buses + size - 1));
            // Chords make junctions.
            let share = *[0.0, 0.3, 0.9].choose(random).unwrap();
            let pairs = (buses + 2..buses + size)
                .flat_map(|to| (buses..to - 1).map(move |from| (from, to)));
            ends.extend(pairs.filter(|_| random.random_bool(share)));
        }
        for (from, to) in ends {
            let angle = [0.01, 1.56, random.random_range(-1.4..1.57)][random.random_range(0..3)];
            let size = scale * random.random_range(0.3..2.0) * (1.0 + f64::from(is_ring));
            links.push((from, to, Complex::from_polar(size, angle)));
        }
        buses += size;
    }
    links
}

/// One period of an area with no limit in reach.
pub fn open_day(random: &mut impl Rng) -> Day {
    let links = links(random);
    let buses = 1 + links.iter().map(|it| it.1).max().unwrap();
    let (idle, load) = (
        *[0.0, 0.0, 1.0].choose(random).unwrap(),
        *[0.0, 3.0, 8.0].choose(random).unwrap(),
    );
    let bus = |index: usize| Bus {
        id: index as u64 + 1,
        kind: if index == 0 {
            BusKind::Reference
        } else {
            BusKind::Load
        },
        load: Complex::new(
            random.random_range(0.0..2.0),
            random.random_range(-0.2..0.8),
        ) * load
            / buses as f64,
        v_min: 0.5,
        v_max: 1.5,
        ..Bus::default()
    };
    let all_buses = (0..buses).map(bus).collect();
    let branch = |&(from, to, impedance): &(usize, usize, Complex)| {
        let [from, to] = *[[from, to], [to, from]].choose(random).unwrap();
        Branch {
            from,
            to,
            impedance,
            charging: idle * random.random_range(0.0..0.02),
            ratio: 1.0 + idle * random.random_range(-0.05..0.05) * impedance.norm(),
            in_service: true,
            ..Branch::default()
        }
    };
    let case = Case {
        base_mva: 10.0,
        buses: all_buses,
        generators: vec![Generator {
            vg: 1.0,
            in_service: true,
            ..Generator::default()
        }],
        branches: links.iter().map(branch).collect(),
        ..Case::default()
    };
    let mut devices =
        "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile\n".to_owned();
    let (count, power) = (
        random.random_range(2..=5),
        *[0.1, 1.0, 2.0].choose(random).unwrap(),
    );
    for index in 0..count {
        let bus = random
            .random_range(1..=buses)
            .max(random.random_range(1..=buses));
        writeln!(devices, "d{index},{bus},battery,{power},{power},,9,0.5,,,").unwrap();
    }
    let band = ["1.0, 1.0", "1.0, 1.01", "0.96, 1.04"]
        .choose(random)
        .unwrap();
    let files = AreaFiles {
        settings: format!(
            "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\ninterface_voltage_pu = [{band}]\n"
        )
        .into(),
        network: case.to_text("network").into(),
        devices: Some(devices.into()),
        profiles: "time,load\n2027-06-01T00:00:00Z,1\n".to_owned().into(),
    };
    let area = Area::parse(&files).unwrap();
    area.day(&Conditions::new(area.forecast.start, 1)).unwrap()
}
