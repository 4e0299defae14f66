//! Decides which areas are proved by comparison networks. `docs/internals/comparison.md` has that proof.

mod ladder;
mod opened;

use crate::response::Responder;
use crate::{Flexible, Network};
pub use ladder::Ladder;
pub use opened::Opened;

/// Whether an area is. If so, its plants may be offered across the knees of their Q(P) curves.
pub(crate) fn choose(
    (network, is_split): (&Network, bool),
    responders: &[Responder],
    devices: &mut [Flexible],
) -> bool {
    let has_ramp = |it: &Responder| {
        (it.rule.q_of_u.as_ref()).is_some_and(|curve| curve.ramps(it.voltages).next().is_some())
    };
    let is_compared = (responders.iter().any(has_ramp) || devices.iter().any(has_knee))
        && is_possible((network, is_split), responders);
    for device in devices.iter_mut().filter(|it| it.curve.is_some()) {
        device.crosses_knees = is_compared;
    }
    is_compared
}

/// A mesh needs one source, so a network whose busbars are split must be radial.
pub(crate) fn is_possible((network, is_split): (&Network, bool), responders: &[Responder]) -> bool {
    (network.core == 1 || !is_split)
        && responders.iter().all(|it| it.rule.p_of_u.is_none())
        && Opened::new(network).is_some()
}

fn has_knee(device: &Flexible) -> bool {
    let range = device.p_min..device.p_max.min(device.power.re.abs());
    let is_inside = |knee: f64| knee > range.start && (knee as f32) < range.end as f32;
    (device.curve.as_ref()).is_some_and(|it| it.knees().any(is_inside))
}
