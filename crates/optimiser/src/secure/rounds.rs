//! When the whole day's contingencies are checked.

use std::sync::Arc;

use grid::Complex;

use super::{Watch, carry};
use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::network::Solved;
use crate::outage::{Point, TRIALS, Topology};
use crate::transmission::Conditions;
use crate::{GridState, Haste, Hurry, Rules, Transmission};

/// The most rounds of checking and solving the plans, and how many of them look for new suspects.
const MOST_ROUNDS: usize = 6;
const SCOUTING_ROUNDS: usize = 3;
/// Those share the contingencies out among up to so many neighbouring periods, each of which
/// gets at least so many branches times contingencies.
const MOST_SCOUTS: usize = 8;
const SCOUTS_WORK: usize = 200_000;

/// Gives each period a watch, if there are contingencies, with what the last cycle's had learnt.
pub fn set_watches(crew: &Crew, grid: &Transmission, rules: &Rules, outlooks: &mut [Conditions]) {
    if rules.contingencies.is_empty() {
        return;
    }
    let mut kinds = Vec::from_iter(outlooks.iter().map(|it| it.branches_out.clone()));
    kinds.sort_unstable();
    kinds.dedup();
    let topologies = crew.map(&kinds, |out| {
        Arc::new(Topology::new(grid, out, &rules.contingencies))
    });
    let (bytes, later) = rules
        .carried
        .as_ref()
        .map_or((&[][..], 0), |it| (&it.0, it.1));
    let (carried, idle) = (
        carry::decode(grid, rules, bytes),
        GridState::idle(grid.case()),
    );
    crew.map(outlooks.iter_mut().enumerate(), |(period, outlook)| {
        let kind = kinds.partition_point(|it| *it < outlook.branches_out);
        let watch = Watch::new(topologies[kind].clone());
        if let Some(carried) = carried.get(period.saturating_add(later)).or(carried.last()) {
            let point = Point::new((grid, &watch.topology), outlook, &rules.responses, &idle);
            carried.teach(&mut watch.learnt(), &point);
        }
        outlook.watch = Some(watch.into());
    });
}

/// Checks each period's dispatch and solves it again, until its guards foresee what the suspects do.
pub fn secure_plans<'a>(day: &'a Day, solved: &mut [Solved<'a>], warmth: f64, haste: Hurry) {
    let watches = Vec::from_iter(day.outlooks.iter().filter_map(|it| it.watch.as_deref()));
    let (model, count) = (&day.model, day.model.rules.contingencies.len());
    let scouts = (count * model.grid.branches.len() / SCOUTS_WORK)
        .min(watches.len())
        .clamp(1, MOST_SCOUTS);
    let is_taught = watches.iter().all(|it| !it.guards().is_empty());
    let mut has_moved = vec![true; watches.len()];
    for round in 0..MOST_ROUNDS {
        if !has_moved.contains(&true) || haste() >= Haste::Utmost {
            break;
        }
        let is_scouting = scouts > 1 && round < SCOUTING_ROUNDS && !is_taught;
        let periods = watches.iter().zip(day.outlooks).zip(&*solved).enumerate();
        let found = day.crew.map(
            periods.filter(|_| is_scouting),
            |(period, ((watch, outlook), solved))| {
                let own =
                    (0..count).filter(|it| it / TRIALS % scouts == (period + 3 * round) % scouts);
                super::watch::suspects(&watch.point(model, outlook, &solved.0.state), own, haste)
            },
        );
        let periods = watches
            .iter()
            .zip(day.outlooks)
            .zip(&mut *solved)
            .enumerate();
        has_moved = day
            .crew
            .map(periods, |(period, ((watch, outlook), solved))| {
                let first = period
                    .saturating_sub(scouts / 2)
                    .min(watches.len() - scouts);
                let others: Vec<usize> = match scouts {
                    1 => (0..count).collect(),
                    _ => found
                        .iter()
                        .skip(first)
                        .take(scouts)
                        .flatten()
                        .copied()
                        .collect(),
                };
                if !solved.0.is_balanced || !has_moved[period] && !is_scouting {
                    return false;
                }
                let point = watch.point(model, outlook, &solved.0.state);
                let news = watch.review_with(&point, others.into_iter(), haste).0;
                if news.is_changed {
                    model.dispatch_again(outlook, solved, warmth);
                }
                news.is_changed
            });
    }
}

/// Checks a schedule against the suspects, or against all, and charges it for what its guards had not
/// foreseen. Returns each period's MVA of that.
pub fn audit(day: &Day, schedule: &mut Candidate, is_whole: bool, haste: Hurry) -> Vec<f64> {
    let (model, periods) = (&day.model, day.outlooks.iter().zip(&mut schedule.periods));
    let count = if is_whole {
        model.rules.contingencies.len()
    } else {
        0
    };
    let surprises = day.crew.map(periods, |(outlook, dispatch)| {
        let is_due = dispatch.is_balanced && dispatch.checked.is_none();
        let Some(watch) = outlook.watch.as_ref().filter(|_| is_due) else {
            return 0.0;
        };
        let (news, checked) = watch.review_with(
            &watch.point(model, outlook, &dispatch.state),
            0..count,
            haste,
        );
        dispatch.checked = is_whole.then(|| checked.into());
        dispatch.charge_insecurity(news.surprise * model.penalties.insecure_per_mva);
        news.surprise
    });
    schedule.cost += surprises.iter().sum::<f64>() * model.penalties.insecure_per_mva;
    surprises
}

impl GridState {
    /// With no power anywhere.
    fn idle(case: &grid::matpower::Case) -> Self {
        Self {
            voltages: vec![Complex::ONE; case.buses.len()],
            generation: vec![Complex::ZERO; case.generators.len()],
            dc_flows: vec![[Complex::ZERO; 2]; case.dc_lines.len()],
            ..Self::default()
        }
    }
}
