//! When the whole day's contingencies are checked.

use grid::Complex;

use super::carry::{Hindsight, Legacy};
use super::lesson::suspects;
use super::watch::SLIGHT_WORK;
use super::{Review, Watch, carry};
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::network::{Bold, Dispatch, Model, Solved};
use crate::outage::{TRIALS, Topology};
use crate::{GridState, Haste, Hurry, Rules, Transmission};

/// The plans are searched for suspects when their gaps have fallen to these shares of their costs.
/// With the last cycle's guards, only the last search is needed, and a large grid does without the first.
const SCOUTING_GAPS: [f64; 3] = [0.3, 0.02, 5e-4];
/// The most reviews of a period after that.
const MOST_REVIEWS: usize = 5;
/// A search shares the contingencies out among up to so many neighbouring periods.
const MOST_SCOUTS: usize = 8;
/// A broken guard is fitted loosely, so its excess may be this multiple of what was paid for.
const AS_PAID: f64 = 1.2;

/// Gives each period a watch, if there are contingencies, with what the last cycle's had learnt.
pub fn set_watches(
    crew: &Crew,
    grid: &Transmission,
    rules: &Rules,
    outlooks: &mut [Conditions],
) -> Hindsight {
    if rules.contingencies.is_empty() {
        return Hindsight::default();
    }
    let plain = Vec::from_iter(outlooks.iter().map(|it| &**it));
    let islands = Topology::by_period(crew, grid, &plain, &rules.contingencies);
    let (bytes, later) = rules
        .carried
        .as_ref()
        .map_or((&[][..], 0), |it| (&it.0, it.1));
    let (
        Legacy {
            periods: carried,
            hindsight,
        },
        idle,
    ) = (carry::decode(grid, rules, bytes), GridState::idle(grid));
    crew.map(outlooks.iter_mut().enumerate(), |(period, outlook)| {
        let watch = Watch::new(islands[period].clone(), &outlook.margins);
        if let Some(carried) = carried.get(period.saturating_add(later)).or(carried.last()) {
            let equipment = carry::equipment(grid, rules, outlook);
            watch.each((grid, rules), outlook, &idle, |rank, point, learnt| {
                carried
                    .get(rank)
                    .inspect(|it| it.teach(learnt, point, equipment));
            });
        }
        outlook.watch = Some(watch.into());
    });
    hindsight
}

/// Solves each period on its own, until its guards foresee what its suspects do.
pub fn dispatch_securely<'a>(day: &'a Day, warmth: f64, haste: Hurry) -> Vec<Solved<'a>> {
    let (crew, model) = (day.crew, &day.model);
    if !day.is_guarded() {
        // Only on a large grid does this last long enough to hold up a stopgap or an edit.
        let haste: Hurry = match model.grid.is_large() {
            true => haste,
            false => &|| Haste::None,
        };
        return crew.map(day.planned_periods(), |(outlook, exchanges)| {
            Bold::new(model, outlook, exchanges, warmth).solve(haste)
        });
    }
    crew.map(scout_plans(day, warmth, haste), |mut bold| {
        let mut left = 0..MOST_REVIEWS;
        while bold.approach(0.0, haste)
            && left.next().is_some_and(|_| haste() < Haste::Utmost)
            && bold.period.review(bold.outlook, &[], haste).is_changed
        {}
        bold.finish_somehow(haste)
    })
}

/// One period within its guards as they are.
pub fn dispatch_somehow(
    model: &Model,
    outlook: &Conditions,
    exchanges: &[Complex],
    haste: Hurry,
) -> Dispatch {
    let mut bold = Bold::new(model, outlook, exchanges.to_vec(), 0.0);
    bold.approach(0.0, haste);
    bold.finish_somehow(haste).0
}

/// Solves each period far enough to find its suspects, and guards against them.
pub fn scout_plans<'a>(day: &'a Day, warmth: f64, haste: Hurry) -> Vec<Bold<'a, 'a>> {
    let (crew, model) = (day.crew, &day.model);
    let problems = day.planned_periods();
    let mut periods = crew.map(problems, |(outlook, exchanges)| {
        Bold::new(model, outlook, exchanges, warmth)
    });
    let rounds = if day.is_taught() {
        SCOUTING_GAPS.len() - 1
    } else {
        usize::from(model.grid.is_large())
    }..SCOUTING_GAPS.len();

    for round in rounds.take_while(|_| haste() < Haste::Utmost) {
        scout(day, &mut periods, round, haste);
    }
    periods
}

