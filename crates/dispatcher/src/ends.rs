//! What the first period's outputs become at the ends of the band.

use certificate::{ALLOWED_MISS, Dispatch, Flows, Judge, lawful};
use grid::Complex;

use crate::blender::{self, Stand};
use crate::follow::Course;
use crate::lane::{self, Lane};

type Ends = [Vec<Complex>; 2];

/// Forecast error moves the exchange by less than this many times its own size.
const MOST_DRIFT: f64 = 2.0;
const MOST_AIMS: usize = 4;

impl Course<'_> {
    /// Those of the lane's own blend, which the proof covers. Its exchange moves with the voltage
    /// though, so at a limit on the exchange, or where a tap step would jump, each end is aimed on its own.
    pub fn ends(&self, lane: &mut Lane) -> Option<Ends> {
        let own = lane.ends()?.map(|end| lawful(self.day, end));
        if !self.may_pass_a_limit(lane, &own) {
            return Some(own);
        }
        let judge = Judge::new(self.day);
        let is_kept = |ends: &Ends| {
            let (middle, ends) = (lane.outputs.clone(), Some(ends.clone()));
            judge.keeps(&Dispatch { middle, ends }).is_ok()
        };
        let steady = (!is_kept(&own)).then(|| self.steady(&lane.outputs));
        Some(steady.flatten().filter(is_kept).unwrap_or(own))
    }

    /// It only spares most areas the judge.
    fn may_pass_a_limit(&self, lane: &Lane, ends: &Ends) -> bool {
        let (day, figures) = (self.day, lane.figures);
        let is_near = |(outputs, voltage): (&Vec<Complex>, f64)| {
            let stated = day.period(0);
            let errors: f64 = stated.uncertainty.iter().chain(&stated.shortfall).sum();
            let (made, _) = day.solve(figures, outputs, voltage).unwrap_or_default();
            let base = day.network.base_mva;
            day.exchange.worst(made * base).0 + MOST_DRIFT * errors * base > 0.0
        };
        day.has_tap_steps()
            || (day.may_near_exchange_limit(0) && ends.iter().zip(day.band).any(is_near))
    }

    /// The ends of a line through `middle`, as steep as that between the blends that make the
    /// setpoint at each end.
    fn steady(&self, middle: &[Complex]) -> Option<Ends> {
        let [low, high] = self.aimed_ends(&self.setpoints[0])?;
        Some([-0.5, 0.5].map(|share| {
            let changes = low
                .iter()
                .zip(&high)
                .map(|(low, high)| (high - low) * share);
            lawful(
                self.day,
                changes.zip(middle).map(|(by, it)| it + by).collect(),
            )
        }))
    }

    /// The line between those blends themselves. Losses bend the exchange along it, so they are aimed
    /// aside until its middle makes the setpoint.
    pub fn between_ends(&self) -> Option<Dispatch> {
        let (day, mut aim) = (self.day, self.setpoints[0].clone());
        let (figures, setpoint) = (day.period_on_forecast(0), Complex::new(aim[0], aim[1]));
        for _ in 0..MOST_AIMS {
            let ends = self.aimed_ends(&aim)?.map(|it| lawful(day, it));
            let middle = ends[0].iter().zip(&ends[1]).map(|it| (it.0 + it.1) / 2.0);
            let middle = lawful(day, middle.collect());
            let (made, _) = day.solve(&figures, &middle, day.middle_voltage())?;
            let miss = setpoint - made * day.network.base_mva;
            if miss.norm() <= ALLOWED_MISS {
                let ends = Some(ends);
                return Some(Dispatch { middle, ends });
            }
            [aim[0], aim[1]] = [aim[0] + miss.re, aim[1] + miss.im];
        }
        None
    }

    /// The blends that make a first period's setpoint at each end.
    fn aimed_ends(&self, setpoint: &[f64]) -> Option<Ends> {
        let Self { day, evidence, .. } = *self;
        let (places, mut buffer) = (blender::places(day, evidence), Vec::new());
        let opened = self.open(places.as_deref(), (0, &mut buffer))?;
        Some(day.band.map(|voltage| {
            let stand = Stand::new(day, &[voltage]);
            let mut lanes = [Lane::new(day, &opened, setpoint, &stand)];
            lane::aim(&mut lanes, &mut Flows::new(day, voltage), crate::NO_PAUSE);
            std::mem::take(&mut lanes[0].outputs)
        }))
    }
}
