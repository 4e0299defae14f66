//! The optimiser's main loop: step until a schedule and a lower bound are close enough.

use grid::PERIOD_HOURS;
use summary::Costs;

use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::joint::{Bound, Coupling, Joint};
use crate::{Area, Ending, Offer, Outcome, Outlook, Transmission, Violations};

/// Threads with less to do than this would mostly wait.
const AREAS_A_THREAD: usize = 6;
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
/// Below this share of the whole cost, differences are rounding.
const COST_RESOLUTION: f64 = 1e-9;
/// The complementarity gap to aim for at first, and at least, as a multiple of what may be left.
/// Limits that are far from binding make up most of that gap, but little of the proven one.
const GAP_MULTIPLES: [f64; 2] = [1.3, 0.7];
/// The first proof is tried at these multiples of that gap, where the coupling is loose and where
/// it is tight. A proof that fails costs as much as two steps.
const FIRST_PROOF_MULTIPLES: [f64; 2] = [2.2, 0.6];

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
    let useful = 1 + areas.len() / AREAS_A_THREAD + grid.buses.len() / BUSES_A_THREAD;
    let useful = useful.min(ENOUGH_THREADS.max(useful / 8));
    Crew::with(useful.min(most_threads), |crew| {
        let day = Day::new(crew, grid, outlooks, areas);
        let (on_plan, starts) = day.on_plan(Joint::warmth(&day));
        let mut joint = Joint::new(&day, starts);
        let mut search = Search {
            cost_on_plan: on_plan.cost,
            best: on_plan,
            bound: joint.floor(),
            savings_left: SAVINGS_LEFT,
        };
        search.run(&mut joint, should_stop);
        search.outcome(&day, &joint, areas)
    })
}

/// Costs are for an hour a period.
struct Search {
    cost_on_plan: f64,
    best: Candidate,
    bound: Bound,
    savings_left: f64,
}

impl Search {
    fn run(&mut self, joint: &mut Joint, should_stop: &dyn Fn() -> bool) {
        let [mut multiple, least_multiple] = GAP_MULTIPLES;
        let mut wanted_gap = multiple * self.allowance(self.cost_on_plan);
        for (proofs, fewest) in STEPS_BEFORE_PROOFS.into_iter().enumerate() {
            let mut can_go_on = true;
            for taken in 1.. {
                can_go_on = joint.steps < MOST_STEPS && !should_stop();
                if !can_go_on {
                    break;
                }
                let gap = joint.improve(wanted_gap);
                if !gap.is_finite() {
                    return;
                }
                if joint.steps >= LATE_STEPS
                    && joint.steps * self.best.points.len() >= LATE_AREA_STEPS
                {
                    self.savings_left = SAVINGS_LEFT_LATE;
                }
                wanted_gap = multiple * self.allowance(joint.cost);
                let is_overdue = joint.steps >= PATIENT_STEPS && taken >= STEPS_A_LATE_PROOF;
                let enough = match joint.pace.coupling() {
                    Coupling::Loose if proofs == 0 => FIRST_PROOF_MULTIPLES[0] * wanted_gap,
                    Coupling::Tight if proofs == 0 => FIRST_PROOF_MULTIPLES[1] * wanted_gap,
                    _ => wanted_gap,
                };
                if (gap <= enough && taken >= fewest) || is_overdue {
                    break;
                }
            }
            self.consider(joint.settle());
            // Each bound is for its own linearisation, so the latest stands, not the highest.
            self.bound = joint.lower_bound();
            if self.is_optimal() || !can_go_on {
                return;
            }
            joint.tighten();
            multiple = least_multiple.max(0.7 * multiple);
        }
    }

    fn consider(&mut self, candidate: Candidate) {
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
        self.best.cost - self.bound.cost <= self.allowance(self.best.cost)
    }

    fn outcome(self, day: &Day, joint: &Joint, areas: &[Area]) -> Outcome {
        let ending = match (self.best.is_balanced, self.is_optimal()) {
            (true, true) => Ending::Optimal,
            (true, false) => Ending::Stopped,
            (false, _) => Ending::Unbalanced,
        };
        let periods: Vec<_> = self
            .best
            .periods
            .into_iter()
            .map(|period| period.state)
            .collect();
        let violations = periods
            .iter()
            .map(|state| state.violations)
            .fold(Violations::default(), Violations::worst);
        let fixed = |area: &Area| match area.offer {
            Offer::Flexible { .. } => Vec::new(),
            Offer::Fixed(setpoints) => setpoints.to_vec(),
        };
        let mut setpoints: Vec<_> = areas.iter().map(fixed).collect();
        let flexible = day.flexible().zip(&self.best.points);
        let flexible = day.crew.map(flexible, |(area, point)| {
            (area.index, area.set.setpoints(point))
        });
        for (index, found) in flexible {
            setpoints[index] = found;
        }
        Outcome {
            ending,
            setpoints,
            costs: Costs {
                cost: self.best.cost * PERIOD_HOURS,
                cost_on_plan: self.cost_on_plan * PERIOD_HOURS,
                cost_lower_bound: self.bound.cost.min(self.best.cost) * PERIOD_HOURS,
                overload_mw: violations.overload_mva.max(violations.unserved_mva),
                unserved_mw: violations.unserved_mva,
                voltage_excess_pu: violations.voltage_pu,
            },
            bound_voltages: self.bound.voltages,
            periods,
            violations,
            steps: joint.steps,
            rounds: joint.rounds,
        }
    }
}
