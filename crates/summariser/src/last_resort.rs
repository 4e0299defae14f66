//! One more try for a day that was refused, with sharper and far slower bounds. Its work is limited.

use certificate::physics::budget;
use certificate::{Certified, Checker, Spool, check_within};
use grid::Day;

use crate::progress::Meter;
use crate::{Error, Run, WarmStart};

impl<'a> Run<'a> {
    /// After a `refusal` to start. That stands unless it could be for loose bounds.
    pub(crate) fn restart(
        (day, spool, meter): (&'a Day, Spool, &Meter<'a>),
        refusal: Error,
        warm: &mut WarmStart,
    ) -> Result<Self, Error> {
        let Error::Infeasible {
            is_for_error: true, ..
        } = refusal
        else {
            return Err(refusal);
        };
        let mut run = or_refusal(Self::last_resort(day, spool, meter), refusal.clone())?;
        (run.first_refusal, *warm) = (Some(refusal), WarmStart::default());
        Ok(run)
    }

    fn last_resort(day: &'a Day, spool: Spool, meter: &Meter<'a>) -> Result<Self, Error> {
        let checker = Checker::new(day, meter.bounder(day)?)?.spooling_to(spool);
        Self::start(
            checker.appealing(Some(budget(day))),
            meter.again().into(),
            &mut WarmStart::default(),
        )
    }

    /// This run's `outcome`, or else what `prove` makes of the last resort.
    pub(crate) fn settle(
        &self,
        outcome: Result<Certified, Error>,
        prove: impl FnOnce(&Self) -> Result<Certified, Error>,
    ) -> Result<Certified, Error> {
        if let Some(refusal) = &self.first_refusal {
            return or_refusal(outcome.and_then(|it| self.vouch(it)), refusal.clone());
        }
        outcome.or_else(|refusal| {
            let could_mend = match refusal {
                Error::Cancelled => false,
                Error::TooRigid {
                    miss_mva, most_mva, ..
                } => self.day.responds() && miss_mva <= most_mva,
                _ => self.day.responds() || self.day.has_doubts(),
            };
            match could_mend {
                true => self.appeal(refusal, prove),
                false => Err(refusal),
            }
        })
    }

    /// Has `prove` try a run of last resort, with a budget of its own.
    pub(crate) fn appeal(
        &self,
        refusal: Error,
        prove: impl FnOnce(&Self) -> Result<Certified, Error>,
    ) -> Result<Certified, Error> {
        let run = Self::last_resort(self.day, self.checker.spool().clone(), &self.meter);
        let run = run.map(|it| it.after(&refusal));
        or_refusal(run.and_then(|it| it.vouch(prove(&it)?)), refusal)
    }

    /// The verifier must confirm each period that the usual bounds don't, just as `check` will.
    fn vouch(&self, certified: Certified) -> Result<Certified, Error> {
        self.meter.again().pulse()?;
        let (summary, evidence) = certified.into_parts();
        Ok(check_within(self.day, summary, evidence)?)
    }
}

/// A further try's own refusal says less than the first.
pub(crate) fn or_refusal<T>(outcome: Result<T, Error>, refusal: Error) -> Result<T, Error> {
    outcome.map_err(|own| {
        if own == Error::Cancelled {
            own
        } else {
            refusal
        }
    })
}
