//! Carries proven periods from one run to the next.
//!
//! A period's proof doesn't depend on what the stores hold: only the links do, and the checker
//! works those out afresh. So when the window moves on, most periods need no work at all.

mod notes;

use std::collections::BTreeSet;
use std::iter::repeat;
use std::sync::Arc;

use certificate::{Checker, Frame, KnownPlans, ProvenPeriod, period_inputs};
use grid::{Day, PERIOD};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::allowances::{self, Levels};
use crate::centres::Known;
use crate::classes::Fleet;
use crate::walk::{Ending, LONGEST_STEP, Trail};
use crate::{Cause, Error, Run, debt};
pub use notes::Note;

/// An old period is kept while it offers this share of the energy that a fresh one would.
const ENOUGH: f64 = 0.88;
const LEVELS_LAST: SignedDuration = SignedDuration::from_hours(2);
const CLASSES_LAST: SignedDuration = SignedDuration::from_hours(24);

/// The stores' usual shares of their power.
#[derive(Clone, Default, Serialize, Deserialize)]
struct UsualShares {
    found: Timestamp,
    /// The hash of the devices that they were found for.
    devices: Option<Digest>,
    shares: Vec<f64>,
}

/// What one run leaves to speed up the next.
#[derive(Clone, Default)]
pub struct WarmStart {
    start: Timestamp,
    tolerance: f64,
    usual: UsualShares,
    /// The last run's classes.
    fleet: Fleet,
    /// The start of the last day on which the poles failed to make up an end charge.
    pub(crate) defaulted: Option<Timestamp>,
    /// The rings' levels, and the start of the day that they were found for.
    levels: Option<(Timestamp, Levels)>,
    levelling: Vec<Vec<f64>>,
    centres: Vec<Option<Known>>,
    /// The starts of the periods whose proofs are in its [notes](Self::take_notes).
    noted: BTreeSet<Timestamp>,
    pub(crate) plans: KnownPlans,
    pub(crate) refusal: Option<crate::refusal::Refusal>,
    pub(crate) periods: Vec<Option<ProvenPeriod>>,
    /// Where each period's probes stood, which still helps once its forecast has changed.
    pub(crate) outlines: Vec<Option<Trail>>,
    pub(crate) endings: [Option<Ending>; 2],
}

impl WarmStart {
    /// Each period's exchange on plan, as its summary will have it. The run then needn't solve them.
    pub fn plan(&mut self, day: &Day) -> Vec<[f32; 2]> {
        let plans = self.plans.move_to(day).into_iter();
        Vec::from_iter(plans.map(|it| [it.exchange.re as f32, it.exchange.im as f32]))
    }

    /// How many of a day's periods it has no proof for. The stores may call for more to be proved again.
    pub fn new_periods(&self, day: &Day) -> usize {
        let old = self
            .periods
            .iter()
            .skip(self.shift(day).unwrap_or(usize::MAX));
        let is_held = |(old, inputs): &(&Option<ProvenPeriod>, Digest)| {
            old.as_ref().is_some_and(|it| it.inputs() == *inputs)
        };
        day.periods - old.zip(period_inputs(day)).filter(is_held).count()
    }

    /// The classes for a day. New ones call for a new proof of every period, so the last run's stay while
    /// most of its proofs do. `find` gives the stores' usual shares of their power, which last for a while too.
    pub(crate) fn fleet(
        &mut self,
        checker: &Checker,
        find: impl FnOnce() -> Result<Vec<f64>, Error>,
    ) -> Result<Fleet, Error> {
        let day = checker.day();
        let devices = postcard::to_stdvec(&day.devices[..]).expect("a vector accepts any bytes");
        let devices = Some(Digest::of(&devices));
        let is_recent = |time: Timestamp| day.start.duration_since(time).abs() < CLASSES_LAST;
        if devices != self.usual.devices || !is_recent(self.usual.found) {
            self.usual = UsualShares {
                found: day.start,
                devices,
                shares: find()?,
            };
            self.fleet = Fleet::default();
        }
        let mut fleet = Fleet::new(day, self.usual.shares.clone());
        let held = (0..day.periods).filter(|&it| self.proven(checker, it).is_some());
        if 2 * held.count() >= day.periods
            && !self.fleet.patterns.is_empty()
            && self.fleet.is_as_good_as(&fleet, day)
        {
            fleet = self.fleet.clone();
        }
        fleet.owes = !self.defaulted.is_some_and(is_recent) && debt::is_possible(day, &fleet);
        fleet.begun = self.levelling(checker);
        Ok(fleet)
    }

