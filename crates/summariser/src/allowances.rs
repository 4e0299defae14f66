//! Shares out the stores' headroom: what `energy_use` may move, what the poles cycle, and the
//! levels of energy use at which rings are traced.

use std::sync::Arc;

use certificate::{Frame, Role, headroom};
use grid::{Day, Kind};

/// The share of its room that `energy_use` may fill. The rest covers the losses of a full cycle.
const FILL_SHARE: f64 = 0.9;
/// A store's pattern takes at most this many periods to release.
const RELEASE_PERIODS: f64 = 8.0;
/// The share of all patterns that must be left once some are cut for the sake of lending.
const KEPT_PATTERN: f32 = 0.985;
/// Headroom below this share of one period at full power isn't worth offering.
const NEGLIGIBLE: f64 = 1e-3;
/// No allowance need exceed what a store's whole range of power moves in this many days.
const AMPLE_DAYS: f64 = 1.2;
/// The share of the stores' joint range of power that the outermost ring must reach.
const REACH: f64 = 0.998;
const MOST_RINGS: usize = 4;
/// The levels to choose from are this many quarter octaves, from 1 down.
const LEVEL_STEPS: usize = 48;
/// The steps below the top level at which the range matters: use that is spread over half a day, or less.
const JUDGED_STEPS: usize = 22;
/// Markets trade blocks of one, two and four hours most. The poles add to the longer ones, but are
/// too slow for a single hour, which rests on the rings alone.
const HOUR_IMPORTANCE: f64 = 48.0;
const BLOCK_IMPORTANCE: f64 = 12.0;
/// How much even spacing counts against keeping the stores' range. Long edges cost coverage too.
const SPACING_PRICE: f64 = 0.03;

/// Each period's frame, given each period's anchor.
pub fn frames(day: &Day, anchors: Vec<Vec<f64>>) -> Vec<Frame> {
    let first = day.period(0);
    let mut least = first.p_min.clone();
    for figures in (1..day.periods).map(|period| day.period(period)) {
        for (least, own) in least.iter_mut().zip(figures.p_min) {
            *least = least.min(own);
        }
    }
    let (mut stocks, mut patterns) = (Vec::new(), Vec::new());
    let mut allowances =
        vec![[vec![0.0; day.stores.len()], vec![0.0; day.stores.len()]]; day.periods];
    for (index, store) in day.stores.iter().enumerate() {
        let anchor = || anchors.iter().map(|anchor| anchor[index]);
        let (headroom, highest) = (headroom(store, anchor()), anchor().fold(0.0, f64::max));
        let (least, most) = (least[store.device], first.p_max[store.device]);
        let least_worthwhile = NEGLIGIBLE * store.drain(most - least);
        let ample = AMPLE_DAYS * day.periods as f64 * store.drain(most - least);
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
        stocks.push(headroom[0][0]);
        patterns.push(allowance(pattern));
        for ([up, down], [stock, room]) in allowances.iter_mut().zip(headroom) {
            up[index] = allowance(stock.min(ample));
            down[index] = allowance((FILL_SHARE * room).min(ample));
        }
    }
    let pattern: Arc<[f32]> = lendable(&patterns, &stocks).into();
    let frame = |(anchor, [up, down]): (Vec<f64>, [Vec<f32>; 2])| Frame {
        anchor: anchor.into(),
        up: up.into(),
        down: down.into(),
        pattern: pattern.clone(),
    };
    anchors.into_iter().zip(allowances).map(frame).collect()
}

/// A series may release before it has charged, as far as the store with least stock for its pattern
/// allows. Cutting a few such stores' patterns lets all the others lend much more.
fn lendable(pattern: &[f32], stocks: &[f64]) -> Vec<f32> {
    let cut = |loan: f64| -> Vec<f32> {
        let most = stocks
            .iter()
            .map(|stock| shorten((stock / loan).max(0.0)).max(0.0));
        pattern
            .iter()
            .zip(most)
            .map(|(own, most)| own.min(most))
            .collect()
    };
    let total = |pattern: &[f32]| pattern.iter().sum::<f32>();
    let mut cuts = (0..16).map(|step| cut(2.0 * 0.8_f64.powi(step)));
    cuts.find(|cut| total(cut) >= KEPT_PATTERN * total(pattern))
        .unwrap_or_else(|| pattern.to_vec())
}

