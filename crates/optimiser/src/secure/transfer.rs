//! Limits on what trips, for a contingency that leaves no power flow.

use grid::Complex;

use super::fit::{NUDGE, add_to, causes};
use super::guard::{Fit, Guard, Source, Subject, WHOLE};
use crate::outage::{Point, Sweep, TRIALS};

/// A first limit on a transfer is this share of the last that left a power flow.
const SHORT_OF_COLLAPSE: f64 = 0.97;
/// Higher voltages are sought if they carry this much more, by counting each Mvar lost as so many MVA.
const LEAST_RISE: f64 = 1.01;
const LOSS_WEIGHT: f64 = 0.1;
/// The multiples of every power at which a collapse is looked for.
const MULTIPLES: [f64; 6] = [1.0, 1.04, 1.1, 1.25, 1.5, 2.0];

/// For a contingency with no power flow, guards that hold its causes to the most that leaves one.
pub fn transfers(
    point: &Point,
    sweep: &mut Sweep,
    contingency: usize,
    is_again: bool,
) -> Vec<Guard> {
    let causes = causes(point, contingency);
    // The first limit is the highest that could do, since a check shows only one that is too high.
    let outage = &point.topology.outages[contingency];
    let only_diverts = [&outage.lost, &outage.generators, &outage.dc_lines]
        .iter()
        .all(|it| it.is_empty());
    let hoped = (only_diverts && !is_again).then(|| point.share_that_outlasts(contingency));
    let (hoped, rise) = (hoped.filter(|it| *it > 0.0), voltage_room(point).powi(2));
    let share = hoped.map(|it| SHORT_OF_COLLAPSE * (it * rise).min(1.0));
    let Some(share) = share.or_else(|| ample_share(point, sweep, contingency, &causes)) else {
        return Vec::new();
    };
    let guard = |cause: Source| {
        let fit = match cause {
            Source::End(place, end) if hoped.is_some() && rise > LEAST_RISE => {
                raising_voltages(point, place, end, share * share / rise)
            }
            _ => Fit {
                terms: vec![(cause, WHOLE)],
                offset: Complex::ZERO,
            },
        };
        let radius = (share * cause.at(point).norm()).max(NUDGE[1]);
        Guard::new((contingency, Subject::Transfer(cause)), fit, Some(radius))
    };
    causes.into_iter().map(guard).collect()
}

/// The most that a limit which was found afresh here could be, as a multiple of what trips. It is infinite if no collapse is near.
pub fn highest_multiple(point: &Point, contingency: usize) -> f64 {
    let collapse = MULTIPLES
        .into_iter()
        .find(|it| !point.outlasts(contingency, *it));
    SHORT_OF_COLLAPSE * collapse.unwrap_or(f64::INFINITY) * voltage_room(point).powi(2)
}

/// The factor by which all of the island's voltages could rise. What it can carry goes with their square.
fn voltage_room(point: &Point) -> f64 {
    let buses = point.grid.buses.iter().enumerate();
    let live = buses.filter(|it| point.topology.is_live[it.0]);
    let each = live.map(|(at, bus)| bus.v_max / point.voltages[at].norm());
    each.fold(f64::INFINITY, f64::min).max(1.0)
}

/// The power into one end, which counts for a little more as the Q that the branch loses grows. Where
/// no losses of P do, that makes the solve raise the voltages. It is exact at this share of the present loss.
fn raising_voltages(point: &Point, place: usize, end: usize, share: f64) -> Fit {
    let (ends, branch, case) = (
        point.flow(place),
        &point.grid.branches[place],
        point.grid.case(),
    );
    let current = ends[end].norm_sqr() / point.voltages[branch.buses[end]].norm_sqr();
    let loss = current * case.branches[branch.row].impedance.im / case.base_mva;
    let slope = Complex::from_polar(LOSS_WEIGHT, ends[end].arg());
    Fit {
        terms: vec![
            (Source::End(place, end), [WHOLE[0], WHOLE[1] + slope]),
            (Source::End(place, 1 - end), [Complex::ZERO, slope]),
        ],
        offset: -slope * (ends[0].im + ends[1].im - (1.0 - share) * loss),
    }
}

/// A share of the causes that is well short of collapse.
fn ample_share(
    point: &Point,
    sweep: &mut Sweep,
    contingency: usize,
    causes: &[Source],
) -> Option<f64> {
    let share = |lane: usize| 1.0 - (lane + 1) as f64 / (TRIALS + 2) as f64;
    let lessened = |lane: usize| {
        let mut trial = point.trial(contingency);
        for &cause in causes {
            add_to(
                &mut trial,
                point,
                cause,
                (share(lane) - 1.0) * cause.at(point),
            );
        }
        trial
    };
    sweep.solve_easy(&Vec::from_iter((0..TRIALS).map(lessened)));
    // What lowers a flow also lowers those beside it, so half of the cut may be enough.
    Some(share(sweep.is_solved.iter().position(|it| *it)?).midpoint(1.0))
}
