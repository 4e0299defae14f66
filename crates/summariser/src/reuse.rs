//! Carries proven periods from one run to the next.
//!
//! A period's proof doesn't depend on what the stores hold: only the links do, and the checker
//! works those out afresh. So when the window moves on, most periods need no work at all.

use std::iter::repeat;

use certificate::{Checker, Frame, KnownPlans, ProvenPeriod};
use grid::{Day, Flexible, PERIOD};
use jiff::{SignedDuration, Timestamp};

use crate::allowances::Portions;
use crate::centres::Known;
use crate::walk::{Ending, LONGEST_STEP, Trail};
use crate::{Cause, Error, Run};

/// An old period is kept while it offers this share of the energy that a fresh one would.
const ENOUGH: f64 = 0.88;
/// The same for its patterns, which set the value of every period.
const ALIKE: f64 = 0.97;
const CLASSES_LAST: SignedDuration = SignedDuration::from_hours(24);

/// What one run leaves to speed up the next.
#[derive(Clone, Default)]
pub struct WarmStart {
    start: Timestamp,
    tolerance: f64,
    /// When the stores' usual shares of their power were found, for which devices, and those shares.
    usual: (Timestamp, Vec<Flexible>, Vec<f64>),
    levelling: Vec<Vec<f64>>,
    centres: Vec<Known>,
    pub(crate) plans: KnownPlans,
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

    /// The stores' usual shares of their power. They last for a while, since they set the classes,
    /// and new classes would call for a new proof of every period.
    pub(crate) fn usual_shares(
        &mut self,
        day: &Day,
        find: impl FnOnce() -> Result<Vec<f64>, Error>,
    ) -> Result<Vec<f64>, Error> {
        let (found, devices, _) = &self.usual;
        if *devices != *day.devices || day.start.duration_since(*found).abs() >= CLASSES_LAST {
            self.usual = (day.start, day.devices.to_vec(), find()?);
        }
        Ok(self.usual.2.clone())
    }

    /// The last run's proof of a period, if it still holds.
    pub(crate) fn proven(&self, checker: &Checker, period: usize) -> Option<&ProvenPeriod> {
        let old = self.periods.get(period + self.shift(checker.day())?)?;
        old.as_ref().filter(|it| checker.proof_holds(period, it))
    }

    /// What is left of the last run's levelling. A new forecast for any of its periods voids it all.
    pub(crate) fn levelling(&self, checker: &Checker) -> Vec<Vec<f64>> {
        let day = checker.day();
        let left = self.levelling.iter().zip(&self.periods);
        let left = left.skip(self.shift(day).unwrap_or(usize::MAX));
        let keep = |(period, (outputs, proven)): (usize, (&Vec<f64>, &Option<ProvenPeriod>))| {
            (checker.proof_holds(period, proven.as_ref()?)).then(|| outputs.clone())
        };
        let kept: Option<_> = (0..day.periods).zip(left).map(keep).collect();
        kept.unwrap_or_default()
    }

    /// The last run's centres, where the inputs are the same and no reserve was in doubt.
    pub(crate) fn take_centres(&mut self, checker: &Checker) -> Vec<Option<Known>> {
        let day = checker.day();
        let left = std::mem::take(&mut self.centres)
            .into_iter()
            .zip(&self.periods);
        let left = left.skip(self.shift(day).unwrap_or(usize::MAX));
        let keep = |(period, (known, proven)): (usize, (Known, &Option<ProvenPeriod>))| {
            let holds = checker.proof_holds(period, proven.as_ref()?);
            known.if_sure().filter(|_| holds)
        };
        (0..day.periods).zip(left).map(keep).collect()
    }

    /// Moves to a day, and forgets each period that doesn't hold there or would waste energy.
    /// Where any is left, `frames` get its patterns, which all periods must share.
    /// Returns the cause of each period that is left open.
    pub(crate) fn carry(&mut self, run: &Run, tolerance: f64, frames: &mut [Frame]) -> Vec<Cause> {
        let (day, checker) = (run.day, &run.checker);
        let shift = self.shift(day).filter(|_| tolerance == self.tolerance);
        let keep = |(period, fresh): (usize, &Frame)| {
            let old = shift.and_then(|shift| self.periods.get(period + shift)?.as_ref());
            let old = old.ok_or(Cause::New)?;
            if !checker.proof_holds(period, old) {
                return Err(Cause::Input);
            }
            compare(old.frame(), fresh, &run.portions)?;
            checker.carry(period, old).ok_or(Cause::Lost)
        };
        let kept: Vec<_> = frames.iter().enumerate().map(keep).collect();
        let causes = Vec::from_iter(kept.iter().filter_map(|it| it.as_ref().err().copied()));
        let periods = Vec::from_iter(kept.into_iter().map(Result::ok));
        if let Some(kept) = periods.iter().flatten().next() {
            for frame in &mut *frames {
                frame.patterns.clone_from(&kept.frame().patterns);
            }
        }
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
        let known = (0..day.periods).filter(|&period| frames[period].play.is_empty());
        self.centres = known.map(|period| run.known(period)).collect();
        self.levelling.clone_from(&run.levelling);
        (self.start, self.tolerance, self.periods) = (day.start, tolerance, periods);
        causes
    }

    /// How many periods later a day starts, if the last run is of any use to it.
    fn shift(&self, day: &Day) -> Option<usize> {
        let shift = day.start.duration_since(self.start).as_secs() / PERIOD.as_secs();
        usize::try_from(shift).ok()
    }
}

/// Fails unless the old frame is about as good as the fresh one.
fn compare(old: &Frame, fresh: &Frame, portions: &Portions) -> Result<(), Cause> {
    let mut patterns = old.patterns.iter().zip(&*fresh.patterns);
    let is_short = |side: usize| {
        offered(
            old.allowances(side),
            fresh.allowances(side),
            &portions[side],
        ) < ENOUGH
    };
    if old.patterns.len() != fresh.patterns.len()
        || patterns.any(|(old, fresh)| old != fresh && offered(old, fresh, &[]) < ALIKE)
    {
        Err(Cause::Classes)
    } else if (&old.baseline, &old.play) != (&fresh.baseline, &fresh.play) {
        Err(Cause::Baseline)
    } else if is_short(0) || is_short(1) {
        Err(Cause::Allowances)
    } else {
        Ok(())
    }
}

/// The share of the fresh allowances that the old ones offer, once the links have scaled them to
/// fit the store that has lost most headroom.
fn offered(old: &[f32], fresh: &[f32], portions: &[f32]) -> f64 {
    let ratios = old
        .iter()
        .zip(fresh)
        .zip(portions.iter().chain(repeat(&1.0)))
        .filter(|((old, _), _)| **old > 0.0)
        .map(|((old, fresh), portion)| fresh / (portion * old));
    let fit = f64::from(ratios.fold(1.0, f32::min));
    let [old, fresh] =
        [old, fresh].map(|allowances| allowances.iter().copied().map(f64::from).sum::<f64>());
    if old + fresh == 0.0 {
        1.0
    } else {
        fit * old / fresh.max(f64::MIN_POSITIVE)
    }
}
