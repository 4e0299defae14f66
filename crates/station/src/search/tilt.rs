//! Lets outputs follow the interface's voltage, so that the exchange is the same at both ends of the band.
//!
//! The middle stays as it is, so an area that is on its plan stays there. Nothing here is trusted.

use certificate::{ALLOWED_MISS, Devices, Dispatch};
use grid::{Complex, Day, Flexible, Kind, Period};

/// Each corrects the last for the losses, and for the curves that answer it.
const ROUNDS: usize = 4;
/// A swing that is not worth a move, in MVA.
const SLIGHT: f64 = 0.1 * ALLOWED_MISS;

/// With outputs for the ends that undo the swing of P, of Q or of both, as far as devices have room both ways.
/// Those nearest to the interface go first, since they move the limits least, unless it `is_shared` by all.
pub fn tilted(
    day: &Day,
    figures: &Period,
    dispatch: &Dispatch,
    (axes, is_shared): ([bool; 2], bool),
) -> Option<Dispatch> {
    let (powers, busbars) = (
        Devices::new(day).powers(0, figures),
        day.busbars_of_devices(),
    );
    let middle = &dispatch.middle;
    // What each device gives at the top of the band, beyond the middle.
    let mut tilts = Vec::from_iter(dispatch.at_end(1).iter().zip(middle).map(|it| it.0 - it.1));
    let ends = |tilts: &[Complex]| {
        [-1.0, 1.0].map(|way| Vec::from_iter(middle.iter().zip(tilts).map(|it| it.0 + it.1 * way)))
    };
    let (mut has_moved, distances) = (false, distances(day));
    for _ in 0..ROUNDS {
        let outputs = ends(&tilts);
        let cases = [0, 1].map(|end| (&outputs[end][..], day.band[end]));
        let mut flows = day.solve_each(figures, &cases).into_iter();
        let mut drawn = || Some(day.by_busbar(&flows.next()??.0));
        let (low, high) = (drawn()?, drawn()?);
        for (busbar, (low, high)) in low.iter().zip(high).enumerate() {
            let swing = (high - low) / 2.0;
            for axis in [0, 1].into_iter().filter(|&it| axes[it]) {
                let (unit, mut needed) = [(Complex::ONE, swing.re), (Complex::I, swing.im)][axis];
                let turn = |&at: &usize| {
                    let device = &day.devices[at];
                    // Distances aren't negative, so their bits have their order.
                    let distance = distances[device.bus] * f64::from(!is_shared);
                    (order(device, axis), distance.to_bits())
                };
                let is_free =
                    |&at: &usize| busbars[at] == busbar && day.devices[at].curve.is_none();
                let mut free = Vec::from_iter((0..tilts.len()).filter(is_free));
                free.sort_by_key(turn);
                for group in free.chunk_by(|a, b| turn(a) == turn(b)) {
                    let room = |&at: &usize| {
                        let own = (middle[at], tilts[at], powers[at]);
                        let most = most_tilt(&day.devices[at], figures.p_max[at], own, axis);
                        (most - [tilts[at].re, tilts[at].im][axis] * needed.signum()).max(0.0)
                    };
                    let rooms = Vec::from_iter(group.iter().map(room));
                    let all = rooms.iter().sum::<f64>() * day.network.base_mva;
                    if needed.abs() > SLIGHT && all > 0.0 {
                        let share = (needed / all).clamp(-1.0, 1.0);
                        for (&at, room) in group.iter().zip(rooms) {
                            tilts[at] += unit * share * room;
                        }
                        (needed, has_moved) = (needed - share * all, true);
                    }
                }
            }
        }
    }
    has_moved.then(|| Dispatch {
        middle: middle.clone(),
        ends: Some(ends(&tilts)),
    })
}

/// A store whose P follows the voltage grows unsure of its state, and a charger may never be read.
fn order(device: &Flexible, axis: usize) -> usize {
    match (axis, device.kind) {
        (0, Kind::Battery) => 1,
        (0, Kind::Charger) => 2,
        _ => 0,
    }
}

/// How far one part of its output may go both ways from the middle, beside the other's tilt.
fn most_tilt(
    device: &Flexible,
    p_max: f64,
    (middle, tilt, powers): (Complex, Complex, [f64; 2]),
    axis: usize,
) -> f64 {
    let (own, [least, most], other) = match axis {
        0 => (middle.re, powers, middle.im.abs() + tilt.im.abs()),
        _ => (
            middle.im,
            device.q_range(p_max),
            middle.re.abs() + tilt.re.abs(),
        ),
    };
    let rated = (device.s_max.powi(2) - other.powi(2)).max(0.0).sqrt();
    (own - least)
        .min(most - own)
        .min(rated - own.abs())
        .max(0.0)
}

/// By bus, about the impedance of its way from the interface.
fn distances(day: &Day) -> Vec<f64> {
    let mut distances = vec![f64::MAX; day.network.buses.len()];
    distances[0] = 0.0;
    for it in &day.network.branches {
        let (near, far) = (it.from.min(it.to), it.from.max(it.to));
        distances[far] = distances[far].min(distances[near] + it.impedance.norm());
    }
    distances
}
