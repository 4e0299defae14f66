//! Margins depend on each generator's [headroom](super::headroom), which only a dispatch shows. So they are first
//! found for the plans', and the day is solved again only if a branch lacks room that they didn't foresee.

use std::sync::Mutex;

use super::give_way::harmed_periods;
use super::{Margins, margins};
use crate::crew::Crew;
use crate::day::Day;
use crate::network::Bold;
use crate::transmission::Conditions;
use crate::{Area, Haste, Hurry, Outcome, Outlook, Rules, Transmission};

/// The plans are solved until the gap is this share of the cost.
const PLANS_GAP: f64 = 1e-4;
/// A large grid has one period in so many solved, whose dispatch stands for its neighbours'.
const STRIDE: usize = 6;
/// The most further solves.
const MOST_SOLVES: usize = 2;

pub struct Foresight(Mutex<Vec<Margins>>);

impl Foresight {
    pub fn new(
        crew: &Crew,
        (grid, rules): (&Transmission, &Rules),
        outlooks: &[Outlook],
        areas: &[Area],
        haste: Hurry,
    ) -> Self {
        let all = margins(crew, grid, rules, outlooks, areas);
        if all.is_empty() {
            return Self(all.into());
        }
        let mut conditions = Vec::from_iter(outlooks.iter().map(Conditions::from));
        for (outlook, margins) in conditions.iter_mut().zip(&all) {
            outlook.margins = margins.clone();
        }
        let day = Day::new(crew, grid, rules, &conditions, areas, 1.0);
        let stride = if grid.is_large() { STRIDE } else { 1 };
        let some = day.planned_periods().step_by(stride);
        let states = crew.map(some, |(outlook, exchanges)| {
            let mut bold = Bold::new(&day.model, outlook, exchanges, 0.0);
            bold.approach(PLANS_GAP, haste).then(|| bold.period.state())
        });
        let all = crew.map(all.iter().enumerate(), |(period, margins)| {
            match &states[((period + stride / 2) / stride).min(states.len() - 1)] {
                Some(it) => {
                    margins.widened(&margins.needs_at((grid, rules), &outlooks[period], it))
                }
                None => margins.clone(),
            }
        });
        Self(all.into())
    }

    /// Takes a way to solve with any margins. What it learns lasts to the next call.
    pub fn with_margins(
        &self,
        haste: Hurry,
        solve: impl Fn(Vec<Margins>, Hurry) -> Outcome,
    ) -> Outcome {
        let mut margins = self.0.lock().expect("no holder panics");
        let mut best = solve(margins.clone(), haste);
        for _ in 0..MOST_SOLVES {
            if best.unforeseen.is_empty() {
                break;
            }
            let each = margins.iter().zip(&best.unforeseen);
            *margins = Vec::from_iter(each.map(|(it, needs)| it.widened(needs)));
            match Haste::Utmost.solve_before(haste, |it| solve(margins.clone(), it)) {
                Some(next) if harmed_periods(&next, &best).is_empty() => best = next,
                _ => break,
            }
        }
        best
    }
}
