//! The optimiser's main loop: step until a schedule and a lower bound are close enough.

use grid::PERIOD_HOURS;
use summary::Costs;

use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::joint::{Bound, Coupling, Joint};
use crate::lanes::LANES;
use crate::strictness::{Excess, least_violating};
use crate::{Area, Ending, GridState, Outcome, Outlook, Transmission, Violations};

/// Threads with less to do than this would mostly wait.
const AREAS_A_THREAD: usize = LANES;
const BUSES_A_THREAD: usize = 40;
/// Past this, memory is the limit, and each thread is one more that can be set aside in mid-item.
/// Only a fleet with eight times the work for each gets more.
const ENOUGH_THREADS: usize = 16;
const MOST_STEPS: usize = 70;
/// After this many steps it looks for a proof every few steps, whatever the gap.
const PATIENT_STEPS: usize = 36;
const STEPS_A_LATE_PROOF: usize = 6;
/// The fewest steps before each attempt at a proof.
const STEPS_BEFORE_PROOFS: [usize; 9] = [1, 2, 2, 3, 4, 5, 6, 7, 8];

/// The share of the possible savings that may be left unproven.
const SAVINGS_LEFT: f64 = 1e-3;
/// The share after this many steps, and steps times areas, so that a hard day is still on time.
const SAVINGS_LEFT_LATE: f64 = 6e-3;
const LATE_STEPS: usize = 30;
const LATE_AREA_STEPS: usize = 10_000;
/// From one proof to the next, less than this share of what may be left is no progress.
const LEAST_PROGRESS: f64 = 0.05;
/// The share of the penalties paid that may be left unproven.
const PENALTY_LEFT: f64 = 0.1;
/// Below this share of the whole cost, differences are rounding.
const COST_RESOLUTION: f64 = 2e-7;
/// The complementarity gap to aim for at first, and at least, as a multiple of what may be left.
/// Limits that are far from binding make up most of that gap, but little of the proven one.
const GAP_MULTIPLES: [f64; 2] = [1.3, 0.7];
/// The first proof is tried at these multiples of that gap, where the coupling is loose and where
/// it is tight. A proof that fails costs as much as two steps.
const FIRST_PROOF_MULTIPLES: [f64; 2] = [2.2, 0.5];

/// Minimises the cost of generation plus each area's price for leaving its plan.
///
/// It uses up to `most_threads`, and the answer doesn't depend on how many. Soon
/// after `should_stop` says so, it returns the best schedule that it has.
pub fn optimise(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    should_stop: &dyn Fn() -> bool,
) -> Outcome {
    Crew::with(useful_threads(grid, areas).min(most_threads), |crew| {
        least_violating(|strictness| {
            let day = Day::new(crew, grid, outlooks, areas, strictness);
            let (on_plan, starts) = day.on_plan(Joint::warmth(&day));
            let mut joint = Joint::new(&day, starts);
            let mut search = Search {
                cost_on_plan: on_plan.cost,
                lawful: Some(on_plan.clone()).filter(Candidate::is_lawful),
                best: on_plan,
                bound: joint.floor(),
                savings_left: SAVINGS_LEFT,
                wanted_gap: 0.0,
            };
            search.run(&mut joint, should_stop);
            search.outcome(&day, &joint, areas)
        })
    })
}

/// The cheapest generation, and the flows, with every area as near its plan as its offer allows.
pub fn carry(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
) -> Vec<GridState> {
    Crew::with(useful_threads(grid, areas).min(most_threads), |crew| {
        least_violating(|strictness| {
            let day = Day::new(crew, grid, outlooks, areas, strictness);
            let (found, _) = day.on_plan(0.0);
            let excess = Excess::of(&found, strictness, found.is_balanced);
            (found.into_states(), excess)
        })
    })
}

fn useful_threads(grid: &Transmission, areas: &[Area]) -> usize {
    let useful = 1 + areas.len() / AREAS_A_THREAD + grid.buses.len() / BUSES_A_THREAD;
    useful.min(ENOUGH_THREADS.max(useful / 8))
}

/// Costs are for an hour a period.
struct Search {
    cost_on_plan: f64,
    best: Candidate,
    /// The cheapest that has no violation.
    lawful: Option<Candidate>,
    bound: Bound,
    savings_left: f64,
    wanted_gap: f64,
}

#[derive(PartialEq)]
enum Halt {
    ForProof,
    OutOfTime,
    /// The iterate is no longer finite.
    Broken,
}

impl Search {
    fn run(&mut self, joint: &mut Joint, should_stop: &dyn Fn() -> bool) {
        let [mut multiple, least_multiple] = GAP_MULTIPLES;
        self.wanted_gap = multiple * self.allowance(self.cost_on_plan);
        for proofs in 0..STEPS_BEFORE_PROOFS.len() {
            let halt = self.step_to_proof(joint, proofs, multiple, should_stop);
            if halt == Halt::Broken {
                return;
            }
            let before = (self.best.cost, self.bound.cost);
            self.consider(joint.settle());
            // Each bound is for its own linearisation, so the latest stands, not the highest.
            self.bound = joint.lower_bound();
            if self.is_optimal() || self.has_stalled_since(before) || halt == Halt::OutOfTime {
                return;
            }
            joint.tighten();
            multiple = least_multiple.max(0.7 * multiple);
        }
    }

