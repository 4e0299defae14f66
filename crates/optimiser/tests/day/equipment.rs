//! Each kind of limit, cost and equipment that a case can hold, on two buses with known answers.

use flexgate_optimiser::{Ending, GridState, Haste, Outlook, Transmission, optimise};
use grid::matpower::Case;

use crate::by_hand::{pair, plant};
use crate::fleet::{assert_near, rectangle, summary, unserved_mva};

/// 100 MW and 20 Mvar of load at bus 2. Power costs 20 at bus 1 and 50 at bus 2, and one lossless
/// line joins them.
const CASE: &str = "
    mpc.baseMVA = 100;
    mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 2 100 20 0 0 1 1 0 220 1 1.05 0.95];
    mpc.gen = [1 0 0 200 -200 1 100 1 300 0 0 0 0 0 0 0; 2 0 0 200 -200 1 100 1 300 0 0 0 0 0 0 0];
    mpc.branch = [1 2 0 0.1 0 0 0 0 0 0 1 0 0];
    mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 50 0];";

fn grid(changes: &str) -> grid::Result<Transmission> {
    let case = Case::parse("grid.m", format!("{CASE}\n{changes}").as_bytes())?;
    Transmission::new("grid.m", case)
}

/// The cost of an hour, and the grid's state, which must be lawful.
#[track_caller]
fn solve_in(changes: &str, outlook: Outlook) -> (f64, GridState) {
    let (grid, outlooks) = (grid(changes).unwrap(), [outlook]);
    let mut outcome = optimise(&grid, &outlooks, &[], 1, &|| Haste::None);
    assert_eq!(outcome.ending, Ending::Optimal, "{outcome}");
    assert!(outcome.violations.is_none(), "{outcome}");
    (4.0 * outcome.costs.cost, outcome.periods.remove(0))
}

#[track_caller]
fn solve(changes: &str) -> (f64, GridState) {
    solve_in(changes, Outlook::intact(1.0))
}

/// The cost when the line carries this much.
fn importing(mw: f64) -> f64 {
    20.0 * mw + 50.0 * (100.0 - mw)
}

#[test]
fn a_phase_shift_of_any_size_changes_no_radial_flow() {
    for shift in [30, 150, -150, 180, 330] {
        let (cost, _) = solve(&format!("mpc.branch(1, 10) = {shift}; mpc.gen(2, 8) = 0;"));
        assert_near(cost, 2000.0, 0.1);
    }
    let parallel = "mpc.branch = [1 2 0 0.1 0 60 0 0 1 150 1; 2 1 0 0.1 0 60 0 0 1 210 1];";
    assert_near(solve(parallel).0, 2000.0, 0.1);
}

#[test]
fn a_line_is_relieved_however_dear_that_is() {
    // The weak line takes one part in 2,001, so a MW of relief costs 60,000.
    let (cost, _) = solve("mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1; 1 2 0 20 0 0.02 0 0 0 0 1];");
    assert_near(cost, importing(40.02), 3.0);
}

#[test]
fn an_area_relieves_a_line_however_dear_it_is() {
    let mut fleet = pair(80.0, &[1.0]);
    fleet.case.generators.push(plant(1, 0.0, 20.0));
    let mut cheap = pair(80.0, &[1.0]).members.remove(0);
    (cheap.bus, fleet.members[0].price) = (0, 9000.0);
    fleet.members.push(cheap);
    let outcome = fleet.solve();
    assert!(outcome.violations.is_none(), "{outcome}");
    assert_near(outcome.setpoints[0][0][0], 20.0, 0.1);
}

#[test]
fn an_angle_limit_binds_on_its_own_side() {
    let limited = importing(1.05 * 1.05 * 1000.0 * 3.0_f64.to_radians().sin());
    for (ends, limits, expected) in [
        ("1 2", "-3 3", limited),
        ("1 2", "-360 3", limited),
        ("2 1", "-3 360", limited),
        ("2 1", "-360 3", 2000.0),
        ("1 2", "-10 0", importing(0.0)),
        ("1 2", "0 0", 2000.0),
    ] {
        let (cost, _) = solve(&format!(
            "mpc.branch = [{ends} 0 0.1 0 0 0 0 0 0 1 {limits}];"
        ));
        assert_near(cost, expected, 0.1);
    }
}

#[test]
fn an_angle_that_must_pass_its_limit_is_an_overload() {
    let grid = grid("mpc.branch(1, 12:13) = [-3 3]; mpc.gen(2, 9) = 0;").unwrap();
    let outcome = optimise(&grid, &[Outlook::intact(1.0)], &[], 1, &|| Haste::None);
    assert_near(outcome.costs.overload_mw, 38.5, 0.5);
}

