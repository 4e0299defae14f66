//! The optimiser's main loop: step until a schedule and a lower bound are close enough.

use grid::{Complex, PERIOD_HOURS};
use summary::Costs;

use crate::area::grouped;
use crate::crew::Crew;
use crate::day::{Day, area_prices};
use crate::direction::hold_to_one_way;
use crate::distant::Leads;
use crate::joint::Joint;
use crate::network::{PENALTY_LEFT, reference_prices};
use crate::roster::Roster;
use crate::standing::Standing;
use crate::strictness::{Excess, least_violating};
use crate::transmission::Conditions;
use crate::{Area, Haste, Hurry, Offer, Outcome, Outlook, Transmission, Violations};

/// A thread with fewer buses to work on than this, and no team of areas, would mostly wait.
const BUSES_A_THREAD: usize = 20;
const MOST_STEPS: usize = 70;
/// A surplus needs damped steps, so a stricter solve that has no schedule yet may take this many.
const MOST_SURPLUS_STEPS: usize = 200;
/// After this many steps it looks for a proof every few steps, whatever the gap.
const PATIENT_STEPS: usize = 36;
const STEPS_A_LATE_PROOF: usize = 6;
/// In haste it does so once the gap is this share of the penalty, which is then near being proven.
const HASTY_GAP: f64 = 0.5 * PENALTY_LEFT;
/// The fewest steps before each attempt at a proof.
const STEPS_BEFORE_PROOFS: [usize; 10] = [1, 1, 2, 2, 3, 4, 5, 6, 7, 8];
/// After this many steps, and steps times areas, it asks for less, so that a hard day is on time.
const LATE_STEPS: usize = 30;
const LATE_AREA_STEPS: usize = 10_000;
/// The complementarity gap to aim for at first, and at least, as a multiple of what may be left.
/// Limits that are far from binding make up most of that gap, but little of the proven one.
const GAP_MULTIPLES: [f64; 2] = [1.5, 0.7];

/// Minimises the cost of generation, each area's prices for leaving its plan, and the worth of the
/// stored energy that is used up.
///
/// It uses up to `most_threads`, and the answer doesn't depend on how many.
pub fn optimise(
    grid: &Transmission,
    outlooks: &[Outlook],
    areas: &[Area],
    most_threads: usize,
    haste: Hurry,
) -> Outcome {
    Crew::with(useful_threads(grid, areas).min(most_threads), |crew| {
        let prices = area_prices(areas);
        let spread = prices.dearest / reference_prices(grid, prices.median).1;
        let solve = |outlooks: &[Conditions]| {
            least_violating(spread, haste, |strictness, incumbent, haste| {
                let day = Day::new(crew, grid, outlooks, areas, strictness);
                let warmth = Joint::warmth(&day);
                let leads = incumbent.map(|it| it.leads(&day, areas, warmth, haste));
                if leads.as_ref().is_some_and(Leads::is_empty) {
                    return None;
                }
                let (on_plan, starts) = day.on_plan(&leads.unwrap_or_default(), warmth, haste)?;
                let roster = Roster::new(&day, &on_plan);
                let mut joint = Joint::new(&roster, starts);
                let bound = joint.first_bound(&on_plan);
                let mut search = Search {
                    standing: Standing::new(on_plan, bound),
                    wanted_gap: 0.0,
                    areas: day.flexible.len(),
                    is_stricter: strictness > 1.0,
                    haste: Haste::None,
                };
                search.run(&mut joint, haste);
                Some(search.outcome(&roster, &joint, areas))
            })
        };
        let mut outlooks: Vec<_> = outlooks.iter().map(Conditions::from).collect();
        let either_way = solve(&outlooks);
        if !hold_to_one_way(grid, &mut outlooks, &either_way.periods) {
            return either_way;
        }
        // Its own bound says nothing of the ways that were closed.
        let mut outcome = solve(&outlooks);
        let bound = &mut outcome.costs.cost_lower_bound;
        *bound = bound.min(either_way.costs.cost_lower_bound);
        outcome
    })
}

fn useful_threads(grid: &Transmission, areas: &[Area]) -> usize {
    let sets = areas.iter().filter_map(|area| match area.offer {
        Offer::Flexible { set, .. } => Some(set),
        Offer::Fixed(_) => None,
    });
    let teams = grouped(sets.collect(), |set| &set.shape).len();
    teams.max(2 + grid.buses.len() / BUSES_A_THREAD)
}

struct Search {
    standing: Standing,
    wanted_gap: f64,
    /// How many are flexible.
    areas: usize,
    is_stricter: bool,
    haste: Haste,
}

#[derive(PartialEq)]
enum Halt {
    Proof,
    LastProof,
    /// The iterate is no longer finite, or no longer wanted.
    Abandoned,
}

