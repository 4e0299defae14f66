//! Outputs for the first period, which is the one that is followed. They must keep every limit across
//! the band and within the stated forecast errors. The summariser only proposes them.

use certificate::{Dispatch, Failure, Judge};
use grid::{Complex, Day};

use super::plain::Plain;
use crate::record::gain::{self, Gains};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Grade {
    /// They make the schedule's exchange. Only a [`Promise`](super::Promise) grants this.
    Scheduled,
    /// They are the safest that the area has, for a setpoint that it can't promise.
    Safest,
    /// The same, but they keep the limits only if the forecast comes true.
    Unsure,
}

#[derive(Clone, Debug)]
pub struct First {
    pub dispatch: Dispatch,
    /// The exchange, in MVA.
    pub made: Complex,
    pub grade: Grade,
    /// How far scheduled outputs may take it beyond what the grid was told.
    pub excess_mva: f64,
    /// What stands beside a dispatch that has ends.
    pub plain: Option<Box<Plain>>,
}

/// Why an exchange can't be held.
pub struct Unheld {
    pub failure: Box<Failure>,
    pub safest: Option<First>,
}

impl First {
    /// As outputs that the area gives of its own accord.
    pub(super) fn judged(day: &Day, dispatch: Dispatch, grade: Grade) -> Result<Self, Failure> {
        debug_assert_ne!(grade, Grade::Scheduled);
        let made = judge(day, grade).keeps(&dispatch)?;
        Ok(Self {
            dispatch,
            made,
            grade,
            excess_mva: 0.0,
            plain: None,
        })
    }

    /// From the rows of a file, if they keep the limits.
    pub fn as_written(day: &Day, dispatch: Dispatch, plain: Vec<Complex>) -> Option<Self> {
        let judged = |grade| Self::judged(day, dispatch.clone(), grade).ok();
        let mut first = judged(Grade::Safest).or_else(|| judged(Grade::Unsure))?;
        if dispatch.ends.is_some() {
            let plain = Plain::judged(plain, &first, day, &judge(day, first.grade));
            first.plain = plain.breaks.is_none().then(|| plain.into());
        }
        Some(first)
    }

    pub fn miss(&self, [p, q]: [f64; 2]) -> f64 {
        (self.made - Complex::new(p, q)).norm()
    }

    /// Whether they are as good on another day with the same devices.
    pub fn suits(&self, day: &Day) -> bool {
        let exchange = [self.made.re, self.made.im];
        let judge = judge(day, self.grade);
        judge.holds(&self.dispatch, exchange).is_ok()
            && self.plain.iter().all(|it| it.suits(&judge))
    }

    /// Whether they keep the limits there, whatever exchange they make.
    pub fn is_safe(&self, day: &Day) -> bool {
        let judge = judge(day, self.grade);
        judge.keeps(&self.dispatch).is_ok() && self.plain.iter().all(|it| it.suits(&judge))
    }

    /// Makes them fit to be written. Plain outputs that break a limit are sought again, unless they
    /// `must_stay`.
    pub fn with_plain(mut self, day: &Day, must_stay: bool) -> Self {
        if self.dispatch.ends.is_some() {
            let judge = judge(day, self.grade);
            let is_good = |it: &Plain| (must_stay || it.breaks.is_none()) && it.suits(&judge);
            let kept = self.plain.take().filter(|it| is_good(it));
            self.plain = Some(kept.unwrap_or_else(|| Plain::beside(&self, day, &judge).into()));
        }
        self
    }

    /// How far they move the stores in a whole period, with a spread that holds every way of following them.
    pub fn gains(&self, day: &Day) -> Gains {
        let plain = self.plain.iter().map(|it| &it.outputs);
        gain::of_any(
            day,
            &self.dispatch.middle,
            self.dispatch.ends.iter().flatten().chain(plain),
        )
    }

    /// A limit that they break on another day with the same devices.
    pub fn breach(&self, day: &Day) -> Option<Failure> {
        judge(day, self.grade).keeps(&self.dispatch).err()
    }

    pub fn plain_outputs(&self) -> &[Complex] {
        (self.plain.as_ref()).map_or(&self.dispatch.middle, |it| &it.outputs)
    }

    /// As outputs that the area gives of its own accord.
    pub fn unscheduled(mut self) -> Self {
        if self.grade == Grade::Scheduled {
            (self.grade, self.excess_mva) = (Grade::Safest, 0.0);
        }
        self
    }
}

/// The day in which the stores must give what they do in `outputs`.
pub fn pinned(day: &Day, outputs: &[Complex]) -> Day {
    let mut pinned = day.clone();
    for store in &mut pinned.stores {
        let after = store.energy - store.drain(outputs[store.device].re);
        (store.energy_min[0], store.energy_max[0]) = (after, after);
    }
    pinned
}

fn judge(day: &Day, grade: Grade) -> Judge<'_> {
    match grade {
        Grade::Unsure => Judge::on_forecast(day),
        _ => Judge::new(day),
    }
}
