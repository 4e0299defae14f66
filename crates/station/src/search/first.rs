//! Outputs for the first period, which is the one that is followed. They must keep every limit across
//! the band and within the stated forecast errors. The summariser only proposes them.

use certificate::{ALLOWED_MISS, Dispatch, Failure, Judge};
use grid::{Complex, Day};

use super::cheap;
use super::plain::Plain;
use crate::record::gain::{self, Gains};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Grade {
    /// They make the schedule's exchange.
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
    /// What stands beside a dispatch that has ends.
    pub plain: Option<Box<Plain>>,
}

/// Why an exchange can't be held.
pub struct Unheld {
    pub failure: Box<Failure>,
    pub safest: Option<First>,
}

impl First {
    pub fn judged(day: &Day, dispatch: Dispatch, grade: Grade) -> Result<Self, Failure> {
        let made = judge(day, grade).keeps(&dispatch)?;
        Ok(Self {
            dispatch,
            made,
            grade,
            plain: None,
        })
    }

    /// From the rows of a file, if they keep the limits. Only [`Self::again`] makes them scheduled.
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

    /// The same outputs, if they make `exchange` safely on another day with the same devices.
    pub fn again(&self, day: &Day, exchange: [f64; 2]) -> Option<Self> {
        let again = Self::judged(day, self.dispatch.clone(), Grade::Scheduled).ok()?;
        (again.miss(exchange) <= ALLOWED_MISS).then(|| Self {
            plain: self.plain.clone(),
            ..again
        })
    }

    /// As outputs that the area gives of its own accord.
    pub fn unscheduled(mut self) -> Self {
        if self.grade == Grade::Scheduled {
            self.grade = Grade::Safest;
        }
        self
    }

    /// From a proof's `blend`. One dispatch for the whole band is preferred, if it leaves the stores
    /// where the later periods need them.
    pub fn of_blend(day: &Day, blend: Dispatch, exchange: [f64; 2]) -> Result<Self, Failure> {
        Self::judged(day, blend.middle.clone().into(), Grade::Scheduled).or_else(|_| {
            let pinned = Self::with_stores_at(day, &blend.middle, exchange);
            pinned.map_or_else(|| Self::judged(day, blend, Grade::Scheduled), Ok)
        })
    }

    /// Outputs in which the stores give what they do in `outputs`, whatever the voltage. The area
    /// doesn't know the voltage, so only then does it know what they will hold.
    fn with_stores_at(day: &Day, outputs: &[Complex], exchange: [f64; 2]) -> Option<Self> {
        let held = summariser::hold_quickly(&pinned(day, outputs), exchange).ok()?;
        let held = Self::judged(day, held.outputs, Grade::Scheduled).ok();
        held.filter(|it| it.miss(exchange) <= ALLOWED_MISS)
    }

    /// Others that make the same exchange, if that keeps the stores from following the voltage.
    fn steadied(&self, day: &Day, exchange: [f64; 2]) -> Option<Self> {
        let Dispatch { middle, ends } = &self.dispatch;
        let [low, high] = ends.as_ref()?;
        let varies = (day.stores.iter()).any(|it| low[it.device].re != high[it.device].re);
        let mut tries = [middle, low, high].into_iter().filter(|_| varies);
        tries.find_map(|it| Self::with_stores_at(day, it, exchange))
    }

    /// With no proof. A `blend` that has too little room for error is the last resort.
    pub fn hold(day: &Day, exchange: [f64; 2], blend: Option<Dispatch>) -> Result<Self, Unheld> {
        let failure = |limit: String, shortfall_mw| Failure {
            period: 0,
            limit,
            shortfall_mw,
        };
        let held = summariser::hold(day, exchange)
            .map_err(|it| failure(format!("its limits: {it}"), summariser::least_overload(day)));
        match held.and_then(|held| Self::judged(day, held.outputs, Grade::Scheduled)) {
            Ok(held) if held.miss(exchange) <= ALLOWED_MISS => {
                let better = cheap::held(day, &held, exchange);
                Ok((better.or_else(|| held.steadied(day, exchange))).unwrap_or(held))
            }
            Ok(held) => {
                let Complex { re: p, im: q } = held.made;
                let limit =
                    format!("its limits: the nearest safe exchange is {p:.3} MW and {q:.3} Mvar");
                Err(Unheld {
                    failure: failure(limit, held.miss(exchange)).into(),
                    safest: Some(held.unscheduled()),
                })
            }
            Err(failure) => {
                let unsure = |dispatch| Self::judged(day, dispatch, Grade::Unsure).ok();
                let safest = (blend.and_then(unsure))
                    .or_else(|| unsure(on_forecast(day, exchange)?.outputs));
                Err(Unheld {
                    failure: failure.into(),
                    safest,
                })
            }
        }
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

/// What could be held with no room for error, if the area states any.
fn on_forecast(day: &Day, exchange: [f64; 2]) -> Option<summariser::Held> {
    let may_err = day.forecast_error != Default::default();
    may_err.then(|| summariser::hold_on_forecast(day, exchange).ok())?
}

fn judge(day: &Day, grade: Grade) -> Judge<'_> {
    match grade {
        Grade::Unsure => Judge::on_forecast(day),
        _ => Judge::new(day),
    }
}
