//! Shares out the stores' headroom: what `energy_use` may move, and the levels
//! of energy use at which rings are traced.

use std::sync::Arc;

use certificate::outer::{coarse_room_of, noise_of};
use certificate::{Classes, Frame, Headroom, PerClass, Role};
use grid::Day;
use summary::Quality;

use crate::classes::Fleet;

/// The share of a class's full pace at which the poles are taken to refill it, or to make room.
const SURE_PACE: f64 = 0.8;
/// They get nowhere for this many periods, while a store that leaves its limit needs all its power.
const SLOW_START: usize = 2;
/// The level of `energy_use` by which chargers reach their whole power, if they have the energy.
const CHARGERS_LEVEL: f64 = 0.2;
/// Beside classes, a store in none is allowed this share of its headroom for a unit of `energy_use`. With
/// all of it, the least use of the smallest such store would curb every class, or call for a new proof of the day.
const LONE_PORTION: f64 = 0.5;
/// Headroom below this share of one period at full power isn't worth offering.
const NEGLIGIBLE: f64 = 1e-3;
/// No allowance need exceed what a store's whole range of power moves in this many days.
const AMPLE_DAYS: f64 = 1.2;
/// The share of the stores' joint range of power that the outermost ring must reach.
const REACH: f64 = 0.998;
/// With poles, a few short stores would set a level at which all others are booked far more than they give.
const REACH_WITH_POLES: f64 = 0.97;
/// Poles take the place of one ring, except on a strained network, where they do little.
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

/// For each side and store, the share of what it has to spend that its allowances are.
pub type Portions = [Vec<f32>; 2];

/// See [`levels`]. Both lists end at the same level.
pub type Levels = [Vec<f32>; 2];

/// Each period's frame, given each period's baseline.
///
/// A store in no class has to spend all the headroom that it has for the rest of the day.
pub fn frames(
    day: &Day,
    fleet: &Fleet,
    baselines: Vec<Vec<f64>>,
    play: &Arc<[f32]>,
) -> (Vec<Frame>, Portions) {
    let mut headroom =
        Headroom::new(day, &baselines.iter().map(|it| &it[..]).collect::<Vec<_>>()).less(play);
    let classes = Classes::new(&fleet.patterns);
    let mut shares = class_shares(fleet, &classes, &headroom);
    for (period, shares) in shares.iter_mut().enumerate() {
        trim_chargers(day, fleet, period, &baselines[period], shares);
    }
    headroom.make_lasting();
    let first = day.period_on_forecast(0);
    let span = |store: &grid::Store| {
        store.drain(first.p_max[store.device] + day.devices[store.device].most_draw())
    };
    let spans: Vec<f64> = day.stores.iter().map(span).collect();
    let in_class: Vec<bool> = (0..spans.len()).map(|it| fleet.energy(it) > 0.0).collect();
    let portion = |side: usize, store: usize| match fleet.patterns.is_empty() || in_class[store] {
        true => 1.0,
        // It must still reach its whole power.
        false => (spans[store] / headroom.0[side][0][store].max(f64::MIN_POSITIVE))
            .clamp(LONE_PORTION, 1.0) as f32,
    };
    let portions: Portions =
        [0, 1].map(|side| (0..spans.len()).map(|it| portion(side, it)).collect());
    let allowances = |period: usize, side: usize| {
        let own = headroom.0[side][period]
            .iter()
            .zip(&portions[side])
            .zip(&in_class);
        let mut energies: Vec<f64> = own
            .map(|((&own, &portion), &in_class)| {
                if in_class {
                    0.0
                } else {
                    own * f64::from(portion)
                }
            })
            .collect();
        classes.take(&mut energies, shares[period][side].map(|share| -share));
        let allowance = |(energy, span): (f64, &f64)| match energy > (NEGLIGIBLE * span).max(1e-12)
        {
            true => shorten(energy.min(AMPLE_DAYS * day.periods as f64 * span)),
            false => 0.0,
        };
        energies.into_iter().zip(&spans).map(allowance).collect()
    };
    let frame = |(period, baseline): (usize, Vec<f64>)| Frame {
        baseline: baseline.into(),
        up: allowances(period, 0),
        down: allowances(period, 1),
        patterns: fleet.patterns.clone(),
        play: play.clone(),
    };
    (
        baselines.into_iter().enumerate().map(frame).collect(),
        portions,
    )
}

/// Frames with no classes, less the energy by which a routine reading may move each store.
pub fn with_room_for_noise(day: &Day, frames: &[Frame], quality: Quality) -> Vec<Frame> {
    let room_of = match quality {
        Quality::Coarse => coarse_room_of,
        Quality::Full => noise_of,
    };
    let less = |allowances: &[f32]| {
        let stores = allowances.iter().zip(&day.stores);
        stores
            .map(|(&own, store)| shorten(f64::from(own) - room_of(store)))
            .collect()
    };
    let frame = |frame: &Frame| Frame {
        up: less(&frame.up),
        down: less(&frame.down),
        ..frame.clone()
    };
    frames.iter().map(frame).collect()
}

