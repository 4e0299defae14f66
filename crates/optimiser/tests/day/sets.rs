//! Awkward sets: flat, empty, unbounded, far from the plan, or with dense links.

use flexgate_optimiser::{AreaSet, Ending, Haste, Unusable};
use summary::{Facets, Link, Summary};

use crate::fleet::{Fleet, Member, assert_near, rectangle, summary};

const PERIODS: usize = 8;

/// The set's setpoints, as one area of a congested fleet.
fn setpoints(summary: Summary, price: f64) -> Vec<Vec<f64>> {
    let mut fleet = Fleet::generated(4, PERIODS, 3);
    (fleet.members[3].summary, fleet.members[3].price) = (summary, price);
    let mut outcome = fleet.solve();
    let costs = outcome.costs;
    assert_eq!(outcome.ending, Ending::Optimal);
    assert!(
        costs.cost - costs.cost_lower_bound < 0.01 * (costs.cost_on_plan - costs.cost),
        "{outcome}"
    );
    outcome.setpoints.remove(3)
}

#[test]
fn a_single_point_away_from_the_plan_is_found() {
    for point in setpoints(
        summary(
            PERIODS,
            [9.0, 0.0],
            &rectangle([4.0; 2], [1.0; 2]),
            Vec::new(),
        ),
        30.0,
    ) {
        assert_near(point[0], 4.0, 1e-6);
    }
}

#[test]
fn a_slanted_segment_is_followed_to_its_end() {
    let segment = [
        [0.6, -0.8, 2.0],
        [-0.6, 0.8, -2.0],
        [1.0, 0.0, 8.0],
        [-1.0, 0.0, -2.0],
    ];
    for point in setpoints(summary(PERIODS, [6.0, 2.0], &segment, Vec::new()), 0.0) {
        assert_near(point[0], 2.0, 0.05);
    }
}

#[test]
fn prefix_links_let_a_store_shift_energy() {
    let prefix = |end: usize, sign: f64| Link {
        terms: (0..end).map(|t| (t, 0, sign)).collect(),
        max: sign * 5.0 * end as f64 + 2.0,
    };
    let links = (1..=PERIODS)
        .flat_map(|end| [prefix(end, 1.0), prefix(end, -1.0)])
        .collect();
    let points = setpoints(
        summary(
            PERIODS,
            [5.0, 0.0],
            &rectangle([0.0, 10.0], [-1.0, 1.0]),
            links,
        ),
        0.0,
    );
    assert_near(points.iter().map(|point| point[0] - 5.0).sum(), -2.0, 0.05);
    assert!(points.iter().any(|point| point[0] > 6.0), "{points:?}");
}

#[test]
fn a_column_that_only_a_link_bounds_is_no_trouble() {
    let rows = [
        [-1.0, 0.0, -3.0, -5.0],
        [1.0, 0.0, 0.0, 6.0],
        [0.0, 1.0, 0.0, 1.0],
        [0.0, -1.0, 0.0, 1.0],
        [0.0, 0.0, -1.0, 0.0],
    ];
    let links = vec![Link {
        terms: (0..PERIODS).map(|t| (t, 2, 1.0)).collect(),
        max: 1.0,
    }];
    let points = setpoints(summary(PERIODS, [5.0, 0.0], &rows, links), 1.0);
    assert_near(points.iter().map(|point| 5.0 - point[0]).sum(), 3.0, 0.05);
}

#[test]
fn periods_may_differ_in_their_columns_facets_and_links() {
    let mut uneven = summary(
        PERIODS,
        [5.0, 0.0],
        &rectangle([4.0, 6.0], [-1.0, 1.0]),
        Vec::new(),
    );
    // One period may go as low as 5 − 3x, for a seventh column x that a link keeps under 1.
    let period = &mut uneven.periods[3];
    period.columns.resize(7, "more".into());
    period.facets = Facets::new(7);
    period
        .facets
        .push(&[-1.0, 0.0, 0.0, 0.0, 0.0, 0.0, -3.0], -5.0);
    for column in 0..7 {
        for sign in [-1.0, 1.0] {
            let mut normal = [0.0; 7];
            normal[column] = sign;
            period.facets.push(&normal, 6.0);
        }
    }
    let terms = vec![(3, 6, 1.0)];
    uneven.links.push(Link { terms, max: 1.0 });
    for (period, point) in setpoints(uneven, 0.0).iter().enumerate() {
        assert_near(point[0], if period == 3 { 2.0 } else { 4.0 }, 0.05);
    }
}

