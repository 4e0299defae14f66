//! Searches eight periods together, since their power flows cost no more than one's.

use std::cell::LazyCell;

use certificate::{Devices, Dispatch, Flows, Judge};
use grid::{Complex, Day, Limit};

use super::Request;
use super::offers::Offers;
use super::trial::{Stage, Trial};
use crate::Reserves;
use crate::afresh::Afresh;

/// Of the flows that guide the search, per unit.
const TOLERANCE: f64 = 1e-7;
/// A period's own rounds are bounded, but each change of the stores before it may start another.
const MOST_ROUNDS: usize = 120;

pub struct Batch<'a> {
    request: &'a Request<'a>,
    afresh: &'a Afresh<'a>,
    flows: Flows<'a>,
    offers: Offers,
}

impl<'a> Batch<'a> {
    pub fn new(request: &'a Request, afresh: &'a Afresh) -> Self {
        Self {
            request,
            afresh,
            flows: Flows::new(request.day, request.voltage),
            offers: Offers::default(),
        }
    }

    /// Gives the outputs of the first so many `trials`, each with the stores that it leaves and its last stage.
    /// `None` if the pause ends the search.
    pub fn settle(
        &mut self,
        start: &Devices<'a>,
        mut trials: Vec<Trial<'a>>,
    ) -> Option<Vec<(Vec<Complex>, Devices<'a>, Stage)>> {
        let cases = Vec::from_iter(trials.iter().map(|it| (it.period, it.terms.is_firm)));
        let afresh = self.afresh;
        let reserves = LazyCell::new(|| afresh.reserves_of(&cases));
        let mut new = Some(start.clone());
        for _ in 0..MOST_ROUNDS {
            (self.request.pause)().continue_value()?;
            let mut count = 0;
            for trial in &mut trials {
                new = trial.step(new, &mut self.offers);
                if trial.stage == Stage::Stuck {
                    break;
                }
                count += 1;
            }
            new = None;
            let open = &mut trials[..count];
            if open.iter().any(Trial::awaits_flow) {
                self.run_flows(open, &|| reserves.as_ref());
            } else if open.iter().any(|it| it.stage == Stage::Found) {
                self.prove(open);
            } else {
                break;
            }
        }
        let mut devices = start.clone();
        let kept = |mut trial: Trial| {
            let mut held = trial.outputs.clone();
            let spent = devices.keep_limits(trial.period, &mut [(&trial.figures, &mut held)]);
            let is_done =
                matches!(trial.stage, Stage::Proved(_) | Stage::Known) && spent == [Ok(None)];
            is_done.then(|| (trial.take_outputs(), devices.clone(), trial.stage))
        };
        Some(trials.into_iter().map_while(kept).collect())
    }

    fn run_flows<'r>(&mut self, trials: &mut [Trial], reserves: &dyn Fn() -> Option<&'r Reserves>) {
        let day = self.request.day;
        let cases = Vec::from_iter(trials.iter().map(|it| (&it.figures, &it.outputs[..])));
        let (made, worst) = (
            self.flows.solve_to(&cases, TOLERANCE),
            self.flows.worst_limits(),
        );
        for (lane, trial) in (trials.iter_mut().enumerate()).filter(|it| it.1.awaits_flow()) {
            let ends = match self.request.is_across(trial.period) && day.band[0] < day.band[1] {
                true => at_ends(day, trial),
                false => Some(Vec::new()),
            };
            let Some((made, ends)) = made[lane].zip(ends) else {
                trial.give_up();
                continue;
            };
            let worst = ends
                .iter()
                .map(|it| it.1)
                .fold(worst[lane].amount, f64::max);
            if !trial.looks_closer(made, worst) {
                continue;
            }
            let voltages = self.flows.voltages(lane);
            let mut flows = Vec::from_iter(ends.iter().map(|it| (&it.0[..], it.1)));
            flows.extend(ends.is_empty().then_some((&voltages[..], worst)));
            let reserves = LazyCell::new(reserves);
            let reserve = |limit: Limit| reserves.map_or(0.0, |it| it.lanes(limit).0[lane].into());
            trial.take_flows((made, &voltages), &flows, reserve);
        }
    }

    /// Judges outputs as it would any others that are no blend.
    fn prove(&mut self, trials: &mut [Trial]) {
        let cases = Vec::from_iter(trials.iter().map(|it| (&it.figures, &it.outputs[..])));
        let setpoints = Vec::from_iter(trials.iter().map(|it| (it.target, 0.0)));
        let verdicts = self.flows.judge(&cases, None, &setpoints);
        for (trial, verdict) in
            (trials.iter_mut().zip(verdicts)).filter(|it| it.0.stage == Stage::Found)
        {
            let is_proved = || match self.request.is_across(trial.period) {
                true => {
                    let dispatch = Dispatch::from(trial.outputs.clone());
                    Judge::of_period(self.request.day, 0)
                        .keeps(&dispatch)
                        .is_ok()
                }
                false => self
                    .afresh
                    .prove_mended(trial.period, &trial.outputs)
                    .is_ok(),
            };
            match verdict {
                Ok(made) if is_proved() => trial.stage = Stage::Proved(made),
                _ => trial.refuse(),
            }
        }
    }
}

/// The voltages at each end of the band, and the worst excess there.
fn at_ends(day: &Day, trial: &Trial) -> Option<Vec<(Vec<Complex>, f64)>> {
    let flows = day.solve_each(&trial.figures, &day.band.map(|it| (&trial.outputs[..], it)));
    let own = flows
        .into_iter()
        .map(|it| it.map(|((_, voltages), worst)| (voltages, worst.amount)));
    own.collect()
}
