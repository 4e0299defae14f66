//! Areas' sets within the desk's orders.

use std::sync::Arc;

use ledger::Cycle;
use optimiser::AreaSet;

use crate::Inputs;

/// An area's ID, its set, and for a stand-in, what is added to each period's P and Q.
pub type Member<'a> = (&'a str, &'a Arc<AreaSet>, &'a [Vec<f64>]);

/// Each member's set, as near to within its orders as it can be.
pub fn within_orders<'a>(
    inputs: &Inputs,
    cycle: &Cycle,
    members: impl Iterator<Item = Option<Member<'a>>>,
    threads: usize,
) -> Vec<Option<Arc<AreaSet>>> {
    let (mut all, mut ordered) = (Vec::new(), Vec::new());
    for (index, member) in members.enumerate() {
        all.push(member.map(|it| it.1.clone()));
        let Some((id, set, shifts)) = member else {
            continue;
        };
        if let Some(mut bounds) = inputs.orders(id, cycle.start, cycle.periods as usize) {
            for (period, own) in bounds.iter_mut().enumerate() {
                // Anything between two that cross misses them least.
                own.sort_by(f64::total_cmp);
                *own = own.map(|mw| mw - shifts.get(period).map_or(0.0, |it| it[0]));
            }
            ordered.push((index, set, bounds));
        }
    }
    let found = AreaSet::within(
        &Vec::from_iter(ordered.iter().map(|it| (it.1, &it.2))),
        threads,
    );
    for ((index, ..), set) in ordered.iter().zip(found) {
        all[*index] = Some(set);
    }
    all
}