    /// The rings' levels. Beside the same classes most allowances stay as they are, and so do these.
    pub(crate) fn levels(&mut self, run: &Run) -> Levels {
        let (day, patterns) = (run.day, &run.fleet.patterns);
        let is_alike = !patterns.is_empty() && Arc::ptr_eq(patterns, &self.fleet.patterns);
        (self.levels)
            .take_if(|it| !is_alike || day.start.duration_since(it.0).abs() >= LEVELS_LAST);
        let find = || (day.start, allowances::levels(day, &run.frames));
        self.levels.get_or_insert_with(find).1.clone()
    }

    /// The last run's proof of a period, if it still holds.
    pub(crate) fn proven(&self, checker: &Checker, period: usize) -> Option<&ProvenPeriod> {
        let old = self.periods.get(period + self.shift(checker.day())?)?;
        old.as_ref().filter(|it| checker.proof_holds(period, it))
    }

    /// What is left of the last run's levelling. A new forecast for any of its periods voids it all.
    fn levelling(&self, checker: &Checker) -> Vec<Vec<f64>> {
        let day = checker.day();
        let left = self.levelling.iter().zip(&self.periods);
        let left = left.skip(self.shift(day).unwrap_or(usize::MAX));
        let keep = |(period, (outputs, proven)): (usize, (&Vec<f64>, &Option<ProvenPeriod>))| {
            (checker.proof_holds(period, proven.as_ref()?)).then(|| outputs.clone())
        };
        let kept: Option<_> = (0..day.periods).zip(left).map(keep).collect();
        kept.unwrap_or_default()
    }

    /// The last run's centres, where the inputs are the same.
    pub(crate) fn centres(&self, checker: &Checker) -> Vec<Option<Known>> {
        let day = checker.day();
        let left = self.centres.iter().cloned().zip(&self.periods);
        let left = left.skip(self.shift(day).unwrap_or(usize::MAX));
        let keep = |(period, (known, proven)): (usize, (Option<Known>, &Option<ProvenPeriod>))| {
            let (known, holds) = (known?, checker.proof_holds(period, proven.as_ref()?));
            // The first period is mostly proved again, and then its reserves must be known to be enough.
            let known = match period {
                0 => known.if_sure(),
                _ => Some(Known {
                    is_proved: true,
                    ..known
                }),
            };
            known.filter(|_| holds)
        };
        (0..day.periods).zip(left).map(keep).collect()
    }

