//! A large grid finds the room that it needs within its one solve.

use flexgate_optimiser::{Ending, Outlook};
use summary::Miss;

use crate::by_hand::{pair, plant};
use crate::fleet::{Fleet, Member, rectangle, summary};
use crate::large::enlarged;
use crate::misses::{LESS_SUN, with_a_large_plant};
use crate::secure::double_line;
use crate::voltages::{MORE_LOAD, down_a_long_line, slowed};

fn assert_one_solve_keeps_room(fleet: &Fleet) {
    let outcome = fleet.solve();
    assert_eq!((outcome.solves, outcome.ending), (1, Ending::Optimal));
    assert_eq!(outcome.security.unsecured().next(), None);
    assert_eq!(
        (outcome.shortages, outcome.voltage_shortages),
        (vec![], vec![])
    );
}

/// Room is foreseen in the first period, where a condenser holds the far bus. In the second it has given all its Q.
#[test]
fn a_voltage_that_needs_more_than_was_foreseen() {
    for mvar in [5.0, 8.0, 10.0, 12.0] {
        let mut fleet = down_a_long_line(0.0, MORE_LOAD);
        fleet.outlooks = [0.2, 1.5].map(Outlook::intact).into();
        let own = &mut fleet.members[0].summary;
        *own = summary(
            2,
            [40.0, 0.0],
            &rectangle([0.0, 50.0], [-1e-4, 1e-4]),
            Vec::new(),
        );
        (own.periods.iter_mut()).for_each(|it| it.miss = Some(MORE_LOAD));
        let mut condenser = plant(1, 0.0, 0.0);
        (condenser.q_min, condenser.q_max) = (-mvar, mvar);
        fleet.case.generators.push(condenser);
        assert_one_solve_keeps_room(&slowed(fleet));
    }
}

/// After the trip, a miss draws far more Q through the weak line than it would on the idle grid.
#[test]
fn a_branch_that_needs_more_than_its_shares_show() {
    for reactance in [0.25, 0.3, 0.35, 0.4, 0.45] {
        let mut fleet = double_line(95.0);
        for branch in &mut fleet.case.branches {
            branch.impedance.im = reactance;
        }
        let own = &mut fleet.members[0].summary;
        *own = summary(
            1,
            [40.0, 0.0],
            &rectangle([0.0, 50.0], [-1e-4, 1e-4]),
            Vec::new(),
        );
        own.periods[0].miss = Some(Miss {
            p_mw: [0.0, 10.0],
            ..Miss::default()
        });
        assert_one_solve_keeps_room(&enlarged(fleet, 0));
    }
}

/// Another area's savings are so large that the room is fitted early, while the condenser still has Q to spare.
#[test]
fn a_voltage_whose_need_jumps_after_the_fit_is_mended_as_it_settles() {
    for (load, price) in [(0.8, 190.0), (1.0, 100.0), (1.0, 199.0)] {
        let mut fleet = down_a_long_line(0.0, MORE_LOAD);
        fleet.outlooks = [0.2, load].map(Outlook::intact).into();
        let taking = |plan_mw, most_mw| {
            let set = rectangle([0.0, most_mw], [-1e-4, 1e-4]);
            summary(2, [plan_mw, 0.0], &set, Vec::new())
        };
        let own = &mut fleet.members[0];
        (own.summary, own.price) = (taking(10.0, 50.0), price);
        (own.summary.periods.iter_mut()).for_each(|it| it.miss = Some(MORE_LOAD));
        fleet.members.push(Member {
            bus: 0,
            price: 0.0,
            summary: taking(0.0, 1000.0),
            ..pair(0.0, &[1.0]).members.remove(0)
        });
        let mut condenser = plant(1, 0.0, 0.0);
        (condenser.q_min, condenser.q_max) = (-18.0, 18.0);
        fleet.case.generators = vec![plant(0, 2000.0, -200.0), condenser];
        let outcome = slowed(fleet).solve();
        assert_eq!((outcome.solves, outcome.voltage_shortages), (1, vec![]));
    }
}

/// Room is foreseen in the first period, where the large plant has headroom. In the second it has none.
#[test]
fn a_lack_on_a_branch_that_was_not_foreseen_is_not_blamed_on_the_voltages_room() {
    let mut fleet = with_a_large_plant(LESS_SUN, 30.0);
    fleet.outlooks = [0.6, 1.0].map(Outlook::intact).into();
    let own = &mut fleet.members[0].summary;
    let set = rectangle([39.0, 41.0], [-1e-4, 1e-4]);
    *own = summary(2, [40.0, 0.0], &set, Vec::new());
    (own.periods.iter_mut()).for_each(|it| it.miss = Some(LESS_SUN));
    let outcome = slowed(fleet).solve();
    // The second is for that branch's room.
    assert_eq!((outcome.solves, outcome.ending), (2, Ending::Optimal));
    assert_eq!(outcome.shortages, vec![]);
}
