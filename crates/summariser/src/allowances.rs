//! Shares out the stores' headroom: what `energy_use` may move, what the poles cycle, and the
//! levels of energy use at which rings are traced.

use certificate::{Frame, Role, headroom};
use grid::{Day, Kind, PERIOD_HOURS, Period};

use crate::Effort;

/// The share of its room that `energy_use` may fill. The rest covers the losses of a full cycle.
const FILL_SHARE: f64 = 0.9;
/// A store's pattern takes at most this many periods to release.
const RELEASE_PERIODS: f64 = 8.0;
/// Headroom below this share of one period at full power isn't worth offering.
const NEGLIGIBLE: f64 = 1e-3;
/// The levels to choose from are 2^(-step/2). At the lowest, a day can't use up its energy.
const LEVEL_STEPS: usize = 15;

/// Each period's frame, given each period's anchor.
pub fn frames(day: &Day, anchors: Vec<Vec<f64>>) -> Vec<Frame> {
    let mut frames: Vec<Frame> = anchors
        .into_iter()
        .map(|anchor| Frame {
            anchor,
            ..Frame::default()
        })
        .collect();
    let first = day.period(0);
    for (index, store) in day.stores.iter().enumerate() {
        let anchor = || frames.iter().map(|frame| frame.anchor[index]);
        let (headroom, highest) = (headroom(store, anchor()), anchor().fold(0.0, f64::max));
        let most = first.p_max[store.device];
        let least_worthwhile = NEGLIGIBLE * PERIOD_HOURS * (most - first.p_min[store.device]);
        let allowance = |energy: f64| {
            if energy > least_worthwhile.max(1e-12) {
                shorten(energy)
            } else {
                0.0
            }
        };
        let pattern = match day.devices[store.device].kind {
            Kind::Battery => headroom[0][1].min(RELEASE_PERIODS * store.drain(most - highest)),
            _ => 0.0,
        };
        for (frame, [stock, room]) in frames.iter_mut().zip(headroom) {
            frame.up.push(allowance(stock));
            frame.down.push(allowance(FILL_SHARE * room));
            frame.pattern.push(allowance(pattern));
        }
    }
    frames
}

/// Rounds down to a few bits, which compress well and are precise enough.
fn shorten(energy: f64) -> f32 {
    f32::from_bits((energy as f32).next_down().to_bits() & !0xfff)
}

/// The largest shares of the pattern that every store can gain, and release, in one period.
pub fn fastest_cycle(day: &Day, figures: &Period, frame: &Frame) -> [f64; 2] {
    let mut rates = [1.0_f64; 2];
    for ((store, &anchor), &pattern) in day.stores.iter().zip(&frame.anchor).zip(&frame.pattern) {
        let limits = [figures.p_min[store.device], figures.p_max[store.device]];
        for (rate, limit) in rates.iter_mut().zip(limits).filter(|_| pattern > 0.0) {
            *rate = rate.min((store.drain(limit) - store.drain(anchor)).abs() / f64::from(pattern));
        }
    }
    [rates[0], -rates[1]]
}

/// The levels of energy use at which to trace rings, from 0 upwards.
///
/// The stores' joint range of power is concave in the level, and slices between two rings follow
/// the straight line. The levels are those that keep the most of that range, and a further one is
/// added only while more than the tolerance of it is lost.
pub fn levels(day: &Day, frames: &[Frame], effort: &Effort) -> Vec<f32> {
    let steps = (0..LEVEL_STEPS)
        .rev()
        .map(|step| 0.5_f32.powf(step as f32 / 2.0));
    let shares: Vec<f32> = [0.0].into_iter().chain(steps).collect();
    let mut ranges = vec![0.0; shares.len()];
    for (period, frame) in frames.iter().enumerate().step_by(12) {
        let figures = day.period(period);
        for (range, &share) in ranges.iter_mut().zip(&shares) {
            let powers = frame.powers(day, &figures, Role::Share(share));
            *range += powers.iter().map(|[low, high]| high - low).sum::<f64>();
        }
    }
    let top = ranges
        .iter()
        .position(|range| *range >= effort.reach * ranges[LEVEL_STEPS])
        .unwrap_or(0);
    let lost = |chosen: &Vec<usize>| -> f64 {
        let between = |pair: &[usize]| {
            let (low, high) = (pair[0], pair[1]);
            let slope = (ranges[high] - ranges[low]) / f64::from(shares[high] - shares[low]);
            let line = |step: usize| ranges[low] + slope * f64::from(shares[step] - shares[low]);
            (low + 1..high)
                .map(|step| 1.0 - line(step) / ranges[step])
                .sum::<f64>()
        };
        chosen.windows(2).map(between).sum::<f64>() / LEVEL_STEPS as f64
    };
    let mut options = vec![vec![0, top]];
    loop {
        let best = options
            .iter()
            .min_by(|a, b| lost(a).total_cmp(&lost(b)))
            .expect("there is an option");
        if best.len() >= effort.most_rings || lost(best) <= effort.tolerance {
            let mut levels: Vec<f32> = best.iter().map(|&step| shares[step]).collect();
            levels.dedup();
            return levels;
        }
        let with_one_more = |chosen: &Vec<usize>| {
            let below = chosen[..chosen.len() - 1].to_vec();
            (below[below.len() - 1] + 1..top).map(move |step| [&below[..], &[step, top]].concat())
        };
        options = options.iter().flat_map(with_one_more).collect();
    }
}