    /// Moves to a day, and forgets each period that doesn't hold there or would waste energy.
    /// Returns the cause of each period that is left open.
    pub(crate) fn carry(&mut self, run: &Run, tolerance: f64, frames: &[Frame]) -> Vec<Cause> {
        let (day, checker) = (run.day, &run.checker);
        let shift = self.shift(day).filter(|_| tolerance == self.tolerance);
        let keep = |(period, fresh): (usize, &Frame)| {
            let old = shift.and_then(|shift| self.periods.get(period + shift)?.as_ref());
            let old = old.ok_or(Cause::New)?;
            if !checker.proof_holds(period, old) {
                return Err(Cause::Input);
            }
            compare(run, old.frame(), fresh)?;
            checker.carry(period, old).ok_or(Cause::Lost)
        };
        let kept: Vec<_> = frames.iter().enumerate().map(keep).collect();
        let causes = Vec::from_iter(kept.iter().filter_map(|it| it.as_ref().err().copied()));
        let periods = Vec::from_iter(kept.into_iter().map(Result::ok));
        let outline = |period: usize| {
            let old = period + shift?;
            let last = self.outlines.len().checked_sub(1)?;
            self.outlines[old.min(last)]
                .clone()
                .filter(|_| old <= last + LONGEST_STEP)
        };
        self.outlines = (0..day.periods).map(outline).collect();
        // A new forecast may have moved far from where the lanes stand.
        let is_new = |&period: &usize| shift.and(self.proven(checker, period)).is_none();
        if (0..day.periods).filter(is_new).count() > LONGEST_STEP.min(day.periods / 2) {
            self.endings = Default::default();
        }
        // A centre that has play doesn't keep to its baseline.
        let known = |period: usize| frames[period].play.is_empty().then(|| run.known(period));
        self.centres = (0..day.periods).map(known).collect();
        let kept = (0..day.periods).filter(|&period| periods[period].is_some());
        self.noted = kept
            .map(|period| day.time(period))
            .filter(|it| self.noted.contains(it))
            .collect();
        self.fleet = Fleet {
            begun: Vec::new(),
            ..run.fleet.clone()
        };
        self.levelling.clone_from(&run.levelling);
        (self.start, self.tolerance, self.periods) = (day.start, tolerance, periods);
        causes
    }

    /// Forgets the periods that allow some store clearly more than their fresh `frames`, and says whether there were any.
    pub(crate) fn forget_generous(&mut self, run: &Run, frames: &[Frame]) -> bool {
        let is_generous = |old: &Frame, fresh: &Frame| {
            (0..2).any(|side| fit(allowed(run, side, old, fresh)) < ENOUGH)
        };
        let periods = self.periods.iter_mut().zip(frames);
        let forgotten =
            periods.filter_map(|(old, fresh)| old.take_if(|it| is_generous(it.frame(), fresh)));
        forgotten.count() > 0
    }

    /// How many periods later a day starts, if the last run is of any use to it.
    fn shift(&self, day: &Day) -> Option<usize> {
        let shift = day.start.duration_since(self.start).as_secs() / PERIOD.as_secs();
        usize::try_from(shift).ok()
    }
}

/// Fails unless a period's old frame is about as good as the fresh one.
fn compare(run: &Run, old: &Frame, fresh: &Frame) -> Result<(), Cause> {
    let is_enough = |side: usize| {
        old.allowances(side) == fresh.allowances(side)
            || offered(allowed(run, side, old, fresh)) >= ENOUGH
    };
    if !old.has_patterns(&fresh.patterns) {
        Err(Cause::Classes)
    } else if (&old.baseline, &old.play) != (&fresh.baseline, &fresh.play) {
        Err(Cause::Baseline)
    } else if !(is_enough(0) && is_enough(1)) {
        Err(Cause::Allowances)
    } else {
        Ok(())
    }
}

/// A store's old allowance, its fresh one, and the share of its headroom that the fresh one is.
type Allowed = [f32; 3];

fn allowed(
    run: &Run,
    side: usize,
    old: &Frame,
    fresh: &Frame,
) -> impl Iterator<Item = Allowed> + Clone {
    let stores = old.allowances(side).iter().zip(fresh.allowances(side));
    let stores = stores.zip(run.portions[side].iter().chain(repeat(&1.0)));
    stores.map(|((&old, &fresh), &portion)| [old, fresh, portion])
}

/// What the links must scale the old allowances by, to fit the store that has lost most headroom.
fn fit(stores: impl Iterator<Item = Allowed>) -> f64 {
    let stores = stores.filter(|it| it[0] > 0.0);
    let ratios = stores.map(|[old, fresh, portion]| fresh / (portion * old));
    ratios.fold(1.0, f32::min).into()
}

/// The share of the fresh allowances that the old ones offer, once they are scaled like that.
fn offered(stores: impl Iterator<Item = Allowed> + Clone) -> f64 {
    let [old, fresh] = [0, 1].map(|age| stores.clone().map(|it| f64::from(it[age])).sum::<f64>());
    if old + fresh == 0.0 {
        1.0
    } else {
        fit(stores) * old / fresh.max(f64::MIN_POSITIVE)
    }
}
