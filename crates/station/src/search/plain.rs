//! Outputs for a plant that doesn't follow the interface's voltage, where the exchange takes one that
//! does. Limits come before the exchange.

use certificate::{ALLOWED_MISS, Dispatch, Judge};
use grid::{Complex, Day};

use super::first::{First, pinned};
use crate::outputs::rounded;

/// Outputs that break a limit by up to this many times the least count as being as safe. Of those,
/// the nearest to the exchange are taken.
const AS_SAFE: f64 = 1.05;
/// Stores leave their schedule only for a miss that is under this share of the one without.
const NEARER: f64 = 0.5;
const NARROWINGS: usize = 16;
/// Other outputs swing a little differently.
const SWING_MARGIN: f64 = 1.1;

/// One dispatch for the whole band, per unit.
#[derive(Clone, Debug)]
pub struct Plain {
    pub outputs: Vec<Complex>,
    /// How far they are from the exchange, in MVA.
    pub miss: f64,
    /// A limit that they don't keep, if none were found that keep all.
    pub breaks: Option<String>,
}

impl Plain {
    pub fn judged(outputs: Vec<Complex>, first: &First, day: &Day, judge: &Judge) -> Self {
        let made = day.solve(judge.figures(), &outputs, day.middle_voltage());
        let miss = |(made, _)| Complex::norm(made * day.network.base_mva - first.made);
        Self {
            miss: made.map_or(f64::INFINITY, miss),
            breaks: (judge.keeps(&outputs.clone().into()).err()).map(|it| it.limit),
            outputs,
        }
    }

    /// The stores give what they do in `first` if they can, so that their charge is known whichever
    /// the plant follows.
    pub fn beside(first: &First, day: &Day, judge: &Judge) -> Self {
        let (middle, exchange) = (&first.dispatch.middle, [first.made.re, first.made.im]);
        let judged = |outputs| Self::judged(outputs, first, day, judge);
        let own = judged(middle.clone());
        if own.breaks.is_none() {
            return own;
        }
        let pinned = pinned(day, middle);
        let days = || {
            [&pinned, day]
                .into_iter()
                .skip(day.stores.is_empty().into())
        };
        let swing = swing(day, judge, middle);
        let hold = |day: &Day| {
            let hold = |day: &Day| summariser::hold_singly(day, judge, exchange).ok();
            let inside = swing.and_then(|swing| {
                let mut inside = day.clone();
                inside.exchange = day.exchange.narrowed(swing);
                hold(&inside)
            });
            inside.or_else(|| hold(day))
        };
        let mut safe: Option<Self> = None;
        for day in days() {
            let allowed = safe.as_ref().map_or(f64::INFINITY, |it| it.miss * NEARER);
            if allowed > ALLOWED_MISS
                && let Some(held) = hold(day)
            {
                let other = Some(judged(held.outputs.middle));
                safe = other.filter(|it| it.miss < allowed).or(safe);
            }
        }
        if let Some(safe) = safe {
            return safe;
        }
        let traced = days().flat_map(|day| summariser::least_breaking(day, judge, exchange));
        let others = traced.chain([safest_between(day, judge, &first.dispatch)]);
        let others = others.filter(|it| judge.check_devices(it).is_ok());
        let all = [own].into_iter().chain(others.map(judged));
        let harm = |it: &Self| match it.breaks {
            Some(_) => excess(day, judge, &it.outputs).max(f64::EPSILON),
            None => 0.0,
        };
        let all = Vec::from_iter(all.map(|it| (harm(&it), it)));
        let least = all.iter().map(|it| it.0).fold(f64::INFINITY, f64::min);
        let allowed = (least * AS_SAFE).min(all[0].0);
        let safest = all.into_iter().filter(|it| it.0 <= allowed);
        let safest = safest.min_by(|a, b| a.1.miss.total_cmp(&b.1.miss));
        safest.expect("it has the middle").1
    }

    /// Whether they are as good on the day of `judge`.
    pub fn suits(&self, judge: &Judge) -> bool {
        match self.breaks {
            None => judge.keeps(&self.outputs.clone().into()).is_ok(),
            Some(_) => judge.check_devices(&self.outputs).is_ok(),
        }
    }

    /// What an operator should know of them.
    pub fn remark(&self) -> Option<String> {
        let cure =
            "Follow the columns for the band's ends, or state a narrower band if that is true";
        match (&self.breaks, self.miss) {
            (Some(limit), _) => Some(format!(
                "no p_mw and q_mvar were found that are safe across the band: these may break {limit}. {cure}"
            )),
            (None, miss) if miss > ALLOWED_MISS => Some(format!(
                "to be safe across the band, p_mw and q_mvar miss the exchange by {miss:.3} MVA. {cure}"
            )),
            _ => None,
        }
    }
}

/// How far the exchange moves each way with the voltage under `outputs`, if it has limits. The search
/// aims inside those by its room for forecast error, and knows nothing of this.
fn swing(day: &Day, judge: &Judge, outputs: &[Complex]) -> Option<[[f64; 2]; 2]> {
    day.exchange.sides().next()?;
    let at = |voltage| Some(day.by_busbar(&day.solve(judge.figures(), outputs, voltage)?));
    let drawn = [
        at(day.middle_voltage())?,
        at(day.band[0])?,
        at(day.band[1])?,
    ];
    Some(grid::swing(&drawn).map(|ways| ways.map(|it| it * SWING_MARGIN)))
}

/// The safest outputs on the line between those for the ends.
fn safest_between(day: &Day, judge: &Judge, dispatch: &Dispatch) -> Vec<Complex> {
    // A restart has the ends only as they were written, and must find the same outputs from those.
    let base = day.network.base_mva;
    let written = |output: &Complex| {
        let [p, q] = rounded(output * base);
        Complex::new(p, q) / base
    };
    let [low, high] = [0, 1].map(|end| dispatch.at_end(end).iter().map(written));
    let pairs = low.zip(high);
    let at =
        |share: f64| Vec::from_iter(pairs.clone().map(|(low, high)| low + (high - low) * share));
    let (mut from, mut to) = (0.0, 1.0);
    for _ in 0..NARROWINGS {
        let thirds = [from + (to - from) / 3.0, to - (to - from) / 3.0];
        let [near, far] = thirds.map(|it| excess(day, judge, &at(it)));
        (from, to) = if near < far {
            (from, thirds[1])
        } else {
            (thirds[0], to)
        };
    }
    at((from + to) / 2.0)
}

/// The most by which a voltage, a loading or the exchange passes its limit at an end of the band,
/// per unit.
fn excess(day: &Day, judge: &Judge, outputs: &[Complex]) -> f64 {
    let (network, base) = (&day.network, day.network.base_mva);
    let at = |voltage| match day.solve(judge.figures(), outputs, voltage) {
        Some((made, voltages)) => {
            let beyond = day.exchange.worst(made * base).0 / base;
            network.worst_limit(&voltages).amount.max(beyond)
        }
        None => f64::INFINITY,
    };
    at(day.band[0]).max(at(day.band[1]))
}
