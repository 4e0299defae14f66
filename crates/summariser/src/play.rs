//! The last resort for a day that no one baseline carries at both ends of the band.
//!
//! Each store gets some *play*: energy that it may move either way in every period. That is booked
//! as spent whatever they do, so it leaves them little else to offer. They rest if that will do.

use std::sync::Arc;

use certificate::physics::Prover;
use certificate::{Checker, Frame, Headroom, Role};
use dispatcher::fit_stores;
use grid::{Day, Kind, PERIOD_HOURS, Store};
use tracer::{Goal, Pull, Task};

use crate::across::{Across, Traced};
use crate::baseline::{AIMS, GIVE};
use crate::centres::{LEAST_SLACK, margin_for, roomiest};
use crate::classes::Fleet;
use crate::{Error, Run, allowances, reserves};

/// Each is tried in turn: the share of a store's range that its baseline must leave alone, and the share
/// of its headroom that becomes play. With nothing set aside, the stores rest.
pub type Tries = &'static [[f64; 2]];
const AT_REST: Tries = &[[0.0, 0.0]];
pub const TRIES: Tries = &[
    [0.0, 0.8],
    [0.0, 0.95],
    [0.5, 0.8],
    [0.25, 0.8],
    [0.75, 0.95],
    [0.95, 0.95],
    [0.0, 0.99],
    [0.0, 0.998],
];
/// The slack that each round of shifting energy aims for.
const ROUNDS: [f64; 6] = [AIMS[0], AIMS[0], AIMS[1], AIMS[1], AIMS[2], AIMS[2]];
/// The share of the roomiest centre's slack that a steady one keeps, each tried in turn.
const KEPT_SLACK: [f64; 2] = [0.5, 0.1];

pub struct Played {
    pub frames: Vec<Frame>,
    /// For each period, a dispatch with outputs of its own at each end of the band.
    pub centres: Vec<Arc<Traced>>,
}

/// `None` unless every period gets a centre that is proved.
pub fn find(checker: &Checker, across: &mut Across, tries: Tries) -> Result<Option<Played>, Error> {
    let day = checker.day();
    if day.stores.is_empty() {
        return Ok(None);
    }
    let tries = if day.band[0] == day.band[1] {
        AT_REST
    } else {
        tries
    };
    let (mut swinging, mut is_hopeful) = (None, false);
    for &[aside, share] in tries {
        let narrowed = narrowed(day, aside);
        let mut trial = Trial::new(checker, across, at_rest(&narrowed), share)?;
        if !std::mem::replace(&mut is_hopeful, true) && trial.is_hopeless(checker, across)? {
            break;
        }
        if aside > 0.0 {
            trial = trial.shifted(checker, across, &narrowed, share)?;
        }
        if trial.broken.is_empty() {
            let played = trial.steadied(checker, across)?;
            if played.centres.iter().all(|it| is_steady(checker, it)) {
                return Ok(Some(played));
            }
            swinging.get_or_insert(played);
        }
    }
    Ok(swinging)
}

/// The tries that could mend a run's `refusal` of some period.
pub fn worth_trying(run: &Run, refusal: &Error) -> Result<Vec<Tries>, Error> {
    let day = run.day;
    let Some(period) = refusal.period().filter(|_| !day.stores.is_empty()) else {
        return Ok(Vec::new());
    };
    let rest = at_rest(day).swap_remove(period);
    let mut tries = Vec::from_iter((*run.frames[period].baseline != *rest).then_some(AT_REST));
    if let Error::TooRigid {
        miss_mva, most_mva, ..
    } = refusal
        && day.band[0] < day.band[1]
        && (miss_mva <= most_mva || could_steady(run, period, &rest)?)
    {
        tries.push(TRIES);
    }
    Ok(tries)
}

/// Whether a period could hold its exchange with twice the play that any try gives the stores round their `rest`.
fn could_steady(run: &Run, period: usize, rest: &[f64]) -> Result<bool, Error> {
    let range = |(store, rest): (&Store, &f64)| {
        let spans = store.energy_max.iter().zip(&store.energy_min);
        let span = spans.map(|(most, least)| most - least).fold(0.0, f64::max);
        let play = span / (PERIOD_HOURS * run.day.periods as f64);
        [rest - play, rest + play]
    };
    let powers = Vec::from_iter(run.day.stores.iter().zip(rest).map(range));
    let found = Across::new(&run.model, &run.meter).trace(&[period], |period| Task {
        store_power: &powers,
        ..Task::new(period, Goal::Nearest(run.centres[period].witness.exchange))
    })?;
    Ok(is_steady(&run.checker, &found[0]))
}

