//! The room that each branch keeps for areas that miss their setpoints by what their terms allow.
//!
//! A margin has an overload's ordinary penalty, but entering it is no violation, and it [gives way](give_way) to real limits.
//! Where it is entered or given up, the schedule names a [shortage]. Each [voltage] keeps room too.

mod foresight;
mod give_way;
mod headroom;
mod plans;
mod room;
mod shortage;
mod sums;
mod sway;
pub mod voltage;

pub use foresight::foreseen;
pub use give_way::where_harmless;
pub use plans::{price_plans, true_cost};
pub use room::{Lack, is_harmed_by_room, with_room};
pub use shortage::{Needs, Shortages, shortages, worst_by_branch};
pub use sums::{margins, stated};
pub use sway::Sway;
pub use voltage::{Room, Voltages, worst_by_bus};

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::Complex;

use self::headroom::Misses;
use crate::GridState;
use crate::audit::Stated;
use crate::outage::{Pair, apply};
use crate::transmission::Branch;

/// No margin takes more than this share of a rating or a range, since a limit needs an inside.
const MOST_SHARE: f64 = 0.9;
/// A solve keeps this multiple of a need that changes a little with the schedule.
const SLACK: f64 = 1.1;
/// Misses are alike if their sums differ by no more than this share.
const LIKE_MISSES: f64 = 0.1;

/// What misses may add to a power, in MVA: a box, widened by a disc. It is off centre where they mostly go one way,
/// so a branch that the sun fills keeps no room for less sun.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Margin {
    pub shift: Complex,
    pub sway: Sway,
    pub spread: f64,
}

impl Margin {
    /// The most that it adds in any direction.
    pub fn size(self) -> f64 {
        self.worst(Complex::ZERO)
    }

    /// The largest loading that this power may come to.
    pub fn worst(self, power: Complex) -> f64 {
        self.sway.loading(power + self.shift) + self.spread
    }

    /// The same at the worse end of its branch.
    fn worst_of(self, branch: &Branch, state: &GridState) -> f64 {
        let power = |end: usize| state.flows[branch.row][end ^ usize::from(branch.is_reversed)];
        self.worst(power(0)).max(self.at_end(1).worst(power(1)))
    }

    /// A branch's is for the power into its first end.
    pub fn at_end(self, end: usize) -> Self {
        Self {
            shift: if end == 0 { self.shift } else { -self.shift },
            ..self
        }
    }

    pub fn through(self, shares: &Pair) -> Self {
        Self {
            shift: apply(shares, self.shift),
            sway: Sway(apply(
                &shares.map(|it| Complex::new(it.re.abs(), it.im.abs())),
                self.sway.0,
            )),
            spread: stretch(*shares) * self.spread,
        }
    }

    /// One that holds it as it moves so many MW down, and up.
    fn swept(self, [down, up]: [f64; 2]) -> Self {
        Self {
            shift: self.shift + 0.5 * (up - down),
            spread: self.spread + 0.5 * (up + down),
            ..self
        }
    }

    /// How far another has been [swept](Self::swept) beyond it.
    fn short_of(self, other: Self) -> [f64; 2] {
        let (shift, spread) = (other.shift.re - self.shift.re, other.spread - self.spread);
        [spread - shift, spread + shift].map(|it| it.max(0.0))
    }

    /// As much of it as a solve keeps within this rating.
    pub fn capped(self, rating: f64) -> Self {
        let share = (MOST_SHARE * rating / self.worst(-self.shift)).min(1.0);
        Self {
            shift: self.shift * share,
            sway: Sway(self.sway.0 * share),
            spread: self.spread * share,
        }
    }
}

impl std::iter::Sum for Margin {
    fn sum<I: Iterator<Item = Self>>(each: I) -> Self {
        each.fold(Self::default(), |sum, it| Self {
            shift: sum.shift + it.shift,
            sway: Sway(sum.sway.0 + it.sway.0),
            spread: sum.spread + it.spread,
        })
    }
}

/// One period's, by each branch's place. An empty list is none.
#[derive(Clone, Default)]
pub struct Margins {
    misses: Arc<Misses>,
    /// For the dispatches that were foreseen.
    needed: Arc<[Margin]>,
    /// The same, less those that have given way.
    kept: Arc<[Margin]>,
    /// By contingency and place, the least room in MVA that an audit has asked for.
    after_trips: Arc<BTreeMap<(usize, usize), f64>>,
    voltages: voltage::Room,
    /// By area, if it is settled: what a MWh left in store is worth. Plans that enter a voltage's margin can't tell.
    pub worths: Arc<[f64]>,
}

impl std::fmt::Debug for Margins {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.kept.fmt(out)
    }
}

impl Margins {
    /// Whether the solve keeps any.
    pub fn exist(&self) -> bool {
        !self.kept.is_empty() || !self.voltages.is_empty()
    }

    pub fn are_needed(&self) -> bool {
        !self.needed.is_empty()
    }

