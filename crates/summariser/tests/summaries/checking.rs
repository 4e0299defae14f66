//! The checker refuses whatever its evidence doesn't prove.

use certificate::physics::Prover;
use certificate::{Draft, Evidence, Facet, Frame, Rejected, Role, Witness};
use grid::{Complex, Day};
use summary::columns::{POLES, USE};
use summary::{Facets, Quality, Summary};

use crate::feeder::{self, BATTERY, CHARGER, SOLAR};
use crate::judge::full;
use crate::stored::{check, check_both};

fn read(bytes: &[u8]) -> Result<Evidence, Rejected> {
    Evidence::from_bytes(bytes, None)
}

fn changed(facets: &Facets, index: usize, by: f64) -> Facets {
    let mut values = facets.values().to_vec();
    values[index] += by;
    Facets::from_values(facets.columns(), values)
}

#[test]
fn a_summary_with_any_claim_widened_is_refused() {
    let day = feeder::ordinary();
    let (summary, evidence) = full(&day).unwrap().into_parts();
    let evidence = read(&evidence.to_bytes().unwrap()).unwrap();
    check_both(&day, summary.clone(), evidence.clone()).unwrap();

    let refusal = |tamper: &dyn Fn(&mut Summary)| {
        let mut tampered = summary.clone();
        tamper(&mut tampered);
        check(&day, tampered, evidence.clone()).unwrap_err()
    };
    // The first facet is a wall. Its bound, then its weight on the first pole.
    for (index, by) in [(summary.periods[8].columns.len(), 0.05), (POLES, -0.05)] {
        let refusal = refusal(&|summary| {
            summary.periods[8].facets = changed(&summary.periods[8].facets, index, by)
        });
        assert!(
            matches!(refusal, Rejected::Period { period: 8, .. }),
            "{refusal}"
        );
    }
    let last = summary.periods[8].facets.values().len() - 1;
    let tampers: [&dyn Fn(&mut Summary); 6] = [
        &|summary| summary.periods[8].facets = changed(&summary.periods[8].facets, last, 0.1),
        &|summary| summary.periods[8].outer = changed(&summary.periods[8].outer, 2, -0.1),
        &|summary| summary.periods[8].error_mva /= 2.0,
        &|summary| summary.links[0].max += 0.1,
        &|summary| drop(summary.links.pop()),
        &|summary| summary.interface_voltage_pu[1] += 0.01,
    ];
    for tamper in tampers {
        assert!(matches!(refusal(tamper), Rejected::Differs(_)));
    }

    // Links are judged by what they allow, so the refusal must not rest on the evidence's digest.
    let is_about_links = |refusal| match refusal {
        Rejected::Differs(cause) => cause.contains("links"),
        other => matches!(other, Rejected::Energy(_)),
    };
    for (index, link) in summary.links.iter().enumerate().skip(2).step_by(7) {
        assert!(
            is_about_links(refusal(&|it| it.links[index].max += 0.05)),
            "link {index}"
        );
        for (term, &(_, column, weight)) in link.terms.iter().enumerate() {
            let less = if column == USE {
                weight / 2.0
            } else {
                weight - 0.05
            };
            if less != weight {
                let refusal = refusal(&|it| it.links[index].terms[term].2 = less);
                assert!(is_about_links(refusal), "link {index}, term {term}");
            }
        }
    }
}

#[test]
fn a_changed_network_or_store_is_refused() {
    let files = feeder::files(&[SOLAR, BATTERY, CHARGER]);
    let (summary, evidence) = full(&feeder::day_of(&files)).unwrap().into_parts();
    let mut weaker = files.clone();
    weaker.network = String::from_utf8(files.network)
        .unwrap()
        .replace("0.04 0 3 0", "0.04 0 2.5 0")
        .into();
    let emptier = feeder::files(&[SOLAR, &BATTERY.replace(",0.5,", ",0.3,"), CHARGER]);
    for other in [weaker, emptier, feeder::files(&[SOLAR, BATTERY])] {
        assert!(check_both(&feeder::day_of(&other), summary.clone(), evidence.clone()).is_err());
    }
}

#[test]
fn damaged_evidence_is_unreadable() {
    let mut bytes = full(&feeder::ordinary())
        .unwrap()
        .evidence()
        .to_bytes()
        .unwrap();
    assert!(read(&bytes[..bytes.len() - 1]).is_err());
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    assert!(matches!(read(&bytes), Err(Rejected::Unreadable(_))));
}

fn frame() -> Frame {
    Frame {
        play: Default::default(),
        baseline: [0.0].into(),
        up: [0.1].into(),
        down: [0.1].into(),
        patterns: Default::default(),
    }
}

