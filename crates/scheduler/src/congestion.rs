//! The limits that a schedule names as binding.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use grid::matpower::Case;
use optimiser::{GridState, Ramp};
use summary::{Binding, Congestion, Element, Kind};

/// Every area gets the header, so it names only the worst branches.
const CONGESTED_LISTED: usize = 10;
/// A branch counts as congested above this share of its rating.
const CONGESTED_SHARE: f64 = 0.999;
/// How many of each other kind of limit are named, and how near one counts as at it.
const BINDING_LISTED: usize = 5;
const NEAR_MW: f64 = 0.05;
const NEAR_PU: f64 = 1e-4;

/// The few of each kind that bind longest.
pub fn binding(case: &Case, ramps: &[Ramp], periods: &[GridState]) -> Vec<Binding> {
    let all = all_binding(case, ramps, periods);
    let kinds = all.chunk_by(|a, b| a.kind == b.kind);
    Vec::from_iter(kinds.flat_map(|it| it.iter().take(BINDING_LISTED)).cloned())
}

/// The ramps within the day, and the buses' own voltage limits.
pub fn all_binding(case: &Case, ramps: &[Ramp], periods: &[GridState]) -> Vec<Binding> {
    let mut all = Vec::new();
    let mut note = |kind, element, periods: usize| {
        let periods = periods as u32;
        all.extend((periods > 0).then_some(Binding {
            kind,
            element,
            periods,
        }));
    };
    for &Ramp { generator, mw, .. } in ramps.iter().filter(|it| it.mw > NEAR_MW) {
        let binds = |pair: &&[GridState; 2]| {
            let [before, after] = pair.each_ref().map(|it| it.generation[generator].re);
            before * after != 0.0 && (after - before).abs() >= mw - NEAR_MW
        };
        note(
            Kind::Ramp,
            Element::Generator(generator as u32 + 1),
            periods.array_windows().filter(binds).count(),
        );
    }
    let mut counts = vec![[0; 2]; case.buses.len()];
    for state in periods {
        for ((bus, voltage), [low, high]) in case.buses.iter().zip(&state.voltages).zip(&mut counts)
        {
            let pu = voltage.norm_sqr().sqrt();
            *low += usize::from(pu > 0.0 && pu <= bus.v_min + NEAR_PU);
            *high += usize::from(pu > 0.0 && pu >= bus.v_max - NEAR_PU);
        }
    }
    for (bus, [low, high]) in case.buses.iter().zip(counts) {
        note(Kind::LowVoltage, Element::Bus(bus.id), low);
        note(Kind::HighVoltage, Element::Bus(bus.id), high);
    }
    all.sort_by_key(|it| Reverse((it.kind, it.periods)));
    all
}

pub fn congested(case: &Case, periods: &[GridState]) -> Vec<Congestion> {
    let mut all = all_congested(case, periods);
    all.truncate(CONGESTED_LISTED);
    all
}

/// Those at their ratings, or held back by the room that they keep for a trip or for the areas' errors.
/// The greatest excess comes first, since a larger imbalance hides it in `overload_mw`.
pub fn all_congested(case: &Case, periods: &[GridState]) -> Vec<Congestion> {
    let congestion = |row: usize, rating_mva: f64, loads: Vec<f64>, periods: usize| Congestion {
        branch: row as u32 + 1,
        from_bus: case.buses[case.branches[row].from].id,
        to_bus: case.buses[case.branches[row].to].id,
        rating_mva,
        peak_mva: loads.iter().copied().fold(0.0, f64::max),
        periods: periods as u32,
    };
    let ratings = case.branches.iter().map(|it| it.rate_mva).enumerate();
    let loaded = ratings.filter(|it| it.1 > 0.0).map(|(row, rating)| {
        let loads = periods.iter().map(|state| state.loading_mva(row));
        let is_full = |state: &&GridState| {
            state.loading_mva(row) >= CONGESTED_SHARE * rating
                || state
                    .bottlenecks
                    .binary_search_by_key(&row, |it| it.branch)
                    .is_ok()
        };
        congestion(
            row,
            rating,
            loads.collect(),
            periods.iter().filter(is_full).count(),
        )
    });
    let mut excesses = BTreeMap::<_, Vec<_>>::new();
    for breach in periods.iter().flat_map(|state| &state.breaches) {
        if let (Kind::Angle, Element::Branch(row)) = (breach.kind, &breach.element) {
            excesses
                .entry(*row as usize - 1)
                .or_default()
                .push(breach.excess);
        }
    }
    let turned = (excesses.into_iter()).map(|(row, all)| {
        let periods = all.len();
        congestion(row, 0.0, all, periods)
    });
    let mut congested: Vec<_> = loaded.chain(turned).filter(|it| it.periods > 0).collect();
    let overload_kva = |line: &Congestion| (1e3 * (line.peak_mva - line.rating_mva)) as u64;
    congested.sort_by_key(|line| Reverse((overload_kva(line), line.periods)));
    congested
}

