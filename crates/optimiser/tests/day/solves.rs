//! A large grid finds the room that it needs within its one solve.

use flexgate_optimiser::{Ending, Outlook};
use summary::Miss;

use crate::by_hand::plant;
use crate::fleet::{Fleet, rectangle, summary};
use crate::large::enlarged;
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
