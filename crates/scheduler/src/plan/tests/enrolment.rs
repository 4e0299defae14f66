//! An area whose figures are far past its enrolment.

use ledger::Limits;
use summary::{Facets, Miss};

use super::*;

/// Its P is so many MW times a further column, which has this range. It is enrolled for 20 MW.
fn enrolled(mw: f64, [least, most]: [f64; 2], miss_mw: f64) -> (Arc<Inputs>, Frozen, Sets) {
    let (inputs, mut frozen, mut sets) = congested_by(-1e5);
    let mut summary = synthetic::summaries::stand_in("a", 20.0, frozen.cycle.start, 1, 1);
    let rows = [
        [1.0, 0.0, -mw, 1.0],
        [-1.0, 0.0, mw, 1.0],
        [0.0, 1.0, 0.0, 1.0],
        [0.0, -1.0, 0.0, 1.0],
        [0.0, 0.0, 1.0, most],
        [0.0, 0.0, -1.0, -least],
    ];
    summary.links.clear();
    let period = &mut summary.periods[0];
    period.columns.truncate(3);
    (period.plan, period.facets) = ([0.0; 2], Facets::from_values(3, rows.concat()));
    period.miss = Some(Miss {
        p_mw: [miss_mw; 2],
        ..Miss::default()
    });
    let set = Arc::new(AreaSet::prepare(&[summary]).remove(0).unwrap());
    sets.values_mut().for_each(|it| *it = Ok(set.clone()));
    let area = frozen.areas.get_mut("a").unwrap();
    area.terms.limits = Some(Limits::either_way(20.0));
    (inputs, frozen, sets)
}

#[test]
fn a_false_set_or_miss_enters_no_solve() {
    for (mw, miss_mw, is_used) in [(9.0, 1.0, true), (9e3, 1.0, false), (9.0, 1e6, false)] {
        let (inputs, frozen, sets) = enrolled(mw, [1.0; 2], miss_mw);
        let solve = |outlooks: &[Outlook], areas: &[Area], _, _: Hurry| {
            assert!(is_used || matches!(areas[0].offer, Offer::Fixed(_)));
            optimiser::optimise(&inputs.grid, outlooks, areas, 1, &|| Haste::None)
        };
        let plan = plan_by(
            &inputs,
            &frozen,
            &sets,
            (&solve, None),
            (1, &|| Haste::None),
        );
        let unusable = plan.unwrap().unusable;
        assert_eq!(unusable.is_empty(), is_used, "{unusable:?}");
    }
}

/// Another area's fallback draws 90 MW, which this one would give for nothing.
#[test]
fn a_set_that_prices_draw_far_past_its_limits_ends_the_solve_at_that_step() {
    let (inputs, frozen, sets) = enrolled(-9e3, [0.0, 1.0], 0.0);
    let (area, set) = (
        &frozen.areas["a"],
        sets.values().next().unwrap().as_ref().unwrap(),
    );
    assert_eq!(flaw(area, set), None);
    let drawn = [vec![90.0, 0.0]];
    let areas = [flexible(area, set), Offer::Fixed(&drawn)]
        .map(|it| place(&inputs, ("a", area), None, it).unwrap());
    let solve = |leads: &Leads, haste: Hurry| {
        let (rules, outlooks) = (Rules::default(), [Outlook::intact(1.0)]);
        optimise_from(leads, &inputs.grid, &rules, &outlooks, &areas, 1, haste)
    };
    let whole = solve(&Leads::default(), &|| Haste::None);
    let watched = watching(
        [area; 2].into_iter(),
        (&Leads::default(), &|| Haste::None),
        solve,
    );
    assert_eq!(
        (watched.ending, &watched.doubtful_areas[..]),
        (Ending::Failed, &[0][..])
    );
    assert!(watched.steps < whole.steps, "{watched}\n{whole}");
}

#[test]
fn a_declared_drift_is_cut_to_the_enrolment() {
    let mut area = enrolled(9.0, [1.0; 2], 0.0).1.areas.remove("a").unwrap();
    area.terms.forecast_error = Some(ledger::ForecastError {
        load: 0.1,
        solar: 0.0,
    });
    for (declared, mw) in [(3.0, 3.0), (1e300, 40.0)] {
        area.drift_mva = Some(declared);
        assert_eq!(misses::unstated(&area).p_mw, [mw; 2]);
    }
}