#[test]
fn a_coupler_keeps_its_rating_and_can_be_opened() {
    let coupler = "mpc.branch(1, 4) = 0; mpc.branch(1, 6) = 70;";
    // Rounding keeps the bound loose across a coupler that is full, so this may end unproven.
    let outcome = optimise(
        &grid(coupler).unwrap(),
        &[Outlook::intact(1.0)],
        &[],
        1,
        &|| Haste::None,
    );
    assert!(outcome.violations.is_none() && crate::is_proven(outcome.ending));
    assert_near(4.0 * outcome.costs.cost, importing(70.0), 0.1);
    let state = &outcome.periods[0];
    assert_near((state.voltages[0] - state.voltages[1]).norm(), 0.0, 1e-4);
    let mut opened = Outlook::intact(1.0);
    opened.branches_out.push(0);
    assert_near(solve_in(coupler, opened).0, importing(0.0), 0.1);
}

#[test]
fn a_dc_line_is_dispatched_with_its_losses_and_its_cost() {
    let line = "mpc.branch(1, 11) = 0; mpc.dcline = [1 2 1 0 0 0 0 1 1 0 60 -5 5 -5 5 1 0.05];";
    let (cost, state) = solve(line);
    assert_near(cost, 60.0 * 20.0 + (100.0 - 56.0) * 50.0, 0.1);
    assert_near(state.dc_flows[0][0].re, 60.0, 0.01);
    assert_near(state.dc_flows[0][1].re, -56.0, 0.01);
    let (cost, _) = solve(&format!("{line} mpc.dclinecost = [2 0 0 2 40 0];"));
    assert_near(cost, 101.0 * 50.0, 0.1);
    let mut out = Outlook::intact(1.0);
    out.dc_lines_out.push(0);
    assert_near(solve_in(line, out).0, importing(0.0), 0.1);
}

#[test]
fn a_capability_curve_trades_p_for_q() {
    // Only the cheap plant has any Q, and it has 20 Mvar only up to 80 MW.
    let curve =
        "mpc.branch(1, 4) = 0; mpc.gen(2, 4:5) = 0; mpc.gen(1, 11:16) = [0 100 -9 100 -9 0];";
    let (cost, state) = solve(curve);
    assert_near(cost, importing(80.0), 0.1);
    assert_near(state.generation[0].im, 20.0, 0.01);
    let (cost, _) = solve(&format!(
        "{curve} mpc.bus(2, 4) = -20; mpc.gen(1, 13) = -31;"
    ));
    assert_near(cost, importing(50.0), 0.1);
}

#[test]
fn a_shortage_takes_no_generator_past_its_capability_curve() {
    // The only plant stands at the load, and has 20 Mvar only up to 80 MW.
    for (mw, mvar, curve) in [
        (100, 20, "0 100 -9 100 -9 0"),
        (100, 50, "0 100 -9 30 -9 10"),
        (120, 0, "0 80 -9 9 -1 1"),
    ] {
        let changes = format!(
            "mpc.gen(1, 8) = 0; mpc.gen(2, 11:16) = [{curve}]; mpc.bus(2, 3:4) = [{mw} {mvar}];"
        );
        let grid = grid(&changes).unwrap();
        let outcome = optimise(&grid, &[Outlook::intact(1.0)], &[], 1, &|| Haste::None);
        assert!(crate::is_proven(outcome.ending), "{outcome}");
        let output = outcome.periods[0].generation[1];
        let [first, last] = grid.case().generators[1].capability.unwrap();
        let most = first[2] + output.re / last[0] * (last[2] - first[2]);
        assert!(output.im <= most + 2e-3, "{output} on {curve}");
        let lacking = grid.case().buses[1].load - output;
        assert_near(unserved_mva(outcome.violations), lacking.norm(), 0.01);
    }
}

#[test]
fn reactive_power_has_its_cost() {
    let costs = "mpc.gencost = [2 0 0 3 0 20 0; 2 0 0 3 0 50 0; 2 0 0 3 1 0 0; 2 0 0 3 3 0 0];";
    let (cost, state) = solve(&format!("mpc.branch(1, 4) = 0; {costs}"));
    assert_near(state.generation[0].im, 15.0, 0.01);
    assert_near(cost, 2000.0 + 15.0 * 15.0 + 3.0 * 5.0 * 5.0, 0.1);
}