    /// Steps until another proof is worth trying, after this many that failed.
    fn step_to_proof(
        &mut self,
        joint: &mut Joint,
        proofs: usize,
        gap_multiple: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> Halt {
        let before = joint.steps;
        while joint.steps < MOST_STEPS && !should_stop() {
            let gap = joint.improve(self.wanted_gap);
            if !gap.is_finite() {
                return Halt::Broken;
            }
            let (steps, taken) = (joint.steps, joint.steps - before);
            if steps >= LATE_STEPS && steps * self.best.points.len() >= LATE_AREA_STEPS {
                self.savings_left = SAVINGS_LEFT_LATE;
            }
            self.wanted_gap = gap_multiple * self.allowance(joint.cost);
            let leeway = match joint.pace.coupling() {
                Coupling::Loose if proofs == 0 => FIRST_PROOF_MULTIPLES[0],
                Coupling::Tight if proofs == 0 => FIRST_PROOF_MULTIPLES[1],
                _ => 1.0,
            };
            let is_ready = gap <= leeway * self.wanted_gap && taken >= STEPS_BEFORE_PROOFS[proofs];
            if is_ready || (steps >= PATIENT_STEPS && taken >= STEPS_A_LATE_PROOF) {
                return Halt::ForProof;
            }
        }
        Halt::OutOfTime
    }

    fn consider(&mut self, candidate: Candidate) {
        let cost = self.lawful.as_ref().map_or(f64::INFINITY, |it| it.cost);
        if candidate.is_lawful() && candidate.cost < cost {
            self.lawful = Some(candidate.clone());
        }
        if (!candidate.is_balanced, candidate.cost) < (!self.best.is_balanced, self.best.cost) {
            self.best = candidate;
        }
    }

    /// How far above the bound a schedule of this cost may be.
    fn allowance(&self, cost: f64) -> f64 {
        let savings = self.cost_on_plan - cost;
        // Penalties on plan inflate the savings, which must not excuse wasting real money.
        let at_stake = savings.min(cost.abs() + 1e-4 * savings);
        (self.savings_left * at_stake).max(COST_RESOLUTION * cost.abs().max(1e3))
    }

    fn is_optimal(&self) -> bool {
        self.is_solved() && self.best.cost - self.bound.cost <= self.allowance(self.best.cost)
    }

    /// Whether the grid balances, and the bound shows that any violation is nearly the least.
    fn is_solved(&self) -> bool {
        let (best, gap) = (&self.best, self.best.cost - self.bound.cost);
        best.is_lawful() || best.is_balanced && gap <= PENALTY_LEFT * best.penalty()
    }

    /// Whether the savings are kept, and neither the cost nor the bound is getting any better.
    /// At negative prices the bound stays loose, however long the search goes on.
    fn has_stalled_since(&self, (earlier_cost, earlier_bound): (f64, f64)) -> bool {
        let (cost, bound) = (self.best.cost, self.bound.cost);
        let progress = (earlier_cost - cost) + (bound - earlier_bound).max(0.0);
        self.is_solved()
            && cost - bound <= SAVINGS_LEFT * (self.cost_on_plan - cost)
            && progress <= LEAST_PROGRESS * self.allowance(cost)
    }

    fn outcome(mut self, day: &Day, joint: &Joint, areas: &[Area]) -> (Outcome, Excess) {
        if !self.is_solved()
            && let Some(lawful) = self.lawful.take()
        {
            self.best = lawful;
        }
        let excess = Excess::of(&self.best, day.model.strictness, self.is_solved());
        let ending = match (self.is_solved(), self.is_optimal()) {
            (true, true) => Ending::Optimal,
            (true, false) => Ending::Stopped,
            (false, _) => Ending::Failed,
        };
        let (cost, setpoints) = (self.best.cost, day.setpoints(areas, &self.best.points));
        let periods = self.best.into_states();
        let violations = periods.iter().map(|state| state.violations);
        let violations = violations.fold(Violations::default(), Violations::worst);
        let outcome = Outcome {
            ending,
            setpoints,
            costs: Costs {
                cost: cost * PERIOD_HOURS,
                cost_on_plan: self.cost_on_plan * PERIOD_HOURS,
                cost_lower_bound: self.bound.cost.min(cost) * PERIOD_HOURS,
                overload_mw: violations.overload_mva.max(violations.unserved_mva),
                unserved_mw: violations.unserved_mva,
                voltage_excess_pu: violations.voltage_pu,
            },
            bound_voltages: self.bound.voltages,
            periods,
            violations,
            steps: joint.steps,
            rounds: joint.rounds,
        };
        (outcome, excess)
    }
}
