//! A busbar that shares the exchange may draw more at the bottom of the band than at its top. That
//! widens each step of its taps, which must still not jump over the band.

use certificate::Failure;
use grid::{Complex, Day};

use crate::anchors::extremes;
use crate::follow::Course;

/// For each period that has outputs: those, and what each busbar then draws.
type States = Vec<(Vec<Complex>, Vec<Complex>)>;

impl Course<'_> {
    /// Whether no step jumps between the cheapest outputs at any two extremes of the band. It doesn't depend on the
    /// voltages that are asked for, so the outputs at one and at another are those that were judged together.
    /// Here, and below, the day has all its busbars at one voltage.
    pub fn may_be_cheap(&self, exchanges: &[[f64; 2]]) -> bool {
        if !self.day.may_trade_across_steps() {
            return true;
        }
        let extremes = extremes(self.day).into_iter();
        let all = Vec::from_iter(
            extremes.map(|it| self.states((&it.day, &it.voltages), exchanges, true)),
        );
        let keeps = |ends| {
            (0..self.day.split_busbars.len().max(1)).all(|it| self.check_steps(it, ends).is_ok())
        };
        all.iter()
            .all(|low| all.iter().all(|high| keeps([low, high])))
    }

    /// Follows the series with each busbar in turn at both ends of the band, and the others where they stand.
    pub fn check_trade(&self, exchanges: &[[f64; 2]], is_cheap: bool) -> Result<(), Failure> {
        let day = self.day;
        if !day.may_trade_across_steps() {
            return Ok(());
        }
        let mut standing = self.voltages.to_vec();
        standing.resize(day.split_busbars.len().max(1), standing[0]);
        for busbar in 0..standing.len() {
            let at_end = |voltage: f64| {
                let mut voltages = standing.clone();
                voltages[busbar] = voltage;
                Some(self.states(
                    (&day.with_busbars_at(&voltages)?, &voltages),
                    exchanges,
                    is_cheap,
                ))
            };
            // A period that has no outputs at an end is refused there.
            let [low, high] = day.band.map(|it| at_end(it).unwrap_or_default());
            self.check_steps(busbar, [&low, &high])?;
        }
        Ok(())
    }

    fn states(
        &self,
        (day, voltages): (&Day, &[f64]),
        exchanges: &[[f64; 2]],
        is_cheap: bool,
    ) -> States {
        let course = Course {
            day,
            voltages,
            ..*self
        };
        let mut outputs = course
            .or_as_proved(|it| it.follow_exactly(exchanges))
            .outputs;
        if is_cheap {
            outputs = course.cheapest(exchanges, outputs);
        }
        let state = |(period, outputs): (usize, Vec<Complex>)| {
            let flow = day.solve(&day.period(period), &outputs, voltages[0])?;
            Some((outputs, day.by_busbar(&flow)))
        };
        outputs.into_iter().enumerate().map_while(state).collect()
    }

    fn check_steps(&self, busbar: usize, [low, high]: [&States; 2]) -> Result<(), Failure> {
        let day = self.day;
        for (period, (low, high)) in low.iter().zip(high).enumerate() {
            let ends = [low, high].map(|(outputs, drawn)| (&outputs[..], &drawn[..]));
            if let Some(taps) = day.jumping_taps((period, &day.period(period)), true, busbar, ends)
            {
                return Err(Failure {
                    period,
                    limit: taps.into(),
                    shortfall_mw: 0.0,
                });
            }
        }
        Ok(())
    }
}
