//! The full summary: the periods that an earlier run left valid, and a walk along the rest.

use certificate::{Certified, Frame, ProvenPeriod, Rejected};
use summary::Quality;

use crate::last_resort::or_refusal;
use crate::refusal::Refusal;
use crate::walk::Job;
use crate::{Cause, Error, Run, Settings, WarmStart, allowances};

/// A full summary whose open periods are still to be proved.
pub struct Pending<'a> {
    run: &'a Run<'a>,
    settings: Settings,
    warm: &'a mut WarmStart,
    frames: Vec<Frame>,
    /// The rings' levels of energy use.
    levels: allowances::Levels,
    open: Vec<usize>,
    /// Why each of those is.
    causes: Vec<Cause>,
}

impl Run<'_> {
    /// The full summary, whatever quality `settings` name.
    pub fn full(&self, settings: &Settings, warm: &mut WarmStart) -> Result<Certified, Error> {
        self.begin_full(settings, warm).finish()
    }

    /// By this run's bounds alone.
    pub(crate) fn try_full(
        &self,
        settings: &Settings,
        warm: &mut WarmStart,
    ) -> Result<Certified, Error> {
        let mut pending = self.begin_full(settings, warm);
        pending.causes.fill(Cause::Retry);
        pending.prove()
    }

    /// The quick first step of [`Self::full`], which moves `warm` on to this day.
    pub fn begin_full<'a>(&'a self, settings: &Settings, warm: &'a mut WarmStart) -> Pending<'a> {
        let mut frames = self.frames.clone();
        let mut levels = warm.levels(self);
        allowances::rescale(&mut frames, &mut levels);
        let causes = warm.carry(self, settings.tolerance, &frames);
        let open = (0..self.day.periods).filter(|&period| warm.periods[period].is_none());
        Pending {
            run: self,
            settings: *settings,
            open: open.collect(),
            causes,
            warm,
            frames,
            levels,
        }
    }
}

impl Pending<'_> {
    /// How many periods are left to prove, which is what the time depends on.
    pub fn open_periods(&self) -> usize {
        self.open.len()
    }

    pub fn finish(mut self) -> Result<Certified, Error> {
        let (outcome, settings) = (self.prove(), self.settings);
        // No later run may keep periods that only the check of this summary vouches for.
        if self.run.first_refusal.is_some() {
            *self.warm = WarmStart::default();
        }
        let outcome = (self.run).settle(outcome, |it| {
            it.try_full(&settings, &mut WarmStart::default())
        });
        // Nothing better will follow, so no gate may wait for it.
        let outcome = outcome.or_else(|refusal| match refusal {
            Error::Cancelled => Err(refusal),
            _ => or_refusal(self.run.coarse_as(Quality::Full), refusal),
        });
        self.warm.refusal = (outcome.as_ref().err()).and_then(|it| Refusal::new(self.run.day, it));
        outcome
    }

    fn prove(&mut self) -> Result<Certified, Error> {
        let (run, warm) = (self.run, &mut *self.warm);
        run.meter.finish(run.day.periods - self.open.len())?;
        self.causes.iter().for_each(|&it| run.meter.proves(it));
        let job = Job {
            run,
            tolerance: self.settings.tolerance,
            frames: &self.frames,
            prices: &Default::default(),
            levels: self.levels.clone(),
            outlines: &warm.outlines,
            endings: &warm.endings,
        };
        let walked = match job.walk(&self.open, self.settings.threads) {
            Ok(walked) => walked,
            Err(refusal) => {
                return match Run::all_firm(&run.checker, &run.meter, refusal, warm) {
                    Ok(firm) => firm.try_full(&self.settings, warm),
                    Err(refusal) => run.or_with_play(refusal, |played| {
                        played.try_full(&self.settings, &mut WarmStart::default())
                    }),
                };
            }
        };
        for fresh in walked {
            warm.periods[fresh.period] = Some(fresh.proven);
            warm.outlines[fresh.period] = Some(fresh.outline);
            if fresh.ending.is_some() {
                warm.endings[usize::from(fresh.period > 0)] = fresh.ending;
            }
        }
        let periods: Vec<ProvenPeriod> = warm.periods.iter().flatten().cloned().collect();
        let certified = run.checker.certify(Quality::Full, &periods);
        let lacks_energy = matches!(certified, Err(Rejected::Overdrawn | Rejected::Energy(_)));
        // A kept period may need some use of a store that has since run out.
        if lacks_energy && warm.forget_generous(run, &self.frames) {
            return run.try_full(&self.settings, warm);
        }
        if lacks_energy && run.fleet.owes {
            return run.without_debts(warm)?.try_full(&self.settings, warm);
        }
        // Allowances that count on the poles fail where the network lets no pole refill the stores.
        if certified
            .as_ref()
            .is_err_and(|it| *it == Rejected::Overdrawn)
            && let Some(run) = run.without_classes()
        {
            return run?.try_full(&self.settings, &mut WarmStart::default());
        }
        Ok(certified?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A generated area's summary, after `spoil` has had its way with the work.
    fn spoilt(spoil: impl Fn(&mut Pending)) -> summary::Summary {
        let area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
        let day = area
            .day(&grid::Conditions::new(area.forecast.start, 24))
            .unwrap();
        let (run, mut warm) = (
            Run::new(&day, Default::default(), &()).unwrap(),
            WarmStart::default(),
        );
        let mut pending = run.begin_full(&Settings::default(), &mut warm);
        spoil(&mut pending);
        pending.finish().unwrap().into_parts().0
    }

    #[test]
    fn a_coarse_summary_that_nothing_will_better_counts_as_full() {
        let overdraw = |it: &mut Pending| {
            it.frames[23].baseline = it.frames[23].baseline.iter().map(|it| it + 1e3).collect();
        };
        let summary = spoilt(overdraw);
        assert_eq!(
            (summary.quality, summary.periods[0].columns.len()),
            (Quality::Full, 3)
        );
        assert!(spoilt(|_| ()).periods[0].columns.len() > 3);
    }

    #[test]
    fn a_sketch_that_fails_gives_way_to_a_plain_one_and_leaves_the_day_its_classes() {
        let summary = spoilt(|it| {
            it.levels
                .iter_mut()
                .for_each(|levels| levels.fill(f32::INFINITY))
        });
        assert!(summary.periods[0].columns.len() > 3);
    }
}
