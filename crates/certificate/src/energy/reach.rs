//! How far each period's exchange can go with the real stores, which sets its `error_mva`.
//!
//! It starts from a series of further columns that meets every link, and changes one period as far
//! as the rest of the day allows. In one such series the stores stay near their baseline. In another
//! the poles first bring each class to where `energy_use` has room both ways.

use std::array::from_fn;
use std::cell::OnceCell;

use super::accounts::Entry;
use super::{Accounts, MOST_CLASSES, MOST_POLES, PerClass, PerPole};
use crate::Facet;
use crate::polygon::Polygon;

/// A period that can have this much `energy_use` has next to nothing more to gain.
const ENOUGH_USE: f64 = 0.9;
/// The weights to try a pole at.
const WEIGHTS: [f64; 3] = [0.6, 0.3, 0.1];
/// A period steers in up to this many equal steps.
const STEPS: usize = 8;
/// A class is steered until each side has this share of its span, or all that `energy_use` can take.
const MIDDLE: f64 = 0.45;
/// How much more an overdrawn account counts than one that is merely short.
const URGENCY: f64 = 100.0;

/// The share of what a pole moves that it may take off a class's span, in each thrifty series.
const THRIFTY_WASTES: [f64; 2] = [0.07, 0.2];

/// One period's [stride](Offer::stride) at each pole, once it is needed.
type Strides = [OnceCell<Option<Stance>>; MOST_POLES];

/// One period's set.
pub struct Offer<'a> {
    pub facets: &'a [Facet],
    /// With no pole in play, its slice at this `energy_use` isn't empty.
    pub least_use: f64,
    pub outer: Polygon,
}

/// One period's `energy_use` and poles.
#[derive(Clone, Copy, Default)]
struct Stance {
    energy_use: f64,
    poles: PerPole,
}

/// For each side, a figure for each class in MWh.
type Balances = [PerClass; 2];

/// A series that meets every facet and link.
struct Series {
    stances: Vec<Stance>,
    /// For each period, the least balances from then on.
    spare: Vec<Balances>,
    /// What is left of each side's budget.
    budget: [f64; 2],
}

/// At least each period's distance from any point within `outer` to the certified range. `None` if
/// no series is found that meets the links.
pub fn errors(accounts: &Accounts, offers: &[Offer]) -> Option<Vec<f64>> {
    let idle: Vec<Stance> = offers.iter().map(Offer::idle).collect();
    let mut series = Vec::from_iter(Series::new(accounts, idle.clone()));
    let most_use = |series: &Series, period: usize, poles: PerPole| {
        series.most_use(&accounts.entries[period], period, poles)
    };
    let is_enough = |series: &Series, period: usize| {
        most_use(series, period, PerPole::default()).is_some_and(|most| most >= ENOUGH_USE)
    };
    let is_done = |series: &Series| (0..offers.len()).all(|period| is_enough(series, period));
    // With a debt there is far to go, so it pays to wait for the periods in which the poles waste least.
    let wastes = if accounts.has_debt() {
        &THRIFTY_WASTES[..]
    } else {
        &[]
    };
    let strides = vec![Strides::default(); offers.len()];
    let steer = |most_waste: f64, is_careful: bool| {
        let stances = steered(
            accounts,
            offers,
            (&idle, &strides),
            (most_waste, is_careful),
        );
        Series::new(accounts, stances)
    };
    for &most_waste in wastes.iter().chain(&[f64::INFINITY]) {
        if accounts.layout.poles > 0 && !series.iter().any(is_done) {
            series.extend(steer(most_waste, false).or_else(|| steer(most_waste, true)));
        }
    }
    let error = |(period, offer): (usize, &Offer)| {
        let (mut slices, mut best) = (Vec::new(), None::<f64>);
        let mut add = |stance: Stance| slices.push(offer.slice(stance));
        for series in &series {
            if let Some(most) = most_use(series, period, PerPole::default()) {
                best = Some(most.max(best.unwrap_or(most)));
            }
        }
        if let Some(energy_use) = best {
            add(Stance {
                energy_use,
                ..Stance::default()
            });
        }
        let last = series.last()?;
        if best.is_none_or(|most| most < ENOUGH_USE) {
            let strongest =
                strongest(accounts, period).flat_map(|pole| WEIGHTS.map(|it| alone(pole, it)));
            for poles in strongest.chain([last.stances[period].poles]) {
                if let Some(energy_use) = most_use(last, period, poles) {
                    add(Stance { energy_use, poles });
                }
            }
        }
        let reach = match <[_; 1]>::try_from(slices) {
            Ok([only]) => only,
            Err(slices) => Polygon::hull(slices.into_iter().flat_map(|it| it.0).collect()),
        };
        let distances = offer.outer.0.iter().map(|&corner| reach.distance(corner));
        (!reach.0.is_empty()).then(|| distances.fold(0.0, f64::max))
    };
    offers.iter().enumerate().map(error).collect()
}

