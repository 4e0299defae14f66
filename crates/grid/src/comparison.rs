//! Decides which areas are proved by comparison networks. `docs/internals/comparison.md` has that proof.

use crate::response::Responder;
use crate::{Branch, Flexible, Network};

/// Whether an area is. If so, its plants may be offered across the knees of their Q(P) curves.
pub(crate) fn choose(
    network: &Network,
    responders: &[Responder],
    devices: &mut [Flexible],
) -> bool {
    let has_ramp = |it: &Responder| {
        (it.rule.q_of_u.as_ref()).is_some_and(|curve| curve.ramps(it.voltages).next().is_some())
    };
    let is_compared = is_possible(network, responders)
        && (responders.iter().any(has_ramp) || devices.iter().any(has_knee));
    for device in devices.iter_mut().filter(|it| it.curve.is_some()) {
        device.crosses_knees = is_compared;
    }
    is_compared
}

pub(crate) fn is_possible(network: &Network, responders: &[Responder]) -> bool {
    is_tree(network) && responders.iter().all(|it| it.rule.p_of_u.is_none())
}

/// Parallel branches count as one if they have the same ratio. Otherwise current circles in them.
fn is_tree(network: &Network) -> bool {
    let is_one = |[a, b]: &[Branch; 2]| {
        a.from.max(a.to) != b.from.max(b.to)
            || a.tap == b.tap && (a.from == b.from || a.tap == 1.0.into())
    };
    network.core == 1 && network.branches.array_windows().all(is_one)
}

fn has_knee(device: &Flexible) -> bool {
    let range = device.p_min..device.p_max.min(device.power.re.abs());
    let is_inside = |knee: f64| knee > range.start && (knee as f32) < range.end as f32;
    (device.curve.as_ref()).is_some_and(|it| it.knees().any(is_inside))
}
