//! Violations come before insecurity, and that before money. A solve has one sum of all three, so
//! where its schedule may have them out of order, the day is solved again with the guards at another weight.

use summary::Trouble;

use crate::least::{is_as_lawful, is_more_secure};
use crate::{Ending, Haste, Hurry, Outcome, Rules};

/// Multiples of the guards' penalty: at which hundreds together justify no violation, and at which
/// relief is bought for a branch that takes a thousandth of a transfer.
const LIGHT: f64 = 0.01;
const HEAVY: f64 = 100.0;

/// Takes the ordinary schedule, and a way to solve at a weight.
pub fn in_order_of_rank(
    rules: &Rules,
    first: Outcome,
    may_secure_more: bool,
    haste: Hurry,
    solve: impl Fn(f64, Hurry) -> Outcome,
) -> Outcome {
    let solve_before = |end: Haste, weight| {
        end.solve_before(haste, "guards may need another weight", |own| {
            solve(weight, own)
        })
    };
    // In haste, no strict solve undoes a violation that was for security's sake.
    let may_be_for_security = !rules.contingencies.is_empty()
        && first.ending == Ending::Unproven
        && haste() > Haste::None;
    let may_be_for_money = first.violations.is_none()
        && (first.security.unsecured()).any(|it| matches!(it.trouble, Trouble::Loading { .. }));
    let better = if may_be_for_security {
        solve_before(Haste::Overdue, LIGHT).filter(|it| !is_as_lawful(&first, it))
    } else if may_be_for_money && may_secure_more {
        solve_before(Haste::Some, HEAVY).filter(|it| is_more_secure(it, &first))
    } else {
        None
    };
    let Some(mut better) = better else {
        return first;
    };
    // Its own plans were charged at that weight, so it claims no more savings than the first.
    let savings = first.costs.cost_on_plan - first.costs.cost;
    better.costs.cost_on_plan = better.costs.cost_on_plan.min(better.costs.cost + savings);
    if better.ending == Ending::Optimal && better.security.unsecured().next().is_some() {
        better.ending = Ending::Stopped;
    }
    better
}
