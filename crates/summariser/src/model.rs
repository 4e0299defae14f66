//! The day as the tracer sees it, with the estimated room for forecast error.
//!
//! A period is worked out when it is first traced, and in most cycles few are.

use std::cell::LazyCell;

use certificate::{Checker, physics};
use grid::Day;
use tracer::LANES;

use crate::firm;
use crate::reserves::Reserves;

pub struct Model<'a> {
    day: &'a Day,
    proof: physics::Model<'a>,
    pub search: tracer::Model,
    /// For each period, whether its plants are held firm, and how many times the estimate it leaves.
    terms: Vec<(bool, f32)>,
}

impl<'a> Model<'a> {
    pub fn new(checker: &Checker<'a>) -> Self {
        let day = checker.day();
        Self {
            day,
            proof: checker.model().clone(),
            search: tracer::Model::closed(day),
            terms: Vec::from_iter((0..day.periods).map(|period| (checker.is_firm(period), 1.0))),
        }
    }

    /// From now on, takes some periods as the proof does, and leaves `raise` times the estimate.
    pub fn leave(&mut self, checker: &Checker, periods: &[usize], raise: f32) {
        for &period in periods {
            self.terms[period] = (checker.is_firm(period), raise);
            self.search.close(period);
            self.search.close(self.day.periods + period);
        }
    }

    /// Makes some periods, and their firm copies, ready to trace. Sixteen cost little more than one.
    pub fn open(&self, numbers: impl IntoIterator<Item = usize>) {
        let (day, search) = (self.day, &self.search);
        let closed = numbers.into_iter().filter(|&it| !search.is_open(it));
        let mut periods = Vec::from_iter(closed.map(|number| number % day.periods));
        periods.sort_unstable();
        periods.dedup();
        if !day.has_doubts() {
            return (periods.into_iter()).for_each(|it| search.open(it, search.read(day, it)));
        }
        let pieces = LazyCell::new(|| self.proof.pieces());
        for alike in periods.chunk_by(|&a, &b| self.terms[a].1 == self.terms[b].1) {
            let (mut cases, mut numbers, mut figures) = (Vec::new(), Vec::new(), Vec::new());
            for &period in alike {
                let (is_firm, read) = (self.terms[period].0, search.read(day, period));
                // The copy goes first, so that it is open once its period is.
                if !is_firm && has_copy(day, period) {
                    cases.push((period, true));
                    numbers.push(day.periods + period);
                    figures.push(read.clone());
                }
                cases.push((period, is_firm));
                numbers.push(period);
                figures.push(read);
            }
            for (cases, figures) in cases.chunks(LANES).zip(figures.chunks_mut(LANES)) {
                let reserves = Reserves::of_witnesses(day, &pieces, cases);
                search.leave(figures, self.terms[alike[0]].1, |it| reserves.lanes(it));
                for (lane, figures) in figures.iter_mut().enumerate() {
                    search.restrict(figures, |device| reserves.range(lane, device));
                }
            }
            for (number, figures) in numbers.into_iter().zip(figures) {
                search.open(number, figures);
            }
        }
    }
}

/// The tracer's number for a period with its plants held to their firm power. A witness that has no use
/// for the top of their range is better off there, since it needs no room for their shortfall.
pub fn firmly(checker: &Checker, period: usize) -> usize {
    match !checker.is_firm(period) && has_copy(checker.day(), period) {
        true => checker.day().periods + period,
        false => period,
    }
}

fn has_copy(day: &Day, period: usize) -> bool {
    day.forecast_error.solar > 0.0 && firm::may_lack(day, period)
}

#[test]
fn the_next_cycle_works_out_few_periods() {
    use crate::{Run, Settings, WarmStart};

    let mut area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
    let (load, solar) = (0.05, 0.1);
    area.settings.forecast_error = Some(grid::ForecastError { load, solar });
    let (mut conditions, mut warm) = (
        grid::Conditions::new(area.forecast.start, 24),
        WarmStart::default(),
    );
    let mut opened = || {
        let day = area.day(&conditions).unwrap();
        let run = Run::resuming(&day, Default::default(), &(), &mut warm).unwrap();
        run.full(&Settings::default(), &mut warm).unwrap();
        let mut outputs = day.period(0).plan;
        for (store, &baseline) in day.stores.iter().zip(&*run.frames[0].baseline) {
            outputs[store.device].re = baseline;
        }
        (conditions.start, conditions.stores) = (day.time(1), day.stores_after(&outputs));
        (0..24).filter(|&it| run.model.search.is_open(it)).count()
    };
    assert_eq!(opened(), 24);
    assert!(opened() <= 3);
}
