//! Whole summaries of areas that are proved by comparison networks.

use std::path::Path;

use certificate::{Evidence, Method, check_by};
use dispatcher::{complete, dispatch, slow_searches, verify_first, verify_while};
use grid::testing::{curved_area, curved_rings};
use grid::{Area, AreaFiles, Conditions, Day, Edition};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use summary::Summary;

use crate::judge::{assert_safe, full, on_the_edge, replay, slice};
use crate::stored::check_both;

/// A ring, with Q(U) in two streets and Q(P) in a third. The ceiling, a rating and the curves' knees all lie within reach.
fn files(reactance: f64, is_closed: bool) -> AreaFiles {
    let buses = (2..=9).map(|bus| format!("{bus} 1 0.3 0.1 0 0 1 1 0 20 1 1.06 0.94;\n"));
    let ring = [
        (1, 2, 0.03),
        (2, 3, 0.05),
        (3, 4, 0.02),
        (1, 6, 0.04),
        (6, 5, 0.06),
        (4, 5, 0.03),
    ];
    let ring = ring[..5 + usize::from(is_closed)]
        .iter()
        .map(|&(from, to, r)| (from, to, r, 0.04));
    let streets = [
        (3, 7, 0.05, 0.1),
        (5, 8, 0.08, 0.15),
        (4, 9, 0.04, reactance),
    ];
    let branches = (ring.chain(streets))
        .map(|(from, to, r, x)| format!("{from} {to} {r} {x} 0.001 4.5 0 0 0 0 1 -360 360;\n"));
    let q_of_u = "0.93:0.6 0.97:0 1.03:0 1.07:-0.6";
    AreaFiles {
        settings: "id = 'a'\noperator = 'op'\nnetwork = 'network.m'\ninterface_voltage_pu = [1.015, 1.035]\n\
                   forecast_error = { load = 0.05, solar = 0.1 }\n"
            .into(),
        network: format!(
            "mpc.version = '2'; mpc.baseMVA = 10;\nmpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;\n{}];\n\
             mpc.gen = [1 0 0 99 -99 1.02 10 1 99 -99];\nmpc.branch = [\n{}];\n",
            String::from_iter(buses),
            String::from_iter(branches)
        )
        .into(),
        devices: Some(
            format!(
                "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,q_of_u,q_of_p\n\
                 east,7,solar,2,,,,sun,{q_of_u},\nwest,8,solar,2,,,,sun,{q_of_u},\n\
                 barn,9,solar,1,,,,sun,{q_of_u},\nfarm,9,solar,2,,,,sun,,1:0 2:-0.9\n\
                 store,6,battery,3,2,12,0.5,,,\n"
            )
            .into(),
        ),
        profiles: "time,sun\n2027-06-01T10:00:00Z,0.9\n2027-06-01T10:15:00Z,0.6\n".into(),
    }
}

fn day_of(files: &AreaFiles, periods: usize) -> Day {
    let area = Area::parse(files).unwrap();
    (area.day(&Conditions::new(area.forecast.start, periods))).unwrap()
}

/// Its set's area in the first period, once power flows and the verifier have confirmed the summary.
fn confirmed_area(day: &Day) -> f64 {
    assert!(day.is_compared());
    let certified = full(day).unwrap();
    assert_safe(day, &certified, 6);
    let (summary, evidence) = certified.into_parts();
    let area = slice(&summary.periods[0], &[1.0]).area();
    check_both(day, summary, evidence).unwrap();
    area
}

#[test]
fn a_closed_ring_has_a_larger_set_than_its_edges_would_prove() {
    let (files, day) = (files(0.1, true), day_of(&files(0.1, true), 2));
    let old = files.day_as(Edition::Fifth, &Conditions::new(day.start, 2));
    let by_edges = slice(&full(&old.unwrap()).unwrap().summary().periods[0], &[1.0]).area();
    let by_boxes = confirmed_area(&day);
    assert!(by_boxes > by_edges, "{by_boxes} against {by_edges}");
}

#[test]
fn a_ring_whose_ratings_stand_for_no_limit_is_not_refused() {
    let mut files = files(0.1, true);
    let network = String::from_utf8(files.network).unwrap();
    files.network = network.replace(" 4.5 ", " 9999 ").into();
    let day = day_of(&files, 2);
    assert_safe(&day, &full(&day).unwrap(), 2);
}

#[test]
fn a_curve_behind_a_negative_reactance_leaves_a_summary_that_checks() {
    confirmed_area(&day_of(&files(-0.1, false), 2));
}

