//! Puts the cheapest outputs in the place of those that have shown a schedule to be feasible.

use certificate::Evidence;
use dispatcher::{Memory, NO_PAUSE, Pause, Request};
use grid::{Complex, Day};

use super::{First, Promise};
use crate::record::Schedule;

/// The outputs of the periods after the first.
pub type Later = Vec<Vec<Complex>>;

/// A larger area's result waits only for its first period to be made cheap. The whole day takes up to
/// twenty times as long as its verification.
const MOST_BUSES_AT_ONCE: usize = 100;
/// It then makes so many cheap at leisure, which is one batch after the first. Only the first is followed, and the
/// next schedule replaces the rest.
const NEAR_PERIODS: usize = 8;

pub fn is_large(day: &Day) -> bool {
    day.network.buses.len() > MOST_BUSES_AT_ONCE
}

#[derive(Clone, Copy)]
pub struct Cheap<'a> {
    pub schedule: &'a Schedule,
    /// As [`Request::cheap_periods`], for a large area.
    periods: usize,
    pub pause: Pause<'a>,
    memory: Option<&'a Memory>,
}

impl<'a> Cheap<'a> {
    pub fn for_outputs(
        schedule: &'a Schedule,
        pause: Pause<'a>,
        memory: Option<&'a Memory>,
    ) -> Self {
        Self {
            schedule,
            periods: NEAR_PERIODS,
            pause,
            memory,
        }
    }

    pub fn for_result(schedule: &'a Schedule) -> Self {
        Self {
            schedule,
            periods: 1,
            pause: NO_PAUSE,
            memory: None,
        }
    }

    fn seek(
        &self,
        day: &Day,
        periods: usize,
        known: &[Vec<Complex>],
        given: Option<&[Complex]>,
    ) -> Option<Later> {
        let setpoints = self
            .schedule
            .setpoints
            .iter()
            .take(periods.min(known.len()));
        let exchanges = Vec::from_iter(setpoints.map(|it| [it[0], it[1]]));
        let request = Request {
            cheap_periods: if is_large(day) {
                self.periods
            } else {
                day.periods
            },
            pause: self.pause,
            memory: self.memory,
            ..Request::new(day, &exchanges, self.schedule.evidence.as_ref())
        };
        request.cheapest(known, given).filter(|it| !it.is_empty())
    }

    /// For as many periods as are `known`. `None` if the first period has nothing cheaper.
    pub fn day(&self, day: &Day, known: &[Vec<Complex>]) -> Option<(First, Later)> {
        self.split(day, self.seek(day, day.periods, known, None)?, known)
    }

    /// For the first period alone, with a rough idea of what the others need.
    pub fn first(&self, day: &Day, known: &[Complex]) -> Option<First> {
        let later = dispatcher::sketch(
            day,
            self.schedule.evidence.as_ref()?,
            &self.schedule.setpoints,
        );
        let known = [vec![known.to_vec()], later].concat();
        Some(self.split(day, self.seek(day, 1, &known, None)?, &known)?.0)
    }

    /// From where the `first` outputs leave the stores. `None` if those don't last for all periods that are `known`.
    pub fn after(&self, day: &Day, first: &First, known: &[Vec<Complex>]) -> Option<Later> {
        let mut all = self.seek(day, day.periods, known, Some(&first.dispatch.middle))?;
        Some(all.split_off(1))
    }

    fn split(&self, day: &Day, mut found: Later, known: &[Vec<Complex>]) -> Option<(First, Later)> {
        let first = Some(found.remove(0)).filter(|it| *it != known[0])?;
        let first = Promise::new(day, self.schedule).grant(first.into());
        Some((first.ok()?, found))
    }
}

/// Cheaper outputs that make the same exchange as `held`, for a period with no schedule after it.
pub fn held(
    day: &Day,
    held: &[Complex],
    exchange: [f64; 2],
    evidence: Option<&Evidence>,
) -> Option<Vec<Complex>> {
    let mut found = Request::new(day, &[exchange], evidence).cheapest(&[held.to_vec()], None)?;
    found.pop().filter(|it| it != held)
}
