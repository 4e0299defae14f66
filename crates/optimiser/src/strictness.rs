//! Keeps a penalty from being paid only because relief is dearer.
//!
//! Ordinary penalties keep the equations well scaled, and nearly always suffice. Where they leave a
//! violation, or the solve fails, the day is solved again from another start, with higher ones, until no
//! real price counts beside them.

use crate::day::Candidate;
use crate::distant::Incumbent;
use crate::network::{Dispatch, Model};
use crate::standing::SAVINGS_LEFT;
use crate::{Ending, Haste, Hurry, Outcome};

/// What further solves multiply the penalties by. The last is hard to solve, and seldom needed.
const STRICTER: [f64; 2] = [30.0, 1e3];
/// At the edge of a violation, each of those can end without a proof. These take other paths.
const FURTHER: [f64; 3] = [10.0, 100.0, 300.0];
/// The most searches for a distant dispatch. One that finds no lead is the last.
const DISTANT_ROUNDS: usize = 3;
/// A period's violation is clearly less at this share.
const CLEARLY_LESS: f64 = 0.99;

/// Each period's violations, at the ordinary penalties.
pub struct Excess(pub Vec<f64>);

impl Excess {
    pub fn of(found: &Candidate, model: &Model) -> Self {
        Self(
            found
                .periods
                .iter()
                .map(|it| Self::in_period(it, model))
                .collect(),
        )
    }

    pub fn in_period(found: &Dispatch, model: &Model) -> f64 {
        found.penalty * (model.money / model.strictness)
    }

    fn is_none(&self) -> bool {
        self.0.iter().all(|it| *it == 0.0)
    }

    /// One period's avoidable violation counts, however large another's unavoidable one is.
    pub fn is_less_than(&self, Self(other): &Self) -> bool {
        self.0.iter().sum::<f64>() < other.iter().sum()
            && self.0.iter().zip(other).any(|(a, b)| *a < CLEARLY_LESS * b)
    }
}

/// `solve` takes what to multiply the penalties by, and perhaps a schedule to look far from. It gives
/// nothing if it finds no lead there, or is cancelled. `spread` is the dearest area's price, over the
/// one that sets the penalties.
pub fn least_violating(
    spread: f64,
    haste: Hurry,
    solve: impl Fn(f64, Option<Incumbent>, Hurry) -> Option<(Outcome, Excess)>,
) -> Outcome {
    let for_dearest = Some(STRICTER[0] * spread).filter(|it| *it > STRICTER[1]);
    let (mut best, mut excess) = solve(1.0, None, haste).expect("the first solve always answers");
    let (on_plan, mut is_proven, mut needed) = (best.costs.cost_on_plan, false, STRICTER[0]);
    // For a solve that the schedule can be published without.
    let spare = || match haste() {
        Haste::Utmost => Haste::Cancelled,
        other => other,
    };
    for strictness in STRICTER.into_iter().chain(for_dearest).chain(FURTHER) {
        let is_lawful = best.ending != Ending::Failed && excess.is_none();
        if is_lawful || is_proven && FURTHER.contains(&strictness) {
            break;
        }
        let Some((found, left)) = solve(strictness, None, if is_proven { &spare } else { haste })
        else {
            break;
        };
        if found.ending != Ending::Failed {
            is_proven = true;
            if best.ending == Ending::Failed || left.is_less_than(&excess) {
                (best, excess, needed) = (found, left, strictness);
            }
        }
    }
    for round in 0..DISTANT_ROUNDS {
        if !is_proven || excess.is_none() {
            break;
        }
        let incumbent = Incumbent {
            outcome: &best,
            excess: &excess,
            round,
        };
        let Some((found, left)) = solve(needed, Some(incumbent), &spare) else {
            break;
        };
        if incumbent.is_beaten_by(&found, &left) {
            (best, excess) = (found, left);
        }
    }
    // The ordinary solve shows only that relief would cost more than its penalty.
    if !is_proven && !excess.is_none() {
        best.ending = Ending::Failed;
    }
    if excess.is_none() {
        restate_savings(&mut best, on_plan);
    }
    best
}

/// A schedule that pays no penalty is compared with the plans at the ordinary ones, whichever solve
/// found it, unless its relief cost more than those.
fn restate_savings(outcome: &mut Outcome, on_plan: f64) {
    let costs = &mut outcome.costs;
    if costs.cost <= on_plan && on_plan < costs.cost_on_plan {
        costs.cost_on_plan = on_plan;
        let unproven = costs.cost - costs.cost_lower_bound;
        if outcome.ending == Ending::Optimal && unproven > SAVINGS_LEFT[0] * (on_plan - costs.cost)
        {
            outcome.ending = Ending::Stopped;
        }
    }
}