impl Search {
    fn run(&mut self, joint: &mut Joint, haste: Hurry) {
        let [mut multiple, least_multiple] = GAP_MULTIPLES;
        self.wanted_gap = multiple * self.standing.allowance(self.standing.cost_on_plan);
        for proofs in 0.. {
            let fewest_steps = STEPS_BEFORE_PROOFS[proofs.min(STEPS_BEFORE_PROOFS.len() - 1)];
            let halt = self.step_to_proof(joint, fewest_steps, multiple, haste);
            if halt == Halt::Abandoned {
                break;
            }
            let (found, allowance) = (joint.settle(), self.standing.allowance(joint.cost));
            let bound = joint.lower_bound(allowance);
            let is_done = self.standing.update(found, bound);
            let is_enough = self.haste > Haste::None && self.standing.is_solved();
            let is_spent = joint.steps >= self.most_steps(joint)
                || proofs + 1 >= STEPS_BEFORE_PROOFS.len() && !self.may_go_on(joint);
            if is_done || is_enough || is_spent || halt == Halt::LastProof {
                break;
            }
            joint.tighten();
            multiple = least_multiple.max(0.7 * multiple);
        }
    }

    fn may_go_on(&self, joint: &Joint) -> bool {
        self.is_stricter && joint.has_surplus() && !self.standing.has_schedule()
    }

    fn most_steps(&self, joint: &Joint) -> usize {
        match self.may_go_on(joint) {
            true => MOST_SURPLUS_STEPS,
            false => MOST_STEPS,
        }
    }

    /// Steps until another proof is worth trying.
    fn step_to_proof(
        &mut self,
        joint: &mut Joint,
        fewest_steps: usize,
        gap_multiple: f64,
        haste: Hurry,
    ) -> Halt {
        let before = joint.steps;
        while joint.steps < self.most_steps(joint) {
            if let Some(halt) = self.heed(haste(), joint) {
                return halt;
            }
            let gap = joint.improve(self.wanted_gap);
            if !gap.is_finite() {
                return Halt::Abandoned;
            }
            let (steps, taken) = (joint.steps, joint.steps - before);
            if steps >= LATE_STEPS && steps * self.areas >= LATE_AREA_STEPS {
                self.standing.ask_for_less();
            }
            self.wanted_gap = gap_multiple * self.standing.allowance(joint.cost);
            let is_ready = gap <= self.wanted_gap && taken >= fewest_steps;
            let is_due = steps >= PATIENT_STEPS
                || self.haste > Haste::None && gap <= HASTY_GAP * joint.penalty();
            if is_ready || (is_due && taken >= STEPS_A_LATE_PROOF) {
                return Halt::Proof;
            }
        }
        Halt::Proof
    }

    /// When the haste grows, it ends if a schedule is in hand. A proof that failed so early would
    /// count against the areas' sets, so it only looks whether the limits can be kept already.
    fn heed(&mut self, haste: Haste, joint: &mut Joint) -> Option<Halt> {
        if haste <= std::mem::replace(&mut self.haste, haste) {
            return None;
        }
        if haste == Haste::Cancelled {
            return Some(Halt::Abandoned);
        }
        let has_one = self.standing.is_solved() || joint.steps > 0 && joint.settle().is_lawful();
        has_one.then_some(Halt::LastProof)
    }

    fn outcome(self, roster: &Roster, joint: &Joint, areas: &[Area]) -> (Outcome, Excess) {
        let day = roster.day;
        let cost_on_plan = self.standing.cost_on_plan;
        let (ending, best, bound) = self.standing.finish();
        let excess = Excess::of(&best, &day.model);
        let (cost, spent, penalty) = (best.cost, best.spent, best.penalty());
        // If no area can leave its plan, a cheaper schedule is only a better solve of the plan.
        let cost_on_plan = if self.areas == 0 { cost } else { cost_on_plan };
        let setpoints = day.setpoints(areas, &best.moved);
        let mut periods = best.into_states();
        for (period, (outlook, state)) in day.outlooks.iter().zip(&mut periods).enumerate() {
            let exchanges = areas.iter().zip(&setpoints).map(|(area, setpoints)| {
                let point = &setpoints[period];
                (area.bus, Complex::new(point[0], point[1]))
            });
            day.model.show_dead_buses(outlook, exchanges, state);
        }
        let violations = periods.iter().map(|state| state.violations);
        let violations = violations.fold(Violations::default(), Violations::worst);
        let to_money = PERIOD_HOURS * day.model.money;
        let mut stored_energy_prices = vec![0.0; areas.len()];
        for area in roster.members() {
            stored_energy_prices[area.index] = area.tariff.stored * to_money;
        }
        let outcome = Outcome {
            stored_energy_prices,
            ending,
            setpoints,
            costs: Costs {
                cost: cost * to_money,
                cost_on_plan: cost_on_plan * to_money,
                cost_lower_bound: bound.cost.min(cost) * to_money,
                ..Costs::default()
            }
            .with(violations),
            penalty: penalty * to_money,
            stored_energy_spent: spent * to_money,
            bound_voltages: bound.voltages,
            periods,
            violations,
            doubtful_areas: joint.doubtful_areas(),
            steps: joint.steps,
            rounds: joint.rounds,
        };
        (outcome, excess)
    }
}