#[test]
fn the_verifier_confirms_what_the_prover_finds_on_random_networks() {
    let areas = (0..40).flat_map(|seed| [curved_area(seed), curved_rings(seed)]);
    let mut counts = [0; 2];
    for day in areas.map(|it| day_of(&it, 1)).filter(Day::is_compared) {
        if let Ok(certified) = full(&day) {
            // The judge's power flow has no regulators.
            if day.network.regulators.is_empty() {
                assert_safe(&day, &certified, 2);
            }
            let (summary, evidence) = certified.into_parts();
            check_both(&day, summary, evidence).unwrap();
            counts[usize::from(day.network.core > 1)] += 1;
        }
    }
    assert!(counts.iter().all(|&it| it >= 15), "only {counts:?}");
}

/// Clouds have come, so no outputs can make the export of a sunny plan with the store at its most.
#[test]
fn a_running_period_makes_no_slow_search_in_a_proof_that_has_lapsed() {
    let mut files = files(0.1, false);
    let certified = full(&day_of(&files, 2)).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    let asked = summary
        .periods
        .iter()
        .map(|it| [it.plan[0] - 0.5, it.plan[1]]);
    let setpoints = complete(summary, &Vec::from_iter(asked)).unwrap();
    files.profiles = "time,sun\n2027-06-01T10:00:00Z,0.2\n2027-06-01T10:15:00Z,0.2\n".into();
    let day = day_of(&files, 2);
    let before = slow_searches();
    let running = verify_first(&day, evidence, &setpoints);
    assert_eq!(slow_searches(), before);
    // A verdict still tries every blend.
    let judged = verify_while(&day, evidence, &setpoints);
    assert!(slow_searches() > before);
    assert!(running.outputs.is_empty() && judged.outputs.is_empty());
}

/// Three plants whose curves bend, and one on Q(U), crease the triangulation.
#[test]
fn every_exchange_inside_a_creased_set_is_dispatched() {
    let mut files = files(0.1, false);
    files.settings =
        "id = 'a'\noperator = 'op'\nnetwork = 'network.m'\ninterface_voltage_pu = [0.99, 1.01]\n"
            .into();
    files.network = "mpc.version = '2'; mpc.baseMVA = 1;
         mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0.2 0.06 0 0 1 1 0 20 1 1.1 0.9];
         mpc.gen = [1 0 0 99 -99 1 1 1 99 -99]; mpc.branch = [1 2 0.0015 0.0028 0 2.3 0 0 0 0 1 -360 360];"
        .into();
    files.devices = Some(
        "id,bus,kind,p_mw,q_mvar,e_mwh,soc,profile,q_of_p,q_of_u
a,2,solar,0.41,,,,sun,0.04:0 0.12:-0.02 0.25:0.04 0.37:-0.14,
b,2,solar,0.65,,,,sun,0.06:0 0.19:-0.07 0.39:0.03 0.58:-0.21,
c,2,solar,1.12,,,,sun,0.66:0 1.12:-0.42,
d,2,battery,0.12,0.05,120,0.5,,,
e,2,battery,0.3,,600,0.5,,,0.9775:0.09 0.9875:0 1.0103:0 1.0203:-0.09
"
        .into(),
    );
    let rows = (0..24).map(|it| {
        format!(
            "2027-06-01T{:02}:{:02}:00Z,{}\n",
            it / 4,
            it % 4 * 15,
            0.54 + 0.02 * f64::from(it)
        )
    });
    files.profiles = format!("time,sun\n{}", String::from_iter(rows)).into();
    let day = day_of(&files, 24);
    let certified = full(&day).unwrap();
    let (summary, evidence) = (certified.summary(), certified.evidence());
    for seed in 0..40 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (one, other) = (on_the_edge(summary, random), on_the_edge(summary, random));
        let middle = |(a, b): (&Vec<f64>, &Vec<f64>)| [0, 1].map(|it| a[it].midpoint(b[it]));
        let exchanges = Vec::from_iter(one.iter().zip(&other).map(middle));
        let outputs = dispatch(&day, summary, evidence, &exchanges, 1.0).unwrap();
        replay(&day, summary, &exchanges, &outputs, 1.0);
    }
}

/// Evidence stores guides, and not lines. So a change to the rule that makes those can leave stored proofs unconfirmed.
/// Until a format is released, `FLEXGATE_PIN=1` writes these files afresh.
#[test]
fn a_stored_summary_still_checks() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/summaries/compared");
    let (day, paths) = (
        day_of(&files(0.1, true), 2),
        ["summary.bin", "evidence.bin"].map(|it| folder.join(it)),
    );
    if std::env::var_os("FLEXGATE_PIN").is_some() {
        let (summary, evidence) = full(&day).unwrap().into_parts();
        std::fs::write(&paths[0], summary.encode()).unwrap();
        std::fs::write(&paths[1], evidence.to_bytes().unwrap()).unwrap();
    }
    let [summary, evidence] = paths.map(|it| std::fs::read(it).unwrap());
    let (summary, evidence) = (
        Summary::decode(&summary).unwrap(),
        Evidence::from_bytes(&evidence, None).unwrap(),
    );
    check_by(Method::VerifierOnly, &day, summary, evidence, &|_| ()).unwrap();
}
