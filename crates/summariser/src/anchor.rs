//! Finds the anchor: a day of store outputs under which every period has a dispatch with slack.
//!
//! It is the plan wherever the network allows. Otherwise it alternates two projections: each
//! troubled period moves its stores as little as the network needs, and each store then changes its
//! day as little as its energy needs, by preference in the untroubled periods.

use certificate::power_range;
use grid::{Day, Limit, Store};
use tracer::{Goal, Pull, Status, Task};

use crate::Error;
use crate::across::{Across, Traced};
use crate::centres::{self, AMPLE_SLACK, LEAST_SLACK, margin_for};

/// The slack that troubled periods aim for. Each is tried until it stops helping.
const AIMS: [f64; 3] = [0.04, 0.012, 0.003];
const MOST_ROUNDS: usize = 24;
/// How much more readily a store changes in an untroubled period.
const GIVE: f64 = 200.0;

pub struct Anchor {
    /// For each period, each store's output.
    pub outputs: Vec<Vec<f64>>,
    /// For each period, a dispatch with slack.
    pub centres: Vec<Traced>,
    firm_aims: &'static [f64],
}

fn plan(day: &Day) -> Vec<Vec<f64>> {
    (0..day.periods)
        .map(|period| day.stores.iter().map(|store| store.plan[period]).collect())
        .collect()
}

/// A centre's limits are soft, and it can stall beyond them. Firm margins are a second opinion
/// before a day is refused, but no more, since their dispatches make poorer centres.
pub fn find(day: &Day, across: &mut Across) -> Result<Anchor, Error> {
    match search(day, across, &[]) {
        Err(Error::Infeasible { .. }) => search(day, across, &AIMS),
        outcome => outcome,
    }
}

fn search(day: &Day, across: &mut Across, firm_aims: &'static [f64]) -> Result<Anchor, Error> {
    let outputs = plan(day);
    let periods: Vec<usize> = (0..day.periods).collect();
    let mut anchor = Anchor {
        centres: centres::held(day, across, &periods, &outputs, firm_aims)?,
        outputs,
        firm_aims,
    };
    if anchor.below(AMPLE_SLACK).is_empty() {
        return Ok(anchor);
    }
    let hopeless = anchor.below(LEAST_SLACK);
    let free = centres::roomiest(day, across, &hopeless, firm_aims, |period| {
        Task::new(period, Goal::Centre)
    })?;
    refuse_if_broken(day, hopeless.into_iter().zip(&free))?;

    let mut troubled = vec![false; day.periods];
    for aim in AIMS {
        let enough = AMPLE_SLACK.min(aim / 2.0);
        for _ in 0..MOST_ROUNDS {
            let before = anchor.shortfall(enough);
            if before == 0.0 {
                return Ok(anchor);
            }
            anchor.relieve(day, across, [enough, aim], &mut troubled)?;
            if anchor.shortfall(enough) > 0.98 * before {
                break;
            }
        }
        if anchor.below(LEAST_SLACK).is_empty() {
            return Ok(anchor);
        }
    }
    refuse_if_broken(day, anchor.centres.iter().enumerate())?;
    Ok(anchor)
}