impl Offer<'_> {
    fn idle(&self) -> Stance {
        Stance {
            energy_use: self.least_use,
            ..Stance::default()
        }
    }

    fn slice(&self, Stance { energy_use, poles }: Stance) -> Polygon {
        Polygon::within(
            self.facets
                .iter()
                .map(|it| it.side_with(energy_use, &poles)),
        )
    }

    /// A stance with one pole in play, and not much more `energy_use` than it needs.
    fn stride(&self, pole: usize) -> Option<Stance> {
        WEIGHTS.into_iter().find_map(|weight| {
            let poles = alone(pole, weight);
            let uses = (0..10).map(|step| (1.0 - weight) * 0.5_f64.powi(step));
            let stances = uses.map(|energy_use| Stance { energy_use, poles });
            stances
                .take_while(|&it| !self.slice(it).0.is_empty())
                .last()
        })
    }
}

fn alone(pole: usize, weight: f64) -> PerPole {
    from_fn(|it| if it == pole { weight } else { 0.0 })
}

/// The poles that add most to the stock, and to the room.
fn strongest(accounts: &Accounts, period: usize) -> impl Iterator<Item = usize> {
    (accounts.entries[period].iter()).filter_map(|entry| {
        let gain = |pole: &usize| entry.gains[*pole].iter().sum::<f64>();
        (0..accounts.layout.poles).max_by(|a, b| gain(a).total_cmp(&gain(b)))
    })
}

/// The balances after a period, given those before it.
fn after(before: Balances, entries: &[Entry; 2], stance: Stance) -> Balances {
    from_fn(|side| {
        let entry = &entries[side];
        from_fn(|class| {
            let gains = entry.gains.iter().zip(stance.poles);
            let gained: f64 = gains.map(|(gain, weight)| gain[class] * weight).sum();
            before[side][class] + entry.grant[class] + gained
                - entry.usage[class] * stance.energy_use
        })
    })
}

fn combine(one: Balances, other: Balances, how: fn(f64, f64) -> f64) -> Balances {
    from_fn(|side| from_fn(|class| how(one[side][class], other[side][class])))
}

impl Series {
    /// `None` if the stances break a link.
    fn new(accounts: &Accounts, stances: Vec<Stance>) -> Option<Self> {
        let (mut spare, mut budget) = (Vec::<Balances>::new(), [1.0; 2]);
        for (entries, &stance) in accounts.entries.iter().zip(&stances) {
            spare.push(after(
                spare.last().copied().unwrap_or_default(),
                entries,
                stance,
            ));
            budget = from_fn(|side| budget[side] - entries[side].share * stance.energy_use);
        }
        for period in (1..spare.len()).rev() {
            spare[period - 1] = combine(spare[period - 1], spare[period], f64::min);
        }
        let is_met = spare[0]
            .as_flattened()
            .iter()
            .chain(&budget)
            .all(|it| *it >= 0.0);
        is_met.then_some(Self {
            stances,
            spare,
            budget,
        })
    }