#[test]
fn a_dispatchable_load_keeps_its_power_factor() {
    let (cost, state) = solve("mpc.gen(2, 4:5) = [0 -10]; mpc.gen(2, 9:10) = [0 -40];");
    assert_near(cost, 140.0 * 20.0 - 40.0 * 50.0, 0.1);
    assert_near(state.generation[1].im, -10.0, 0.01);
}

#[test]
fn a_piecewise_cost_may_dip_by_rounding() {
    let costs =
        "mpc.gencost = [1 0 0 4 0 0 33.3 500 66.7 1000 100 1500; 2 0 0 2 50 0 0 0 0 0 0 0];";
    assert_near(solve(costs).0, 1500.0, 0.1);
}

#[test]
fn what_is_not_modelled_is_refused_by_name() {
    for (changes, words) in [
        (
            "mpc.if.map = [1 1]; mpc.if.lims = [1 -9 9];",
            "interface limits",
        ),
        ("mpc.branch_currents = [90];", "mpc.branch_currents"),
        ("mpc.reserves.req = 30;", "reserve requirements"),
        ("mpc.A = [1 0 0 0 0 0 0 0];", "linear constraints"),
        ("mpc.N = [1 0 0 0 0 0 0 0];", "user's costs"),
        ("mpc.softlims.RATE_A.cost = 100;", "soft limits"),
        (
            "mpc.gencost = [2 0 0 1 0; 2 0 0 1 0; 2 0 0 1 0];",
            "reactive cost",
        ),
        (
            "mpc.gen(1, 11:12) = 50;",
            "generator 1: its capability curve",
        ),
        ("mpc.branch(1, 12:13) = [5 -5];", "branch 1: angmin"),
    ] {
        let message = grid(changes).err().unwrap().to_string();
        assert!(message.contains(words), "{message}");
    }
    assert!(grid("mpc.if.lims = []; mpc.dcline = [1 2 0];").is_ok());
}

#[test]
fn a_dc_line_that_runs_backwards_keeps_its_limit_and_its_losses() {
    let (cost, state) =
        solve("mpc.branch(1, 11) = 0; mpc.dcline = [2 1 1 0 0 0 0 1 1 -60 60 -5 5 -5 5 2 0.05];");
    assert_near(state.dc_flows[0][1].re, 60.0, 0.01);
    assert_near(state.dc_flows[0][0].re, -0.95 * 58.0, 0.01);
    assert_near(cost, 60.0 * 20.0 + (100.0 - 0.95 * 58.0) * 50.0, 0.1);
}

#[test]
fn a_dc_line_wastes_no_power_by_running_both_ways() {
    let line = "mpc.branch(1, 11) = 0; mpc.dcline = [1 2 1 0 0 0 0 1 1 -300 300 -5 5 -5 5 0 0.2];";
    let (_, state) = solve(&format!("{line} mpc.gencost(1, 5) = -20;"));
    assert_near(state.dc_flows[0][0].re, 125.0, 0.01);
}

#[test]
fn a_branch_from_a_bus_to_itself_gives_its_charging() {
    let fixed = "mpc.bus(2, 12:13) = [1 1]; mpc.branch = [2 2 0.01 0.1 0.5 0 0 0 0 0 1];";
    let (_, state) = solve(fixed);
    assert_near(state.generation[1].im, 20.0 - 50.0, 0.01);
    assert_near(state.flows[0][0].im, -25.0, 0.01);
}

#[test]
fn a_voltage_may_have_no_upper_limit() {
    assert_near(solve("mpc.bus(2, 12) = Inf;").0, 2000.0, 0.1);
}

#[test]
fn a_bus_that_no_generator_reaches_has_no_voltage() {
    // A condenser keeps nothing live, and the area can exchange nothing.
    let mut fleet = pair(0.0, &[0.0, 1.0]);
    fleet.case.generators.push(plant(1, 0.0, 20.0));
    fleet.members[0].summary = summary(
        2,
        [5.0, 0.0],
        &rectangle([-70.0, 9.0], [-1.0, 1.0]),
        Vec::new(),
    );
    fleet.members[0].supply_pu = Some([0.97, 1.05]);
    for outlook in &mut fleet.outlooks {
        outlook.branches_out.push(0);
    }
    let outcome = fleet.solve();
    assert_eq!(outcome.costs.voltage_excess_pu, 0.97, "{outcome}");
    for (period, load) in [0.0, 60.0].into_iter().enumerate() {
        assert_eq!(outcome.periods[period].voltages[1].norm(), 0.0);
        assert_near(outcome.setpoints[0][period][0], 0.0, 0.01);
        assert_near(unserved_mva(outcome.periods[period].violations), load, 0.01);
    }
}
