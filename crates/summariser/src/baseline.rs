//! Finds the baseline: a day of store outputs under which every period has a dispatch with slack.
//!
//! It keeps to `level`'s day wherever the network allows. Otherwise it alternates two projections: each
//! troubled period moves its stores as little as the network needs, and each store then changes its
//! day as little as its energy needs, by preference in the untroubled periods.

use std::sync::Arc;

use certificate::Checker;
use dispatcher::fit_stores;
use grid::Limit;
use tracer::{Goal, LANES, Pull, Status, Task};

use crate::across::{Across, Traced};
use crate::centres::{self, AMPLE_SLACK, Known, LEAST_SLACK, margin_for};
use crate::classes::Fleet;
use crate::error::Periods;
use crate::interface::Interface;
use crate::{Error, borrowed, debt, level};

/// The slack that troubled periods aim for. Each is tried until it stops helping.
pub const AIMS: [f64; 3] = [0.04, 0.012, 0.003];
const MOST_ROUNDS: usize = 24;
/// How much more readily a store changes in an untroubled period.
pub const GIVE: f64 = 200.0;

#[derive(Clone)]
pub struct Baseline {
    /// For each period, each store's output.
    pub outputs: Vec<Vec<f64>>,
    /// Those of the first half of the day, before the network had a say. The rest may hold an end charge.
    pub levelling: Vec<Vec<f64>>,
    /// For each period, a dispatch with slack.
    pub centres: Vec<Arc<Traced>>,
    firm_aims: &'static [f64],
}

/// A centre's limits are soft, and it can stall beyond them. Firm margins are a second opinion
/// before a day is refused, but no more, since their dispatches make poorer centres.
pub fn find(
    checker: &Checker,
    across: &mut Across,
    fleet: &Fleet,
    known: &[Option<Known>],
) -> Result<Baseline, Error> {
    let level = || level::outputs(checker.day(), fleet);
    let refusal = match search(checker, across, (fleet, level()), known, &[]) {
        Err(it) if it.calls_for_stores() => search(checker, across, (fleet, level()), known, &AIMS),
        outcome => outcome,
    };
    // A run that has classes is tried again without them.
    if refusal.as_ref().is_err_and(Error::calls_for_stores) && fleet.patterns.is_empty() {
        for day in borrowed::days_within_limits(checker, across.meter)? {
            let outputs = Vec::from_iter(day.iter().map(|it| it.baseline.to_vec()));
            // Traced centres are better, where the search finds any.
            for known in [Vec::new(), day.into_iter().map(Some).collect()] {
                if let Ok(baseline) =
                    search(checker, across, (fleet, outputs.clone()), &known, &AIMS)
                {
                    return Ok(baseline);
                }
            }
        }
    }
    refusal
}

fn search(
    checker: &Checker,
    across: &mut Across,
    (fleet, outputs): (&Fleet, Vec<Vec<f64>>),
    known: &[Option<Known>],
    firm_aims: &'static [f64],
) -> Result<Baseline, Error> {
    let day = checker.day();
    let trace = |periods: &[usize]| {
        let held = centres::held(checker, across, periods, &outputs, firm_aims)?;
        Ok(held.into_iter().map(Arc::new).collect())
    };
    let mut baseline = Baseline {
        centres: centres::unless_known(known, &outputs, |it| it.held.clone(), trace)?,
        levelling: outputs[..day.periods / 2].to_vec(),
        outputs,
        firm_aims,
    };
    if baseline.below(AMPLE_SLACK).is_empty() {
        return Ok(baseline);
    }
    let hopeless = baseline.below(LEAST_SLACK);
    let free = centres::roomiest(checker, across, &hopeless, firm_aims, |period| {
        Task::new(period, Goal::Centre)
    })?;
    let mut free = Vec::from_iter(hopeless.into_iter().zip(free));
    free.retain(|it| it.1.slack() < LEAST_SLACK);
    if firm_aims.is_empty() {
        refuse_if_beyond_stores(checker, across, &baseline.outputs, &mut free)?;
    }
    refuse_if_broken(checker, free.iter().map(|it| (it.0, &it.1)))?;

    // Near the edge of what is feasible, a round that seeks more room may break what held.
    let (mut troubled, mut last_whole) = (vec![false; day.periods], None);
    for aim in AIMS {
        let enough = AMPLE_SLACK.min(aim / 2.0);
        for _ in 0..MOST_ROUNDS {
            let before = baseline.shortfall(enough);
            if before == 0.0 {
                return Ok(baseline);
            }
            if baseline.below(LEAST_SLACK).is_empty() {
                last_whole = Some(baseline.clone());
            }
            baseline.relieve(checker, across, fleet, [enough, aim], &mut troubled)?;
            if baseline.shortfall(enough) > 0.98 * before {
                break;
            }
        }
        if baseline.below(LEAST_SLACK).is_empty() {
            return Ok(baseline);
        }
    }
    let mut baseline = last_whole.unwrap_or(baseline);
    // So the last rounds before a refusal touch only the periods that are broken.
    for round in 0..if firm_aims.is_empty() { 0 } else { MOST_ROUNDS } {
        if baseline.below(LEAST_SLACK).is_empty() {
            break;
        }
        let aim = AIMS[1 + round % 2];
        baseline.relieve(checker, across, fleet, [LEAST_SLACK, aim], &mut troubled)?;
    }
    refuse_if_broken(
        checker,
        baseline.centres.iter().map(Arc::as_ref).enumerate(),
    )?;
    Ok(baseline)
}

