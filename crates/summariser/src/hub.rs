//! Finds the hubs that a thin set shrinks towards: dispatches whose exchange hardly swings across
//! the voltage band, because each end of it has outputs of its own.

use certificate::polygon::{dot, length};
use certificate::{FREE_NUDGE_MVA, Frame, Role};
use grid::{Complex, Day};
use tracer::{Goal, LANES, Status, Task};

use crate::across::{Across, Traced};
use crate::centres::{flows, margin_for};
use crate::point::{Point, Scribe};
use crate::{Error, Run};

/// A swing that is not worth a search for a smaller one, in MVA.
const SLIGHT_SWING: f64 = FREE_NUDGE_MVA / 8.0;
/// The slack that a hub keeps, unless that is over half of the centre's.
const SLACK: f64 = 0.01;
/// The share of the day's energy that each hub would take if every period used it. The first aims at the plan,
/// and the others at the centre. The last one is only for a period that would otherwise be too rigid, or nearly.
const STANDING_USES: [f64; LEVELS] = [0.0, 0.0, 0.2, 0.7];
const LEVELS: usize = 4;
const NEARLY: f64 = 0.9;

pub struct Hub {
    pub point: Point,
    /// Half of what its exchange changes by across the band, in MVA.
    pub swing: Complex,
}

pub struct Hubs<'a> {
    run: &'a Run<'a>,
    frames: &'a [Frame],
    /// Thin periods come in runs, so the lanes take several at once: the first, and their hubs.
    batch: (usize, Vec<Traced>),
}

impl<'a> Hubs<'a> {
    pub fn new(run: &'a Run<'a>, frames: &'a [Frame]) -> Self {
        let batch = (0, Vec::new());
        Self { run, frames, batch }
    }

    /// A period's hubs, from the most wanted to the steadiest. One at the plan comes first, since the centre may lie at
    /// a tip of the set. Then come the centre, and each hub that swings less than those before it. `price` gives
    /// the share of the day's energy that a unit of a period's `energy_use` takes.
    pub fn find(
        &mut self,
        scribe: &mut Scribe,
        price: impl Fn(usize) -> f64,
    ) -> Result<Vec<Hub>, Error> {
        let (run, period) = (self.run, scribe.stage.period());
        let role = |item: usize| {
            let share = STANDING_USES[item % LEVELS] / run.day.periods as f64;
            Role::Share((share / price(item / LEVELS).max(f64::EPSILON)).min(1.0) as f32)
        };
        let mut hubs = vec![self.hub(scribe, Role::Share(0.0), &run.centres[period])];
        let at_plan = match run.checker.planned(period).is_feasible {
            true => self.traced_hub(scribe, LEVELS * period, role)?,
            false => None,
        };
        for item in LEVELS * period + 1..LEVELS * (period + 1) {
            let least = length(hubs[hubs.len() - 1].swing);
            let enough = match item % LEVELS == LEVELS - 1 {
                true => NEARLY * run.checker.most_nudge_mva(),
                false => SLIGHT_SWING,
            };
            if least < enough {
                break;
            }
            let hub = self.traced_hub(scribe, item, role)?;
            hubs.extend(hub.filter(|it| length(it.swing) < least));
        }
        Ok(at_plan.into_iter().chain(hubs).collect())
    }

    /// `None` if the tracer finds none.
    fn traced_hub(
        &mut self,
        scribe: &mut Scribe,
        item: usize,
        role: impl Fn(usize) -> Role + Copy,
    ) -> Result<Option<Hub>, Error> {
        if !(self.batch.0..self.batch.0 + self.batch.1.len()).contains(&item) {
            // A walk may go either way.
            let first = item / LANES * LANES;
            self.batch = (first, self.trace(first, role)?);
        }
        let traced = &self.batch.1[item - self.batch.0];
        Ok((traced.witness.status != Status::Infeasible)
            .then(|| self.hub(scribe, role(item), traced)))
    }

    /// Both ends aim at the plan's or the centre's exchange, and then at what the other could reach.
    fn trace(&self, first: usize, role: impl Fn(usize) -> Role) -> Result<Vec<Traced>, Error> {
        let Run { day, centres, .. } = self.run;
        let items: Vec<usize> = (first..LEVELS * day.periods).take(LANES).collect();
        let powers = |&item: &usize| {
            let period = item / LEVELS;
            self.frames[period].powers(day, &day.period(period), role(item))
        };
        let powers: Vec<_> = items.iter().map(powers).collect();
        Across::new(&self.run.model, &self.run.meter).trace(&items, |item| {
            let centre = &centres[item / LEVELS];
            let plan = self.run.checker.planned(item / LEVELS).exchange / day.network.base_mva;
            let aim = match item % LEVELS {
                0 => [plan.re, plan.im],
                _ => centre.witness.exchange,
            };
            Task {
                store_power: &powers[item - first],
                margin: margin_for(SLACK.min(centre.slack() / 2.0)),
                ..Task::new(item / LEVELS, Goal::Nearest(aim))
            }
        })
    }

    fn hub(&self, scribe: &mut Scribe, role: Role, Traced { witness, .. }: &Traced) -> Hub {
        let flows = flows(self.run.day, scribe.stage.figures(), witness);
        Hub {
            point: scribe.exact_point(role, witness),
            swing: flows.map_or(f64::INFINITY.into(), |ends| swing(self.run.day, ends)),
        }
    }
}

/// Split busbars each swing on their own, so they may all swing about the same way.
fn swing(day: &Day, ends: [(Complex, Vec<Complex>); 2]) -> Complex {
    let [low, high] =
        ends.map(|(mva, voltages)| day.by_busbar(&(mva / day.network.base_mva, voltages)));
    let swings = low.iter().zip(&high).map(|(low, high)| (high - low) / 2.0);
    swings
        .reduce(|sum, own| sum + own * dot(sum, own).signum())
        .unwrap_or_default()
}
