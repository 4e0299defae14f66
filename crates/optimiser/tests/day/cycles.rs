//! What one cycle leaves to the next must not outlast its cause.

use flexgate_optimiser::{Ending, Haste, Outcome, Outlook};

use crate::fleet::Fleet;
use crate::secure::{check_report, judge_all, meshed, weak_lines};

/// A third line lets the cheap plant carry everything.
fn three_lines() -> Fleet {
    let mut fleet = weak_lines();
    fleet.case.branches.push(fleet.case.branches[0].clone());
    fleet
}

fn after(earlier: &Fleet, mut fleet: Fleet) -> Fleet {
    fleet.rules.carried = Some((earlier.solve().security.carried, 1));
    fleet
}

fn is_as_good(warm: &Outcome, cold: &Outcome) -> Result<(), String> {
    let [own, other] = [warm, cold].map(|it| it.security.unsecured().count());
    match own <= other && warm.costs.cost <= 1.002 * cold.costs.cost {
        true => Ok(()),
        false => Err(format!(
            "{own} unsecured: {warm}\n{other} unsecured: {cold}"
        )),
    }
}

/// The more Q the town draws, the less the lines can carry after a trip.
fn with_reactive_load(scale: f64) -> Fleet {
    let mut fleet = three_lines();
    fleet.case.buses[1].load.im = 25.0;
    fleet.outlooks = vec![Outlook::intact(scale)];
    fleet
}

#[test]
fn a_limit_on_a_transfer_ends_with_its_cause() {
    let [mut outage, mut impedance] = [(); 2].map(|()| three_lines());
    outage.outlooks[0].branches_out = vec![2];
    impedance.case.branches[2].impedance *= 50.0;
    let changes = [
        (outage, three_lines()),
        (impedance, three_lines()),
        (with_reactive_load(4.0), with_reactive_load(2.0)),
    ];
    let judged = changes.map(|(earlier, now)| {
        let cold = now.solve();
        is_as_good(&after(&earlier, now).solve(), &cold)
    });
    assert_eq!(judged, [Ok(()), Ok(()), Ok(())]);
}

#[test]
fn a_limit_that_there_is_no_time_to_test_proves_nothing() {
    let cold = with_reactive_load(2.0).solve();
    let hurried =
        after(&with_reactive_load(4.0), with_reactive_load(2.0)).solve_with(1, &|| Haste::Some);
    assert!(
        hurried.costs.cost_lower_bound <= cold.costs.cost,
        "{hurried}"
    );
    assert_eq!(hurried.ending, Ending::Stopped);
}

#[test]
fn a_limit_that_is_still_needed_keeps_every_cycle_secure() {
    let mut fleet = weak_lines();
    let cold = fleet.solve();
    for _ in 0..30 {
        fleet = after(&fleet, weak_lines());
        is_as_good(&fleet.solve(), &cold).unwrap();
    }
}

#[test]
fn after_outages_have_come_and_gone_a_cycle_ends_as_a_cold_solve_does() {
    judge_all(0..12, |seed| {
        let weak = || {
            let mut fleet = meshed(seed);
            fleet
                .case
                .branches
                .iter_mut()
                .for_each(|it| it.impedance *= 3.0);
            fleet
        };
        let mut fleet = weak();
        for out in [vec![0], vec![0, 3], vec![3], vec![]] {
            fleet = after(&fleet, weak());
            fleet
                .outlooks
                .iter_mut()
                .for_each(|it| it.branches_out.extend(&out));
        }
        let warm = fleet.solve();
        check_report(&fleet, &warm)?;
        is_as_good(&warm, &weak().solve())
    });
}

#[test]
fn a_limit_that_is_still_needed_leaves_a_close_bound_with_no_second_solve() {
    let cold = weak_lines().solve();
    let hurried = after(&weak_lines(), weak_lines()).solve_with(1, &|| Haste::Some);
    let share = hurried.costs.cost_lower_bound / cold.costs.cost;
    assert!((0.95..=1.0).contains(&share), "{hurried}\n{cold}");
}
