//! Parallel branches behind a regulator, which would count as a loop there.

use super::regulators::{joined, reversed};
use crate::Branch;

/// A branch, and the limits that its stated ones imply.
type Limited = (Branch, [f64; 2]);

/// Makes one branch of any that have the same ends and ratio, in the trees behind the `held` buses.
/// The branches are in order of their higher end.
pub(super) fn join(
    branches: Vec<Limited>,
    held: impl Iterator<Item = usize>,
    buses: usize,
) -> Vec<Limited> {
    let mut is_behind = vec![false; buses];
    held.for_each(|bus| is_behind[bus] = true);
    if !is_behind.contains(&true) {
        return branches;
    }
    let ends = |(it, _): &Limited| [it.from.min(it.to), it.from.max(it.to)];
    let mut left = Vec::with_capacity(branches.len());
    for twins in branches.chunk_by(|a, b| ends(a) == ends(b)) {
        let [parent, bus] = ends(&twins[0]);
        is_behind[bus] |= is_behind[parent];
        match (is_behind[parent] && twins.len() > 1).then(|| one_of(twins)) {
            Some(Some(one)) => left.push(one),
            _ => left.extend_from_slice(twins),
        }
    }
    left
}

/// `None` if their ratios differ, since a current then circulates.
fn one_of(twins: &[Limited]) -> Option<Limited> {
    let first = &twins[0].0;
    let whole = |limits: fn(&Limited) -> [f64; 2], caution| {
        let aligned = Vec::from_iter(twins.iter().map(|it| {
            let own = Branch {
                limits: limits(it),
                ..it.0.clone()
            };
            if own.from == first.from {
                own
            } else {
                reversed(own)
            }
        }));
        let are_alike = aligned.iter().all(|it| (it.tap - first.tap).norm() < 1e-12);
        are_alike.then(|| joined(&Vec::from_iter(&aligned), caution))
    };
    Some((
        whole(|it| it.0.limits, 1.0)?,
        whole(|it| it.1, -1.0)?.limits,
    ))
}