/// Batteries idle and chargers on plan, as far as their energy allows.
fn at_rest(day: &Day) -> Vec<Vec<f64>> {
    let at_rest = |store: &Store, period: usize| match day.devices[store.device].kind {
        Kind::Battery => 0.0,
        _ => store.plan[period],
    };
    let at_rest = |period| day.stores.iter().map(|it| at_rest(it, period)).collect();
    let mut outputs: Vec<Vec<f64>> = (0..day.periods).map(at_rest).collect();
    fit_stores(day, &mut outputs, |_| 1.0);
    outputs
}

/// The day with a `share` of each store's range set aside, a little more in every period.
fn narrowed(day: &Day, share: f64) -> Day {
    let mut day = day.clone();
    for store in &mut day.stores {
        let spans = store.energy_max.iter().zip(&store.energy_min).zip(1..);
        let spans = spans.map(|((most, least), periods)| (most - least) / f64::from(periods));
        let step = share / 2.0 * spans.fold(f64::MAX, f64::min);
        let limits = store.energy_max.iter_mut().zip(&mut store.energy_min);
        for ((most, least), periods) in limits.zip(1..) {
            *most -= step * f64::from(periods);
            *least += step * f64::from(periods);
        }
    }
    day
}

/// A baseline with a share of its headroom as play, and how its periods fare.
struct Trial {
    frames: Vec<Frame>,
    /// For each period, each store's range of power in a centre.
    powers: Vec<Vec<[f64; 2]>>,
    centres: Vec<Traced>,
    /// The periods whose centre is not proved.
    broken: Vec<usize>,
}

impl Trial {
    fn new(
        checker: &Checker,
        across: &mut Across,
        outputs: Vec<Vec<f64>>,
        share: f64,
    ) -> Result<Self, Error> {
        let (day, periods) = (checker.day(), Vec::from_iter(0..outputs.len()));
        let Headroom(sides) = Headroom::new(day, &Vec::from_iter(outputs.iter().map(|it| &it[..])));
        let play = |store: usize| {
            let figures = sides.iter().flat_map(|side| side.iter().zip(1..));
            let shares = figures.map(|(figures, periods)| figures[store] / f64::from(periods));
            allowances::shorten(share * shares.fold(f64::MAX, f64::min))
        };
        let play = (0..day.stores.len()).map(play).collect();
        let (frames, _) = allowances::frames(day, &Fleet::default(), outputs, &play);
        let powers =
            |&period: &usize| frames[period].powers(day, &day.period(period), Role::Share(0.0));
        let powers = Vec::from_iter(periods.iter().map(powers));
        let centres = roomiest(checker, across, &periods, &AIMS, |period| Task {
            store_power: &powers[period],
            ..Task::new(period, Goal::Centre)
        })?;
        let prover = &mut Prover::new(checker.model());
        let is_broken = |&period: &usize| !holds(checker, prover, period, &centres[period]);
        Ok(Self {
            broken: periods.into_iter().filter(is_broken).collect(),
            frames,
            powers,
            centres,
        })
    }

    /// Whether some period breaks a limit whatever the stores do.
    fn is_hopeless(&self, checker: &Checker, across: &mut Across) -> Result<bool, Error> {
        let free = roomiest(checker, across, &self.broken, &AIMS, |period| {
            Task::new(period, Goal::Centre)
        })?;
        Ok(free.iter().any(|it| it.slack() < LEAST_SLACK))
    }

