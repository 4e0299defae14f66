//! Keeps each period's centre within the limits on the exchange itself.
//!
//! The checker cuts every set down to those limits. What is left must hold a centre, so their room
//! counts towards its slack, and the baseline moves the stores where nothing else can make room.

use certificate::Checker;
use certificate::physics::Prover;
use grid::{Complex, Day, ExchangeLimits};
use tracer::{Goal, Task, Witness};

use crate::Error;
use crate::across::{Across, Traced};
use crate::centres::{self, AMPLE_SLACK, margin_for};
use crate::reserves::{self, Reserves};

/// The slack that a centre is moved in for, each tried until one is about reached.
const AIMS: [f64; 5] = [0.4, 0.12, 0.04, 0.012, 0.003];
/// One period in so many shows how far the devices can move the exchange.
const SAMPLING: usize = 12;
/// Of an area with next to no flexibility, in MVA.
const LEAST_UNIT: f64 = 0.01;

pub struct Interface<'a> {
    checker: &'a Checker<'a>,
    day: &'a Day,
    /// The room that makes a slack of 1, in MVA.
    unit: f64,
}

impl<'a> Interface<'a> {
    pub fn new(checker: &'a Checker) -> Self {
        let day = checker.day();
        let span = |period| {
            let ranges = (0..day.devices.len()).map(|device| day.range(period, device));
            let (least, most) = ranges.fold((0.0, 0.0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            most - least
        };
        let span = (0..day.periods)
            .step_by(SAMPLING)
            .map(span)
            .fold(0.0, f64::max);
        let widths = day.exchange.ranges.iter().map(|[least, most]| most - least);
        let unit = widths.fold(span * day.network.base_mva, f64::min) / 8.0;
        Self {
            checker,
            day,
            unit: unit.max(LEAST_UNIT),
        }
    }

    fn exchange(&self, witness: &Witness) -> Complex {
        Complex::new(witness.exchange[0], witness.exchange[1]) * self.day.network.base_mva
    }

    /// About the room that forecast error takes at each limit.
    fn room(&self, period: usize) -> [[f64; 2]; 2] {
        if !self.checker.may_near_exchange_limit(period) {
            return [[0.0; 2]; 2];
        }
        let reserves = Reserves::new(self.checker, period);
        let [error, band] = [
            reserves.map(|it| it.exchange).unwrap_or_default(),
            self.checker.band_room(period),
        ];
        [0, 1].map(|axis| [0, 1].map(|way| error[axis][way] + band[axis][way]))
    }

    /// A period's limits, less that room.
    fn limits(&self, period: usize) -> ExchangeLimits {
        self.day.exchange.narrowed(self.room(period))
    }

    /// The same for a dispatch. Near a limit it asks the prover, which in a mesh may set more aside.
    fn limits_at(&self, period: usize, witness: &Witness) -> ExchangeLimits {
        let (stated, mut room) = (&self.day.exchange, self.room(period));
        let twice = room.map(|ways| ways.map(|it| 2.0 * it));
        if room != [[0.0; 2]; 2]
            && stated.narrowed(twice).worst(self.exchange(witness)).0 > -self.unit
            && let prover = &mut Prover::new(self.checker.model())
            && let Some(proof) = reserves::prove(self.checker, prover, period, witness)
        {
            for (room, drift) in room
                .as_flattened_mut()
                .iter_mut()
                .zip(proof.drifts.as_flattened())
            {
                *room = room.max(*drift);
            }
        }
        stated.narrowed(room)
    }

    /// A period's limits, moved in for so much slack.
    pub fn aimed(&self, period: usize, slack: f64) -> ExchangeLimits {
        self.limits(period).narrowed([[slack * self.unit; 2]; 2])
    }

    /// A dispatch's slack at the limit that it keeps worst, and that limit's normal.
    fn slack(&self, period: usize, witness: &Witness) -> (f64, Complex) {
        let limits = self.limits_at(period, witness);
        let mut worst = limits.worst(self.exchange(witness));
        if worst.0 > -self.unit {
            let flows = centres::flows(self.day, &self.day.period(period), witness);
            let ends = flows
                .into_iter()
                .flatten()
                .map(|(exchange, _)| limits.worst(exchange));
            worst = ends.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or(worst);
        }
        (-worst.0 / self.unit, worst.1)
    }

    /// Lowers a centre's slack to what it has at these limits.
    pub fn judge(&self, period: usize, centre: &mut Traced) {
        let (slack, _) = self.slack(period, &centre.witness);
        centre.witness.slack = centre.witness.slack.min(slack);
    }

    fn admits(&self, period: usize, centre: &Traced) -> bool {
        self.slack(period, &centre.witness).0 >= AMPLE_SLACK
    }

    /// The goal that takes a dispatch to `aim` of slack, or none if it has that already.
    pub fn goal(&self, period: usize, from: &Witness, aim: f64) -> Goal {
        let (slack, normal) = self.slack(period, from);
        if slack >= aim {
            return Goal::Support([0.0; 2]);
        }
        // The band's other end may be nearer to the limit than the witness's own exchange is.
        let (limits, exchange) = (self.limits(period), self.exchange(from));
        let spread = (-slack * self.unit - limits.worst(exchange).0).max(0.0);
        let target = limits.nearest(exchange, aim * self.unit) - normal * spread;
        Goal::Nearest([target.re, target.im].map(|it| it / self.day.network.base_mva))
    }

    /// Moves the centres that are too near a limit, and gives each the slack that it then has.
    pub fn admit<'t>(
        &self,
        across: &mut Across,
        periods: &[usize],
        centres: &mut [Traced],
        task: impl Fn(usize) -> Task<'t>,
    ) -> Result<(), Error> {
        let is_near = |place: &usize| !self.admits(periods[*place], &centres[*place]);
        let mut short: Vec<usize> = (0..periods.len()).filter(is_near).collect();
        if short.is_empty() {
            return Ok(());
        }
        let doubt = centres::doubtful_slack(self.day);
        for &place in &short {
            self.judge(periods[place], &mut centres[place]);
        }
        for aim in AIMS {
            short.retain(|&place| centres[place].slack() < aim);
            let moved = across.trace(&short, |place| Task {
                goal: self.goal(periods[place], &centres[place].witness, aim),
                margin: margin_for(aim),
                one_dispatch: false,
                ..task(periods[place])
            })?;
            for (&place, mut moved) in short.iter().zip(moved) {
                centres::confirm(self.checker, doubt, periods[place], &mut moved);
                self.judge(periods[place], &mut moved);
                if moved.slack() > centres[place].slack() {
                    centres[place] = moved;
                }
            }
        }
        Ok(())
    }

    /// Names the limit on the exchange in a refusal, if that is what a centre keeps worst.
    pub fn blame(&self, period: usize, centre: &Traced, mut refusal: Error) -> Error {
        let (slack, normal) = self.slack(period, &centre.witness);
        if let Error::Infeasible { limit, .. } = &mut refusal
            && slack <= centre.slack()
        {
            *limit = self.day.exchange.describe(normal);
        }
        refusal
    }
}
