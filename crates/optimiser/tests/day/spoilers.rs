//! One bad summary among good ones. It may lose its own savings, but not the others' or their time.

use flexgate_optimiser::{AreaSet, Ending, Unusable};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use summary::{Facets, Link, Summary};

use crate::by_hand::pair;
use crate::fleet::{Fleet, Member, rectangle, summary};

const PERIODS: usize = 96;
const SPOILER: usize = 1;

fn add_links(
    summary: &mut Summary,
    count: usize,
    terms: impl Fn(usize, usize) -> Vec<summary::Term>,
) {
    let link = |index: usize| Link {
        terms: terms(index % PERIODS, index / PERIODS),
        max: 1e-7,
    };
    summary.links.extend((0..count).map(link));
}

fn change_facets(summary: &mut Summary, change: impl Fn(usize, &mut Vec<f64>)) {
    for period in &mut summary.periods {
        let rows = period
            .facets
            .iter()
            .enumerate()
            .flat_map(|(index, (normal, bound))| {
                let mut row = [normal, &[bound]].concat();
                change(index, &mut row);
                row
            });
        period.facets = Facets::from_values(period.columns.len(), rows.collect());
    }
}

type Spoil = fn(&mut Summary);

const SPOILS: [(&str, Option<Unusable>, Spoil); 8] = [
    ("links that pin its poles", None, |it| {
        add_links(it, 700, |t, k| {
            vec![(t, 3 + k % 6, 1.0), ((t + 1).min(95), 3 + k % 5, 0.5)]
        })
    }),
    (
        "links that tie periods together",
        Some(Unusable::TooManyLinks),
        |it| {
            add_links(it, 1400, |t, k| {
                let (sign, column) = ([1.0, -1.0][k % 2], 2 + k / 2 % 7);
                vec![(t, column, sign), ((t + 1) % PERIODS, column, -sign)]
            })
        },
    ),
    ("links that tie its Q together", None, |it| {
        add_links(it, 500, |t, k| {
            let sign = [1.0, -1.0][k % 2];
            vec![(t, 1, sign), (t.saturating_sub(1 + k / 6), 1, -sign)]
        })
    }),
    (
        "links across the whole day",
        Some(Unusable::TooManyLinks),
        |it| {
            add_links(it, 1400, |t, k| {
                vec![(t, 3, 1.0), ((7 * t + 13 * k) % PERIODS, 4, 1.0)]
            })
        },
    ),
    ("facets of wild sizes", None, |it| {
        change_facets(it, |index, row| {
            row.iter_mut()
                .for_each(|a| *a *= [1e-9, 1.0, 1e4][index % 3])
        })
    }),
    ("stored energy without end", Some(Unusable::Endless), |it| {
        it.links.truncate(1)
    }),
    ("free power without end", Some(Unusable::Empty), |it| {
        change_facets(it, |_, row| {
            if row[0] < 0.0 {
                row[0] = 0.0;
            }
        })
    }),
    ("a plan far from its set", None, |it| {
        it.periods
            .iter_mut()
            .for_each(|period| period.plan = [400.0, -400.0])
    }),
];