    /// Alternates the two projections of [`crate::baseline`] while they help, within a `narrowed` day's energy.
    fn shifted(
        mut self,
        checker: &Checker,
        across: &mut Across,
        narrowed: &Day,
        share: f64,
    ) -> Result<Self, Error> {
        let mut gives = vec![GIVE; self.frames.len()];
        for aim in ROUNDS {
            if self.broken.is_empty() {
                break;
            }
            self.broken.iter().for_each(|&period| gives[period] = 1.0);
            let (before, mut outputs) = (self.shortfall(), self.relieved(checker, across, aim)?);
            fit_stores(narrowed, &mut outputs, |period| gives[period]);
            self = Self::new(checker, across, outputs, share)?;
            if self.shortfall() > 0.98 * before {
                break;
            }
        }
        Ok(self)
    }

    fn shortfall(&self) -> f64 {
        let short = |&period: &usize| AIMS[2] - self.centres[period].slack().min(LEAST_SLACK);
        self.broken.iter().map(short).sum()
    }

    /// Dispatches with a slack of `aim` that move the stores least, whatever their play.
    fn calmest(
        &self,
        checker: &Checker,
        across: &mut Across,
        periods: &[usize],
        aim: impl Fn(usize) -> f64,
    ) -> Result<Vec<Traced>, Error> {
        roomiest(checker, across, periods, &[], |period| Task {
            store_pull: Some(Pull {
                outputs: &self.frames[period].baseline,
                weight: 1.0,
            }),
            margin: margin_for(aim(period)),
            ..Task::new(period, Goal::Support([0.0; 2]))
        })
    }

    /// The baseline, moved in each broken period by what the stores need there beyond their play.
    fn relieved(
        &self,
        checker: &Checker,
        across: &mut Across,
        aim: f64,
    ) -> Result<Vec<Vec<f64>>, Error> {
        let mut outputs = Vec::from_iter(self.frames.iter().map(|it| it.baseline.to_vec()));
        let needed = self.calmest(checker, across, &self.broken, |_| aim)?;
        for (&period, needed) in self.broken.iter().zip(needed) {
            let stores = checker.day().stores.iter().zip(&self.powers[period]);
            for (output, (store, [low, high])) in outputs[period].iter_mut().zip(stores) {
                let ends = needed.witness.ends.iter();
                let ends = ends.map(|end| f64::from(end.outputs[store.device][0]));
                let (below, above) = ends.fold((0.0_f64, 0.0_f64), |(below, above), power| {
                    (below.min(power - low), above.max(power - high))
                });
                *output += below + above;
            }
        }
        Ok(outputs)
    }

    /// The roomiest centre may spend all of every store's play on a little more slack. Its exchange then
    /// swings so far across the band that no set is left of what is pulled towards it.
    fn steadied(mut self, checker: &Checker, across: &mut Across) -> Result<Played, Error> {
        let mut periods = Vec::from_iter(0..self.frames.len());
        let slacks = Vec::from_iter(self.centres.iter().map(Traced::slack));
        let prover = &mut Prover::new(checker.model());
        for share in KEPT_SLACK {
            let aim = |period: usize| share * slacks[period];
            let calmest = self.calmest(checker, across, &periods, aim)?;
            let place = |period: usize| periods.partition_point(|&it| it < period);
            let steady = roomiest(checker, across, &periods, &[], |period| Task {
                store_power: &self.powers[period],
                margin: margin_for(aim(period)),
                ..Task::new(
                    period,
                    Goal::Nearest(calmest[place(period)].witness.exchange),
                )
            })?;
            for (&period, steady) in periods.iter().zip(steady) {
                if holds(checker, prover, period, &steady) {
                    self.centres[period] = steady;
                }
            }
            periods.retain(|&period| !is_steady(checker, &self.centres[period]));
        }
        Ok(Played {
            centres: self.centres.into_iter().map(Arc::new).collect(),
            frames: self.frames,
        })
    }
}

/// Whether a nudge can cover what a dispatch's exchange swings across the band.
fn is_steady(checker: &Checker, Traced { witness, .. }: &Traced) -> bool {
    let [low, high] = [0, witness.ends.len() - 1].map(|end| witness.ends[end].exchange);
    let swing = (high[0] - low[0]).hypot(high[1] - low[1]) / 2.0;
    swing * checker.day().network.base_mva <= checker.most_nudge_mva()
}

fn holds(checker: &Checker, prover: &mut Prover, period: usize, centre: &Traced) -> bool {
    centre.slack() >= LEAST_SLACK && reserves::is_proved(checker, prover, period, centre)
}
