//! The best schedule so far, the latest lower bound, and whether they are close enough.
//! Costs are for an hour a period.

use crate::Ending;
use crate::day::Candidate;
use crate::joint::Bound;
use crate::network::PENALTY_LEFT;

/// The share of the possible savings that may be left unproven: at first, on a hard day, and where they are understated.
pub const SAVINGS_LEFT: [f64; 3] = [4e-4, 6e-3, 1e-2];
/// From one proof to the next, less than this share of what may be left is no progress.
const LEAST_PROGRESS: f64 = 0.05;
/// Below this share of the whole cost, differences are rounding.
const COST_RESOLUTION: f64 = 1e-9;
/// The cost on plan is only known to this share, so savings of a few times that are none.
const PLAN_RESOLUTION: f64 = 2e-7;
/// Margins may hide all of the savings, and no proof could be close enough then. So they count for this share at most.
const MOST_FORGIVEN: f64 = 0.5;

pub struct Incumbent {
    pub cost_on_plan: f64,
    /// What the plans' own solve found for that, if there was one.
    solved_on_plan: f64,
    best: Candidate,
    /// The cheapest that has no violation, if `best` has one.
    lawful: Option<Candidate>,
    bound: Bound,
    /// The last best whose violation was proven, with that proof, if `best`'s isn't.
    proven: Option<(Candidate, Bound)>,
    savings_left: f64,
    /// In a strict solve, the schedule that stands unless this finds clearly less violation.
    incumbent: Option<Candidate>,
    strictness: f64,
    is_guarded: bool,
}

impl Incumbent {
    pub fn new(on_plan: Candidate) -> Self {
        Self {
            cost_on_plan: on_plan.cost,
            solved_on_plan: if on_plan.periods.is_empty() {
                f64::NEG_INFINITY
            } else {
                on_plan.cost
            },
            savings_left: SAVINGS_LEFT[if on_plan.periods.is_empty() { 2 } else { 0 }],
            best: on_plan,
            lawful: None,
            proven: None,
            bound: Bound::NONE,

            incumbent: None,
            strictness: 1.0,
            is_guarded: false,
        }
    }

    pub fn strict(
        first: Candidate,
        cost_on_plan: f64,
        incumbent: Candidate,
        strictness: f64,
    ) -> Self {
        Self {
            cost_on_plan,
            solved_on_plan: cost_on_plan,
            incumbent: Some(incumbent),
            strictness,
            ..Self::new(first)
        }
    }

    /// Sets the bound before any step.
    pub fn bound_by(&mut self, bound: impl FnOnce(&Candidate) -> Bound) {
        self.bound = bound(&self.best);
    }

    pub fn best_mut(&mut self) -> &mut Candidate {
        &mut self.best
    }

    /// Guards are fitted far less exactly than a closer proof would need.
    pub fn allow_for_guards(&mut self) {
        self.is_guarded = true;
        self.ask_for_less();
    }

    /// The share of the savings that may be left unproven.
    pub fn savings_left(&self) -> f64 {
        self.savings_left
    }

    pub fn ask_for_less(&mut self) {
        self.savings_left = self.savings_left.max(SAVINGS_LEFT[1]);
    }

    /// Returns whether the search may end.
    pub fn update(&mut self, mut other: Candidate, bound: Bound) -> bool {
        let mut progress = (bound.trusting - self.bound.trusting).max(0.0);
        self.cost_on_plan = bound
            .on_plan
            .map_or(self.cost_on_plan, |it| it.max(self.solved_on_plan));
        // The savings that are published forgive unsolved plans their margins, so the proof must be that much closer.
        if bound.on_plan.is_some() && self.solved_on_plan == f64::NEG_INFINITY {
            let most = MOST_FORGIVEN * (self.cost_on_plan - other.cost);
            let forgiven = bound.rent_of_margins - other.for_margins();
            self.cost_on_plan -= forgiven.min(most).max(0.0);
        }
        let was_solved = self.is_solved();
        // Only a schedule that breaks guards which came after it can cost less than the bound.
        let is_outdated = self.is_guarded && other.is_lawful() && self.best.cost < bound.trusting;
        // Each bound is for its own linearisation, so a better schedule brings its own. A worse one
        // comes from an iterate that has strayed, and must not undo a proof.
        if is_outdated || other.is_better_than(&self.best) {
            progress += (self.best.cost - other.cost).abs();
            std::mem::swap(&mut self.best, &mut other);
            let last = std::mem::replace(&mut self.bound, bound);
            if was_solved && !self.is_solved() {
                self.proven = Some((other.clone(), last));
            }
        } else if bound.trusting > self.bound.trusting || self.bound.trusting > self.best.cost {
            self.bound = bound;
        }
        if other.is_lawful() && self.lawful.as_ref().is_none_or(|it| other.cost < it.cost) {
            self.lawful = Some(other);
        }
        let (cost, allowance) = (self.best.cost, self.allowance(self.best.cost));
        let gap = cost - self.bound.trusting;
        // At negative prices the bound stays loose, however long the search goes on.
        let has_stalled = gap <= SAVINGS_LEFT[0] * (self.cost_on_plan - cost)
            && progress <= LEAST_PROGRESS * allowance;
        self.is_solved() && (gap <= allowance || has_stalled || self.incumbent_stands())
    }

