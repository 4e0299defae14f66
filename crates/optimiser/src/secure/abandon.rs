//! The last step for a contingency that can't be secured for much of the day.
//!
//! A [concession](super::concede) goes period by period, and only to guards that are broken. Where such a contingency is only just
//! secured, or presses with many conceded guards at once, it can still cost others their security.

use std::collections::{BTreeMap, BTreeSet};

use super::concede::RAMP_REACH;
use super::{Checked, Guard};
use crate::conditions::Conditions;
use crate::day::{Candidate, Day};
use crate::transmission::SECURE;
use crate::{GridState, Rules, Transmission};

/// A contingency gives way to one that is unsecured in under this share of as many periods.
const RARE_SHARE: f64 = 0.3;
/// Its guards then have this share of the penalty.
const ABANDONED_WEIGHT: f64 = 2e-3;

fn unsecured(checked: &Checked) -> impl Iterator<Item = usize> {
    let overloads = checked
        .hits
        .iter()
        .filter(|it| f64::from(it.share) > SECURE);
    (overloads.map(|it| it.contingency as usize))
        .chain(checked.responses.iter().map(|it| it.contingency))
        .chain(checked.unsolved.iter().copied())
}

#[derive(Clone, Debug, Default)]
pub struct Losses {
    /// By period, the contingencies that a checked schedule leaves unsecured.
    all: Vec<BTreeSet<usize>>,
    /// Those of them that lack reserve.
    short: Vec<BTreeSet<usize>>,
    /// Whether any of them has a conceded guard.
    conceded: Vec<bool>,
}

impl Losses {
    pub fn of(day: &Day, schedule: &Candidate) -> Self {
        let each = schedule.periods.iter().map(|it| {
            let islands = it.checked.as_deref().unwrap_or_default().iter();
            let short = islands
                .clone()
                .flat_map(|it| &it.responses)
                .map(|it| it.contingency);
            (islands.flat_map(unsecured).collect(), short.collect())
        });
        let (all, short): (Vec<BTreeSet<_>>, _) = each.unzip();
        let conceded = day.outlooks.iter().zip(&all).map(|(outlook, lost)| {
            let mut conceded = outlook.watch.iter().flat_map(|it| it.conceded());
            conceded.any(|it| lost.contains(&it))
        });
        let conceded = conceded.collect();
        Self {
            all,
            short,
            conceded,
        }
    }

    pub fn in_first_period(&self) -> impl Iterator<Item = usize> {
        self.all.first().into_iter().flatten().copied()
    }

    pub fn is_secure(&self, period: usize) -> bool {
        self.all.get(period).is_none_or(BTreeSet::is_empty)
    }

    pub fn is_conceded(&self, period: usize) -> bool {
        self.conceded.get(period) == Some(&true)
    }

    /// No flow's guard secures one that lacks reserve, so those give way to the others. Returns whether there are both.
    pub fn abandon_short(
        &self,
        given: (&Transmission, &Rules),
        outlooks: &[Conditions],
        states: &[GridState],
    ) -> bool {
        let mut is_any = false;
        for (period, outlook) in outlooks.iter().enumerate() {
            let short = &self.short[period];
            let has_both = (1..self.all[period].len()).contains(&short.len());
            let Some(watch) = outlook.watch.as_ref().filter(|_| has_both) else {
                continue;
            };
            is_any = true;
            watch.each(given, outlook, &states[period], |_, point, learnt| {
                for guard in learnt.fitted.values_mut().filter(|it| !it.comes_first()) {
                    guard.weight = match short.contains(&guard.key.0) {
                        true => ABANDONED_WEIGHT,
                        false => Guard::whole_weight(guard.key.1),
                    };
                }
                learnt.post_guards(point);
            });
        }
        is_any
    }

    /// Round each period in which a rare one is lost, the common ones give way. Returns whether there is any.
    pub fn abandon(
        &self,
        given: (&Transmission, &Rules),
        outlooks: &[Conditions],
        states: &[GridState],
    ) -> bool {
        let mut counts = BTreeMap::new();
        for &contingency in self.all.iter().flatten() {
            *counts.entry(contingency).or_insert(0.0) += 1.0;
        }
        let least = RARE_SHARE * counts.values().copied().fold(0.0, f64::max);
        let has_victim = Vec::from_iter(
            self.all
                .iter()
                .map(|lost| lost.iter().any(|it| counts[it] < least)),
        );
        for (period, outlook) in outlooks.iter().enumerate() {
            let mut near = (0..has_victim.len()).filter(|it| it.abs_diff(period) <= RAMP_REACH);
            let Some(watch) = outlook
                .watch
                .as_ref()
                .filter(|_| near.any(|it| has_victim[it]))
            else {
                continue;
            };
            watch.each(given, outlook, &states[period], |_, point, learnt| {
                for guard in learnt.fitted.values_mut() {
                    let is_in_the_way =
                        has_victim[period] || self.all[period].contains(&guard.key.0);
                    if counts.get(&guard.key.0).is_none_or(|it| *it < least) {
                        guard.weight = guard.weight.max(Guard::whole_weight(guard.key.1));
                    } else if is_in_the_way {
                        guard.weight = ABANDONED_WEIGHT;
                    }
                }
                learnt.post_guards(point);
            });
        }
        has_victim.contains(&true)
    }
}