#[test]
fn no_summary_slows_the_solve_or_spoils_it_for_the_others() {
    let mut fleet = Fleet::generated(10, PERIODS, 2);
    let honest = fleet.members[SPOILER].summary.clone();
    let steps = fleet.solve().steps;
    for (name, refusal, spoil) in SPOILS {
        let mut spoiled = honest.clone();
        spoil(&mut spoiled);
        let prepared = AreaSet::prepare(std::slice::from_ref(&spoiled)).remove(0);
        assert_eq!(prepared.as_ref().err().copied(), refusal, "{name}");
        if prepared.is_err() {
            continue;
        }
        fleet.members[SPOILER].summary = spoiled;
        let outcome = fleet.solve();

        assert_eq!(outcome.ending, Ending::Optimal, "{name}: {outcome}");
        assert!(outcome.steps <= steps + 5, "{name}: {outcome}");

        // With it held where it was sent, the others would do the same.
        let held = &mut fleet.members[SPOILER].summary;
        *held = summary(
            PERIODS,
            [0.0; 2],
            &rectangle([0.0; 2], [0.0; 2]),
            Vec::new(),
        );
        for (period, sent) in held.periods.iter_mut().zip(&outcome.setpoints[SPOILER]) {
            period.plan = [sent[0], sent[1]];
            period.facets = Facets::from_values(2, rectangle([sent[0]; 2], [sent[1]; 2]).concat());
        }
        let best = fleet.solve();
        let moved = |area: usize| {
            let pairs = outcome.setpoints[area].iter().zip(&best.setpoints[area]);
            pairs.map(|(a, b)| (a[0] - b[0]).abs()).sum::<f64>()
        };
        assert!((0..10).all(|area| moved(area) < 5.0), "{name}: {outcome}");
    }
}

/// A lawful box with five more columns, whose ranges and links are of wildly different sizes.
fn odd_summary(seed: u64) -> Summary {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let wild = |rng: &mut ChaCha8Rng, powers: std::ops::Range<f64>| {
        10_f64.powf(rng.random_range(powers)) * [-1.0, 1.0][rng.random_range(0..2)]
    };
    let mut ranges = vec![[2.0, 14.0], [-3.0, 3.0]];
    ranges.extend([(); 5].map(|()| {
        let least = wild(rng, -2.0..4.0);
        [least, least + wild(rng, -6.0..4.0).abs()]
    }));
    let side = |(column, sign): (usize, f64)| {
        let mut row = [0.0; 8];
        (row[column], row[7]) = (sign, sign * ranges[column][usize::from(sign > 0.0)]);
        row
    };
    let rows = Vec::from_iter((0..7).flat_map(|it| [(it, -1.0), (it, 1.0)]).map(side));
    let mut odd = summary(PERIODS, [10.0, 0.0], &rows, Vec::new());
    for _ in 0..4 {
        let terms = [(); 3].map(|()| {
            (
                rng.random_range(0..2),
                rng.random_range(0..7),
                wild(rng, -11.0..4.0),
            )
        });
        let middle = terms
            .iter()
            .map(|it| it.2 * ranges[it.1][0].midpoint(ranges[it.1][1]));
        let max = middle.sum::<f64>() + wild(rng, -8.0..0.0).abs();
        odd.links.extend((1..PERIODS).map(|period| Link {
            terms: terms.map(|it| (period - it.0, it.1, it.2)).into(),
            max,
        }));
    }
    for period in &mut odd.periods {
        period.columns[5..].fill("stored_mwh".into());
    }
    odd
}

/// Eight ordinary areas can relieve their line three times over.
#[test]
fn an_odd_set_leaves_the_others_lawful_or_is_named() {
    let is_named = |seed: &u64| {
        let odd = odd_summary(*seed);
        if AreaSet::prepare(std::slice::from_ref(&odd))[0].is_err() {
            return false;
        }
        let mut fleet = pair(100.0, &[0.4; PERIODS]);
        let plain = summary(
            PERIODS,
            [10.0, 0.0],
            &rectangle([2.0, 14.0], [-3.0, 3.0]),
            Vec::new(),
        );
        let member = |(summary, price)| Member {
            bus: 1,
            summary,
            price,
            q_price: None,
            supply_pu: None,
        };
        let members = std::iter::repeat_n((plain, 30.0), 8).chain([(odd, 0.0)]);
        fleet.members = members.map(member).collect();
        let outcome = fleet.solve();
        let is_named = outcome.may_be_spoilt() && outcome.doubtful_areas == [8];
        assert!(
            outcome.violations.is_none() || is_named,
            "{seed}: {outcome}"
        );
        is_named
    };
    assert!((0..300).into_par_iter().filter(is_named).count() > 0);
}
