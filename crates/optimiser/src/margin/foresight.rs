//! Margins depend on each generator's [headroom](super::headroom), which only a dispatch shows. So they are first found for the plans'.
//! A voltage's room is foreseen only on a slow day, where a second solve costs more than a little too much room.

use super::{Margins, Voltages, margins, voltage};
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::Day;
use crate::network::Bold;
use crate::{Hurry, Problem, straight};

/// The plans are solved until the gap is this share of the cost.
const PLANS_GAP: f64 = 1e-4;
/// A large grid has one period in so many solved, whose dispatch stands for its neighbours'.
const STRIDE: usize = 6;

/// For each period, or for none if no area may miss.
pub fn foreseen(problem: Problem, haste: Hurry) -> Vec<Margins> {
    let Problem {
        grid,
        rules,
        outlooks,
        areas,
        ..
    } = problem;
    Crew::with(problem.useful_threads(), |crew| {
        let all = margins(crew, grid, rules, outlooks, areas);
        if all.is_empty() {
            return all;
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
        let rank = |period: usize| ((period + stride / 2) / stride).min(states.len() - 1);
        let solved = states.iter().enumerate();
        let solved = solved.map(|(rank, it)| Some((rank * stride, it.as_ref()?)));
        let voltages = Voltages(problem);
        let rooms = (straight::suits(&day) && voltages.may_be_missed())
            .then(|| solved.collect::<Option<Vec<_>>>())
            .flatten()
            .map(|states| voltages.needs(crew, &states));
        crew.map(all.iter().enumerate(), |(period, margins)| {
            let mut margins = match &states[rank(period)] {
                Some(it) => {
                    margins.widened(&margins.needs_at((grid, rules), &outlooks[period], it))
                }
                None => margins.clone(),
            };
            if let Some(rooms) = &rooms {
                let [own, solved] =
                    [period, rank(period) * stride].map(|it| all[it].stated().size());
                let share = if solved > 0.0 { own / solved } else { 1.0 };
                margins.voltages = voltage::foreseen(&rooms[rank(period)], share);
            }
            margins
        })
    })
}
