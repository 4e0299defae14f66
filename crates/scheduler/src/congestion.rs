//! The branches that a schedule's header names.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use grid::matpower::Case;
use optimiser::GridState;
use summary::{Congestion, Element, Kind};

/// Every area gets the header, so it names only the worst branches.
const CONGESTED_LISTED: usize = 10;
/// A branch counts as congested above this share of its rating.
const CONGESTED_SHARE: f64 = 0.999;

/// The greatest excess comes first, since a larger imbalance hides it in `overload_mw`.
pub fn congested(case: &Case, periods: &[GridState]) -> Vec<Congestion> {
    let congestion = |row: usize, rating_mva: f64, loads: Vec<f64>| Congestion {
        branch: row as u32 + 1,
        from_bus: case.buses[case.branches[row].from].id,
        to_bus: case.buses[case.branches[row].to].id,
        rating_mva,
        peak_mva: loads.iter().copied().fold(0.0, f64::max),
        periods: (loads.iter())
            .filter(|mva| **mva >= CONGESTED_SHARE * rating_mva)
            .count() as u32,
    };
    let ratings = case.branches.iter().map(|it| it.rate_mva).enumerate();
    let loaded = ratings.filter(|it| it.1 > 0.0).map(|(row, rating)| {
        let loads = periods.iter().map(|state| state.loading_mva(row));
        congestion(row, rating, loads.collect())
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
    let turned = (excesses.into_iter()).map(|(row, all)| congestion(row, 0.0, all));
    let mut congested: Vec<_> = loaded.chain(turned).filter(|it| it.periods > 0).collect();
    let overload_kva = |line: &Congestion| (1e3 * (line.peak_mva - line.rating_mva)) as u64;
    congested.sort_by_key(|line| Reverse((overload_kva(line), line.periods)));
    congested.truncate(CONGESTED_LISTED);
    congested
}

#[cfg(test)]
mod tests {
    use optimiser::{Haste, Outlook, Transmission, optimise};

    use super::*;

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