    fn with_voltages(self, voltages: voltage::Room, worths: &Arc<[f64]>) -> Self {
        let worths = worths.clone();
        Self {
            voltages,
            worths,
            ..self
        }
    }

    pub fn with_voltages_of(&self, other: &Self) -> Self {
        (self.clone()).with_voltages(other.voltages.clone(), &other.worths)
    }

    /// With none given up.
    pub fn of_branches(&self) -> Self {
        Self {
            kept: self.needed.clone(),
            ..self.given_up()
        }
    }

    fn needs_as_much_as(&self, other: &Self) -> bool {
        self.needed == other.needed
            && self.after_trips == other.after_trips
            && self.voltages == other.voltages
    }

    /// What the solve keeps under this bus's voltage and over it, within this range.
    pub fn of_voltage(&self, bus: usize, range: [f64; 2]) -> [f64; 2] {
        voltage::capped(self.voltages.get(bus).copied().unwrap_or_default(), range)
    }

    /// What the areas may miss, by bus.
    pub fn stated(&self) -> &Stated {
        &self.misses.stated
    }

    pub fn kept(&self, place: usize) -> Margin {
        self.kept.get(place).copied().unwrap_or_default()
    }

    pub fn needed(&self, place: usize) -> Margin {
        self.needed.get(place).copied().unwrap_or_default()
    }

    pub fn has_given_way(&self) -> bool {
        self.kept != self.needed
    }

    /// Whether this branch's room hasn't given way.
    pub fn is_kept(&self, place: usize) -> bool {
        self.kept.get(place) == Some(&self.needed(place))
    }

    /// The least room that a branch keeps after a contingency.
    pub fn after_trip(&self, contingency: usize, place: usize) -> f64 {
        let mva = self.after_trips.get(&(contingency, place));
        *mva.filter(|_| self.is_kept(place)).unwrap_or(&0.0)
    }

    /// The contingencies and places that have such a least room.
    pub fn audited_trips(&self) -> impl Iterator<Item = (usize, usize)> {
        self.after_trips.keys().copied()
    }

    pub fn given_up(&self) -> Self {
        Self {
            misses: self.misses.clone(),
            needed: self.needed.clone(),
            after_trips: self.after_trips.clone(),
            ..Self::default()
        }
    }

    /// Room that was kept stays, so that solves don't take turns.
    fn widened(&self, needs: &Needs) -> Self {
        let mut after_trips = BTreeMap::clone(&self.after_trips);
        for &(key, mva) in &needs.after_trips {
            let own = after_trips.entry(key).or_default();
            *own = own.max(SLACK * mva);
        }
        let each = self
            .needed
            .iter()
            .zip(&needs.intact)
            .zip(&self.misses.branches);
        let each = each.map(|((own, need), it)| {
            let wanted = it
                .margin
                .swept(it.margin.short_of(*need).map(|mw| SLACK * mw));
            own.swept(own.short_of(wanted))
        });
        let needed: Arc<[_]> = each.collect();
        Self {
            kept: needed.clone(),
            needed,
            after_trips: after_trips.into(),
            ..self.clone()
        }
    }

    pub fn has_voltages(&self) -> bool {
        !self.voltages.is_empty()
    }

    /// Whether the areas may miss about as much in all, so that the voltages need about the same room.
    pub fn has_misses_like(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| it.stated().size());
        (own - other).abs() <= LIKE_MISSES * other
    }

    /// Keeps as much for headroom and audits as `earlier` did, gives up what that did, and keeps its room in voltages, refitted to any `needs`.
    pub fn with_choices_of(
        mut self,
        earlier: &Self,
        needs: Option<&[[f64; 2]]>,
        rule: voltage::Rule,
    ) -> Self {
        let each = self.needed.iter().enumerate().map(|(place, own)| {
            let plain = earlier.misses.branches.get(place).map(|it| it.margin);
            own.swept(plain.unwrap_or_default().short_of(earlier.needed(place)))
        });
        self.needed = each.collect();
        self.after_trips = earlier.after_trips.clone();
        self.voltages = match needs {
            Some(needs) => (earlier.voltages.iter().zip(needs))
                .map(|(kept, need)| rule(*kept, *need))
                .collect(),
            None => earlier.voltages.clone(),
        };
        self.giving_way_as(earlier)
    }

    pub fn giving_way_as(mut self, earlier: &Self) -> Self {
        let each = self.needed.iter().enumerate().map(|(place, own)| {
            let gave_way = earlier.kept(place) != earlier.needed(place);
            if gave_way { Margin::default() } else { *own }
        });
        self.kept = each.collect();
        self
    }
}

/// The largest size that it gives to a power of size 1.
fn stretch([p, q]: Pair) -> f64 {
    let turned = q * Complex::I;
    (p - turned)
        .norm_sqr()
        .sqrt()
        .midpoint((p + turned).norm_sqr().sqrt())
}
