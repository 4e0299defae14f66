//! The outer bound of generated areas: it holds the certified set, and stays close to it.

use std::ops::ControlFlow;

use certificate::outer::bounds_cover;
use flexgate_summariser::{Progress, Settings, WarmStart, summarise};
use grid::testing::curved_area;
use grid::{Area, Complex, Conditions};
use summary::Summary;
use synthetic::{AreaKind, AreaSpec};

use crate::feeder;
use crate::judge::slice;
use crate::stored::check;

#[test]
fn every_period_leaves_out_little_on_radial_and_meshed_networks() {
    for seed in 0..8 {
        let mut spec = AreaSpec::new(seed, 800);
        spec.meshed = seed % 2 == 0;
        let area = Area::parse(&spec.files(4)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 4)).unwrap();
        let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &());
        for period in &certified.unwrap().summary().periods {
            let corners = slice(period, &[1.0]).0;
            for corner in &corners {
                let holds = |facet: &[f64]| facet[0] * corner.re + facet[1] * corner.im <= facet[2];
                assert!(period.outer.values().chunks(3).all(holds), "seed {seed}");
            }
            let spans = corners
                .iter()
                .flat_map(|one| corners.iter().map(move |other| (one - other).norm()));
            let share = period.error_mva / spans.fold(0.0, f64::max);
            assert!(share < 0.06, "seed {seed}: {share} of the diameter");
        }
    }
}

/// The share of `outer` that the certified set fills, in the worst of two periods. `check` must find the same bounds.
fn filled_share(kind: AreaKind) -> f64 {
    let area = Area::parse(&AreaSpec::of_kind(kind, 1, 500).files(2)).unwrap();
    let day = area.day(&Conditions::new(area.forecast.start, 2)).unwrap();
    let certified = summarise(&day, &Settings::default(), &mut WarmStart::default(), &());
    let (summary, evidence) = certified.unwrap().into_parts();
    check(&day, summary.clone(), evidence).unwrap();
    let share = |period: &summary::Period| {
        let (inner, outer) = (slice(period, &[1.0]), period.outer.slice(&[], 0.0));
        for (normal, bound) in period.outer.iter() {
            let holds = |it: &Complex| normal[0] * it.re + normal[1] * it.im <= bound;
            assert!(inner.0.iter().all(holds), "{kind:?}");
        }
        inner.area() / outer.area()
    };
    summary.periods.iter().map(share).fold(1.0, f64::min)
}

#[test]
fn heavy_losses_leave_it_close_to_the_certified_set() {
    // The first pass alone gives 0.81, 0.88 and 0.86.
    let floors = [
        (AreaKind::WeakFeeders, 0.8),
        (AreaKind::LongLv, 0.885),
        (AreaKind::CityMesh, 0.89),
    ];
    for (kind, floor) in floors {
        let share = filled_share(kind);
        assert!(share > floor, "{kind:?}: {share}");
    }
}

struct Awaited;

impl Progress for Awaited {
    fn step(&self, _: usize, _: usize) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }

    fn is_awaited(&self) -> bool {
        true
    }
}

#[test]
fn an_awaited_summary_has_the_same_sets_and_a_looser_bound_that_is_confirmed_too() {
    let kinds = [
        AreaKind::WeakFeeders,
        AreaKind::LongLv,
        AreaKind::CityMesh,
        AreaKind::WideBand,
    ];
    let strained = kinds.map(|kind| AreaSpec::of_kind(kind, 1, 500).files(4));
    let mut looser = 0;
    for (index, files) in strained
        .into_iter()
        .chain((0..6).map(curved_area))
        .enumerate()
    {
        let area = Area::parse(&files).unwrap();
        let periods = 1 + usize::from(index < kinds.len());
        let day = area
            .day(&Conditions::new(area.forecast.start, periods))
            .unwrap();
        let made = |progress| {
            summarise(
                &day,
                &Settings::default(),
                &mut WarmStart::default(),
                progress,
            )
        };
        let (Ok(careful), awaited) = (made(&()), made(&Awaited)) else {
            continue;
        };
        let (awaited, evidence) = awaited.unwrap().into_parts();
        check(&day, awaited.clone(), evidence).unwrap();
        let sets = |summary: &Summary| {
            let facets = summary.periods.iter().map(|it| it.facets.clone());
            (Vec::from_iter(facets), summary.links.clone())
        };
        assert!(sets(&awaited) == sets(careful.summary()), "area {index}");
        for (own, careful) in awaited.periods.iter().zip(&careful.summary().periods) {
            let [outer, tight] = [own, careful].map(|it| it.outer.slice(&[], 0.0));
            looser += usize::from(outer.area() > 1.01 * tight.area());
            // The console raises an alarm there.
            let is_large = |period: &summary::Period| period.error_mva > 0.15 * outer.diameter();
            assert!(
                index >= kinds.len() || !is_large(own) || is_large(careful),
                "area {index}"
            );
        }
    }
    assert!(looser >= kinds.len(), "{looser}");
}

/// A battery of 2 MW at the interface, and how much further it takes `outer` towards export in each period.
fn further_exports(e_mwh: f64, soc: f64, warm: &mut WarmStart) -> Vec<f64> {
    let exports = |devices: &[&str], warm: &mut WarmStart| {
        let day = feeder::day(devices);
        let certified = summarise(&day, &Settings::default(), warm, &()).unwrap();
        let (summary, evidence) = certified.into_parts();
        check(&day, summary.clone(), evidence).unwrap();
        let most_export = |period: &summary::Period| {
            let corners = period.outer.slice(&[], 0.0).0;
            corners.iter().map(|it| -it.re).fold(f64::MIN, f64::max)
        };
        // Before sunrise no limit of the network binds.
        let periods = summary.periods[..4].iter();
        periods.map(most_export).collect::<Vec<_>>()
    };
    let depot = format!("depot,2,battery,2,,,{e_mwh},{soc},1,,");
    let with = exports(&[feeder::SOLAR, feeder::BATTERY, &depot], warm);
    let without = exports(&[feeder::SOLAR, feeder::BATTERY], &mut WarmStart::default());
    with.iter().zip(without).map(|(a, b)| a - b).collect()
}

#[test]
fn a_store_counts_only_for_the_power_that_its_energy_allows() {
    let is_near = |further: &[f64], mw: f64| further.iter().all(|it| (it - mw).abs() < 0.1);
    let small = further_exports(0.25, 0.4, &mut WarmStart::default());
    assert!(
        is_near(&small[..1], 0.4) && is_near(&small[1..], 1.0),
        "{small:?}"
    );

    // The same proofs serve each reading, but not the same first outer bound.
    let warm = &mut WarmStart::default();
    for soc in [0.03, 0.06, 0.0] {
        let large = further_exports(8.0, soc, warm);
        assert!(
            is_near(&large[..1], 32.0 * soc) && is_near(&large[1..], 2.0),
            "{large:?}"
        );
    }
}

#[test]
fn it_is_true_of_every_reading_that_it_is_said_to_cover() {
    let day = |soc: f64| {
        let depot = format!("depot,2,battery,2,,,8,{soc},1,,");
        feeder::day(&[feeder::SOLAR, feeder::BATTERY, &depot])
    };
    let further = further_exports(8.0, 0.03, &mut WarmStart::default())[0];
    for (soc, is_covered) in [(0.02, true), (0.0318, true), (0.033, false)] {
        assert_eq!(bounds_cover(&day(0.03), &day(soc)), is_covered, "{soc}");
        assert!(!is_covered || further >= 32.0 * soc, "{soc}: {further}");
    }
}