fn scout(day: &Day, periods: &mut [Bold], round: usize, haste: Hurry) {
    let (model, count) = (&day.model, day.model.rules.contingencies.len());
    let scouts = count * model.grid.branches.len() / SLIGHT_WORK;
    let scouts = scouts.min(periods.len()).clamp(1, MOST_SCOUTS);
    let found = day
        .crew
        .map(periods.iter_mut().enumerate(), |(index, bold)| {
            let watch = bold.outlook.watch.as_ref().filter(|_| {
                haste() < Haste::Utmost && bold.approach(SCOUTING_GAPS[round], haste)
            })?;
            let is_own = |it: &usize| it / TRIALS % scouts == (index + 3 * round) % scouts;
            let found = watch.each(
                (model.grid, model.rules),
                bold.outlook,
                &bold.period.state(),
                |_, point, learnt| {
                    suspects(
                        point,
                        &learnt.margins,
                        point.topology.studied.iter().copied().filter(is_own),
                        haste,
                    )
                },
            );
            Some(Vec::from_iter(found.into_iter().flatten()))
        });
    let arrived = periods
        .iter_mut()
        .enumerate()
        .filter(|it| found[it.0].is_some());
    day.crew.map(arrived, |(index, bold)| {
        let first = index.saturating_sub(scouts / 2).min(found.len() - scouts);
        let others = Vec::from_iter(found[first..][..scouts].iter().flatten().flatten().copied());
        bold.period.review(bold.outlook, &others, haste);
        // Where guards are broken by much, a flat start takes fewer steps than going on.
        if bold.period.least_barrier > bold.period.barrier() || round == 0 {
            bold.start_again();
        }
    });
}

/// Checks a schedule against every contingency, and charges it for what its guards had not foreseen.
/// Returns each period's MVA of that.
pub fn check_all(day: &Day, schedule: &mut Candidate, haste: Hurry) -> Vec<f64> {
    let periods = schedule.periods.iter_mut().enumerate();
    let surprises = (day.crew).map(periods, |(period, it)| check_one(day, period, it, haste));
    schedule.cost += surprises.iter().sum::<f64>() * day.model.penalties.insecure_per_mva;
    surprises
}

/// The same for one period, unless it has been checked.
pub fn check_one(day: &Day, period: usize, dispatch: &mut Dispatch, haste: Hurry) -> f64 {
    let (model, outlook) = (&day.model, &day.outlooks[period]);
    let is_due = dispatch.is_balanced && dispatch.checked.is_none();
    let Some(watch) = outlook.watch.as_ref().filter(|_| is_due) else {
        return 0.0;
    };
    let review = Review::All(day.misses.get(period));
    let (news, checked) = watch.review(model, outlook, &dispatch.state, review, haste);
    dispatch.checked = Some(checked.into());
    // It may be older than the guards, which then foresee what it never paid for.
    let paid = dispatch.insecurity / model.penalties.insecure_per_mva;
    let surprise = news.surprise.max(news.excess - AS_PAID * paid);
    dispatch.surprise = surprise;
    dispatch.charge_insecurity(surprise * model.penalties.insecure_per_mva);
    surprise
}

impl GridState {
    /// With no power anywhere, and so with the angles that its transformers give.
    pub(crate) fn idle(grid: &Transmission) -> Self {
        let (case, unloaded) = (grid.case(), |bus: usize| {
            Complex::cis(grid.unloaded[bus].im)
        });
        Self {
            voltages: Vec::from_iter(
                grid.numbers
                    .iter()
                    .map(|it| it.map_or(Complex::ONE, unloaded)),
            ),
            generation: vec![Complex::ZERO; case.generators.len()],
            dc_flows: vec![[Complex::ZERO; 2]; case.dc_lines.len()],
            ..Self::default()
        }
    }
}