impl Baseline {
    fn below(&self, slack: f64) -> Vec<usize> {
        (0..self.centres.len())
            .filter(|&period| self.centres[period].slack() < slack)
            .collect()
    }

    fn shortfall(&self, enough: f64) -> f64 {
        self.centres
            .iter()
            .map(|centre| (enough - centre.slack()).max(0.0))
            .sum()
    }

    /// One round of both projections.
    fn relieve(
        &mut self,
        checker: &Checker,
        across: &mut Across,
        fleet: &Fleet,
        [enough, aim]: [f64; 2],
        troubled: &mut [bool],
    ) -> Result<(), Error> {
        let (day, periods) = (checker.day(), self.below(enough));
        let interface = Interface::new(checker);
        let moved = across.trace(&periods, |period| Task {
            store_pull: Some(Pull {
                outputs: &self.outputs[period],
                weight: 1.0,
            }),
            margin: margin_for(aim),
            ..Task::new(
                period,
                interface.goal(period, &self.centres[period].witness, aim),
            )
        })?;
        let mut wanted = self.outputs.clone();
        for (period, moved) in periods.into_iter().zip(moved) {
            let has_helped = moved.slack() > self.centres[period].slack() + LEAST_SLACK;
            if moved.witness.status != Status::Infeasible || has_helped {
                troubled[period] = true;
                for (power, store) in wanted[period].iter_mut().zip(&day.stores) {
                    // The end of the band that needs the larger move decides it.
                    let moves = moved
                        .witness
                        .ends
                        .iter()
                        .map(|end| f64::from(end.outputs[store.device][0]) - *power);
                    *power += moves
                        .max_by(|a, b| a.abs().total_cmp(&b.abs()))
                        .unwrap_or(0.0);
                }
            }
        }
        level::resume(day, fleet, &mut wanted, troubled);
        let give = |period: usize| if troubled[period] { 1.0 } else { GIVE };
        fit_stores(&debt::excused(day, fleet), &mut wanted, give);
        let changed: Vec<usize> = (0..day.periods)
            .filter(|&period| wanted[period] != self.outputs[period])
            .collect();
        self.outputs = wanted;
        for (centre, period) in
            centres::held(checker, across, &changed, &self.outputs, self.firm_aims)?
                .into_iter()
                .zip(changed)
        {
            self.centres[period] = centre.into();
        }
        Ok(())
    }
}

/// Gives the worst of the periods that are `broken` with free stores their second opinion at once. If one stays
/// broken, no other search of the whole day would end differently.
fn refuse_if_beyond_stores(
    checker: &Checker,
    across: &mut Across,
    outputs: &[Vec<f64>],
    broken: &mut [(usize, Traced)],
) -> Result<(), Error> {
    // A summary may find a way round a limit on the exchange that a local search misses.
    let mut worst = Vec::from_iter(0..broken.len());
    worst.retain(|&it| !checker.may_near_exchange_limit(broken[it].0));
    worst.sort_by(|&a, &b| broken[a].1.slack().total_cmp(&broken[b].1.slack()));
    worst.truncate(LANES);
    let periods = Vec::from_iter(worst.iter().map(|&it| broken[it].0));
    let free = centres::roomiest(checker, across, &periods, &AIMS, |period| {
        Task::new(period, Goal::Centre)
    })?;
    let mut still = Vec::from_iter(periods.iter().zip(&free));
    still.retain(|it| it.1.slack() < LEAST_SLACK);
    let still = Vec::from_iter(still.into_iter().map(|it| *it.0));
    let held = centres::held(checker, across, &still, outputs, &AIMS)?;
    let mut still = Vec::from_iter(still.into_iter().zip(held));
    still.retain(|it| it.1.slack() < LEAST_SLACK);
    if still.is_empty() {
        return Ok(());
    }
    for (place, free) in worst.into_iter().zip(free) {
        broken[place].1 = free;
    }
    let is_named = |period| !periods.contains(&period) || still.iter().any(|it| it.0 == period);
    let named = broken.iter().map(|it| (it.0, &it.1));
    refuse_if_broken(checker, named.filter(|it| is_named(it.0))).map_err(|mut refusal| {
        if let Error::Infeasible {
            is_beyond_stores, ..
        } = &mut refusal
        {
            *is_beyond_stores = true;
        }
        refusal
    })
}

/// Fails, naming the periods and the worst limit, if any of these centres has too little slack.
fn refuse_if_broken<'a>(
    checker: &Checker,
    centres: impl Iterator<Item = (usize, &'a Traced)>,
) -> Result<(), Error> {
    let broken: Vec<_> = centres
        .filter(|(_, centre)| centre.slack() < LEAST_SLACK)
        .collect();
    let Some(&(period, worst)) = broken
        .iter()
        .min_by(|a, b| a.1.slack().total_cmp(&b.1.slack()))
    else {
        return Ok(());
    };
    let limit = worst.tightest.unwrap_or(Limit::LowVoltage(0));
    let day = checker.day();
    let is_for_error = day.forecast_error != Default::default()
        && (broken.iter()).all(|&(period, it)| centres::keeps_limits(day, period, &it.witness));
    let periods = Periods::new(day, broken.iter().map(|it| it.0).collect(), period);
    let refusal = Error::infeasible(day, periods, limit, is_for_error);
    Err(Interface::new(checker).blame(period, worst, refusal))
}