    /// The most `energy_use` that one period can have with other poles, if those are possible at all.
    fn most_use(&self, entries: &[Entry; 2], period: usize, poles: PerPole) -> Option<f64> {
        let own = self.stances[period];
        let [before, now] = [
            own,
            Stance {
                energy_use: 0.0,
                poles,
            },
        ]
        .map(|it| after(Balances::default(), entries, it));
        let mut most = 1.0 - poles.iter().sum::<f64>();
        for (side, entry) in entries.iter().enumerate() {
            let left = |class: usize| {
                self.spare[period][side][class] + (now[side][class] - before[side][class])
            };
            let accounts = (0..MOST_CLASSES).map(|class| (left(class), entry.usage[class]));
            let budget = (
                self.budget[side] + entry.share * own.energy_use,
                entry.share,
            );
            for (left, usage) in accounts.chain([budget]) {
                if left < 0.0 {
                    return None;
                } else if usage > 0.0 {
                    most = most.min(left / usage);
                }
            }
        }
        Some(most)
    }
}

/// Stances that bring each class towards the middle of what the rest of the day leaves it.
///
/// One class may gain at the cost of a slight overdraft of another, which later periods may fail to make up.
/// A series that `is_careful` takes no such step.
fn steered(
    accounts: &Accounts,
    offers: &[Offer],
    (idle, strides): (&[Stance], &[Strides]),
    (most_waste, is_careful): (f64, bool),
) -> Vec<Stance> {
    // For each period, the most that idling takes off each balance after it.
    let mut dips = vec![Balances::default(); offers.len()];
    for period in (1..offers.len()).rev() {
        let lowest = after(dips[period], &accounts.entries[period], idle[period]);
        dips[period - 1] = combine(lowest, Balances::default(), f64::min);
    }
    let mut balances = Balances::default();
    let steer = |(period, entries): (usize, &[Entry; 2])| {
        let next = accounts.entries.get(period + 1).unwrap_or(entries);
        let spare = |stance| combine(after(balances, entries, stance), dips[period], |a, b| a + b);
        let [stock, room] = spare(idle[period]);
        let shortage = |stance: Stance| {
            let mut shortage = 0.0;
            for (spare, next) in spare(stance).into_iter().zip(next) {
                for class in 0..accounts.layout.classes {
                    let span = (stock[class] + room[class])
                        .max(next.usage[class])
                        .max(1e-9);
                    let wanted = next.usage[class].min(MIDDLE * span);
                    let [short, owed] = [wanted, 0.0].map(|it| (it - spare[class]).max(0.0));
                    shortage += (short * short + URGENCY * owed * owed) / span;
                }
            }
            shortage
        };
        // A blend of stances whose slices aren't empty has a slice too.
        let step = |from: Stance, stride: Stance| Stance {
            energy_use: from.energy_use
                + (stride.energy_use - idle[period].energy_use) / STEPS as f64,
            poles: from_fn(|pole| from.poles[pole] + stride.poles[pole] / STEPS as f64),
        };
        let is_thrifty = |stride: Stance| {
            let [moved, still] =
                [stride, idle[period]].map(|it| after(Balances::default(), entries, it));
            let [stock, room] = combine(moved, still, |a, b| a - b);
            let wasted: f64 = stock
                .iter()
                .zip(room)
                .map(|(stock, room)| -stock - room)
                .sum();
            most_waste.is_infinite()
                || wasted <= most_waste * stock.iter().map(|it| it.abs()).sum::<f64>()
        };
        let overdraws = |from: Stance, to: Stance| {
            let falls = combine(spare(from), spare(to), |before, now| before.min(0.0) - now);
            falls.as_flattened().iter().any(|fall| *fall > 0.0)
        };
        let mut stance = idle[period];
        for _ in 0..STEPS {
            let now = shortage(stance);
            let mut best = (now, stance);
            for (pole, stride) in strides[period]
                .iter()
                .enumerate()
                .take(accounts.layout.poles)
            {
                let free = Stance {
                    poles: alone(pole, WEIGHTS[0]),
                    ..idle[period]
                };
                if best.0 > 0.0
                    && shortage(step(stance, free)) < best.0
                    && let Some(stride) = *stride.get_or_init(|| offers[period].stride(pole))
                    && is_thrifty(stride)
                    && let next = step(stance, stride)
                    && shortage(next) < best.0
                    && !(is_careful && overdraws(stance, next))
                {
                    best = (shortage(next), next);
                }
            }
            if best.0 >= now {
                break;
            }
            stance = best.1;
        }
        balances = after(balances, entries, stance);
        stance
    };
    accounts.entries.iter().enumerate().map(steer).collect()
}
