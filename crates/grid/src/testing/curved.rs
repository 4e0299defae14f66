//! Small areas whose plants follow Q(U) and Q(P) curves.

use std::fmt::Write;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{RegulatedArea, random_area};
use crate::AreaFiles;

/// One of the three kinds below. Over half are radial.
pub fn curved_area(seed: u64) -> AreaFiles {
    match seed % 5 {
        0 => curved_regulators(seed / 5),
        1 => curved_busbars(&mut ChaCha8Rng::seed_from_u64(seed)),
        _ => curved_plants(seed),
    }
}

/// [`random_area`], with every plant on a curve, and fixed plants and loads that follow the voltage beside its devices.
fn curved_plants(seed: u64) -> AreaFiles {
    let (mut files, random) = (random_area(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
    let listed = String::from_utf8(files.devices.unwrap_or_default()).expect("it is text");
    let (header, rows) = listed.split_once('\n').expect("it has a header");
    let mut text = format!("{header},q_of_p,q_of_u,const_i_p,const_i_q,const_z_q\n");
    for (index, row) in rows.lines().enumerate() {
        let cells = Vec::from_iter(row.split(','));
        let [p, q, knee, width] = [0.2..1.5, 0.1..0.3, 0.99..1.04, 0.005..0.04]
            .map(|it| random.random_range::<f64, _>(it));
        let q_of_u = |q: f64| {
            format!(
                "0.95:{q} {}:0 {knee}:0 {}:{}",
                knee - 0.02,
                knee + width,
                -q
            )
        };
        let own = match cells[2] {
            "wind" => format!(",{}", q_of_u(q)),
            "solar" if seed.is_multiple_of(2) => format!("0.2:0 0.5:-{q} 0.8:-{q} 1.2:0,"),
            "solar" => format!("0.3:0 3:-{},", 3.0 * q),
            _ => ",".into(),
        };
        let beside = match random.random_range(0..3) {
            0 => format!("{p},{q},,,,,load,,,,0.7,0.5,-0.2"),
            _ => format!("-{p},0,,,,,sun,,,{},,,", q_of_u(-q)),
        };
        writeln!(text, "{row},{own},,,\nr{index},{},load,{beside}", cells[1])
            .expect("a string accepts any text");
    }
    files.devices = Some(text.into());
    files
}

/// The same in a network whose loops can be compared.
pub fn curved_rings(seed: u64) -> AreaFiles {
    AreaFiles {
        network: super::random::ringed_network(seed).into(),
        ..curved_plants(seed)
    }
}

/// With Q(U) in front of the regulators and behind them.
pub fn curved_regulators(seed: u64) -> AreaFiles {
    let mut files = RegulatedArea::new(seed).files;
    let listed = String::from_utf8(files.devices.unwrap_or_default()).expect("it is text");
    let mut text = listed.replacen("limit_profile", "limit_profile,q_of_u", 1);
    text = text.replace(",\n", ",,\n");
    for bus in [3, 4, 7].into_iter().filter(|_| !seed.is_multiple_of(5)) {
        writeln!(text, "r{bus},{bus},load,-1,0,,,,,sun,,0.98:-0.4 1.04:0.4")
            .expect("a string accepts any text");
    }
    files.devices = Some(text.into());
    files
}

/// Each of two busbars feeds a street by two cables, with Q(U) and with Q(P) curves that bend both ways.
pub fn curved_busbars(random: &mut impl Rng) -> AreaFiles {
    let (mut buses, mut branches) = (String::new(), String::new());
    let mut devices = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,q_of_p,q_of_u\n".to_owned();
    let curves = ["0.5:0 1.5:-0.8 2.5:-0.8 3:-0.5", "2:0 4:-1.5"];
    for ([a, b, c], curve) in [[2, 3, 4], [5, 6, 7]].into_iter().zip(curves) {
        branches += &format!("1 {a} 0.01 0.3 0 40 0 0 1 0 1 -360 360;\n");
        for (from, to) in [(a, b), (b, a), (b, c)] {
            let [r, x, charging] = [0.4, 0.4, 0.02].map(|it| it * random.random_range(0.3..1.0));
            branches += &format!("{from} {to} {r} {x} {charging} 0 0 0 0 0 1 -360 360;\n");
        }
        for bus in [a, b, c] {
            buses += &format!("{bus} 1 0 0 0 0 1 1 0 20 1 1.2 0.8;\n");
        }
        devices += &format!(
            "l{b},{b},load,3,1,,,,,\nb{b},{b},battery,4,3,40,0.5,,,\n\
             s{c},{c},solar,4,,,,sun,{curve},\nu{c},{c},solar,2,,,,sun,,1.0:0 1.02:-1\n"
        );
    }
    AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\nregulated_substation = true\n\
                   interface_voltage_pu = [0.98, 1.04]\nsupply_voltage_pu = [0.95, 1.05]\n"
            .into(),
        network: format!(
            "mpc.version = '2'; mpc.baseMVA = 100;\nmpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9;\n{buses}];\n\
             mpc.gen = [1 0 0 0 0 1 100 1 0 0];\nmpc.branch = [\n{branches}];\n"
        )
        .into(),
        devices: Some(devices.into()),
        profiles: "time,load,sun\n2027-06-01T00:00:00Z,1,1\n".into(),
    }
}

/// Makes a day as 0.6.0 stored it, with no droop split.
pub fn join_droops(day: &mut crate::Day) {
    for curve in day.responders.iter_mut().flat_map(|it| &mut it.rule.q_of_u) {
        let mut points = curve.points().to_vec();
        points.retain(|it| it[0] != crate::response::JUST_ABOVE);
        *curve = crate::Curve::new(points).expect("it was a curve before");
    }
}