/// The lone battery at half its range, in four directions.
fn diamond() -> Draft {
    let witness = |share: f32, [p, q]: [i16; 2]| Witness {
        role: Role::Share(share),
        ends: [vec![p * 15_000, q * 15_000]].into(),
        nudge: [0.0; 2],
    };
    let corners = [[-1, 0], [0, -1], [1, 0], [0, 1]].map(|corner| witness(0.5, corner));
    Draft {
        witnesses: [&[witness(0.0, [0, 0])][..], &corners].concat(),
        triangles: vec![[0, 1, 2], [0, 2, 3], [0, 3, 4], [0, 4, 1]],
        poles: Vec::new(),
        hints: Vec::new(),
    }
}

/// A small square round the plan, at no less than the witnesses' energy use.
fn square(day: &Day, period: usize, least_use: f64) -> Vec<Facet> {
    let [p, q] = day.plan_exchange(period).unwrap();
    let wall = |normal: Complex| Facet {
        normal,
        slope: 0.0,
        poles: Default::default(),
        bound: normal.re * p + normal.im * q + 0.08,
    };
    let floor = Facet {
        normal: Complex::new(1e-9, 0.0),
        slope: 1.0,
        poles: Default::default(),
        bound: -least_use,
    };
    let walls =
        [(0.5, 0.8), (-0.5, 0.8), (-0.5, -0.8), (0.5, -0.8)].map(|(p, q)| wall(Complex::new(p, q)));
    [&walls[..], &[floor]].concat()
}

type Tamper<'a> = &'a dyn Fn(&mut Frame, &mut Draft);

#[test]
fn tampered_witnesses_no_longer_support_the_facets() {
    let day = feeder::day(&[BATTERY]);
    let checker = bounder::checker(&day).unwrap();
    let verdict = |tamper: Tamper| {
        let (mut frame, mut draft) = (frame(), diamond());
        tamper(&mut frame, &mut draft);
        let proven = checker
            .stage(0, &frame)
            .prove(&mut Prover::new(checker.model()), draft)?;
        checker.bound(proven, square(&day, 0, 0.51)).map(drop)
    };
    verdict(&|_, _| {}).unwrap();
    let tampers: [Tamper; 8] = [
        &|_, draft| draft.witnesses[1].ends = [vec![0, 0]].into(),
        &|_, draft| draft.witnesses[1].role = Role::Share(0.9),
        &|_, draft| draft.witnesses[0].role = Role::Share(0.1),
        &|_, draft| draft.witnesses.swap(1, 2),
        &|_, draft| draft.triangles.truncate(3),
        &|_, draft| draft.triangles[0][1] = 9,
        &|frame, _| frame.baseline = [1.0].into(),
        &|frame, _| frame.up = [].into(),
    ];
    for (index, tamper) in tampers.into_iter().enumerate() {
        assert!(
            matches!(verdict(tamper), Err(Rejected::Period { period: 0, .. })),
            "{index}"
        );
    }
}

#[test]
fn periods_that_together_need_more_energy_than_there_is_are_refused() {
    let day = feeder::day(&[BATTERY]);
    let checker = bounder::checker(&day).unwrap();
    let prove = |period: usize| {
        let proven = checker
            .stage(period, &frame())
            .prove(&mut Prover::new(checker.model()), diamond())
            .unwrap();
        checker.bound(proven, square(&day, period, 0.51)).unwrap()
    };
    let periods: Vec<_> = (0..day.periods).map(prove).collect();
    assert_eq!(
        checker.certify(Quality::Full, &periods).unwrap_err(),
        Rejected::Overdrawn
    );
}

#[test]
fn another_checkers_prover_or_triangulation_is_refused() {
    let mut files = feeder::files(&[BATTERY]);
    let strong = feeder::day_of(&files);
    files.network = String::from_utf8(files.network)
        .unwrap()
        .replace("0.04 0 3 0", "0.04 0 2.5 0")
        .into();
    let weak = feeder::day_of(&files);
    let [of_strong, of_weak] = [&strong, &weak].map(|day| bounder::checker(day).unwrap());
    let (frame, mut prover) = (frame(), Prover::new(of_strong.model()));
    let refusal = of_weak.stage(0, &frame).prove(&mut prover, diamond());
    assert_eq!(refusal.unwrap_err(), Rejected::Foreign("prover"));

    let proven = of_strong.stage(0, &frame).prove(&mut prover, diamond());
    let refusal = of_weak.bound(proven.unwrap(), square(&strong, 0, 0.51));
    assert_eq!(refusal.unwrap_err(), Rejected::Foreign("triangulation"));
}