    /// Whether the bound leaves no room for clearly less violation than the incumbent's.
    fn incumbent_stands(&self) -> bool {
        self.incumbent.as_ref().is_some_and(|it| {
            !self.best.violates_less_than(it) && it.cost - self.bound.trusting <= it.clear_gain()
        })
    }

    /// How far above the bound a schedule of this cost may be.
    pub fn allowance(&self, cost: f64) -> f64 {
        let savings = self.cost_on_plan - cost;
        // Until it has less violation in sight, a strict solve need only show that there is none.
        if let Some(it) = &self.incumbent
            && it.cost - cost < it.clear_gain()
            && !self.best.violates_less_than(it)
        {
            return 0.5 * it.clear_gain();
        }
        // Penalties on plan inflate the savings, which must not excuse wasting real money. Nor must
        // a strict penalty that can't be avoided.
        let size = cost.abs().max(1e3);
        let cost = match self.incumbent {
            Some(_) => cost.abs().min((self.best.cost - self.best.penalty()).abs()),
            None => cost.abs(),
        };
        let at_stake = savings.min(cost + 1e-4 * savings / self.strictness);
        if savings < 5.0 * PLAN_RESOLUTION * size {
            return PLAN_RESOLUTION * size;
        }
        (self.savings_left * at_stake).max(COST_RESOLUTION * size)
    }

    pub fn is_optimal(&self) -> bool {
        let allowance = self.allowance(self.best.cost);
        self.is_solved() && self.best.cost - self.bound.cost <= allowance
    }

    /// Whether the grid balances, and the bound shows that any violation is unavoidable.
    pub fn is_solved(&self) -> bool {
        let (best, gap) = (&self.best, self.best.cost - self.bound.trusting);
        best.is_lawful() || best.is_balanced && gap <= PENALTY_LEFT * best.penalty()
    }

    /// Whether it has no schedule at all.
    pub fn is_empty(&self) -> bool {
        self.best.periods.is_empty()
    }

    pub fn is_balanced(&self) -> bool {
        self.best.is_balanced
    }

    pub fn finish(mut self) -> (Ending, Candidate, Bound) {
        if !self.is_solved()
            && let Some(lawful) = self.lawful.take()
        {
            self.best = lawful;
        }
        if !self.is_solved()
            && let Some(proven) = self.proven.take()
            && !self.best.violates_less_than(&proven.0)
        {
            (self.best, self.bound) = proven;
        }
        let ending = match (self.is_solved(), self.is_optimal()) {
            (true, true) => Ending::Optimal,
            (true, false) => Ending::Stopped,
            (false, _) if self.best.is_balanced => Ending::Unproven,
            (false, _) => Ending::Failed,
        };
        (ending, self.best, self.bound)
    }
}

#[test]
fn plans_that_cost_less_than_the_bound_under_newer_guards_give_way() {
    let mut incumbent = Incumbent::new(Candidate::new(Vec::new(), 100.0));
    incumbent.allow_for_guards();
    let bound = Bound {
        trusting: 101.0,
        ..Bound::NONE
    };
    incumbent.update(Candidate::new(Vec::new(), 102.0), bound);
    assert!(incumbent.best.cost > 101.0);
}

#[test]
fn unsolved_plans_that_are_forgiven_their_margins_need_a_closer_bound() {
    let is_done = |rent_of_margins: f64, gap: f64| {
        let bound = Bound {
            trusting: 9000.0 - gap,
            on_plan: Some(10_000.0),
            rent_of_margins,
            ..Bound::NONE
        };
        Incumbent::new(Candidate::none()).update(Candidate::new(Vec::new(), 9000.0), bound)
    };
    assert!(is_done(0.0, 9.0) && !is_done(300.0, 9.0));
    assert!(is_done(300.0, 6.0) && is_done(5000.0, 4.0));
}
