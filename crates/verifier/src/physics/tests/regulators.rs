//! Holds the dead bands' bounds against power flows with the regulators at their edges.

use grid::testing::RegulatedArea;
use grid::{Area, Conditions, PowerFlow};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::cases::Case;

#[test]
fn dead_bands_count_towards_each_limit_and_the_exchange() {
    for seed in 0..12 {
        let area = Area::parse(&RegulatedArea::new(seed).files).unwrap();
        let mut day = area.day(&Conditions::new(area.forecast.start, 1)).unwrap();
        for branch in &mut day.network.branches {
            branch.limits = [f64::INFINITY; 2];
        }
        for bus in &mut day.network.buses {
            (bus.v_min, bus.v_max) = (0.5, 1.5);
        }
        let (mut case, _) = Case::of(day.clone(), seed, ChaCha8Rng::seed_from_u64(seed));
        let confirm = |case: &Case| {
            case.with_blends(|it| it.confirm(false, case.effort, &mut Default::default()))
        };
        let far_end = day
            .network
            .buses
            .iter()
            .position(|it| it.name == "bus 5")
            .unwrap();
        let (mut moved, mut highest) = (0.0_f64, 0.0_f64);
        for (witness, end) in case.cells.witnesses[..6 + case.cells.poles.len()]
            .iter()
            .flat_map(|it| [(it, 0), (it, 1)])
        {
            let injections = day.injections(&case.period, &witness.outputs[end]);
            let mut solve = |flow: &PowerFlow| {
                let mut voltages = flow.cold_start();
                let made = flow
                    .solve(&injections, day.band[end], &mut voltages)
                    .unwrap();
                highest = highest.max(voltages[far_end].norm());
                made * day.network.base_mva
            };
            for edge in day.flow.edges() {
                moved = moved.max((solve(edge) - solve(&day.flow)).norm());
            }
        }
        let bound = confirm(&case).unwrap().play_mva[0];
        assert!(
            (moved..4.0 * moved).contains(&bound),
            "seed {seed}: {bound} for {moved}"
        );
        for (room, holds) in [(-1e-6, false), (3e-3, true)] {
            case.day.network.buses[far_end].v_max = highest + room;
            assert_eq!(confirm(&case).is_ok(), holds, "seed {seed}");
        }
    }
}