/// Rounds down to a few bits, which compress well and are precise enough.
fn shorten(energy: f64) -> f32 {
    f32::from_bits((energy as f32).next_down().to_bits() & !0xfff)
}

/// The levels of energy use at which to trace rings, from 0 upwards.
///
/// The stores' joint range of power is concave in the level, and slices between two rings follow
/// the straight line. The levels are those that keep the most of that range. There are fewer where
/// the stores are a small part of the area's flexibility.
pub fn levels(day: &Day, frames: &[Frame]) -> Vec<f32> {
    let steps = (0..LEVEL_STEPS)
        .rev()
        .map(|step| 0.5_f32.powf(step as f32 / 4.0));
    let shares: Vec<f32> = [0.0].into_iter().chain(steps).collect();
    let (mut ranges, mut of_all) = (vec![0.0; shares.len()], 0.0);
    for (period, frame) in frames.iter().enumerate().step_by(16) {
        let figures = day.period(period);
        of_all += figures
            .p_max
            .iter()
            .zip(&figures.p_min)
            .map(|(high, low)| high - low)
            .sum::<f64>();
        let leeway = frame.leeway(day, &figures);
        for (range, &share) in ranges.iter_mut().zip(&shares) {
            let powers = leeway.powers(Role::Share(share));
            *range += powers.iter().map(|[low, high]| high - low).sum::<f64>();
        }
    }
    let whole = ranges[LEVEL_STEPS];
    let top = ranges
        .iter()
        .position(|range| *range >= REACH * whole)
        .unwrap_or(0);
    let importance = |share: f32| match share {
        0.25 => HOUR_IMPORTANCE,
        0.125 | 0.0625 => BLOCK_IMPORTANCE,
        _ => 1.0,
    };
    let cost = |low: usize, high: usize| {
        let rise = ranges[high] - ranges[low];
        let line = |step: usize| {
            ranges[low]
                + rise * f64::from((shares[step] - shares[low]) / (shares[high] - shares[low]))
        };
        let lost: f64 = (low.max(top.saturating_sub(JUDGED_STEPS)) + 1..high)
            .map(|step| importance(shares[step]) * (1.0 - line(step) / ranges[step]))
            .sum();
        lost / JUDGED_STEPS as f64 + SPACING_PRICE * (rise / whole).powi(2)
    };
    // The cheapest way to each step, with one ring more each time round.
    let mut best = vec![(f64::INFINITY, vec![0.0]); top + 1];
    best[0].0 = 0.0;
    let rings = 2 + (8.0 * whole / of_all) as usize;
    for _ in 1..rings.min(MOST_RINGS) {
        for high in (1..=top).rev() {
            let ways = (0..high).map(|low| (best[low].0 + cost(low, high), low));
            let (total, low) = ways
                .min_by(|a, b| a.0.total_cmp(&b.0))
                .expect("there is a lower step");
            best[high] = (total, [&best[low].1[..], &[shares[high]]].concat());
        }
    }
    best.swap_remove(top).1
}

/// Where the top level needs only a small share of the allowances, halves them until it doesn't.
/// The set stays the same, and its facets are far better scaled for a solver.
pub fn rescale(frames: &mut [Frame], levels: &mut [f32]) {
    let top = levels[levels.len() - 1];
    if 0.0 < top && top < 0.25 {
        let scale = (2.0 * top).log2().ceil().exp2();
        let allowances = frames
            .iter_mut()
            .flat_map(|frame| [&mut frame.up, &mut frame.down])
            .flat_map(Arc::make_mut);
        allowances.for_each(|energy| *energy *= scale);
        levels.iter_mut().for_each(|level| *level /= scale);
    }
}