/// Chargers can often move far less than their pattern in one period, and are booked no more than they need.
fn trim_chargers(
    day: &Day,
    fleet: &Fleet,
    period: usize,
    baseline: &[f64],
    shares: &mut [PerClass; 2],
) {
    for class in fleet.chargers() {
        let mut needed = [0.0_f64; 2];
        let members = day.stores.iter().zip(baseline).zip(&fleet.patterns[class]);
        for ((store, baseline), &energy) in members.filter(|it| *it.1 > 0.0) {
            let (least, most) = day.range(period, store.device);
            let ways = [most - baseline, baseline - least];
            needed =
                [0, 1].map(|side| needed[side].max(store.drain(ways[side]) / f64::from(energy)));
        }
        for (shares, needed) in shares.iter_mut().zip(needed) {
            shares[class] = shares[class].min(needed / CHARGERS_LEVEL);
        }
    }
}

/// For each period and side, the share of each pattern that a unit of `energy_use` may move. That is
/// half of the class's span, as soon as the poles could have brought it to the middle.
fn class_shares(fleet: &Fleet, classes: &Classes, headroom: &Headroom) -> Vec<[PerClass; 2]> {
    let [stocks, rooms] = headroom.0.each_ref().map(|side| classes.fit(side, 1.0));
    let mut shares = Vec::from_iter(stocks.into_iter().zip(rooms).map(<[_; 2]>::from));
    let mut spans = [1.0_f64; certificate::MOST_CLASSES];
    for (period, shares) in shares.iter_mut().enumerate().rev() {
        for (class, span) in spans.iter_mut().enumerate() {
            *span = span.min(shares[0][class] + shares[1][class]);
            let gained = SURE_PACE * fleet.paces[class] * period.saturating_sub(SLOW_START) as f64;
            for side in &mut *shares {
                side[class] = (side[class] + gained).min(*span / 2.0).max(0.0);
            }
        }
    }
    shares
}

/// Rounds down to a few bits, which compress well and are precise enough.
pub fn shorten(energy: f64) -> f32 {
    f32::from_bits((energy as f32).next_down().max(0.0).to_bits() & !0xfff)
}

/// The levels of energy use at which to trace rings, from 0 upwards: usually, and on a strained network.
///
/// The stores' joint range of power is concave in the level, and slices between two rings follow
/// the straight line. The levels are those that keep the most of that range. There are fewer where
/// the stores are a small part of the area's flexibility.
pub fn levels(day: &Day, frames: &[Frame]) -> Levels {
    let steps = (0..LEVEL_STEPS)
        .rev()
        .map(|step| 0.5_f32.powf(step as f32 / 4.0));
    let shares: Vec<f32> = [0.0].into_iter().chain(steps).collect();
    let (mut ranges, mut of_all) = (vec![0.0; shares.len()], 0.0);
    for (period, frame) in frames.iter().enumerate().step_by(16) {
        let figures = day.period_on_forecast(period);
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
    let (reach, most_rings) = match frames[0].patterns.is_empty() {
        true => (REACH, MOST_RINGS),
        false => (REACH_WITH_POLES, MOST_RINGS - 1),
    };
    let top = ranges
        .iter()
        .position(|range| *range >= reach * whole)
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
    let mut usual = Vec::new();
    for count in 2..=rings.min(MOST_RINGS) {
        for high in (1..=top).rev() {
            let ways = (0..high).map(|low| (best[low].0 + cost(low, high), low));
            let (total, low) = ways
                .min_by(|a, b| a.0.total_cmp(&b.0))
                .expect("there is a lower step");
            best[high] = (total, [&best[low].1[..], &[shares[high]]].concat());
        }
        if count <= most_rings {
            usual.clone_from(&best[top].1);
        }
    }
    [usual, best.swap_remove(top).1]
}

/// Where the top level needs only a small share of the allowances, halves them until it doesn't.
/// The set stays the same, and its facets are far better scaled for a solver.
pub fn rescale(frames: &mut [Frame], levels: &mut Levels) {
    let top = levels[0][levels[0].len() - 1];
    if 0.0 < top && top < 0.25 {
        let scale = (2.0 * top).log2().ceil().exp2();
        let allowances = frames
            .iter_mut()
            .flat_map(|frame| [&mut frame.up, &mut frame.down])
            .flat_map(Arc::make_mut);
        allowances.for_each(|energy| *energy *= scale);
        levels
            .iter_mut()
            .flatten()
            .for_each(|level| *level /= scale);
    }
}
