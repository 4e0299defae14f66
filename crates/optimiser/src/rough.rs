//! The quickest true schedule: every area on plan, and each period solved alone until it balances.
//! It keeps the ramps and the intact grid's limits where that is easy, and proves nothing.

use crate::answer::Answer;
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::Day;
use crate::direction::hold_to_one_way;
use crate::joint::Bound;
use crate::margin::{Voltages, margins};
use crate::network::{Bold, Dispatch};
use crate::ramp::Corridors;
use crate::search::Found;
use crate::secure::without_guards;
use crate::unordered::rough_worths;
use crate::{Area, Ending, Hurry, Leads, Outcome, Outlook, Problem, Rules, Transmission};

/// One period in so many is solved with no ramps, for the path that the corridors follow.
const STRIDE: usize = 8;

/// It takes what [`optimise_from`](crate::optimise_from) does.
pub fn schedule_roughly(
    _: &Leads,
    grid: &Transmission,
    rules: &Rules,
    outlooks: &[Outlook],
    areas: &[Area],
    threads: usize,
    haste: Hurry,
) -> Outcome {
    let outcome = without_guards(grid, rules, |rules| {
        Crew::with(threads.min(outlooks.len()), |crew| {
            let margins = margins(crew, grid, rules, outlooks, areas);
            let mut outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
            for (outlook, margins) in outlooks.iter_mut().zip(margins) {
                outlook.margins = margins.given_up();
            }
            let solve = |outlooks: &[Conditions]| {
                let mut day = Day::new(crew, grid, rules, outlooks, areas, 1.0);
                let found = Found {
                    worths: rough_worths(&mut day, haste),
                    ..on_plan(&day, haste)
                };
                Answer::new(&day, found, None).into_outcome(&day, areas, false, haste)
            };
            let either_way = solve(&outlooks);
            match hold_to_one_way(grid, &mut outlooks, &either_way.periods) {
                true => solve(&outlooks),
                false => either_way,
            }
        })
    });
    let voltages = Voltages(Problem {
        grid,
        rules,
        outlooks,
        areas,
        most_threads: threads,
    });
    voltages
        .name_shortages(outcome)
        .counted_from_plans(grid, outlooks)
        .counted_from_no_orders(areas)
}

fn on_plan(day: &Day, haste: Hurry) -> Found {
    let exchanges = day.exchanges_with(&[]);
    let solve = |period: usize, outlook: &Conditions| {
        Bold::new(&day.model, outlook, exchanges[period].clone(), 0.0).roughly(haste)
    };
    let corridors = day.slopes.can_bind.then(|| {
        let last = exchanges.len() - 1;
        let some = (0..last).step_by(STRIDE).chain([last]);
        let known: Vec<(usize, Dispatch)> =
            day.crew.map(some, |at| (at, solve(at, &day.outlooks[at])));
        Corridors::between(day, &known)
    });
    let each = day
        .crew
        .map(day.outlooks.iter().enumerate(), |(period, outlook)| {
            let flat = Bold::new(&day.model, outlook, exchanges[period].clone(), 0.0);
            let floor = flat.period.least_generation_cost();
            let found = match &corridors {
                Some(corridors) => corridors.dispatch_by(period, haste, |it| solve(period, it)),
                None => flat.roughly(haste),
            };
            (found, floor)
        });
    let (periods, floors): (_, Vec<f64>) = each.into_iter().unzip();
    let best = day
        .plans()
        .with_periods(day.slopes.charge(&day.model, periods));
    let floor = floors.iter().sum();
    Found {
        ending: if best.is_balanced {
            Ending::Stopped
        } else {
            Ending::Failed
        },
        bound: Bound {
            floor,
            cost: floor,
            ..Bound::NONE
        },
        cost_on_plan: best.cost,
        best,
        worths: Vec::new(),
        doubtful_areas: Vec::new(),
        start: None,
        steps: 0,
        rounds: 0,
    }
}