impl Anchor {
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
        day: &Day,
        across: &mut Across,
        [enough, aim]: [f64; 2],
        troubled: &mut [bool],
    ) -> Result<(), Error> {
        let periods = self.below(enough);
        let moved = across.trace(&periods, |period| Task {
            store_pull: Some(Pull {
                outputs: &self.outputs[period],
                weight: 1.0,
            }),
            margin: margin_for(aim),
            ..Task::new(period, Goal::Support([0.0; 2]))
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
        fit_stores(day, &mut wanted, troubled);
        let changed: Vec<usize> = (0..day.periods)
            .filter(|&period| wanted[period] != self.outputs[period])
            .collect();
        self.outputs = wanted;
        for (centre, period) in centres::held(day, across, &changed, &self.outputs, self.firm_aims)?
            .into_iter()
            .zip(changed)
        {
            self.centres[period] = centre;
        }
        Ok(())
    }
}

/// Fails, naming the periods and the worst limit, if any of these centres has too little slack.
fn refuse_if_broken<'a>(
    day: &Day,
    centres: impl Iterator<Item = (usize, &'a Traced)>,
) -> Result<(), Error> {
    let broken: Vec<_> = centres
        .filter(|(_, centre)| centre.slack() < LEAST_SLACK)
        .collect();
    let Some((_, worst)) = broken
        .iter()
        .min_by(|a, b| a.1.slack().total_cmp(&b.1.slack()))
    else {
        return Ok(());
    };
    let periods: Vec<usize> = broken.iter().map(|(period, _)| *period).collect();
    Err(Error::infeasible(
        day,
        &periods,
        worst.tightest.unwrap_or(Limit::LowVoltage(0)),
    ))
}

/// Changes each store's outputs as little as its power and energy limits need.
fn fit_stores(day: &Day, outputs: &mut [Vec<f64>], troubled: &[bool]) {
    let powers = |period| {
        let figures = day.period(period);
        day.stores
            .iter()
            .map(|store| power_range(day, &figures, store.device))
            .collect()
    };
    let powers: Vec<Vec<[f64; 2]>> = (0..day.periods).map(powers).collect();
    for (index, store) in day.stores.iter().enumerate() {
        let step = |period: usize| Step {
            wanted: store.drain(outputs[period][index]),
            range: powers[period][index].map(|power| store.drain(power)),
            give: if troubled[period] { 1.0 } else { GIVE },
        };
        let steps: Vec<Step> = (0..day.periods).map(step).collect();
        let mut drains = Vec::new();
        tighten(store, &steps, store.energy, None, &mut drains);
        for (period, drain) in drains.into_iter().enumerate() {
            let [low, high] = powers[period][index];
            if drain != steps[period].wanted {
                outputs[period][index] = store.output_for(drain).clamp(low, high);
            }
        }
    }
}

/// One period of one store, in energy drained.
struct Step {
    wanted: f64,
    range: [f64; 2],
    give: f64,
}

impl Step {
    fn at(&self, tension: f64) -> f64 {
        (self.wanted + tension * self.give).clamp(self.range[0], self.range[1])
    }
}

/// Appends the drains of the next `steps`, going from energy `start` to `end`, or to anywhere.
///
/// Between two periods at which an energy limit binds, the least-squares change has one tension
/// throughout. The limit that such a change breaks most does bind, which splits the problem in two.
fn tighten(store: &Store, steps: &[Step], start: f64, end: Option<f64>, drains: &mut Vec<f64>) {
    let tension = end.map_or(0.0, |end| {
        let widest = steps
            .iter()
            .map(|step| step.range[1] - step.range[0])
            .fold(0.0, f64::max);
        let (mut low, mut high) = (-widest, widest);
        for _ in 0..60 {
            let middle = low.midpoint(high);
            let drained: f64 = steps.iter().map(|step| step.at(middle)).sum();
            *(if drained < start - end {
                &mut low
            } else {
                &mut high
            }) = middle;
        }
        low
    });
    let (mut energy, mut worst) = (start, (1e-12, None));
    let open = steps.len() - usize::from(end.is_some());
    for (offset, step) in steps[..open].iter().enumerate() {
        let period = drains.len() + offset;
        energy -= step.at(tension);
        let lawful = energy
            .max(store.energy_min[period])
            .min(store.energy_max[period]);
        if (lawful - energy).abs() > worst.0 {
            worst = ((lawful - energy).abs(), Some((offset + 1, lawful)));
        }
    }
    match worst.1 {
        Some((split, energy)) => {
            tighten(store, &steps[..split], start, Some(energy), drains);
            tighten(store, &steps[split..], energy, end, drains);
        }
        None => drains.extend(steps.iter().map(|step| step.at(tension))),
    }
}
