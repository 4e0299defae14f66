//! Carries a refusal from one run to the next, so that it isn't worked out again.

use grid::{Day, PERIOD};
use jiff::Timestamp;

use crate::Error;
use crate::error::Periods;

/// The last run's refusal, with its day's start and a hash of each period's inputs.
#[derive(Clone)]
pub struct Refusal {
    error: Error,
    start: Timestamp,
    inputs: Vec<[u8; 32]>,
}

impl Refusal {
    /// `None` unless it is of some period.
    pub fn new(day: &Day, error: &Error) -> Option<Self> {
        error.period().map(|_| Self {
            error: error.clone(),
            start: day.start,
            inputs: day.period_digests(),
        })
    }

    /// The number that one of its periods has in another day.
    fn moved(&self, day: &Day, period: usize) -> Option<usize> {
        let shift = day.start.duration_since(self.start).as_secs() / PERIOD.as_secs();
        let moved = usize::try_from(period as i64 - shift).ok();
        moved.filter(|&it| it < day.periods)
    }

    /// The period in which a day would most likely fail again.
    pub fn suspect(&self, day: &Day) -> Option<usize> {
        self.moved(day, self.error.period()?)
    }

    /// The same refusal of another day, if that still has its worst period and no charge of the stores could mend it.
    /// It names only the periods that haven't changed.
    pub fn of(&self, day: &Day, most_nudge_mva: f64) -> Option<Error> {
        let (mut error, inputs) = (self.error.clone(), day.period_digests());
        let periods = match &mut error {
            Error::Infeasible {
                periods,
                is_beyond_stores,
                ..
            } if *is_beyond_stores || day.stores.is_empty() => periods,
            Error::TooRigid {
                period,
                miss_mva,
                most_mva,
            } if day.stores.is_empty() && *miss_mva > most_nudge_mva.max(*most_mva) => {
                *most_mva = most_nudge_mva;
                period
            }
            _ => return None,
        };
        let same = |old: usize| {
            self.moved(day, old)
                .filter(|&it| inputs[it] == self.inputs[old])
        };
        let all = periods.all.iter().copied().filter_map(same);
        *periods = Periods::new(day, all.collect(), same(periods.worst)?);
        Some(error)
    }
}