#[test]
fn a_set_with_no_far_side_still_gets_setpoints_inside_it() {
    let mut fleet = Fleet::generated(4, PERIODS, 3);
    fleet.members[3].summary = summary(
        PERIODS,
        [5.0, 0.0],
        &[[1.0, 0.0, 10.0], [0.0, 1.0, 10.0]],
        Vec::new(),
    );
    assert_eq!(fleet.solve().violations, Default::default());
}

#[test]
fn sets_with_nothing_in_them_are_unusable() {
    let refusal = |summary: Summary| AreaSet::prepare(&[summary]).remove(0).err();
    let crossed = rectangle([4.0, 3.999], [0.0, 1.0]);
    assert_eq!(
        refusal(summary(3, [4.0, 0.0], &crossed, Vec::new())),
        Some(Unusable::Empty)
    );
    let link = Link {
        terms: vec![(0, 0, 1.0), (2, 0, 1.0)],
        max: 1.0,
    };
    let square = rectangle([1.0, 2.0], [0.0, 1.0]);
    assert_eq!(
        refusal(summary(3, [1.5, 0.0], &square, vec![link])),
        Some(Unusable::Empty)
    );
}

#[test]
fn links_too_dense_to_factor_in_time_are_refused() {
    let link = |index: usize| Link {
        terms: vec![(0, 0, 1.0)],
        max: 2.0 + index as f64,
    };
    let square = rectangle([1.0, 2.0], [0.0, 1.0]);
    let dense = summary(1, [1.5, 0.0], &square, (0..700).map(link).collect());
    let refusal = AreaSet::prepare(&[dense]).remove(0).err();
    assert_eq!(refusal, Some(Unusable::TooManyLinks));
}

/// Summaries are prepared in whatever batches they arrive in.
#[test]
fn the_schedule_does_not_depend_on_what_a_summary_was_prepared_with() {
    let mut fleet = Fleet::generated(11, PERIODS, 4);
    let square = rectangle([1.0, 6.0], [-1.0, 1.0]);
    fleet.members[2].summary = summary(PERIODS, [5.0, 0.0], &square, Vec::new());
    let together = fleet.solve();
    assert_eq!(together.ending, Ending::Optimal, "{together}");

    // Its links are laid out as the others' are, so it shares their lanes.
    let mut empty = fleet.members[0].summary.clone();
    empty.links[0].max = -1e3;
    let beside_an_empty_one = |member: &Member| {
        let mut sets = AreaSet::prepare(&[empty.clone(), member.summary.clone()]);
        assert_eq!(sets.remove(0).err(), Some(Unusable::Empty));
        sets.remove(0).unwrap()
    };
    let sets: Vec<_> = fleet.members.iter().map(beside_an_empty_one).collect();
    let apart = fleet.solve_sets(&sets, 2, &|| Haste::None);
    assert_eq!(together.setpoints, apart.setpoints);
    assert_eq!(together.costs, apart.costs);
}

#[test]
fn a_facet_that_is_scaled_down_bounds_the_same_set() {
    let mut rows = rectangle([4.0, 6.0], [-1.0, 1.0]);
    rows[0] = rows[0].map(|it| it * 1e-9);
    for point in setpoints(summary(PERIODS, [5.0, 0.0], &rows, Vec::new()), 0.0) {
        assert_near(point[0], 4.0, 0.05);
    }
}

#[test]
fn terms_that_cancel_too_finely_to_be_checked_are_unusable() {
    let terms = vec![(0, 0, 1e12), (0, 1, 4e-4), (0, 0, -1e12)];
    let square = rectangle([1.2, 2.0], [0.45, 0.5]);
    let odd = summary(2, [1.5, 0.5], &square, vec![Link { terms, max: 2.1e-4 }]);
    assert!(AreaSet::prepare(&[odd])[0].is_err());
}