#[cfg(test)]
mod tests {
    use optimiser::{
        Area, Contingency, Haste, Leads, Offer, Outlook, Rules, Transmission, optimise,
        optimise_from,
    };
    use summary::Miss;

    use super::*;

    #[test]
    fn a_line_that_binds_through_its_room_or_after_a_trip_is_congested() {
        let case = "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.1 0.9; 2 2 300 0 0 0 1 1 0 220 1 1.1 0.9];
            mpc.gen = [1 0 0 99 -99 1 100 1 900 0; 2 0 0 99 -99 1 100 1 300 0];
            mpc.branch = [1 2 0 0.01 0 100 0 0 0 0 1; 1 2 0 0.01 0 900 0 0 0 0 1];
            mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 60 0];";
        let grid =
            Transmission::new("case", Case::parse("case", case.as_bytes()).unwrap()).unwrap();
        let trip = Contingency {
            branches: vec![1],
            ..Contingency::default()
        };
        for (mw, contingencies) in [(20.0, vec![]), (0.0, vec![trip])] {
            let area = Area {
                bus: grid.bus(2).unwrap(),
                supply_pu: None,
                offer: Offer::Fixed(&[vec![0.0; 2], vec![0.0; 2]]),
                miss: Miss {
                    p_mw: [mw; 2],
                    ..Miss::default()
                },
            };
            let rules = Rules {
                contingencies,
                ..Rules::default()
            };
            let (leads, outlooks) = (Leads::default(), [1.0, 0.1].map(Outlook::intact));
            let outcome = optimise_from(&leads, &grid, &rules, &outlooks, &[area], 1, &|| {
                Haste::None
            });
            let [line] = &congested(grid.case(), &outcome.periods)[..] else {
                panic!("one line should be listed: {outcome}");
            };
            assert_eq!((line.branch, line.periods), (1, 1));
            assert!(line.peak_mva < 95.0, "{line:?}");
        }
    }

    #[test]
    fn a_larger_imbalance_hides_no_excess_over_an_angle_limit() {
        // Nothing feeds bus 3's 50 MW. Bus 2's 20 MW need 1.15°, where 1° is allowed.
        let case = "mpc.baseMVA = 100;
            mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1 0.9; 2 1 20 0 0 0 1 1 0 220 1 1.1 0.9;
                3 1 50 0 0 0 1 1 0 220 1 1.1 0.9];
            mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
            mpc.branch = [1 2 0 0.1 0 100 0 0 0 0 1 -1 1];
            mpc.gencost = [2 0 0 2 20 0];";
        let case = Case::parse("case", case.as_bytes()).unwrap();
        let grid = Transmission::new("case", case).unwrap();
        let outlooks = [1.0, 0.5].map(Outlook::intact);
        let outcome = optimise(&grid, &outlooks, &[], 1, &|| Haste::None);
        assert_eq!(outcome.costs.overload_mw, outcome.costs.unserved_mw);
        let [line] = &congested(grid.case(), &outcome.periods)[..] else {
            panic!("the branch should be listed once: {outcome}");
        };
        assert_eq!((line.branch, line.rating_mva, line.periods), (1, 0.0, 1));
        assert!((line.peak_mva - 2.55).abs() < 0.02, "{line:?}");
    }
}
